package rack

import (
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// A guest may add a declared IP at any time without sending a frame, and a learned claim of that IP need not reach its rack.
// So the rack probes each declared IP for as long as the VM is active. A switch takes an answer as a claim, like that to its own search.

const (
	// unansweredClaimInterval bounds how long a learned claim keeps an IP that its declared guest has added.
	unansweredClaimInterval = time.Second
	// answeredClaimInterval repeats a claim that a link or a switch may have lost.
	answeredClaimInterval = 10 * time.Second
	// Each periodic probe takes declaredProbeCost of a rack's time, of which it saves at most declaredProbeBurst.
	declaredProbeCost, declaredProbeBurst = 200 * time.Microsecond, 100 * time.Millisecond
)

// declaredProbes is the state of one port's probes.
type declaredProbes struct {
	// claimedAt has the time of the answer for each probed IP, or fabric.Never while its last probe is unanswered.
	claimedAt map[fabric.IP]fabric.Instant
	// round counts the scans of the port, and scanAt is the time of the next.
	round  int
	scanAt fabric.Instant
}

func (probes *declaredProbes) isUnanswered(ip fabric.IP) bool {
	return probes.claimedAt[ip] == fabric.Never
}

func (probes *declaredProbes) markUnanswered(ip fabric.IP) {
	if probes.claimedAt == nil {
		probes.claimedAt = map[fabric.IP]fabric.Instant{}
	}
	probes.claimedAt[ip] = fabric.Never
}

// declarationScan visits the ports of one rack in turn.
type declarationScan struct {
	// queue has each port by ascending declaredProbes.scanAt, and a removed one until its turn.
	queue []*attachedPort
	// busyUntil is when the cost of the probes so far is paid.
	busyUntil fabric.Instant
}

// advanceDeclarationScan reports no deadline, because BFD wakes the host often enough.
func (prober *prober) advanceDeclarationScan(now fabric.Instant, rack *rack) {
	for scan := &rack.ports.scan; len(scan.queue) > 0 && max(scan.queue[0].declared.scanAt, scan.busyUntil) <= now; {
		port := scan.queue[0]
		if scan.queue[0], scan.queue = nil, scan.queue[1:]; rack.ports.byKey[port.key] != port {
			continue
		}
		port.declared.scanAt, scan.queue = now.Add(unansweredClaimInterval), append(scan.queue, port)
		if owner := rack.vms.findActive(port.key); owner != nil && port.lentVM == nil {
			cost := time.Duration(prober.probeDeclaredIPs(now, port, owner)) * declaredProbeCost
			scan.busyUntil = max(scan.busyUntil, now.Add(-declaredProbeBurst)).Add(cost)
		}
	}
}

// probeDeclaredIPs probes each declared IP of port without a recent answer, and returns their number.
// The route has claimed owner.ip, so that is probed only from a rival's announcement, or a missed probe of a switch, until its answer.
func (prober *prober) probeDeclaredIPs(now fabric.Instant, port *attachedPort, owner *vm) (ipCount int) {
	probes, routeIP := &port.declared, owner.ip.ToIP()
	probes.round++
	for _, ip := range port.policy.IPs {
		if claimedAt, isProbed := probes.claimedAt[ip]; ip != routeIP && (!isProbed || claimedAt == fabric.Never || now.Sub(claimedAt) >= answeredClaimInterval) {
			prober.probeDeclaredIP(port, ip)
			ipCount++
		}
	}
	if probes.isUnanswered(routeIP) {
		prober.probeDeclaredIP(port, routeIP)
		ipCount++
	}
	return ipCount
}

// claimDeclaredIPs follows the first acceptance of a location epoch of entry, and a change of its declaration.
func (prober *prober) claimDeclaredIPs(now fabric.Instant, rack *rack, entry *vm) {
	if port := rack.ports.byKey[entry.key]; port != nil && port.key == entry.key {
		port.declared.claimedAt = nil
		prober.probeDeclaredIPs(now, port, entry)
	}
}

// probeDeclaredIP probes ip at the own MAC of port, and at one of its further MACs per round.
func (prober *prober) probeDeclaredIP(port *attachedPort, ip fabric.IP) {
	probes, targets := &port.declared, []fabric.MAC{port.key.MAC}
	if count := len(port.virtualMACs); count > 0 {
		targets = append(targets, port.virtualMACs[probes.round%count])
	}
	for _, target := range targets {
		prober.host.frame = packet.AppendIPProbe(prober.host.frame[:0], packet.GetSearchProbe(), target, ip)
		if request, isARP := packet.DecodeARP(prober.host.frame); isARP {
			prober.writeARPProbes(port, target, api.VLANTags{}, &request, probes.isUnanswered(ip) || port.neighborCache.ignoresSelfProbes)
		} else {
			prober.host.bridge.writeToPort(port, prober.host.frame)
		}
	}
	probes.markUnanswered(ip)
}

// recordDeclaredAnswer looks for the answer to probeDeclaredIP in frame, which source has sent on port. The answer
// to a self probe is addressed to the guest, so the rack sends the claim in its place. Any other reaches a switch by itself.
func (prober *prober) recordDeclaredAnswer(now fabric.Instant, rack *rack, port *attachedPort, source *vm, frame []byte) {
	destination := packet.GetDestination(frame)
	if len(port.declared.claimedAt) == 0 || destination != source.key.MAC && destination != packet.GetRackMAC(fabric.NoRack) {
		return
	}
	claim := packet.DecodeIPClaim(frame)
	if claim.Kind != packet.ClaimByReply || claim.MAC != source.key.MAC || !port.declared.isUnanswered(claim.IP) || !rack.declares(source, claim.IP) {
		return
	}
	if port.declared.claimedAt[claim.IP] = now; destination == source.key.MAC {
		prober.host.frame = packet.AppendIPProbe(prober.host.frame[:0], packet.GetSearchProbe(), source.key.MAC, claim.IP)
		if request, isARP := packet.DecodeARP(prober.host.frame); isARP {
			prober.sendProbeReply(now, rack, source, request)
		}
	}
}
