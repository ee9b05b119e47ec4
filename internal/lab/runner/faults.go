package runner

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/machine"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/sys/driver"
	"bilvane.example/evpn/internal/sys/recordlog"
)

// injection is a fault that has been applied.
type injection struct {
	fault     *plan.Fault
	condition faults.FaultID
	record    history.Fault
}

// injectFault applies fault. It does nothing for evacuate, whose moves the rack processes make.
// Calls of injectFault and undoFault must not overlap.
func (instance *lab) injectFault(fault *plan.Fault) (*injection, error) {
	applied := &injection{fault: fault, record: fault.ConvertToRecord(instance.Topology)}
	condition, isCondition := fault.ConvertToCondition(instance.Topology)
	var err error
	applied.record.StartedAt = driver.Now()
	switch {
	case isCondition:
		applied.condition, err = instance.publisher.Add(condition)
	case fault.Action == scenario.ActionPoison:
		err = instance.setPoison(fault, true)
	case fault.Action == scenario.ActionKill:
		for _, id := range instance.filterLocal(fault.Nodes) {
			instance.killNode(id, fault.Disk)
		}
	case fault.Action == scenario.ActionPause:
		for _, id := range instance.filterLocal(fault.Nodes) {
			instance.members[id].pauseCount++
			instance.launcher.SendSignal(instance.members[id].current.Load(), syscall.SIGSTOP)
		}
	}
	applied.record.AppliedAt = driver.Now()
	instance.printProgress("inject %s", instance.describeFault(fault))
	return applied, err
}

func (instance *lab) undoFault(ctx context.Context, applied *injection) error {
	fault := applied.fault
	var err error
	applied.record.UndoneAt = driver.Now()
	switch {
	case applied.condition != 0:
		err = instance.publisher.Remove(applied.condition)
	case fault.Action == scenario.ActionPoison:
		err = instance.setPoison(fault, false)
	case fault.Action == scenario.ActionKill:
		err = instance.forEachNode(ctx, instance.filterLocal(fault.Nodes), machine.ForkThreadCount, instance.restartNode)
	case fault.Action == scenario.ActionPause:
		for _, id := range instance.filterLocal(fault.Nodes) {
			if instance.members[id].pauseCount--; instance.members[id].pauseCount == 0 {
				instance.launcher.SendSignal(instance.members[id].current.Load(), syscall.SIGCONT)
			}
		}
	}
	applied.record.RestoredAt = driver.Now()
	instance.printProgress("undo   %s", instance.describeFault(fault))
	return err
}

// killNode prepares the disk in the background, so that neither the next fault nor the restart waits.
func (instance *lab) killNode(id topology.NodeID, disk scenario.Disk) {
	child, diskReady := instance.members[id].current.Load(), make(chan error, 1)
	instance.launcher.SendSignal(child, syscall.SIGKILL)
	instance.members[id].diskReady = diskReady
	instance.diskWork.Go(func() {
		<-child.Exited
		diskReady <- instance.prepareDisk(id, disk)
	})
}

// restartNode stops the new process at once if an overlapping pause still applies.
func (instance *lab) restartNode(_ context.Context, id topology.NodeID) error {
	node := &instance.members[id]
	if err := <-node.diskReady; err != nil {
		return fmt.Errorf("prepare the disk: %w", err)
	}
	if err := instance.startNode(id); err != nil {
		return err
	}
	if node.pauseCount > 0 {
		instance.launcher.SendSignal(node.current.Load(), syscall.SIGSTOP)
	}
	return nil
}

func (instance *lab) getSnapshotPath(id topology.NodeID) string {
	return instance.getDataPath(id) + ".old"
}

// snapshotStores saves the disk of each of reflectors for a later restart with disk: old.
func (instance *lab) snapshotStores(ctx context.Context, reflectors []topology.NodeID) error {
	return instance.forEachNode(ctx, reflectors, getCallLimit(), func(ctx context.Context, id topology.NodeID) error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return instance.members[id].client.SnapshotStore(ctx, instance.getSnapshotPath(id))
	})
}

func (instance *lab) prepareDisk(id topology.NodeID, disk scenario.Disk) error {
	path := instance.getDataPath(id)
	switch {
	case disk == scenario.DiskKeep:
		return nil
	case instance.Topology.Nodes[id].Role != scenario.RoleReflector:
		return os.RemoveAll(recordlog.GetPath(instance.GetNodePath(id, ".yaml")))
	case disk == scenario.DiskCorrupt:
		return visitFiles(path, corruptFile)
	}
	if err := os.RemoveAll(path); err != nil || disk == scenario.DiskEmpty {
		return err
	}
	return os.CopyFS(path, os.DirFS(instance.getSnapshotPath(id)))
}

// visitFiles calls visit for each regular file under root. Files may disappear meanwhile.
func visitFiles(root string, visit func(path string, size int64) error) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && entry.Type().IsRegular() {
			if info, err = entry.Info(); err == nil {
				err = visit(path, info.Size())
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// corruptFile inverts a run of bytes in the middle of a file. It replaces the file instead of
// writing to it, because a snapshot may hold a hard link to it.
func corruptFile(path string, _ int64) error {
	const corruptByteCount = 64
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for offset := len(data) / 2; offset < min(len(data), len(data)/2+corruptByteCount); offset++ {
		data[offset] = ^data[offset]
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// describeFault names the action and the first targets of fault. Racks count from 0, as in a scenario.
func (instance *lab) describeFault(fault *plan.Fault) string {
	const maxNameCount = 4
	nodes := instance.Topology.Nodes
	var names []string
	for _, id := range fault.Nodes {
		names = append(names, nodes[id].Name)
	}
	for _, rack := range fault.Racks {
		names = append(names, fmt.Sprint("rack-", rack-1))
	}
	if len(names) == 0 {
		for _, link := range fault.Links {
			names = append(names, fmt.Sprintf("rack-%d/%s", link.Rack-1, nodes[link.Switch].Name))
		}
	}
	if len(names) > maxNameCount {
		names = append(names[:maxNameCount], fmt.Sprintf("and %d more", len(names)-maxNameCount))
	}
	return fmt.Sprintf("%s %s", fault.Action, strings.Join(names, ", "))
}
