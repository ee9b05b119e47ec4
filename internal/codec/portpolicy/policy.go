// Package portpolicy decides which frames the guest of a port may send (journal/port-policy.md).
package portpolicy

import (
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// Permitted is the result of Check for a frame that is not dropped.
const Permitted api.PortDropReason = ""

// MACs holds the addresses with which a port was attached.
type MACs struct {
	Own     fabric.MAC
	Further []fabric.MAC
}

// Contains reports whether mac is one of macs.
func (macs MACs) Contains(mac fabric.MAC) bool {
	return mac == macs.Own || slices.Contains(macs.Further, mac)
}

// Check returns why a port with macs must drop frame, or Permitted. frame has at least packet.EthernetHeaderSize bytes.
func Check(policy *api.Policy, frame []byte, macs MACs) api.PortDropReason {
	if !policy.IsRestrictive() {
		return Permitted
	}
	if !macs.Contains(packet.GetSource(frame)) {
		return api.DropSourceMAC
	}
	sender, isValid := packet.DecodeSender(frame)
	switch {
	case !isValid:
		return api.DropMalformed
	case sender.Message == packet.MessageNotIP:
		return Permitted
	case sender.Message == packet.MessageDHCPServer && !policy.AllowsDHCPServer:
		return api.DropDHCPServer
	case sender.Message == packet.MessageRouterAdvertisement && !policy.AllowsRouterAdvertisements:
		return api.DropRouterAdvertisement
	case sender.HasLinkMAC && !macs.Contains(sender.LinkMAC),
		sender.Message == packet.MessageNeighborAdvertisement && !permitsIP(policy, sender.TargetIP, macs):
		return api.DropNeighborClaim
	case sender.IP == fabric.IP{} && mayPrecedeAddress(sender.Message), permitsIP(policy, sender.IP, macs):
		return Permitted
	case sender.Message == packet.MessageARP || sender.Message == packet.MessageNeighborSolicitation:
		return api.DropNeighborClaim
	}
	return api.DropSourceIP
}

func permitsIP(policy *api.Policy, ip fabric.IP, macs MACs) bool {
	hasIP := func(mac fabric.MAC) bool { return packet.GetLinkLocalIP(mac) == ip }
	return policy.Declares(ip) || policy.Routes(ip) || hasIP(macs.Own) || slices.ContainsFunc(macs.Further, hasIP)
}

// mayPrecedeAddress reports whether a host sends message from the unspecified address while it has no other.
func mayPrecedeAddress(message packet.Message) bool {
	switch message {
	case packet.MessageARP, packet.MessageNeighborSolicitation, packet.MessageRouterSolicitation, packet.MessageGroupMembership, packet.MessageDHCPClient:
		return true
	default:
		return false
	}
}
