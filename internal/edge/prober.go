package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

const (
	// One tenant segment gets at most half of the tasks, and of each scan.
	maxBindingTasks = 1 << 16
	// The tasks are scanned at most every bindingScanInterval, on wake-ups that happen anyway, and at
	// most taskBudget of them run in one scan.
	bindingScanInterval = 10 * time.Millisecond
	// A claim is probed at doubling intervals for claimLifetime, which outlasts duplicate address detection.
	firstClaimInterval = 50 * time.Millisecond
	maxClaimInterval   = 800 * time.Millisecond
	claimLifetime      = 5 * time.Second
	// advertisementTimeout is how long a binding may take to return from a reflector.
	advertisementTimeout = 500 * time.Millisecond
)

type bindingPurpose uint8

const (
	// bindingConfirm follows a frame in which a MAC used an IP.
	bindingConfirm bindingPurpose = iota
	// bindingReclaim follows a record that takes an IP from a MAC in one of this switch's racks.
	bindingReclaim
	// bindingRefresh checks that a MAC still has an IP.
	bindingRefresh
	// bindingVerify does the same within a second, after a request for the IP was not flooded.
	bindingVerify
)

// bindingTask is the work in progress on one IP of one localKey.
type bindingTask struct {
	localKey
	ip      fabric.IP
	link    *links.Link
	segment *tenants.Segment
	purpose bindingPurpose
	round   int
	nonce   uint32
	// sequence is the number that an answer to the current round entitles the switch to advertise, and
	// isNumbered means that the round waits for the clock to pass it.
	sequence   fabric.Sequence
	isNumbered bool
	// claimedAt is the fabric time of the frame behind a confirmation, and ownerSequence the number that
	// the MAC's address had then.
	claimedAt, ownerSequence fabric.Sequence
	// advertised is the first number that the task advertised, or zero.
	advertised       fabric.Sequence
	dueAt, expiresAt fabric.Instant
	// A finished reclaim stays until expiresAt, so that two MACs with one IP do not take turns forever.
	isFinished bool
}

// prober confirms and ages bindings. It is idle in a fabric that has none.
type prober struct {
	tasks       []*bindingTask
	byMAC       map[localKey][]*bindingTask
	scanAt      fabric.Instant
	hasBindings bool
	refreshAt   fabric.Instant
	refreshStep int
}

func (p *prober) findTask(key localKey, ip fabric.IP) *bindingTask {
	for _, t := range p.byMAC[key] {
		if t.ip == ip {
			return t
		}
	}
	return nil
}

// startBindingTask replaces any task on the same IP and MAC. It returns nil if there are too many.
func (s *Switch) startBindingTask(now fabric.Instant, l *links.Link, tenant *tenants.Segment, mac fabric.MAC, ip fabric.IP, purpose bindingPurpose) *bindingTask {
	p, key := &s.prober, localKey{fabric.Key{VNI: tenant.VNI(), MAC: mac}, l.Rack}
	t := p.findTask(key, ip)
	if t == nil {
		if len(p.tasks)+int(tenant.BindingTaskCount) >= maxBindingTasks || len(p.byMAC[key]) >= 2*fabric.MaxBindingsPerMAC {
			s.device.Counters.LearningRefused++
			return nil
		}
		if t = new(bindingTask); p.byMAC == nil {
			p.byMAC = map[localKey][]*bindingTask{}
		}
		tenant.BindingTaskCount++
		p.tasks, p.byMAC[key] = append(p.tasks, t), append(p.byMAC[key], t)
	}
	*t = bindingTask{localKey: key, ip: ip, link: l, segment: tenant, purpose: purpose, dueAt: now, expiresAt: now.Add(claimLifetime)}
	if purpose == bindingRefresh {
		t.expiresAt = now.Add(s.device.Config.AddressTimeout)
	}
	return t
}

func (s *Switch) confirmBinding(now fabric.Instant, l *links.Link, tenant *tenants.Segment, mac fabric.MAC, ip fabric.IP) {
	t := s.prober.findTask(localKey{fabric.Key{VNI: tenant.VNI(), MAC: mac}, l.Rack}, ip)
	if isAboutToProbe := t != nil && t.purpose == bindingConfirm && !t.isFinished && t.round == 0; !isAboutToProbe {
		if !ip.IsUnicast() || !s.tenants.AdmitLearning(now, l, tenant) {
			return
		}
		if t = s.startBindingTask(now, l, tenant, mac, ip, bindingConfirm); t == nil {
			return
		}
		s.resumeLookups(now, tenant, mac)
	}
	owner, _ := tenant.Get(mac)
	t.claimedAt, t.ownerSequence, t.advertised, t.expiresAt = fabric.Sequence(s.device.Clock.Read(now)), owner.Sequence, 0, now.Add(claimLifetime)
}

