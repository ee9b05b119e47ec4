package learning

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/fabric"
	"bilvane.example/evpn/internal/edge/forwarding"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
)

const (
	// One tenant segment gets at most half of the tasks, and of each scan.
	maxBindingTasks = 1 << 16
	// The tasks are scanned at most every bindingScanInterval, on wake-ups that happen anyway, and at
	// most taskBudget of them run in one scan.
	bindingScanInterval = 10 * time.Millisecond
	// A claim is probed at doubling intervals for ClaimLifetime, which outlasts duplicate address detection.
	ClaimLifetime = 5 * time.Second
	// contestedProbeInterval lets the search for the remaining owner of a reclaimed IP end within a second.
	contestedProbeInterval = 400 * time.Millisecond
	// duplicateLogInterval bounds the log of duplicate IP addresses per rack.
	duplicateLogInterval = 10 * time.Second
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

// isClaim reports whether the task may take an IP for its MAC. The others check a record that exists.
func (purpose bindingPurpose) isClaim() bool { return purpose < bindingRefresh }

// bindingTask is the work in progress on one IP of one localKey. That has at most one claim and one check:
// an unanswered claim withdraws nothing, so it cannot stand in for a verification.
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
	// nextSearchAt is the earliest time at which a request may cause another broadcast probe.
	nextSearchAt fabric.Instant
	// A finished reclaim stays until expiresAt, so that two MACs with one IP do not take turns forever.
	isFinished bool
	// isAdopted means that advertised is the number of a sibling, whose record has finished this reclaim.
	isAdopted bool
	// hasRival is set in a check that another MAC's claim waits for.
	hasRival bool
	// rank and basis are those of a claim. prevailing is the owner that it waits for, or the zero value.
	rank       fabric.BindingRank
	basis      claimBasis
	prevailing fabric.Binding
	// waiting holds the frames of a claim that would redirect the traffic of prevailing, or the requests behind a check.
	waiting frameQueue
}

func (t *bindingTask) getClaim() ipClaim { return ipClaim{t.MAC, t.ip, t.rank, t.basis} }

// addressLearner is what a Prober needs of the Learner.
type addressLearner interface {
	takeNonce() uint32
	resumeLookups(now fabric.Instant, tenant *tenants.Segment, mac fabric.MAC)
	relearnAddress(now fabric.Instant, l *links.Link, tenant *tenants.Segment, key fabric.Key, expiredIP fabric.IPv4)
	shouldProbe(l *links.Link, vni fabric.VNI) bool
	isDistributing(rack fabric.RackID) bool
}

// Prober confirms and ages bindings, and answers requests from them. It has no task in a fabric without bindings or requests.
type Prober struct {
	components
	forwarder *forwarding.Forwarder
	addresses addressLearner

	tasks       []*bindingTask
	byMAC       map[localKey][]*bindingTask
	scanAt      fabric.Instant
	hasBindings bool
	refreshAt   fabric.Instant
	refreshStep int
	// nextDuplicateLogAt has an entry for each rack that has had a duplicate IP address.
	nextDuplicateLogAt map[fabric.RackID]fabric.Instant
	destinations       destinationChecks
	// frame is reused for each probe and answer.
	frame []byte
}

// MakeProber returns a prober without tasks, which works with the components of learner.
func MakeProber(learner *Learner, forwarder *forwarding.Forwarder) Prober {
	return Prober{components: learner.components, forwarder: forwarder, addresses: learner}
}

// findTasks returns the tasks on ip. Either may be nil.
func (prober *Prober) findTasks(key localKey, ip fabric.IP) (claim, check *bindingTask) {
	for _, t := range prober.byMAC[key] {
		switch {
		case t.ip != ip:
		case t.purpose.isClaim():
			claim = t
		default:
			check = t
		}
	}
	return claim, check
}

