package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/bgp"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/wire"
)

// startupGrace is how long a switch without a table waits for its other reflectors once the first
// serves. One of them may be the only one that knows a location that the switch held before.
const startupGrace = 300 * time.Millisecond

// handshakeGrace replaces startupGrace for a reflector that has accepted the connection, if the mesh is
// incomplete. Its Status takes three more round trips, of up to 300 ms each.
const handshakeGrace = 4 * startupGrace

// catchUpGrace replaces startupGrace for a reflector that is connected and catching up.
const catchUpGrace = 2 * time.Second

// incompleteCatchUpGrace replaces catchUpGrace before the first table if no complete table serves. It leaves
// half of a restart's deadline.
const incompleteCatchUpGrace = 5 * time.Second

const maxActivePostponement, maxStandbyPostponement = 500 * time.Millisecond, 10 * time.Second

type syncPhase uint8

const (
	phaseIdle syncPhase = iota
	phaseReplaying
	// phaseReplayed gets every change and subscribes only to joins. Its comparison waits for the host.
	phaseReplayed
	phaseComparing
	phaseFollowing
)

// syncState is the part of synchronization that all feeds share.
type syncState struct {
	// tableAt is when the first table took effect.
	firstServingAt, tableAt fabric.Instant
	// hasSeenCatchUp means that a reflector was catching up while none served. They may all have old
	// disks, which the switches that have tables correct within startupGrace.
	hasSeenCatchUp bool
	// caughtUpMask has the bit of each feed whose reflector began to serve during the session.
	caughtUpMask uint64
	// retention is this table's. heardHorizon is the latest horizon of any reflector.
	retention    node.Retention
	heardHorizon fabric.Timestamp
	// provenAt is retention.VerifiedAt, less what only incomplete tables have vouched for.
	provenAt fabric.Timestamp
	// collectAt is when the tombstones before a reflector's later horizon are collected, or zero.
	collectAt fabric.Instant
	// sweeper is the feed whose synchronization deletes what it does not send, which is needed only
	// if tombstones from before sweepHorizon were collected while this switch was away.
	sweeper      *feed
	sweepHorizon fabric.Timestamp
	// sideCount counts the components of the mesh that synchronized feeds lead into.
	sideCount int
}

func (state *syncState) isBridge() bool { return state.sideCount > 1 }

func (s *Switch) receiveStatus(now fabric.Instant, f *feed, status *wire.Status) {
	isFirst := !f.isIntroduced
	f.needsSync = f.needsSync || status.IsServing && !f.status.IsServing
	if status.IsServing && !f.status.IsServing {
		f.servingAt, s.sync.caughtUpMask = now, s.sync.caughtUpMask|f.bit
	}
	if isFirst {
		s.sync.caughtUpMask &^= f.bit
	}
	f.status, f.isIntroduced, f.hasStatus = status.Clone(), true, !f.isAbsent
	s.sync.hasSeenCatchUp = s.sync.hasSeenCatchUp || !status.IsServing && s.sync.firstServingAt == 0
	if status.IsServing && s.sync.firstServingAt == 0 {
		s.sync.firstServingAt = now
	}
	if isFirst {
		s.introduce(f)
	}
	s.revokeVerification(status)
	if horizon := max(status.Retention.Horizon, status.DiscardedHorizon); horizon > s.sync.heardHorizon {
		if s.sync.heardHorizon = horizon; !s.hasTable && s.addresses.liveCount == 0 {
			// An empty table has no address whose tombstone it could have missed.
			s.sync.advanceVerification(horizon, true)
		}
		// An upload must not restore an address whose tombstone has been collected.
		s.mergeDeferredTombstones(now, true)
	}
	s.offerCopies(f, isFirst)
	for _, other := range s.feeds {
		// The next Hello tells such a reflector to discard its table.
		if other.isIntroduced && other.status.Retention.VerifiedAt < s.sync.heardHorizon {
			s.closeFeed(now, other, other.connection.Fail(bgp.CeaseReset, "the reflector's table is older than the last tombstone collection"))
		}
	}
	s.selectFeeds(now)
}

