package edge

import (
	"fmt"
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/bgp"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/peering"
	"bilvane.example/evpn/internal/replica"
	"bilvane.example/evpn/internal/session"
	"bilvane.example/evpn/internal/wire"
)

// feed is the switch's relation to one configured reflector. Every feed carries every change. An
// active one does so at once, and a standby one in batches, so the choice affects only latency.
type feed struct {
	config.Peer
	edge *Switch
	// index is the position in the order of preference. bit is constant while the feed exists.
	index   int
	bit     uint64
	dialer  peering.Dialer
	replica *replica.Feed
	contact peering.Contact
	// roundTrip is the shortest of the clock exchanges.
	roundTrip time.Duration
	// farthestRoundTrip is from the last ClockReply.
	farthestRoundTrip time.Duration
	// laggedUntil carries the lag of a closed session over to the next.
	laggedUntil fabric.Instant
	// lastFailure keeps a refused session from filling the log.
	lastFailure string
	feedSession
}

// feedSession is the part of a feed that ends with its connection.
type feedSession struct {
	connection *peering.Peering
	openedAt   fabric.Instant
	status     wire.Status
	// heard is the reflector's reachable set, sorted. It is replaced rather than modified.
	heard []fabric.RouterID
	// deferredInput is what the stream has delivered while the switch was cut off.
	deferredInput []byte
	// racks is the list in the last Hello. awaitsRackSegments means that the reflector has not confirmed a change of it.
	racks              []fabric.RackID
	awaitsRackSegments bool
	// clockLag and isClockProvisional are from the last ClockReply.
	clockLag           time.Duration
	isClockProvisional bool
	// isIntroduced means that a Status has arrived, and hasStatus that the session is not suspended either.
	isIntroduced, hasStatus bool
	// isAbsent follows connection.IsSuspended.
	isAbsent bool
	isActive bool
	lag      peering.Lag
	// isSynced means that the table has had all of this reflector's records, at some time in this session.
	isSynced bool
	// standbyTasks holds the advertisements that this feed gets at its next flush, if they still stand then.
	standbyTasks []*task
	lazyAt       fabric.Instant
}

func (s *Switch) newFeed(now fabric.Instant, configured config.Peer, bit uint64) *feed {
	return &feed{Peer: configured, edge: s, bit: bit, replica: s.client.AddFeed(now, configured.RouterID)}
}

func (s *Switch) openFeed(now fabric.Instant, f *feed, connection node.ConnectionID) {
	opened := peering.New(session.Config{
		ASN: s.device.Config.ASN, RouterID: s.device.Config.RouterID, OpenTimeout: peering.OpenTimeout, Admit: f.admit, Buffers: &s.buffers, Logger: s.device.Logger,
		Capability: wire.Capability{Role: wire.RoleSwitch, Site: s.device.Config.Site, Endpoint: s.device.Config.Listen, Fabric: s.device.Config.Fabric},
	}, s.device.Network, connection, now)
	f.connection, f.openedAt = &opened, now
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
	s.device.Counters.MalformedMessages += f.connection.Counters().Malformed
	if f.connection.IsStarted() {
		s.device.Logger.Info("session closed", "reflector", f.RouterID, "cause", cause)
		if !f.isAbsent {
			s.device.Observer.ObserveDetection(now, node.Detection{Kind: node.SessionFailure, Peer: f.RouterID})
		}
	} else if text := cause.Error(); text != f.lastFailure {
		f.lastFailure = text
		s.device.Logger.Warn("session not established", "reflector", f.RouterID, "cause", cause)
	}
	f.dialer.RecordOutcome(!f.connection.IsStarted() && peering.IsRefusal(cause))
	f.replica.CloseSession()
	if f.connection.IsLagging() {
		f.laggedUntil = now.Add(peering.LagHoldDown)
	}
	f.feedSession = feedSession{}
	s.selectFeeds(now)
}

