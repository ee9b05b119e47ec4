package edge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/peering"
	"bilvane.example/evpn/internal/session"
	"bilvane.example/evpn/internal/wire"
)

// feed is the switch's relation to one configured reflector. Every feed carries every change. An
// active one does so at once, and a standby one in batches, so the choice affects only latency.
type feed struct {
	config.Peer
	edge *Switch
	// index is the position in the order of preference. bit is constant while the feed exists.
	index  int
	bit    uint64
	dialer peering.Dialer
	// syncedUntil is the fabric time at which a synchronized session last ended.
	syncedUntil fabric.Timestamp
	// roundTrip is the shortest of the clock exchanges.
	roundTrip time.Duration
	// farthestRoundTrip is from the last ClockReply.
	farthestRoundTrip time.Duration
	// laggedUntil carries the lag of a closed session over to the next.
	laggedUntil fabric.Instant
	// wasSeparate means that the reflector was last synchronized on one side of a partition of the mesh.
	wasSeparate bool
	// lastFailure keeps a refused session from filling the log.
	lastFailure string
	feedSession
}

// feedSession is the part of a feed that ends with its connection.
type feedSession struct {
	connection *peering.Peering
	status     wire.Status
	// heard is the reflector's reachable set, sorted. It is replaced rather than modified.
	heard []fabric.RouterID
	// deferredInput is what the stream has delivered while the switch was cut off.
	deferredInput []byte
	// racks is the list in the last Hello. awaitsRackSegments means that the reflector has not confirmed a change of it.
	racks              []fabric.RackID
	awaitsRackSegments bool
	// returnAt paces returnLatestChanges.
	returnAt fabric.Instant
	// hasOfferedCopies and wasAskedForCopies limit offerCopies to one offer and one answer.
	hasOfferedCopies, wasAskedForCopies bool
	// offeredCount counts the offered tenant segments that the reflector has not requested.
	offeredCount int
	copyRequests []copyRequest
	// clockLag and isClockProvisional are from the last ClockReply.
	clockLag           time.Duration
	isClockProvisional bool
	// servingAt is when the reflector was first seen serving.
	servingAt fabric.Instant
	// isIntroduced means that a Status has arrived, and hasStatus that the session is not suspended either.
	isIntroduced, hasStatus bool
	// isAbsent follows connection.IsSuspended.
	isAbsent bool
	isActive bool
	lag      peering.Lag
	phase    syncPhase
	// compareBy ends phaseReplayed.
	compareBy   fabric.Instant
	earlyReplay replayState
	// isSynced means that a whole synchronization has completed, and needsSync that one is due.
	isSynced, needsSync bool
	// awaitedCount counts the unanswered subscriptions, of which syncCount belong to the running
	// synchronization. laterJoins holds the others meanwhile, which the reflector may answer first.
	awaitedCount, syncCount int
	laterJoins              []*segment
	// The output that waits for the next flush, which for a standby feed is at lazyAt.
	unsubscribed  []*segment
	left          []fabric.VNI
	queries       []fabric.Key
	copies        []fabric.Address
	upload        upload
	bindingUpload bindingUpload
	lazyAt        fabric.Instant
	// rackDigests describes the records that the reflector has reported or has been sent, by local rack.
	rackDigests map[fabric.RackID]fabric.RackDigest
	// surplusCount counts the records of uploadSurplus.
	surplusCount int
}

func (s *Switch) openFeed(now fabric.Instant, f *feed, connection node.ConnectionID) {
	opened := peering.New(session.Config{
		ASN: s.config.ASN, RouterID: s.config.RouterID, OpenTimeout: peering.OpenTimeout, Admit: f.admit, Buffers: &s.buffers,
		Capability: wire.Capability{Role: wire.RoleSwitch, Site: s.config.Site, Endpoint: s.config.Listen, Fabric: s.config.Fabric},
	}, s.network, connection, now)
	f.connection = &opened
}

