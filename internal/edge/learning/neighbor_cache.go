package learning

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/flowcache"
	"bilvane.example/evpn/internal/edge/forwarding"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
)

const (
	// One tenant segment gets at most half of the tasks, and of each scan.
	maxBindingTasks = 1 << 16
	// maxRefreshTasks leaves the rest to claims and verifications.
	maxRefreshTasks = maxBindingTasks * 3 / 4
	// The tasks are scanned at most every bindingScanInterval, and at most taskBudget of them run in one scan.
	// Only a round of a claim or of a verification that waits for its probes causes a wake-up.
	bindingScanInterval = 10 * time.Millisecond
	// A claim is probed at doubling intervals for ClaimLifetime, which outlasts duplicate address detection.
	ClaimLifetime = 5 * time.Second
	// duplicateLogInterval bounds the log of duplicate IP addresses per rack.
	duplicateLogInterval = 10 * time.Second
)

type bindingPurpose uint8

const (
	// bindingConfirm follows a frame in which a MAC used an IP, or a record that takes the IP from it.
	bindingConfirm bindingPurpose = iota
	// bindingRefresh checks that a MAC still has an IP.
	bindingRefresh
	// bindingVerify does the same within a second, after a request for the IP was not flooded.
	bindingVerify
)

// isClaim reports whether the task may take an IP for its MAC. The others check a record that exists.
func (purpose bindingPurpose) isClaim() bool { return purpose == bindingConfirm }