// startBindingTask replaces any check on the same IP and MAC, and for a claim also any claim. It returns nil if there are too many.
func (prober *Prober) startBindingTask(now fabric.Instant, l *links.Link, tenant *tenants.Segment, mac fabric.MAC, ip fabric.IP, purpose bindingPurpose) *bindingTask {
	key := localKey{fabric.Key{VNI: tenant.VNI(), MAC: mac}, l.Rack}
	claim, t := prober.findTasks(key, ip)
	if purpose.isClaim() && claim != nil {
		if t != nil {
			t.isFinished = true
		}
		t = claim
	}
	if t == nil {
		if len(prober.tasks)+int(tenant.BindingTaskCount) >= maxBindingTasks {
			prober.Counters.LearningRefused++
			return nil
		}
		if t = new(bindingTask); prober.byMAC == nil {
			prober.byMAC = map[localKey][]*bindingTask{}
		}
		tenant.BindingTaskCount++
		prober.tasks, prober.byMAC[key] = append(prober.tasks, t), append(prober.byMAC[key], t)
	}
	*t = bindingTask{localKey: key, ip: ip, link: l, segment: tenant, purpose: purpose, dueAt: now, expiresAt: now.Add(ClaimLifetime)}
	if purpose == bindingRefresh {
		t.expiresAt = now.Add(prober.Config.AddressTimeout)
	}
	return t
}

// startConfirmation is startBindingTask with a limit per MAC. The other purposes follow records, which have one already.
func (prober *Prober) startConfirmation(now fabric.Instant, l *links.Link, tenant *tenants.Segment, claim ipClaim) *bindingTask {
	key := localKey{fabric.Key{VNI: tenant.VNI(), MAC: claim.mac}, l.Rack}
	if current, check := prober.findTasks(key, claim.ip); current == nil && check == nil && len(prober.byMAC[key]) >= 2*claim.rank.GetBindingLimit() {
		prober.Counters.LearningRefused++
		return nil
	}
	return prober.startBindingTask(now, l, tenant, claim.mac, claim.ip, bindingConfirm)
}

// confirmBinding starts or renews the task of claim, and returns it. That is nil past a limit, and beside a reclaim.
func (prober *Prober) confirmBinding(now fabric.Instant, l *links.Link, tenant *tenants.Segment, claim ipClaim) *bindingTask {
	t, _ := prober.findTasks(localKey{fabric.Key{VNI: tenant.VNI(), MAC: claim.mac}, l.Rack}, claim.ip)
	isRunning := t != nil && !t.isFinished
	if t != nil && t.purpose == bindingReclaim && claim.basis == basisOrdinary {
		// Only an announcement renews the one reclaim of a rack.
		if isRunning {
			return nil
		}
		if owner := prober.findPrevailingOwner(l, tenant, claim); owner.MAC != 0 {
			prober.challengeOwner(now, l, tenant, &owner, claim)
			return nil
		}
	}
	if isRunning {
		claim = claim.join(t.getClaim())
	}
	if isBeforeProbe := isRunning && t.purpose == bindingConfirm && (t.round == 0 || t.isDeferred()); !isBeforeProbe {
		if !claim.ip.IsUnicast() {
			return nil
		}
		if !prober.tenants.AdmitLearning(now, l, tenant) {
			prober.verifyRival(now, l, tenant, claim.mac, claim.ip)
			return nil
		}
		if t = prober.startConfirmation(now, l, tenant, claim); t == nil {
			prober.withdrawRival(now, l, tenant, claim)
			return nil
		}
		prober.addresses.resumeLookups(now, tenant, claim.mac)
	}
	owner, _ := tenant.Get(claim.mac)
	t.claimedAt, t.ownerSequence, t.advertised, t.expiresAt = fabric.Sequence(prober.Clock.Read(now)), owner.Sequence, 0, now.Add(ClaimLifetime)
	if t.rank, t.basis = claim.rank, claim.basis; t.isDeferred() {
		prober.deferClaim(now, t)
	}
	return t
}

// reclaimBinding probes mac, which has lost its IP to record, in case the IP came back before that arrived. rank is that of the lost binding.
func (prober *Prober) reclaimBinding(now fabric.Instant, l *links.Link, tenant *tenants.Segment, mac fabric.MAC, rank fabric.BindingRank, record *fabric.Binding) {
	current, _ := prober.findTasks(localKey{fabric.Key{VNI: tenant.VNI(), MAC: mac}, l.Rack}, record.IP)
	switch {
	case current != nil && current.purpose == bindingConfirm && current.basis != basisOrdinary && current.advertised == 0 && !current.isFinished:
	case current == nil || current.purpose != bindingReclaim || current.advertised == 0 || rank > record.Rank:
		if t := prober.startBindingTask(now, l, tenant, mac, record.IP, bindingReclaim); t != nil {
			// Only the answer shows whether a declaration still holds.
			t.rank, t.basis = min(rank, fabric.RankUse), basisAnnouncement
		}
	case !current.isAdopted:
		current.isFinished = true
		prober.logDuplicate(now, current)
	}
}