func (f *feed) admit(open session.Peer) error {
	if open.RouterID != f.RouterID || open.Capability == nil || open.Capability.Role != wire.RoleReflector {
		return fmt.Errorf("expected reflector %v at %v, found router ID %v", f.RouterID, f.Address, open.RouterID)
	}
	return node.CheckIdentity(f.edge.authenticator, f.connection.Connection, node.Identity{Role: node.CertifiedReflector, RouterID: f.RouterID})
}

func (s *Switch) checkError(now fabric.Instant, f *feed, err error) {
	if err != nil {
		s.closeFeed(now, f, err)
	}
}

// closeFeed ends a session. It removes no route.
func (s *Switch) closeFeed(now fabric.Instant, f *feed, cause error) {
	if f.connection == nil {
		return
	}
	f.connection.Close(nil)
	s.counters.MalformedMessages += f.connection.Counters().Malformed
	if f.connection.IsStarted() {
		s.logger.Info("session closed", "reflector", f.RouterID, "cause", cause)
		if !f.isAbsent {
			s.observer.ObserveDetection(now, node.Detection{Kind: node.SessionFailure, Peer: f.RouterID})
		}
	} else if text := cause.Error(); text != f.lastFailure {
		f.lastFailure = text
		s.logger.Warn("session not established", "reflector", f.RouterID, "cause", cause)
	}
	if f.isSynced {
		f.syncedUntil = s.clock.Read(now).Add(f.connection.GetSuspendedAt(now).Sub(now) - s.stall.GetLateness(now))
	}
	if f.phase >= phaseReplayed || f.isSynced {
		for tenant := range s.addresses.segments.Values() {
			tenant.subscribed, tenant.awaited = tenant.subscribed&^f.bit, tenant.awaited&^f.bit
		}
	}
	if s.sync.sweeper == f {
		s.sync.sweeper = nil
	}
	if f.connection.IsLagging() {
		f.laggedUntil = now.Add(peering.LagHoldDown)
	}
	if f.isIntroduced {
		s.addresses.latest.removeHolder(f)
	}
	f.feedSession = feedSession{}
	s.selectFeeds(now)
}

func (s *Switch) runFeedTimers(now fabric.Instant, allowance bfd.Allowance, isInPhase bool) fabric.Instant {
	deadline := fabric.Never
	for _, f := range s.feeds {
		attempt := peering.Attempt{Network: s.network, Self: s.config.RouterID, Peer: f.Address, Connection: f.connection}
		if s.checkError(now, f, f.dialer.WatchAttempt(now, attempt, s.config.BFDInterval, allowance)); f.connection == nil {
			f.dialer.Advance(now, s.network, f.Address, allowance.Slack)
			continue
		}
		next, err := f.connection.RunTimers(now, s.getPeerAllowance(now, allowance, f.Address), isInPhase)
		if err != nil {
			s.closeFeed(now, f, err)
			continue
		}
		if deadline = min(deadline, next); f.status.IsServing {
			f.connection.PollClock(now)
		}
		lag := f.connection.GetLag()
		if now < f.laggedUntil {
			lag = max(lag, peering.RecentLag)
		}
		if f.lag != lag {
			f.lag = lag
			s.selectFeeds(now)
		}
		if s.updateSuspension(now, f); len(f.deferredInput) > 0 {
			s.receiveStream(now, f, nil)
		}
	}
	s.updateOnline(now)
	return deadline
}

// HandleEstablished implements session.Handler.
func (f *feed) HandleEstablished(now fabric.Instant) {
	s := f.edge
	f.connection.Start(now, f.Address, s.config.BFDInterval, s.seed)
	f.racks = s.listConfirmedRacks()
	s.requestAttachments(f)
	s.sendHello(f)
	s.requestEarlyReplay(now, f)
}

func (s *Switch) sendHello(f *feed) {
	f.connection.Send(&wire.Hello{Racks: f.racks, Horizon: s.sync.heardHorizon})
}

