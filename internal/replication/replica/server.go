package replica

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/replication/recovery"
	"bilvane.example/evpn/internal/replication/table"
)

// maxPullerCount is the number of peers that share PullWindow when more have offers, unless the mesh is larger.
const maxPullerCount = 16

// ServerHost is the reflector around a Server.
type ServerHost interface {
	ReadClock(now fabric.Instant) fabric.Timestamp
	// RecordAddress follows the merge of record into s. previous is the former location. With isLoaded the
	// record is new, and from a copy that is most of s.
	RecordAddress(now fabric.Instant, s *table.Segment, record *fabric.Address, previous fabric.RackID, isLoaded bool)
	// RecordDeletion precedes the removal of record from its table. isMarked is its table mark.
	RecordDeletion(now fabric.Instant, record *fabric.Address, isMarked bool)
	// RecordBinding follows a change. previous or current is nil if the key was or is absent.
	RecordBinding(previous, current *fabric.Binding)
	// ListLinkedRacks yields the racks that have a working link to a reachable switch.
	ListLinkedRacks() iter.Seq[fabric.RackID]
	// GetLinkVersion returns another value whenever ListLinkedRacks may yield other racks.
	GetLinkVersion() uint64
	// IsRackRetired reports whether rack has had links, and an operator has removed all.
	IsRackRetired(rack fabric.RackID) bool
	// CloseSessions precedes the discarding of a table that is behind the collection watermark.
	CloseSessions(now fabric.Instant)
}

// ServerConfig holds what is constant for a Server.
type ServerConfig struct {
	RouterID           fabric.RouterID
	TombstoneRetention time.Duration
	// SkipTimeout is the silence after which a peer is skipped.
	SkipTimeout time.Duration
	// Seed differs between the processes of one reflector.
	Seed       uint64
	Parameters *tuning.Parameters
	// Observer may be nil.
	Observer node.Observer
	// Machine is the computer that the process runs on. It may be nil.
	Machine node.Host
}

// ServerCounters counts events since the start of the process.
type ServerCounters struct {
	// Overflows counts the cursors that the log has passed, and Reconciliations the sessions without a valid one.
	Overflows, Reconciliations           uint64
	BulkRecordsSent, BulkRecordsReceived uint64
	// Lookups counts the keys that switches have looked up.
	Lookups uint64
}

// Server is a reflector's replica.
type Server struct {
	// Tracker tells how complete the table is.
	Tracker  *recovery.Tracker
	Counters ServerCounters

	config      ServerConfig
	host        ServerHost
	incarnation wire.Incarnation
	segments    table.Index[fabric.VNI, serverSegment]
	// highestVNI is the highest key that segments has had.
	highestVNI fabric.VNI
	// sortedVNIs caches the keys of segments. freeOrdinals holds those of deleted ones.
	sortedVNIs   []fabric.VNI
	freeOrdinals []uint32
	byOrdinal    []*serverSegment
	// reflectors is the part of peers that is in the mesh.
	peers, reflectors []*Peer
	log               changeLog
	// ownCount is the number of the next changed address that the log has from no other reflector.
	ownCount          uint64
	unlogged          unloggedChanges
	applied           table.RecentFilter
	retention         retention
	unverifiedRecords unverifiedRecords
	unproven          unprovenRecords
	denials           retainedDenials
	racks             rackAnswers
	quarantine        quarantine
	restore           restoreState
	// outputCost counts the logged changes and the tenant segments that the streams have visited since the last Advance.
	outputCost int
	// backlogCost counts the offers that have left the backlogs since then.
	backlogCost int
	// hasRequests means that some peer's queue of pulls may not be empty.
	hasRequests bool
	// hasDelegations means that some Peer.delegations may not be empty.
	hasDelegations bool
	// pullCount is the number of pulls from working sessions, as of the last requests.
	pullCount int
	window    pullWindow
	// isReadinessDue means that some switch may have an outdated Readiness.
	isReadinessDue bool
	// hasWaitingJoins means that some join may need a scoped round. urgent holds the tables of the open ones.
	hasWaitingJoins bool
	urgent          []*Table
	// replaying holds the switches with an unfinished replay, oldest first, among former ones.
	replaying    []*Peer
	relayRequest relayRequest
	vacancies    vacancies
	filteredKeys filteredKeys
	recipients   recipientIndex
	chunk        chunk
	output       changeBatch
	receipts     wire.Receipts
}

