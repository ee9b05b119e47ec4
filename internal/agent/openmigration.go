package agent

import (
	"context"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent/vmstore"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/sys/tap"
)

// The source owns a migration from api.BeginMigration until its end, and ends it also if the caller is gone. The table shows
// whether the destination has announced the VM, and only one process can have its device open (journal/open-migrations.md).

const (
	// offerTimeout is how long a VM waits for its destination. It returns before its device would lose its carrier.
	offerTimeout = tap.HandoverTimeout * 3 / 4
	// reviewInterval is the pause between two reviews of an open migration, and locationTimeout the wait for a switch in each.
	reviewInterval, locationTimeout = 500 * time.Millisecond, 400 * time.Millisecond
	// maxUnverifiedOfferAge bounds the offers whose VM returns although the table does not have it here. The destination of an
	// older one may have deleted the VM.
	maxUnverifiedOfferAge = 10 * time.Second
	// maxAttachDuration exceeds the time for which an attach that fails has the device.
	maxAttachDuration = vmstore.Timeout + reviewInterval
	// offerRetention is how long a caller can still commit or abort a migration that has been decided without it.
	offerRetention = time.Minute
)

// openMigration is a migration that the caller has neither committed nor aborted. The zero value is none.
type openMigration struct {
	// Offer is the response of api.BeginMigration, and OfferedAt the time of the last such call.
	Offer     *api.VM   `json:"offer,omitempty"`
	OfferedAt time.Time `json:"offered_at,omitzero"`
	// IsDeviceOffered means that the VM has left with a device that was not released. A detach at the destination releases it.
	IsDeviceOffered bool `json:"device_offered,omitempty"`
	// WasDeviceTaken means that another process has had the device for longer than an attach that fails.
	WasDeviceTaken bool `json:"device_taken,omitempty"`
}

// getOpenMigration returns that of a VM which has left, or has returned without an abort.
func (snapshot *vmSnapshot) getOpenMigration() openMigration {
	switch {
	case snapshot.detached != nil:
		return snapshot.detached.openMigration
	case snapshot.attached != nil:
		return snapshot.attached.origin.ReturnedFrom
	}
	return openMigration{}
}

// findOffer returns the offer of the VM's open migration to target, or nil.
func (snapshot *vmSnapshot) findOffer(target fabric.RackID) *api.VM {
	if offer := snapshot.getOpenMigration().Offer; offer != nil && offer.Rack == target {
		return offer
	}
	return nil
}

// hasOffer reports whether the VM has left in a migration that is still open. detached may be nil.
func (detached *detachment) hasOffer() bool { return detached != nil && detached.Offer != nil }

// isSupersededBy reports whether record, which may be nil, is of a location epoch that has followed that of saved.
func (saved *savedVM) isSupersededBy(record *rack.TableRecord) bool {
	switch {
	case record == nil || !record.IsElsewhere:
		return false
	case saved.IsManaged:
		return record.Sequence > saved.Sequence
	}
	return record.Sequence > fabric.Sequence(saved.Revision)
}

// queryLocation needs the VM's lock. It returns nil unless a switch answers within locationTimeout.
func (agent *Agent) queryLocation(name api.VMName) (record *rack.TableRecord) {
	// Both fail only while the process stops.
	_ = agent.pollLoop(context.Background(), time.Now().Add(locationTimeout), func(now fabric.Instant) (bool, error) {
		record = agent.host.QueryLocation(now, name.Rack, name.GetKey())
		return record != nil, nil
	})
	_ = agent.loop.Do(func(fabric.Instant) { agent.host.ForgetLocation(name.Rack, name.GetKey()) })
	return record
}

// migrationOwner reviews one open migration until that has ended, or a repeated api.BeginMigration has started another owner.
type migrationOwner struct {
	*Agent
	name api.VMName
	open openMigration
	// firstBusyAt and lastBusyAt are the first and the last attempt to return the VM or to open its device that has failed, or zero.
	firstBusyAt, lastBusyAt time.Time
	// wasDeviceFree ends the calls of probeDevice.
	wasDeviceFree bool
}

func (agent *Agent) ownMigration(name api.VMName, open openMigration) {
	if open.Offer != nil {
		time.AfterFunc(offerTimeout, (&migrationOwner{Agent: agent, name: name, open: open}).reviewMigration)
	}
}

func (owner *migrationOwner) reviewMigration() {
	defer owner.locks.lockVM(owner.name)()
	snapshot, err := owner.inspectVM(owner.name)
	if err != nil || snapshot.getOpenMigration() != owner.open {
		return
	}
	if snapshot.attached != nil {
		owner.reviewReturnedVM(&snapshot)
	} else {
		owner.reviewOffer(&snapshot)
	}
	time.AfterFunc(reviewInterval, owner.reviewMigration)
}

// reviewOffer returns the VM unless the destination has announced it, or may have.
func (owner *migrationOwner) reviewOffer(snapshot *vmSnapshot) {
	last, record, age := &snapshot.detached.Last, owner.queryLocation(owner.name), time.Since(owner.open.OfferedAt)
	switch {
	case last.State == api.VMSuperseded && hasDevice(&last.VM) && age < maxUnverifiedOfferAge && !owner.hasDestinationHosted(last):
		// The address was elsewhere before, so only the device decides. The port returns without a claim.
		owner.returnVM(last)
	case last.isSupersededBy(record):
		if record.IsWithdrawn || age > offerRetention {
			owner.logSaveError(owner.name, owner.forgetOffer(snapshot))
		}
	case owner.hasDestinationHosted(last):
		owner.saveTakenDevice(snapshot)
	case !hasDevice(&last.VM) && !last.IsManaged:
		// Nothing would make this VM yield to an attach that is still on its way.
	case record != nil && record.Sequence != 0 && !record.IsElsewhere, age < maxUnverifiedOfferAge && (record != nil || owner.firstBusyAt.IsZero()):
		owner.returnVM(last)
	case hasDevice(&last.VM) && !owner.wasDeviceFree:
		owner.probeDevice(last)
	}
}

