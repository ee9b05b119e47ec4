package learning

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
)

// An IP can move to a MAC that sends nothing. So each request that a switch does not flood makes a switch
// of the owner's rack probe the IP, and broadcast the probe if the owner does not answer.

const (
	// The owner gets unicastVerificationRounds rounds of probes. The rest, up to verificationRounds, are also broadcast.
	unicastVerificationRounds = 2
	verificationRounds        = 5
)

// verification asks whether owner still has ip.
type verification struct {
	owner fabric.MAC
	ip    fabric.IP
	// rival is another MAC that claims ip, or zero. An owner that answers then claims ip too, unless it has the binding.
	rival fabric.MAC
	// unanswered is a request for ip that no switch has answered or flooded, or nil.
	unanswered *packet.Packet
}

// requestVerification follows a frame from the rack of l about an IP whose owner is in location. It reports false
// if a wrong record would stay: no switch can probe the owner, or its withdrawal would not arrive.
// It has no rate limit: it costs one unicast frame, and the owner's switch merges the requests for one IP into one task.
func (neighborCache *NeighborCache) requestVerification(now fabric.Instant, l *links.Link, tenant *tenants.Segment, location fabric.RackID, request verification) bool {
	switch rack := neighborCache.paths.GetOrCreateRack(location); {
	case rack.IsThirdParty():
		// That switch maintains its own routes.
		_, isNextHop := rack.SelectVTEP()
		return isNextHop && neighborCache.IsOnline
	case !neighborCache.canProbeRack(l, location):
		return false
	case neighborCache.IsTracing:
	case rack.GetWorkingLink() != nil:
		neighborCache.startVerification(now, rack.GetWorkingLink(), tenant, request)
	default:
		neighborCache.forwarder.RouteUnicast(now, tenant, neighborCache.newSearchPacket(l, tenant, request), now)
	}
	return true
}

// canProbeRack reports whether a request for verification that follows a frame on l reaches a switch that can probe the VMs of location.
func (neighborCache *NeighborCache) canProbeRack(l *links.Link, location fabric.RackID) bool {
	rack := neighborCache.paths.GetOrCreateRack(location)
	return neighborCache.IsOnline && !rack.IsThirdParty() && (rack.GetWorkingLink() != nil || location != l.Rack && neighborCache.paths.IsRackHeard(rack))
}

// verifyRival follows a claim of ip for mac that starts no probe. If the table has another owner, that one is probed instead.
func (neighborCache *NeighborCache) verifyRival(now fabric.Instant, l *links.Link, tenant *tenants.Segment, mac fabric.MAC, ip fabric.IP) {
	if binding, location := tenant.ResolveIP(ip); location != fabric.NoRack && binding.MAC != mac {
		neighborCache.requestVerification(now, l, tenant, location, verification{owner: binding.MAC, ip: ip, rival: mac})
	}
}

// withdrawRival ends the answers for another owner of the IP of claim, or has it verified if it prevails. If that is in another
// rack, its switches then probe it, and bind the IP again if it answers.
func (neighborCache *NeighborCache) withdrawRival(now fabric.Instant, l *links.Link, tenant *tenants.Segment, claim ipClaim) {
	if owner := neighborCache.findPrevailingOwner(l, tenant, claim); owner.MAC != 0 {
		neighborCache.challengeOwner(now, l, tenant, &owner, claim)
	} else if binding, location := tenant.ResolveIP(claim.ip); location != fabric.NoRack && binding.MAC != claim.mac && neighborCache.IsOnline {
		neighborCache.withdrawIP(now, l, tenant, binding.MAC, claim.ip)
	}
}

// newSearchPacket returns request as a probe. In ARP, its target MAC is the rival if there is one. An unanswered request follows it, and gives it its SendTime.
func (neighborCache *NeighborCache) newSearchPacket(l *links.Link, tenant *tenants.Segment, request verification) *packet.Packet {
	frame := packet.AppendIPProbe(nil, packet.GetSearchProbe(), request.owner, request.ip)
	if arp, isARP := packet.DecodeARP(frame); isARP && request.rival != 0 {
		arp.TargetMAC = request.rival
		frame = packet.AppendUnicastARP(frame[:0], &arp, request.owner)
	}
	search := &packet.Packet{VNI: tenant.VNI(), Ingress: neighborCache.Config.RouterID, SourceRack: l.Rack, Frame: frame}
	if request.unanswered != nil {
		search.Frame, search.SendTime = append(search.Frame, request.unanswered.Frame...), request.unanswered.SendTime
	}
	return search
}

