package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/topology"
)

// A reused IP passes through VMs that exist only for it, so no other traffic depends on who has it. Other VMs ask for its owner.

const (
	ipQueryStream = 160
	// reusedIPShare is the share of load.ip_reuses_per_second that begins a new IP, and renumberingShare that in which a managed owner stays alive.
	reusedIPShare, renumberingShare = 0.25, 0.4
	// The IPs are those of the VM IDs from lastReusedHost down, which no scenario reaches.
	lastReusedHost topology.VMID = 1<<24 - 16
	// An IP is unused for up to maxReuseGap. Each tenure gets queriesPerTenure, in the queryPeriod after its start.
	maxReuseGap, queryPeriod = 300 * time.Millisecond, 4 * time.Second
	queriesPerTenure         = 6
)

// ReusedIP is an IP of the tenant segment VNI, with its owners in order of time. The last one keeps it.
type ReusedIP struct {
	VNI     fabric.VNI
	IP      fabric.IPv4
	Tenures []Tenure
}

// Tenure is the time for which VM has a ReusedIP. It starts with an Event of VM, and ends with another, or with an End of zero never.
type Tenure struct {
	VM         topology.VMID
	Start, End time.Duration
}

// IPQuery makes Source find the owner of IP: by an ARP request, or with IsRouted by a packet to its gateway. Before
// Plan.SettledAt a Source asks for each IP at most once.
type IPQuery struct {
	At       time.Duration
	Source   topology.VMID
	IP       fabric.IPv4
	IsRouted bool
}

// GetIPAt is GetIP for a VM that may have a ReusedIP after the events until at.
func (plan *Plan) GetIPAt(id topology.VMID, at time.Duration) fabric.IPv4 {
	if reused := plan.reusedByVM[id]; reused != nil && slices.ContainsFunc(reused.Tenures, func(tenure Tenure) bool {
		return tenure.VM == id && tenure.Start <= at && (tenure.End == 0 || at < tenure.End)
	}) {
		return reused.IP
	}
	return plan.GetIP(id)
}

// IsReusedIP reports whether ip is that of an element of ReusedIPs.
func (plan *Plan) IsReusedIP(ip fabric.IPv4) bool {
	index := int(lastReusedHost) - int(topology.FindVMByIP(ip))
	return index >= 0 && index < len(plan.ReusedIPs) && plan.ReusedIPs[index].IP == ip
}

// addIPReuse begins a ReusedIP, or takes one from its owner. That is deleted, or migrates and arrives with its own IP.
func (generator *eventGenerator) addIPReuse() {
	plan, random := generator.plan, generator.random
	if len(plan.ReusedIPs) == 0 || random.Float64() < reusedIPShare {
		vni := plan.Topology.VMs[random.IntN(len(plan.Topology.VMs))].VNI
		if added := (&ReusedIP{VNI: vni, IP: plan.Topology.GetIP(lastReusedHost-topology.VMID(len(plan.ReusedIPs)), vni)}); generator.startTenure(added) {
			plan.ReusedIPs = append(plan.ReusedIPs, added)
		}
		return
	}
	reused, gap := plan.ReusedIPs[random.IntN(len(plan.ReusedIPs))], time.Duration(random.Int64N(int64(maxReuseGap)))
	current := &reused.Tenures[len(reused.Tenures)-1]
	if current.End != 0 || generator.now+gap >= plan.LoadEnd {
		return
	}
	to := fabric.NoRack
	if plan.GetVM(current.VM).IsManaged && random.Float64() < renumberingShare {
		to = generator.drawRack(plan.Topology.GetSegment(reused.VNI).HomeSite, random.IntN(2) == 0, generator.getLocation(current.VM))
	}
	current.End = generator.appendEvent(current.VM, to).At
	generator.schedule(generator.now+gap, func() { generator.startTenure(reused) })
}

// startTenure gives reused to a new VM, or to a former owner that migrates. It reports false if no rack is open.
func (generator *eventGenerator) startTenure(reused *ReusedIP) bool {
	plan, random := generator.plan, generator.random
	id, from := topology.VMID(plan.CountVMs()), fabric.NoRack
	if count := len(reused.Tenures); count > 0 {
		if former := reused.Tenures[random.IntN(count)].VM; generator.getLocation(former) != fabric.NoRack {
			id, from = former, generator.getLocation(former)
		}
	}
	to := generator.drawRack(plan.Topology.GetSegment(reused.VNI).HomeSite, random.IntN(2) == 0, from)
	switch {
	case to == fabric.NoRack:
		return false
	case from == fabric.NoRack:
		generator.createVM(reused.VNI, to)
	default:
		generator.appendEvent(id, to)
	}
	plan.reusedByVM[id] = reused
	reused.Tenures = append(reused.Tenures, Tenure{VM: id, Start: plan.Events[len(plan.Events)-1].At})
	return true
}

// addIPQueries asks for each ReusedIP after each change of its owner, and once the fabric has settled.
func (plan *Plan) addIPQueries() {
	random := newRandom(plan.Topology.Scenario, ipQueryStream)
	for _, reused := range plan.ReusedIPs {
		hasAsked := map[topology.VMID]bool{}
		addQuery := func(at time.Duration) {
			if source, isFound := plan.drawQuerySource(random, reused.VNI); isFound && !hasAsked[source] {
				hasAsked[source] = true
				plan.IPQueries = append(plan.IPQueries, IPQuery{at, source, reused.IP, plan.GetVM(source).VNI != reused.VNI})
			}
		}
		for _, tenure := range reused.Tenures {
			for range queriesPerTenure {
				addQuery(min(tenure.Start+time.Duration(random.Int64N(int64(queryPeriod))), plan.LoadEnd+queryPeriod/2))
			}
		}
		clear(hasAsked)
		for range queriesPerTenure {
			addQuery(plan.SettledAt)
		}
	}
	slices.SortStableFunc(plan.IPQueries, func(left, right IPQuery) int { return cmp.Compare(left.At, right.At) })
}

// drawQuerySource returns a VM that is never deleted: of vni, or for half of the draws of any subnet of its network.
func (plan *Plan) drawQuerySource(random *rand.Rand, vni fabric.VNI) (source topology.VMID, isFound bool) {
	segment := plan.Topology.GetSegment(vni)
	if len(segment.Network) > 1 && random.IntN(2) == 0 {
		segment = plan.Topology.GetSegment(segment.Network[random.IntN(len(segment.Network))])
	}
	if segment.VMCount == 0 {
		return 0, false
	}
	source = segment.FirstVM + topology.VMID(random.IntN(segment.VMCount))
	return source, !plan.traffic.deleted[source]
}
