package irb

import (
	"maps"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/tenants"
)

// Some IPs get no binding: those past a MAC's limit, anycast and proxied ones, and those whose replies name another MAC. A bridged
// sender finds them by flooding, and keeps the answer. So does the gateway: its probe names its switch, to which the answer returns.

const (
	// No announcement reaches this cache. So an answer that only it has is confirmed after answerFreshTime, and a frame waits for that
	// after answerUseTime. An answer of the table's owner is confirmed after ownerFreshTime.
	answerFreshTime, answerUseTime = 400 * time.Millisecond, 1200 * time.Millisecond
	ownerFreshTime                 = 5 * time.Second
	answerLifetime                 = ownerFreshTime + searchTimeout
	// One tenant segment gets at most half of maxAnswers.
	maxAnswers = 1 << 14
)

type searchAnswer struct {
	mac        fabric.MAC
	receivedAt fabric.Instant
}

// answerCache is the neighbor cache of the gateway. A certain owner in the table precedes it.
type answerCache struct {
	byKey        map[fabric.BindingKey]searchAnswer
	tenantCounts map[fabric.VNI]int
	sweepAt      fabric.Instant
}

func (cache *answerCache) add(key fabric.BindingKey, answer searchAnswer) {
	if cache.byKey == nil {
		cache.byKey, cache.tenantCounts = map[fabric.BindingKey]searchAnswer{}, map[fabric.VNI]int{}
	}
	if _, isKnown := cache.byKey[key]; !isKnown {
		if len(cache.byKey)+cache.tenantCounts[key.VNI] >= maxAnswers {
			return
		}
		cache.tenantCounts[key.VNI]++
	}
	cache.byKey[key] = answer
}

func (cache *answerCache) deleteExpired(now fabric.Instant) {
	if cache.byKey == nil || now < cache.sweepAt {
		return
	}
	cache.sweepAt = now.Add(searchInterval)
	maps.DeleteFunc(cache.byKey, func(key fabric.BindingKey, answer searchAnswer) bool {
		isExpired := now.Sub(answer.receivedAt) >= answerLifetime
		if isExpired {
			cache.tenantCounts[key.VNI]--
		}
		return isExpired
	})
	if len(cache.byKey) == 0 {
		*cache = answerCache{}
	}
}

// hostResolution is the MAC to which the packets for an IP go, or zero if they must wait.
type hostResolution struct {
	mac fabric.MAC
	// isCertain means that a switch would not flood a request for the IP. needsSearch is its opposite, unless an answer is fresh.
	isCertain, needsSearch bool
	// candidate, unless zero, is probed alone at first, with probeTimeout. A broadcast would let any guest that answers take its place.
	candidate    fabric.MAC
	probeTimeout time.Duration
}

// resolveHost requires that the table of tenant decides ip.
func (r *Router) resolveHost(now fabric.Instant, tenant *tenants.Segment, ip fabric.IP) hostResolution {
	owner := tenant.FindIPOwner(ip)
	isHeard := owner.MAC != 0 && r.Paths.IsRackHeard(r.Paths.GetOrCreateRack(owner.Location))
	if owner.IsUndisputed && isHeard {
		return hostResolution{mac: owner.MAC, isCertain: true}
	}
	host := hostResolution{mac: owner.MAC, needsSearch: true, probeTimeout: candidateTimeout + r.DefaultRoundTrip}
	answer, isKnown := r.pending.answers.byKey[fabric.BindingKey{VNI: tenant.VNI(), IP: ip}]
	if location, _ := tenant.GetLocation(answer.mac); isKnown && r.Tenants.LookUpAddress(now, tenant, answer.mac) && location != fabric.NoRack {
		host.mac, host.candidate = answer.mac, answer.mac
		switch age := now.Sub(answer.receivedAt); {
		case answer.mac == owner.MAC:
			host.needsSearch = age >= ownerFreshTime
		case age < answerUseTime:
			host.needsSearch = age >= answerFreshTime
		default:
			host.mac, host.probeTimeout = 0, waitingCandidateTimeout
		}
		return host
	}
	if !isHeard {
		// Its switch can defend the IP against no other answer.
		host.candidate = owner.MAC
	}
	// The order of two live claims does not show which guest has the IP, so a frame waits for the answer if a search can bring one.
	if hasTwoClaims := owner.RouteCount > 1 || owner.RouteCount == 1 && owner.Route.MAC != owner.MAC; hasTwoClaims && !owner.IsUndisputed && r.IsOnline {
		host.mac = 0
	}
	return host
}

// ReturnSearchAnswer passes p, the answer of a rack's VM to a search probe, to the switch that the probe has named, if any.
func (r *Router) ReturnSearchAnswer(now fabric.Instant, p *packet.Packet) {
	for id := range packet.ListSearchers(packet.GetDestination(p.Frame)) {
		if id == r.Config.RouterID {
			r.ReceiveSearchAnswer(now, p)
		} else if remote := r.Paths.FindRemote(id); remote != nil && !remote.Endpoint.IsThirdParty() {
			r.SendPacket(node.DataChannel, remote.Endpoint, &packet.Packet{Kind: packet.KindProbeRelay, Sender: r.Config.RouterID, Rack: p.Rack, VNI: p.VNI, Frame: p.Frame})
		}
	}
}

// ReceiveSearchAnswer takes the MAC that p names. Among several that answer, the table's owner precedes the one in use, and that the others.
func (r *Router) ReceiveSearchAnswer(now fabric.Instant, p *packet.Packet) {
	claim, queue := packet.DecodeIPClaim(p.Frame), &r.pending
	key := fabric.BindingKey{VNI: p.VNI, IP: claim.IP}
	current, tenant := queue.byKey[key], r.Tenants.Find(p.VNI)
	previous, isKnown := queue.answers.byKey[key]
	if current == nil && !isKnown || tenant == nil || claim.Kind != packet.ClaimByReply {
		return
	}
	// Another MAC gets a probe only after the one in use has missed its own.
	isSilent := !isKnown || current != nil && previous.receivedAt < current.expiresAt.Add(-searchTimeout)
	if isSilent || claim.MAC == previous.mac || claim.MAC == tenant.FindIPOwner(key.IP).MAC {
		if queue.answers.add(key, searchAnswer{claim.MAC, now}); current != nil {
			current.hasAnswer = true
		}
	}
}
