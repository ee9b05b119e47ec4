package replica

import (
	"iter"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/table"
)

const (
	// The log grows and shrinks by chunks of logChunkSize changes, so it is never copied.
	logChunkSize = 64
	// Beyond LogSize it holds the changes of logRetention, up to maxLogFactor times LogSize and to the table's size over
	// tableSizeDivisor. A longer replay would cost more than a reconciliation.
	logRetention                   = time.Minute
	maxLogFactor, tableSizeDivisor = 4, 4
	// A replay looks up each change. So only longReplayBurst at once, and then longReplayRate a second, exceed LogSize.
	longReplayRate, longReplayBurst = 2, 8
	// A switch's first session has no key filters, so its replay has every change of the large tenant segments. A recovering reflector sends a
	// switch that imports on demand at most LogSize over onDemandReplayDivisor. After a heal, a replay costs less than reconciling them all.
	onDemandReplayDivisor = 64
	// maxRewindCount bounds the changes of one tenant segment that are tried against a peer's digests.
	maxRewindCount = 1024
)

// changeLog holds a Server's latest changes, those in [first, count). Every peer has a cursor into it.
type changeLog struct {
	// chunks starts with the one that holds first.
	chunks       []*logChunk
	first, count uint64
	// bindingEnd is count after the latest change of a binding, which change.previousCount does not link.
	bindingEnd uint64
	// firstChunk is the number of chunks that have been dropped.
	firstChunk uint64
	// tableSize is the number of records of all tenant segments, as of the count sizedCount.
	tableSize, sizedCount uint64
	longReplays           fabric.TokenBucket
	// rate counts the changes that switches are sent.
	rate node.RateMeter
}

type logChunk struct {
	changes [logChunkSize]change
	// recipients has one bit per change for each Peer.slot. It may be shorter.
	recipients []uint64
	// forSwitches has the bit of each change that is not for the mesh only.
	forSwitches uint64
}

type change struct {
	address fabric.Address
	// binding is nil unless it is the record that changed.
	binding *fabric.Binding
	// origin is the reflector that sent the change, or nil.
	origin *Peer
	// serial is from origin, or from this reflector without one.
	serial serial
	// ordinal is that of the tenant segment.
	ordinal uint32
	// isMeshOnly means that switches get an Offer instead.
	isMeshOnly bool
	// mayAddRack is false if another live address of the tenant segment is known to be in the rack.
	mayAddRack bool
	// filterGroups is what Server.filteredKeys had of the address when it changed.
	filterGroups slotGroups
	appliedAt    fabric.Timestamp
	digestDelta  uint64
	// previousCount is the tenant segment's changeCount before this change.
	previousCount uint64
}

func (entry *change) getVNI() fabric.VNI {
	if entry.binding != nil {
		return entry.binding.VNI
	}
	return entry.address.VNI
}

func (l *changeLog) getChunk(index uint64) *logChunk {
	return l.chunks[index/logChunkSize-l.firstChunk]
}

func (l *changeLog) get(index uint64) *change { return &l.getChunk(index).changes[index%logChunkSize] }

// getRecentStart returns the index of the first of the latest LogSize changes.
func (s *Server) getRecentStart() uint64 {
	return s.log.count - min(s.log.count-s.log.first, uint64(s.config.Parameters.LogSize))
}

// getOldestCursor returns the lowest index from which a new session may continue. A reflector is owed every change, and
// each is looked up in a replay, so one of more than LogSize would stall the loop past a detection time.
func (stream *stream) getOldestCursor() uint64 {
	p := stream.peer
	if p.isReflector {
		return p.server.getRecentStart()
	}
	log := &p.server.log
	if p.partial.policy.IsOnDemand && !p.server.Tracker.HasRecovered() {
		return log.count - min(log.count-log.first, uint64(p.parameters.LogSize/onDemandReplayDivisor))
	}
	return log.first
}

// admitReplay reports whether a new session may continue from index.
func (stream *stream) admitReplay(now fabric.Instant, index uint64) bool {
	s := stream.peer.server
	if index < stream.getOldestCursor() || index > s.log.count {
		return false
	}
	if index >= s.getRecentStart() {
		return true
	}
	remainder, hasToken := s.log.longReplays.Take(now, longReplayRate, longReplayBurst)
	if hasToken {
		s.log.longReplays = remainder
	}
	return hasToken
}

// trimLog makes room for one change at fabric time now.
func (s *Server) trimLog(now fabric.Timestamp) {
	l, minSize := &s.log, uint64(s.config.Parameters.LogSize)
	if l.count-l.first >= minSize && l.count-l.sizedCount >= minSize/2 {
		l.tableSize, l.sizedCount = 0, l.count
		for segment := range s.segments.Values() {
			l.tableSize += uint64(segment.CountRecords())
		}
	}
	maxSize, oldest := min(l.tableSize/tableSizeDivisor, maxLogFactor*minSize), now.Add(-logRetention)
	for size := l.count - l.first; size >= minSize && (size >= maxSize || l.get(l.first).appliedAt < oldest); size-- {
		l.first++
	}
	for ; l.firstChunk < l.first/logChunkSize; l.firstChunk++ {
		l.chunks[0], l.chunks = nil, l.chunks[1:]
	}
}

func (l *changeLog) add(s *serverSegment, added change) {
	if l.count/logChunkSize-l.firstChunk == uint64(len(l.chunks)) {
		l.chunks = append(l.chunks, new(logChunk))
	}
	added.ordinal, added.previousCount = s.ordinal, s.changeCount
	*l.get(l.count) = added
	if l.count++; added.binding == nil {
		s.changeCount = l.count
	} else {
		l.bindingEnd = l.count
	}
}

// listChanges yields the latest changes of the addresses of s, newest first, down to the index first.
func (l *changeLog) listChanges(s *serverSegment, first uint64) iter.Seq[table.Change] {
	return func(yield func(table.Change) bool) {
		for count, index := s.changeCount, 0; count > max(first, l.first) && index < maxRewindCount; index++ {
			entry := l.get(count - 1)
			if count = entry.previousCount; !yield(table.Change{MAC: entry.address.MAC, DigestDelta: entry.digestDelta}) {
				return
			}
		}
	}
}

// replayChanges merges the logged addresses of s into loaded, its table from the disk, so that they can be rewound from that.
func (l *changeLog) replayChanges(s *serverSegment, loaded *table.Segment) {
	var entries []*change
	for count := s.changeCount; count > l.first; count = l.get(count - 1).previousCount {
		entries = append(entries, l.get(count-1))
	}
	for _, entry := range slices.Backward(entries) {
		digest := loaded.GetDigest()
		loaded.Merge(&entry.address)
		entry.digestDelta = loaded.GetDigest() - digest
	}
}

// ListChanges yields the logged versions of key with the fabric time of their arrival, newest first.
func (s *Server) ListChanges(key fabric.Key) iter.Seq2[fabric.Address, fabric.Timestamp] {
	return func(yield func(fabric.Address, fabric.Timestamp) bool) {
		for count := s.log.count; count > s.log.first; count-- {
			if entry := s.log.get(count - 1); entry.binding == nil && entry.address.Key == key && !yield(entry.address, entry.appliedAt) {
				return
			}
		}
	}
}

// CountChanges returns the number of changes that were ever logged.
func (s *Server) CountChanges() uint64 { return s.log.count }

// GetChangeRate returns the number of changes a second that have lately been logged for the switches.
func (s *Server) GetChangeRate(now fabric.Instant) int { return s.log.rate.GetRate(now) }
