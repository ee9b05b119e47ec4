package config

import (
	"fmt"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// Gateway makes a reflector translate between fabric records and the routes of standard speakers.
type Gateway struct {
	// Segments lists the tenant segments that are shared.
	Segments VNIRanges `yaml:"segments"`
	// VTEPs lists the third-party switches whose routes are imported.
	VTEPs            []VTEP            `yaml:"vteps,omitempty"`
	EthernetSegments []EthernetSegment `yaml:"ethernet_segments,omitempty"`
}

// VTEP is a third-party switch.
type VTEP struct {
	// Address is the next hop of its routes, and the source of its VXLAN.
	Address fabric.RouterID `yaml:"address"`
	// Rack stands for its single-homed hosts.
	Rack fabric.RackID `yaml:"rack"`
	// Speakers holds the router IDs that may advertise its routes. Nil means Address.
	Speakers []fabric.RouterID `yaml:"speakers,omitempty"`
	// Sources lists where its speakers may connect from. Nil means Address, or the speaker's own router ID.
	Sources []netip.Prefix `yaml:"sources,omitempty"`
	// Segments lists the shared tenant segments that it may use. Nil permits all.
	Segments VNIRanges `yaml:"segments,omitempty"`
}

// CheckSpeaker returns an error if routerID is a speaker of a VTEP that does not permit source. gateway may be nil.
func (gateway *Gateway) CheckSpeaker(routerID fabric.RouterID, source fabric.IPv4) error {
	if gateway == nil {
		return nil
	}
	for index, vtep := range gateway.VTEPs {
		isSpeaker := slices.Contains(vtep.Speakers, routerID) || vtep.Speakers == nil && vtep.Address == routerID
		isPermitted := vtep.Sources == nil && (source == fabric.IPv4(vtep.Address) || source == fabric.IPv4(routerID)) ||
			slices.ContainsFunc(vtep.Sources, func(prefix netip.Prefix) bool { return prefix.Contains(source.Addr()) })
		if isSpeaker && !isPermitted {
			return fmt.Errorf("router ID %v is a speaker of VTEP %v, and %v is not in gateway.vteps[%d].sources", routerID, vtep.Address, source, index)
		}
	}
	return nil
}

// listPermittedRanges returns the shared tenant segments that the VTEP at address may use, with adjacent ranges joined.
func (gateway *Gateway) listPermittedRanges(address fabric.RouterID) (ranges VNIRanges) {
	permitted := gateway.VTEPs[slices.IndexFunc(gateway.VTEPs, func(vtep VTEP) bool { return vtep.Address == address })].Segments
	if permitted == nil {
		permitted = gateway.Segments
	}
	for shared := gateway.Segments; len(shared) > 0 && len(permitted) > 0; {
		common := VNIRange{max(shared[0].First, permitted[0].First), min(shared[0].Last, permitted[0].Last)}
		switch last := len(ranges) - 1; {
		case common.First > common.Last:
		case last >= 0 && ranges[last].Last+1 == common.First:
			ranges[last].Last = common.Last
		default:
			ranges = append(ranges, common)
		}
		if shared[0].Last == common.Last {
			shared = shared[1:]
		} else {
			permitted = permitted[1:]
		}
	}
	return ranges
}

// EthernetSegment is a multihomed Ethernet segment of third-party switches.
type EthernetSegment struct {
	ESI   fabric.ESI        `yaml:"esi"`
	Rack  fabric.RackID     `yaml:"rack"`
	VTEPs []fabric.RouterID `yaml:"vteps"`
}

// VNIRanges holds disjoint ranges in ascending order.
type VNIRanges []VNIRange

// Contains reports whether vni is in one of the ranges.
func (ranges VNIRanges) Contains(vni fabric.VNI) bool {
	index, _ := slices.BinarySearchFunc(ranges, vni, func(span VNIRange, vni fabric.VNI) int { return int(span.Last) - int(vni) })
	return index < len(ranges) && ranges[index].First <= vni
}

func (check *validator) requireVNIRanges(path string, ranges VNIRanges) {
	check.require(ranges == nil || len(ranges) > 0, path, "empty list: expected a VNI range, or no key to permit every tenant segment")
	for index := 1; index < len(ranges); index++ {
		check.require(ranges[index-1].Last < ranges[index].First, fmt.Sprintf("%s[%d]", path, index), "expected disjoint ranges in ascending order")
	}
}

func (check *validator) requireVXLAN(edge *Switch) {
	hasPort := edge.Listen.Port == fabric.VXLANPort || edge.Listen.Port+1 == fabric.VXLANPort
	check.require(!edge.HasVXLAN || !hasPort || edge.Listen.IP != fabric.IPv4(edge.RouterID), "listen",
		"%v takes port %d on router_id, which vxlan needs: expected another port", edge.Listen, fabric.VXLANPort)
}

func (check *validator) requireGateway(reflector *Reflector) {
	gateway := reflector.Gateway
	if gateway == nil {
		return
	}
	check.require(len(reflector.Allow) > 0, "allow", "required with gateway: expected the prefixes of the standard speakers")
	check.requireSharedSegments(gateway.Segments, reflector.ASN)
	speakers := map[fabric.RouterID]bool{}
	for _, vtep := range gateway.VTEPs {
		if vtep.Speakers == nil {
			speakers[vtep.Address] = true
		}
		for _, speaker := range vtep.Speakers {
			speakers[speaker] = true
		}
	}
	peerCount := len(reflector.Switches) + len(gateway.VTEPs) + len(speakers)
	check.require(peerCount <= MaxListLength, "gateway.vteps", "switches, gateway.vteps and their speakers have %d entries, the limit is %d", peerCount, MaxListLength)
	for index, client := range reflector.Switches {
		for _, rack := range client.Racks {
			check.firstPaths[[2]any{"gateway", rack}] = fmt.Sprintf("switches[%d].racks", index)
		}
	}
	for index, vtep := range gateway.VTEPs {
		path := fmt.Sprintf("gateway.vteps[%d]", index)
		check.requireRouterID(path+".address", vtep.Address)
		check.requireUnique("", path+".address", vtep.Address)
		check.requireRackID(path+".rack", vtep.Rack)
		check.requireUnique("gateway", path+".rack", vtep.Rack)
		check.requireVNIRanges(path+".segments", vtep.Segments)
		check.requireSources(path+".sources", vtep.Sources)
		check.require(vtep.Speakers == nil || len(vtep.Speakers) > 0, path+".speakers", "empty list: expected router IDs, or no key for %v", vtep.Address)
	}
	for index, segment := range gateway.EthernetSegments {
		path := fmt.Sprintf("gateway.ethernet_segments[%d]", index)
		check.require(!segment.ESI.IsReserved() && segment.ESI.RackID() == fabric.NoRack, path+".esi",
			"%v is not the ESI of a third-party Ethernet segment", segment.ESI)
		check.requireUnique("gateway", path+".esi", segment.ESI)
		check.requireRackID(path+".rack", segment.Rack)
		check.requireUnique("gateway", path+".rack", segment.Rack)
		check.require(len(segment.VTEPs) > 0, path+".vteps", "required: expected addresses of gateway.vteps")
		for vtepIndex, address := range segment.VTEPs {
			vtepPath := fmt.Sprintf("%s.vteps[%d]", path, vtepIndex)
			check.require(slices.ContainsFunc(gateway.VTEPs, func(vtep VTEP) bool { return vtep.Address == address }), vtepPath, "%v is not in gateway.vteps", address)
			check.requireUnique(path, vtepPath, address)
			if check.err == nil {
				check.require(slices.Equal(gateway.listPermittedRanges(address), gateway.listPermittedRanges(segment.VTEPs[0])), vtepPath,
					"%v and %v differ in gateway.vteps[].segments, but each gets the frames of every host on the Ethernet segment: expected equal lists", segment.VTEPs[0], address)
			}
		}
	}
}

// requireSharedSegments checks that each VNI fits a route target, and has route distinguishers of its own.
func (check *validator) requireSharedSegments(ranges VNIRanges, asn uint32) {
	const path, maxShort = "gateway.segments", 1<<16 - 1
	check.require(len(ranges) > 0, path, "required: expected the tenant segments to share, such as [100, 200-299]")
	check.requireVNIRanges(path, ranges)
	byNumber := map[uint16]fabric.VNI{}
	for _, span := range ranges {
		for vni := span.First; vni <= span.Last && check.err == nil; vni++ {
			check.require(asn <= maxShort || vni <= maxShort, path, "VNI %d does not fit a route target with the 4-octet AS number %d", vni, asn)
			check.require(byNumber[uint16(vni)] == 0, path,
				"VNIs %d and %d are equal modulo 65536, so they would share a route distinguisher", byNumber[uint16(vni)], vni)
			byNumber[uint16(vni)] = vni
		}
	}
}
