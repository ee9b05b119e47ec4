package learning

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
)

// IsAddressResolution reports whether frame may be ARP or neighbor discovery. No other frame of a source
// that is in its rack, and has no task, matters to LearnSource or SnoopFrame.
func IsAddressResolution(frame []byte) bool {
	return packet.GetEtherType(frame) != packet.EtherTypeIPv4 && (packet.HasARPType(frame) || packet.DecodeIPClaim(frame).Kind != packet.NoClaim)
}

// DependsOnIPOwner reports whether the handling of p, for which IsAddressResolution holds, depends on who has its IPs.
// The announcement of a declared IP takes it from any owner, and an answer for the IP that the address has takes none.
func DependsOnIPOwner(tenant *tenants.Segment, p *packet.Packet) bool {
	claim := newFrameClaim(p, packet.DecodeIPClaim(p.Frame))
	if packet.IsProbeReply(p.Frame) {
		record, _ := tenant.Get(claim.mac)
		return claim.rank != fabric.RankDeclared && record.IP.ToIP() != claim.ip
	}
	return claim.rank != fabric.RankDeclared || claim.basis != basisAnnouncement
}

// Finding is the result of SnoopFrame.
type Finding uint8

const (
	// NoFinding leaves the frame to ordinary forwarding.
	NoFinding Finding = iota
	// IPMayHaveMoved means that another MAC may have had the claimed IP, so that other hosts need to see a gratuitous ARP.
	IPMayHaveMoved
	// FrameWithheld means that the Prober forwards the frame later, or never.
	FrameWithheld
)

// SnoopFrame looks for an IP address that the sender of a frame may have taken. Like LearnSource it
// claims nothing, and only starts probes.
func (learner *Learner) SnoopFrame(now fabric.Instant, l *links.Link, tenant *tenants.Segment, p *packet.Packet) Finding {
	asserted := packet.DecodeIPClaim(p.Frame)
	if asserted.Kind == packet.NoClaim {
		learner.snoopSourceIPv6(now, l, tenant, p)
		return NoFinding
	}
	neighborCache, claim, finding := learner.neighborCache, newFrameClaim(p, asserted), NoFinding
	var owner fabric.Binding
	if claim.rank != fabric.RankDeclared && asserted.Kind != packet.ClaimByDetection {
		owner = neighborCache.findPrevailingOwner(l, tenant, claim)
	}
	var t *bindingTask
	switch {
	case asserted.MAC != claim.mac && asserted.MAC == owner.MAC:
		return NoFinding
	case asserted.MAC != claim.mac:
		neighborCache.verifyRival(now, l, tenant, asserted.MAC, claim.ip)
	case needsBinding(l, tenant, p, claim):
		if finding = IPMayHaveMoved; changesBinding(tenant, claim, asserted) {
			if t = neighborCache.confirmBinding(now, l, tenant, claim); t != nil && !t.isDeferred() && owner.MAC != 0 {
				neighborCache.deferClaim(now, t)
				owner = t.prevailing
			}
		}
	}
	if t == nil && p.IsFromPort && asserted.MAC == claim.mac && asserted.Kind != packet.ClaimByDetection {
		neighborCache.bindUndeclaredIP(now, l, p, claim.ip)
	}
	if neighborCache.withholdFrame(now, t, &owner, claim, p) {
		return FrameWithheld
	}
	return finding
}

// bindUndeclaredIP follows p, whose source has used ip. If that is undeclared, and is the IP of its address or is about
// to be, the other switches would take it for declared, and answer requests from the table. So it gets a binding with its rank.
func (neighborCache *NeighborCache) bindUndeclaredIP(now fabric.Instant, l *links.Link, p *packet.Packet, ip fabric.IP) {
	tenant, mac := neighborCache.tenants.Find(p.VNI), packet.GetSource(p.Frame)
	if p.IsDeclared || ip.ToIPv4() == 0 || tenant == nil {
		return
	}
	claim, _ := neighborCache.findTasks(localKey{fabric.Key{VNI: tenant.VNI(), MAC: mac}, l.Rack}, ip)
	if owner := tenant.FindIPOwner(ip); claim == nil && owner.Binding.MAC == 0 && !owner.HasRival(mac) {
		neighborCache.confirmBinding(now, l, tenant, ipClaim{mac: mac, ip: ip})
	}
}