func (s *Switch) requestAttachments(f *feed) {
	f.connection.Send(&wire.AttachmentRequest{Digests: s.topology.digest})
}

// HandleMessage implements session.Handler.
func (f *feed) HandleMessage(now fabric.Instant, message wire.Message) {
	s := f.edge
	if f.connection.ReceiveResumption(message) {
		s.updateSuspension(now, f)
		return
	}
	switch message := message.(type) {
	case *wire.Addresses:
		s.receiveAddresses(now, f, message)
	case *wire.Bindings:
		s.receiveBindings(now, f, message.Records)
	case *wire.Attachments:
		s.receiveAttachments(now, message.Records)
	case *wire.Reachability:
		s.receiveReachability(now, f, message)
	case *wire.Status:
		s.receiveStatus(now, f, message)
	case *wire.RackSegments:
		for _, vni := range message.VNIs {
			s.join(now, vni)
		}
		f.awaitsRackSegments = f.awaitsRackSegments && !message.IsFinal
	case *wire.RackDigest:
		s.receiveRackDigest(f, message)
	case *wire.Subscribe:
		f.receiveCopyRequests(message.Subscriptions)
	case *wire.RangeSizes:
		s.uploadSurplus(f, message)
	case *wire.SegmentsComplete:
		s.completeSegments(now, f, message.VNIs)
	case *wire.Signal:
		s.continueSync(now, f, message.Kind)
	case *wire.BarrierAck:
		s.receiveAcknowledgement(now, message.ID)
	case *wire.ClockRequest:
		f.connection.AnswerClock(now, message, &s.clock, 0)
	case *wire.ClockReply:
		s.receiveClockReply(now, f, message)
	case *wire.ClockStep:
		s.receiveClockStep(message.Step)
	}
}

const (
	// A claim waits out the clock's uncertainty. So a step above maxWidenedStep is not added to it, and
	// claims wait for the next sample instead, in steps of staleClockRetry.
	maxWidenedStep  = 50 * time.Millisecond
	staleClockRetry = 5 * time.Millisecond
)

// receiveClockStep samples every reflector again, because the others follow the one that stepped.
func (s *Switch) receiveClockStep(step time.Duration) {
	if step > maxWidenedStep {
		s.estimate.Restart()
		s.isClockStale = true
	} else if s.clock.IsEstablished() {
		s.estimate.Widen(step)
		s.clock.Follow(&s.estimate)
	}
	for _, f := range s.feeds {
		if f.connection != nil {
			f.connection.RestartClockPolling()
		}
	}
}

func (s *Switch) receiveClockReply(now fabric.Instant, f *feed, reply *wire.ClockReply) {
	sample, isValid := f.connection.ConvertClockReply(now, reply)
	if !isValid {
		return
	}
	s.estimate.Add(sample)
	s.clock.Follow(&s.estimate)
	s.isClockStale = false
	f.clockLag, f.isClockProvisional = reply.Lag, reply.IsProvisional
	s.clock.SetProvisional(slices.ContainsFunc(s.feeds, func(other *feed) bool { return other.isClockProvisional }))
	s.clock.SetLag(slices.MaxFunc(s.feeds, func(left, right *feed) int { return cmp.Compare(left.clockLag, right.clockLag) }).clockLag)
	if elapsed := now.Sub(sample.SentAt); f.roundTrip == 0 || elapsed < f.roundTrip {
		f.roundTrip = elapsed
	}
	f.farthestRoundTrip = reply.FarthestRoundTrip
	s.updateDefaultRoundTrip()
}

