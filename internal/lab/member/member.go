// Package member is the part of a lab that runs inside each node: it puts the fault hooks, the history
// and the load around the node's state machine.
package member

import (
	"context"
	"errors"
	"path/filepath"
	"syscall"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/daemon"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/history"
)

// member implements daemon.Lab.
type member struct {
	self       daemon.Node
	subscriber *faults.Subscriber
	emulator   *faults.Emulator
	recorder   *history.Recorder
}

// Join implements daemon.Runner.JoinLab.
func Join(self daemon.Node, environment *node.Environment) (daemon.Lab, error) {
	lab, routerID := self.Settings.Lab, self.RouterID
	subscriber, err := faults.Subscribe(lab.Directory, self.Settings.Listen)
	if err != nil {
		return nil, err
	}
	role := map[api.Role]history.Role{
		api.RoleSwitch: history.RoleSwitch, api.RoleReflector: history.RoleReflector, api.RoleRack: history.RoleRack,
	}[self.Role]
	if role == history.RoleRack {
		// A rack process has no router ID, and its history needs only a unique number.
		routerID = fabric.RouterID(self.Settings.Listen.Port)
	}
	recorder, err := history.CreateRecorder(filepath.Join(lab.Directory, "history"), lab.Name, role, routerID, self.StartedAt)
	if err != nil {
		return nil, errors.Join(err, subscriber.Close())
	}
	emulator := faults.NewEmulator(faults.Options{
		Directory: subscriber.GetDirectory(), Source: subscriber, Self: self.Settings.Listen,
		Network: environment.Network, Seed: environment.Seed, Logger: environment.Logger, HasHostClock: true,
	})
	environment.Network, environment.Observer = emulator, recorder
	if role == history.RoleReflector {
		environment.Observer = poisonedObserver{environment.Observer, filepath.Join(lab.Directory, lab.Name+control.CrashSuffix)}
	}
	self.Admin.EnableProfiling()
	return &member{self: self, subscriber: subscriber, emulator: emulator, recorder: recorder}, nil
}

func (m *member) GetClockOffset() time.Duration { return m.emulator.GetClockOffset() }

// BeforeSync emulates a slow or full disk.
func (m *member) BeforeSync() error {
	fault := m.emulator.GetStorageFault()
	time.Sleep(fault.Delay)
	if fault.IsFull {
		return syscall.ENOSPC
	}
	return nil
}

func (m *member) WrapMachine(machine node.Machine, inputs daemon.LocalInputs) node.Machine {
	callbacks := faults.Callbacks{SetDrained: inputs.SetDrained}
	if inputs.SetCarrier != nil {
		callbacks.SetCarrier = func(now fabric.Instant, link faults.Link, isUp bool) {
			inputs.SetCarrier(now, link.Rack, link.Switch, isUp)
		}
	}
	m.emulator.Attach(machine, callbacks)
	return m.emulator
}

// checkpointPartSize bounds one call on the loop. A longer one would fail BFD sessions, which later checkpoints would show.
const checkpointPartSize = 1 << 21

func (m *member) ServeTables(tables node.TableReader) {
	admin.Handle(m.self.Admin, control.WriteCheckpoint, func(ctx context.Context, _ api.Empty) (_ api.Empty, err error) {
		if err = m.awaitFills(ctx, tables); err != nil {
			return api.Empty{}, err
		}
		var nextVNI fabric.VNI
		writePart := func(now fabric.Instant) (fabric.VNI, error) {
			return m.recorder.WriteCheckpointPart(now, tables, nextVNI, checkpointPartSize), nil
		}
		for {
			if nextVNI, err = daemon.CallOnLoop(m.self, writePart); err != nil || nextVNI == 0 {
				return api.Empty{}, err
			}
		}
	})
}

// maxFillWait covers the deadline of a fill of 9 million addresses, and ends before the runner's call does.
const maxFillWait, fillPollInterval = 90 * time.Second, 100 * time.Millisecond

// awaitFills postpones a checkpoint until the tables are whole. The checker reports a fill that is late or unfinished.
func (m *member) awaitFills(ctx context.Context, tables node.TableReader) error {
	hasFills := func(fabric.Instant) (isFilling bool, _ error) {
		tables.VisitSegments(func(_ fabric.VNI, state node.SegmentState) { isFilling = isFilling || state == node.SegmentFilling })
		return isFilling, nil
	}
	for deadline := time.Now().Add(maxFillWait); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(fillPollInterval) {
		isFilling, err := daemon.CallOnLoop(m.self, hasFills)
		if err != nil || !isFilling {
			return err
		}
	}
	return ctx.Err()
}

func (m *member) ServeSnapshots(writeSnapshot func(directory string) error) {
	admin.Handle(m.self.Admin, control.SnapshotStore, func(_ context.Context, request control.SnapshotRequest) (api.Empty, error) {
		return api.Empty{}, writeSnapshot(request.Directory)
	})
}

func (m *member) Close() error { return errors.Join(m.recorder.Close(), m.subscriber.Close()) }
