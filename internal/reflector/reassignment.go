package reflector

import (
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/timing"
	"bilvane.example/evpn/internal/core/vrf"
)

// A switch that has missed the removal of a subnet or a network routes its VNI in the former network, for any VM that moves into its racks.
// So no other network gets the VNI until every switch has the removal (journal/routing-isolation.md).

// switchContact is the history of one switch's reachability, in fabric time.
type switchContact struct {
	// reachableAt is when the switch last became reachable.
	reachableAt fabric.Timestamp
	// informedUntil bounds the network records that the switch had when it last became unreachable. It is zero if that is unknown.
	informedUntil fabric.Timestamp
}

// noteReachability follows a change of topology.Reachable from previous.
func (service *networkService) noteReachability(now fabric.Instant, previous []fabric.RouterID) {
	r := service.reflector
	if service.table.IsEmpty() {
		return
	}
	if service.contacts == nil {
		service.contacts = map[fabric.RouterID]switchContact{}
	}
	at := r.clock.Read(now)
	for _, id := range fabric.SubtractSorted(r.topology.Reachable, previous) {
		service.contacts[id] = switchContact{reachableAt: at, informedUntil: service.contacts[id].informedUntil}
	}
	if !r.feed.isMeshComplete() {
		// The other side of a partition may have removed a subnet.
		return
	}
	for _, id := range fabric.SubtractSorted(previous, r.topology.Reachable) {
		if time.Duration(at-service.contacts[id].reachableAt) >= timing.NetworkRecordDelay {
			service.contacts[id] = switchContact{informedUntil: at - fabric.Timestamp(timing.NetworkRecordDelay)}
		}
	}
}

// releaseL3VNI precedes the merge of record. The tombstone of a network has no L3 VNI, so that of a subnet records its release.
func (service *networkService) releaseL3VNI(record *vrf.Record) {
	if network, isNetwork := service.table.GetValue(record.Key).(*vrf.Network); isNetwork && record.IsWithdrawn() {
		key := vrf.GetSubnetKey(vrf.NetworkID(record.Owner), network.VNI)
		service.applyRecord(service.table.MakeSuccessor(fabric.Timestamp(record.Sequence), key, nil), true)
	}
}

// checkReassignment keeps a VNI from a new network while a switch may still route it in its former one.
func (change *NetworkChange) checkReassignment(now fabric.Instant, record *vrf.Record) error {
	service, vni := change.service, fabric.VNI(record.Index)
	if record.IsWithdrawn() || service.table.GetValue(record.Key) != nil {
		return nil
	}
	if network, isNetwork := record.Value.(*vrf.Network); isNetwork {
		vni = network.VNI
	}
	releasedAt, at := service.table.GetReleaseTime(vni, vrf.NetworkID(record.Owner)), service.reflector.clock.Read(now)
	if releasedAt == 0 {
		return nil
	}
	if time.Duration(at-releasedAt).Abs() < timing.NetworkRecordDelay {
		return fmt.Errorf("%w: another network has just given up VNI %d", node.ErrNotReady, vni)
	}
	if change.isForced {
		return nil
	}
	for _, id := range service.listSwitches() {
		switch contact := service.contacts[id]; {
		case contact.informedUntil >= releasedAt:
		case !service.reflector.IsSwitchReachable(id):
			return fmt.Errorf("%w: switch %v is unreachable, and may still route VNI %d in its former network: "+
				"use another VNI, repeat the call when the switch is back or retired, or force it if every unreachable switch is off", vrf.ErrConflict, id, vni)
		case time.Duration(at-contact.reachableAt).Abs() < timing.NetworkRecordDelay:
			return fmt.Errorf("%w: switch %v has just reconnected, and may still route VNI %d in its former network", node.ErrNotReady, id, vni)
		}
	}
	return nil
}

// listSwitches returns the fabric's own switches that are not retired. No disk has the attachments, so it adds the configured switches without any.
func (service *networkService) listSwitches() (ids []fabric.RouterID) {
	r, hasAttachment := service.reflector, map[fabric.RouterID]bool{}
	for _, link := range r.attachments.listAttachments() {
		hasAttachment[link.Switch] = true
		if !link.IsRemoved && !link.Endpoint.IsThirdParty() {
			ids = append(ids, link.Switch)
		}
	}
	for _, client := range r.config.Switches {
		if !hasAttachment[client.RouterID] && len(client.Racks) > 0 {
			ids = append(ids, client.RouterID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
