package config

import (
	"fmt"
	"math"
	"net/netip"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/timing"
)

const (
	// asTrans is the placeholder for a four-octet AS number (RFC 6793).
	asTrans = 23456
	// maxDuration keeps sums of an instant and a few configured durations from overflowing.
	maxDuration = 365 * 24 * time.Hour
	// MinRecoveryTimeout is the lower limit of recovery_timeout.
	MinRecoveryTimeout = time.Millisecond
)

// ErrorFunc builds the error for an invalid key path. Document.Errorf is one.
type ErrorFunc func(path, format string, arguments ...any) error

// validator keeps the first error.
type validator struct {
	newError ErrorFunc
	err      error
	// firstPaths maps a value that must be unique to the key path at which it first occurred.
	firstPaths map[any]string
}

func newValidator(newError ErrorFunc) *validator {
	return &validator{newError: newError, firstPaths: map[any]string{}}
}

func (check *validator) require(isValid bool, path, format string, arguments ...any) {
	if !isValid && check.err == nil {
		check.err = check.newError(path, format, arguments...)
	}
}

// requireUnique rejects the second occurrence of value within scope.
func (check *validator) requireUnique(scope, path string, value any) {
	key := [2]any{scope, value}
	firstPath, isDuplicate := check.firstPaths[key]
	check.require(!isDuplicate, path, "%v is already used by %s", value, firstPath)
	check.firstPaths[key] = path
}

func (check *validator) requireDuration(path string, value, minimum, maximum time.Duration) {
	check.require(value >= minimum && value <= maximum, path, "%v is out of range: expected %v to %v", value, minimum, maximum)
}

func (check *validator) requireRouterID(path string, id fabric.RouterID) {
	check.require(id != 0, path, "required: expected an IPv4 address such as 10.0.0.1")
	firstOctet := id >> 24
	check.require(firstOctet != 0 && firstOctet != 127 && firstOctet < 224, path,
		"%v is not a valid router ID: expected a unicast address outside 0.0.0.0/8 and 127.0.0.0/8", id)
}

func (check *validator) requirePort(path string, endpoint fabric.Endpoint) {
	check.require(endpoint.Port != 0 && endpoint.Port != math.MaxUint16, path,
		"port %d is out of range: expected 1 to 65534, because the next port carries BFD", endpoint.Port)
}

func (check *validator) requirePeerEndpoint(path string, endpoint fabric.Endpoint) {
	check.require(endpoint != fabric.Endpoint{}, path, "required: expected IPv4:port, such as %v", DefaultListen)
	check.require(endpoint.IP != 0 && endpoint.IP>>24 < 224, path, "%v is not a unicast address", endpoint.IP)
	check.requirePort(path, endpoint)
}

func (check *validator) requireRackID(path string, rack fabric.RackID) {
	check.require(rack != fabric.NoRack && rack <= fabric.MaxRackID, path,
		"rack ID %d is out of range: expected 1 to %d", rack, fabric.MaxRackID)
}

func (check *validator) requirePeer(scope, path string, peer Peer) {
	check.requireRouterID(path+".router_id", peer.RouterID)
	check.requireUnique(scope, path+".router_id", peer.RouterID)
	check.requirePeerEndpoint(path+".address", peer.Address)
	check.requireUnique(scope, path+".address", peer.Address)
}

func (check *validator) requirePeers(scope, path string, peers []Peer) {
	for index, peer := range peers {
		check.requirePeer(scope, fmt.Sprintf("%s[%d]", path, index), peer)
	}
}

func (check *validator) requireProcess(process *Process) {
	check.requirePort("listen", process.Listen)
	check.requireUnique("", "listen", process.Listen)
	check.requireDuration("bfd_interval", process.BFDInterval, time.Millisecond, time.Minute)
	if process.Lab != nil {
		check.require(process.Lab.Directory != "", "lab.directory", "required")
		check.require(process.Lab.Name != "", "lab.name", "required")
	}
}

func (check *validator) requireRouter(router *Router) {
	check.requireRouterID("router_id", router.RouterID)
	check.requireUnique("", "router_id", router.RouterID)
	check.require(router.ASN != 0, "asn", "required: expected an AS number from 1 to %d, such as 65000", uint32(math.MaxUint32-1))
	check.require(router.ASN != asTrans && router.ASN != math.MaxUint32, "asn", "AS number %d is reserved", router.ASN)
	check.requireDuration("recovery_timeout", router.RecoveryTimeout, MinRecoveryTimeout, maxDuration)
}

// Validate returns the first impossible setting of a configuration whose defaults are applied.
func (reflector *Reflector) Validate(newError ErrorFunc) error {
	check := newValidator(newError)
	check.requireProcess(&reflector.Process)
	check.requireAdminListen(&reflector.Process, reflector.TLS)
	check.requireSealing(&reflector.Process, reflector.TLS)
	check.requireRouter(&reflector.Router)
	check.require(reflector.DataDir != "", "data_dir", "required: expected the directory of the reflector's store")
	check.requireDuration("tombstone_retention", reflector.TombstoneRetention, timing.MinTombstoneRetention, maxDuration)
	check.requirePeers("", "mesh", reflector.Mesh)
	for index, client := range reflector.Switches {
		path := fmt.Sprintf("switches[%d]", index)
		check.requirePeer("", path, client.Peer)
		for rackIndex, rack := range client.Racks {
			rackPath := fmt.Sprintf("%s.racks[%d]", path, rackIndex)
			check.requireRackID(rackPath, rack)
			check.requireUnique(path, rackPath, rack)
		}
	}
	for index, filter := range reflector.Filters {
		path := fmt.Sprintf("filters[%d]", index)
		check.require(filter.RouterID != 0, path+".router_id", "required: expected the BGP identifier of a standard speaker")
		check.requireUnique("filters", path+".router_id", filter.RouterID)
		check.requireSources(path+".sources", filter.Sources)
		check.require(len(filter.RouteTargets) > 0, path+".route_targets", "required: expected a list such as [\"65000:100\"]")
	}
	for index, prefix := range reflector.Allow {
		check.require(prefix.Addr().Is4(), fmt.Sprintf("allow[%d]", index), "%v is not an IPv4 prefix", prefix)
	}
	check.require(len(reflector.Mesh)+len(reflector.Switches)+len(reflector.Allow) > 0, "allow",
		"required when no peer is configured: expected a prefix such as 127.0.0.0/8")
	check.requireReflectorSecurity(reflector)
	check.requireGateway(reflector)
	return check.err
}

