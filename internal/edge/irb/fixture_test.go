package irb

import (
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/edge/forwarding"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
	"bilvane.example/evpn/internal/replication/replica"
)

const (
	red, blue             vrf.NetworkID = 1, 2
	localRack, remoteRack fabric.RackID = 1, 2
	senderMAC, hostMAC    fabric.MAC    = 0x0200_0000_0001, 0x0200_0000_0002
	// The third-party switches are firstVTEP and the two IDs after it.
	firstVTEP fabric.RouterID = 0x0b000001
)

var rackProcess, remoteSwitch = peeringtest.NewIdentity(3), peeringtest.NewIdentity(4)

// Each network has the subnets 0 and 1, with 10.0.index.1/24 and fd00:index::1/64.
func getSubnetVNI(id vrf.NetworkID, index int) fabric.VNI { return fabric.VNI(100*int(id) + index) }
func getL3VNI(id vrf.NetworkID) fabric.VNI                { return fabric.VNI(9000 + id) }

type datagram struct {
	channel node.Channel
	to      fabric.Endpoint
	payload []byte
}

// recordingNetwork holds the datagrams that have been sent.
type recordingNetwork struct {
	node.Network
	datagrams []datagram
}

func (*recordingNetwork) GetSendBuffer() []byte { return nil }

func (network *recordingNetwork) Send(channel node.Channel, to fabric.Endpoint, payload []byte) {
	network.datagrams = append(network.datagrams, datagram{channel, to, slices.Clone(payload)})
}

// fixture is the router of an online switch with real components, whose tables the test writes.
type fixture struct {
	Router
	t        *testing.T
	now      fabric.Instant
	output   *recordingNetwork
	link     *links.Link
	sequence fabric.Sequence
}

// newFixture has senderMAC in subnet 0 of both networks, in localRack.
func newFixture(t *testing.T, id fabric.RouterID) *fixture {
	_, environment := peeringtest.NewHarness()
	f := &fixture{t: t, now: environment.Now, output: &recordingNetwork{}}
	environment.Network = f.output
	settings := config.Switch{Router: config.Router{RouterID: id}, HasVXLAN: true}
	settings.ApplyDefaults()
	d, selector, forwarder := new(device.Make(settings, environment)), &paths.Selector{}, &forwarding.Forwarder{}
	d.HasTable, d.IsLearning, d.IsOnline = true, true, true
	localLinks := new(links.MakeSet(d, environment.WallClock, selector, nil))
	paths.InitSelector(selector, d, localLinks, func(fabric.RackID) {})
	imported := new(tenants.MakeSet(d, localLinks, selector, f.newCompleteClient(d)))
	forwarding.InitForwarder(forwarder, d, localLinks, selector, imported, 1, nil)
	f.Router = MakeRouter(d, Components{Links: localLinks, Paths: selector, Tenants: imported, Forwarder: forwarder})
	f.link = localLinks.Add(f.now, config.Link{Rack: localRack, Address: rackProcess.Address}, 1, false)
	selector.AttachLink(f.now, f.link)
	selector.ApplyAttachment(f.now, &fabric.Attachment{Rack: remoteRack, Switch: remoteSwitch.RouterID, Sequence: 1, Endpoint: remoteSwitch.Address, State: fabric.LinkUp})
	for vtep := firstVTEP; vtep < firstVTEP+3; vtep++ {
		selector.ApplyAttachment(f.now, &fabric.Attachment{Rack: fabric.RackID(900 + vtep - firstVTEP), Switch: vtep, Sequence: 1, Endpoint: fabric.NewThirdPartyEndpoint(vtep), State: fabric.LinkUp})
	}
	f.setReachableVTEPs(firstVTEP, firstVTEP+1, firstVTEP+2)
	for _, network := range []vrf.NetworkID{red, blue} {
		f.writeRecord(vrf.GetNetworkKey(network), &vrf.Network{Name: fmt.Sprint("n", network), VNI: getL3VNI(network)})
		for index := range 2 {
			gateways := []netip.Prefix{netip.MustParsePrefix(fmt.Sprintf("10.0.%d.1/24", index)), netip.MustParsePrefix(fmt.Sprintf("fd00:%d::1/64", index))}
			f.writeRecord(vrf.GetSubnetKey(network, getSubnetVNI(network, index)), &vrf.Subnet{Gateways: gateways})
		}
		f.writeHost(getSubnetVNI(network, 0), senderMAC, localRack)
	}
	return f
}

// emptyReplica is the host and the transport of a replica without imports.
type emptyReplica struct{ replica.ClientHost }

func (emptyReplica) ListImports() iter.Seq[*replica.Import] {
	return slices.Values([]*replica.Import{})
}
func (emptyReplica) Send(wire.Message) {}

// newCompleteClient has imported the whole table of an empty reflector, so each join is complete at once.
func (f *fixture) newCompleteClient(d *device.Device) *replica.Client {
	client := replica.NewClient(replica.ClientConfig{ImportsAll: true, Parameters: d.Parameters}, emptyReplica{})
	feed := client.AddFeed(f.now, 9)
	feed.OpenSession(f.now, emptyReplica{})
	for _, message := range []wire.Message{&wire.Introduction{Incarnation: 1}, &wire.Readiness{IsComplete: true}} {
		if _, err := feed.HandleMessage(f.now, message); err != nil {
			f.t.Fatal(err)
		}
	}
	if !client.IsComplete() {
		f.t.Fatal("the client is incomplete after the reflector's Readiness")
	}
	return client
}