// introduce sends what only this switch may be able to tell: its attachments, and its racks'
// addresses. It has received the reflector's attachment records, so its own are above them.
func (s *Switch) introduce(f *feed) {
	s.sendAttachments(f)
	f.connection.SendSignal(wire.Ready)
	s.uploadAddresses(f)
	f.upload.isAwaited = true
}

func (s *Switch) sendAttachments(f *feed) {
	var attachments wire.Attachments
	for _, l := range s.links {
		if l.isAnnounced {
			attachments.Records = append(attachments.Records, l.attachment)
			l.damping.sentState = max(l.damping.sentState, l.attachment.State)
		}
	}
	f.connection.Send(&attachments)
}

// updateBridging uploads to each side of a new partition what the other may have received last. If a side
// is lost, the others synchronize again: this switch may hold the only reachable copies of its changes.
func (s *Switch) updateBridging() {
	sides := slices.DeleteFunc(slices.Clone(s.feeds), func(f *feed) bool { return !f.isActive || !f.isSynced })
	for _, f := range s.feeds {
		f.wasSeparate = len(sides) > 1 && slices.Contains(sides, f) || f.wasSeparate && (!f.isSynced || !f.status.IsMeshComplete)
	}
	isNewPartition := len(sides) > 1 && !s.sync.isBridge()
	hasLostSide := len(sides) < s.sync.sideCount && slices.ContainsFunc(s.feeds, func(f *feed) bool { return f.wasSeparate && !f.hasStatus })
	s.sync.sideCount = len(sides)
	for _, f := range sides {
		if isNewPartition {
			s.uploadAddresses(f)
		}
		// The digests show which of the other side's addresses the reflector lacks.
		f.needsSync = f.needsSync || isNewPartition && f.status.NeedsCopies || hasLostSide && !f.status.IsMeshComplete
	}
}

func (f *feed) isSyncing() bool { return f.phase != phaseIdle && f.phase != phaseFollowing }

func (s *Switch) getCatchUpGrace() time.Duration {
	if slices.ContainsFunc(s.feeds, func(f *feed) bool { return f.status.IsServing && f.status.IsComplete }) {
		return catchUpGrace
	}
	return incompleteCatchUpGrace
}

// advanceSync starts the synchronizations that are due. A standby feed waits for the others, which
// leave it nothing to send.
func (s *Switch) advanceSync(now fabric.Instant) {
	isAwaited := func(f *feed) bool {
		elapsed := now.Sub(s.sync.firstServingAt)
		isOpening := f.connection != nil && !f.isIntroduced && !slices.ContainsFunc(s.feeds, func(other *feed) bool { return other.status.IsMeshComplete })
		return elapsed < handshakeGrace && isOpening || elapsed < startupGrace && (!f.hasStatus || s.sync.hasSeenCatchUp) || elapsed < s.getCatchUpGrace() && f.hasStatus && !f.status.IsServing
	}
	if !s.hasTable && slices.ContainsFunc(s.feeds, isAwaited) {
		return
	}
	for _, f := range s.feeds {
		if f.phase == phaseReplayed && f.awaitedCount == 0 && !f.isAbsent && !s.shouldPostponeComparison(now, f) {
			s.subscribeAgain(now, f)
		}
		needsSweep := s.sync.retention.VerifiedAt < f.status.Retention.Horizon
		if !f.status.IsServing || f.isAbsent || f.isSyncing() || f.earlyReplay == replayRequested || s.sync.sweeper != nil {
			continue
		}
		if !f.needsSync && !needsSweep {
			s.followRetention(now, f)
			continue
		}
		isAnotherDue := slices.ContainsFunc(s.feeds, func(other *feed) bool {
			return other.isSyncing() && !other.isAbsent || other.isActive && other.needsSync
		})
		if f.awaitedCount == 0 && (f.isActive || !isAnotherDue) && (!s.isServing || !s.shouldPostpone(now, f)) {
			s.startSync(now, f)
		}
	}
	// The active reflector may lag behind a standby one, from which this switch had a location before it restarted.
	isIncomplete := func(f *feed) bool {
		return f.isActive && (!f.isSynced || f.awaitedCount > 0) || f.status.IsServing && !f.isSynced && now.Sub(f.servingAt) < catchUpGrace
	}
	if !s.hasTable && s.clock.IsEstablished() && s.topology.viewMask != 0 && !slices.ContainsFunc(s.feeds, isIncomplete) {
		s.hasTable, s.sync.tableAt = true, now
		s.logger.Info("table complete", "addresses", s.addresses.liveCount, "segments", s.addresses.segments.Count())
		s.selectFeeds(now)
	}
}

