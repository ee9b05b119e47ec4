package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/machine"
	"bilvane.example/evpn/internal/lab/multihost"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/rendezvous"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/sys/driver"
)

const (
	stateFileName = "state.json"
	// The lab owns these subdirectories of the user's directories. Each name ends with the host's.
	runDirectoryPrefix, storeDirectoryPrefix = "evpn-state-", "evpn-stores-"
)

// savedState lets a new process continue a host's part of a run.
type savedState struct {
	Digest rendezvous.Digest `json:"digest"`
	// BootID identifies the monotonic clock of Record and of the logs.
	BootID string           `json:"boot_id"`
	Record multihost.Record `json:"record"`
}

func (host *share) getStatePath() string {
	return filepath.Join(host.StateDirectory, runDirectoryPrefix+host.Name, stateFileName)
}

// readBootID returns an empty ID on a kernel that has none.
func readBootID() string {
	data, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(data)
}

func (host *share) saveState() error {
	if host.StateDirectory == "" {
		return nil
	}
	data, err := json.Marshal(savedState{host.digest, readBootID(), host.record})
	if err != nil {
		return err
	}
	return os.WriteFile(host.getStatePath(), data, 0o600)
}

// loadState adopts the saved record if its run has not ended. Any other state is from an earlier run.
func (host *share) loadState() error {
	if host.StateDirectory == "" {
		return nil
	}
	data, err := os.ReadFile(host.getStatePath())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var saved savedState
	if err := json.Unmarshal(data, &saved); err != nil {
		return fmt.Errorf("parse %s: %w", host.getStatePath(), err)
	}
	if saved.Digest == host.digest && saved.BootID == readBootID() && driver.Now() < saved.Record.Run.SettledAt {
		host.record, host.isResumed = saved.Record, true
	}
	return nil
}

// openOwnDirectory returns this host's subdirectory of parent. It is empty unless the host resumes,
// and it is removed only if the lab ends by itself.
func (instance *lab) openOwnDirectory(parent, prefix string) (string, error) {
	path, err := filepath.Abs(filepath.Join(parent, prefix+instance.share.Name))
	if err == nil && !instance.share.isResumed {
		err = os.RemoveAll(path)
	}
	if err = errors.Join(err, os.MkdirAll(path, 0o700)); err != nil {
		return "", err
	}
	directory, err := machine.LockDirectory(path, instance.options.KeepDirectories)
	if err != nil {
		return "", err
	}
	instance.cleanups = append(instance.cleanups, directory.Release)
	return path, nil
}

// resumePlan restarts this host's switches and reflectors, and runs the remainder of schedule.
func (instance *lab) resumePlan(ctx context.Context, schedule *plan.Plan) error {
	host, layout := instance.share, instance.Topology
	if len(instance.listLocalIDs(layout.RackHosts)) > 0 {
		return fmt.Errorf("host %s cannot resume, because it has a rack process; give it roles without rack", host.Name)
	}
	for _, fault := range schedule.Faults {
		if (fault.Action == scenario.ActionKill || fault.Action == scenario.ActionPause) && slices.ContainsFunc(fault.Nodes, instance.isLocal) {
			return fmt.Errorf("host %s cannot resume, because the scenario has a %s of one of its nodes", host.Name, fault.Action)
		}
	}
	run, now := &host.record.Run, driver.Now()
	host.record.Restarts = append(host.record.Restarts, now)
	if err := host.saveState(); err != nil {
		return err
	}
	instance.printProgress("resuming %.1f s after the start of the load", now.Sub(run.LoadStart).Seconds())
	err := instance.forEachNode(ctx, instance.listLocalIDs(layout.Nodes), machine.ForkThreadCount, func(_ context.Context, id topology.NodeID) error { return instance.startNode(id) })
	if err != nil {
		return err
	}
	remainder := *schedule
	remainder.Steps = slices.DeleteFunc(slices.Clone(schedule.Steps), func(step plan.Step) bool {
		return run.LoadStart.Add(schedule.Faults[step.Fault].End) < now
	})
	if err := instance.executeLoad(ctx, &remainder, run); err != nil {
		return err
	}
	for index, fault := range schedule.Faults {
		if run.LoadStart.Add(fault.Start) < now {
			// Its instants were lost with the earlier process.
			run.Faults[index] = history.Fault{}
		}
	}
	return nil
}
