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
	// An answer spares the search for answerFreshTime, and is used until the next search has ended.
	answerFreshTime = 5 * time.Second
	answerLifetime  = answerFreshTime + searchTimeout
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

// hostResolution is the MAC to which the packets for an IP go, or zero.
type hostResolution struct {
	mac fabric.MAC
	// isCertain means that a switch would not flood a request for the IP. needsSearch is its opposite, unless an answer is fresh.
	isCertain, needsSearch bool
}

// resolveHost requires that the table of tenant decides ip.
func (r *Router) resolveHost(now fabric.Instant, tenant *tenants.Segment, ip fabric.IP) hostResolution {
	owner := tenant.FindIPOwner(ip)
	if owner.IsUndisputed && r.Paths.IsRackHeard(r.Paths.GetOrCreateRack(owner.Location)) {
		return hostResolution{mac: owner.MAC, isCertain: true}
	}
	answer, isKnown := r.pending.answers.byKey[fabric.BindingKey{VNI: tenant.VNI(), IP: ip}]
	if isKnown && r.Tenants.LookUpAddress(now, tenant, answer.mac) {
		if location, _ := tenant.GetLocation(answer.mac); location != fabric.NoRack {
			return hostResolution{mac: answer.mac, needsSearch: now.Sub(answer.receivedAt) >= answerFreshTime}
		}
	}
	// The order of two live claims does not show which guest has the IP, so a frame waits for the answer if a search can bring one.
	if hasTwoClaims := owner.RouteCount > 1 || owner.RouteCount == 1 && owner.Route.MAC != owner.MAC; hasTwoClaims && !owner.IsUndisputed && r.IsOnline {
		return hostResolution{needsSearch: true}
	}
	return hostResolution{mac: owner.MAC, needsSearch: true}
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
	// The MAC in use has then missed a probe.
	isSilent := !isKnown || current != nil && current.probeCount > 1 && previous.receivedAt < current.expiresAt.Add(-searchTimeout)
	if isSilent || claim.MAC == previous.mac || claim.MAC == tenant.FindIPOwner(key.IP).MAC {
		if queue.answers.add(key, searchAnswer{claim.MAC, now}); current != nil {
			current.hasAnswer = true
		}
	}
}