// needsBinding reports whether the address of the sender of p cannot express claim by itself.
func needsBinding(l *links.Link, tenant *tenants.Segment, p *packet.Packet, claim ipClaim) bool {
	record, _ := tenant.Get(claim.mac)
	owner, ip := tenant.FindIPOwner(claim.ip), claim.ip.ToIPv4()
	isFurther := record.IP != ip && (record.IP != 0 || p.IsManaged && record.Location() == l.Rack)
	return ip == 0 || owner.Binding.MAC != 0 || isFurther || owner.HasRival(claim.mac)
}

// changesBinding reports whether the table lacks claim, or may be about to get a record that an announcement must supersede.
func changesBinding(tenant *tenants.Segment, claim ipClaim, asserted packet.IPClaim) bool {
	binding, _ := tenant.ResolveIP(claim.ip)
	return binding.MAC != claim.mac || claim.basis == basisAnnouncement || !isRouteIP(&binding) && claim.rank > binding.Rank ||
		asserted.HasRouterFlag && asserted.IsRouter != binding.IsRouter
}

// selectRouteARP returns arp, the packet of p, with the SenderIP that it suggests for the route. That is zero if the IP is
// another MAC's. Only an announcement replaces the IP that record has in the rack of l: the answer to the probe of a binding does not.
func (learner *Learner) selectRouteARP(l *links.Link, tenant *tenants.Segment, p *packet.Packet, arp packet.ARP, record *fabric.Address) packet.ARP {
	switch {
	case arp.SenderIP == 0 || arp.SenderMAC != packet.GetSource(p.Frame):
		arp.SenderIP = 0
	case !arp.IsGratuitous() && record.Location() == l.Rack && record.IP != 0 && record.IP != arp.TargetIP:
		arp.SenderIP = record.IP
	case !p.IsDeclared && arp.SenderIP != record.IP:
		if owner := learner.neighborCache.findPrevailingOwner(l, tenant, newFrameClaim(p, packet.DecodeIPClaim(p.Frame))); owner.MAC != 0 {
			arp.SenderIP = 0
		}
	}
	return arp
}

// getInheritedIP returns the IP of record, or zero if t, which may be nil, follows its timeout.
func (t *task) getInheritedIP(record *fabric.Address) fabric.IPv4 {
	if t != nil && t.expiredIP == record.IP {
		return 0
	}
	return record.IP
}

// confirmDisplacedIP probes for a binding of displaced, an IP that mac has used and for which its address has kept instead.
func (learner *Learner) confirmDisplacedIP(now fabric.Instant, l *links.Link, tenant *tenants.Segment, mac fabric.MAC, displaced, kept fabric.IPv4) {
	if displaced != 0 && kept != 0 && displaced != kept {
		learner.neighborCache.confirmBinding(now, l, tenant, ipClaim{mac: mac, ip: displaced.ToIP()})
	}
}

// ObserveReplacement precedes the merge of record, which may give an address in one of this switch's racks another IP.
func (learner *Learner) ObserveReplacement(now fabric.Instant, tenant *tenants.Segment, record *fabric.Address) {
	if l := learner.links.Find(record.Location()); l != nil {
		if current, _ := tenant.Get(record.MAC); record.Supersedes(&current) {
			learner.confirmDisplacedIP(now, l, tenant, record.MAC, current.IP, record.IP)
		}
	}
}