// shouldPostpone holds back the bulk work of a new session while the host is
// saturated. When a partition heals, the mesh soon brings the same changes at a fraction of the cost.
func (s *Switch) shouldPostpone(now fabric.Instant, f *feed) bool {
	limit := maxStandbyPostponement
	// A drained reflector stays active until another feed is synchronized.
	if f.isActive || slices.ContainsFunc(s.feeds, func(other *feed) bool { return other.isActive && other.status.IsDrained }) {
		limit = maxActivePostponement
	}
	return s.hasTable && !f.isSynced && f.status.IsServing && now.Sub(f.servingAt) < limit && node.IsSaturated(s.stall.Host, now)
}

// shouldPostponeComparison lets the switches of a saturated host finish their replays before any of them
// compares digests, which costs several times as much and has no deadline.
func (s *Switch) shouldPostponeComparison(now fabric.Instant, f *feed) bool {
	return s.hasTable && now < f.compareBy && node.IsSaturated(s.stall.Host, now)
}

func (s *Switch) startSync(now fabric.Instant, f *feed) {
	f.needsSync = false
	s.counters.Resyncs++
	if !f.isSynced {
		s.requestAttachments(f)
		s.sendHello(f)
	}
	since := f.syncedUntil
	for _, other := range s.feeds {
		if other.isFollowed() && other.sharesComponent(f) {
			since = 0
		}
	}
	switch {
	case since == 0:
		s.subscribeAgain(now, f)
	case f.earlyReplay == replayComplete && now < f.compareBy:
		s.finishReplay(now, f)
	default:
		f.phase = phaseReplaying
		s.requestReplay(now, f)
	}
	f.earlyReplay = replayNone
}

// subscribeAgain sends the digests of every tenant segment, or for a sweep, asks for everything.
func (s *Switch) subscribeAgain(now fabric.Instant, f *feed) {
	segments := s.addresses.listSegments()
	if horizon := f.status.Retention.Horizon; s.sync.retention.VerifiedAt < horizon && s.sync.sweeper == nil {
		s.sync.sweeper, s.sync.sweepHorizon = f, horizon
		for _, tenant := range segments {
			tenant.MarkAll()
			tenant.discardBindings(horizon)
		}
	}
	f.phase, f.unsubscribed, f.syncCount = phaseComparing, nil, len(segments)
	// The joins go last and by themselves, so that the reflector lets them overtake the rest.
	isJoining := func(tenant *segment) bool { return s.hasTable && tenant.state == node.SegmentJoining }
	s.subscribe(now, f, slices.DeleteFunc(slices.Clone(segments), isJoining))
	s.subscribe(now, f, s.addresses.listSegmentsFunc(isJoining))
	if s.config.Import == config.ImportAll {
		f.connection.Send(&wire.SubscribeAll{})
	} else if len(segments) == 0 {
		s.completeSync(now, f)
	}
}

func (s *Switch) subscribe(now fabric.Instant, f *feed, segments []*segment) {
	if len(f.left) > 0 {
		f.connection.Send(&wire.Unsubscribe{VNIs: f.left})
		f.left = nil
	}
	if len(segments) == 0 {
		return
	}
	request := wire.Subscribe{Subscriptions: make([]wire.Subscription, 0, len(segments))}
	var digests []uint64
	for _, tenant := range segments {
		s.stageJoin(now, tenant)
		start := len(digests)
		if s.sync.sweeper != f {
			digests = tenant.AppendDigests(digests, wire.MaxDigestCount)
		}
		request.Subscriptions = append(request.Subscriptions, wire.Subscription{VNI: tenant.VNI(), Digests: digests[start:], BindingDigests: tenant.Bindings.GetDigests()})
		tenant.subscribed, tenant.awaited = tenant.subscribed|f.bit, tenant.awaited|f.bit
	}
	f.awaitedCount += len(segments)
	f.connection.Send(&request)
}

