package operator

import (
	"cmp"
	"context"
	"fmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
)

// limitedBroadcastIP is 255.255.255.255.
const limitedBroadcastIP fabric.IPv4 = 1<<32 - 1

func isIPv6(ip fabric.IP) bool { return ip != fabric.IP{} && ip.Addr().Is6() }

// buildFrame returns the frame of flow, whose source has the record origin. The flow hash covers the IP
// addresses, so the frame has those that flow gives. Only an endpoint given by MAC gets its IP from source.
func (t *tracer) buildFrame(ctx context.Context, source *Node, flow *Flow, origin fabric.Address, isRouted bool) ([]byte, error) {
	sender, err := ParseAddress(flow.Source, origin.VNI)
	if err != nil {
		return nil, err
	}
	var receiver api.AddressFilter
	target := fabric.Address{Key: fabric.Key{MAC: fabric.BroadcastMAC}, IP: limitedBroadcastIP}
	if isRouted {
		receiver, _ = ParseAddress(flow.Destination, origin.VNI)
		target.MAC = vrf.GatewayMAC
	} else if flow.Destination != "" {
		// An unknown MAC is traced, to show the drop. An unknown IP has no frame.
		target, err = t.nodes.findLiveRecord(ctx, source, flow.Destination, origin.VNI)
		receiver, _ = ParseAddress(flow.Destination, origin.VNI)
		if target.MAC = cmp.Or(target.MAC, receiver.MAC); target.MAC == 0 {
			return nil, fmt.Errorf("tenant segment %d: %w", origin.VNI, err)
		}
	}
	if !isIPv6(sender.IP) && !isIPv6(receiver.IP) {
		return packet.AppendUDP(nil, &packet.UDP{
			SourceMAC: origin.MAC, SourceIP: cmp.Or(sender.IP.ToIPv4(), origin.IP), SourcePort: flow.SourcePort,
			DestinationMAC: target.MAC, DestinationIP: cmp.Or(receiver.IP.ToIPv4(), target.IP), DestinationPort: flow.DestinationPort,
		}), nil
	}
	udp := packet.UDPv6{
		SourceMAC: origin.MAC, SourceIP: sender.IP, SourcePort: flow.SourcePort,
		DestinationMAC: target.MAC, DestinationIP: receiver.IP, DestinationPort: flow.DestinationPort,
	}
	switch err = nil; {
	case sender.IP.ToIPv4() != 0 || receiver.IP.ToIPv4() != 0:
		err = fmt.Errorf("source %q and destination %q have different IP versions: expected two IPv4 or two IPv6 addresses", flow.Source, flow.Destination)
	case flow.Destination == "":
		udp.DestinationMAC, udp.DestinationIP = packet.GetAllNodesGroup()
	case sender.MAC != 0:
		udp.SourceIP, err = t.selectIPv6(ctx, source, sender, receiver.IP)
	case receiver.MAC != 0:
		udp.DestinationIP, err = t.selectIPv6(ctx, source, receiver, sender.IP)
	}
	return packet.AppendUDPv6(nil, &udp), err
}

// selectIPv6 returns an IPv6 address of the MAC in filter, preferably in the scope of peerIP, or zero if it has none.
func (t *tracer) selectIPv6(ctx context.Context, source *Node, filter api.AddressFilter, peerIP fabric.IP) (selected fabric.IP, err error) {
	bindings, err := AskNode(ctx, t.nodes, source, client.Bind(api.ListBindings, filter))
	for _, binding := range bindings {
		if binding.IsWithdrawn() || !isIPv6(binding.IP) {
			continue
		}
		if selected = binding.IP; selected.Addr().IsLinkLocalUnicast() == peerIP.Addr().IsLinkLocalUnicast() {
			break
		}
	}
	return selected, err
}
