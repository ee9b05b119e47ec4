package irb

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/tenants"
)

// The gateway finds a silent host with the search probe, whose answer any switch takes as a claim. So the record arrives
// through a reflector, whichever link the answer takes. It searches too while it sends to an owner that is not certain.

const (
	// A host gets a probe every searchInterval until searchTimeout, as from Linux.
	searchInterval, searchTimeout = time.Second, 3 * time.Second
	// A MAC that has had the IP first gets candidateProbeCount probes of its own. Each has a round trip and candidateTimeout, or only
	// waitingCandidateTimeout if its last answer is too old for the frames.
	candidateProbeCount                       = 2
	candidateTimeout, waitingCandidateTimeout = 150 * time.Millisecond, 20 * time.Millisecond
	// retryInterval bounds the scans of the searches.
	retryInterval = 2 * time.Millisecond
	// The limits of a network bound the probes that a scan of its subnets causes. It also gets only as many as remain free.
	maxSearches, maxSearchesPerNetwork = 4096, 256
	maxFrames, maxFramesPerNetwork     = 4096, 1024
	// maxFramesPerHost does not apply while the table of the tenant segment is on its way.
	maxFramesPerHost = 16
)

// search is the wait for one IP of a tenant segment, or with a zero IP for its table.
type search struct {
	key     fabric.BindingKey
	network vrf.NetworkID
	// digest and isResolved are what the tenant segment had at the last attempt.
	digest             uint64
	isResolved         bool
	probeAt, expiresAt fabric.Instant
	probeCount         int
	// isFlooded means that a probe was broadcast. Without that, the end of the search does not show that the host is absent.
	isFlooded bool
	// hasAnswer means that answerCache has changed since the last attempt.
	hasAnswer bool
	frames    []request
}

type pendingUsage struct{ searchCount, frameCount int }

type pendingQueue struct {
	searches []*search
	byKey    map[fabric.BindingKey]*search
	// usage has an entry per network, and their sum under zero.
	usage     map[vrf.NetworkID]pendingUsage
	retryAt   fabric.Instant
	answers   answerCache
	fragments fragmentFlows
}

func (queue *pendingQueue) addUsage(network vrf.NetworkID, searchCount, frameCount int) {
	for _, id := range [...]vrf.NetworkID{0, network} {
		usage := queue.usage[id]
		if queue.usage[id] = (pendingUsage{usage.searchCount + searchCount, usage.frameCount + frameCount}); queue.usage[id] == (pendingUsage{}) {
			delete(queue.usage, id)
		}
	}
}

// searchHost returns the search for hop.ip, which it starts if necessary, or nil past a limit.
func (r *Router) searchHost(now fabric.Instant, network vrf.NetworkID, hop *nextHop) *search {
	queue, key := &r.pending, fabric.BindingKey{VNI: hop.vni, IP: hop.ip}
	if current := queue.byKey[key]; current != nil || r.IsTracing {
		return current
	}
	// The searches for which no frame waits, as after the loss of a rack, leave half of each limit to the others.
	share := 1
	if hop.kind == hopHost {
		share = 2
	}
	if share*queue.usage[network].searchCount >= min(maxSearchesPerNetwork, maxSearches-share*queue.usage[0].searchCount) {
		return nil
	}
	if queue.byKey == nil {
		queue.byKey, queue.usage = map[fabric.BindingKey]*search{}, map[vrf.NetworkID]pendingUsage{}
	}
	started := &search{key: key, network: network, digest: hop.tenant.GetRootDigest(), probeAt: now, expiresAt: now.Add(searchTimeout)}
	queue.searches, queue.byKey[key] = append(queue.searches, started), started
	queue.addUsage(network, 1, 0)
	return started
}

func isLookupAnswered(hop *nextHop) bool {
	if hop.ip != (fabric.IP{}) {
		return hop.tenant.IsIPResolved(hop.ip)
	}
	return hop.tenant.IsResolved(hop.mac)
}

// holdFrame queues q until hop is resolved. A cut-off switch would get no record, so it holds a frame only for the answer to a probe.
func (r *Router) holdFrame(now fabric.Instant, q *request, hop *nextHop) {
	if r.IsTracing && r.IsOnline && hop.tenant.IsPartial() && !isLookupAnswered(hop) {
		r.Forwarder.NoteTraceHeld()
		return
	}
	needsRecord := hop.ip == fabric.IP{} || !hop.tenant.IsIPResolved(hop.ip)
	if r.IsTracing || needsRecord && !r.IsOnline && r.IsLearning || now.Sub(q.arrivedAt) >= searchTimeout {
		r.dropFrame(now, q.frame, node.DropUnknownAddress)
		return
	}
	queue, current := &r.pending, r.searchHost(now, q.network, hop)
	if current == nil || current.isResolved && len(current.frames) >= maxFramesPerHost ||
		queue.usage[current.network].frameCount >= min(maxFramesPerNetwork, maxFrames-queue.usage[0].frameCount) {
		r.dropFrame(now, q.frame, node.DropUnknownAddress)
		return
	}
	current.frames = append(current.frames, q.clone())
	queue.addUsage(current.network, 0, 1)
}