func (s *Switch) runFeedTimers(now fabric.Instant, allowance bfd.Allowance, isInPhase bool) fabric.Instant {
	deadline := fabric.Never
	for _, f := range s.feeds {
		s.probeFeed(now, f)
		attempt := peering.Attempt{Network: s.device.Network, Self: s.device.Config.RouterID, Peer: f.Address, Connection: f.connection}
		if s.checkError(now, f, f.dialer.WatchAttempt(now, attempt, s.device.Config.BFDInterval, allowance)); f.connection == nil {
			f.dialer.Advance(now, s.device.Network, f.Address, allowance.Slack)
			continue
		}
		next, err := f.connection.RunTimers(now, s.device.GetPeerAllowance(now, allowance, f.Address), isInPhase)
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

// probeFeed tells the replica whether it may skip a reflector without a working session.
func (s *Switch) probeFeed(now fabric.Instant, f *feed) {
	isSilent := false
	if f.hasStatus {
		f.contact.Reset()
	} else {
		isSilent = f.contact.Advance(now, s.device.Network, f.Address, s.device.Config.BFDInterval, s.device.Config.RecoveryTimeout)
	}
	f.replica.SetSkipped(isSilent)
}

// HandleEstablished implements session.Handler.
func (f *feed) HandleEstablished(now fabric.Instant) {
	s := f.edge
	f.connection.Start(now, f.Address, s.device.Config.BFDInterval, s.seed)
	f.connection.Lease.SetEpoch(s.leaseEpoch)
	f.dialer.RecordOutcome(false)
	s.device.Counters.Resyncs++
	f.racks = s.links.ListConfirmedRacks()
	s.requestAttachments(f)
	s.sendHello(f)
	f.replica.OpenSession(now, f.connection)
}

func (s *Switch) sendHello(f *feed) {
	f.connection.Send(&wire.Hello{Racks: f.racks, ImportsAll: s.device.Config.Import == config.ImportAll})
}

func (s *Switch) requestAttachments(f *feed) {
	f.connection.Send(&wire.AttachmentRequest{Digests: s.paths.GetDigests()})
}

// HandleMessage implements session.Handler.
func (f *feed) HandleMessage(now fabric.Instant, message wire.Message) {
	s := f.edge
	if f.connection.ReceiveResumption(message) {
		s.updateSuspension(now, f)
		return
	}
	if isHandled, err := f.replica.HandleMessage(now, message); err != nil {
		s.closeFeed(now, f, f.connection.Fail(bgp.CeaseReset, "%v", err))
	} else if isHandled {
		return
	}
	switch message := message.(type) {
	case *wire.Attachments:
		s.receiveAttachments(now, message.Records)
	case *wire.Reachability:
		s.receiveReachability(now, f, message)
	case *wire.Status:
		s.receiveStatus(now, f, message)
	case *wire.RackSegments:
		for _, vni := range message.VNIs {
			s.tenants.Join(now, vni)
		}
		f.awaitsRackSegments = f.awaitsRackSegments && !message.IsFinal
	case *wire.BarrierAck:
		s.receiveAcknowledgement(now, f, message)
	case *wire.ClockRequest:
		f.connection.AnswerClock(now, message, &s.device.Clock, 0)
	case *wire.ClockReply:
		s.receiveClockReply(now, f, message)
	case *wire.ClockStep:
		s.receiveClockStep(message.Step)
	}
}

func (s *Switch) receiveStatus(now fabric.Instant, f *feed, status *wire.Status) {
	isFirst := !f.isIntroduced
	if !isFirst && status.IsServing && !f.status.IsServing {
		// A reflector that is catching up passes on only the attachments that are news.
		s.requestAttachments(f)
	}
	if f.status, f.isIntroduced, f.hasStatus = status.Clone(), true, !f.isAbsent; isFirst {
		// The switch has received the reflector's records of its links, so its own are above them.
		s.sendAttachments(f)
		s.uploadThirdPartyAttachments(f)
		f.connection.SendSignal(wire.Ready)
	}
	s.selectFeeds(now)
}

func (s *Switch) sendAttachments(f *feed) {
	f.connection.Send(&wire.Attachments{Records: s.links.ListAnnounced()})
}

// flushFeed sends the queued output.
func (s *Switch) flushFeed(now fabric.Instant, f *feed) {
	if !f.hasStatus || !f.isActive && now < f.lazyAt && !f.replica.HasUrgentOutput() {
		return
	}
	if records := s.listRecords(f.standbyTasks); len(records) > 0 {
		f.sendRoutes(&wire.Addresses{Records: records}, true)
	}
	f.lazyAt, f.standbyTasks = now.Add(s.device.Parameters.LazyInterval), nil
	f.replica.Flush()
}

// advertiseAttachments sends records of the switch's own links to every reflector.
func (s *Switch) advertiseAttachments(records []fabric.Attachment) {
	for _, f := range s.feeds {
		if len(records) > 0 && f.hasStatus {
			f.connection.Send(&wire.Attachments{Records: records})
		}
	}
}

// uploadThirdPartyAttachments restores what no disk holds and, once a VTEP has left the gateway's
// configuration, no reflector writes again. Only these records show that its addresses must be withdrawn.
func (s *Switch) uploadThirdPartyAttachments(f *feed) {
	if records := s.paths.ListThirdPartyAttachments(); len(records) > 0 {
		f.connection.Send(&wire.Attachments{Records: records})
	}
}

func (s *Switch) receiveAttachments(now fabric.Instant, records []fabric.Attachment) {
	for index := range records {
		record := &records[index]
		if record.Switch != s.device.Config.RouterID {
			s.paths.ApplyAttachment(now, record)
		} else if l := s.links.Find(record.Rack); l == nil {
			s.advertiseRemoval(now, *record)
		} else {
			s.links.SupersedeAttachment(now, l, record)
		}
	}
}