// adoptReclaim counts record, if a sibling has advertised it, as this switch's reclaim. Each rack then has one
// reclaim, whatever the number and the delays of its switches, so the later owner has the last.
func (prober *Prober) adoptReclaim(record *fabric.Binding) {
	t, _ := prober.findTasks(localKey{fabric.Key{VNI: record.VNI, MAC: record.MAC}, record.Rack}, record.IP)
	if t != nil && t.purpose == bindingReclaim && t.advertised == 0 && !record.IsWithdrawn() {
		t.advertised, t.isAdopted, t.isFinished = record.Sequence, true, true
	}
}

// verifyContestedIPs probes each MAC that has its IP by a recent reclaim. Another MAC has used that IP too, and neither
// announces that it removes it. Neighbors would then keep the MAC that announceOwner has given them.
func (prober *Prober) verifyContestedIPs(now fabric.Instant) {
	for _, t := range prober.tasks {
		if t.purpose != bindingReclaim || !t.isFinished || t.advertised == 0 || now < t.dueAt {
			continue
		}
		t.dueAt = now.Add(contestedProbeInterval)
		if binding, _ := t.segment.Bindings.Get(t.ip); binding.MAC == t.MAC && !binding.IsWithdrawn() {
			prober.startVerification(now, t.link, t.segment, verification{owner: t.MAC, ip: t.ip})
		}
	}
}

func (prober *Prober) logDuplicate(now fabric.Instant, t *bindingTask) {
	if now < prober.nextDuplicateLogAt[t.rack] {
		return
	}
	if prober.nextDuplicateLogAt == nil {
		prober.nextDuplicateLogAt = map[fabric.RackID]fabric.Instant{}
	}
	prober.nextDuplicateLogAt[t.rack] = now.Add(duplicateLogInterval)
	rival, _ := t.segment.Bindings.Get(t.ip)
	prober.Logger.Warn("duplicate IP address", "vni", t.VNI, "ip", t.ip, "mac", t.MAC, "other_mac", rival.MAC)
}

// advanceBindings runs the tasks that are due.
func (prober *Prober) advanceBindings(now fabric.Instant) {
	if prober.hasBindings && now >= prober.refreshAt {
		prober.refreshBindings(now)
	}
	if len(prober.tasks) == 0 || now < prober.scanAt {
		return
	}
	prober.scanAt = now.Add(bindingScanInterval)
	prober.verifyContestedIPs(now)
	budget, spent := taskBudget, map[*tenants.Segment]int{}
	// A task may start others, so they are removed afterwards.
	for _, t := range prober.tasks {
		if !t.isFinished && t.isDue(now) && budget > spent[t.segment] && prober.runBindingTask(now, t) {
			budget--
			spent[t.segment]++
		}
	}
	prober.tasks = slices.DeleteFunc(prober.tasks, func(t *bindingTask) bool {
		if !t.isFinished || t.purpose == bindingReclaim && now < t.expiresAt {
			return false
		}
		t.segment.BindingTaskCount--
		if prober.byMAC[t.localKey] = slices.DeleteFunc(prober.byMAC[t.localKey], func(other *bindingTask) bool { return other == t }); len(prober.byMAC[t.localKey]) == 0 {
			delete(prober.byMAC, t.localKey)
		}
		return true
	})
	if len(prober.tasks) == 0 {
		prober.tasks, prober.byMAC = nil, nil
	}
}

