// Package edge is the state machine of an edge switch: it learns its racks' addresses, keeps the
// tables that reflectors feed it, and forwards frames between rack links and tunnels.
package edge

import (
	"errors"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/clock"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/edge/forwarding"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/peering"
	"bilvane.example/evpn/internal/replica"
	"bilvane.example/evpn/internal/session"
)

var errConnectionLost = errors.New("connection lost")

// Switch implements node.Machine and node.TableReader.
type Switch struct {
	device        device.Device
	authenticator node.Authenticator
	seed          uint64
	estimate      clock.Estimate
	buffers       session.Buffers

	// leaseEpoch counts the ends of device.Service.IsOnline.
	leaseEpoch uint32
	// staticCheckAt is when the addresses of static tenant segments are next checked.
	staticCheckAt fabric.Instant

	links   links.Set
	feeds   []*feed
	tenants tenants.Set
	client  *replica.Client
	paths   paths.Selector
	// viewMask has the bits of the feeds whose reachable sets count.
	viewMask   uint64
	learner    learner
	advertiser advertiser
	// unrelayed holds the latest routes of unmanaged VMs that a reflector has returned.
	unrelayed []fabric.Address
	prober    prober
	aging     aging
	forwarder forwarding.Forwarder
	frozen    map[localKey]frozenAddress

	// Reused for the packet being handled and the datagram being sent.
	received packet.Packet
	frame    []byte
}

// New returns a switch without a table.
func New(settings config.Switch, environment node.Environment) *Switch {
	s := &Switch{
		device:        device.Make(settings, environment),
		authenticator: environment.Authenticator,
		seed:          environment.Seed,
		learner:       learner{tasks: map[localKey]*task{}, conflicts: map[localKey]conflict{}},
	}
	s.links = links.MakeSet(&s.device, environment.WallClock, &s.paths, s.resumeTasks)
	s.paths = paths.MakeSelector(&s.device, &s.links, s.observeAttachment)
	s.client = replica.NewClient(replica.ClientConfig{
		Racks: s.links.GetRacks(), ImportsAll: settings.Import == config.ImportAll, Seed: environment.Seed, Parameters: s.device.Parameters,
	}, replicaHost{s})
	s.tenants = tenants.MakeSet(&s.device, &s.links, &s.paths, s.client)
	s.forwarder = forwarding.MakeForwarder(&s.device, &s.links, &s.paths, &s.tenants, environment.Seed^uint64(environment.WallClock), s.snoopThirdParty)
	for _, configured := range settings.Links {
		s.addLink(environment.Now, configured, false)
	}
	s.replaceFeeds(environment.Now)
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
		s.receiveContact(from, payload)
		return
	}
	if channel == node.VXLANChannel {
		s.forwarder.ReceiveVXLAN(now, from, payload)
		return
	}
	p := &s.received
	if packet.Decode(payload, p) != nil {
		s.device.Drops[node.DropMalformed]++
		return
	}
	if isFromLink(p) {
		s.receiveFromLink(now, from, p)
	} else {
		s.receiveFromTunnel(now, from, p)
	}
}

func isFromLink(p *packet.Packet) bool {
	switch p.Kind {
	case packet.KindLinkFrame, packet.KindLinkProbe, packet.KindLinkAck, packet.KindAnnouncements, packet.KindHoldover, packet.KindFloodLease,
		packet.KindSilence, packet.KindMigration:
		return true
	default:
		return (p.Kind == packet.KindPathReply || p.Kind == packet.KindNack) && p.Sender == 0
	}
}

func (s *Switch) receiveContact(from fabric.Endpoint, payload []byte) {
	for _, f := range s.feeds {
		if f.Address == from {
			f.contact.Receive(s.device.Network, from, payload, f.dialer.IsRefused())
			return
		}
	}
	s.device.Drops[node.DropUnknownSource]++
}