// bindingTask is the work in progress on one IP of one localKey. That has at most one claim and one check:
// an unanswered claim withdraws nothing, so it cannot stand in for a verification.
type bindingTask struct {
	localKey
	ip      fabric.IP
	link    *links.Link
	segment *tenants.Segment
	purpose bindingPurpose
	round   int
	// nonce is that of the current round, and firstNonce that of round 0.
	nonce, firstNonce uint32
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
	// probedAt is when the last round was sent.
	probedAt fabric.Instant
	// nextSearchAt is the earliest time at which a request may cause another broadcast probe.
	nextSearchAt fabric.Instant
	isFinished   bool
	// isReclaim means that a record, and no frame, has started the claim.
	isReclaim bool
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

// isCurrentProbe reports whether probe is of the latest round, whose answer may be advertised under t.sequence.
func (t *bindingTask) isCurrentProbe(probe packet.Probe) bool {
	return !t.isNumbered && t.sequence != 0 && probe.Nonce&nonceBaseMask == t.nonce
}

// addressLearner is what a NeighborCache needs of the Learner.
type addressLearner interface {
	takeNonce() uint32
	resumeLookups(now fabric.Instant, tenant *tenants.Segment, mac fabric.MAC)
	relearnAddress(now fabric.Instant, l *links.Link, tenant *tenants.Segment, key fabric.Key, expiredIP fabric.IPv4)
	shouldProbe(l *links.Link, vni fabric.VNI) bool
	isDistributing(rack fabric.RackID) bool
}

// NeighborCache confirms and ages bindings, and answers requests from them. It has no task in a fabric without bindings or requests.
type NeighborCache struct {
	components
	forwarder *forwarding.Forwarder
	addresses addressLearner

	tasks  []*bindingTask
	byMAC  map[localKey][]*bindingTask
	scanAt fabric.Instant
	// hasPendingProbe makes scanAt a deadline. Announcements take effect in the order of their probes.
	hasPendingProbe bool
	// echoLink is nil unless a task of the last scan awaits an echo. Its reply, which is of echoRequestedAt or later, brings the next scan forward.
	echoLink        *links.Link
	echoRequestedAt fabric.Instant
	hasBindings     bool
	refreshAt       fabric.Instant
	refreshStep     int
	// unfinishedPasses continue after each scan.
	unfinishedPasses []refreshPass
	// nextDuplicateLogAt has an entry for each rack that has had a duplicate IP address.
	nextDuplicateLogAt map[fabric.RackID]fabric.Instant
	destinations       destinationChecks
	changes            ownerChanges
	// frame is reused for each probe and answer.
	frame []byte
}

// MakeProber returns a prober without tasks, which works with the components of learner.
func MakeProber(learner *Learner, forwarder *forwarding.Forwarder) NeighborCache {
	released := releasedIPs{flowcache.Make[releasedIP](flowcache.Sizes{Small: maxReleasedIPs, Large: maxReleasedIPs})}
	return NeighborCache{components: learner.components, forwarder: forwarder, addresses: learner, changes: ownerChanges{released: released}}
}

// findTasks returns the tasks on ip. Either may be nil.
func (neighborCache *NeighborCache) findTasks(key localKey, ip fabric.IP) (claim, check *bindingTask) {
	for _, t := range neighborCache.byMAC[key] {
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
func (neighborCache *NeighborCache) startBindingTask(now fabric.Instant, l *links.Link, tenant *tenants.Segment, mac fabric.MAC, ip fabric.IP, purpose bindingPurpose) *bindingTask {
	key := localKey{fabric.Key{VNI: tenant.VNI(), MAC: mac}, l.Rack}
	claim, t := neighborCache.findTasks(key, ip)
	if purpose.isClaim() && claim != nil {
		if t != nil {
			t.isFinished = true
		}
		t = claim
	}
	if t == nil {
		if len(neighborCache.tasks)+int(tenant.BindingTaskCount) >= maxBindingTasks {
			neighborCache.Counters.LearningRefused++
			return nil
		}
		if t = new(bindingTask); neighborCache.byMAC == nil {
			neighborCache.byMAC = map[localKey][]*bindingTask{}
		}
		tenant.BindingTaskCount++
		neighborCache.tasks, neighborCache.byMAC[key] = append(neighborCache.tasks, t), append(neighborCache.byMAC[key], t)
	}
	*t = bindingTask{localKey: key, ip: ip, link: l, segment: tenant, purpose: purpose, dueAt: now, expiresAt: now.Add(ClaimLifetime)}
	if purpose == bindingRefresh {
		t.expiresAt = now.Add(neighborCache.Config.AddressTimeout)
	}
	return t
}

// startConfirmation is startBindingTask with a limit per MAC. The other purposes follow records, which have one already.
func (neighborCache *NeighborCache) startConfirmation(now fabric.Instant, l *links.Link, tenant *tenants.Segment, claim ipClaim) *bindingTask {
	key := localKey{fabric.Key{VNI: tenant.VNI(), MAC: claim.mac}, l.Rack}
	if current, check := neighborCache.findTasks(key, claim.ip); current == nil && check == nil && len(neighborCache.byMAC[key]) >= 2*claim.rank.GetBindingLimit() {
		neighborCache.Counters.LearningRefused++
		return nil
	}
	return neighborCache.startBindingTask(now, l, tenant, claim.mac, claim.ip, bindingConfirm)
}

// confirmBinding starts or renews the task of claim, and returns it. That is nil past a limit.
func (neighborCache *NeighborCache) confirmBinding(now fabric.Instant, l *links.Link, tenant *tenants.Segment, claim ipClaim) *bindingTask {
	t, _ := neighborCache.findTasks(localKey{fabric.Key{VNI: tenant.VNI(), MAC: claim.mac}, l.Rack}, claim.ip)
	isRunning := t != nil && !t.isFinished
	if isRunning {
		claim = claim.join(t.getClaim())
	}
	if isBeforeProbe := isRunning && (t.round == 0 || t.isDeferred()); !isBeforeProbe {
		if !claim.ip.IsUnicast() {
			return nil
		}
		if !neighborCache.tenants.AdmitLearning(now, l, tenant) {
			neighborCache.verifyRival(now, l, tenant, claim.mac, claim.ip)
			return nil
		}
		if t = neighborCache.startConfirmation(now, l, tenant, claim); t == nil {
			neighborCache.withdrawRival(now, l, tenant, claim)
			return nil
		}
		neighborCache.addresses.resumeLookups(now, tenant, claim.mac)
	}
	owner, _ := tenant.Get(claim.mac)
	t.claimedAt, t.ownerSequence, t.advertised, t.expiresAt = fabric.Sequence(neighborCache.Clock.Read(now)), owner.Sequence, 0, now.Add(ClaimLifetime)
	if t.rank, t.basis = claim.rank, claim.basis; t.isDeferred() {
		neighborCache.deferClaim(now, t)
	}
	neighborCache.hasPendingProbe = neighborCache.hasPendingProbe || !t.isDeferred()
	return t
}

// reclaimBinding probes mac, which has lost ip and a binding of rank, in case the IP came back before that record arrived. Its answer is no
// announcement, so it takes the IP only with a higher rank, or once the new owner is silent.
func (neighborCache *NeighborCache) reclaimBinding(now fabric.Instant, l *links.Link, tenant *tenants.Segment, mac fabric.MAC, rank fabric.BindingRank, ip fabric.IP) {
	if current, _ := neighborCache.findTasks(localKey{fabric.Key{VNI: tenant.VNI(), MAC: mac}, l.Rack}, ip); current != nil && current.basis != basisOrdinary && current.advertised == 0 && !current.isFinished {
		return
	}
	if t := neighborCache.startBindingTask(now, l, tenant, mac, ip, bindingConfirm); t != nil {
		// Only the answer shows whether a declaration still holds.
		t.rank, t.isReclaim = min(rank, fabric.RankUse), true
	}
}

func (neighborCache *NeighborCache) logDuplicate(now fabric.Instant, t *bindingTask) {
	if now < neighborCache.nextDuplicateLogAt[t.rack] {
		return
	}
	if neighborCache.nextDuplicateLogAt == nil {
		neighborCache.nextDuplicateLogAt = map[fabric.RackID]fabric.Instant{}
	}
	neighborCache.nextDuplicateLogAt[t.rack] = now.Add(duplicateLogInterval)
	rival, _ := t.segment.Bindings.Get(t.ip)
	neighborCache.Logger.Warn("duplicate IP address", "vni", t.VNI, "ip", t.ip, "mac", t.MAC, "other_mac", rival.MAC)
}

// getScanDeadline returns the next deadline of advanceBindings.
func (neighborCache *NeighborCache) getScanDeadline() fabric.Instant {
	if neighborCache.hasPendingProbe {
		return neighborCache.scanAt
	}
	return fabric.Never
}

// advanceBindings runs the tasks that are due.
func (neighborCache *NeighborCache) advanceBindings(now fabric.Instant) {
	if neighborCache.hasBindings && now >= neighborCache.refreshAt {
		neighborCache.refreshBindings(now)
	}
	hasEchoReply := neighborCache.echoLink != nil && neighborCache.echoLink.HasAnsweredEcho(neighborCache.echoRequestedAt)
	if len(neighborCache.tasks) == 0 || now < neighborCache.scanAt && !hasEchoReply {
		return
	}
	neighborCache.scanAt, neighborCache.echoLink, neighborCache.hasPendingProbe = now.Add(bindingScanInterval), nil, false
	budget, spent := taskBudget, map[*tenants.Segment]int{}
	// A task may start others, so they are removed afterwards.
	for _, t := range neighborCache.tasks {
		if !t.isFinished && t.isDue(now) && budget > spent[t.segment] && neighborCache.runBindingTask(now, t) {
			budget--
			spent[t.segment]++
		}
	}
	neighborCache.tasks = slices.DeleteFunc(neighborCache.tasks, func(t *bindingTask) bool {
		if !t.isFinished {
			neighborCache.hasPendingProbe = neighborCache.hasPendingProbe || t.isNumbered && t.purpose != bindingRefresh
			return false
		}
		t.segment.BindingTaskCount--
		if neighborCache.byMAC[t.localKey] = slices.DeleteFunc(neighborCache.byMAC[t.localKey], func(other *bindingTask) bool { return other == t }); len(neighborCache.byMAC[t.localKey]) == 0 {
			delete(neighborCache.byMAC, t.localKey)
		}
		return true
	})
	passes := neighborCache.unfinishedPasses
	neighborCache.unfinishedPasses = nil
	for _, pass := range passes {
		neighborCache.continuePass(now, pass)
	}
	if len(neighborCache.tasks) == 0 {
		neighborCache.tasks, neighborCache.byMAC = nil, nil
	}
}

// refreshPass is the index of the next binding of one tenant segment whose refresh is due.
type refreshPass struct {
	vni   fabric.VNI
	index int
}

// refreshBindings is one step of advanceAging for bindings.
func (neighborCache *NeighborCache) refreshBindings(now fabric.Instant) {
	neighborCache.refreshAt, neighborCache.refreshStep = now.Add(neighborCache.Config.AddressTimeout/agingPasses/agingSteps), (neighborCache.refreshStep+1)%agingSteps
	for _, tenant := range neighborCache.listBindingSegments() {
		if int(tenant.VNI()%agingSteps) == neighborCache.refreshStep && !slices.ContainsFunc(neighborCache.unfinishedPasses, func(pass refreshPass) bool { return pass.vni == tenant.VNI() }) {
			neighborCache.continuePass(now, refreshPass{vni: tenant.VNI()})
		}
	}
}

// continuePass starts the refreshes of pass, and adds it to unfinishedPasses at maxRefreshTasks. It covers Address.IP
// of the owners too, because an answer at any IP keeps an address alive.
func (neighborCache *NeighborCache) continuePass(now fabric.Instant, pass refreshPass) {
	tenant := neighborCache.tenants.Find(pass.vni)
	if tenant == nil || !neighborCache.IsServing {
		return
	}
	for bindings := tenant.Bindings.List(); pass.index < len(bindings); pass.index++ {
		if len(neighborCache.tasks)+int(tenant.BindingTaskCount) >= maxRefreshTasks {
			neighborCache.unfinishedPasses = append(neighborCache.unfinishedPasses, pass)
			return
		}
		binding := &bindings[pass.index]
		owner, _ := tenant.Get(binding.MAC)
		l := neighborCache.links.Find(owner.Location())
		if l == nil || binding.IsWithdrawn() || !neighborCache.addresses.shouldProbe(l, binding.VNI) {
			continue
		}
		for _, ip := range [...]fabric.IP{binding.IP, owner.IP.ToIP()} {
			neighborCache.startRefresh(now, l, tenant, owner.MAC, ip)
		}
	}
}

// rescheduleRefreshes is Learner.RescheduleAging for bindings.
func (neighborCache *NeighborCache) rescheduleRefreshes(now fabric.Instant, timeoutChange time.Duration) {
	neighborCache.refreshAt = now
	for _, t := range neighborCache.tasks {
		if t.purpose != bindingRefresh {
			continue
		}
		if t.expiresAt = t.expiresAt.Add(timeoutChange); !t.isNumbered {
			t.dueAt = now
		}
	}
}

func (neighborCache *NeighborCache) startRefresh(now fabric.Instant, l *links.Link, tenant *tenants.Segment, mac fabric.MAC, ip fabric.IP) {
	if claim, check := neighborCache.findTasks(localKey{fabric.Key{VNI: tenant.VNI(), MAC: mac}, l.Rack}, ip); ip.IsUnicast() && claim == nil && check == nil {
		neighborCache.startBindingTask(now, l, tenant, mac, ip, bindingRefresh)
	}
}

// refreshAddressIP follows an answer for the MAC of key alone. That keeps the address alive, so its IP needs a timeout of its own.
func (neighborCache *NeighborCache) refreshAddressIP(now fabric.Instant, l *links.Link, key fabric.Key) {
	if tenant := neighborCache.tenants.Find(key.VNI); tenant != nil {
		if owner, _ := tenant.Get(key.MAC); owner.Location() == l.Rack {
			neighborCache.startRefresh(now, l, tenant, key.MAC, owner.IP.ToIP())
		}
	}
}

// runBindingTask reports whether it sent probes.
func (neighborCache *NeighborCache) runBindingTask(now fabric.Instant, t *bindingTask) bool {
	owner, _ := t.segment.Get(t.MAC)
	binding, _ := t.segment.Bindings.Get(t.ip)
	isHere, isBound := owner.Location() == t.rack, binding.MAC == t.MAC && !binding.IsWithdrawn()
	interval, count := getProbeTimeout(t.round), 1
	if t.round > 0 && t.purpose >= bindingRefresh || t.round > 2 && t.purpose == bindingConfirm {
		// The rack hashes each reply to any of its links, as in sendProbes.
		count = probesPerRound
	}
	switch {
	case t.advertised != 0 && binding.MAC == t.MAC && binding.Sequence >= t.advertised, neighborCache.links.Find(t.rack) != t.link:
		t.isFinished = true
	case t.purpose == bindingRefresh:
		interval = max(neighborCache.Config.AddressTimeout/agingRounds, getProbeTimeout(agingStep))
		t.isFinished = !isHere || !neighborCache.addresses.isDistributing(t.rack) || !isBound && owner.IP.ToIP() != t.ip
		if !t.isFinished && now >= t.expiresAt && t.round >= agingRounds {
			neighborCache.expireIP(now, t, &owner)
		}
	case t.purpose == bindingVerify:
		isRebound := binding.MAC != 0 && binding.MAC != t.MAC
		if t.isFinished = !isHere || isRebound || !neighborCache.IsOnline || !t.link.IsWorking(); isRebound {
			neighborCache.floodRequests(now, t)
		}
		if !t.isFinished && !t.isNumbered && !neighborCache.admitVerificationRound(now, t) {
			return false
		}
		if t.round == verificationRounds {
			t.purpose, t.expiresAt = bindingRefresh, now.Add(neighborCache.Config.AddressTimeout)
		}
	case !neighborCache.IsOnline || !t.link.IsWorking():
		// An answer from before the reflectors or the link came back proves nothing afterwards.
		t.round, t.sequence, t.isNumbered, t.expiresAt = 0, 0, false, now.Add(ClaimLifetime)
		t.prevailing = fabric.Binding{}
		neighborCache.releaseFrames(now, t)
		return false
	case t.isDeferred() && neighborCache.deferClaim(now, t):
		t.isFinished = now >= t.expiresAt
		return true
	default:
		if t.isFinished = now >= t.expiresAt; !isHere && !isBound && binding.Sequence < t.claimedAt {
			neighborCache.handOverClaim(now, t, &owner)
		}
	}
	if t.isFinished || !isHere {
		return false
	}
	if !t.isNumbered && neighborCache.IsClockStale {
		return false
	}
	if !t.isNumbered {
		neighborCache.numberRound(now, t, &binding)
		return false
	}
	for index := range count {
		neighborCache.sendIPProbe(t.link, t.Key, packet.Probe{Tag: getProbeTag(neighborCache.Config.RouterID), Nonce: t.nonce | uint32(index)}, t.ip)
	}
	if t.purpose == bindingVerify && t.round >= unicastVerificationRounds {
		neighborCache.searchOwner(now, t)
	}
	t.round, t.probedAt, t.dueAt, t.isNumbered = t.round+1, now, now.Add(interval), false
	return true
}

// numberRound gives the next round of t its nonce and its number, which the clock must pass before the probes.
func (neighborCache *NeighborCache) numberRound(now fabric.Instant, t *bindingTask, binding *fabric.Binding) {
	latest, passedAt := neighborCache.Clock.ReadLatest(now, neighborCache.DefaultRoundTrip)
	t.sequence = min(max(binding.Sequence+1, fabric.Sequence(latest)), fabric.MaxSequence)
	t.nonce, t.dueAt, t.isNumbered = neighborCache.addresses.takeNonce(), passedAt, true
	if t.round == 0 {
		t.firstNonce = t.nonce
	}
}

// handOverClaim follows a MAC that has migrated before it could be probed. A tombstone in its name ends
// the answers for any earlier owner, and makes the switches of its new rack probe it.
func (neighborCache *NeighborCache) handOverClaim(now fabric.Instant, t *bindingTask, owner *fabric.Address) {
	if owner.Location() != fabric.NoRack && (t.isFinished || owner.Sequence > t.ownerSequence) && !neighborCache.deferClaim(now, t) {
		neighborCache.feeds.SendBinding(fabric.Binding{
			BindingKey: fabric.BindingKey{VNI: t.VNI, IP: t.ip}, MAC: t.MAC, Sequence: t.claimedAt, Rack: t.rack, WithdrawnAt: neighborCache.Clock.Read(now).Seconds(),
		})
		t.dueAt = now.Add(neighborCache.Parameters.ResendDelay)
	}
}

// expireIP withdraws the IP of t under its own number, and learns owner again if that has it as Address.IP.
// Until that succeeds, each further timeout renews the tombstone, which would otherwise be collected.
func (neighborCache *NeighborCache) expireIP(now fabric.Instant, t *bindingTask, owner *fabric.Address) {
	t.isFinished = true
	neighborCache.Counters.Expired++
	if neighborCache.sendTombstone(now, t.link, t.segment, t.MAC, t.ip); owner.IP.ToIP() == t.ip {
		neighborCache.addresses.relearnAddress(now, t.link, t.segment, t.Key, owner.IP)
	}
}

// receiveBindingReply advertises the binding that the answer to one of this switch's probes confirms.
func (neighborCache *NeighborCache) receiveBindingReply(now fabric.Instant, l *links.Link, p *packet.Packet, probe packet.Probe) {
	if probe.Tag != getProbeTag(neighborCache.Config.RouterID) || !neighborCache.IsOnline {
		return
	}
	key, ip := localKey{fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}, l.Rack}, packet.GetSourceIP(p.Frame).ToIP()
	nd, isND := packet.DecodeND(p.Frame)
	if nd.IsAdvertisement {
		ip = nd.TargetIP
	} else if ip.ToIPv4() == 0 {
		neighborCache.refreshAddressIP(now, l, key.Key)
	}
	index := slices.IndexFunc(neighborCache.byMAC[key], func(t *bindingTask) bool {
		return t.ip == ip && !t.isFinished && (t.isCurrentProbe(probe) || t.isVerificationProbe(probe))
	})
	if index < 0 {
		neighborCache.bindUndeclaredIP(now, l, p, ip)
		return
	}
	t := neighborCache.byMAC[key][index]
	t.rank = t.getAnswerRank(p.IsDeclared)
	claim := fabric.Binding{BindingKey: fabric.BindingKey{VNI: p.VNI, IP: ip}, MAC: t.MAC, Sequence: t.getClaimSequence(), Rack: l.Rack, IsRouter: nd.IsRouter, Rank: t.rank}
	current, isKnown := t.segment.Bindings.Get(ip)
	isBound := current.MAC == t.MAC && !current.IsWithdrawn()
	isFull := !isBound && neighborCache.isAtBindingLimit(t)
	isExclusive := !isND || nd.IsOverride && cmp.Or(nd.LinkMAC, t.MAC) == t.MAC
	isUnchanged := isExclusive && current.IsRouter == claim.IsRouter && current.Rank == claim.Rank && (current.Rack == claim.Rack || t.purpose == bindingVerify)
	switch {
	case t.purpose >= bindingRefresh && (!isBound || isUnchanged):
		// Without a binding, the other switches take the IP of a route for declared, and answer requests from it.
		isRankNeeded := t.hasRival || isKnown && p.IsDeclared || !isKnown && !p.IsDeclared && t.purpose == bindingVerify
		if t.isFinished = true; !isBound && isRankNeeded {
			neighborCache.confirmBinding(now, l, t.segment, t.getClaim())
		}
		return
	case !t.isCurrentProbe(probe):
		// A late answer entitles the switch to no number.
		return
	case t.purpose.isClaim() && neighborCache.deferClaim(now, t):
		if t.isReclaim {
			neighborCache.logDuplicate(now, t)
		}
		return
	case isFull || !isExclusive:
		// A tombstone makes every switch flood requests for an anycast address, one of another MAC, or one past the limit.
		if isFull {
			neighborCache.links.Refuse(now, l, p.VNI, links.RefusedBinding)
		}
		if t.isFinished = current.IsWithdrawn() || !isKnown && t.segment.FindIPOwner(ip).MAC == 0; t.isFinished {
			return
		}
		claim.WithdrawnAt = neighborCache.Clock.Read(now).Seconds()
	}
	if t.advertised == 0 {
		t.advertised = claim.Sequence
	} else if !isKnown {
		// The reflectors may be at their limit of bindings. They still admit this tombstone, and then a record that replaces it.
		neighborCache.withdrawRival(now, l, t.segment, t.getClaim())
	}
	t.sequence, t.dueAt = 0, now.Add(neighborCache.Parameters.ResendDelay)
	neighborCache.Counters.Advertised++
	neighborCache.feeds.SendBinding(claim)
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
func (neighborCache *NeighborCache) isAtBindingLimit(t *bindingTask) bool {
	owner, _ := t.segment.Get(t.MAC)
	furtherIPs := slices.DeleteFunc(t.segment.Bindings.ListByMAC(t.MAC), func(ip fabric.IP) bool {
		binding, _ := t.segment.Bindings.Get(ip)
		return ip == owner.IP.ToIP() || binding.Rank.GetBindingLimit() != t.rank.GetBindingLimit()
	})
	return t.ip != owner.IP.ToIP() && len(furtherIPs)+neighborCache.countUnmerged(t) >= t.rank.GetBindingLimit()
}

// countUnmerged returns the number of other bindings with the MAC and the limit of t that are on their way to the table.
func (neighborCache *NeighborCache) countUnmerged(t *bindingTask) (count int) {
	for _, other := range neighborCache.byMAC[t.localKey] {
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
func (neighborCache *NeighborCache) CountBindingTasks() int { return len(neighborCache.tasks) }

func (neighborCache *NeighborCache) sendIPProbe(l *links.Link, key fabric.Key, probe packet.Probe, ip fabric.IP) {
	neighborCache.Counters.Probes++
	neighborCache.frame = packet.AppendIPProbe(neighborCache.frame[:0], probe, key.MAC, ip)
	neighborCache.links.Deliver(l, key.VNI, neighborCache.frame)
}