// refreshBindings is one step of advanceAging for bindings. It covers Address.IP of their owners too,
// because an answer at any IP keeps an address alive.
func (prober *Prober) refreshBindings(now fabric.Instant) {
	prober.refreshAt, prober.refreshStep = now.Add(prober.Config.AddressTimeout/agingPasses/agingSteps), (prober.refreshStep+1)%agingSteps
	for _, tenant := range prober.listBindingSegments() {
		if !prober.IsServing || int(tenant.VNI()%agingSteps) != prober.refreshStep {
			continue
		}
		for _, binding := range tenant.Bindings.List() {
			owner, _ := tenant.Get(binding.MAC)
			l := prober.links.Find(owner.Location())
			if l == nil || binding.IsWithdrawn() || !prober.addresses.shouldProbe(l, binding.VNI) {
				continue
			}
			for _, ip := range [...]fabric.IP{binding.IP, owner.IP.ToIP()} {
				prober.startRefresh(now, l, tenant, owner.MAC, ip)
			}
		}
	}
}

// rescheduleRefreshes is Learner.RescheduleAging for bindings.
func (prober *Prober) rescheduleRefreshes(now fabric.Instant, timeoutChange time.Duration) {
	prober.refreshAt = now
	for _, t := range prober.tasks {
		if t.purpose != bindingRefresh {
			continue
		}
		if t.expiresAt = t.expiresAt.Add(timeoutChange); !t.isNumbered {
			t.dueAt = now
		}
	}
}

func (prober *Prober) startRefresh(now fabric.Instant, l *links.Link, tenant *tenants.Segment, mac fabric.MAC, ip fabric.IP) {
	if claim, check := prober.findTasks(localKey{fabric.Key{VNI: tenant.VNI(), MAC: mac}, l.Rack}, ip); ip.IsUnicast() && claim == nil && check == nil {
		prober.startBindingTask(now, l, tenant, mac, ip, bindingRefresh)
	}
}

// refreshAddressIP follows an answer for the MAC of key alone. That keeps the address alive, so its IP needs a timeout of its own.
func (prober *Prober) refreshAddressIP(now fabric.Instant, l *links.Link, key fabric.Key) {
	if tenant := prober.tenants.Find(key.VNI); tenant != nil {
		if owner, _ := tenant.Get(key.MAC); owner.Location() == l.Rack {
			prober.startRefresh(now, l, tenant, key.MAC, owner.IP.ToIP())
		}
	}
}

// runBindingTask reports whether it sent probes.
func (prober *Prober) runBindingTask(now fabric.Instant, t *bindingTask) bool {
	owner, _ := t.segment.Get(t.MAC)
	binding, _ := t.segment.Bindings.Get(t.ip)
	isHere, isBound := owner.Location() == t.rack, binding.MAC == t.MAC && !binding.IsWithdrawn()
	interval, count := getProbeTimeout(t.round), 1
	if t.round > 0 && t.purpose >= bindingRefresh || t.round > 2 && t.purpose == bindingConfirm {
		// The rack hashes each reply to any of its links, as in sendProbes.
		count = probesPerRound
	}
	switch {
	case t.advertised != 0 && binding.MAC == t.MAC && binding.Sequence >= t.advertised, prober.links.Find(t.rack) != t.link:
		t.isFinished = true
	case t.purpose == bindingRefresh:
		interval = max(prober.Config.AddressTimeout/agingRounds, getProbeTimeout(agingStep))
		t.isFinished = !isHere || !prober.addresses.isDistributing(t.rack) || !isBound && owner.IP.ToIP() != t.ip
		if !t.isFinished && now >= t.expiresAt && t.round >= agingRounds {
			prober.expireIP(now, t, &owner)
		}
	case t.purpose == bindingVerify:
		isRebound := binding.MAC != 0 && binding.MAC != t.MAC
		if t.isFinished = !isHere || isRebound || !prober.IsOnline || !t.link.IsWorking(); isRebound {
			prober.floodRequests(now, t)
		}
		if t.round == verificationRounds {
			t.purpose, t.expiresAt = bindingRefresh, now.Add(prober.Config.AddressTimeout)
		}
	case !prober.IsOnline || !t.link.IsWorking():
		// An answer from before the reflectors or the link came back proves nothing afterwards.
		t.round, t.sequence, t.isNumbered, t.expiresAt = 0, 0, false, now.Add(ClaimLifetime)
		t.prevailing = fabric.Binding{}
		prober.releaseFrames(now, t)
		return false
	case t.isDeferred() && prober.deferClaim(now, t):
		t.isFinished = now >= t.expiresAt
		return true
	default:
		if t.isFinished = now >= t.expiresAt; !isHere && !isBound && binding.Sequence < t.claimedAt {
			prober.handOverClaim(now, t, &owner)
		}
	}
	if t.isFinished || !isHere {
		return false
	}
	if !t.isNumbered && prober.IsClockStale {
		return false
	}
	if !t.isNumbered {
		latest, passedAt := prober.Clock.ReadLatest(now, prober.DefaultRoundTrip)
		t.sequence = min(max(binding.Sequence+1, fabric.Sequence(latest)), fabric.MaxSequence)
		t.nonce, t.dueAt, t.isNumbered = prober.addresses.takeNonce(), passedAt, true
		return false
	}
	for index := range count {
		prober.sendIPProbe(t.link, t.Key, packet.Probe{Tag: getProbeTag(prober.Config.RouterID), Nonce: t.nonce | uint32(index)}, t.ip)
	}
	if t.purpose == bindingVerify && t.round >= unicastVerificationRounds {
		prober.searchOwner(now, t)
	}
	t.round, t.dueAt, t.isNumbered = t.round+1, now.Add(interval), false
	return true
}