// probeDevice collects the evidence of wasDeviceTaken while the VM may not return.
func (owner *migrationOwner) probeDevice(last *savedVM) {
	if probed := (&attachment{origin: *last}); owner.reopenDevice(probed, owner.devices.Open) == nil {
		owner.wasDeviceFree = true
		probed.device.Revert()
	} else if owner.checkLocation(last) == nil {
		owner.recordBusyDevice()
	}
}

func (owner *migrationOwner) recordBusyDevice() (isFirst bool) {
	if owner.lastBusyAt, isFirst = time.Now(), owner.firstBusyAt.IsZero(); isFirst {
		owner.firstBusyAt = owner.lastBusyAt
	}
	return isFirst
}

// hasDestinationHosted reports whether the device shows an attach that has succeeded, which a partition may hide from the table.
func (owner *migrationOwner) hasDestinationHosted(last *savedVM) bool {
	return owner.wasDeviceTaken() || owner.open.IsDeviceOffered && owner.isDeviceReleased(last)
}

func (owner *migrationOwner) wasDeviceTaken() bool {
	return owner.open.WasDeviceTaken || owner.lastBusyAt.Sub(owner.firstBusyAt) > maxAttachDuration
}

// saveTakenDevice keeps that evidence for the next process. The next review repeats a save that fails.
func (owner *migrationOwner) saveTakenDevice(snapshot *vmSnapshot) {
	if owner.open.WasDeviceTaken || !owner.wasDeviceTaken() {
		return
	}
	updated := *snapshot.detached
	updated.WasDeviceTaken = true
	owner.logSaveError(owner.name, owner.saveDetachment(&updated, snapshot.isConfigured, func(fabric.Instant) error {
		owner.setDetachment(updated)
		owner.open = updated.openMigration
		return nil
	}))
}

// isDeviceReleased is false for a device that is gone.
func (agent *Agent) isDeviceReleased(saved *savedVM) bool {
	description, _ := agent.devices.Inspect(getLocation(&saved.VM))
	return description.IsReleased
}

// returnVM keeps the VM's old number, so a destination that announces it later wins.
func (owner *migrationOwner) returnVM(last *savedVM) {
	returned := &attachment{origin: *last, isRestored: true}
	returned.origin.ReturnedFrom = owner.open
	err := owner.checkLocation(last)
	if err != nil {
		err = owner.returnFailedVM(returned, err)
	} else {
		err = owner.resumeVM(returned)
	}
	attributes := []any{"rack", owner.name.Rack, "vni", owner.name.VNI, "mac", owner.name.MAC, "to_rack", owner.open.Offer.Rack}
	if err == nil {
		owner.logger.Warn("a migration was neither committed nor aborted; its VM has returned", attributes...)
	} else if owner.recordBusyDevice() {
		owner.logger.Warn("a migration was neither committed nor aborted, and its VM cannot return yet", append(attributes, "error", err)...)
	}
}

// returnFailedVM hosts a VM whose device is gone, as a restart does.
func (owner *migrationOwner) returnFailedVM(returned *attachment, cause error) error {
	return owner.applyChange(owner.name, func(now fabric.Instant) error {
		err := owner.hostVM(now, returned)
		owner.failVM(returned, cause.Error())
		return err
	})
}

// reviewReturnedVM removes a VM without a device that a late attach at the destination has superseded.
func (owner *migrationOwner) reviewReturnedVM(snapshot *vmSnapshot) {
	switch {
	case snapshot.state == api.VMSuperseded && !hasDevice(&snapshot.saved.VM):
		// The rack has adopted the destination's number.
		snapshot.saved.Sequence = owner.open.Offer.Sequence - 1
		owner.logSaveError(owner.name, owner.leaveRack(snapshot, owner.open, false))
	case time.Since(owner.open.OfferedAt) > offerRetention:
		// It fails only while the process stops.
		_ = owner.loop.Do(func(fabric.Instant) { snapshot.attached.origin.ReturnedFrom = openMigration{} })
		owner.markChanged(owner.name)
	}
}

// forgetOffer needs the VM's lock. It ends the open migration of a VM that has left.
func (agent *Agent) forgetOffer(snapshot *vmSnapshot) error {
	committed := detachment{Last: snapshot.detached.Last}
	return agent.saveDetachment(&committed, snapshot.isConfigured, func(fabric.Instant) error {
		agent.setDetachment(committed)
		return nil
	})
}

// deleteOfferedVM needs the VM's lock. It is a detach of a VM that has left in an open migration. The withdrawal has the old
// number, so it does not affect a destination that has the VM.
func (agent *Agent) deleteOfferedVM(snapshot *vmSnapshot, shouldReturnToHost bool) error {
	last := snapshot.detached.Last
	record := agent.queryLocation(last.GetName())
	if last.isSupersededBy(record) {
		return agent.forgetOffer(snapshot)
	}
	deleted := newDeletion(&last)
	if err := agent.saveDetachment(deleted, snapshot.isConfigured, func(now fabric.Instant) error {
		agent.setDetachment(*deleted)
		return agent.announceDeletion(now, deleted.getDeletion())
	}); err != nil {
		return err
	}
	// Without an answer, the device may belong to a destination that restarts.
	if former := (&attachment{origin: last}); record != nil && hasDevice(&last.VM) && agent.reopenDevice(former, agent.devices.Open) == nil {
		former.device.Release(shouldReturnToHost)
	}
	return nil
}
