package replica

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// A record that crashes a reflector is sent again after the restart. So the owner stores the input of each crash, and the
// next process ignores that tenant segment of that peer after the second one (journal/poison-record.md).

// Input identifies a received address or binding.
type Input struct {
	Peer fabric.RouterID `json:"peer"`
	fabric.Key
}

// QuarantinedSegment is a tenant segment whose records are not accepted from Peer.
type QuarantinedSegment struct {
	Peer fabric.RouterID
	VNI  fabric.VNI
}

type quarantine struct {
	// current is the record that is being applied. Its Peer is zero between messages.
	current  Input
	segments []QuarantinedSegment
	// keys holds the records of the repeated crashes. Each further peer that sends one is quarantined without a crash.
	keys []fabric.Key
}

// SetCrashes takes the inputs on which earlier processes crashed. Two count as the same if they have
// the tenant segment and either the peer or the MAC address in common.
func (s *Server) SetCrashes(crashes []Input) {
	for index, crash := range crashes {
		isSame := func(other Input) bool {
			return other.Key == crash.Key || other.VNI == crash.VNI && other.Peer == crash.Peer
		}
		if slices.ContainsFunc(crashes[:index], isSame) || slices.ContainsFunc(crashes[index+1:], isSame) {
			s.quarantine.keys = append(s.quarantine.keys, crash.Key)
			s.quarantine.add(QuarantinedSegment{crash.Peer, crash.VNI})
		}
	}
}

// GetCurrentInput returns the record whose application has not ended, which is possible only during a panic.
func (s *Server) GetCurrentInput() (input Input, isApplying bool) {
	return s.quarantine.current, s.quarantine.current.Peer != 0
}

// ListQuarantined returns a list that is sorted by peer and VNI, and valid until the next message.
func (s *Server) ListQuarantined() []QuarantinedSegment { return s.quarantine.segments }

func (q *quarantine) findIndex(segment QuarantinedSegment) (index int, isFound bool) {
	return slices.BinarySearchFunc(q.segments, segment, func(left, right QuarantinedSegment) int {
		return cmp.Or(cmp.Compare(left.Peer, right.Peer), cmp.Compare(left.VNI, right.VNI))
	})
}

func (q *quarantine) add(segment QuarantinedSegment) {
	if index, isFound := q.findIndex(segment); !isFound {
		q.segments = slices.Insert(q.segments, index, segment)
	}
}

func (p *Peer) isQuarantined(vni fabric.VNI) bool {
	_, isFound := p.server.quarantine.findIndex(QuarantinedSegment{p.id, vni})
	return isFound
}

// beginInput precedes the application of the peer's record with key, and reports whether it may be applied.
func (p *Peer) beginInput(key fabric.Key, isAcknowledgeable bool) bool {
	q := &p.server.quarantine
	q.current = Input{p.id, key}
	if len(q.keys) == 0 {
		return true
	}
	if slices.Contains(q.keys, key) {
		q.add(QuarantinedSegment{p.id, key.VNI})
	}
	if !p.isQuarantined(key.VNI) {
		return true
	}
	// No receipt and no acknowledgement may cover the record.
	p.merged.First, p.hasQuarantined = p.merged.End, p.hasQuarantined || isAcknowledgeable
	return false
}

// TakeQuarantined returns the peer's quarantined tenant segments, if a change since the last call was of one.
func (p *Peer) TakeQuarantined() (vnis []fabric.VNI) {
	for _, segment := range p.server.quarantine.segments {
		if p.hasQuarantined && segment.Peer == p.id {
			vnis = append(vnis, segment.VNI)
		}
	}
	p.hasQuarantined = false
	return vnis
}
