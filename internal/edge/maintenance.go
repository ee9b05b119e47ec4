package edge

import (
	"cmp"
	"fmt"
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/table"
)

const maxFrozenAddresses = 4096

// frozenAddress is a duplicate that this switch does not advertise. ip is for the probe after a clear.
type frozenAddress struct {
	keptRack fabric.RackID
	ip       fabric.IPv4
}

// GetTable returns the records of vni for reading until the next input, or nil.
func (s *Switch) GetTable(vni fabric.VNI) *table.Segment {
	if tenant := s.tenants.Find(vni); tenant != nil {
		return &tenant.Segment
	}
	return nil
}

// GetDuplicates returns the addresses that are duplicate or frozen, in ascending order.
func (s *Switch) GetDuplicates() (duplicates []node.Duplicate) {
	for key, c := range s.learner.conflicts {
		if _, isFrozen := s.frozen[key]; c.isDuplicate() && !isFrozen {
			duplicates = append(duplicates, node.Duplicate{Key: key.Key, Rack: key.rack, OtherRack: c.otherRack, ReclaimCount: c.count})
		}
	}
	for key, frozen := range s.frozen {
		duplicates = append(duplicates, node.Duplicate{Key: key.Key, Rack: key.rack, OtherRack: frozen.keptRack, IsFrozen: true})
	}
	slices.SortFunc(duplicates, func(left, right node.Duplicate) int {
		return cmp.Or(left.Compare(right.Key), cmp.Compare(left.Rack, right.Rack))
	})
	return duplicates
}

// FreezeAddress stops advertising key for each rack of this switch other than keptRack. A keptRack
// of fabric.NoRack ends that. Either way the backoff ends, and each rack that may advertise is probed.
func (s *Switch) FreezeAddress(now fabric.Instant, key fabric.Key, racks []fabric.RackID, keptRack fabric.RackID) error {
	if keptRack != fabric.NoRack && len(s.frozen)+len(racks) > maxFrozenAddresses {
		return fmt.Errorf("switch %v is at its limit of %d frozen addresses", s.device.Config.RouterID, maxFrozenAddresses)
	}
	tenant := s.tenants.Find(key.VNI)
	var record fabric.Address
	if tenant != nil {
		record, _ = tenant.Get(key.MAC)
	}
	for _, l := range s.links.List() {
		if !slices.Contains(racks, l.Rack) {
			continue
		}
		local := localKey{key, l.Rack}
		ip := cmp.Or(s.frozen[local].ip, record.IP)
		if t := s.learner.tasks[local]; t != nil {
			ip = cmp.Or(t.ip, ip)
		}
		delete(s.learner.conflicts, local)
		delete(s.frozen, local)
		if keptRack != fabric.NoRack && keptRack != l.Rack {
			if s.frozen == nil {
				s.frozen = map[localKey]frozenAddress{}
			}
			s.frozen[local] = frozenAddress{keptRack, ip}
		} else if record.Location() != l.Rack {
			s.startReclaim(now, l, s.tenants.Join(now, key.VNI), key, ip)
		}
	}
	return nil
}
