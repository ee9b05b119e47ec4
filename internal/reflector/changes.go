package reflector

import (
	"iter"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/table"
)

const (
	changeLogSize = 1 << 16
	// replayMargin covers the changes that were in flight or batched when a session failed.
	replayMargin = time.Second
	// maxRewindCount bounds the changes of one tenant segment that are tried against a peer's digests.
	maxRewindCount = 1024
)

// changeLog holds the latest changes. After an interruption they reach a peer in a fraction of the
// time of a digest exchange, in which each of them would cost a whole bucket.
type changeLog struct {
	entries []loggedChange
	count   uint64
}

type loggedChange struct {
	record fabric.Address
	// appliedAt is zero for a change during a catch-up, which is not replayed.
	appliedAt   fabric.Timestamp
	digestDelta uint64
	// previousCount is the segment's changeCount before this change.
	previousCount uint64
}

// replay is a position in a changeLog. It runs from the newest change backwards, so that the peer
// applies no intermediate location.
type replay struct {
	isRunning bool
	position  uint64
	since     fabric.Timestamp
}

func (l *changeLog) add(s *segment, record *fabric.Address, appliedAt fabric.Timestamp, digestDelta uint64) {
	if len(l.entries) < changeLogSize {
		l.entries = append(l.entries, loggedChange{})
	}
	l.entries[l.count%changeLogSize] = loggedChange{*record, appliedAt, digestDelta, s.changeCount}
	l.count++
	s.changeCount = l.count
}

// endReplays excludes every change so far from later replays.
func (l *changeLog) endReplays() {
	for index := range l.entries {
		l.entries[index].appliedAt = 0
	}
}

// listChanges yields the latest changes of s, newest first.
func (l *changeLog) listChanges(s *segment) iter.Seq[table.Change] {
	return func(yield func(table.Change) bool) {
		for count, index := s.changeCount, 0; count > l.count-uint64(len(l.entries)) && index < maxRewindCount; index++ {
			entry := &l.entries[(count-1)%changeLogSize]
			if count = entry.previousCount; !yield(table.Change{MAC: entry.record.MAC, DigestDelta: entry.digestDelta}) {
				return
			}
		}
	}
}

func (l *changeLog) startReplay(since fabric.Timestamp) replay {
	return replay{isRunning: true, position: l.count, since: since.Add(-replayMargin)}
}

// appendNext skips what was applied or numbered before horizon, because its tombstone may have been collected.
func (l *changeLog) appendNext(cursor *replay, records []fabric.Address, limit int, horizon fabric.Timestamp) []fabric.Address {
	for len(records) < limit {
		if cursor.position <= l.count-uint64(len(l.entries)) {
			cursor.isRunning = false
			break
		}
		cursor.position--
		entry := &l.entries[cursor.position%changeLogSize]
		if entry.appliedAt < max(cursor.since, horizon, 1) {
			cursor.isRunning = false
			break
		}
		if entry.record.IsWithdrawn() || entry.record.Sequence >= fabric.Sequence(horizon) {
			records = append(records, entry.record)
		}
	}
	return records
}

const maxListedChanges = 16

// GetChanges returns the latest changes of key that are still in the change log, newest first.
func (r *Reflector) GetChanges(key fabric.Key) (changes []node.AddressChange) {
	for age := uint64(1); age <= uint64(len(r.recent.entries)) && len(changes) < maxListedChanges; age++ {
		if entry := &r.recent.entries[(r.recent.count-age)%changeLogSize]; entry.record.Key == key && entry.appliedAt != 0 {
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
