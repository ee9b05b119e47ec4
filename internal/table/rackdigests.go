package table

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
)

// RackDigests sums the records of any number of tenant segments by rack, tombstones included.
// The zero value tracks every rack.
type RackDigests struct {
	// Tracked limits the racks unless it is nil. Its owner calls AccountRack when it changes.
	Tracked *RackSet
	byRack  Index[fabric.RackID, fabric.RackDigest]
}

// Get returns the digest of rack, which is all zeros if it has no record.
func (d *RackDigests) Get(rack fabric.RackID) fabric.RackDigest {
	if digest := d.byRack.Get(rack); digest != nil {
		return *digest
	}
	return fabric.RackDigest{}
}

// NewSegment returns an empty table whose changes update d.
func (d *RackDigests) NewSegment(vni fabric.VNI) Segment {
	s := NewSegment(vni)
	s.rackDigests = d
	return s
}

// AddSegment adds the records of s, a table of a Loader, and makes its changes update d.
func (d *RackDigests) AddSegment(s *Segment) {
	s.rackDigests = d
	for _, b := range s.buckets {
		for index := range b.entries {
			if digest := d.byRack.Get(fabric.RackID(b.entries[index].location & rackMask)); digest != nil {
				Prefetch(&digest[s.vni%fabric.RackDigestGroupCount])
			}
		}
		for index := range b.entries {
			d.accountEntry(s, &b.entries[index], 1)
		}
	}
}

// AccountRack adds (sign 1) or subtracts (sign -1) the records of s in rack, tracked or not.
func (d *RackDigests) AccountRack(s *Segment, rack fabric.RackID, sign int32) {
	for _, b := range s.buckets {
		for index := range b.entries {
			if e := &b.entries[index]; fabric.RackID(e.location&rackMask) == rack {
				d.add(rack, s, e, sign)
			}
		}
	}
}

func (d *RackDigests) accountEntry(s *Segment, e *entry, sign int32) {
	if rack := fabric.RackID(e.location & rackMask); d.Tracked == nil || d.Tracked.Contains(rack) {
		d.add(rack, s, e, sign)
	}
}

func (d *RackDigests) add(rack fabric.RackID, s *Segment, e *entry, sign int32) {
	if d.Tracked != nil {
		s.setTracked(e.getHash(), sign > 0)
	}
	digest := d.byRack.Get(rack)
	if digest == nil {
		digest = new(fabric.RackDigest)
		d.byRack.Set(rack, digest)
	}
	// An entry's digest does not cover the VNI, and a group has many.
	digest[s.vni%fabric.RackDigestGroupCount] += uint32(sign) * uint32(mix(e.computeDigest(), uint64(s.vni)^0x9e3779b97f4a7c15))
}

func (s *Segment) setTracked(hash uint64, isTracked bool) {
	if index, isFound := slices.BinarySearch(s.trackedHashes, hash); isTracked && !isFound {
		s.trackedHashes = slices.Insert(s.trackedHashes, index, hash)
	} else if !isTracked && isFound {
		s.trackedHashes = slices.Delete(s.trackedHashes, index, index+1)
	}
}

// CountTracked returns the number of records that AppendTracked appends.
func (s *Segment) CountTracked() int { return len(s.trackedHashes) }

// AppendTracked is AppendAtRacks for RackDigests.Tracked, and visits no other record.
func (s *Segment) AppendTracked(records []fabric.Address) []fabric.Address {
	for _, hash := range s.trackedHashes {
		b, index, _ := s.search(hash)
		records = append(records, fabric.Address{})
		b.entries[index].unpack(s.vni, &records[len(records)-1])
	}
	return records
}
