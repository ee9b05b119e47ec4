package reflector

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// checkUnreachedRacks returns an error if an address may be only on nodes that are out of reach. A durable address is
// on a reflector, and on each switch with a working link to its rack. So both must be missing.
func (r *Reflector) checkUnreachedRacks(since fabric.Instant, racks []fabric.RackID) error {
	cause, areSwitchesMerged := "the reflectors may have lost their tables", false
	if unreached := r.server.Tracker.ListUnreached(since); len(unreached) > 0 {
		cause = fmt.Sprintf("reflector %v is out of reach", unreached[0])
	} else if r.server.IsContinuous() {
		if !r.server.IsHistoryRecent(since) {
			return nil
		}
		areSwitchesMerged = r.server.HasMeshHeardSwitches()
	}
	// Attachments are not stored, so only a peer can tell of the racks that are not in this reflector's file.
	if unreached := r.server.Tracker.ListUnreached(0); len(unreached) > 0 && len(racks) == 0 {
		return fmt.Errorf("the store may lack addresses: reflector %v has been out of reach since the start, and its racks are unknown without an inventory", unreached[0])
	}
	racks = slices.Clone(racks)
	for _, client := range r.config.Switches {
		racks = append(racks, client.Racks...)
	}
	for rack, links := range r.attachments.byRack {
		if slices.ContainsFunc(links, isOwnLink) {
			racks = append(racks, rack)
		}
	}
	for _, rack := range slices.Compact(slices.Sorted(slices.Values(racks))) {
		// A rack without any address may have been out of reach since its switches have lost their tables too.
		if !r.isRackReached(rack) && (!areSwitchesMerged || r.addresses.getRack(rack).addressCount == 0) {
			return fmt.Errorf("the store may lack addresses of rack %d: no switch with a working link to it is heard, and %s", rack, cause)
		}
	}
	return nil
}

// isRackReached reports whether a switch that is heard has the addresses of rack, or they have all timed out.
func (r *Reflector) isRackReached(rack fabric.RackID) bool {
	isExpired := len(r.attachments.byRack[rack]) > 0
	for _, link := range r.attachments.byRack[rack] {
		isHeard := r.IsSwitchReachable(link.Switch)
		if isHeard && link.State != fabric.LinkDown {
			return true
		}
		isExpired = isExpired && (link.IsRemoved || isHeard && link.IsExpired)
	}
	return isExpired
}
