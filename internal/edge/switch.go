// Package edge is the state machine of an edge switch. Its components are in the subpackages, each of which imports
// only those before it: device, links, paths, tenants, forwarding, feeds, learning, irb. This package routes events to them.
package edge

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/edge/feeds"
	"bilvane.example/evpn/internal/edge/forwarding"
	"bilvane.example/evpn/internal/edge/irb"
	"bilvane.example/evpn/internal/edge/learning"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/peering"
	"bilvane.example/evpn/internal/replication/replica"
)

// Switch implements node.Machine and node.TableReader. Its components point to each other, so it must not be copied.
type Switch struct {
	device        device.Device
	links         links.Set
	paths         paths.Selector
	tenants       tenants.Set
	forwarder     forwarding.Forwarder
	feeds         feeds.Set
	learner       learning.Learner
	neighborCache learning.NeighborCache
	router        irb.Router
	handshakes    paths.StartHandshakes
	// SizeProber serves operators.
	SizeProber SizeProber
	// client runs the replication protocol for the feeds and the tenant segments.
	client      *replica.Client
	awaitingIPs ipQueue
	// received is reused for the packet being handled.
	received packet.Packet
	// joinedRecords is reused for one bucket of a table.
	joinedRecords []fabric.Address
	loggedKeys    loggedKeys
}

// New returns a switch without a table.
func New(settings config.Switch, environment node.Environment) *Switch {
	s := &Switch{device: device.Make(settings, environment)}
	d := &s.device
	s.links = links.MakeSet(d, environment.WallClock, &s.paths, s.learner.ResumeTasks)
	paths.InitSelector(&s.paths, d, &s.links, s.learner.RestartExpiry)
	s.client = replica.NewClient(replica.ClientConfig{
		Racks: s.links.GetRacks(), ImportsAll: settings.Import == config.ImportAll, Seed: environment.Seed, Parameters: d.Parameters,
		Policy: getLookupPolicy(&settings), Partial: partialHost{s},
	}, replicaHost{s})
	s.SizeProber = SizeProber{device: d, links: &s.links, paths: &s.paths}
	s.tenants = tenants.MakeSet(d, &s.links, &s.paths, s.client)
	forwarding.InitForwarder(&s.forwarder, d, &s.links, &s.paths, &s.tenants, environment.Seed^uint64(environment.WallClock), s.neighborCache.SnoopThirdParty)
	feeds.InitSet(&s.feeds, d, environment, feeds.Consumers{Links: &s.links, Paths: &s.paths, Tenants: &s.tenants, Client: s.client, Origin: &s.learner})
	learning.InitLearner(&s.learner, d, &s.links, &s.paths, &s.tenants, &s.feeds, &s.neighborCache)
	s.neighborCache = learning.MakeProber(&s.learner, &s.forwarder)
	s.router = irb.MakeRouter(d, irb.Components{
		Links: &s.links, Paths: &s.paths, Tenants: &s.tenants, Forwarder: &s.forwarder,
		VerifyDestination: s.neighborCache.VerifyDestination, SendRecords: s.feeds.SendNetworkRecords, SendDefinition: s.feeds.SendDefinition,
	})
	s.forwarder.SetRoutedVXLANHandler(s.router.RouteVXLAN)
	for _, configured := range settings.Links {
		s.addLink(environment.Now, configured, false)
	}
	s.feeds.Reconfigure(environment.Now)
	return s
}

// HandleDatagram implements node.Machine.
func (s *Switch) HandleDatagram(now fabric.Instant, channel node.Channel, from fabric.Endpoint, payload []byte) {
	var control bfd.Packet
	if channel == node.LivenessChannel && bfd.Decode(payload, &control) == nil {
		s.receiveBFD(now, from, &control, payload)
		return
	}
	if channel == node.LivenessChannel && peering.IsContactDatagram(payload) {
		s.feeds.ReceiveContact(from, payload)
		return
	}
	if channel == node.VXLANChannel {
		s.forwarder.ReceiveVXLAN(now, from, payload)
		return
	}
	p := &s.received
	if packet.Decode(payload, p) != nil {
		if !s.SizeProber.receiveDatagram(from, payload) {
			s.device.Drops[node.DropMalformed]++
		}
		return
	}
	if !isFromLink(p) {
		s.receiveFromTunnel(now, from, p)
		return
	}
	if channel == node.DataChannel && s.device.Arrivals != nil {
		s.device.InputDelay = max(0, now.Sub(s.device.Arrivals.GetArrivalTime()))
	}
	s.receiveFromLink(now, from, p)
	s.device.InputDelay = 0
}

