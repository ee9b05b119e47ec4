package replica

import (
	"math"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/table"
)

// The disk is one more source. While it is read, a reflector relays changes as one with an empty disk does. It
// sends no offer, request or marker, answers none, and states nothing that rests on the disk.

type restoreState struct {
	isActive bool
	// verifiedAt is the disk's. The records that are restored under a later watermark may have been deleted.
	verifiedAt fabric.Timestamp
	// origin describes the records of the disk.
	origin wire.Origin
}

// Conflict is an address that has changed while its tenant segment was not restored yet.
type Conflict struct {
	// Stored is the zero value if the disk lacks the address. The table now has the later of the two.
	Stored, Received fabric.Address
}

// BeginRestore takes over the disk's collection state, before any session.
func (s *Server) BeginRestore(metadata node.StoreMetadata) {
	r, stored := &s.retention, metadata.Retention
	r.watermark, r.verifiedAt, r.gaps, r.storedAt = stored.Watermark, max(stored.VerifiedAt, stored.Watermark), stored.Gaps, stored.VerifiedAt
	r.mayHaveServedAll = r.mayHaveServedAll || !r.hasAdjacency && stored.VerifiedAt != 0
	r.reviewAwaitedSwitches()
	held := fabric.Span{End: stored.VerifiedAt}
	if metadata.SavedAt > stored.VerifiedAt.Add(s.config.TombstoneRetention/2) {
		// A reflector was absent, so the disk may have the only copy of a record that was accepted long after its claim.
		held = fabric.Span{Start: metadata.SavedAt, End: metadata.SavedAt}
	}
	// A stored table leaves little to load.
	s.window.isDeferralOver = metadata.SavedAt != 0
	s.restore = restoreState{isActive: true, verifiedAt: r.verifiedAt, origin: wire.Origin{Held: held, IsBackup: metadata.IsBackup}}
}

// IsRestoring reports whether FinishRestore is outstanding.
func (s *Server) IsRestoring() bool { return s.restore.isActive }

// RestoreTable takes over the disk's addresses of one tenant segment, without a call of the host. discarded
// holds those that are behind the watermark, and are unverified records now.
func (s *Server) RestoreTable(loaded table.Segment) (conflicts []Conflict, discarded []fabric.Address) {
	if watermark := s.retention.watermark; watermark > s.restore.verifiedAt {
		loaded.DeleteFunc(func(record *fabric.Address, _ bool) bool {
			if isOldAddress(record, watermark) {
				discarded = append(discarded, *record)
				s.unverifiedRecords.addOwnUnverifiedRecord(&unverifiedAddress{*record})
			}
			return isOldAddress(record, watermark)
		})
	}
	segment := s.getOrCreate(loaded.VNI())
	var everything table.Difference
	received, _ := everything.AppendNext(&segment.Segment, nil, math.MaxInt)
	for _, record := range received {
		stored, _ := loaded.Get(record.MAC)
		conflicts = append(conflicts, Conflict{stored, record})
	}
	s.log.replayChanges(segment, &loaded)
	for index := range received {
		loaded.Merge(&received[index])
		loaded.SetMark(received[index].MAC, segment.SetMark(received[index].MAC, false))
	}
	loaded.Bindings = segment.Bindings
	segment.Segment = loaded
	s.recordRestoration(segment)
	return conflicts, discarded
}

// recordRestoration makes segment due for an offer to every peer.
func (s *Server) recordRestoration(segment *serverSegment) {
	s.unlogged.count++
	segment.unloggedCount, segment.unnumberedCount = s.unlogged.count, s.unlogged.count
}

// RestoreBinding takes over a binding from the disk. It returns the one that it has replaced, which may have no rack.
func (s *Server) RestoreBinding(record *fabric.Binding) (previous fabric.Binding, isApplied bool) {
	if s.retention.watermark > s.restore.verifiedAt && isOldBinding(record, s.retention.watermark) {
		// The next commit deletes it from the disk.
		s.host.RecordBinding(record, record)
		s.unverifiedRecords.addOwnUnverifiedRecord(&unverifiedBinding{*record})
		return previous, false
	}
	segment := s.getOrCreate(record.VNI)
	s.recordRestoration(segment)
	return segment.MergeBinding(record)
}

// FinishRestore starts the recovery. Without isIntact the disk has lost a part, so it proves nothing about tombstones.
func (s *Server) FinishRestore(now fabric.Instant, isIntact bool) {
	if r := &s.retention; !isIntact {
		r.history, r.storedAt = history{}.skipTo(r.watermark), 0
	}
	s.restore.isActive, s.hasRequests = false, true
	for _, p := range s.reflectors {
		for _, marker := range p.heldMarkers {
			p.receiveMarker(now, &marker)
		}
		p.heldMarkers = nil
	}
}

// holdMarker keeps a reflector's marker until FinishRestore. It reports false past the limit.
func (p *Peer) holdMarker(marker *wire.Marker) bool {
	p.heldMarkers = append(p.heldMarkers, wire.Marker{ID: marker.ID, Asked: slices.Clone(marker.Asked), Scope: slices.Clone(marker.Scope)})
	return len(p.heldMarkers) <= maxOutstandingCount
}

// getInitialCursor returns where a recovering reflector starts the stream to a peer without a cursor. A reflector that gets the whole
// log is offered only what that omits. It would request tables of a few routes, and get the answers once they are loaded whole.
func (stream *stream) getInitialCursor() wire.Cursor {
	p := stream.peer
	cursor := wire.Cursor{Index: max(p.server.getRecentStart(), stream.getOldestCursor())}
	// A replay omits the changes that have come from the peer, which its next process lacks.
	if p.isReflector && cursor.Index == 0 && p.source.IsFirstSession() {
		cursor.OfferedCount = 1
	}
	return cursor
}
