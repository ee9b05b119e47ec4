package rack

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// A burst that is spread over many racks fills no rack's window. On a crowded host, its changes would queue ahead of the other
// tenants' in every node. So each tenant segment then has a share of the process's slots (journal/tenant-bursts.md).
const (
	minShareLimit = 32
	// shareReturnTime is the mean return time that a tenant segment with a full share converges to.
	shareReturnTime = 200 * time.Millisecond
	// One return changes the limit by at least minShareStep, and by idleShareStep on a host that is not crowded.
	minShareStep, idleShareStep = -0.5, 2
	// shareCountInterval is the time for which a slot that ends without a return still counts.
	shareCountInterval = 50 * time.Millisecond
)

// tenantShares limits the slots of each tenant segment in a rack process. The zero value and nil limit nothing.
type tenantShares struct {
	// limit is zero unless the host has been crowded within congestionLifetime, last at crowdedAt.
	limit     float64
	crowdedAt fabric.Instant
	// heldCounts counts the slots in the racks that have a reflector. Those of other racks do not return, and cause no load.
	heldCounts map[fabric.VNI]int
	countedAt  fabric.Instant
}

func (s *tenantShares) isActive() bool { return s != nil && s.limit > 0 }

// hasRoom reports whether vni may take another slot.
func (s *tenantShares) hasRoom(vni fabric.VNI) bool {
	return !s.isActive() || s.heldCounts[vni] < int(s.limit)
}

// isQuiet reports whether vni has under half of the least share.
func (s *tenantShares) isQuiet(vni fabric.VNI) bool {
	return !s.isActive() || s.heldCounts[vni] < minShareLimit/2
}

// countSlots precedes the admissions of one Advance.
func (s *tenantShares) countSlots(now fabric.Instant, racks []rack, host node.Host) {
	if now.Sub(s.crowdedAt) > congestionLifetime {
		s.limit = 0
	}
	if s.isActive() && now.Sub(s.countedAt) < shareCountInterval {
		return
	}
	waitingCount, heldCount := 0, 0
	for index := range racks {
		waitingCount, heldCount = waitingCount+racks[index].window.waiting.Count(), heldCount+racks[index].window.heldCount
	}
	if waitingCount == 0 && !s.isActive() {
		return
	}
	if waitingCount+heldCount > minShareLimit && node.IsCrowded(host, now) {
		s.limit, s.crowdedAt = max(s.limit, minShareLimit), now
	}
	if !s.isActive() {
		s.heldCounts = nil
		return
	}
	if s.heldCounts == nil {
		s.heldCounts = map[fabric.VNI]int{}
	}
	clear(s.heldCounts)
	s.countedAt = now
	for index := range racks {
		if rack := &racks[index]; rack.window.heldCount > 0 && rack.hasReflector() {
			for _, held := range rack.window.grants {
				if !held.isExpired {
					s.heldCounts[rack.vms.entries[held.slot].key.VNI]++
				}
			}
		}
	}
}

// recordAdmission follows the admission of a change in vni.
func (s *tenantShares) recordAdmission(vni fabric.VNI) {
	if s.isActive() {
		s.heldCounts[vni]++
	}
}

// recordReturn follows the return of a change in vni that was admitted returnTime ago.
func (s *tenantShares) recordReturn(now fabric.Instant, vni fabric.VNI, returnTime time.Duration, host node.Host) {
	heldCount := s.heldCounts[vni]
	if !s.isActive() || heldCount == 0 {
		return
	}
	s.heldCounts[vni]--
	if 2*heldCount < int(s.limit) {
		return
	}
	step := max(minShareStep, 1-float64(returnTime)/float64(shareReturnTime))
	if !node.IsCrowded(host, now) {
		step = idleShareStep
	}
	s.limit = min(max(minShareLimit, s.limit+step), maxHostSlots)
}

// getShares returns the limits that apply to the changes of rack, or nil.
func (announcer *announcer) getShares(rack *rack) *tenantShares {
	if announcer.shares.isActive() && rack.hasReflector() {
		return &announcer.shares
	}
	return nil
}

// canAdmit reports whether a change of rack waits, and has a slot.
func (announcer *announcer) canAdmit(rack *rack, hostSlotCount int) bool {
	return rack.window.canPop(hostSlotCount) && (len(rack.window.waiting.moves) > 0 || announcer.hasOtherChange(rack))
}

// hasOtherChange reports whether a tenant segment within its share has a change in backlog.others of rack, and gives it the turn.
func (announcer *announcer) hasOtherChange(rack *rack) bool {
	return rack.window.waiting.others.SkipToKeyFunc(announcer.getShares(rack).hasRoom)
}
