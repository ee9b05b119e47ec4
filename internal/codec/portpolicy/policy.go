// Package portpolicy decides which frames the guest of a port may send (journal/port-policy.md).
package portpolicy

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/fabric"
)

// MaxIPs bounds Policy.IPs.
const MaxIPs = fabric.MaxDeclaredIPs

// Policy is what an operator declares about a port. Without IPs it permits every frame. Copies share IPs, so its
// elements are never changed.
type Policy struct {
	// IPs holds the only addresses that the guest may use and claim, besides the link-local one of each of its MACs.
	IPs                        []fabric.IP `json:"ips,omitempty"`
	AllowsDHCPServer           bool        `json:"allow_dhcp_server,omitempty"`
	AllowsRouterAdvertisements bool        `json:"allow_router_advertisements,omitempty"`
}

// MACs holds the addresses with which a port was attached.
type MACs struct {
	Own     fabric.MAC
	Further []fabric.MAC
}

// Contains reports whether mac is one of macs.
func (macs MACs) Contains(mac fabric.MAC) bool {
	return mac == macs.Own || slices.Contains(macs.Further, mac)
}

// IsRestrictive reports whether policy declares any IP.
func (policy *Policy) IsRestrictive() bool { return len(policy.IPs) > 0 }

// Declares reports whether ip is one of policy.IPs.
func (policy *Policy) Declares(ip fabric.IP) bool { return slices.Contains(policy.IPs, ip) }

// PermitsAnnouncement reports whether a rack may announce ip, which is zero for none, on behalf of the guest.
func (policy *Policy) PermitsAnnouncement(ip fabric.IPv4) bool {
	return ip == 0 || !policy.IsRestrictive() || policy.Declares(ip.ToIP())
}

// Validate checks policy for a VM with the setting ip, which may be zero.
func (policy *Policy) Validate(ip fabric.IPv4) error {
	if len(policy.IPs) > MaxIPs {
		return fmt.Errorf("ips has %d addresses, expected at most %d", len(policy.IPs), MaxIPs)
	}
	for _, declared := range policy.IPs {
		if !declared.IsUnicast() {
			return fmt.Errorf("ips has %v, expected unicast addresses", declared)
		}
	}
	if !policy.PermitsAnnouncement(ip) {
		return fmt.Errorf("ip is %v, expected one of ips", ip)
	}
	return nil
}

// Equal ignores the order and repetitions of IPs.
func Equal(policy, other *Policy) bool {
	includes := func(left, right *Policy) bool {
		return !slices.ContainsFunc(right.IPs, func(ip fabric.IP) bool { return !left.Declares(ip) })
	}
	return policy.AllowsDHCPServer == other.AllowsDHCPServer && policy.AllowsRouterAdvertisements == other.AllowsRouterAdvertisements &&
		includes(policy, other) && includes(other, policy)
}

// Check returns why a port with macs must drop frame, or Permitted. frame has at least packet.EthernetHeaderSize bytes.
func (policy *Policy) Check(frame []byte, macs MACs) Reason {
	if !policy.IsRestrictive() {
		return Permitted
	}
	if !macs.Contains(packet.GetSource(frame)) {
		return SourceMAC
	}
	sender, isValid := packet.DecodeSender(frame)
	switch {
	case !isValid:
		return Malformed
	case sender.Message == packet.MessageNotIP:
		return Permitted
	case sender.Message == packet.MessageDHCPServer && !policy.AllowsDHCPServer:
		return DHCPServer
	case sender.Message == packet.MessageRouterAdvertisement && !policy.AllowsRouterAdvertisements:
		return RouterAdvertisement
	case sender.HasLinkMAC && !macs.Contains(sender.LinkMAC),
		sender.Message == packet.MessageNeighborAdvertisement && !policy.permitsIP(sender.TargetIP, macs):
		return NeighborClaim
	case sender.IP == fabric.IP{} && mayPrecedeAddress(sender.Message), policy.permitsIP(sender.IP, macs):
		return Permitted
	case sender.Message == packet.MessageARP || sender.Message == packet.MessageNeighborSolicitation:
		return NeighborClaim
	}
	return SourceIP
}

func (policy *Policy) permitsIP(ip fabric.IP, macs MACs) bool {
	hasIP := func(mac fabric.MAC) bool { return packet.GetLinkLocalIP(mac) == ip }
	return policy.Declares(ip) || hasIP(macs.Own) || slices.ContainsFunc(macs.Further, hasIP)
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
