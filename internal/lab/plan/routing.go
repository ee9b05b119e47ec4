package plan

import (
	"math/rand/v2"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/lab/topology"
)

// Routing has random streams of its own, so a scenario without it keeps its traffic.
const routedProbeStream, routedPacketStream, crossNetworkStream = 150, 151, 152

// GetIP returns the IPv4 address of the VM with an id below CountVMs.
func (plan *Plan) GetIP(id topology.VMID) fabric.IPv4 {
	return plan.Topology.GetIP(id, plan.GetVM(id).VNI)
}

// IsRouted reports whether a packet between two VMs passes their gateway.
func (plan *Plan) IsRouted(source, destination topology.VMID) bool {
	return plan.Topology.AreRouted(plan.GetVM(source).VNI, plan.GetVM(destination).VNI)
}

// AddressUDP returns the headers with which source sends to destination.
func (plan *Plan) AddressUDP(source, destination topology.VMID, sourcePort, destinationPort uint16) packet.UDP {
	udp := packet.UDP{
		SourceMAC: source.MAC(), SourceIP: plan.GetIP(source), SourcePort: sourcePort,
		DestinationMAC: destination.MAC(), DestinationIP: plan.GetIP(destination), DestinationPort: destinationPort,
	}
	if plan.IsRouted(source, destination) {
		udp.DestinationMAC = vrf.GatewayMAC
	}
	return udp
}

// drawRoutedPeer returns, with the probability of load.routed_unicast, a VM of another subnet of the network of id that isUsable accepts.
func (plan *Plan) drawRoutedPeer(random *rand.Rand, id topology.VMID, isUsable func(topology.VMID) bool) (peer topology.VMID, isFound bool) {
	layout := plan.Topology
	own := layout.GetSegment(layout.VMs[id].VNI)
	if len(own.Network) < 2 || random.Float64() >= layout.Scenario.Load.RoutedUnicast {
		return 0, false
	}
	for range maxDraws {
		segment := layout.GetSegment(own.Network[(own.Position+1+random.IntN(len(own.Network)-1))%len(own.Network)])
		if segment.VMCount == 0 {
			continue
		}
		if peer = segment.FirstVM + topology.VMID(random.IntN(segment.VMCount)); isUsable(peer) {
			return peer, true
		}
	}
	return 0, false
}

// routePair may replace outside by a VM of another subnet, in a rack of the same site that is as independent of link.
func (probes *neighborCache) routePair(link topology.Link, inside, outside topology.VMID, isUsable func(topology.VMID) bool) topology.VMID {
	layout := probes.plan.Topology
	replaced := layout.GetRack(layout.VMs[outside].Rack)
	peer, isFound := probes.plan.drawRoutedPeer(probes.routedRandom, inside, func(id topology.VMID) bool {
		rack, site := layout.GetRack(layout.VMs[id].Rack), layout.GetRack(link.Rack).Site
		return isUsable(id) && rack.ID != link.Rack && (rack.Site == site) == (replaced.Site == site) &&
			(!slices.Contains(rack.Switches, link.Switch) || slices.Contains(replaced.Switches, link.Switch))
	})
	if isFound {
		return peer
	}
	return outside
}

// routeDestination may replace the destination of a background packet by a VM of another subnet.
func (iterator *PacketIterator) routeDestination(source, destination topology.VMID) topology.VMID {
	peer, isFound := iterator.plan.drawRoutedPeer(iterator.routedRandom, source, func(id topology.VMID) bool { return !iterator.plan.traffic.deleted[id] })
	if isFound {
		return peer
	}
	return destination
}

// drawCrossNetworkPacket draws a skewed source, and a uniform destination in another network.
func (iterator *PacketIterator) drawCrossNetworkPacket() (Packet, bool) {
	layout, model, random := iterator.plan.Topology, &iterator.plan.traffic, iterator.crossNetworkRandom
	for range maxDraws {
		source, destination := topology.VMID(model.sources.drawIndex(random)), topology.VMID(random.IntN(len(layout.VMs)))
		vni, destinationVNI := layout.VMs[source].VNI, layout.VMs[destination].VNI
		if vni != destinationVNI && !layout.AreRouted(vni, destinationVNI) && !model.deleted[source] && !model.deleted[destination] {
			return Packet{IsCrossNetwork: true, VNI: vni, Source: source, Destination: destination, SourcePort: firstSourcePort}, true
		}
	}
	return Packet{}, false
}