// Validate returns the first impossible setting of a configuration whose defaults are applied.
func (edge *Switch) Validate(newError ErrorFunc) error {
	check := newValidator(newError)
	check.requireProcess(&edge.Process)
	check.requireAdminListen(&edge.Process, edge.TLS)
	check.requireSealing(&edge.Process, edge.TLS)
	check.require(edge.Listen.IP != 0, "listen", "0.0.0.0 is not a tunnel endpoint: expected the address at which other switches reach this one")
	check.requireRouter(&edge.Router)
	check.requireUnderlayMTU(edge.UnderlayMTU)
	check.requireDuration("address_timeout", edge.AddressTimeout, time.Millisecond, maxDuration)
	check.require(edge.LookupThreshold >= 1 && edge.LookupThreshold <= MaxLookupThreshold, "lookup_threshold", "expected 1 to %d records, got %d", MaxLookupThreshold, edge.LookupThreshold)
	check.requireDuration("segment_hold_down", edge.SegmentHoldDown, time.Millisecond, maxDuration)
	check.require(len(edge.Reflectors) > 0, "reflectors", "required: expected at least one reflector")
	check.requirePeers("", "reflectors", edge.Reflectors)
	for index, link := range edge.Links {
		path := fmt.Sprintf("links[%d]", index)
		check.requireRackID(path+".rack", link.Rack)
		check.requireUnique("", path+".rack", link.Rack)
		check.requirePeerEndpoint(path+".address", link.Address)
		check.require(link.Address != edge.Listen, path+".address", "%v is this switch's listen: expected that of a rack process", link.Address)
	}
	check.requireSwitchSecurity(edge)
	check.requireVXLAN(edge)
	return check.err
}

// Validate returns the first impossible setting of a configuration whose defaults are applied.
func (host *RackHost) Validate(newError ErrorFunc) error {
	check := newValidator(newError)
	check.requireProcess(&host.Process)
	check.requireUnderlayMTU(host.UnderlayMTU)
	check.requireAdminListen(&host.Process, host.TLS)
	check.requireSealing(&host.Process, host.TLS)
	check.requireSealingMode(&host.Process, host.IsInsecure)
	check.require(len(host.Racks) > 0, "racks", "required: expected at least one rack")
	for index, rack := range host.Racks {
		path := fmt.Sprintf("racks[%d]", index)
		check.requireRackID(path+".id", rack.ID)
		check.requireUnique("", path+".id", rack.ID)
		check.require(len(rack.Switches) > 0 && len(rack.Switches) <= fabric.MaxLinksPerRack, path+".switches",
			"expected 1 to %d switches, got %d", fabric.MaxLinksPerRack, len(rack.Switches))
		check.requirePeers(path, path+".switches", rack.Switches)
		for vmIndex, vm := range rack.VMs {
			check.requireVM(fmt.Sprintf("%s.vms[%d]", path, vmIndex), vm)
		}
	}
	for index, retired := range host.RetiredRacks {
		check.requireRetiredRack(fmt.Sprintf("retired_racks[%d]", index), retired)
	}
	return check.err
}

// Validate checks the entry of retired_racks at path.
func (retired RetiredRack) Validate(path string, newError ErrorFunc) error {
	check := newValidator(newError)
	check.requireRetiredRack(path, retired)
	return check.err
}

func (check *validator) requireRetiredRack(path string, retired RetiredRack) {
	check.requireRackID(path+".id", retired.ID)
	check.require(!retired.Time.IsZero(), path+".time", "required: expected the time of the retirement, such as 2027-01-10T18:00:00Z")
}

func (check *validator) requireVM(path string, vm VM) {
	check.require(vm.VNI != 0 && vm.VNI <= fabric.MaxVNI, path+".vni", "VNI %d is out of range: expected 1 to %d", vm.VNI, fabric.MaxVNI)
	check.require(vm.MAC != 0 && !vm.MAC.IsMulticast(), path+".mac", "expected a unicast MAC address, got %v", vm.MAC)
	check.require(!vm.MAC.IsReserved(), path+".mac", "%v is reserved: the fabric uses %s", vm.MAC, fabric.ReservedMACs)
	check.require(vm.IP != 0, path+".ip", "required: expected an IPv4 address")
	check.require(!vm.IP.Addr().IsMulticast() && vm.IP != math.MaxUint32, path+".ip", "%v is not a unicast address", vm.IP)
	scope := fmt.Sprint("VNI ", vm.VNI)
	check.requireUnique(scope, path+".mac", vm.MAC)
	check.requireUnique(scope, path+".ip", vm.IP)
}

func (check *validator) requireSources(path string, sources []netip.Prefix) {
	check.require(sources == nil || len(sources) > 0, path, "empty list: expected IPv4 prefixes, or no key for the default")
	for index, prefix := range sources {
		check.require(prefix.Addr().Is4(), fmt.Sprintf("%s[%d]", path, index), "expected an IPv4 prefix")
	}
}
