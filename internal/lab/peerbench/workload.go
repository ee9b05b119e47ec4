package peerbench

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

const (
	asn = 65000
	// Client i has router ID and next hop firstRouterID+i, and source address firstSourceIP+i.
	firstRouterID = 10<<24 | 1<<16 | 1
	firstSourceIP = 127<<24 | 1<<16 | 1
	firstVMIP     = 100 << 24

	withdrawalInterval = 100 * time.Millisecond
	zipfExponent       = 1.1
)

// move takes a VM from one client to another, never back to its home client. So a route with the
// home client's RD always has sequence number zero.
type move struct {
	vm, from, to int
	sequence     uint32
}

// workload is the immutable plan of a run. VM i starts at its home client, i modulo ClientCount.
type workload struct {
	Options
	// The clients from steadyCount on reconnect in the storm.
	steadyCount int
	// moves holds the moves phase, then from stormStart the storm.
	moves      []move
	stormStart int
	// movesByVM lists indexes into moves. The move with sequence number n is at index n-1.
	movesByVM map[int][]int
	// segmentCount is the number of per-ES routes, each withdrawn once during the storm.
	segmentCount int
}

func newWorkload(options Options) *workload {
	plan := &workload{
		Options: options, steadyCount: options.ClientCount - options.ClientCount/4, movesByVM: map[int][]int{},
		stormStart:   int(options.Duration.Seconds() * float64(options.MoveRate)),
		segmentCount: int(options.Duration / withdrawalInterval),
	}
	random := rand.New(rand.NewPCG(options.Seed, 0))
	zipf := rand.NewZipf(random, zipfExponent, 1, uint64(options.RouteCount-1))
	for len(plan.moves) < 2*plan.stormStart {
		vm := int(mixBits(zipf.Uint64()+uint64(random.IntN(2))<<32) % uint64(options.RouteCount))
		next := move{vm: vm, from: plan.getHome(vm), to: random.IntN(plan.steadyCount), sequence: 1}
		if history := plan.movesByVM[vm]; len(history) > 0 {
			next.from, next.sequence = plan.moves[history[len(history)-1]].to, uint32(len(history)+1)
		}
		if next.from < plan.steadyCount && next.to != next.from && next.to != plan.getHome(vm) {
			plan.movesByVM[vm] = append(plan.movesByVM[vm], len(plan.moves))
			plan.moves = append(plan.moves, next)
		}
	}
	return plan
}

func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func (plan *workload) getHome(vm int) int { return int(uint32(vm) % uint32(plan.ClientCount)) }

func (plan *workload) getVNI(vm int) uint32 {
	return 1 + uint32(mixBits(uint64(vm)^plan.Seed<<32)>>32*uint64(plan.TargetCount)>>32)
}

func (plan *workload) getSegmentOwner(segment int) int { return segment % plan.steadyCount }

// Offsets of the fields that vary between the type 2 routes of a run.
const (
	offsetOwner    = 4
	offsetRDNumber = 8
	offsetESIOwner = 16
	offsetVM       = 27
	offsetIP       = 32
	offsetLabel    = 36
)

type macRoute [39]byte

var macRouteTemplate = macRoute((&bgp.Route{
	Type: bgp.RouteMACIP, RD: bgp.NewIPv4RD(0, 0), MAC: [6]byte{2}, IP: fabric.IPv4(firstVMIP).Addr(),
}).AppendTo(nil))

// makeMACRoute patches a template, because every received route is compared with its result.
func makeMACRoute(vm, owner int, vni uint32) macRoute {
	route := macRouteTemplate
	binary.BigEndian.PutUint32(route[offsetOwner:], uint32(firstRouterID+owner))
	binary.BigEndian.PutUint16(route[offsetRDNumber:], uint16(vni))
	binary.BigEndian.PutUint32(route[offsetESIOwner:], uint32(firstRouterID+owner))
	binary.BigEndian.PutUint32(route[offsetVM:], uint32(vm))
	binary.BigEndian.PutUint32(route[offsetIP:], uint32(firstVMIP+vm))
	binary.BigEndian.PutUint16(route[offsetLabel+1:], uint16(vni))
	return route
}

func (plan *workload) makeSegmentRoute(segment int) bgp.NLRI {
	route := bgp.Route{
		Type: bgp.RouteAutoDiscovery, RD: bgp.NewIPv4RD(uint32(firstRouterID+plan.getSegmentOwner(segment)), 0), Tag: bgp.MaxEthernetTag,
	}
	binary.BigEndian.PutUint32(route.ESI[6:], uint32(segment+1))
	return route.AppendTo(nil)
}

func appendAdvertisement(buffer []byte, owner int, vni uint32, nlri []byte, extra ...bgp.ExtendedCommunity) []byte {
	communities := append([]bgp.ExtendedCommunity{
		bgp.NewRouteTarget(asn, vni), bgp.NewExtendedCommunity(bgp.KindEncapsulation, bgp.EncapsulationVXLAN),
	}, extra...)
	nextHop := binary.BigEndian.AppendUint32(nil, uint32(firstRouterID+owner))
	return bgp.AppendReach(buffer, bgp.FamilyEVPN, nextHop, nlri, bgp.AppendExtendedCommunities(bgp.AppendInternalAttributes(nil), communities...))
}

func encodeWithdrawal(nlri bgp.NLRI) []byte {
	return bgp.AppendUnreach(nil, bgp.FamilyEVPN, nlri.AppendKey(nil))
}

// encodeTable returns a client's initial routes, packed by route target, and End-of-RIB. It stays
// valid for a client that reconnects, because such a client takes no part in moves.
func (plan *workload) encodeTable(owner int) (encoded []byte) {
	const routesPerUpdate = 100
	for segment := range plan.segmentCount {
		if plan.getSegmentOwner(segment) == owner {
			encoded = appendAdvertisement(encoded, owner, 1, plan.makeSegmentRoute(segment), bgp.NewExtendedCommunity(bgp.KindESILabel, 0))
		}
	}
	routesByVNI := make([][]byte, plan.TargetCount+1)
	for vm := owner; vm < plan.RouteCount; vm += plan.ClientCount {
		vni := plan.getVNI(vm)
		route := makeMACRoute(vm, owner, vni)
		routesByVNI[vni] = append(routesByVNI[vni], route[:]...)
	}
	for vni, routes := range routesByVNI {
		for nlri := range slices.Chunk(routes, routesPerUpdate*len(macRoute{})) {
			encoded = appendAdvertisement(encoded, owner, uint32(vni), nlri)
		}
	}
	return bgp.AppendEndOfRIB(encoded, bgp.FamilyEVPN)
}