// flushSubscriptions subscribes to the tenant segments joined since the last flush. A standby feed
// gets each only once it is complete, so that its addresses travel once.
func (s *Switch) flushSubscriptions(now fabric.Instant, f *feed) {
	var due []*segment
	f.unsubscribed = slices.DeleteFunc(f.unsubscribed, func(tenant *segment) bool {
		isDue := tenant.state == node.SegmentComplete || f.isActive && tenant.state == node.SegmentJoining
		if isDue {
			if due = append(due, tenant); f.phase == phaseComparing && tenant.awaited&f.bit == 0 {
				f.laterJoins = append(f.laterJoins, tenant)
			}
		}
		return isDue || tenant.state == node.SegmentLeft
	})
	s.subscribe(now, f, due)
}

func (s *Switch) completeSegments(now fabric.Instant, f *feed, vnis []fabric.VNI) {
	for _, vni := range vnis {
		tenant := s.addresses.segments.Get(vni)
		if tenant == nil || tenant.awaited&f.bit == 0 {
			continue
		}
		tenant.awaited &^= f.bit
		f.awaitedCount--
		if s.sync.sweeper == f {
			s.sweep(now, tenant)
		}
		if tenant.staged == nil {
			s.markComplete(now, tenant)
		} else if !slices.Contains(s.addresses.answered, tenant) {
			s.addresses.answered = append(s.addresses.answered, tenant)
		}
		if index := slices.Index(f.laterJoins, tenant); index >= 0 {
			f.laterJoins = slices.Delete(f.laterJoins, index, index+1)
		} else if f.syncCount--; f.syncCount == 0 && f.phase == phaseComparing && s.config.Import != config.ImportAll {
			s.completeSync(now, f)
		}
	}
}

// sweep deletes the records from before the horizon that the sweeper did not send.
func (s *Switch) sweep(now fabric.Instant, tenant *segment) {
	var swept []fabric.Address
	tenant.DeleteFunc(func(record *fabric.Address, isUnseen bool) bool {
		isSwept := isUnseen && record.Sequence < fabric.Sequence(s.sync.sweepHorizon)
		if isSwept {
			swept = append(swept, *record)
		}
		return isSwept
	})
	if len(swept) > 0 {
		s.addresses.recent.Clear()
	}
	for _, record := range swept {
		s.recordLocation(now, tenant, record.Key, record.Location(), fabric.NoRack, record.IP)
	}
}

func (s *Switch) continueSync(now fabric.Instant, f *feed, signal wire.SignalKind) {
	switch {
	case signal == wire.ResyncRequired:
		f.needsSync = f.status.IsServing
		for _, other := range s.feeds {
			// The active feed goes first, so that the missing records do not come from another site.
			other.needsSync = other.needsSync || other.isActive && other.isSynced && other.sharesComponent(f)
		}
	case signal == wire.ReplayComplete && f.phase == phaseReplaying:
		s.finishReplay(now, f)
	case signal == wire.ReplayComplete && f.earlyReplay == replayRequested:
		f.earlyReplay = replayComplete
	case signal == wire.SyncComplete && f.phase == phaseComparing:
		for _, tenant := range s.addresses.listSegments() {
			s.markComplete(now, tenant)
		}
		s.completeSync(now, f)
	}
}

func (s *Switch) completeSync(now fabric.Instant, f *feed) {
	f.phase, f.isSynced = phaseFollowing, true
	if s.sync.sweeper == f {
		s.sync.sweeper = nil
		s.sync.advanceVerification(s.sync.sweepHorizon, true)
		// A sweep sends no digests, so it does not show which later records the reflector lacks.
		f.needsSync = true
	}
	s.selectFeeds(now)
}
