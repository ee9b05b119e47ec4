package table

import (
	"iter"

	"bilvane.example/evpn/api/fabric"
)

// Change is one merge: the key, and the amount by which it changed GetDigest.
type Change struct {
	MAC         fabric.MAC
	DigestDelta uint64
}

// GetDigest returns the digest of the whole table.
func (s *Segment) GetDigest() uint64 { return s.digest }

// GetRootDigest returns the digest of the addresses and bindings together.
func (s *Segment) GetRootDigest() uint64 {
	if s.Bindings == nil {
		return s.digest
	}
	return s.digest + s.Bindings.digest
}

// AppendRecent finds the ranges in which the peer lacks only the latest of changes, which yields the
// newest first. It appends those records, and AppendNext then skips the ranges. Otherwise each change
// that was in flight would cost a whole range. It also returns the number of changes visited. d is from NewDifference.
func (d *Difference) AppendRecent(s *Segment, records []fabric.Address, changes iter.Seq[Change]) (_ []fabric.Address, visitedCount int) {
	type rewind struct {
		// excess is this table's digest without the changes of macs, minus the peer's.
		excess uint64
		macs   []fabric.MAC
	}
	var differing map[uint64]rewind
	shift := d.getPartShift()
	getDigest := func(index uint64) uint64 {
		return s.ComputeRangeDigest(Range{}.GetPart(int(index), len(d.peerDigests)))
	}
	for index, digest := range d.peerDigests {
		if excess := getDigest(uint64(index)) - digest; excess != 0 {
			if differing == nil {
				differing = map[uint64]rewind{}
			}
			differing[uint64(index)] = rewind{excess: excess}
		}
	}
	if differing == nil {
		if len(d.peerDigests) > 0 {
			d.position = hashLimit
		}
		return records, 0
	}
	for change := range changes {
		visitedCount++
		index := hashMAC(change.MAC) >> shift
		state, isDiffering := differing[index]
		if !isDiffering {
			continue
		}
		if state = (rewind{state.excess - change.DigestDelta, append(state.macs, change.MAC)}); state.excess != 0 {
			differing[index] = state
			continue
		}
		for _, mac := range state.macs {
			if record, isFound := s.Get(mac); isFound {
				records = append(records, record)
			}
		}
		d.peerDigests[index] = getDigest(index)
		if delete(differing, index); len(differing) == 0 {
			break
		}
	}
	return records, visitedCount
}
