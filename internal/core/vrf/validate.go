package vrf

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"bilvane.example/evpn/api/fabric"
)

const (
	// MaxNameLength is in bytes.
	MaxNameLength = 128
	// MaxSubnets bounds the subnets of one network, all of which a switch imports together.
	MaxSubnets = 1024
	// MaxGateways and MaxDNSServers bound the lists of one subnet.
	MaxGateways, MaxDNSServers = 8, 4
	// MaxPrefixesPerSlot lets a Declaration fit a datagram.
	MaxPrefixesPerSlot = 64
	// MaxRackSlots bounds the declarations of one rack.
	MaxRackSlots = 1 << 14
)

// reservedPrefixes are never routed: "this network", loopback, link-local, IPv4-mapped, multicast and class E.
var reservedPrefixes = [...]netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("169.254.0.0/16"), netip.MustParsePrefix("224.0.0.0/3"),
	netip.MustParsePrefix("::/127"), netip.MustParsePrefix("::ffff:0:0/96"), netip.MustParsePrefix("fe80::/10"), netip.MustParsePrefix("ff00::/8"),
}

// IsRoutable reports whether a router may forward a packet from or to address.
func IsRoutable(address netip.Addr) bool {
	for index := range reservedPrefixes {
		if reservedPrefixes[index].Contains(address) {
			return false
		}
	}
	return address.IsValid() && address.Zone() == ""
}

// IsHostAddress reports whether address, which prefix contains, is neither its first address nor its IPv4 broadcast address.
func IsHostAddress(prefix netip.Prefix, address netip.Addr) bool {
	isPointToPoint := address.BitLen()-prefix.Bits() <= 1
	return isPointToPoint || address != prefix.Masked().Addr() && (address.Is6() || prefix.Contains(address.Next()))
}

// ValidateVNI checks the range of vni.
func ValidateVNI(vni fabric.VNI) error {
	if vni-1 >= fabric.MaxVNI {
		return fmt.Errorf("vni is %d, expected 1 to %d", vni, fabric.MaxVNI)
	}
	return nil
}

// ValidateName checks the name of a network.
func ValidateName(name string) error {
	isInvalid := func(character rune) bool {
		return !unicode.IsGraphic(character) || unicode.IsSpace(character) || character == utf8.RuneError
	}
	switch {
	case len(name) == 0 || len(name) > MaxNameLength:
		return fmt.Errorf("name has %d bytes, expected 1 to %d", len(name), MaxNameLength)
	case strings.ContainsFunc(name, isInvalid):
		return fmt.Errorf("name is %q, expected UTF-8 text without spaces or control characters", name)
	}
	return nil
}

// Validate implements Value.
func (network *Network) Validate() error {
	if err := ValidateName(network.Name); err != nil {
		return err
	}
	return ValidateVNI(network.VNI)
}

// Validate implements Value.
func (subnet *Subnet) Validate() error {
	if len(subnet.Gateways) == 0 || len(subnet.Gateways) > MaxGateways {
		return fmt.Errorf("gateways has %d addresses, expected 1 to %d", len(subnet.Gateways), MaxGateways)
	}
	for index, gateway := range subnet.Gateways {
		address := gateway.Addr()
		switch {
		case !gateway.IsValid() || !IsRoutable(address) || gateway.Bits() == 0 || gateway.IsSingleIP():
			return fmt.Errorf("gateway is %v, expected a routable unicast address with the length of its subnet, such as 10.0.1.1/24", gateway)
		case !IsHostAddress(gateway, address):
			return fmt.Errorf("gateway is %v, expected a host address of that subnet, such as %v/%d", gateway, gateway.Masked().Addr().Next(), gateway.Bits())
		case slices.ContainsFunc(subnet.Gateways[:index], gateway.Overlaps):
			return fmt.Errorf("gateway %v overlaps another gateway of the subnet", gateway)
		}
	}
	if len(subnet.DNS) > MaxDNSServers {
		return fmt.Errorf("dns has %d addresses, expected at most %d", len(subnet.DNS), MaxDNSServers)
	}
	for _, server := range subnet.DNS {
		if !server.IsGlobalUnicast() && !server.IsLinkLocalUnicast() || server.Is4In6() || server.Zone() != "" {
			return fmt.Errorf("dns has %v, expected unicast addresses", server)
		}
	}
	return nil
}

// ValidatePrefix checks the destination of a route.
func ValidatePrefix(prefix netip.Prefix) error {
	isWithin := func(reserved netip.Prefix) bool {
		return reserved.Bits() <= prefix.Bits() && reserved.Contains(prefix.Addr())
	}
	switch {
	case !prefix.IsValid() || slices.ContainsFunc(reservedPrefixes[:], isWithin):
		return fmt.Errorf("prefix is %v, expected a routable unicast prefix, such as 10.244.1.0/24", prefix)
	case prefix != prefix.Masked():
		return fmt.Errorf("prefix %v has host bits, expected %v", prefix, prefix.Masked())
	}
	return nil
}

// Validate implements Value.
func (declaration *Declaration) Validate() error {
	if count := len(declaration.Prefixes); count == 0 || count > MaxPrefixesPerSlot {
		return fmt.Errorf("a declaration has %d prefixes, expected 1 to %d", count, MaxPrefixesPerSlot)
	}
	for _, prefix := range declaration.Prefixes {
		if err := ValidatePrefix(prefix); err != nil {
			return err
		}
	}
	return ValidateVNI(declaration.VM.VNI)
}

// Validate implements Value.
func (route *ExternalRoute) Validate() error {
	switch {
	case route.GatewayIP.IsValid() && !IsRoutable(route.GatewayIP):
		return fmt.Errorf("the gateway IP is %v, expected a routable unicast address", route.GatewayIP)
	case !route.GatewayIP.IsValid() && (route.RouterMAC == 0 || route.RouterMAC.IsMulticast()):
		return fmt.Errorf("the Router's MAC is %v, expected a unicast address", route.RouterMAC)
	}
	if err := ValidatePrefix(route.Prefix); err != nil {
		return err
	}
	return ValidateVNI(route.VNI)
}

func (key Key) isValid() bool {
	switch key.Kind {
	case KindNetwork:
		return key.Owner != 0 && key.Index == 0
	case KindSubnet:
		return key.Owner != 0 && ValidateVNI(fabric.VNI(key.Index)) == nil
	case KindConfirmation:
		return key.Owner != 0 && (key.Index == 0 || ValidateVNI(fabric.VNI(key.Index)) == nil)
	case KindDeclaration:
		return key.Owner-1 < uint64(fabric.MaxRackID) && key.Index < MaxRackSlots
	case KindExternalRoute:
		return key.Owner-1 < 1<<32-1
	}
	return false
}
