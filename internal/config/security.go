package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"bilvane.example/evpn/api/fabric"
)

// TLS names the files for mutual TLS between switches and reflectors. The zero value turns it off.
type TLS struct {
	CA string `yaml:"ca"`
	// Certificate holds the node's certificate and its private key.
	Certificate string `yaml:"certificate"`
}

// IsEnabled reports whether the node uses TLS.
func (files TLS) IsEnabled() bool { return files != TLS{} }

// MD5Key requires TCP-MD5 (RFC 2385) of every connection from Prefix.
type MD5Key struct {
	Prefix  netip.Prefix `yaml:"prefix"`
	KeyFile string       `yaml:"key_file"`
}

// SwitchLimits bounds what a switch accepts from its racks. The rates are per second and tenant
// segment. A rack has twice as much, so that one tenant segment cannot use up its share.
type SwitchLimits struct {
	// AddressesPerRack is also the burst of LearningRate, so that a full rack can start at once.
	AddressesPerRack int `yaml:"addresses_per_rack,omitempty"`
	LearningRate     int `yaml:"learning_rate,omitempty"`
	// BroadcastRate has a burst of one second.
	BroadcastRate int `yaml:"broadcast_rate,omitempty"`
}

// ReflectorLimits bounds what a reflector accepts from a peer. A peer that exceeds one loses its session.
type ReflectorLimits struct {
	AddressesPerRack int `yaml:"addresses_per_rack,omitempty"`
	PathsPerSpeaker  int `yaml:"paths_per_speaker,omitempty"`
}

// The values of omitted limits.
const (
	DefaultAddressesPerRack = 1 << 16
	DefaultLearningRate     = 20_000
	DefaultBroadcastRate    = 2_000
	// DefaultReflectorAddressesPerRack is reached only by a switch that does not apply its own limit.
	DefaultReflectorAddressesPerRack = 1 << 20
	DefaultPathsPerSpeaker           = 32 << 20

	// MaxLimit is the highest value of any limit.
	MaxLimit = 1 << 28
	// MaxListLength bounds the links of a switch and the fabric peers of a reflector, which one message lists.
	MaxListLength = 16_000
	// maxStaticSegments bounds the static tenant segments of a switch, summed over its links.
	maxStaticSegments = 4096
	// maxReflectorsPerSwitch is the width of a switch's bit sets of reflectors.
	maxReflectorsPerSwitch = 64
	// PreferredReflectorCount is the number of reflectors up to which a generated switch configuration adds those of other sites.
	PreferredReflectorCount = 3
)

func (limits *SwitchLimits) applyDefaults() {
	limits.AddressesPerRack = cmp.Or(limits.AddressesPerRack, DefaultAddressesPerRack)
	limits.LearningRate = cmp.Or(limits.LearningRate, DefaultLearningRate)
	limits.BroadcastRate = cmp.Or(limits.BroadcastRate, DefaultBroadcastRate)
}

func (limits *ReflectorLimits) applyDefaults() {
	limits.AddressesPerRack = cmp.Or(limits.AddressesPerRack, DefaultReflectorAddressesPerRack)
	limits.PathsPerSpeaker = cmp.Or(limits.PathsPerSpeaker, DefaultPathsPerSpeaker)
}

// VNIRange is an inclusive range, written as 100 or 100-199.
type VNIRange struct{ First, Last fabric.VNI }