type serverSegment struct {
	Table
	// ordinal is the tenant segment's bit in each Peer.subscriptions.
	ordinal uint32
	// changeCount and unloggedCount are the server's counts after the latest such change here.
	changeCount, unloggedCount uint64
	// omittedAt is the log's count at the latest change that it has omitted.
	omittedAt uint64
	// unnumberedCount is unloggedCount after the latest change that no receipt can cover.
	unnumberedCount uint64
	// creations is the tenant segment's share of the logged creations.
	creations fabric.TokenBucket
}

// NewServer returns an empty replica without peers, which has yet to recover.
func NewServer(now fabric.Instant, config ServerConfig, host ServerHost) *Server {
	config.Observer = cmp.Or[node.Observer](config.Observer, node.NopObserver{})
	s := &Server{
		Tracker: recovery.NewTracker(config.RouterID, now, config.SkipTimeout), config: config, host: host, incarnation: wire.Incarnation(config.Seed<<16 | 1),
		unlogged: unloggedChanges{count: 1},
	}
	s.retention, s.unverifiedRecords = retention{server: s, startedAt: now}, unverifiedRecords{server: s}
	s.Tracker.DeferSwitches(now.Add(config.Parameters.SessionDelay))
	return s
}

func (s *Server) getOrCreate(vni fabric.VNI) *serverSegment {
	segment := s.segments.Get(vni)
	if segment != nil {
		return segment
	}
	segment = &serverSegment{Table: Table{Segment: table.NewSegment(vni)}, ordinal: uint32(s.segments.Count())}
	if last := len(s.freeOrdinals) - 1; last >= 0 {
		segment.ordinal, s.freeOrdinals = s.freeOrdinals[last], s.freeOrdinals[:last]
		s.byOrdinal[segment.ordinal] = segment
	} else {
		s.byOrdinal = append(s.byOrdinal, segment)
	}
	s.segments.Set(vni, segment)
	s.sortedVNIs, s.highestVNI = nil, max(s.highestVNI, vni)
	return segment
}

// deleteIfUnused forgets a tenant segment that has no record, subscriber or pull.
func (s *Server) deleteIfUnused(segment *serverSegment) {
	isUsed := func(p *Peer) bool {
		_, isPulling := p.pulls[segment.VNI()]
		return isPulling || p.subscriptions.contains(segment.ordinal)
	}
	if segment.IsEmpty() && !slices.ContainsFunc(s.peers, isUsed) {
		s.segments.Delete(segment.VNI())
		s.sortedVNIs, s.freeOrdinals, s.byOrdinal[segment.ordinal] = nil, append(s.freeOrdinals, segment.ordinal), nil
	}
}

// GetTable returns the records of vni, or nil. The caller may change only their marks.
func (s *Server) GetTable(vni fabric.VNI) *table.Segment {
	if segment := s.segments.Get(vni); segment != nil {
		return &segment.Segment
	}
	return nil
}

// GetAddress returns the record of key, which may be a tombstone.
func (s *Server) GetAddress(key fabric.Key) (record fabric.Address, isKnown bool) {
	if segment := s.segments.Get(key.VNI); segment != nil {
		return segment.Get(key.MAC)
	}
	return fabric.Address{}, false
}

// GetBinding returns the record of key, which may be a tombstone.
func (s *Server) GetBinding(key fabric.BindingKey) (record fabric.Binding, isKnown bool) {
	if segment := s.segments.Get(key.VNI); segment != nil {
		return segment.Bindings.Get(key.IP)
	}
	return fabric.Binding{}, false
}

// ListVNIs returns an immutable list in ascending order.
func (s *Server) ListVNIs() []fabric.VNI {
	if s.sortedVNIs == nil {
		s.sortedVNIs = s.segments.ListKeys()
	}
	return s.sortedVNIs
}

// CountTombstones returns the number of withdrawn addresses.
func (s *Server) CountTombstones() (count int) {
	for segment := range s.segments.Values() {
		count += segment.CountTombstones()
	}
	return count
}

// PrefetchBatch overlaps the cache misses of the batch of keys that starts at index, if one does.
func (s *Server) PrefetchBatch(index, keyCount int, getKey func(index int) fabric.Key) {
	if index%table.PrefetchBatchSize != 0 {
		return
	}
	end := min(keyCount, index+table.PrefetchBatchSize)
	for next := index; next < end; next++ {
		s.segments.PrefetchKey(getKey(next).VNI)
	}
	var prefetcher table.Prefetcher
	for ; index < end; index++ {
		key := getKey(index)
		if segment := s.GetTable(key.VNI); segment != nil {
			prefetcher.Add(segment, key.MAC)
		}
	}
	prefetcher.Flush()
}