// ReceiveVerificationRequest reports whether it consumed p. Otherwise p is forwarded like any frame.
func (neighborCache *NeighborCache) ReceiveVerificationRequest(now fabric.Instant, p *packet.Packet) bool {
	if packet.GetSource(p.Frame) != packet.GetRackMAC(fabric.NoRack) {
		return false
	}
	l, tenant := neighborCache.links.Find(p.Rack), neighborCache.tenants.Find(p.VNI)
	if l == nil || tenant == nil || !l.IsWorking() {
		return false
	}
	arp, _ := packet.DecodeARP(p.Frame)
	request := verification{owner: packet.GetDestination(p.Frame), ip: arp.TargetIP.ToIP()}
	if nd, isND := packet.DecodeND(p.Frame); isND {
		request.ip = nd.TargetIP
	} else if arp.TargetMAC != request.owner {
		request.rival = arp.TargetMAC
	}
	neighborCache.frame = packet.AppendIPProbe(neighborCache.frame[:0], packet.GetSearchProbe(), request.owner, request.ip)
	if size := len(neighborCache.frame); len(p.Frame) >= size+packet.EthernetHeaderSize {
		request.unanswered = &packet.Packet{VNI: p.VNI, Ingress: neighborCache.Config.RouterID, SourceRack: p.SourceRack, SendTime: cmp.Or(p.SendTime, neighborCache.GetSendTime(now)), Frame: p.Frame[size:]}
	}
	neighborCache.startVerification(now, l, tenant, request)
	return true
}

func (neighborCache *NeighborCache) startVerification(now fabric.Instant, l *links.Link, tenant *tenants.Segment, request verification) {
	_, current := neighborCache.findTasks(localKey{fabric.Key{VNI: tenant.VNI(), MAC: request.owner}, l.Rack}, request.ip)
	binding, _ := tenant.Bindings.Get(request.ip)
	switch {
	case !request.ip.IsUnicast():
	case request.rival != 0 && binding.MAC == request.rival:
		neighborCache.confirmBinding(now, l, tenant, ipClaim{mac: request.owner, ip: request.ip})
	case current == nil || current.isFinished || current.purpose == bindingRefresh && current.round < unicastVerificationRounds:
		current = neighborCache.startBindingTask(now, l, tenant, request.owner, request.ip, bindingVerify)
	case current.purpose == bindingRefresh && now >= current.nextSearchAt && neighborCache.tenants.AdmitSearch(now, tenant):
		// The owner has missed probes, and its address timeout keeps running.
		current.nextSearchAt = now.Add(getProbeTimeout(0))
		neighborCache.searchOwner(now, current)
	}
	if current == nil {
		return
	}
	if current.hasRival = current.hasRival || request.rival != 0; request.unanswered != nil {
		if current.waiting.push(request.unanswered); current.round > unicastVerificationRounds || current.purpose == bindingRefresh {
			neighborCache.floodRequests(now, current)
		}
	}
}

// isVerificationProbe reports whether t is a verification, and probe is of any of its rounds.
func (t *bindingTask) isVerificationProbe(probe packet.Probe) bool {
	return t.purpose == bindingVerify && t.round > 0 && (probe.Nonce-t.firstNonce)&nonceBaseMask <= (t.nonce-t.firstNonce)&nonceBaseMask
}

// admitVerificationRound reports whether the next round of t, which is due, may start. The last one counts as missed only once the rack
// has answered a later echo, and a sibling that relays the answer has had time to get a core (journal/late-answers.md).
func (neighborCache *NeighborCache) admitVerificationRound(now fabric.Instant, t *bindingTask) bool {
	switch {
	case t.round == 0:
		return true
	case !neighborCache.Stall.HasElapsed(now, t.dueAt):
		return false
	case !t.link.HasAnsweredEcho(t.probedAt):
		neighborCache.links.RequestEcho(now, t.link, t.probedAt)
		neighborCache.echoLink, neighborCache.echoRequestedAt = t.link, t.probedAt
		return false
	}
	return t.round < unicastVerificationRounds || t.round == verificationRounds || neighborCache.tenants.AdmitSearch(now, t.segment)
}

