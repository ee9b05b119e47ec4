package edge

import (
	"cmp"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

const (
	testVNI                          fabric.VNI    = 100
	localRack, remoteRack, otherRack fabric.RackID = 1, 2, 3
	localMAC, remoteMAC              fabric.MAC    = 0x0200_0000_0001, 0x0200_0000_0002
	settleTime                                     = 100 * time.Millisecond
)

var (
	reflectorPeer = peeringtest.NewIdentity(1)
	self          = peeringtest.NewIdentity(2)
	remoteSwitch  = peeringtest.NewIdentity(3)
	rackHost      = peeringtest.NewIdentity(4)
	stranger      = peeringtest.NewIdentity(5)
	standbyPeer   = peeringtest.NewIdentity(6)

	localAddress     = fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: localMAC}, Rack: localRack, Sequence: 1, IP: 1}
	remoteAddress    = fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: remoteMAC}, Rack: remoteRack, Sequence: 1, IP: 2}
	remoteAttachment = fabric.Attachment{Rack: remoteRack, Switch: remoteSwitch.RouterID, Sequence: 1, Endpoint: remoteSwitch.Address, State: fabric.LinkUp}
)

// fixture is a switch with one reflector, and one link whose far end runs BFD.
type fixture struct {
	*peeringtest.Harness
	edge      *Switch
	reflector *peeringtest.Peer
	rackBFD   bfd.Session
	// control and epoch are from the last BFD packet and the last token that the rack has received.
	control bfd.Packet
	epoch   uint32
	// isRackSilent drops the rack's acknowledgements, but not its BFD packets.
	isRackSilent bool
	// isRackAnnouncing withholds the rack's end marker.
	isRackAnnouncing bool
	// dropsPathRequests leaves those unanswered.
	dropsPathRequests bool
	// output holds the tenant frames and acks that the switch has sent.
	output []peeringtest.Datagram
	// idleDuration is what the rack reports for each VM. Zero means AddressTimeout.
	idleDuration time.Duration
	// locationEpochEnd and isAbsent are the other fields of that report.
	locationEpochEnd fabric.Timestamp
	isAbsent         bool
}

// newUnconnectedFixture returns a switch that has dialed its reflector.
func newUnconnectedFixture() *fixture { return newConfiguredFixture(func(*config.Switch) {}) }

// newConfiguredFixture is newUnconnectedFixture with the settings that configure leaves.
func newConfiguredFixture(configure func(*config.Switch)) *fixture {
	settings := config.Switch{
		Process: config.Process{Listen: self.Address}, Router: config.Router{RouterID: self.RouterID, ASN: peeringtest.ASN},
		Reflectors: []config.Peer{reflectorPeer}, Links: []config.Link{{Rack: localRack, Address: rackHost.Address}},
	}
	configure(&settings)
	settings.ApplyDefaults()
	harness, environment := peeringtest.NewHarness()
	f := &fixture{Harness: harness, edge: New(settings, environment), rackBFD: bfd.NewSession(bfd.MakeRackDiscriminator(localRack, 0), settings.BFDInterval)}
	f.Machine, f.BeforeStep = f.edge, f.answerDatagrams
	f.RunFor(settleTime)
	return f
}

// newFixture returns a serving switch that holds localAddress and has been sent messages.
func newFixture(tb testing.TB, messages ...wire.Message) *fixture {
	tb.Helper()
	f := newUnconnectedFixture()
	f.connectReflector()
	if f.RunFor(time.Second); !f.edge.GetStatus(f.Now).IsSettled {
		tb.Fatalf("the switch is not settled: %+v", f.edge.GetStatus(f.Now))
	}
	f.send(messages...)
	return f
}

// connectReflector accepts the switch's Dial, and serves localAddress.
func (f *fixture) connectReflector() {
	f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
	answerSubscriptions(f.reflector)
	f.reflector.Send(&wire.Addresses{Records: []fabric.Address{localAddress}})
	f.send(newServingStatus(reflectorPeer), &wire.Readiness{IsComplete: true, HighestVNI: fabric.MaxVNI})
}

// addReflector configures and connects a second reflector, which has sent only its Introduction.
func (f *fixture) addReflector(t *testing.T) *peeringtest.Peer {
	t.Helper()
	settings := f.edge.device.Config
	settings.Reflectors = []config.Peer{reflectorPeer, standbyPeer}
	if err := f.edge.Reconfigure(f.Now, settings); err != nil {
		t.Fatal(err)
	}
	f.RunFor(settleTime)
	return f.Connect(standbyPeer, wire.RoleReflector)
}

func newServingStatus(component ...config.Peer) *wire.Status {
	status := &wire.Status{IsServing: true, HasView: true, IsMeshComplete: true}
	for _, reflector := range component {
		status.Component = append(status.Component, reflector.RouterID)
	}
	return status
}

// newAnswerEnd ends the answer to a request for vni. Its digest is that of an empty table.
func newAnswerEnd(vni fabric.VNI) *wire.SegmentsComplete {
	return &wire.SegmentsComplete{Segments: []wire.SegmentDigest{{VNI: vni}}}
}

func answerSubscriptions(reflector *peeringtest.Peer) {
	reflector.OnMessage = func(message wire.Message) {
		if request, isSubscribe := message.(*wire.Subscribe); isSubscribe {
			for _, subscription := range request.Subscriptions {
				reflector.Send(newAnswerEnd(subscription.VNI))
			}
		}
	}
}

