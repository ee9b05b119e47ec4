// Package replica is the replication protocol of addresses and bindings. A Server is a reflector's replica of
// the whole table, and a Client a switch's replica of the tenant segments that it imports.
//
// A table is the join of the records received. Each stream carries a record, or an Offer of its tenant
// segment: no bound discards a change silently. The receiver of an Offer that differs from its own table
// requests the differing buckets. docs/protocol.md has the invariants.
package replica

import (
	"errors"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/replication/table"
)

// maxOutstandingCount bounds the offers, and the requests, of one peer.
const maxOutstandingCount = 1 << 20

// The errors after which the owner must close the session.
var (
	ErrNotIntroduced = errors.New("replication message before the Introduction, or a second Introduction")
	ErrOutstanding   = errors.New("too many offers, requests or markers are outstanding")
)

// Transport is the sending side of a session. It copies the message.
type Transport interface{ Send(message wire.Message) }

// Table is one tenant segment of a replica.
type Table struct {
	table.Segment
	// puller is the link that is sending a large part of the table. waiters would mostly send the same.
	puller  *link
	waiters []*link
	// merged holds the root digests of the latest tables that a reflector has pulled. Most peers
	// offer one of these, which needs no request although this table has changed since.
	merged []uint64
	// hasBeenPulled means that some link has been the puller.
	hasBeenPulled bool
	// isUrgent means that a scoped round or a frame waits for the table.
	isUrgent bool
}

func (s *Table) summarize() wire.SegmentDigest {
	return wire.SegmentDigest{VNI: s.VNI(), RecordCount: uint32(s.CountRecords()), Digest: s.GetRootDigest()}
}

// link is what both roles keep about one peer. It outlives sessions.
type link struct {
	owner      linkOwner
	parameters *tuning.Parameters
	// isCopySource means that the peer is a switch. The first of them to be pulled stands for most others.
	isCopySource bool
	// isFeed means that this replica is a switch's.
	isFeed bool
	// incarnation is the peer's, from its last Introduction. cursor is this replica's position in its log.
	incarnation wire.Incarnation
	cursor      wire.Cursor
	// pulls holds the tenant segments in which the peer may have records that this replica lacks. queue has
	// those that may be ready for a request, and urgentQueue those of them that need no credit.
	pulls              map[fabric.VNI]pull
	queue, urgentQueue []fabric.VNI
	backlog            offerBacklog
	// generation counts the peer's answers to markers, and offerSerial its offers.
	generation, offerSerial uint64
	// awaitedVNI is the last pull for which IsReconciledUpTo was false. Each Advance asks that about every peer.
	awaitedVNI fabric.VNI
	hiding     hidingTombstones
	linkSession
}

// linkSession is the part of a link that ends with its session.
type linkSession struct {
	// transport is nil without a session.
	transport                 Transport
	isIntroduced, isSuspended bool
	// keepsLargePulls means that the peer is a suspended reflector that has not been silent. Its answers continue, so another
	// peer would send the same records again.
	keepsLargePulls bool
	// watermark and history are what the peer's stream has last stated.
	watermark fabric.Timestamp
	history
	// statedGaps applies from the next Progress on.
	statedGaps fabric.Gaps
	// outstandingCost is the sum of pull.cost.
	outstandingCost int
	// transfers holds the peer's requests, by priority.
	transfers [priorityCount][]transfer
}

// linkOwner is the role of a link.
type linkOwner interface {
	// findSegment returns nil if the replica does not hold vni.
	findSegment(vni fabric.VNI) *Table
	// resolveOffer follows an offer that needed no request. isEqual is false if the peer's table was empty.
	resolveOffer(s *Table, isEqual bool)
	// hasHeld reports whether s is known to have had the root digest of offer before.
	hasHeld(s *Table, offer wire.SegmentDigest) bool
	// qualifyRequest sends what must precede a request of kind for vni.
	qualifyRequest(vni fabric.VNI, kind requestKind) requestScope
}

// isMesh reports whether both ends are reflectors.
func (l *link) isMesh() bool { return !l.isFeed && !l.isCopySource }

// introduce reports whether the peer has lost its table since the last session.
func (l *link) introduce(introduction *wire.Introduction) (hasRestarted bool) {
	hasRestarted = introduction.Incarnation != l.incarnation
	l.incarnation, l.isIntroduced, l.watermark = introduction.Incarnation, true, introduction.Watermark
	return hasRestarted
}

func (l *link) recordProgress(progress *wire.Progress) {
	l.cursor, l.watermark = progress.Cursor, max(l.watermark, progress.Watermark)
	l.history = history{progress.VerifiedAt, l.statedGaps}.getProven(progress.Watermark)
}

func (l *link) closeSession() {
	l.releasePulls(true)
	l.linkSession = linkSession{}
}

func (l *link) setSuspended(isSuspended bool) {
	if l.isSuspended, l.keepsLargePulls = isSuspended, isSuspended && l.isMesh(); isSuspended {
		l.releasePulls(false)
	}
}

// IsReconciled reports whether everything that the peer has offered is merged.
func (l *link) IsReconciled() bool { return len(l.pulls)+l.backlog.count == 0 }

// IsReconciledUpTo reports whether everything that the peer offered before generation began is merged.
func (l *link) IsReconciledUpTo(generation uint64) bool {
	if p, isPulling := l.pulls[l.awaitedVNI]; isPulling && p.generation < generation || l.backlog.hasOfferBefore(generation) {
		return false
	}
	for vni, p := range l.pulls {
		if p.generation < generation {
			l.awaitedVNI = vni
			return false
		}
	}
	return true
}

// IsIntroduced reports whether the open session replicates.
func (l *link) IsIntroduced() bool { return l.isIntroduced }