// searchOwner broadcasts a probe for the IP of t, and the requests for it. It also ends the answers for that IP, unless a paused VM
// could then not be probed any more.
func (neighborCache *NeighborCache) searchOwner(now fabric.Instant, t *bindingTask) {
	if t.keepsProbeTarget() {
		neighborCache.withdrawIP(now, t.link, t.segment, t.MAC, t.ip)
	}
	neighborCache.floodRequests(now, t)
	if neighborCache.tenants.AdmitBroadcast(now, t.link, t.segment, nil) {
		p := neighborCache.newSearchPacket(t.link, t.segment, verification{owner: fabric.BroadcastMAC, ip: t.ip})
		neighborCache.links.Deliver(t.link, t.VNI, p.Frame)
		neighborCache.forwarder.FloodFrame(now, t.segment, p)
	}
}

// keepsProbeTarget reports whether the VM of t can be probed without a binding of t.ip: at Address.IP, at a
// link-local IPv6 address, which no search withdraws, or by its rack at a declared IP.
func (t *bindingTask) keepsProbeTarget() bool {
	isLinkLocal := func(ip fabric.IP) bool { return ip.ToIPv4() == 0 && ip.Addr().IsLinkLocalUnicast() }
	owner, _ := t.segment.Get(t.MAC)
	binding, _ := t.segment.Bindings.Get(t.ip)
	return t.ip.ToIPv4() != 0 || binding.Rank == fabric.RankDeclared || !isLinkLocal(t.ip) && (owner.IP != 0 || slices.ContainsFunc(t.segment.Bindings.ListByMAC(t.MAC), isLinkLocal))
}

// withdrawIP makes every switch flood the requests for ip, unless another MAC than owner has bound it.
// The tombstone has the lowest number that replaces the current record, so any later claim wins.
func (neighborCache *NeighborCache) withdrawIP(now fabric.Instant, l *links.Link, tenant *tenants.Segment, owner fabric.MAC, ip fabric.IP) {
	if binding, _ := tenant.Bindings.Get(ip); !binding.IsWithdrawn() {
		neighborCache.sendTombstone(now, l, tenant, owner, ip)
	}
}

// sendTombstone is withdrawIP, and also renews a tombstone of owner.
func (neighborCache *NeighborCache) sendTombstone(now fabric.Instant, l *links.Link, tenant *tenants.Segment, owner fabric.MAC, ip fabric.IP) {
	binding, isKnown := tenant.Bindings.Get(ip)
	if !isKnown {
		binding = fabric.Binding{BindingKey: fabric.BindingKey{VNI: tenant.VNI(), IP: ip}, MAC: owner, Sequence: 1}
	}
	if binding.MAC == owner {
		binding.Rack, binding.WithdrawnAt = l.Rack, neighborCache.Clock.Read(now).Seconds()
		neighborCache.feeds.SendBinding(binding)
	}
}

// SnoopThirdParty ends the answers for an IP that a host behind a third-party switch uses.
// No switch can probe that host, so the IP gets no new binding.
func (neighborCache *NeighborCache) SnoopThirdParty(now fabric.Instant, tenant *tenants.Segment, frame []byte) {
	if neighborCache.IsTracing {
		return
	}
	claim := packet.DecodeIPClaim(frame)
	ip, mac := claim.IP, claim.MAC
	if !ip.IsUnicast() || claim.Kind == packet.ClaimByDetection {
		neighborCache.VerifyDestination(now, tenant, frame)
		return
	}
	binding, location := tenant.ResolveIP(ip)
	l := neighborCache.links.Find(location)
	if stored, isBound := tenant.Bindings.Get(ip); isBound && stored.MAC != mac && neighborCache.isUnattached(tenant, &stored) {
		binding, l = stored, neighborCache.findHostingLink(tenant)
	}
	if l != nil && binding.MAC != mac && neighborCache.tenants.AdmitLearning(now, l, tenant) {
		neighborCache.withdrawIP(now, l, tenant, binding.MAC, ip)
	}
}

// isUnattached reports whether binding is live while its MAC is in none of the fabric's own racks. No switch is then
// responsible for it, but it takes effect again when the MAC returns.
func (neighborCache *NeighborCache) isUnattached(tenant *tenants.Segment, binding *fabric.Binding) bool {
	location, _ := tenant.GetLocation(binding.MAC)
	return !binding.IsWithdrawn() && (location == fabric.NoRack || neighborCache.paths.GetOrCreateRack(location).IsThirdParty())
}

// findHostingLink returns a link whose rack has an address in tenant, or nil.
func (neighborCache *NeighborCache) findHostingLink(tenant *tenants.Segment) *links.Link {
	for _, rack := range neighborCache.tenants.ListHostingRacks(tenant) {
		if l := neighborCache.links.Find(rack.ID); l != nil {
			return l
		}
	}
	return nil
}
