package replica

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
)

// One stay can have several numbers, and a timeout withdraws only the one that its switch knows. A reflector may
// have restarted without the last, which an absent switch then brings back.

const (
	// maxWithdrawalRounding bounds by how much fabric.Address.WithdrawnAt follows the withdrawal.
	maxWithdrawalRounding = 2 * time.Second
	// A number that is at most maxSequenceIncrement above another may have been counted up from it, and then dates no claim.
	maxSequenceIncrement = fabric.Sequence(time.Millisecond)
)

// hasTimedOut reports whether a switch's copy was claimed before the last start of a reflector, and its address has timed out in that rack since.
func (s *Server) hasTimedOut(segment *table.Segment, copied *fabric.Address) bool {
	if copied.IsWithdrawn() || copied.Revision != 0 || segment.CountTombstones() == 0 {
		return false
	}
	current, _ := segment.Get(copied.MAC)
	if !current.IsTimeout() || current.Rack != copied.Rack || copied.Sequence <= current.Sequence || copied.Sequence-current.Sequence <= maxSequenceIncrement {
		return false
	}
	// A stay that has begun without a link is dated before the timeout too, and may have been acknowledged since. This table
	// would have it only if it has merged every other, and none was lost after the timeout.
	if slices.ContainsFunc(s.reflectors, func(p *Peer) bool { return p.isSuspended || !p.HasBeenFlushed() || !p.IsReconciled() }) {
		return false
	}
	startedAt := s.host.ReadClock(max(s.retention.startedAt, s.GetLatestPeerStart()))
	tableLostAt := max(startedAt, s.host.ReadClock(s.retention.reflectorRemovedAt))
	return copied.GetClaimTime() < startedAt && tableLostAt.Add(maxWithdrawalRounding).Seconds() <= current.WithdrawnAt
}