func isFromLink(p *packet.Packet) bool {
	switch p.Kind {
	case packet.KindLinkFrame, packet.KindLinkProbe, packet.KindLinkAck, packet.KindAnnouncements, packet.KindHoldover, packet.KindFloodLease,
		packet.KindIdleQuery, packet.KindMigration, packet.KindRouting:
		return true
	default:
		return (p.Kind == packet.KindPathReply || p.Kind == packet.KindNack || p.Kind == packet.KindSettings) && p.Sender == 0
	}
}

func (s *Switch) receiveBFD(now fabric.Instant, from fabric.Endpoint, control *bfd.Packet, datagram []byte) {
	if s.feeds.ReceiveBFD(now, from, control, datagram) {
		return
	}
	if l := s.links.Find(control.MyDiscriminator.GetRack()); l == nil || l.Address != from {
		s.device.Drops[node.DropUnknownSource]++
	} else {
		s.links.ReceiveBFD(now, l, control)
	}
}

func (s *Switch) receiveFromLink(now fabric.Instant, from fabric.Endpoint, p *packet.Packet) {
	l := s.links.Find(p.Rack)
	if l == nil || l.Address != from {
		s.device.Drops[node.DropUnknownSource]++
		return
	}
	switch {
	case s.links.ReceiveControl(now, l, p):
	case p.Kind == packet.KindRouting:
		s.router.ReceiveReport(now, l, p)
	case !s.device.AreLinksEnabled, !s.device.IsLearning && p.Kind != packet.KindLinkFrame:
		s.device.Drops[node.DropNoTable]++
	case p.Kind == packet.KindIdleQuery:
		s.learner.ReceiveIdleReply(now, l, p)
	case p.Kind == packet.KindMigration:
		s.forwarder.ReceiveMigration(now, l, p)
	case p.Kind == packet.KindSettings:
		s.forwarder.ReceiveLinkSettings(now, l, p)
	case p.Kind == packet.KindNack:
		s.forwarder.RouteNack(now, p.Sender, p.CopyID, p.Target, p.ExcludedRack)
	case p.Kind == packet.KindAnnouncements:
		s.learner.ReceiveAnnouncements(now, l, p)
	case s.forwarder.IsOversize(p.Frame):
		s.forwarder.RejectLinkFrame(now, l, p)
	case s.links.AdmitSegment(now, l, p.VNI):
		s.receiveFrame(now, l, p)
	default:
		s.tenants.ReportFrameRefusal(l, p)
	}
}

func (s *Switch) receiveFromTunnel(now fabric.Instant, from fabric.Endpoint, p *packet.Packet) {
	sender := s.paths.FindRemote(p.Sender)
	if sender == nil && p.Kind == packet.KindEchoReply && s.feeds.ReceiveEchoReply(now, from, p.EchoToken) {
		return
	}
	if sender == nil && s.paths.RelayGatewayRequest(from, p) {
		return
	}
	// A retired switch that starts with old files may forward for the former tenant of a VNI.
	if sender == nil || sender.Endpoint != from || from.IsThirdParty() || len(p.Frame) > 0 && !sender.HasLinks() {
		s.device.Drops[node.DropUnknownSource]++
		return
	}
	if p.Kind == packet.KindEchoReply {
		s.paths.ReceiveEchoReply(now, sender, p.EchoToken)
		return
	}
	if p.EchoToken != 0 {
		s.device.SendPacket(node.LivenessChannel, from, &packet.Packet{Kind: packet.KindEchoReply, Sender: s.device.Config.RouterID, EchoToken: p.EchoToken})
	}
	if s.forwarder.IsOversize(p.Frame) {
		s.forwarder.RejectTunnelFrame(now, p)
		return
	}
	switch p.Kind {
	case packet.KindUnicast:
		if s.router.AdmitTunneledFrame(now, p) && s.forwarder.ResolveUnicast(now, sender, p) && !s.neighborCache.ReceiveVerificationRequest(now, p) {
			s.forwarder.ForwardUnicast(now, p, now)
		}
	case packet.KindBroadcast:
		s.forwarder.ReceiveBroadcast(now, sender, p)
	case packet.KindNack:
		if p.CopyID.Switch == s.device.Config.RouterID {
			s.forwarder.RouteNack(now, p.Sender, p.CopyID, p.Target, p.ExcludedRack)
		}
	case packet.KindSettings:
		s.forwarder.DeliverSettings(p)
	case packet.KindRouteRelay:
		s.learner.Siblings.ReceiveRelayedRoutes(now, sender, p)
	case packet.KindProbeRelay:
		if packet.IsSearchMAC(packet.GetDestination(p.Frame)) {
			s.router.ReceiveSearchAnswer(now, p)
		} else if l := s.links.Find(p.Rack); l != nil && s.paths.FindRack(l.Rack).HasMember(sender) && s.links.AdmitSegment(now, l, p.VNI) {
			s.receiveRelayedFrame(now, l, p)
		}
	default:
		s.paths.ReceiveControl(now, sender, p)
	}
}

