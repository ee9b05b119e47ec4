package replica

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// A table that has missed a collection may hold an old record whose tombstone is gone, or its only copy. The absence of
// the record from another table tells them apart only if that table is known to have had it.

// history describes what a table has merged: every tombstone before verifiedAt that is not collected, and every record that a
// reflector has held at an instant before verifiedAt and outside gaps.
type history struct {
	verifiedAt fabric.Timestamp
	gaps       fabric.Gaps
}

// skipTo returns the history of a table that counts as verified up to a later time, and has merged nothing for it.
func (h history) skipTo(verifiedAt fabric.Timestamp) history {
	return history{verifiedAt, h.gaps.Add(fabric.Span{Start: h.verifiedAt, End: verifiedAt})}
}

// getProven returns what the history of a reflector with this watermark proves. One that is verified only up to the watermark
// has set its old records aside, or has yet to offer them.
func (h history) getProven(watermark fabric.Timestamp) history {
	if h.verifiedAt > watermark {
		return h
	}
	return history{}.skipTo(h.verifiedAt)
}

// join returns the history of a table that has merged both tables.
func (h history) join(other history) history {
	joined := history{max(h.verifiedAt, other.verifiedAt), h.gaps}
	if h.gaps != other.gaps {
		addUnverified := func(part history) fabric.Gaps {
			return part.gaps.Add(fabric.Span{Start: part.verifiedAt, End: math.MaxInt64})
		}
		joined.gaps = addUnverified(h).Intersect(addUnverified(other), joined.verifiedAt)
	}
	return joined
}

// joinCache holds the last result of history.join. A switch joins each import with a feed's history at once, and nearly
// all imports have the same one. So they also share the memory of their gaps.
type joinCache struct{ left, right, joined history }

func (cache *joinCache) get(left, right history) history {
	if left != cache.left || right != cache.right {
		*cache = joinCache{left, right, left.join(right)}
	}
	return cache.joined
}

// provesWithdrawal reports whether segment, a whole table with this history, has had record and has it no longer.
// held is as in wire.Origin. segment may be nil.
func (h history) provesWithdrawal(segment *table.Segment, record unverifiedRecord, held fabric.Span) bool {
	switch record.compareWith(segment) {
	case relationWithdrawn, relationReplaced:
		return true
	case relationAbsent:
		start := max(held.Start, record.getClaimTime())
		return start <= h.verifiedAt && !h.gaps.Contains(fabric.Span{Start: start, End: min(max(start, held.End), h.verifiedAt)})
	}
	return false
}

// relation is what a table has under the key of an unverified record.
type relation uint8

const (
	// relationAbsent means no record, or the tombstone of an earlier claim.
	relationAbsent relation = iota
	// relationHeld means the unverified record, or a live record that supersedes it.
	relationHeld
	// relationWithdrawn means a tombstone that supersedes it.
	relationWithdrawn
	// relationSuccessor means an earlier live claim. A tombstone of the unverified record would have replaced that one too.
	relationSuccessor
	// relationReplaced means a later claim with a lower version, which was accepted after the unverified record's tombstone was collected.
	relationReplaced
)

// isCurrent reports whether the table has the unverified record, or what follows it.
func (r relation) isCurrent() bool { return r == relationHeld || r == relationWithdrawn }

// unverifiedKey is the key of an address, or of a binding.
type unverifiedKey struct {
	fabric.Key
	ip fabric.IP
}

func (key unverifiedKey) compare(other unverifiedKey) int {
	return cmp.Or(key.Compare(other.Key), slices.Compare(key.ip[:], other.ip[:]))
}

// unverifiedRecord is an old live record of any family.
type unverifiedRecord interface {
	getKey() unverifiedKey
	getRack() fabric.RackID
	getClaimTime() fabric.Timestamp
	// isAnnounced reports whether a rack with a working link makes its switches advertise the record again, if it is live.
	isAnnounced() bool
	// compareWith takes nil for an empty table.
	compareWith(segment *table.Segment) relation
	appendTo(records *wire.Records)
	// admit reports whether the switch of session may send the record as a copy.
	admit(now fabric.Instant, session Session) bool
	// mergeInto takes the switch that has supplied the record, or nil.
	mergeInto(now fabric.Instant, s *Server, source *Peer)
	// withdraw merges its tombstone.
	withdraw(now fabric.Instant, s *Server)
	// withdrawFromImport is withdraw on a switch.
	withdrawFromImport(now fabric.Instant, c *Client, imported *Import)
}

func listUnverifiedRecords(records *wire.Records) iter.Seq[unverifiedRecord] {
	return func(yield func(unverifiedRecord) bool) {
		for _, record := range records.Addresses {
			if !yield(&unverifiedAddress{record}) {
				return
			}
		}
		for _, record := range records.Bindings {
			if !yield(&unverifiedBinding{record}) {
				return
			}
		}
	}
}

type unverifiedAddress struct{ fabric.Address }

