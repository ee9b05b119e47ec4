package store

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// memTableEntrySize is about the memory that Pebble takes per version, in bytes.
	memTableEntrySize = 64
	// compactionPause follows the start and each compaction. It ends early once half of the versions are obsolete.
	compactionPause = 5 * time.Minute
	// The ratio of obsolete versions to live addresses that starts a compaction is between these.
	minCompactionShare, maxCompactionShare = 0.15, 0.3
)

// compactor compacts the whole database when enough of it is obsolete. Pebble's own policy bounds the
// cost of a point lookup, which this store never does, and would rewrite a growing table several times.
type compactor struct {
	versionCounts
	minObsoleteCount int
	// share is random, because every reflector stores the same changes, and they should not compact together.
	share       float64
	pausedUntil time.Time
	// cancel and done belong to the last compaction. They are nil before the first.
	cancel context.CancelFunc
	done   chan struct{}
}

func newCompactor(memTableSize uint64) *compactor {
	return &compactor{
		minObsoleteCount: int(memTableSize / memTableEntrySize), pausedUntil: time.Now().Add(compactionPause),
		share: minCompactionShare + rand.Float64()*(maxCompactionShare-minCompactionShare),
	}
}

// recordCommit accounts for a commit of versionCount keys, and starts a compaction if one is due.
func (c *compactor) recordCommit(db *pebble.DB, versionCount, liveCount int) {
	c.obsoleteCount, c.liveCount = c.obsoleteCount+versionCount-(liveCount-c.liveCount), liveCount
	now, limit := time.Now(), liveCount
	if now.After(c.pausedUntil) {
		limit = int(c.share * float64(liveCount))
	}
	if c.obsoleteCount < max(c.minObsoleteCount, limit) || c.isRunning() {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	c.obsoleteCount, c.cancel, c.done, c.pausedUntil = 0, cancel, done, now.Add(compactionPause)
	go func() {
		defer close(done)
		defer cancel()
		// Pebble also reports a failure as a BackgroundError.
		_ = db.Compact(ctx, []byte{segmentPrefix}, []byte{originPrefix}, false)
	}()
}

func (c *compactor) isRunning() bool {
	select {
	case <-c.done:
		return false
	default:
		return c.done != nil
	}
}

// stop must precede closing the database.
func (c *compactor) stop() {
	if c.done != nil {
		c.cancel()
		<-c.done
	}
}