// advancePending has a deadline only for waitingCandidateTimeout. BFD wakes the switch often enough for the other times.
func (r *Router) advancePending(now fabric.Instant) fabric.Instant {
	queue := &r.pending
	if queue.answers.deleteExpired(now); len(queue.searches) == 0 {
		return fabric.Never
	}
	if now < queue.retryAt {
		return queue.retryAt
	}
	queue.retryAt = now.Add(retryInterval)
	// A retry may start further searches, so the finished ones are removed afterwards.
	for _, current := range queue.searches {
		r.advanceSearch(now, current)
	}
	if queue.searches = slices.DeleteFunc(queue.searches, func(current *search) bool { return queue.byKey[current.key] != current }); len(queue.searches) == 0 {
		queue.searches, queue.byKey, queue.usage = nil, nil, nil
	}
	if len(queue.answers.byKey) > 0 && queue.usage[0].frameCount > 0 {
		return now.Add(waitingCandidateTimeout)
	}
	return fabric.Never
}

// sendProbe leaves the probe due while the last answer may be waiting for a core, or the switch has no budget for a broadcast.
func (r *Router) sendProbe(now fabric.Instant, tenant *tenants.Segment, current *search) {
	if isUrgent := current.probeCount == 0 && len(current.frames) > 0; !isUrgent && !r.Stall.HasElapsed(now, current.probeAt) {
		return
	}
	host, probe := r.resolveHost(now, tenant, current.key.IP), packet.GetGatewayProbe(r.Config.RouterID)
	p := packet.Packet{VNI: current.key.VNI, Ingress: r.Config.RouterID}
	if host.candidate != 0 && current.probeCount < candidateProbeCount {
		current.probeCount++
		current.probeAt, p.Frame = now.Add(host.probeTimeout), packet.AppendIPProbe(nil, probe, host.candidate, current.key.IP)
		r.Forwarder.RouteUnicast(now, tenant, &p, now)
		return
	}
	if !r.Tenants.AdmitSearch(now, tenant) {
		return
	}
	current.probeCount, current.isFlooded = current.probeCount+1, true
	r.Counters.HostSearches++
	current.probeAt, p.Frame = now.Add(searchInterval), packet.AppendIPProbe(nil, probe, fabric.BroadcastMAC, current.key.IP)
	r.Forwarder.FloodFrame(now, tenant, &p)
}

func (r *Router) advanceSearch(now fabric.Instant, current *search) {
	queue, tenant, hasIP := &r.pending, r.Tenants.Join(now, current.key.VNI), current.key.IP != fabric.IP{}
	isResolved, isFound := tenant.IsComplete() || tenant.IsPartial(), false
	if hasIP {
		isResolved = r.lookUpIP(now, tenant, current.key.IP)
	}
	hasChanged, isExpired := current.hasAnswer || isResolved != current.isResolved || tenant.GetRootDigest() != current.digest, now >= current.expiresAt
	current.isResolved, current.digest, current.hasAnswer = isResolved, tenant.GetRootDigest(), false
	if hasChanged && hasIP && isResolved {
		host := r.resolveHost(now, tenant, current.key.IP)
		isFound = !host.needsSearch || host.mac != 0 && len(current.frames) > 0
	}
	// A probe names an IP of the network, so the search ends when its tenant segment leaves that.
	if !isExpired && !isFound && (hasIP || !hasChanged) && r.findNetwork(origin{vni: current.key.VNI}) == current.network {
		if hasIP && isResolved && now >= current.probeAt && (r.IsOnline || r.IsLearning) {
			r.sendProbe(now, tenant, current)
		}
		return
	}
	delete(queue.byKey, current.key)
	queue.addUsage(current.network, -1, -len(current.frames))
	for index := range current.frames {
		switch q := &current.frames[index]; {
		case r.findNetwork(q.origin) != q.network:
			// A held frame keeps the network of its arrival. An error would quote it to the next tenant of q.vni.
			r.dropFrame(now, q.frame, node.DropWrongNetwork)
		case !isExpired:
			r.route(now, q)
		case isResolved && !tenant.IsProvisional() && r.IsOnline && current.isFlooded && r.Networks.StartRoutes(q.network):
			r.rejectFrame(now, q, node.DropUnknownAddress, packet.ICMPHostUnreachable)
		default:
			// The host may well exist, and an error would abort its connections.
			r.dropFrame(now, q.frame, node.DropUnknownAddress)
		}
	}
}
