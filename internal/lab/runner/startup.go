package runner

import (
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/machine"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/rack"
)

const (
	statusTimeout = 2 * time.Second
	// callTimeout bounds an admin call that does real work, such as a checkpoint.
	callTimeout = 2 * time.Minute
	// stallTimeout fails a startup stage in which no node has made progress for that long.
	stallTimeout     = time.Minute
	progressInterval = 5 * time.Second
	// The pause between two polls grows with the number of nodes, so polling costs a fixed share of CPU.
	minPollInterval, pollIntervalPerNode = 20 * time.Millisecond, 300 * time.Microsecond
	// The status of a reflector visits each tenant segment.
	pollIntervalPerSegment = 5 * time.Microsecond
	// reannounceDelay is how long incomplete reflector tables must be constant before racks announce again.
	reannounceDelay = 3 * time.Second
	settleTimeout   = 10 * time.Second
)

// getCallLimit returns the number of parallel admin calls, which leaves most cores to the nodes.
func getCallLimit() int { return max(1, runtime.NumCPU()/4) }

// stage is one condition that startup waits for.
type stage struct {
	// timer is that of the phase that the stage ends.
	timer       *phaseTimer
	description string
	nodes       []topology.NodeID
	isReady     func(topology.NodeID, *api.Status) bool
	// isUsable, if set, is the part of isReady that the next stage needs. On several hosts, where some session may always be
	// down, it is enough once it has held for all nodes for settleTimeout. The initial checkpoints still judge the result.
	isUsable func(topology.NodeID, *api.Status) bool
	// retry, if set, is called after each reannounceDelay without progress.
	retry func(context.Context) error
}

// converge starts every node and returns once each holds its complete table.
func (instance *lab) converge(ctx context.Context) error {
	layout := instance.Topology
	reflectors, switches, hosts := instance.listLocalIDs(layout.Reflectors), instance.listLocalIDs(layout.Switches), instance.listLocalIDs(layout.RackHosts)
	instance.printProgress("starting %d reflectors, %d switches and %d rack processes (%d racks, %d VMs)",
		len(reflectors), len(switches), len(hosts), len(layout.Racks), len(layout.VMs))
	for index, nodes := range [][]topology.NodeID{reflectors, switches, hosts} {
		timer := instance.startPhase([...]string{"start_reflectors", "start_switches", "start_racks"}[index])
		err := instance.forEachNode(ctx, nodes, machine.ForkThreadCount, func(_ context.Context, id topology.NodeID) error { return instance.startNode(id) })
		if err == nil {
			err = instance.waitForStage(ctx, stage{timer: timer, description: "nodes answer", nodes: nodes, isReady: func(topology.NodeID, *api.Status) bool { return true }})
		}
		if err != nil {
			return err
		}
	}
	isSettled := func(_ topology.NodeID, status *api.Status) bool { return status.IsSettled }
	sessions := stage{timer: instance.startPhase("sessions"), description: "nodes have their sessions and links up", nodes: instance.listLocalIDs(layout.Nodes), isReady: isSettled}
	sessions.isUsable = func(_ topology.NodeID, status *api.Status) bool { return status.IsServing }
	if err := instance.waitForStage(ctx, sessions); err != nil {
		return err
	}
	if err := instance.createNetworks(ctx, reflectors); err != nil {
		return err
	}
	announce := func(ctx context.Context) error {
		instance.printProgress("announcing %d VMs", len(layout.VMs))
		return instance.callNodes(ctx, hosts, control.NodeClient.StartAnnouncing)
	}
	if err := instance.announceInWaves(ctx, hosts); err != nil {
		return err
	}
	hasAddresses := func(id topology.NodeID, status *api.Status) bool {
		return status.AddressCount-status.CachedAddressCount == instance.members[id].addressCount
	}
	isComplete := func(id topology.NodeID, status *api.Status) bool {
		return status.IsSettled && hasAddresses(id, status)
	}
	// One reflector's table shows the progress of the announcing. It is ready once it stops changing.
	lastCount := -1
	isAnnounced := func(id topology.NodeID, status *api.Status) bool {
		if !slices.Contains(reflectors, id) {
			return status.IsSettled
		}
		isConstant := status.AddressCount == lastCount
		lastCount = status.AddressCount
		return isConstant && lastCount > 0
	}
	for index, next := range []stage{
		{description: "rack processes have announced their VMs", nodes: slices.Concat(reflectors[:min(1, len(reflectors))], hosts), isReady: isAnnounced, isUsable: hasNoPendingVM},
		{description: "reflectors hold every address", nodes: reflectors, isReady: hasAddresses, retry: announce},
		{description: "nodes are settled", nodes: slices.Concat(switches, hosts, reflectors), isReady: isComplete, isUsable: hasAddresses},
	} {
		next.timer = instance.startPhase([...]string{"announcement", "reflector_tables", "synchronization"}[index])
		if err := instance.waitForStage(ctx, next); err != nil {
			return err
		}
	}
	instance.printProgress("converged")
	return nil
}