// snoopSourceIPv6 serves only a VM that cannot be probed, because the source of p may be another host's, behind a router.
func (learner *Learner) snoopSourceIPv6(now fabric.Instant, l *links.Link, tenant *tenants.Segment, p *packet.Packet) {
	if tenant.TaskCount == 0 || packet.GetEtherType(p.Frame) != packet.EtherTypeIPv6 {
		return
	}
	claim := ipClaim{mac: packet.GetSource(p.Frame), ip: packet.GetSourceIPv6(p.Frame), rank: fabric.RankReply}
	t := learner.tasks[localKey{fabric.Key{VNI: tenant.VNI(), MAC: claim.mac}, l.Rack}]
	if t != nil && t.ip == 0 && !learner.hasProbeTargets(t) {
		learner.neighborCache.confirmBinding(now, l, tenant, claim)
	}
}

// listProbeTargets returns the IPs besides t.ip at which the VM of t may answer.
func (learner *Learner) listProbeTargets(t *task) []fabric.IP {
	targets := t.segment.Bindings.ListByMAC(t.MAC)
	for _, pending := range learner.neighborCache.byMAC[t.localKey] {
		if !slices.Contains(targets, pending.ip) {
			targets = append(targets, pending.ip)
		}
	}
	return slices.DeleteFunc(targets, func(ip fabric.IP) bool { return ip == t.ip.ToIP() })
}

func (learner *Learner) hasProbeTargets(t *task) bool { return len(learner.listProbeTargets(t)) > 0 }

// probeFurtherIPs completes a round of at least count probes for a VM that has no IPv4 address, or may
// have lost the one in its record. Any answer shows that the MAC is here.
func (learner *Learner) probeFurtherIPs(t *task, count int, getProbe func(index int) packet.Probe) {
	if t.round == 0 && t.ip != 0 {
		// An IPv4 address that is new to the record needs an answer of its own.
		if record, _ := t.segment.Get(t.MAC); t.purpose == purposeAge || record.IP != t.ip {
			return
		}
	}
	targets := learner.listProbeTargets(t)
	for index := 0; len(targets) > 0 && index < max(count, len(targets)); index++ {
		learner.neighborCache.sendIPProbe(t.link, t.Key, getProbe(index%probesPerRound), targets[index%len(targets)])
	}
}

// resumeLookups starts the probes of the tasks that have waited for any IP of mac.
func (learner *Learner) resumeLookups(now fabric.Instant, tenant *tenants.Segment, mac fabric.MAC) {
	key := fabric.Key{VNI: tenant.VNI(), MAC: mac}
	if tenant.TaskCount == 0 || *learner.getFilterSlot(key) == 0 {
		return
	}
	for _, l := range learner.links.List() {
		if t := learner.tasks[localKey{key, l.Rack}]; t != nil && t.isAwaitingIP && t.ip == 0 {
			t.isAwaitingIP, t.round = false, 0
			learner.prober.startProbing(now, t)
		}
	}
}

// ReceiveSearchReply learns the sender, and starts to confirm its IP unless the table already has it. It reports
// whether no other owner prevails.
func (learner *Learner) ReceiveSearchReply(now fabric.Instant, l *links.Link, source fabric.Key, p *packet.Packet) (isPermitted bool) {
	arp, _ := packet.DecodeARP(p.Frame)
	tenant, asserted := learner.LearnSource(now, l, source, p, &arp), packet.DecodeIPClaim(p.Frame)
	claim := newFrameClaim(p, asserted)
	isChange := asserted.MAC == source.MAC && changesBinding(tenant, claim, asserted)
	// The gateway may search while the owner still answers.
	if claim.rank != fabric.RankDeclared && packet.GetDestination(p.Frame) == packet.GetRackMAC(fabric.NoRack) {
		claim.basis = basisSearch
	}
	if isChange {
		learner.neighborCache.confirmBinding(now, l, tenant, claim)
	}
	return learner.neighborCache.findPrevailingOwner(l, tenant, claim).MAC == 0
}
