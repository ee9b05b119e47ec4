package irb

import (
	"cmp"
	"net/netip"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
)

type hopKind uint8

const (
	hopNone hopKind = iota
	// hopGateway is an address of the gateway itself.
	hopGateway
	// hopUnresolved is a host of tenant whose record the switch lacks.
	hopUnresolved
	// hopHost is mac in tenant.
	hopHost
	// hopExternal is the Router's MAC mac of vtep, in the L3 VNI vni.
	hopExternal
)

// nextHop is the result of a lookup in a network.
type nextHop struct {
	kind   hopKind
	vni    fabric.VNI
	mac    fabric.MAC
	tenant *tenants.Segment
	vtep   *paths.Remote
	// ip is the address to search for, if a hopUnresolved has one.
	ip fabric.IP
	// isUsable means that the switch has a path. isStable means that the choice depends only on the networks and on tenant.
	isUsable, isStable bool
	// preference, and then weight, order the next hops of one prefix.
	preference, weight uint64
}

// vmPreference puts the VMs of a prefix above its external routes.
const vmPreference = 1<<64 - 1

func (hop *nextHop) isBetter(other *nextHop) bool {
	switch {
	case hop.kind == hopNone || other.kind == hopNone:
		return hop.kind != hopNone
	case hop.isUsable != other.isUsable:
		return hop.isUsable
	}
	return cmp.Or(cmp.Compare(hop.preference, other.preference), cmp.Compare(hop.weight, other.weight)) > 0
}

// selectNextHop takes the longest match that has a usable next hop, or else the longest that has any. The weights are
// those of rendezvous hashing, so the loss of one next hop moves only its own flows.
func (r *Router) selectNextHop(now fabric.Instant, q *request, destination netip.Addr) (lastResort nextHop) {
	for maxBits, isFirst := destination.BitLen(), true; ; isFirst = false {
		prefix, records := r.Networks.FindMatch(q.network, destination, maxBits)
		switch {
		case len(records) == 0:
			return lastResort
		case records[0].Kind == vrf.KindSubnet && lastResort.kind != hopNone:
			return lastResort
		case records[0].Kind == vrf.KindSubnet:
			hop := r.findHost(now, q.network, records[0], destination)
			hop.isStable = hop.isStable && isFirst
			return hop
		case isFirst && prefix.Bits() > 0 && r.isGateway(q.network, destination):
			return nextHop{kind: hopGateway}
		}
		best := r.selectCandidate(now, q, records)
		if best.kind == hopExternal && prefix.IsSingleIP() {
			// A speaker withdraws the route of a host only after it has heard of its move into one of our racks.
			if own := r.findHost(now, q.network, r.findSubnetRecord(q.network, destination), destination); own.isStable && r.isInOwnRack(&own) {
				return own
			}
		}
		if best.isUsable {
			_, shorter := r.Networks.FindMatch(q.network, destination, prefix.Bits()-1)
			best.isStable = best.isStable && isFirst && len(records) == 1 && len(shorter) == 0 && records[0].Kind == vrf.KindDeclaration
			return best
		}
		if maxBits = prefix.Bits() - 1; lastResort.kind == hopNone {
			lastResort = best
		}
	}
}

// findSubnetRecord returns the subnet of network that contains address, or nil.
func (r *Router) findSubnetRecord(network vrf.NetworkID, address netip.Addr) *vrf.Record {
	for maxBits := address.BitLen(); ; {
		prefix, records := r.Networks.FindMatch(network, address, maxBits)
		if len(records) == 0 {
			return nil
		}
		if maxBits = prefix.Bits() - 1; records[0].Kind == vrf.KindSubnet {
			return records[0]
		}
	}
}

func (r *Router) isGateway(network vrf.NetworkID, address netip.Addr) bool {
	record := r.findSubnetRecord(network, address)
	return record != nil && record.Value.(*vrf.Subnet).IsGateway(address)
}

// findHost resolves address in the subnet of record, which may be nil.
func (r *Router) findHost(now fabric.Instant, network vrf.NetworkID, record *vrf.Record, address netip.Addr) nextHop {
	if record == nil {
		return nextHop{}
	}
	subnet := r.findSubnet(fabric.VNI(record.Index))
	switch {
	case subnet == nil || subnet.Network != network || !vrf.IsHostAddress(subnet.FindGateway(address), address):
		return nextHop{}
	case subnet.IsGateway(address):
		return nextHop{kind: hopGateway}
	}
	hop := nextHop{kind: hopUnresolved, vni: subnet.VNI, tenant: r.importSegment(now, subnet.VNI), ip: address.As16()}
	if hop.tenant == nil {
		return nextHop{}
	}
	if !r.lookUpIP(now, hop.tenant, hop.ip) {
		return hop
	}
	host := r.resolveHost(now, hop.tenant, hop.ip)
	if host.mac == 0 {
		return hop
	}
	if hop.kind, hop.mac, hop.isStable = hopHost, host.mac, host.isCertain; host.needsSearch {
		r.searchHost(now, network, &hop)
	}
	return hop
}