// announceInWaves starts the announcements of the rack processes in hosts, and waits for the end of each wave but the last.
func (instance *lab) announceInWaves(ctx context.Context, hosts []topology.NodeID) error {
	layout, waveCount := instance.Topology, 1
	if instance.share != nil {
		waveCount = instance.share.file.AnnouncementWaves
	}
	instance.printProgress("announcing %d VMs", len(layout.VMs))
	for wave := 0; ; wave++ {
		members := slices.DeleteFunc(slices.Clone(hosts), func(id topology.NodeID) bool { return int(layout.Nodes[id].Site)%waveCount != wave })
		timer := instance.startPhase(fmt.Sprint("wave_", wave))
		err := instance.callNodes(ctx, members, control.NodeClient.StartAnnouncing)
		if err != nil || wave == waveCount-1 {
			return err
		}
		current := stage{timer: timer, description: fmt.Sprintf("rack processes of wave %d have announced their VMs", wave), nodes: members, isReady: hasNoPendingVM}
		if err := instance.waitForStage(ctx, current); err != nil {
			return err
		}
	}
}

func hasNoPendingVM(_ topology.NodeID, status *api.Status) bool {
	return status.Role == api.RoleRack && countPendingVMs(status) == 0
}

// waitForStage polls each node of current until it has been ready once, and then waits for the other hosts.
func (instance *lab) waitForStage(ctx context.Context, current stage) error {
	pending := slices.Clone(current.nodes)
	statuses, failures := make([]api.Status, len(instance.members)), make([]error, len(instance.members))
	progressAt, retriedAt, printedAt := time.Now(), time.Now(), time.Now()
	pollInterval := minPollInterval + time.Duration(len(instance.Topology.Segments))*pollIntervalPerSegment
	timeout, unusableAt, wasUsable := stallTimeout, time.Now(), make([]bool, len(instance.members))
	if instance.share != nil {
		// A host with few switches sees no progress while the reflectors serve those of other hosts.
		timeout = max(timeout, instance.share.JoinTimeout)
	}
	for lastMissingCount := -1; ; {
		err := instance.forEachNode(ctx, pending, getCallLimit(), func(ctx context.Context, id topology.NodeID) error {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			statuses[id], failures[id] = instance.members[id].client.GetStatus(ctx)
			return nil
		})
		if err != nil {
			return err
		}
		pending = slices.DeleteFunc(pending, func(id topology.NodeID) bool {
			isReady := failures[id] == nil && current.isReady(id, &statuses[id])
			if isReady {
				current.timer.finishNode(instance.Topology.Nodes[id].Name)
			}
			return isReady
		})
		for _, id := range pending {
			wasUsable[id] = wasUsable[id] || instance.share != nil && current.isUsable != nil && failures[id] == nil && current.isUsable(id, &statuses[id])
			if !wasUsable[id] {
				unusableAt = time.Now()
			}
		}
		if len(pending) > 0 && time.Since(unusableAt) > settleTimeout {
			instance.printProgress("continuing although %d nodes are not settled, such as %s: %v", len(pending), instance.Topology.Nodes[pending[0]].Name, statuses[pending[0]].Reasons)
			pending = nil
		}
		if len(pending) == 0 {
			current.timer.finishHost()
			defer instance.recordPhase(current.timer)
			return instance.waitForHosts(ctx, current.retry)
		}
		missingCount := len(pending)
		for _, id := range pending {
			missingCount += instance.members[id].addressCount - statuses[id].AddressCount + countPendingVMs(&statuses[id])
		}
		if missingCount != lastMissingCount {
			lastMissingCount, progressAt, retriedAt = missingCount, time.Now(), time.Now()
		}
		first := pending[0]
		summary := fmt.Sprintf("%d of %d %s; %s has %d of %d addresses", len(current.nodes)-len(pending), len(current.nodes), current.description,
			instance.Topology.Nodes[first].Name, statuses[first].AddressCount, instance.members[first].addressCount)
		switch {
		case time.Since(progressAt) > timeout:
			detail := fmt.Sprintf("%v. %s", statuses[first].Reasons, statuses[first].Detail)
			if failures[first] != nil {
				detail = failures[first].Error()
			}
			return fmt.Errorf("startup made no progress for %v: %s. Its status: %s\nIts log:\n%s", timeout, summary, detail, readLogTail(instance.GetNodePath(first, ".log")))
		case current.retry != nil && statuses[first].AddressCount < instance.members[first].addressCount && time.Since(retriedAt) > reannounceDelay:
			instance.reportStall()
			if err := current.retry(ctx); err != nil {
				return err
			}
			retriedAt = time.Now()
		case time.Since(printedAt) > progressInterval:
			instance.printProgress("%s", summary)
			printedAt = time.Now()
		}
		if err := sleep(ctx, pollInterval+time.Duration(len(pending))*pollIntervalPerNode); err != nil {
			return err
		}
	}
}

// callNodes makes the same admin call to each of nodes.
func (instance *lab) callNodes(ctx context.Context, nodes []topology.NodeID, call func(control.NodeClient, context.Context) error) error {
	return instance.forEachNode(ctx, nodes, getCallLimit(), func(ctx context.Context, id topology.NodeID) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return call(instance.members[id].client, ctx)
	})
}

// countPendingVMs returns the VMs that a rack process has yet to announce, and zero for other nodes.
func countPendingVMs(status *api.Status) int {
	var detail rack.Status
	if status.Role != api.RoleRack || json.Unmarshal(status.Detail, &detail) != nil {
		return 0
	}
	return detail.PendingCount
}
