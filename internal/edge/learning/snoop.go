package learning

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// IsAddressResolution reports whether frame may be ARP or neighbor discovery. No other frame of a source
// that is in its rack, and has no task, matters to LearnSource or SnoopFrame.
func IsAddressResolution(frame []byte) bool {
	if packet.GetEtherType(frame) == packet.EtherTypeIPv6 {
		_, isND := packet.DecodeND(frame)
		return isND || packet.IsRouterAdvertisement(frame)
	}
	return packet.HasARPType(frame)
}

// SnoopFrame looks for an IP address that the sender of a frame may have taken. Like LearnSource it
// claims nothing, and only starts probes. It reports whether the frame is an ARP packet for an IP that
// another MAC may have had, so that other hosts need to see it if it is gratuitous.
func (learner *Learner) SnoopFrame(now fabric.Instant, l *links.Link, tenant *tenants.Segment, p *packet.Packet, arp *packet.ARP) (mayHaveMoved bool) {
	if arp.SenderIP != 0 {
		return learner.snoopARP(now, l, tenant, p, arp)
	}
	if packet.GetEtherType(p.Frame) == packet.EtherTypeIPv6 {
		learner.snoopIPv6(now, l, tenant, p.Frame)
	}
	return false
}

func (learner *Learner) snoopARP(now fabric.Instant, l *links.Link, tenant *tenants.Segment, p *packet.Packet, arp *packet.ARP) (mayHaveMoved bool) {
	mac, ip := packet.GetSource(p.Frame), arp.SenderIP.ToIP()
	if arp.SenderMAC != mac {
		learner.prober.verifyRival(now, l, tenant, arp.SenderMAC, ip)
		return false
	}
	record, _ := tenant.Get(mac)
	_, isBound := tenant.Bindings.Get(ip)
	isFurther := record.IP != arp.SenderIP && (record.IP != 0 || p.IsManaged && record.Location() == l.Rack)
	if !isBound && !isFurther && !tenant.HasOtherOwner(arp.SenderIP, mac) {
		return false
	}
	if binding, _ := tenant.ResolveIP(ip); binding.MAC != mac || arp.IsGratuitous() {
		learner.prober.confirmBinding(now, l, tenant, mac, ip)
	}
	return true
}

// selectRouteARP returns arp, a packet from source, with the SenderIP that it suggests for the route. That is zero if the IP
// is another MAC's. Only an announcement replaces the IP that record has in rack: the answer to the probe of a binding does not.
func selectRouteARP(arp packet.ARP, source fabric.MAC, rack fabric.RackID, record *fabric.Address) packet.ARP {
	switch {
	case arp.SenderIP == 0 || arp.SenderMAC != source:
		arp.SenderIP = 0
	case !arp.IsGratuitous() && record.Location() == rack && record.IP != 0 && record.IP != arp.TargetIP:
		arp.SenderIP = record.IP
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
		learner.prober.confirmBinding(now, l, tenant, mac, displaced.ToIP())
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

func (learner *Learner) snoopIPv6(now fabric.Instant, l *links.Link, tenant *tenants.Segment, frame []byte) {
	key := fabric.Key{VNI: tenant.VNI(), MAC: packet.GetSource(frame)}
	nd, isND := packet.DecodeND(frame)
	ip, isAnnouncement, isFromRouter := nd.SourceIP, false, packet.IsRouterAdvertisement(frame)
	switch {
	case isFromRouter:
		ip = packet.GetSourceIPv6(frame)
	case !isND:
		// The source may be another host's, behind a router, so it serves only a VM that cannot be probed.
		if tenant.TaskCount == 0 {
			return
		}
		if t := learner.tasks[localKey{key, l.Rack}]; t == nil || t.ip != 0 || learner.hasProbeTargets(t) {
			return
		}
		ip = packet.GetSourceIPv6(frame)
	case nd.IsAdvertisement || ip == fabric.IP{}:
		ip, isAnnouncement = nd.TargetIP, !nd.IsSolicited
	}
	if cmp.Or(nd.LinkMAC, key.MAC) != key.MAC {
		learner.prober.verifyRival(now, l, tenant, nd.LinkMAC, ip)
		return
	}
	binding, _ := tenant.Bindings.Get(ip)
	hasOtherFlag := nd.IsAdvertisement && nd.IsRouter != binding.IsRouter || isFromRouter && !binding.IsRouter
	if isAnnouncement || binding.MAC != key.MAC || binding.IsWithdrawn() || hasOtherFlag {
		learner.prober.confirmBinding(now, l, tenant, key.MAC, ip)
	}
}

// listProbeTargets returns the IPs besides t.ip at which the VM of t may answer.
func (learner *Learner) listProbeTargets(t *task) []fabric.IP {
	targets := t.segment.Bindings.ListByMAC(t.MAC)
	for _, pending := range learner.prober.byMAC[t.localKey] {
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
		learner.prober.sendIPProbe(t.link, t.Key, getProbe(index%probesPerRound), targets[index%len(targets)])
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
			learner.startProbing(now, t)
		}
	}
}

// ReceiveSearchReply learns the sender, and starts to confirm its IP unless the table already has it.
func (learner *Learner) ReceiveSearchReply(now fabric.Instant, l *links.Link, source fabric.Key, p *packet.Packet) {
	arp, _ := packet.DecodeARP(p.Frame)
	tenant, ip := learner.LearnSource(now, l, source, p, &arp), packet.GetClaimedIP(p.Frame)
	if binding, _ := tenant.ResolveIP(ip); binding.MAC != source.MAC {
		learner.prober.confirmBinding(now, l, tenant, source.MAC, ip)
	}
}
