package fabric

import (
	"bytes"
	"cmp"
	"fmt"
	"net/netip"
	"strings"
)

const (
	// MaxBindingsPerMAC bounds the undeclared IP addresses that one MAC has besides Address.IP.
	MaxBindingsPerMAC = 64
	// MaxDeclaredIPs bounds the declaration of one port.
	MaxDeclaredIPs = 256
)

// IP is an IPv6 address, or an IPv4 address in IPv4-mapped form. The zero value means none.
type IP [16]byte

// ToIP returns ip in IPv4-mapped form.
func (ip IPv4) ToIP() IP { return ip.Addr().As16() }

// Addr converts ip to the standard library's type.
func (ip IP) Addr() netip.Addr { return netip.AddrFrom16(ip).Unmap() }

// ToIPv4 returns zero for an IPv6 address.
func (ip IP) ToIPv4() IPv4 { return ConvertAddr(ip.Addr()) }

// IsUnicast reports whether a host can own ip on a link.
func (ip IP) IsUnicast() bool { return ip.Addr().IsGlobalUnicast() || ip.Addr().IsLinkLocalUnicast() }

func (ip IP) String() string { return ip.Addr().String() }

// MarshalText implements encoding.TextMarshaler.
func (ip IP) MarshalText() ([]byte, error) { return []byte(ip.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (ip *IP) UnmarshalText(text []byte) error {
	address, err := netip.ParseAddr(strings.TrimSpace(string(text)))
	if err != nil {
		return fmt.Errorf("invalid IP address %q", text)
	}
	*ip = address.As16()
	return nil
}

// BindingKey identifies an IP address. One IP in two tenant segments is two addresses.
type BindingKey struct {
	VNI VNI `json:"vni"`
	IP  IP  `json:"ip"`
}

// Compare orders keys by VNI, then IP.
func (key BindingKey) Compare(other BindingKey) int {
	return cmp.Or(cmp.Compare(key.VNI, other.VNI), bytes.Compare(key.IP[:], other.IP[:]))
}

// Binding is the versioned record of which MAC owns an IP address (EVPN route type 2). It exists for
// every IP that Address.IP cannot express: IPv6, a further IPv4 address, or one that has changed its
// MAC. It takes effect while its MAC has a live Address, so a migration changes no Binding.
type Binding struct {
	BindingKey
	// Rack is where the MAC last confirmed the IP. Only its switches may write this version.
	Rack     RackID   `json:"rack"`
	MAC      MAC      `json:"mac"`
	Sequence Sequence `json:"sequence"`
	// WithdrawnAt is as in Address.
	WithdrawnAt uint32 `json:"withdrawn_at,omitempty"`
	// IsRouter is the R flag of the owner's neighbor advertisements (RFC 4861).
	IsRouter bool        `json:"router,omitempty"`
	Rank     BindingRank `json:"rank,omitempty"`
}

// IsWithdrawn reports whether binding is a tombstone.
func (binding *Binding) IsWithdrawn() bool { return binding.WithdrawnAt != 0 }

// Supersedes reports whether binding replaces other, a record with the same key. The order is total,
// so merging is commutative, associative and idempotent. A withdrawal keeps the sequence number.
func (binding *Binding) Supersedes(other *Binding) bool {
	order := cmp.Or(
		cmp.Compare(binding.Sequence, other.Sequence),
		cmp.Compare(binding.WithdrawnAt, other.WithdrawnAt),
		cmp.Compare(binding.Rank, other.Rank),
		cmp.Compare(binding.MAC, other.MAC),
		cmp.Compare(binding.Rack, other.Rack),
	)
	return order > 0 || order == 0 && binding.IsRouter && !other.IsRouter
}
