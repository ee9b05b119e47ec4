package store

import (
	"context"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
)

// memTableEntrySize is about the memory that Pebble takes per version, in bytes.
const memTableEntrySize = 64

// compactor compacts the whole database when enough of it is obsolete. Pebble's own policy bounds the
// cost of a point lookup, which this store never does, and would rewrite a growing table several times.
type compactor struct {
	// obsoleteCount estimates the stored versions beyond the table's liveCount addresses.
	obsoleteCount, liveCount int
	minObsoleteCount         int
	// share is the ratio of obsoleteCount to liveCount that starts a compaction. It is random, because
	// every reflector stores the same changes, and they should not compact together.
	share float64
	// cancel and done belong to the last compaction. They are nil before the first.
	cancel context.CancelFunc
	done   chan struct{}
}

func newCompactor(memTableSize uint64) compactor {
	return compactor{minObsoleteCount: int(memTableSize / memTableEntrySize), share: 0.5 + rand.Float64()/2}
}

// recordCommit accounts for a commit of versionCount keys, and starts a compaction if one is due.
func (c *compactor) recordCommit(db *pebble.DB, versionCount, liveCount int) {
	c.obsoleteCount, c.liveCount = c.obsoleteCount+versionCount-(liveCount-c.liveCount), liveCount
	if c.obsoleteCount < max(c.minObsoleteCount, int(c.share*float64(liveCount))) || c.isRunning() {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	c.obsoleteCount, c.cancel, c.done = 0, cancel, done
	go func() {
		defer close(done)
		defer cancel()
		// Pebble also reports a failure as a BackgroundError.
		_ = db.Compact(ctx, []byte{addressPrefix}, []byte{originPrefix}, false)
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