// lookUpIP reports whether the table decides where ip is. A cut-off switch gets no answer, so it routes by the records that it holds.
// So does one whose reflectors all recover, but it awaits the answer for an IP without an owner.
func (r *Router) lookUpIP(now fabric.Instant, tenant *tenants.Segment, ip fabric.IP) bool {
	return r.Tenants.LookUpIP(now, tenant, ip) || tenant.IsPartial() && r.IsLearning && (!r.IsOnline || !r.IsServing && tenant.FindIPOwner(ip).MAC != 0)
}

// importSegment returns nil only for a trace, which joins nothing.
func (r *Router) importSegment(now fabric.Instant, vni fabric.VNI) *tenants.Segment {
	if r.IsTracing {
		return r.Tenants.Find(vni)
	}
	return r.Tenants.Join(now, vni)
}

// selectCandidate returns the best next hop of the declarations and external routes of one prefix, which may be hopNone.
func (r *Router) selectCandidate(now fabric.Instant, q *request, records []*vrf.Record) (best nextHop) {
	flowHash := r.pending.fragments.hashFlow(q.frame)
	getWeight := func(identity uint64) uint64 { return packet.Mix(flowHash ^ packet.Mix(identity)) }
	for _, record := range records {
		var hop nextHop
		switch value := record.Value.(type) {
		case *vrf.Declaration:
			weight := getWeight(getHostIdentity(value.VM))
			if best.isUsable && best.preference == vmPreference && weight <= best.weight {
				continue
			}
			hop = r.findDeclaredVM(now, q, value.VM, fabric.RackID(record.Owner))
			hop.preference, hop.weight = vmPreference, weight
		case *vrf.ExternalRoute:
			hop = r.findExternalHop(now, q, value)
			if hop.preference, hop.weight = value.Preference, getWeight(getHostIdentity(fabric.Key{VNI: hop.vni, MAC: hop.mac})); hop.vtep != nil {
				hop.weight = getWeight(uint64(hop.vtep.ID))
			}
		}
		if hop.isBetter(&best) {
			best = hop
		}
	}
	return best
}

func getHostIdentity(host fabric.Key) uint64 { return uint64(host.MAC) ^ uint64(host.VNI)<<40 }

// declarationLag is how long after a move the declaration of the new rack may take to arrive. That of another rack stands in for it.
const declarationLag = time.Second

// findDeclaredVM resolves the declaration of vm by rack.
func (r *Router) findDeclaredVM(now fabric.Instant, q *request, vm fabric.Key, rack fabric.RackID) nextHop {
	if subnet := r.findSubnet(vm.VNI); subnet == nil || subnet.Network != q.network || vm == (fabric.Key{VNI: q.vni, MAC: packet.GetSource(q.frame)}) {
		return nextHop{}
	}
	hop := nextHop{kind: hopUnresolved, vni: vm.VNI, mac: vm.MAC, tenant: r.importSegment(now, vm.VNI), isUsable: true}
	if hop.tenant == nil {
		return nextHop{}
	}
	if !r.Tenants.LookUpAddress(now, hop.tenant, vm.MAC) {
		// A cut-off switch gets no answer.
		hop.isUsable = r.IsOnline || !r.IsLearning
		return hop
	}
	record, _ := hop.tenant.Get(vm.MAC)
	age := time.Duration(r.Clock.Read(now) - record.GetClaimTime())
	if record.Location() == fabric.NoRack || record.Rack != rack && age.Abs() >= declarationLag {
		return nextHop{}
	}
	hop.kind, hop.isStable = hopHost, record.Rack == rack
	hop.isUsable = r.mayReachHost(now, q, &hop)
	return hop
}

func (r *Router) isInOwnRack(hop *nextHop) bool {
	location, _ := hop.tenant.GetLocation(hop.mac)
	return !r.Paths.GetOrCreateRack(location).IsThirdParty()
}

func (r *Router) mayReachHost(now fabric.Instant, q *request, hop *nextHop) bool {
	location, _ := hop.tenant.GetLocation(hop.mac)
	p := packet.Packet{Kind: packet.KindUnicast, VNI: hop.vni, Ingress: r.Config.RouterID, Frame: q.frame}
	return r.Paths.MayReachRack(now, r.Paths.GetOrCreateRack(location), &p)
}

// findExternalHop never returns a packet from a third-party switch to one, so two default routes form no loop.
func (r *Router) findExternalHop(now fabric.Instant, q *request, route *vrf.ExternalRoute) nextHop {
	vtep := r.Paths.FindRemote(route.VTEP)
	switch {
	case vtep == nil || !vtep.Endpoint.IsThirdParty() || r.Networks.FindL3Network(route.VNI) != q.network:
		return nextHop{}
	case route.Rack != fabric.NoRack && !r.Paths.FindRack(route.Rack).HasLinkTo(vtep):
		// The withdrawal of a per-ES route invalidates the routes of its hosts (RFC 7432 section 8.2).
		return nextHop{}
	case route.GatewayIP.IsValid():
		hop := r.findHost(now, q.network, r.findSubnetRecord(q.network, route.GatewayIP), route.GatewayIP)
		if hop.kind == hopGateway {
			return nextHop{}
		}
		hop.isUsable = hop.kind == hopHost && r.mayReachHost(now, q, &hop)
		return hop
	case q.vtep != nil:
		return nextHop{}
	}
	return nextHop{kind: hopExternal, vni: route.VNI, mac: route.RouterMAC, vtep: vtep, isUsable: vtep.IsReachable()}
}