func newConvergedFixture(tb testing.TB) *fixture {
	tb.Helper()
	return newFixture(tb, listRemoteRoutes()...)
}

// listRemoteRoutes returns the three records that a path to remoteMAC depends on.
func listRemoteRoutes() []wire.Message {
	return []wire.Message{
		&wire.Addresses{Records: []fabric.Address{remoteAddress}},
		&wire.Attachments{Records: []fabric.Attachment{remoteAttachment}},
		&wire.Reachability{Added: []fabric.RouterID{remoteSwitch.RouterID}},
	}
}

func (f *fixture) send(messages ...wire.Message) {
	for _, message := range messages {
		f.reflector.Send(message)
		f.RunFor(settleTime)
	}
}

// answerDatagrams plays the rack's BFD and the remote switch's echoes.
func (f *fixture) answerDatagrams() {
	datagrams := f.Datagrams
	f.Datagrams = nil
	for _, datagram := range datagrams {
		var control bfd.Packet
		var sent packet.Packet
		switch {
		case datagram.To == rackHost.Address && bfd.Decode(datagram.Payload, &control) == nil:
			f.control = control
			f.rackBFD.Receive(f.Now, &control)
		case datagram.To.Port == fabric.VXLANPort:
			f.output = append(f.output, datagram)
		case packet.Decode(datagram.Payload, &sent) != nil:
		case sent.Kind == packet.KindPathRequest && f.dropsPathRequests:
		case sent.Kind == packet.KindPathRequest && datagram.To == rackHost.Address:
			sent.Kind, f.epoch = packet.KindPathReply, sent.LastSeen.Epoch
			if !f.isRackAnnouncing {
				sent.RelayedAt = 0
			}
			f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, packet.Append(nil, &sent))
		case sent.Kind == packet.KindFloodLease:
			if f.rackBFD.GetRemoteDiagnostic() == bfd.NoDiagnostic {
				f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, datagram.Payload)
			}
		case sent.Kind == packet.KindIdleQuery:
			sent.IdleQuery.Duration, sent.IdleQuery.IsConfirmed = cmp.Or(f.idleDuration, f.edge.device.Config.AddressTimeout), true
			sent.IdleQuery.LocationEpochEnd, sent.IdleQuery.IsAbsent = f.locationEpochEnd, f.isAbsent
			f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, packet.Append(nil, &sent))
		case sent.Kind != packet.KindEchoRequest && sent.Kind != packet.KindHoldover && sent.Kind != packet.KindLinkProbe:
			f.output = append(f.output, datagram)
		}
		if sent.Stamp != 0 && sent.Kind != packet.KindLinkAck && !f.isRackSilent {
			f.edge.HandleDatagram(f.Now, node.LivenessChannel, rackHost.Address, packet.Append(nil, &packet.Packet{Kind: packet.KindLinkAck, Rack: sent.Rack, Stamp: sent.Stamp}))
		}
		if sent.EchoToken != 0 && sent.Kind != packet.KindEchoReply && datagram.To == remoteSwitch.Address {
			reply := packet.Packet{Kind: packet.KindEchoReply, Sender: remoteSwitch.RouterID, EchoToken: sent.EchoToken}
			f.edge.HandleDatagram(f.Now, node.LivenessChannel, remoteSwitch.Address, packet.Append(nil, &reply))
		}
	}
	f.edge.HandleDatagram(f.Now, node.LivenessChannel, rackHost.Address, f.rackBFD.AppendPacket(f.Now, nil))
}

// injectDatagram returns the destinations of the resulting output.
func (f *fixture) injectDatagram(channel node.Channel, from fabric.Endpoint, payload []byte) (destinations []fabric.Endpoint) {
	f.output = nil
	f.edge.HandleDatagram(f.Now, channel, from, payload)
	f.RunFor(settleTime)
	for _, datagram := range f.output {
		destinations = append(destinations, datagram.To)
	}
	return destinations
}

func newFrame(source, destination fabric.MAC) []byte {
	return packet.AppendUDP(nil, &packet.UDP{SourceMAC: source, DestinationMAC: destination, SourceIP: 1, DestinationIP: 2})
}

func encodeLinkFrame(rack fabric.RackID, frame []byte) []byte {
	return packet.Append(nil, &packet.Packet{Kind: packet.KindLinkFrame, Rack: rack, VNI: testVNI, Frame: frame})
}

func encodeUnicast(sender fabric.RouterID, sourceRack, rack fabric.RackID, isRedirected bool) []byte {
	return packet.Append(nil, &packet.Packet{
		Kind: packet.KindUnicast, VNI: testVNI, Sender: sender, Ingress: sender, SourceRack: sourceRack, Rack: rack,
		Sequence: 1, IsRedirected: isRedirected, Frame: newFrame(remoteMAC, localMAC),
	})
}

// announceRoute passes the rack's announcement of a managed VM to the switch, which does not advance.
func (f *fixture) announceRoute(route *fabric.Address) {
	p := packet.Packet{Kind: packet.KindAnnouncements, Rack: route.Rack, Announcements: []packet.Announcement{{Key: route.Key, Sequence: route.Sequence, IP: route.IP}}}
	f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, packet.Append(nil, &p))
}