// reclaimBinding probes the former owner, in case the IP came back before the record arrived.
func (s *Switch) reclaimBinding(now fabric.Instant, l *links.Link, tenant *tenants.Segment, mac fabric.MAC, ip fabric.IP) {
	current := s.prober.findTask(localKey{fabric.Key{VNI: tenant.VNI(), MAC: mac}, l.Rack}, ip)
	switch {
	case current != nil && current.purpose == bindingConfirm && current.advertised == 0 && !current.isFinished:
	case current == nil || current.purpose != bindingReclaim || current.advertised == 0:
		s.startBindingTask(now, l, tenant, mac, ip, bindingReclaim)
	default:
		current.isFinished = true
		rival, _ := tenant.Bindings.Get(ip)
		s.device.Logger.Warn("duplicate IP address", "vni", tenant.VNI(), "ip", ip, "mac", mac, "other_mac", rival.MAC)
	}
}

func (s *Switch) advanceBindings(now fabric.Instant) {
	p := &s.prober
	if p.hasBindings && now >= p.refreshAt {
		s.refreshBindings(now)
	}
	if len(p.tasks) == 0 || now < p.scanAt {
		return
	}
	p.scanAt = now.Add(bindingScanInterval)
	budget, spent := taskBudget, map[*tenants.Segment]int{}
	p.tasks = slices.DeleteFunc(p.tasks, func(t *bindingTask) bool {
		if !t.isFinished && now >= t.dueAt && budget > spent[t.segment] && s.runBindingTask(now, t) {
			budget--
			spent[t.segment]++
		}
		if !t.isFinished || t.purpose == bindingReclaim && now < t.expiresAt {
			return false
		}
		t.segment.BindingTaskCount--
		if p.byMAC[t.localKey] = slices.DeleteFunc(p.byMAC[t.localKey], func(other *bindingTask) bool { return other == t }); len(p.byMAC[t.localKey]) == 0 {
			delete(p.byMAC, t.localKey)
		}
		return true
	})
	if len(p.tasks) == 0 {
		p.tasks, p.byMAC = nil, nil
	}
}

// refreshBindings is one step of advanceAging for bindings. It covers Address.IP of their owners too,
// because an answer at any IP keeps an address alive.
func (s *Switch) refreshBindings(now fabric.Instant) {
	p := &s.prober
	p.refreshAt, p.refreshStep = now.Add(s.device.Config.AddressTimeout/agingPasses/agingSteps), (p.refreshStep+1)%agingSteps
	for _, tenant := range s.listBindingSegments() {
		if !s.device.IsServing || int(tenant.VNI()%agingSteps) != p.refreshStep {
			continue
		}
		for _, binding := range tenant.Bindings.List() {
			owner, _ := tenant.Get(binding.MAC)
			l := s.links.Find(owner.Location())
			if l == nil || binding.IsWithdrawn() || !s.shouldProbe(l, binding.VNI) {
				continue
			}
			for _, ip := range [...]fabric.IP{binding.IP, owner.IP.ToIP()} {
				if ip.IsUnicast() && p.findTask(localKey{owner.Key, l.Rack}, ip) == nil {
					s.startBindingTask(now, l, tenant, owner.MAC, ip, bindingRefresh)
				}
			}
		}
	}
}

// runBindingTask reports whether it sent probes.
func (s *Switch) runBindingTask(now fabric.Instant, t *bindingTask) bool {
	owner, _ := t.segment.Get(t.MAC)
	binding, _ := t.segment.Bindings.Get(t.ip)
	isHere, isBound := owner.Location() == t.rack, binding.MAC == t.MAC && !binding.IsWithdrawn()
	interval, count := min(firstClaimInterval<<min(t.round, 8), maxClaimInterval), 1
	if t.round > 0 && t.purpose >= bindingRefresh || t.round > 2 && t.purpose == bindingConfirm {
		// The rack hashes each reply to any of its links, as in sendProbes.
		count = probesPerRound
	}
	switch {
	case t.advertised != 0 && binding.MAC == t.MAC && binding.Sequence >= t.advertised, s.links.Find(t.rack) != t.link:
		t.isFinished = true
	case t.purpose == bindingRefresh:
		interval = max(s.device.Config.AddressTimeout/agingRounds, agingReplyTimeout)
		t.isFinished = !isHere || s.getWatch(t.rack).distributingSince == 0 || !isBound && owner.IP.ToIP() != t.ip
		if !t.isFinished && now >= t.expiresAt && t.round >= agingRounds {
			s.expireIP(now, t, isBound)
		}
	case t.purpose == bindingVerify:
		isRebound := binding.MAC != 0 && binding.MAC != t.MAC
		t.isFinished = !isHere || isRebound || !s.device.IsOnline || !t.link.IsWorking()
		if t.round == verificationRounds {
			t.purpose, t.expiresAt = bindingRefresh, now.Add(s.device.Config.AddressTimeout)
		}
	case !s.device.IsOnline || !t.link.IsWorking():
		// An answer from before the reflectors or the link came back proves nothing afterwards.
		t.round, t.sequence, t.isNumbered, t.expiresAt = 0, 0, false, now.Add(claimLifetime)
		return false
	default:
		if t.isFinished = now >= t.expiresAt; !isHere && !isBound && binding.Sequence < t.claimedAt {
			s.handOverClaim(now, t, &owner)
		}
	}
	if t.isFinished || !isHere {
		return false
	}
	if !t.isNumbered && s.device.IsClockStale {
		t.dueAt = now.Add(staleClockRetry)
		return false
	}
	if !t.isNumbered {
		latest, passedAt := s.device.Clock.ReadLatest(now, s.device.DefaultRoundTrip)
		t.sequence = min(max(binding.Sequence+1, fabric.Sequence(latest)), fabric.MaxSequence)
		t.nonce, t.dueAt, t.isNumbered = s.takeNonce(), passedAt, true
		return false
	}
	for index := range count {
		s.sendIPProbe(t.link, t.Key, packet.Probe{Tag: getProbeTag(s.device.Config.RouterID), Nonce: t.nonce | uint32(index)}, t.ip)
	}
	if t.purpose == bindingVerify && t.round >= unicastVerificationRounds {
		s.searchOwner(now, t)
	}
	t.round, t.dueAt, t.isNumbered = t.round+1, now.Add(interval), false
	return true
}