// selectFeeds makes one feed active per component of the mesh, so that the switch hears at once from
// every side of a partition that it can reach. A reflector that is catching up is active only if no
// other is connected, and its view of the switches never counts.
func (s *Switch) selectFeeds(now fabric.Instant) {
	var viewMask, laggingMask uint64
	isServing, hasReflector := false, false
	for _, f := range s.feeds {
		isActive := f.hasStatus
		for _, other := range s.feeds {
			isRival := other.hasStatus && (other.sharesComponent(f) || other.status.IsServing && !f.status.IsServing)
			isActive = isActive && (!isRival || !other.isPreferredTo(f))
		}
		if isActive != f.isActive {
			f.isActive = isActive
			f.connection.Send(&wire.FeedMode{IsActive: isActive})
			if isActive {
				s.resendAdvertisements(now, f)
			}
			if isActive && f.isSynced && f.connection.Peer().Capability.Site != s.config.Site {
				// The site's reflectors may have failed before they passed on a sibling's last routes.
				s.uploadAddresses(f)
			}
		}
		if isActive && f.status.IsServing {
			viewMask |= f.bit
		}
		if f.lag != peering.NoLag {
			laggingMask |= f.bit
		}
		isServing, hasReflector = isServing || f.isFollowed() && s.hasTable, hasReflector || isActive && s.hasTable
	}
	s.setViewMask(now, cmp.Or(viewMask&^laggingMask, viewMask))
	s.updateBridging()
	if isServing != s.isServing {
		s.isServing = isServing
		s.observer.ObserveServing(now, isServing)
	}
	s.hasReflector = hasReflector
	if s.updateOnline(now); !hasReflector && s.advertiser.hasUnacknowledgedRoutes() && !slices.ContainsFunc(s.feeds, (*feed).isAnswering) {
		s.abandonAdvertisements(now)
		s.closeSuspendedFeeds(now)
	}
}

// isAnswering reports whether the path to the reflector works both ways, even if no Status has arrived yet.
func (f *feed) isAnswering() bool {
	return f.connection != nil && f.connection.HasBeenUp() && !f.isAbsent
}

// isFollowed reports whether the switch has the reflector's table and receives its changes.
func (f *feed) isFollowed() bool { return f.isSynced && f.hasStatus }

// isMeshComplete reports whether the switch exchanges changes with every reflector of the fabric.
func (s *Switch) isMeshComplete() bool {
	return s.isServing && s.isOnline && slices.ContainsFunc(s.feeds, func(f *feed) bool { return f.isFollowed() && f.status.IsMeshComplete })
}

// sharesComponent does not compare whole lists: when a third reflector fails, they differ for as long
// as one of the two has not heard of it.
func (f *feed) sharesComponent(other *feed) bool {
	return slices.Contains(f.status.Component, other.RouterID) && slices.Contains(other.status.Component, f.RouterID)
}

func (f *feed) getProgress() int {
	switch {
	case f.isSynced:
		return 3
	case f.phase != phaseIdle:
		return 2
	case f.status.IsServing:
		return 1
	}
	return 0
}

func (f *feed) isPreferredTo(other *feed) bool {
	switch {
	case f.getProgress() != other.getProgress():
		return f.getProgress() > other.getProgress()
	case f.lag != other.lag:
		return f.lag < other.lag
	case f.lag != peering.NoLag && f.isActive != other.isActive:
		// The other feed is no better, and its reachable set may be older.
		return f.isActive
	case f.status.IsDrained != other.status.IsDrained:
		return other.status.IsDrained
	}
	return f.index < other.index
}

// flushFeed sends the queued output. Queries go first, because a move waits for their answers.
func (s *Switch) flushFeed(now fabric.Instant, f *feed) {
	if !f.hasStatus || !f.isActive && now < f.lazyAt {
		return
	}
	f.lazyAt = now.Add(peering.LazyInterval)
	if len(f.queries) > 0 {
		f.connection.Send(&wire.Query{Keys: f.queries})
	}
	if len(f.copies) > 0 {
		f.connection.Send(&wire.Addresses{IsBulk: true, Records: f.copies})
	}
	f.queries, f.copies = nil, nil
	s.returnLatestChanges(now, f)
	s.flushSubscriptions(now, f)
}