// handOverClaim follows a MAC that has migrated before it could be probed. A tombstone in its name ends
// the answers for any earlier owner, and makes the switches of its new rack probe it.
func (prober *Prober) handOverClaim(now fabric.Instant, t *bindingTask, owner *fabric.Address) {
	if owner.Location() != fabric.NoRack && (t.isFinished || owner.Sequence > t.ownerSequence) && !prober.deferClaim(now, t) {
		prober.feeds.SendBinding(fabric.Binding{
			BindingKey: fabric.BindingKey{VNI: t.VNI, IP: t.ip}, MAC: t.MAC, Sequence: t.claimedAt, Rack: t.rack, WithdrawnAt: prober.Clock.Read(now).Seconds(),
		})
		t.dueAt = now.Add(prober.Parameters.ResendDelay)
	}
}

// expireIP withdraws the IP of t under its own number, and learns owner again if that has it as Address.IP.
// Until that succeeds, each further timeout renews the tombstone, which would otherwise be collected.
func (prober *Prober) expireIP(now fabric.Instant, t *bindingTask, owner *fabric.Address) {
	t.isFinished = true
	prober.Counters.Expired++
	if prober.sendTombstone(now, t.link, t.segment, t.MAC, t.ip); owner.IP.ToIP() == t.ip {
		prober.addresses.relearnAddress(now, t.link, t.segment, t.Key, owner.IP)
	}
}