func (a *unverifiedAddress) getKey() unverifiedKey          { return unverifiedKey{Key: a.Key} }
func (a *unverifiedAddress) getRack() fabric.RackID         { return a.Rack }
func (a *unverifiedAddress) getClaimTime() fabric.Timestamp { return a.GetClaimTime() }
func (a *unverifiedAddress) isAnnounced() bool              { return true }

func (a *unverifiedAddress) compareWith(segment *table.Segment) relation {
	if segment == nil {
		return relationAbsent
	}
	switch current, isKnown := segment.Get(a.MAC); {
	case !isKnown:
		return relationAbsent
	case !a.Supersedes(&current) && current.IsWithdrawn():
		return relationWithdrawn
	case !a.Supersedes(&current):
		return relationHeld
	case current.GetClaimTime() > a.GetClaimTime():
		return relationReplaced
	case current.IsWithdrawn():
		return relationAbsent
	}
	return relationSuccessor
}

func (a *unverifiedAddress) appendTo(records *wire.Records) {
	records.Addresses = append(records.Addresses, a.Address)
}

func (a *unverifiedAddress) admit(now fabric.Instant, session Session) bool {
	return session.AdmitAddress(now, &a.Address, false)
}

func (a *unverifiedAddress) mergeInto(now fabric.Instant, s *Server, source *Peer) {
	if isApplied := s.mergeAddress(now, s.getOrCreate(a.VNI), &a.Address, nil, serial{}, &pull{}); source != nil {
		source.observeMerge(now, &a.Address, false, isApplied)
	}
}

// newTombstone returns a timeout, because only the rack knows whether the VM is deleted.
func (a *unverifiedAddress) newTombstone(withdrawnAt fabric.Timestamp) *fabric.Address {
	tombstone := a.Address
	tombstone.Withdraw(withdrawnAt, true)
	return &tombstone
}

func (a *unverifiedAddress) withdraw(now fabric.Instant, s *Server) {
	s.MergeAddress(now, a.newTombstone(s.GetWithdrawalTime(now)))
}

func (a *unverifiedAddress) withdrawFromImport(now fabric.Instant, c *Client, imported *Import) {
	c.host.MergeAddress(now, imported, a.newTombstone(c.getWithdrawalTime(imported)), true)
}

type unverifiedBinding struct{ fabric.Binding }

func (b *unverifiedBinding) getKey() unverifiedKey {
	return unverifiedKey{Key: fabric.Key{VNI: b.VNI}, ip: b.IP}
}
func (b *unverifiedBinding) getRack() fabric.RackID         { return b.Rack }
func (b *unverifiedBinding) getClaimTime() fabric.Timestamp { return fabric.Timestamp(b.Sequence) }
func (b *unverifiedBinding) isAnnounced() bool              { return false }

func (b *unverifiedBinding) compareWith(segment *table.Segment) relation {
	if segment == nil {
		return relationAbsent
	}
	switch current, isKnown := segment.Bindings.Get(b.IP); {
	case isKnown && !b.Supersedes(&current) && current.IsWithdrawn():
		return relationWithdrawn
	case isKnown && !b.Supersedes(&current):
		return relationHeld
	case isKnown && !current.IsWithdrawn():
		return relationSuccessor
	}
	return relationAbsent
}

func (b *unverifiedBinding) appendTo(records *wire.Records) {
	records.Bindings = append(records.Bindings, b.Binding)
}

func (b *unverifiedBinding) admit(_ fabric.Instant, session Session) bool {
	return session.AdmitBinding(&b.Binding, false)
}

func (b *unverifiedBinding) mergeInto(now fabric.Instant, s *Server, _ *Peer) {
	s.MergeBinding(now, &b.Binding)
}

func (b *unverifiedBinding) newTombstone(withdrawnAt fabric.Timestamp) *fabric.Binding {
	tombstone := b.Binding
	tombstone.WithdrawnAt = max(1, withdrawnAt.Seconds())
	return &tombstone
}

func (b *unverifiedBinding) withdraw(now fabric.Instant, s *Server) {
	s.MergeBinding(now, b.newTombstone(s.GetWithdrawalTime(now)))
}

func (b *unverifiedBinding) withdrawFromImport(now fabric.Instant, c *Client, imported *Import) {
	c.host.MergeBinding(now, imported, b.newTombstone(c.getWithdrawalTime(imported)), true)
}

// IsHistoryRecent reports whether the reflectors have begun with empty tables less than MaxSwitchAbsence ago. They cannot
// tell a fabric's first start from the loss of every table. The result follows from the gaps, so it outlasts a restart.
func (s *Server) IsHistoryRecent(now fabric.Instant) bool {
	return s.retention.gaps.Contains(fabric.Span{Start: 1, End: s.host.ReadClock(now).Add(-MaxSwitchAbsence)})
}

// HasMeshHeardSwitches reports whether each reflector has had the records of each of its switches since its start.
func (s *Server) HasMeshHeardSwitches() bool { return s.retention.hasMeshHeardSwitches() }
