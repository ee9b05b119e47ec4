package rack

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/portpolicy"
)

// A rack process saves a change before it takes effect. These methods tell it what the change will be.

// GetDefaultSequence returns the number that a managed VM without one would take.
func (host *Host) GetDefaultSequence(now fabric.Instant) fabric.Sequence {
	return host.readWallClock(now)
}

// GetLocationEpochRevision returns the VMStatus.Revision of a managed VM with sequence whose location epoch in rack id begins now.
func (host *Host) GetLocationEpochRevision(now fabric.Instant, id fabric.RackID, sequence fabric.Sequence) fabric.Timestamp {
	if rack := host.racksByID[id]; rack != nil {
		return host.getFirstRevision(now, rack, sequence)
	}
	return 0
}

// GetActivationVersion returns the VMStatus.Sequence and VMStatus.Revision that ActivateVM would give the inactive or superseded,
// managed VM with key. It follows FixSequence.
func (host *Host) GetActivationVersion(now fabric.Instant, id fabric.RackID, key fabric.Key) (fabric.Sequence, fabric.Timestamp) {
	rack, index, err := host.findVM(id, key)
	if err != nil {
		return 0, 0
	}
	activated := rack.vms.entries[index]
	host.announcer.setActivationVersion(now, rack, &activated)
	return activated.sequence, activated.getSavedRevision()
}

// FixSequence gives an inactive VM the number that it will take at its activation, unless it has one.
func (host *Host) FixSequence(now fabric.Instant, id fabric.RackID, key fabric.Key) {
	if rack, index, err := host.findVM(id, key); err == nil && rack.isPrepared(key) && rack.vms.entries[index].sequence == 0 {
		rack.vms.entries[index].sequence = host.readWallClock(now)
	}
}

// IsActivatingFrame reports whether HandlePortFrame would activate the inactive VM with key for frame.
func (host *Host) IsActivatingFrame(id fabric.RackID, key fabric.Key, frame []byte) bool {
	rack := host.racksByID[id]
	if rack == nil || len(frame) < packet.EthernetHeaderSize {
		return false
	}
	entry := rack.findOwnVM(key)
	return entry != nil && entry.activity == activityPrepared && entry.isActivatedBy(frame) && rack.checkPortFrame(rack.ports.byKey[key], frame) == portpolicy.Permitted
}

// IsDeletionPending reports whether a later process must announce the deletion of the VM with key in rack id: no switch has
// answered it, or a partition may hide the location epoch from which the VM had returned.
func (host *Host) IsDeletionPending(id fabric.RackID, key fabric.Key) bool {
	rack := host.racksByID[id]
	if rack == nil {
		return false
	}
	index, isFound := rack.vms.deletedByKey[key]
	return isFound && (rack.vms.entries[index].state != slotRetained || rack.vms.entries[index].claim != claimOrdinary)
}

// HasIdleTime reports whether rack id still keeps for its switches when the VM with key has left.
func (host *Host) HasIdleTime(now fabric.Instant, id fabric.RackID, key fabric.Key) bool {
	rack := host.racksByID[id]
	if rack == nil {
		return false
	}
	rack.dateDepartures(now)
	current, isKnown := rack.vms.idleTimes.byKey[key]
	return isKnown && now.Sub(current.usedAt) <= idleTimeRetention
}

// RestoreIdleTime records that an earlier process has deleted the unmanaged VM with key, duration ago.
func (host *Host) RestoreIdleTime(now fabric.Instant, id fabric.RackID, key fabric.Key, duration time.Duration) {
	if rack := host.racksByID[id]; rack != nil {
		rack.vms.idleTimes.byKey[key] = idleTime{since: now.Add(-max(duration, 0)), usedAt: now}
	}
}