// Advance sends the requests, markers and answers to markers that are due, and collects tombstones. It reports
// whether work remains. Changes and answers to requests wait for the owner's calls of each Peer.
func (s *Server) Advance(now fabric.Instant) (hasWork bool) {
	s.outputCost, s.backlogCost = 0, 0
	isReplaying := s.advanceReplays()
	if s.IsRestoring() {
		return isReplaying
	}
	s.window.update(now)
	s.sendRequests(now)
	s.sendVacatedRacks(now)
	s.retention.advanceVerification(now)
	hasWork = s.unverifiedRecords.reviewUnverifiedRecords(now)
	s.isReadinessDue = s.Tracker.Advance(now) || s.isReadinessDue
	s.updateReadiness()
	s.requestRelays(now)
	hasWork = s.reviewDelegations() || s.backlogCost >= backlogBudget || s.HasSpentOutputBudget() || hasWork
	hasWork = s.advanceScope(now) || s.isReadinessDue || hasWork
	s.retention.advanceWatermark(now)
	return s.retention.collectTombstones(now) || hasWork || isReplaying
}

// HasSpentOutputBudget implements recovery.Channel.
func (p *Peer) HasSpentOutputBudget() bool { return p.server.HasSpentOutputBudget() }

// updateReadiness tells a few switches per call that the table is complete, because each is offered all its tenant segments first.
func (s *Server) updateReadiness() {
	if !s.isReadinessDue {
		return
	}
	budget := s.config.Parameters.ReadinessBudget
	s.isReadinessDue = false
	for _, p := range s.peers {
		p.updateReadiness(&budget)
	}
}

// isLoading reports whether the table is too incomplete to be worth an offer to a switch.
func (s *Server) isLoading() bool {
	return s.IsRestoring() || s.pullCount > s.config.Parameters.JoinWindow && !s.Tracker.HasRecovered()
}

// sendRequests keeps about getPullWindow records in flight. More would only fill the queues that liveness and changes share.
func (s *Server) sendRequests(now fabric.Instant) {
	if !s.hasRequests {
		return
	}
	s.requestScopes()
	credit, busyCount := s.getPullWindow(), 0
	for _, p := range s.peers {
		if p.hasRequests() || p.outstandingCost > 0 {
			busyCount++
		}
	}
	// A request may exceed the share. One connection is slow on a lossy path, so it never takes the credit of others.
	share := max(1, credit/min(busyCount+1, max(maxPullerCount, len(s.reflectors)+1)))
	for _, p := range s.peers {
		if !p.isSuspended {
			credit -= min(p.outstandingCost, share)
		}
	}
	// The mesh gets a burst of routes by the log, so its offers can wait, unless a switch waits for a round.
	s.hasRequests = s.isInBurst(now) && s.unlogged.routedAt >= s.unlogged.startedAt && !s.Tracker.HasRounds()
	s.pullCount = 0
	hasDeferred := false
	for _, p := range s.peers {
		if p.hasRequests() && p.source.AreCopiesDeferred() {
			hasDeferred = true
		} else if p.hasRequests() && (!p.isReflector || !s.hasRequests) {
			credit -= min(share, p.requestPulls(min(credit, share-p.outstandingCost)))
		}
		if p.isIntroduced && !p.isSuspended {
			s.pullCount += len(p.pulls) + p.backlog.count
		}
	}
	s.askSuspendedReflectors(share)
	s.hasRequests = s.hasRequests || hasDeferred || s.backlogCost >= backlogBudget
}

// askSuspendedReflectors requests what the working ones have not supplied, because a reflector that stalls again and again may
// never resume its sessions. No other pull waits for its answers.
func (s *Server) askSuspendedReflectors(share int) {
	if s.hasRequests || slices.ContainsFunc(s.reflectors, func(p *Peer) bool { return !p.isSuspended && p.outstandingCost > 0 }) {
		share = 0
	}
	for _, p := range s.reflectors {
		if p.isSuspended && p.isIntroduced && (len(p.urgentQueue) > 0 || len(p.queue)+p.backlog.count > 0 && share > p.outstandingCost) {
			p.requestPulls(share - p.outstandingCost)
			p.releasePulls(false)
		}
	}
}

// requestPulls is sendRequests, behind what the peer must know to answer.
func (p *Peer) requestPulls(credit int) (cost int) {
	if p.stream.stateWatermark(); p.isReflector {
		p.relays.sendReceipts()
	}
	// An offer of the backlog is taken only with the credit to request it, so that the next link finds its table taken.
	for cost = p.sendRequests(credit); cost < credit && p.drainBacklog(credit-cost); {
		cost += p.sendRequests(credit - cost)
	}
	return cost
}
