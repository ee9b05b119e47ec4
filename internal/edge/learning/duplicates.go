package learning

import (
	"cmp"
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/links"
)

const maxFrozenAddresses = 4096

// frozenAddress is a duplicate that this switch does not advertise. ip is for the probe after a clear.
type frozenAddress struct {
	keptRack fabric.RackID
	ip       fabric.IPv4
}

// Duplicates detects and freezes the addresses that are alive in two racks.
type Duplicates struct {
	learner   *Learner
	conflicts map[localKey]conflict
	frozen    map[localKey]frozenAddress
}

// ListDuplicates returns the addresses that are duplicate or frozen, in ascending order.
func (duplicates *Duplicates) ListDuplicates() (list []api.Duplicate) {
	for key, c := range duplicates.conflicts {
		if _, isFrozen := duplicates.frozen[key]; c.isDuplicate() && !isFrozen {
			list = append(list, api.Duplicate{Key: key.Key, Rack: key.rack, OtherRack: c.otherRack, ReclaimCount: c.count})
		}
	}
	for key, frozen := range duplicates.frozen {
		list = append(list, api.Duplicate{Key: key.Key, Rack: key.rack, OtherRack: frozen.keptRack, IsFrozen: true})
	}
	slices.SortFunc(list, func(left, right api.Duplicate) int {
		return cmp.Or(left.Compare(right.Key), cmp.Compare(left.Rack, right.Rack))
	})
	return list
}

// FreezeAddress stops advertising key for each rack of this switch other than keptRack. A keptRack
// of fabric.NoRack ends that. Either way the backoff ends, and each rack that may advertise is probed.
func (duplicates *Duplicates) FreezeAddress(now fabric.Instant, key fabric.Key, racks []fabric.RackID, keptRack fabric.RackID) error {
	learner := duplicates.learner
	if keptRack != fabric.NoRack && len(duplicates.frozen)+len(racks) > maxFrozenAddresses {
		return fmt.Errorf("switch %v is at its limit of %d frozen addresses", learner.Config.RouterID, maxFrozenAddresses)
	}
	tenant := learner.tenants.Find(key.VNI)
	var record fabric.Address
	if tenant != nil {
		record, _ = tenant.Get(key.MAC)
	}
	for _, l := range learner.links.List() {
		if !slices.Contains(racks, l.Rack) {
			continue
		}
		local := localKey{key, l.Rack}
		ip := cmp.Or(duplicates.frozen[local].ip, record.IP)
		if t := learner.tasks[local]; t != nil {
			ip = cmp.Or(t.ip, ip)
		}
		delete(duplicates.conflicts, local)
		delete(duplicates.frozen, local)
		if keptRack != fabric.NoRack && keptRack != l.Rack {
			if duplicates.frozen == nil {
				duplicates.frozen = map[localKey]frozenAddress{}
			}
			duplicates.frozen[local] = frozenAddress{keptRack, ip}
		} else if record.Location() != l.Rack {
			learner.StartReclaim(now, l, learner.tenants.Join(now, key.VNI), key, ip)
		}
	}
	return nil
}

// reportDeferral follows an announcement of key, whose table entry is record. It tells the rack of l if a backoff or a freeze holds that back.
func (duplicates *Duplicates) reportDeferral(now fabric.Instant, l *links.Link, key fabric.Key, record *fabric.Address) {
	local, location := localKey{key, l.Rack}, record.Location()
	if _, isFrozen := duplicates.frozen[local]; location != l.Rack && (isFrozen || location != fabric.NoRack && now < duplicates.conflicts[local].getNextAt()) {
		duplicates.learner.links.QueueAck(l, packet.NewDeferral(key))
	}
}

// reportFrameDeferral answers only the rack's own announcements, so the guest's rate of frames does not matter.
func (duplicates *Duplicates) reportFrameDeferral(now fabric.Instant, l *links.Link, key fabric.Key, record *fabric.Address, p *packet.Packet) {
	if p.LastSeen.Announcement != 0 && !p.IsFromPort {
		duplicates.reportDeferral(now, l, key, record)
	}
}

// CountDuplicates returns the number of addresses that are duplicate, and of those that are frozen.
func (duplicates *Duplicates) CountDuplicates() (duplicateCount, frozenCount int) {
	for _, c := range duplicates.conflicts {
		if c.isDuplicate() {
			duplicateCount++
		}
	}
	return duplicateCount, len(duplicates.frozen)
}
