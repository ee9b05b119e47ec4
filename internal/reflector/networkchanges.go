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

const (
	// reassignmentDelay lets every rack that has a reachable switch learn of the removal of a subnet, and tell its other
	// switches, before another network gets the VNI (journal/routing-isolation.md).
	reassignmentDelay = time.Second
	// ackRetryInterval repeats a request that a session has lost.
	ackRetryInterval = time.Second
)

// NetworkPlan returns the record of an operator's change of table at the fabric time at, or nil if there is nothing to store.
type NetworkPlan func(table *vrf.Table, at fabric.Timestamp) (*vrf.Record, error)

// NetworkChange is one call of an operator. Its methods run on the event loop.
type NetworkChange struct {
	service  *networkService
	plan     NetworkPlan
	isForced bool
	// Record is set once the change is in the table.
	Record   *vrf.Record
	position durability.Position
	// ackID is that of the first request for a replica, and askedAt the time of the last.
	ackID   uint64
	askedAt fabric.Instant
}

// NewNetworkChange returns a change that its first Advance applies. isForced is api.AddSubnetRequest.IsForced.
func (r *Reflector) NewNetworkChange(plan NetworkPlan, isForced bool) *NetworkChange {
	return &NetworkChange{service: &r.networks, plan: plan, isForced: isForced}
}

// Advance returns nil once the change is durable, and an error that wraps node.ErrNotReady until then.
func (change *NetworkChange) Advance(now fabric.Instant) error {
	service, r := change.service, change.service.reflector
	if change.Record == nil {
		if !r.recovery.isServing || !service.isSynchronized() {
			return fmt.Errorf("%w: the reflector is catching up", node.ErrNotReady)
		}
		record, err := change.plan(&service.table, r.clock.Read(now))
		if err == nil && record != nil {
			err = change.checkReassignment(now, record)
		}
		if err != nil || record == nil {
			return err
		}
		service.applyRecord(record, false)
		change.Record, change.position, change.ackID = record, r.disk.GetNetworkPosition(), service.lastAckID+1
	}
	if change.askedAt == 0 || now.Sub(change.askedAt) >= ackRetryInterval {
		service.originated, service.isAckNeeded, change.askedAt = append(service.originated, change.Record), true, now
	}
	switch {
	case !r.disk.AreNetworksStored(change.position):
		return fmt.Errorf("%w: the change is not on this reflector's disk yet", node.ErrNotReady)
	case !change.isReplicated():
		return fmt.Errorf("%w: the change is not on another reflector's disk yet", node.ErrNotReady)
	}
	return nil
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

// checkReassignment keeps a VNI from a new network while a rack may still route it in its former one.
func (change *NetworkChange) checkReassignment(now fabric.Instant, record *vrf.Record) error {
	r, table, vni := change.service.reflector, &change.service.table, fabric.VNI(record.Index)
	if record.Kind != vrf.KindSubnet || record.IsWithdrawn() || table.GetValue(record.Key) != nil {
		return nil
	}
	releasedAt := table.GetReleaseTime(vni, vrf.NetworkID(record.Owner))
	if releasedAt == 0 {
		return nil
	}
	if age := time.Duration(r.clock.Read(now) - releasedAt); age.Abs() < reassignmentDelay {
		return fmt.Errorf("%w: another network has just given up VNI %d", node.ErrNotReady, vni)
	}
	if rack := r.findUnreachableRack(vni); rack != fabric.NoRack && !change.isForced {
		return fmt.Errorf("%w: rack %d has VMs of VNI %d and no reachable switch, so it may still route them in their former network: "+
			"repeat the call when it is back, or force it if its switches are off", vrf.ErrConflict, rack, vni)
	}
	return nil
}

// findUnreachableRack returns one of the fabric's own racks that has an address in vni and no link to a reachable switch, or fabric.NoRack.
func (r *Reflector) findUnreachableRack(vni fabric.VNI) (found fabric.RackID) {
	isInformed := func(link fabric.Attachment) bool {
		return link.Endpoint.IsThirdParty() || link.State != fabric.LinkDown && r.IsSwitchReachable(link.Switch)
	}
	if segment := r.GetTable(vni); segment != nil {
		segment.VisitLive(func(_ fabric.MAC, rack fabric.RackID) {
			if found == fabric.NoRack && !slices.ContainsFunc(r.attachments.byRack[rack], isInformed) {
				found = rack
			}
		})
	}
	return found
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