func (f *fixture) setReachableVTEPs(vteps ...fabric.RouterID) {
	f.Paths.SetView(f.now, slices.Sorted(slices.Values(append([]fabric.RouterID{remoteSwitch.RouterID}, vteps...))), true)
}

// writeRecord replaces the record of key. A nil value withdraws it.
func (f *fixture) writeRecord(key vrf.Key, value vrf.Value) {
	f.sequence++
	f.Networks.Merge(&vrf.Record{Key: key, Sequence: f.sequence, Value: value})
}

// writeHost puts mac into rack, and binds each of ips to it.
func (f *fixture) writeHost(vni fabric.VNI, mac fabric.MAC, rack fabric.RackID, ips ...string) {
	f.sequence++
	f.Tenants.Join(f.now, vni).Merge(&fabric.Address{Key: fabric.Key{VNI: vni, MAC: mac}, Rack: rack, Sequence: f.sequence})
	f.bindIPs(vni, mac, ips...)
}

func (f *fixture) bindIPs(vni fabric.VNI, mac fabric.MAC, ips ...string) {
	for _, ip := range ips {
		f.sequence++
		f.Tenants.Find(vni).MergeBinding(&fabric.Binding{BindingKey: fabric.BindingKey{VNI: vni, IP: parseIP(ip)}, Rack: remoteRack, MAC: mac, Sequence: f.sequence})
	}
}

func getRouteKey(slot int) vrf.Key {
	return vrf.Key{Kind: vrf.KindExternalRoute, Owner: 1, Index: uint32(slot)}
}

// writeDefaultRoute puts an IPv4 default route of network into slot.
func (f *fixture) writeDefaultRoute(slot int, network vrf.NetworkID, vtep fabric.RouterID, routerMAC fabric.MAC) {
	f.writeRecord(getRouteKey(slot), &vrf.ExternalRoute{VNI: getL3VNI(network), Prefix: netip.MustParsePrefix("0.0.0.0/0"), VTEP: vtep, RouterMAC: routerMAC})
}

// encodeUDP returns a frame of senderMAC to the gateway, of the family of its addresses.
func encodeUDP(source, destination string, payloadSize int) []byte {
	sourceIP, destinationIP, payload := parseIP(source), parseIP(destination), make([]byte, payloadSize)
	if sourceIP.ToIPv4() == 0 {
		return packet.AppendUDPv6(nil, &packet.UDPv6{SourceMAC: senderMAC, DestinationMAC: vrf.GatewayMAC, SourceIP: sourceIP, DestinationIP: destinationIP, Payload: payload})
	}
	return packet.AppendUDP(nil, &packet.UDP{SourceMAC: senderMAC, DestinationMAC: vrf.GatewayMAC, SourceIP: sourceIP.ToIPv4(), DestinationIP: destinationIP.ToIPv4(), Payload: payload})
}

// sentFrame is a frame that has left the switch, in any encapsulation.
type sentFrame struct {
	to    fabric.Endpoint
	vni   fabric.VNI
	frame []byte
}

// takeFrame empties the output, and returns its first frame. That is nil if there is none.
func (f *fixture) takeFrame() (sent sentFrame) {
	defer func() { f.output.datagrams = nil }()
	for _, next := range f.output.datagrams {
		var decoded packet.Packet
		if next.channel == node.VXLANChannel {
			vni, frame, _ := packet.DecodeVXLAN(next.payload)
			return sentFrame{next.to, vni, frame}
		}
		if packet.Decode(next.payload, &decoded) == nil && decoded.Frame != nil {
			return sentFrame{next.to, decoded.VNI, decoded.Frame}
		}
	}
	return sent
}

// sendFrame passes frame to the router as the switch does, from subnet 0 of network.
func (f *fixture) sendFrame(network vrf.NetworkID, frame []byte) {
	p := &packet.Packet{VNI: getSubnetVNI(network, 0), SourceRack: localRack, Frame: frame}
	if !f.RouteCached(f.now, p) {
		f.RouteFrame(f.now, f.link, p)
	}
}

// routePacket returns what a packet from subnet 0 of network to destination causes.
func (f *fixture) routePacket(network vrf.NetworkID, destination string) sentFrame {
	source := "10.0.0.5"
	if netip.MustParseAddr(destination).Is6() {
		source = "fd00::5"
	}
	f.sendFrame(network, encodeUDP(source, destination, 0))
	return f.takeFrame()
}

func (f *fixture) requireHost(destination string, expected fabric.MAC) {
	f.t.Helper()
	// The second packet uses the cached flow.
	for range 2 {
		if sent := f.routePacket(red, destination); sent.vni != getSubnetVNI(red, 1) || packet.GetDestination(sent.frame) != expected {
			f.t.Fatalf("the packet for %s is sent as %+v, expected the destination %v; drops: %v", destination, sent, expected, f.Drops)
		}
	}
}

func (f *fixture) runFor(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; {
		f.now = f.now.Add(10 * time.Millisecond)
		f.Advance(f.now)
	}
}

func parseIP(text string) fabric.IP { return netip.MustParseAddr(text).As16() }
