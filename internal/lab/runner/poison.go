package runner

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/sys/driver"
)

const (
	// crashRestartDelay is RestartSec of the generated units.
	crashRestartDelay = 100 * time.Millisecond
	// A reflector must quarantine a rack's poison after maxCrashesPerPoison crashes. A further one fails the run.
	maxCrashesPerPoison = 2
)

// crashSupervisor restarts the reflectors that the fault poison has crashed, as a service manager would.
type crashSupervisor struct {
	mutex sync.Mutex
	// isStopped forbids further restarts.
	isStopped   bool
	poisonCount int
	crashCounts map[topology.NodeID]int
	// kills describes each crash and restart to the checker.
	kills []history.Fault
}

// setPoison adds or removes the poisonous VM of each local rack of fault.
func (instance *lab) setPoison(fault *plan.Fault, isPresent bool) error {
	if isPresent {
		instance.crashes.mutex.Lock()
		instance.crashes.poisonCount += len(fault.Racks)
		instance.crashes.mutex.Unlock()
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	for _, id := range instance.listLocalIDs(instance.Topology.RackHosts) {
		for _, rack := range fault.Racks {
			if !slices.Contains(instance.Topology.Nodes[id].Racks, rack) {
				continue
			}
			_, err := control.SetPoison.Call(ctx, instance.members[id].client.Client, control.PoisonRequest{Rack: rack, IsPresent: isPresent})
			if err != nil {
				return fmt.Errorf("poison of rack %d: %w", rack-1, err)
			}
		}
	}
	return nil
}

// superviseCrash reports whether the exit of node id was caused by the fault poison. It then schedules the restart.
func (instance *lab) superviseCrash(id topology.NodeID) bool {
	path := instance.GetNodePath(id, control.CrashSuffix)
	data, _ := os.ReadFile(path)
	crashedAt, err := strconv.ParseInt(string(data), 10, 64)
	if err != nil || os.Remove(path) != nil {
		return false
	}
	kill := history.Fault{
		Action: history.ActionKill, Nodes: []fabric.RouterID{instance.Topology.Nodes[id].RouterID}, StartedAt: fabric.Instant(crashedAt), AppliedAt: driver.Now(),
	}
	time.AfterFunc(crashRestartDelay, func() {
		if err := instance.restartCrashed(id, kill); err != nil {
			instance.fail(err)
		}
	})
	return true
}

func (instance *lab) restartCrashed(id topology.NodeID, kill history.Fault) error {
	supervisor, name := &instance.crashes, instance.Topology.Nodes[id].Name
	supervisor.mutex.Lock()
	defer supervisor.mutex.Unlock()
	if supervisor.isStopped {
		return nil
	}
	if supervisor.crashCounts == nil {
		supervisor.crashCounts = map[topology.NodeID]int{}
	}
	supervisor.crashCounts[id]++
	if count := supervisor.crashCounts[id]; count > maxCrashesPerPoison*supervisor.poisonCount {
		return fmt.Errorf("%s has crashed %d times without quarantining the poison. Its log:\n%s", name, count, readLogTail(instance.GetNodePath(id, ".log")))
	}
	instance.printProgress("restart %s after crash %d", name, supervisor.crashCounts[id])
	kill.UndoneAt = driver.Now()
	err := instance.startNode(id)
	kill.RestoredAt = driver.Now()
	supervisor.kills = append(supervisor.kills, kill)
	return err
}

// stop ends the restarts, and returns the record of each.
func (supervisor *crashSupervisor) stop() []history.Fault {
	supervisor.mutex.Lock()
	defer supervisor.mutex.Unlock()
	supervisor.isStopped = true
	return supervisor.kills
}