// Advance implements node.Machine. BFD wakes the switch once per interval, so timers that tolerate
// that much delay report no deadline of their own.
func (s *Switch) Advance(now fabric.Instant) fabric.Instant {
	s.device.SampleOverload(now)
	gracePeriod := s.device.Stall.Measure(now, s.device.Config.BFDInterval)
	isInPhase := s.links.Expire(now, gracePeriod)
	deadline := min(now.Add(s.device.Config.BFDInterval), s.feeds.RunTimers(now, gracePeriod, isInPhase))
	deadline = min(deadline, s.paths.AdvanceRemovals(now, gracePeriod))
	s.feeds.AdvanceRacks()
	s.feeds.AdvanceReplica(now)
	s.feeds.LogExpiryMarks()
	s.handshakes.Advance(now, &s.paths)
	deadline = min(deadline, s.router.Advance(now))
	s.releaseAwaitingFrames(now)
	deadline = min(deadline, s.tenants.AdvanceScans(now, s.logInstalledRecords))
	s.forwarder.ReleaseHeld(now)
	s.forwarder.ExpireMigrations(now)
	deadline = min(deadline, s.paths.AdvanceEchoes(now, gracePeriod), s.forwarder.ContinueFloods(now), s.paths.AdvanceSearches(now))
	changed, linkDeadline := s.links.Signal(now, gracePeriod)
	s.feeds.AdvertiseAttachments(changed)
	deadline = min(deadline, linkDeadline, s.links.RequestFloodLeases(now))
	deadline = min(deadline, s.learner.Advance(now))
	if s.tenants.LeaveIdle(now) {
		s.forwarder.ClearFlows()
		s.router.ClearFlows()
	}
	s.feeds.FlushAdvertisements(now)
	s.learner.ReleaseReturnedRoutes(now)
	s.learner.Siblings.RelayRoutes(now)
	return s.device.Stall.RecordDeadline(now, min(deadline, s.feeds.Flush(now)))
}

// PrefetchDatagrams implements node.DatagramPrefetcher.
func (s *Switch) PrefetchDatagrams(now fabric.Instant, channel node.Channel, payloads [][]byte) {
	s.forwarder.PrefetchDatagrams(now, channel, payloads)
	if channel == node.DataChannel {
		s.router.PrefetchFlows(payloads)
	}
}

// HandleConnect implements node.Machine.
func (s *Switch) HandleConnect(now fabric.Instant, connection node.ConnectionID, _ fabric.Endpoint) {
	s.feeds.HandleConnect(now, connection)
}

// HandleStream implements node.Machine.
func (s *Switch) HandleStream(now fabric.Instant, connection node.ConnectionID, data []byte) {
	s.feeds.HandleStream(now, connection, data)
}

// HandleDisconnect implements node.Machine.
func (s *Switch) HandleDisconnect(now fabric.Instant, connection node.ConnectionID) {
	s.feeds.HandleDisconnect(now, connection)
}
