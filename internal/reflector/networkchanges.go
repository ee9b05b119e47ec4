package reflector

import (
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/replication/durability"
)

// ackRetryInterval repeats a request that a session has lost.
const ackRetryInterval = time.Second

// NetworkPlan returns the record of an operator's change of table at the fabric time at, or nil if there is nothing to store.
type NetworkPlan func(table *vrf.Table, at fabric.Timestamp) (*vrf.Record, error)

// NetworkChange is one call of an operator. Its methods run on the event loop.
type NetworkChange struct {
	service *networkService
	plan    NetworkPlan
	wait    removalWait
	// Record is set once the change is in the table.
	Record   *vrf.Record
	position durability.Position
	// ackID is that of the first request for a replica, and askedAt the time of the last.
	ackID   uint64
	askedAt fabric.Instant
}

// NewNetworkChange returns a change that its first Advance applies. isForced is the IsForced of its request.
func (r *Reflector) NewNetworkChange(plan NetworkPlan, isForced bool) *NetworkChange {
	return &NetworkChange{service: &r.networks, plan: plan, wait: removalWait{isForced: isForced}}
}

// Advance returns nil once the change is durable and every node has a removal, and an error that wraps node.ErrNotReady until then.
func (change *NetworkChange) Advance(now fabric.Instant) error {
	service, r := change.service, change.service.reflector
	if change.Record == nil {
		if !r.recovery.isServing || !service.isSynchronized() {
			return fmt.Errorf("%w: the reflector is catching up", node.ErrNotReady)
		}
		record, err := change.plan(&service.table, r.clock.Read(now))
		if err == nil {
			err = change.checkRecord(now, record)
		}
		if err != nil {
			return err
		}
		if record == nil {
			return change.awaitRemoval(now)
		}
		service.releaseL3VNI(record)
		service.applyRecord(record, false)
		change.Record, change.position, change.ackID = record, r.disk.GetNetworkPosition(), service.lastAckID+1
	}
	if change.askedAt == 0 || !change.isReplicated() && now.Sub(change.askedAt) >= ackRetryInterval {
		service.originated, service.isAckNeeded, change.askedAt = append(service.originated, change.Record), true, now
	}
	switch {
	case !r.disk.AreNetworksStored(change.position):
		return fmt.Errorf("%w: the change is not on this reflector's disk yet", node.ErrNotReady)
	case !change.isReplicated():
		return fmt.Errorf("%w: the change is not on another reflector's disk yet", node.ErrNotReady)
	}
	return change.awaitRemoval(now)
}

// isReplicated requires the disk of another site if one is usable, and else any other that is, or may soon be.
func (change *NetworkChange) isReplicated() bool {
	r := change.service.reflector
	replicas := slices.DeleteFunc(slices.Clone(r.mesh), func(p *peer) bool { return p.isClosed || p.replica.IsSkipped() || p.status.IsDiskFailing })
	isRemote := func(p *peer) bool { return !p.isAbsent && !p.isLocal() }
	hasRemote := slices.ContainsFunc(replicas, isRemote)
	return len(replicas) == 0 || slices.ContainsFunc(replicas, func(p *peer) bool {
		return p.networks.acknowledgedID >= change.ackID && (!hasRemote || isRemote(p))
	})
}

// checkRecord returns an error unless record, the result of the plan, takes effect in the whole fabric.
func (change *NetworkChange) checkRecord(now fabric.Instant, record *vrf.Record) error {
	service := change.service
	if record != nil && record != service.table.Get(record.Key) {
		return change.checkReassignment(now, record)
	}
	// The call writes nothing, so it would not supersede an earlier change on the other side of a partition.
	switch {
	case service.reflector.feed.isMeshComplete():
		return nil
	case record == nil:
		return fmt.Errorf("%w: this reflector has no such network, but an unreachable reflector may have it: repeat the call when that is back or retired", node.ErrNotReady)
	}
	return fmt.Errorf("%w: this reflector has the network, but an unreachable reflector may have deleted it: repeat the call when that is back or retired", node.ErrNotReady)
}

// WithdrawPrefixes withdraws the declarations of a retired rack.
func (r *Reflector) WithdrawPrefixes(now fabric.Instant, rack fabric.RackID) {
	table := &r.networks.table
	for slot := range len(table.GetSlotDigests(rack)) * vrf.SlotsPerPage {
		if key := vrf.GetDeclarationKey(rack, slot); table.GetValue(key) != nil {
			r.networks.applyRecord(table.MakeSuccessor(r.clock.Read(now), key, nil), true)
		}
	}
}
