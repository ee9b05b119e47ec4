package api

import (
	"fmt"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// MaxIPs bounds Policy.IPs.
const MaxIPs = fabric.MaxDeclaredIPs

// MaxPrefixes bounds Policy.Prefixes.
const MaxPrefixes = 1024

// Policy is what an operator declares about a port. Without IPs it permits every source address. Copies share its lists, so their
// elements are never changed.
type Policy struct {
	// IPs holds the only addresses that the guest may use and claim, besides the link-local one of each of its MACs.
	IPs []fabric.IP `json:"ips,omitempty"`
	// Prefixes holds the destinations that the network of the VM's subnet routes to it. The guest may send from them.
	Prefixes                   []netip.Prefix `json:"prefixes,omitempty"`
	AllowsDHCPServer           bool           `json:"allow_dhcp_server,omitempty"`
	AllowsRouterAdvertisements bool           `json:"allow_router_advertisements,omitempty"`
	// EgressRate limits what the guest sends, to any destination. Zero is no limit.
	EgressRate BitRate `json:"egress_bits_per_second,omitempty"`
}

// IsRestrictive reports whether policy declares any IP.
func (policy *Policy) IsRestrictive() bool { return len(policy.IPs) > 0 }

// Declares reports whether ip is one of policy.IPs.
func (policy *Policy) Declares(ip fabric.IP) bool { return slices.Contains(policy.IPs, ip) }

// Routes reports whether ip is in one of policy.Prefixes.
func (policy *Policy) Routes(ip fabric.IP) bool {
	address := ip.Addr()
	return slices.ContainsFunc(policy.Prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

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
	if len(policy.Prefixes) > MaxPrefixes {
		return fmt.Errorf("prefixes has %d entries, expected at most %d", len(policy.Prefixes), MaxPrefixes)
	}
	if rate := policy.EgressRate; rate != 0 && (rate < MinEgressRate || rate > MaxEgressRate) {
		return Errorf(CodeInvalid, "egress_bits_per_second is %d, expected %d to %d, or 0 for no limit", rate, MinEgressRate, MaxEgressRate)
	}
	if !policy.PermitsAnnouncement(ip) {
		return fmt.Errorf("ip is %v, expected one of ips", ip)
	}
	return nil
}

// IsEqualPolicy ignores the order and repetitions of IPs and prefixes.
func IsEqualPolicy(policy, other *Policy) bool {
	includes := func(left, right *Policy) bool {
		return !slices.ContainsFunc(right.IPs, func(ip fabric.IP) bool { return !left.Declares(ip) }) &&
			!slices.ContainsFunc(right.Prefixes, func(prefix netip.Prefix) bool { return !slices.Contains(left.Prefixes, prefix) })
	}
	return policy.AllowsDHCPServer == other.AllowsDHCPServer && policy.AllowsRouterAdvertisements == other.AllowsRouterAdvertisements &&
		policy.EgressRate == other.EgressRate && includes(policy, other) && includes(other, policy)
}

// PortDropReason is why a port drops a frame of its guest.
type PortDropReason string

const (
	// DropSourceMAC is a source that the port may not use.
	DropSourceMAC PortDropReason = "source_mac"
	// DropSourceIP is an IP packet from an address that the policy does not permit.
	DropSourceIP PortDropReason = "source_ip"
	// DropNeighborClaim is ARP or neighbor discovery that names such an IP, or another MAC, as its sender's.
	DropNeighborClaim PortDropReason = "neighbor_claim"
	// DropGatewayClaim is ARP or neighbor discovery that claims an address of the subnet's gateway. It applies to every port.
	DropGatewayClaim PortDropReason = "gateway_claim"
	// DropDHCPServer is a DHCP server's or relay's message without Policy.AllowsDHCPServer.
	DropDHCPServer PortDropReason = "dhcp_server"
	// DropRouterAdvertisement is a router advertisement or IPv6 redirect without Policy.AllowsRouterAdvertisements.
	DropRouterAdvertisement PortDropReason = "router_advertisement"
	// DropMalformed is a frame whose sender cannot be decoded.
	DropMalformed PortDropReason = "malformed"
	// DropLinkConstrained is a destination that no bridge forwards (IEEE 802.1Q). It applies to every port.
	DropLinkConstrained PortDropReason = "link_constrained"
	// DropEgressRate is a frame beyond Policy.EgressRate, for which the queue of its port has no room.
	DropEgressRate PortDropReason = "egress_rate"
	// DropFrameSize is a frame without an Ethernet header, or one that does not fit the underlay. It applies to every port.
	DropFrameSize PortDropReason = "frame_size"
)

// PortDrops counts the dropped frames of one port. It has no entry for a reason that has not occurred.
type PortDrops map[PortDropReason]uint64

// Add counts one frame.
func (drops *PortDrops) Add(reason PortDropReason) {
	if *drops == nil {
		*drops = PortDrops{}
	}
	(*drops)[reason]++
}