func (s *Switch) receiveBFD(now fabric.Instant, from fabric.Endpoint, control *bfd.Packet, datagram []byte) {
	for _, f := range s.feeds {
		if f.Address == from {
			if f.connection != nil && f.connection.IsStarted() {
				s.updateOnline(now)
				f.connection.ReceiveBFD(now, control, datagram)
				s.updateSuspension(now, f)
			}
			return
		}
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
	case !s.device.HasTable:
		s.device.Drops[node.DropNoTable]++
	case p.Kind == packet.KindSilence:
		s.receiveSilence(now, l, p)
	case p.Kind == packet.KindMigration:
		s.forwarder.ReceiveMigration(now, l, p)
	case p.Kind == packet.KindNack:
		s.forwarder.RouteNack(now, p.CopyID, p.Target, p.ExcludedRack)
	case p.Kind == packet.KindAnnouncements:
		s.receiveAnnouncements(now, l, p)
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
	if sender == nil && p.Kind == packet.KindEchoReply {
		for _, f := range s.feeds {
			if f.Address == from {
				f.dialer.ReceiveEchoReply(now, p.EchoToken)
				return
			}
		}
	}
	if sender == nil || sender.Endpoint != from || from.IsThirdParty() {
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
		if s.forwarder.ResolveUnicast(now, sender, p) && !s.receiveVerificationRequest(now, p) {
			s.forwarder.ForwardUnicast(now, p, now)
		}
	case packet.KindBroadcast:
		s.forwarder.ReceiveBroadcast(now, sender, p)
	case packet.KindNack:
		if p.CopyID.Switch == s.device.Config.RouterID {
			s.forwarder.RouteNack(now, p.CopyID, p.Target, p.ExcludedRack)
		}
	case packet.KindRouteRelay:
		s.receiveRelayedRoutes(now, sender, p)
	case packet.KindProbeRelay:
		if l := s.links.Find(p.Rack); l != nil && s.paths.FindRack(l.Rack).HasMember(sender) && s.links.AdmitSegment(now, l, p.VNI) {
			s.receiveRelayedFrame(now, l, p)
		}
	default:
		s.paths.ReceiveControl(now, sender, p)
	}
}

// HandleConnect implements node.Machine.
func (s *Switch) HandleConnect(now fabric.Instant, connection node.ConnectionID, _ fabric.Endpoint) {
	for _, f := range s.feeds {
		if f.dialer.Finish(now, connection) {
			s.openFeed(now, f, connection)
			return
		}
	}
	s.device.Network.Close(connection)
}

// HandleStream implements node.Machine.
func (s *Switch) HandleStream(now fabric.Instant, connection node.ConnectionID, data []byte) {
	for _, f := range s.feeds {
		if f.connection != nil && f.connection.Connection == connection {
			s.receiveStream(now, f, data)
		}
	}
}

// HandleDisconnect implements node.Machine.
func (s *Switch) HandleDisconnect(now fabric.Instant, connection node.ConnectionID) {
	for _, f := range s.feeds {
		if f.dialer.Finish(now, connection) {
			f.dialer.RecordOutcome(true)
		} else if f.connection != nil && f.connection.Connection == connection {
			s.closeFeed(now, f, errConnectionLost)
		}
	}
}

// Advance implements node.Machine. BFD wakes the switch once per interval, so timers that tolerate
// that much delay report no deadline of their own.
func (s *Switch) Advance(now fabric.Instant) fabric.Instant {
	s.device.SampleOverload(now)
	allowance := s.device.Stall.Measure(now, s.device.Config.BFDInterval)
	isInPhase := s.links.Expire(now, allowance)
	deadline := min(now.Add(s.device.Config.BFDInterval), s.runFeedTimers(now, allowance, isInPhase))
	deadline = min(deadline, s.paths.AdvanceRemovals(now, allowance))
	s.advanceRacks()
	s.advanceReplica(now)
	s.paths.ExpireSearches(now)
	s.forwarder.ReleaseHeld(now)
	s.forwarder.ExpireMigrations(now)
	deadline = min(deadline, s.paths.AdvanceEchoes(now, allowance), s.forwarder.ContinueFloods(now))
	changed, linkDeadline := s.links.Signal(now, allowance)
	s.advertiseAttachments(changed)
	deadline = min(deadline, linkDeadline, s.links.RequestFloodLeases(now))
	s.advanceAging(now)
	deadline = min(deadline, s.runTasks(now))
	s.advanceBindings(now)
	s.advertiseStaticSegments(now)
	if s.tenants.LeaveIdle(now) {
		s.forwarder.ClearFlows()
	}
	s.flushAdvertisements(now)
	s.relayRoutes(now)
	// The tasks may have joined tenant segments.
	s.client.Advance(now)
	for _, f := range s.feeds {
		s.flushFeed(now, f)
		deadline = min(deadline, s.answerRequests(now, f))
	}
	return s.device.Stall.RecordDeadline(now, deadline)
}

// PrefetchDatagrams implements node.DatagramPrefetcher.
func (s *Switch) PrefetchDatagrams(now fabric.Instant, channel node.Channel, payloads [][]byte) {
	s.forwarder.PrefetchDatagrams(now, channel, payloads)
}