// receiveBindingReply advertises the binding that the answer to one of this switch's probes confirms.
func (prober *Prober) receiveBindingReply(now fabric.Instant, l *links.Link, p *packet.Packet, probe packet.Probe) {
	if probe.Tag != getProbeTag(prober.Config.RouterID) || !prober.IsOnline {
		return
	}
	key, ip := localKey{fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}, l.Rack}, packet.GetSourceIP(p.Frame).ToIP()
	nd, isND := packet.DecodeND(p.Frame)
	if nd.IsAdvertisement {
		ip = nd.TargetIP
	} else if ip.ToIPv4() == 0 {
		prober.refreshAddressIP(now, l, key.Key)
	}
	index := slices.IndexFunc(prober.byMAC[key], func(t *bindingTask) bool {
		return t.ip == ip && !t.isFinished && !t.isNumbered && t.sequence != 0 && probe.Nonce&nonceBaseMask == t.nonce
	})
	if index < 0 {
		return
	}
	t := prober.byMAC[key][index]
	t.rank = t.getAnswerRank(p.IsDeclared)
	claim := fabric.Binding{BindingKey: fabric.BindingKey{VNI: p.VNI, IP: ip}, MAC: t.MAC, Sequence: t.sequence, Rack: l.Rack, IsRouter: nd.IsRouter, Rank: t.rank}
	current, isKnown := t.segment.Bindings.Get(ip)
	isBound := current.MAC == t.MAC && !current.IsWithdrawn()
	isFull := !isBound && prober.isAtBindingLimit(t)
	isExclusive := !isND || nd.IsOverride && cmp.Or(nd.LinkMAC, t.MAC) == t.MAC
	isUnchanged := isExclusive && current.IsRouter == claim.IsRouter && current.Rank == claim.Rank && (current.Rack == claim.Rack || t.purpose == bindingVerify)
	switch {
	case t.purpose >= bindingRefresh && (!isBound || isUnchanged):
		// Without a binding, the other switches take the IP of a route for declared, and answer requests from it.
		isRankNeeded := t.hasRival || isKnown && p.IsDeclared || !isKnown && !p.IsDeclared && t.purpose == bindingVerify
		if t.isFinished = true; !isBound && isRankNeeded {
			prober.confirmBinding(now, l, t.segment, t.getClaim())
		}
		return
	case t.purpose.isClaim() && prober.deferClaim(now, t):
		t.isFinished = t.purpose == bindingReclaim
		return
	case isFull || !isExclusive:
		// A tombstone makes every switch flood requests for an anycast address, one of another MAC, or one past the limit.
		if isFull {
			prober.links.Refuse(now, l, p.VNI, links.RefusedBinding)
		}
		indexed, _ := t.segment.FindOwner(ip.ToIPv4())
		if t.isFinished = current.IsWithdrawn() || !isKnown && indexed.MAC == 0; t.isFinished {
			return
		}
		claim.WithdrawnAt = prober.Clock.Read(now).Seconds()
	}
	if t.advertised == 0 {
		t.advertised = t.sequence
	} else if !isKnown {
		// The reflectors may be at their limit of bindings. They still admit this tombstone, and then a record that replaces it.
		prober.withdrawRival(now, l, t.segment, t.getClaim())
	}
	t.sequence, t.dueAt = 0, now.Add(prober.Parameters.ResendDelay)
	prober.Counters.Advertised++
	prober.feeds.SendBinding(claim)
}

// getAnswerRank returns the rank that an answer to t proves. isDeclared is packet.Packet.IsDeclared of that answer.
func (t *bindingTask) getAnswerRank(isDeclared bool) fabric.BindingRank {
	rank := t.rank
	if !t.purpose.isClaim() {
		rank = fabric.RankReply
	}
	current, _ := t.segment.Bindings.Get(t.ip)
	switch owner, _ := t.segment.Get(t.MAC); {
	case isDeclared:
		return fabric.RankDeclared
	case owner.IP.ToIP() == t.ip || current.MAC == t.MAC && current.Rank >= fabric.RankUse:
		return max(rank, fabric.RankUse)
	}
	return rank
}

// isAtBindingLimit reports whether the MAC of t may not bind t.ip. The IP of its address does not count, nor does a binding with another limit.
func (prober *Prober) isAtBindingLimit(t *bindingTask) bool {
	owner, _ := t.segment.Get(t.MAC)
	furtherIPs := slices.DeleteFunc(t.segment.Bindings.ListByMAC(t.MAC), func(ip fabric.IP) bool {
		binding, _ := t.segment.Bindings.Get(ip)
		return ip == owner.IP.ToIP() || binding.Rank.GetBindingLimit() != t.rank.GetBindingLimit()
	})
	return t.ip != owner.IP.ToIP() && len(furtherIPs)+prober.countUnmerged(t) >= t.rank.GetBindingLimit()
}

// countUnmerged returns the number of other bindings with the MAC and the limit of t that are on their way to the table.
func (prober *Prober) countUnmerged(t *bindingTask) (count int) {
	for _, other := range prober.byMAC[t.localKey] {
		if other == t || other.advertised == 0 || other.isFinished || other.rank.GetBindingLimit() != t.rank.GetBindingLimit() {
			continue
		}
		if current, _ := t.segment.Bindings.Get(other.ip); current.MAC != t.MAC {
			count++
		}
	}
	return count
}

// CountBindingTasks returns the number of IP addresses that are being confirmed or aged.
func (prober *Prober) CountBindingTasks() int { return len(prober.tasks) }

func (prober *Prober) sendIPProbe(l *links.Link, key fabric.Key, probe packet.Probe, ip fabric.IP) {
	prober.Counters.Probes++
	prober.frame = packet.AppendIPProbe(prober.frame[:0], probe, key.MAC, ip)
	prober.links.Deliver(l, key.VNI, prober.frame)
}
