package edge

import (
	"errors"
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/paths"
)

// A reader may trace, so three guards keep a trace from having any effect. The forwarding code gets only what makeTracedPacket
// builds, stores it only in the scratch queues of Forwarder.RunTrace, and sends only through a traceNetwork.

// traceNetwork records the frames that the forwarding code sends. Only probes of paths leave, because the switch now awaits their replies.
type traceNetwork struct {
	node.Network
	paths *paths.Selector
	step  api.TraceStep
}

func (network *traceNetwork) Send(channel node.Channel, to fabric.Endpoint, payload []byte) {
	var p packet.Packet
	switch err := packet.Decode(payload, &p); {
	case channel == node.VXLANChannel:
		network.step.Tunneled = append(network.step.Tunneled, api.TracedCopy{To: fabric.RouterID(to.IP), Datagram: slices.Clone(payload), IsVXLAN: true})
	case err == nil && (p.Kind == packet.KindEchoRequest || p.Kind == packet.KindLinkProbe || p.Kind == packet.KindPathRequest):
		network.Network.Send(channel, to, payload)
	case err != nil || !p.Kind.HasFrame():
	case p.Kind == packet.KindLinkFrame:
		network.step.Delivered = append(network.step.Delivered, p.Rack)
		network.step.Receiver = fabric.Key{VNI: p.VNI, MAC: packet.GetDestination(p.Frame)}
		if p.Stamp != 0 {
			network.Network.Send(channel, to, packet.Append(nil, &packet.Packet{Kind: packet.KindLinkProbe, Rack: p.Rack, Stamp: p.Stamp}))
		}
	default:
		traced := api.TracedCopy{Racks: p.Racks, Datagram: slices.Clone(payload)}
		if p.Kind == packet.KindUnicast {
			traced.Racks = []fabric.RackID{p.Rack}
		}
		traced.To = network.paths.FindRouterID(to)
		network.step.Tunneled = append(network.step.Tunneled, traced)
		if p.EchoToken != 0 {
			network.Network.Send(channel, to, packet.Append(nil, &packet.Packet{Kind: packet.KindEchoRequest, Sender: p.Sender, EchoToken: p.EchoToken}))
		}
	}
}

// makeTracedPacket returns the fields of datagram that select a path. Its frame must be a guest's UDP datagram, so no other protocol handles it.
func makeTracedPacket(datagram []byte) (*packet.Packet, error) {
	var p packet.Packet
	switch err := packet.Decode(datagram, &p); {
	case err != nil:
		return nil, fmt.Errorf("datagram: %w", err)
	case p.Kind != packet.KindLinkFrame && p.Kind != packet.KindUnicast && p.Kind != packet.KindBroadcast:
		return nil, errors.New("datagram: expected a link frame, or a unicast or broadcast tunnel packet")
	}
	isRouted := p.Kind == packet.KindUnicast && vrf.DecodeTag(packet.GetSource(p.Frame)) != 0
	if !packet.IsUDP(p.Frame) || !isRouted && !packet.HasValidSource(p.VNI, p.Frame) {
		return nil, errors.New("datagram: expected a frame with a UDP datagram from a VM's MAC")
	}
	return &packet.Packet{
		Kind: p.Kind, VNI: p.VNI, Rack: p.Rack, Racks: p.Racks, SourceRack: p.SourceRack, ExcludedRack: p.ExcludedRack, Sender: p.Sender, Ingress: p.Ingress,
		Sequence: p.Sequence, IsRedirected: p.IsRedirected, IsForced: p.IsForced, Frame: p.Frame,
	}, nil
}

// Trace runs the forwarding code on datagram, a link frame or a tunnel packet, and returns its
// decisions. No frame is sent, no address is learned and no counter changes. Rate limits do not apply.
func (s *Switch) Trace(now fabric.Instant, datagram []byte) (api.TraceStep, error) {
	p, err := makeTracedPacket(datagram)
	if err != nil {
		return api.TraceStep{}, err
	}
	recorder := &traceNetwork{Network: s.device.Network, paths: &s.paths}
	observer, counters, drops := s.device.Observer, s.device.Counters, s.device.Drops
	s.device.Network, s.device.Observer, s.device.IsTracing = recorder, node.NopObserver{}, true
	isHeld := s.forwarder.RunTrace(func() { err = s.forwardTraced(now, p) })

	s.device.IsTracing = false
	step := recorder.step
	for reason := range drops {
		if s.device.Drops[reason] != drops[reason] {
			step.Drops = append(step.Drops, node.DropReason(reason).String())
		}
	}
	if s.device.Counters.BroadcastsLost != counters.BroadcastsLost {
		step.Drops = append(step.Drops, "no_forwarder")
	}
	step.IsHeld = isHeld
	s.device.Network, s.device.Observer, s.device.Counters, s.device.Drops = recorder.Network, observer, counters, drops
	return step, err
}

func (s *Switch) forwardTraced(now fabric.Instant, p *packet.Packet) error {
	if p.Kind != packet.KindLinkFrame {
		var from fabric.Endpoint
		if sender := s.paths.FindRemote(p.Sender); sender != nil {
			from = sender.Endpoint
		}
		s.receiveFromTunnel(now, from, p)
		return nil
	}
	if rack := s.paths.FindRack(p.Rack); rack != nil && rack.IsThirdParty() {
		s.forwarder.TraceFromThirdParty(now, rack, p)
		return nil
	}
	l, err := s.links.Get(p.Rack)
	if err != nil {
		return err
	}
	p.Ingress, p.SourceRack = s.device.Config.RouterID, p.Rack
	switch tenant := s.tenants.Find(p.VNI); {
	case !s.device.HasTable:
		s.device.Drops[node.DropNoTable]++
	case !l.IsPermitted(p.VNI):
		s.device.Drops[node.DropSegmentDenied]++
	case packet.GetDestination(p.Frame) == vrf.GatewayMAC:
		s.router.RouteFrame(now, l, p)
	case tenant == nil:
		s.device.Drops[node.DropUnknownAddress]++
	case packet.GetDestination(p.Frame).IsMulticast():
		s.forwarder.FloodFrame(now, tenant, p)
	default:
		s.forwarder.RouteUnicast(now, tenant, p, now)
	}
	return nil
}
