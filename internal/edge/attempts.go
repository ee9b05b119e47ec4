package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// Each announcement of a migration invalidates the outstanding probe, because the VM may have left and
// returned. On a slow path that would starve learning until the announcements are further apart than the
// round trip. So there the answer to an invalidated probe still counts, if the mesh is complete: the claims
// of the racks that the VM visited meanwhile then reach the reflectors first.

const (
	maxInvalidatedAttempts = 8
	// minSlowRoundTrip is the age from which the number of an invalidated attempt may be advertised.
	minSlowRoundTrip = 80 * time.Millisecond
)

// attempt is a number that followed a frame of the VM, and the nonce of the probes that confirm it.
type attempt struct {
	nonce    uint32
	sequence fabric.Sequence
}

// invalidateAttempt follows an announcement that may be the return of the VM from another rack.
func (t *task) invalidateAttempt() {
	if t.purpose == purposeLearn && t.isObserved && t.sequences[0] != 0 {
		t.invalidated = append(t.invalidated[max(0, len(t.invalidated)+1-maxInvalidatedAttempts):], attempt{t.nonce, t.sequences[0]})
	}
	t.isObserved = false
}

func (s *Switch) getAge(now fabric.Instant, sequence fabric.Sequence) time.Duration {
	return time.Duration(s.clock.Read(now) - fabric.Timestamp(sequence))
}

// mayHaveLeft reports whether the VM may have been elsewhere when sequence was taken. The frame before
// that number can have been as slow as the answer after it, and another rack has claimed the VM in that time.
func (s *Switch) mayHaveLeft(now fabric.Instant, t *task, record *fabric.Address, sequence fabric.Sequence) bool {
	age := s.getAge(now, sequence)
	return age >= minSlowRoundTrip && record.Rack != t.rack && s.getAge(now, record.Sequence) < 2*age
}

// confirmInvalidatedAttempt advertises the attempt of t that p answers, and reports whether it did.
func (s *Switch) confirmInvalidatedAttempt(now fabric.Instant, t *task, probe packet.Probe, p *packet.Packet) bool {
	index := slices.IndexFunc(t.invalidated, func(a attempt) bool { return a.nonce == probe.Nonce&^(probesPerRound-1) })
	if index < 0 || !s.isMeshComplete() || packet.GetSourceIP(p.Frame) != t.ip {
		return false
	}
	sequence := t.invalidated[index].sequence
	if record, _ := t.segment.Get(t.MAC); record.Sequence >= sequence || s.getAge(now, sequence) < minSlowRoundTrip || s.mayHaveLeft(now, t, &record, sequence) {
		return false
	}
	s.observer.ObserveConfirmation(now, t.Key, t.rack)
	s.advertise(now, t.link, t.segment, &fabric.Address{Key: t.Key, Sequence: sequence, Rack: t.rack, IP: t.ip}, false)
	return true
}
