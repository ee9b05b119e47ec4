package reflector

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/table"
)

const maxListedChanges = 16

// GetChanges returns the latest changes of key that are still in the change log, newest first.
func (r *Reflector) GetChanges(key fabric.Key) (changes []node.AddressChange) {
	for age := uint64(1); age <= uint64(len(r.recent.entries)) && len(changes) < maxListedChanges; age++ {
		if entry := &r.recent.entries[(r.recent.count-age)%changeLogSize]; entry.record.Key == key {
			changes = append(changes, node.AddressChange{Address: entry.record, AppliedAt: entry.appliedAt})
		}
	}
	return changes
}

// GetTable returns the records of vni for reading until the next input, or nil.
func (r *Reflector) GetTable(vni fabric.VNI) *table.Segment {
	if s := r.addresses.segments[vni]; s != nil {
		return &s.Segment
	}
	return nil
}