// UnmarshalText implements encoding.TextUnmarshaler.
func (span *VNIRange) UnmarshalText(text []byte) error {
	firstText, lastText, isRange := strings.Cut(string(text), "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := ParseUnsigned(firstText)
	last, lastErr := ParseUnsigned(lastText)
	if firstErr != nil || lastErr != nil || first == 0 || first > last || last > uint64(fabric.MaxVNI) {
		return fmt.Errorf("invalid VNI range %q: expected a VNI from 1 to %d, or FIRST-LAST", text, fabric.MaxVNI)
	}
	*span = VNIRange{fabric.VNI(first), fabric.VNI(last)}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (span VNIRange) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d-%d", span.First, span.Last), nil
}

// RequiresAuthentication reports whether a speaker at listen must refuse unauthenticated peers.
func (router *Router) RequiresAuthentication(listen fabric.Endpoint) bool {
	return !router.IsInsecure && !listen.IP.Addr().IsLoopback()
}

func (check *validator) requireLimit(path string, value int) {
	check.require(value >= 1 && value <= MaxLimit, path, "%d is out of range: expected 1 to %d", value, MaxLimit)
}

// requireSealingMode keeps a node from accepting unsealed datagrams beyond loopback only because its file omits the setting.
func (check *validator) requireSealingMode(process *Process, isExempt bool) {
	check.require(isExempt || process.Sealing.Mode != "" || process.Listen.IP.Addr().IsLoopback(), "listen",
		"%v is not a loopback address, so datagrams must be authenticated: set tls and sealing: require (see 'evpn cert --help'), "+
			"or accept unsealed ones with sealing: off or insecure: true", process.Listen.IP)
}

func (check *validator) requireTLS(router *Router, process *Process, hasFabricPeers bool) {
	listen := process.Listen
	if router.TLS.IsEnabled() {
		check.require(router.TLS.CA != "", "tls.ca", "required: expected the authority's certificate file")
		check.require(router.TLS.Certificate != "", "tls.certificate", "required: expected the file of this node's certificate and key")
		check.requireSealingMode(process, router.IsInsecure || !hasFabricPeers)
	} else {
		check.require(!hasFabricPeers || !router.RequiresAuthentication(listen), "listen",
			"%v is not a loopback address, so peers must be authenticated: set tls (see 'evpn cert --help'), or insecure: true", listen.IP)
	}
}

func (check *validator) requireReflectorSecurity(reflector *Reflector) {
	peerCount := len(reflector.Mesh) + len(reflector.Switches)
	check.require(peerCount <= MaxListLength, "switches", "mesh and switches have %d entries, the limit is %d", peerCount, MaxListLength)
	check.requireLimit("limits.addresses_per_rack", reflector.Limits.AddressesPerRack)
	check.requireLimit("limits.paths_per_speaker", reflector.Limits.PathsPerSpeaker)
	check.requireTLS(&reflector.Router, &reflector.Process, peerCount > 0)
	for index, key := range reflector.MD5Keys {
		path := fmt.Sprintf("tcp_md5[%d]", index)
		check.require(key.Prefix.Addr().Is4(), path+".prefix", "required: expected an IPv4 prefix")
		check.requireUnique("tcp_md5", path+".prefix", key.Prefix.Masked())
		check.require(key.KeyFile != "", path+".key_file", "required: expected the file that holds the key")
		isCovered := func(peer Peer) bool { return key.Prefix.Contains(peer.Address.IP.Addr()) }
		check.require(!slices.ContainsFunc(reflector.Mesh, isCovered) && !slices.ContainsFunc(reflector.Switches, func(client Client) bool { return isCovered(client.Peer) }),
			path+".prefix", "%v contains an address of mesh or switches, which do not use TCP-MD5", key.Prefix)
	}
	for index, prefix := range reflector.Allow {
		hasKey := slices.ContainsFunc(reflector.MD5Keys, func(key MD5Key) bool {
			return key.Prefix.Bits() <= prefix.Bits() && key.Prefix.Contains(prefix.Addr())
		})
		check.require(hasKey || !reflector.RequiresAuthentication(reflector.Listen), fmt.Sprintf("allow[%d]", index),
			"%v is not a loopback address, so speakers in %v must be authenticated: set tcp_md5 (--md5-key-file), or insecure: true (--insecure)", reflector.Listen.IP, prefix)
	}
}

func (check *validator) requireSwitchSecurity(edge *Switch) {
	check.require(len(edge.Reflectors) <= maxReflectorsPerSwitch, "reflectors", "%d entries, the limit is %d", len(edge.Reflectors), maxReflectorsPerSwitch)
	check.require(len(edge.Links) <= MaxListLength, "links", "%d entries, the limit is %d", len(edge.Links), MaxListLength)
	check.requireLimit("limits.addresses_per_rack", edge.Limits.AddressesPerRack)
	check.requireLimit("limits.learning_rate", edge.Limits.LearningRate)
	check.requireLimit("limits.broadcast_rate", edge.Limits.BroadcastRate)
	check.requireTLS(&edge.Router, &edge.Process, true)
	for index, link := range edge.Links {
		check.requireVNIRanges(fmt.Sprintf("links[%d].segments", index), link.Segments)
	}
	check.requireStaticSegments(edge.Links)
}

func (check *validator) requireStaticSegments(links []Link) {
	count := 0
	for index, link := range links {
		for _, span := range link.StaticSegments {
			count += int(span.Last-span.First) + 1
			isPermitted := slices.ContainsFunc(link.Segments, func(permitted VNIRange) bool { return permitted.First <= span.First && span.Last <= permitted.Last })
			check.require(link.Segments == nil || isPermitted, fmt.Sprintf("links[%d].static_segments", index), "%d-%d is not within a range of segments", span.First, span.Last)
		}
	}
	check.require(count <= maxStaticSegments, "links", "static_segments list %d tenant segments, the limit is %d", count, maxStaticSegments)
}
