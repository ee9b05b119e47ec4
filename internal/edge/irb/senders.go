package irb

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/timing"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/paths"
)

// A VNI may have left its network since a switch was cut off, and a new VM in it may belong to another tenant. So such a switch
// routes only for a sender that precedes its isolation, or for which another switch would route (journal/routing-isolation.md).

const (
	// A sender gets queryRoundCount rounds of queries, and then none for checkRetryInterval.
	queryRoundCount, queryInterval, checkRetryInterval = 3, 200 * time.Millisecond, 2 * time.Second
	// A round goes to the switches of every rack of a tenant segment, so it costs as much as a broadcast.
	queryRoundRate, queryRoundBurst = 20, 100
	maxSenderChecks                 = 4096
)

// senderCheck is the wait for another switch's answer about one sender.
type senderCheck struct {
	vm         fabric.Key
	roundCount int
	dueAt      fabric.Instant
	frames     []request
}

// senderChecks is empty unless the switch is cut off.
type senderChecks struct {
	open []*senderCheck
	// byVM has the elements of open, and nil for each confirmed sender.
	byVM       map[fabric.Key]*senderCheck
	frameCount int
	rounds     fabric.TokenBucket
}

func (r *Router) isCutOff() bool { return r.HasTable && !r.IsOnline }

// precedesIsolation reports whether the sender of p was in its tenant segment while the switch still received the records of networks.
// The evidence is the sender's record, or the time of its attach, which its rack reports.
func (r *Router) precedesIsolation(now fabric.Instant, p *packet.Packet) bool {
	age := p.LastSeen.LocationEpoch
	return age < packet.RestoredLocationEpoch && now.Add(timing.NetworkRecordDelay-age) <= r.ExchangedAt || r.hasRecord(fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)})
}

func (r *Router) hasRecord(vm fabric.Key) (isKnown bool) {
	if tenant := r.Tenants.Find(vm.VNI); tenant != nil {
		_, isKnown = tenant.Get(vm.MAC)
	}
	return isKnown
}

// routeIfConfirmed holds q until another switch has confirmed its sender.
func (checks *senderChecks) routeIfConfirmed(now fabric.Instant, r *Router, q *request) {
	vm := fabric.Key{VNI: q.vni, MAC: packet.GetSource(q.frame)}
	check, isListed := checks.byVM[vm]
	if isListed && check == nil {
		r.route(now, q)
		return
	}
	if !isListed && !r.IsTracing && len(checks.byVM) < maxSenderChecks && r.findSubnet(q.vni) != nil {
		if checks.byVM == nil {
			checks.byVM = map[fabric.Key]*senderCheck{}
		}
		check = &senderCheck{vm: vm}
		checks.open, checks.byVM[vm] = append(checks.open, check), check
		checks.sendRound(now, r, check)
	}
	if check == nil || r.IsTracing || check.roundCount > queryRoundCount || checks.frameCount >= maxFrames || len(check.frames) >= maxFramesPerNetwork {
		r.dropFrame(now, q.frame, node.DropNoRoute)
		return
	}
	check.frames = append(check.frames, q.clone())
	checks.frameCount++
}

// sendRound asks the switches of the racks of the tenant segment. Those of the sender's last rack have its record.
func (checks *senderChecks) sendRound(now fabric.Instant, r *Router, check *senderCheck) {
	check.roundCount, check.dueAt = check.roundCount+1, now.Add(queryInterval)
	remaining, hasToken := checks.rounds.Take(now, queryRoundRate, queryRoundBurst)
	tenant, subnet := r.Tenants.Find(check.vm.VNI), r.findSubnet(check.vm.VNI)
	if !hasToken || tenant == nil || subnet == nil {
		return
	}
	checks.rounds = remaining
	isAsked := map[*paths.Remote]bool{}
	for _, rack := range r.Tenants.ListHostingRacks(tenant) {
		for member := range r.Paths.ListSiblings(rack.ID) {
			if !isAsked[member] && !member.Endpoint.IsThirdParty() {
				isAsked[member] = true
				r.sendSenderQuery(member, vrf.SenderQuery{VM: check.vm, Network: subnet.Network})
			}
		}
	}
}

func (r *Router) sendSenderQuery(to *paths.Remote, query vrf.SenderQuery) {
	r.SendPacket(node.DataChannel, to.Endpoint, &packet.Packet{Kind: packet.KindSenderQuery, Sender: r.Config.RouterID, Body: query.Encode()})
}

// ReceiveSenderQuery handles a packet.KindSenderQuery from the switch sender.
func (r *Router) ReceiveSenderQuery(now fabric.Instant, sender *paths.Remote, p *packet.Packet) {
	query, err := vrf.DecodeSenderQuery(p.Body)
	switch check := r.senders.byVM[query.VM]; {
	case err != nil:
		r.Drops[node.DropMalformed]++
	case r.findNetwork(origin{vni: query.VM.VNI}) != query.Network:
	case query.IsAnswer && check != nil:
		r.senders.byVM[query.VM] = nil
		r.senders.releaseFrames(now, r, check, true)
	case !query.IsAnswer && r.HasTable && (r.IsOnline || r.hasRecord(query.VM)):
		query.IsAnswer = true
		r.sendSenderQuery(sender, query)
	}
}

func (checks *senderChecks) releaseFrames(now fabric.Instant, r *Router, check *senderCheck, isConfirmed bool) {
	for index := range check.frames {
		if q := &check.frames[index]; isConfirmed {
			r.route(now, q)
		} else {
			r.dropFrame(now, q.frame, node.DropNoRoute)
		}
	}
	checks.frameCount, check.frames = checks.frameCount-len(check.frames), nil
}

// advance reports no deadline, because BFD wakes the switch often enough.
func (checks *senderChecks) advance(now fabric.Instant, r *Router) {
	if checks.byVM == nil {
		return
	}
	for _, check := range checks.open {
		switch {
		case !r.isCutOff():
			checks.releaseFrames(now, r, check, true)
		case checks.byVM[check.vm] != check || now < check.dueAt:
		case check.roundCount < queryRoundCount:
			checks.sendRound(now, r, check)
		case check.roundCount == queryRoundCount:
			check.roundCount, check.dueAt = check.roundCount+1, now.Add(checkRetryInterval)
			checks.releaseFrames(now, r, check, false)
		default:
			delete(checks.byVM, check.vm)
		}
	}
	if checks.open = slices.DeleteFunc(checks.open, func(check *senderCheck) bool { return checks.byVM[check.vm] != check }); !r.isCutOff() {
		*checks = senderChecks{}
	}
}
