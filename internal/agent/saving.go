package agent

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/sys/driver"
)

// A change that a call orders is committed to the store before it takes effect, so a call that fails changes nothing.
// A change that the rack makes by itself is marked, and saved afterwards.

// changeSet has the number of changes of each VM that the store has not received.
type changeSet struct {
	mutex  sync.Mutex
	counts map[api.VMName]int
}

// addCount returns the new count of the VM with name.
func (changes *changeSet) addCount(name api.VMName, difference int) int {
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	count := changes.counts[name] + difference
	if changes.counts[name] = count; count == 0 {
		delete(changes.counts, name)
	}
	return count
}

func (changes *changeSet) getCount(name api.VMName) int {
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	return changes.counts[name]
}

func (changes *changeSet) listNames() []api.VMName {
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	return slices.Collect(maps.Keys(changes.counts))
}

// markChanged saves the VM in the background. It does not block.
func (agent *Agent) markChanged(name api.VMName) {
	if agent.changes.addCount(name, 1) == 1 {
		go func() { agent.logSaveError(name, agent.lockAndPutChanges(context.Background(), name)) }()
	}
}

func (agent *Agent) lockAndPutChanges(ctx context.Context, name api.VMName) error {
	if agent.changes.getCount(name) == 0 {
		return nil
	}
	unlock, err := agent.locks.lockVMContext(ctx, name)
	if err != nil {
		return err
	}
	defer unlock()
	return agent.putChanges(name)
}

// putChanges needs the VM's lock. It passes the marked changes to the store, and does not wait for the disk.
func (agent *Agent) putChanges(name api.VMName) error {
	for count := agent.changes.getCount(name); count > 0; count = agent.changes.addCount(name, -count) {
		snapshot, err := callOnLoop(agent.loop, func(fabric.Instant) (vmSnapshot, error) { return agent.takeSnapshot(name), nil })
		if err != nil {
			return err
		}
		agent.putRecord(name, snapshot.getRecord())
	}
	return nil
}

// putRecord needs the VM's lock, or a loop that does not run.
func (agent *Agent) putRecord(name api.VMName, record vmRecord) {
	value, err := encodeRecord(record)
	if agent.logSaveError(name, err); err == nil {
		agent.store.Put(formatRecordKey(name), value)
	}
}

// putCurrentRecord runs while the loop does not.
func (agent *Agent) putCurrentRecord(name api.VMName) {
	snapshot := agent.takeSnapshot(name)
	agent.putRecord(name, snapshot.getRecord())
}

// saveChange needs the VM's lock. It returns once the changes that have been marked so far are durable.
func (agent *Agent) saveChange(name api.VMName) error {
	if err := agent.putChanges(name); err != nil {
		return err
	}
	return wrapSaveError(agent.store.Flush(context.Background(), formatRecordKey(name)))
}

// commitRecord needs the VM's lock. After an error the store is unchanged.
func (agent *Agent) commitRecord(name api.VMName, record vmRecord) error {
	value, err := encodeRecord(record)
	if err == nil {
		err = agent.store.Commit(formatRecordKey(name), value)
	}
	return wrapSaveError(err)
}

func wrapSaveError(err error) error {
	if err != nil {
		return api.Errorf(api.CodeStorageFailed, "save the VM for a restart: %w", err)
	}
	return nil
}

// saveAndApply needs the VM's lock. It commits record, and then calls apply on the loop, which must produce that state.
func (agent *Agent) saveAndApply(name api.VMName, record vmRecord, apply func(fabric.Instant) error) error {
	if err := agent.commitRecord(name, record); err != nil {
		return err
	}
	return agent.applyChange(name, apply)
}

// saveDetachment is saveAndApply for a VM that leaves, or has left.
func (agent *Agent) saveDetachment(detached *detachment, isConfigured bool, apply func(fabric.Instant) error) error {
	return agent.saveAndApply(detached.Last.GetName(), newDetachedRecord(detached, isConfigured), apply)
}

// applyChange calls apply on the loop. If that fails, the VM is saved again.
func (agent *Agent) applyChange(name api.VMName, apply func(fabric.Instant) error) error {
	_, err := callOnLoop(agent.loop, func(now fabric.Instant) (api.Empty, error) { return api.Empty{}, apply(now) })
	if err != nil {
		agent.markChanged(name)
	}
	return err
}

// saveInAdvance needs the VM's lock. It saves a hosted VM as it will be after a change. predict runs on the loop, edits
// the snapshot, and reports whether the change affects the record.
func (agent *Agent) saveInAdvance(name api.VMName, predict func(fabric.Instant, *vmSnapshot) bool) error {
	var snapshot vmSnapshot
	isChanged, err := callOnLoop(agent.loop, func(now fabric.Instant) (bool, error) {
		snapshot = agent.takeSnapshot(name)
		return snapshot.hostErr == nil && predict(now, &snapshot), snapshot.hostErr
	})
	switch {
	case err != nil:
		return err
	case !isChanged:
		return agent.saveChange(name)
	}
	return agent.commitRecord(name, snapshot.getRecord())
}

// saveActivation needs the VM's lock. It saves the result of ActivateVM in advance.
func (agent *Agent) saveActivation(name api.VMName) error {
	return agent.saveInAdvance(name, func(now fabric.Instant, snapshot *vmSnapshot) bool {
		hadStandby := snapshot.saved.Standby != nil
		defer func() { snapshot.saved.Standby = nil }()
		switch saved := &snapshot.saved; {
		case snapshot.state == api.VMInactive || snapshot.state == api.VMSuperseded:
			agent.host.FixSequence(now, name.Rack, name.GetKey())
			*snapshot = agent.takeSnapshot(name)
			saved.HasSeenGuest = !saved.IsManaged && hasDevice(&saved.VM)
			if agent.markActive(now, saved); saved.IsManaged {
				saved.Sequence, saved.Revision = agent.host.GetActivationVersion(now, name.Rack, name.GetKey())
			}
		case snapshot.state.IsActive() && (saved.TargetRack != fabric.NoRack || saved.HasExpiredDeparture):
			// If the process ends before the rack has renewed the claim, a repeated call must still do that.
			saved.TargetRack, saved.HasExpiredDeparture = fabric.NoRack, true
		case snapshot.state.IsActive() && saved.IsManaged && !hasDevice(&saved.VM):
			saved.ConfirmedAt = agent.host.GetLocationEpochRevision(now, saved.Rack, saved.Sequence)
		default:
			return hadStandby
		}
		return true
	})
}

// markActive runs on the loop. It makes saved the record of a location epoch that begins now.
func (agent *Agent) markActive(now fabric.Instant, saved *savedVM) {
	wallClock := agent.host.GetDefaultSequence(now)
	saved.LocationEpochTimes = rack.LocationEpochTimes{}
	if saved.State, saved.IsInactive, saved.Deletion = api.VMPending, false, nil; saved.IsManaged {
		saved.Sequence = cmp.Or(saved.Sequence, wallClock)
		saved.Revision = agent.host.GetLocationEpochRevision(now, saved.Rack, saved.Sequence)
	} else {
		saved.Revision = fabric.Timestamp(wallClock)
	}
}

// logSaveError ignores the end of the loop, after which Close saves the VM.
func (agent *Agent) logSaveError(name api.VMName, err error) {
	if err != nil && !errors.Is(err, driver.ErrStopped) {
		agent.logger.Error("cannot save a VM", "rack", name.Rack, "vni", name.VNI, "mac", name.MAC, "error", err)
	}
}