// handOverClaim follows a MAC that has migrated before it could be probed. A tombstone in its name ends
// the answers for any earlier owner, and makes the switches of its new rack probe it.
func (s *Switch) handOverClaim(now fabric.Instant, t *bindingTask, owner *fabric.Address) {
	if owner.Location() != fabric.NoRack && (t.isFinished || owner.Sequence > t.ownerSequence) {
		s.sendBindings(fabric.Binding{
			BindingKey: fabric.BindingKey{VNI: t.VNI, IP: t.ip}, MAC: t.MAC, Sequence: t.claimedAt, Rack: t.rack, WithdrawnAt: s.device.Clock.Read(now).Seconds(),
		})
		t.dueAt = now.Add(advertisementTimeout)
	}
}

// expireIP withdraws a binding under its own number, or learns an address again without its IP.
func (s *Switch) expireIP(now fabric.Instant, t *bindingTask, isBound bool) {
	if t.isFinished = true; isBound {
		s.device.Counters.Expired++
		s.withdrawIP(now, t.link, t.segment, t.MAC, t.ip)
	} else if s.learner.tasks[t.localKey] == nil {
		if relearning := s.startTask(t.link, t.segment, t.Key, purposeLearn, 0); relearning != nil {
			s.startProbing(now, relearning)
		}
	}
}

// receiveBindingReply advertises the binding that the answer to one of this switch's probes confirms.
func (s *Switch) receiveBindingReply(now fabric.Instant, l *links.Link, p *packet.Packet, probe packet.Probe) {
	key := localKey{fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}, l.Rack}
	if len(s.prober.byMAC[key]) == 0 || probe.Tag != getProbeTag(s.device.Config.RouterID) || !s.device.IsOnline {
		return
	}
	ip := packet.GetSourceIP(p.Frame).ToIP()
	nd, isND := packet.DecodeND(p.Frame)
	if nd.IsAdvertisement {
		ip = nd.TargetIP
	}
	t := s.prober.findTask(key, ip)
	if t == nil || t.isFinished || t.isNumbered || t.sequence == 0 || probe.Nonce&nonceBaseMask != t.nonce {
		return
	}
	claim := fabric.Binding{BindingKey: fabric.BindingKey{VNI: p.VNI, IP: ip}, MAC: t.MAC, Sequence: t.sequence, Rack: l.Rack, IsRouter: nd.IsRouter}
	current, isKnown := t.segment.Bindings.Get(ip)
	isBound := current.MAC == t.MAC && !current.IsWithdrawn()
	isFull := !isBound && len(t.segment.Bindings.ListByMAC(t.MAC))+s.prober.countUnmerged(t) >= fabric.MaxBindingsPerMAC
	switch {
	case t.purpose == bindingVerify, t.purpose == bindingRefresh && (!isBound || current.Rack == claim.Rack && current.IsRouter == claim.IsRouter):
		t.isFinished = true
		return
	case isFull || isND && !nd.IsOverride:
		// A tombstone makes every switch flood requests for an anycast address, or one past the limit.
		if isFull {
			s.links.Refuse(now, l, p.VNI, links.RefusedBinding)
		}
		indexed, _ := t.segment.FindOwner(ip.ToIPv4())
		if t.isFinished = current.IsWithdrawn() || !isKnown && indexed.MAC == 0; t.isFinished {
			return
		}
		claim.WithdrawnAt = s.device.Clock.Read(now).Seconds()
	}
	if t.advertised == 0 {
		t.advertised = t.sequence
	}
	t.sequence, t.dueAt = 0, now.Add(advertisementTimeout)
	s.device.Counters.Advertised++
	s.sendBindings(claim)
}

// countUnmerged returns the number of other bindings of the MAC of t that are on their way to the table.
func (p *prober) countUnmerged(t *bindingTask) (count int) {
	for _, other := range p.byMAC[t.localKey] {
		if current, _ := t.segment.Bindings.Get(other.ip); other != t && other.advertised != 0 && !other.isFinished && current.MAC != t.MAC {
			count++
		}
	}
	return count
}
