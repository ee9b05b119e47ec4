package rack

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// prober finds out which IPs and MACs the guests of a host have, and answers the switches' probes for them.
type prober struct{ host *Host }

// A real guest gets a switch's ARP probe in the form of packet.AppendSelfProbe, which changes nothing in it and
// passes its reverse-path filter. The answer to that does not name the probe, so the rack remembers them.
// Any other frame answers too, for the MAC alone, so a guest need not have an IP address or answer ARP.

const (
	// A port remembers maxOpenProbes, and openProbesPerDeclaredIP more for each declared IP, because a switch may probe all of them at once.
	maxOpenProbes, openProbesPerDeclaredIP = 64, 4
	// probeLifetime is how long a probe whose MAC has answered still waits for an answer at its IP.
	probeLifetime = time.Second
	// missedProbeTime is how long a guest may leave a probe of its declared IP unanswered before the rack polls that IP itself.
	missedProbeTime = 250 * time.Millisecond
	// maxUnansweredProbes ends the resending of an announcement whose guest has stopped.
	maxUnansweredProbes = 32
	maxGuestIPs         = 4
	// minGuestIPInterval bounds the rate at which a guest with more than maxGuestIPs makes its process write the VM's file.
	minGuestIPInterval = time.Second
	// senderIPLifetime is how long a guest's ARP packet proves that it has vm.senderIP. It covers the first four rounds.
	senderIPLifetime = 500 * time.Millisecond
	// allFormsProbeCount is the number of unanswered probes after which a guest has had every form of ARP.
	allFormsProbeCount = 2
)

type openProbe struct {
	request packet.ARP
	target  fabric.MAC
	sentAt  fabric.Instant
	// awaitsFrame means that any frame of target is an answer.
	awaitsFrame bool
	// isFromRack means that no switch has sent request, so its answer becomes an announcement.
	isFromRack bool
}

// guestProber holds the unanswered ARP probes of one port, oldest first.
type guestProber struct {
	open []openProbe
	// probedIPs holds up to maxGuestIPs at which the switches have probed each MAC during its announcements.
	probedIPs map[fabric.MAC][]fabric.IP
	// ignoresSelfProbes is set for a guest that has answered only a probe's original form, as BSD and a macvlan do.
	ignoresSelfProbes bool
}

func (port *attachedPort) addProbe(probe openProbe) {
	neighborCache := &port.neighborCache
	if len(neighborCache.open) >= maxOpenProbes+openProbesPerDeclaredIP*len(port.policy.IPs) {
		neighborCache.open = slices.Delete(neighborCache.open, 0, 1)
	}
	neighborCache.open = append(neighborCache.open, probe)
}

// hasOpenProbe reports whether a probe of ip at target that was written until latest is unanswered.
func (port *attachedPort) hasOpenProbe(target fabric.MAC, ip fabric.IPv4, latest fabric.Instant) bool {
	return slices.ContainsFunc(port.neighborCache.open, func(probe openProbe) bool { return probe.isFor(target, ip) && probe.sentAt <= latest })
}

// isProbeReply also recognizes the answer to packet.AppendSelfProbe.
func isProbeReply(frame []byte) bool {
	return packet.IsProbeReply(frame) || packet.GetDestination(frame) == packet.GetSource(frame)
}

// handleProbe serves a unicast frame from a probe MAC, which has arrived on ingress. isSuperseded means that the
// switch has the destination in another rack.
func (prober *prober) handleProbe(now fabric.Instant, rack *rack, ingress *link, vni fabric.VNI, frame []byte, isSuperseded bool) {
	request, isARP := packet.DecodeARP(frame)
	destination := packet.GetDestination(frame)
	_, target := rack.vms.findHosted(fabric.Key{VNI: vni, MAC: destination})
	if target == nil || target.activity == activityPrepared || target.activity.isFailed() {
		return
	}
	if isARP && request.TargetMAC == 0 && target.isManaged && target.activity == activityActive {
		// The guest does not know the sequence number, so its own reply confirms only its IP.
		prober.host.counters.ProbesAnswered++
		prober.host.announcer.queueAnnouncement(now, rack, ingress, target)
		return
	}
	port := rack.ports.byKey[target.key]
	if port == nil {
		if isSuperseded && target.canBeSuperseded() && target.isAccepted() && !target.isManaged {
			// Any dated frame would take the address back. The notice with the next probe tells which location epoch is the later one.
			target.locationEpoch = locationEpochContested
			return
		}
		if request.TargetIP == 0 {
			request.TargetIP = target.ip
		}
		if isARP && prober.host.bridge.answerARP(now, rack, target, &request) {
			prober.host.counters.ProbesAnswered++
		}
		return
	}
	if isSuperseded && !target.isManaged && target.isAccepted() {
		prober.host.lifecycle.supersedeVM(now, rack, target)
	}
	if nd, isND := packet.DecodeND(frame); target.announcement != 0 && isND {
		port.neighborCache.recordProbedIP(destination, nd.TargetIP)
	} else if target.announcement != 0 {
		port.neighborCache.recordProbedIP(destination, request.TargetIP.ToIP())
	}
	if isARP {
		prober.probeGuest(now, rack, port, target, &request)
		for _, candidate := range rack.listCandidatePorts(port, target.key) {
			prober.writeProbe(now, candidate, destination, &request)
		}
	} else {
		prober.host.bridge.writeToDestination(rack, vni, nil, frame)
	}
}

// searchIP passes a broadcast ARP probe to each VM of vni. The up to 512 virtual MACs of a port share one broadcast
// in the original form, which is the only one that a macvlan or BSD answers.
func (prober *prober) searchIP(now fabric.Instant, rack *rack, vni fabric.VNI, request *packet.ARP) {
	for _, port := range rack.ports.byVNI[vni] {
		isActive := func(mac fabric.MAC) bool { return rack.vms.findActive(fabric.Key{VNI: vni, MAC: mac}) != nil }
		for _, mac := range port.allowedMACs {
			if key := (fabric.Key{VNI: vni, MAC: mac}); key != port.key && rack.ports.byKey[key] == port && isActive(mac) {
				prober.writeProbe(now, port, mac, request)
			}
		}
		// It is the last, so that the others do not evict it from the open probes.
		if isActive(port.key.MAC) {
			prober.writeProbe(now, port, port.key.MAC, request)
		}
		if slices.ContainsFunc(port.virtualMACs, func(mac fabric.MAC) bool { return fabric.IsVRRPMAC(mac) && isActive(mac) }) {
			prober.host.frame = packet.AppendARPRequest(prober.host.frame[:0], request.SenderMAC, request.SenderIP, request.TargetIP)
			prober.host.bridge.writeToPort(port, prober.host.frame)
		}
	}
	if target := rack.vms.findEmulated(vni, request.TargetIP); target != nil && prober.host.bridge.answerARP(now, rack, target, request) {
		prober.host.counters.ProbesAnswered++
	}
}

// recordGuestIP follows a frame in which owner, the VM of port, claims ip. That is zero for IPv6.
func (prober *prober) recordGuestIP(now fabric.Instant, rack *rack, port *attachedPort, owner *vm, ip fabric.IPv4) {
	if ip == 0 || owner.isManaged || slices.Contains(port.guestIPs, ip) {
		return
	}
	if len(port.guestIPs) >= maxGuestIPs {
		if now.Sub(port.guestIPChangedAt) < minGuestIPInterval {
			return
		}
		// The first IP is kept, because service IPs follow the guest's own.
		port.guestIPs = slices.Delete(port.guestIPs, 1, 2)
	}
	port.guestIPs, port.guestIPChangedAt = append(port.guestIPs, ip), now
	prober.host.observeChange(rack.id, port.key)
}

// recordFurtherIP follows a frame in which mac, a further MAC of port, claims ip. A VRRP master is never silent.
func (prober *prober) recordFurtherIP(now fabric.Instant, rack *rack, port *attachedPort, mac fabric.MAC, ip fabric.IP) {
	if !ip.IsUnicast() || ip.ToIPv4() == 0 || fabric.IsVRRPMAC(mac) {
		return
	}
	if current := port.furtherIPs[mac]; current == ip.ToIPv4() || current != 0 && now.Sub(port.guestIPChangedAt) < minGuestIPInterval {
		return
	}
	if port.furtherIPs == nil {
		port.furtherIPs = map[fabric.MAC]fabric.IPv4{}
	}
	port.furtherIPs[mac], port.guestIPChangedAt = ip.ToIPv4(), now
	prober.host.observeChange(rack.id, port.key)
}

// probeGuest completes a request without an IP. A switch has none once the IP or the whole address has timed out.
func (prober *prober) probeGuest(now fabric.Instant, rack *rack, port *attachedPort, target *vm, request *packet.ARP) {
	if request.TargetIP = cmp.Or(request.TargetIP, target.ip, port.furtherIPs[target.key.MAC]); request.TargetIP == 0 && target.key == port.key {
		// The guest may have removed any of them. The last is left in request.
		for _, ip := range port.guestIPs {
			if request.TargetIP != 0 {
				prober.writeProbe(now, port, target.key.MAC, request)
			}
			request.TargetIP = ip
		}
	}
	if request.TargetMAC == 0 && target.seenAt < now {
		rack.vms.idleTimes.recordProbe(now, target.key)
	}
	if isRetry := target.unansweredProbeCount > 0; request.TargetMAC == 0 && (request.TargetIP == 0 || isRetry) {
		prober.writeTargetProbes(port, port.listProbeTargets(target.key.MAC), isRetry)
	}
	if target.key == port.key && target.ip != 0 && request.TargetMAC != 0 && port.hasOpenProbe(port.key.MAC, target.ip, now.Add(-missedProbeTime)) {
		port.declared.markUnanswered(target.ip.ToIP())
	}
	target.unansweredProbeCount = min(target.unansweredProbeCount+1, maxUnansweredProbes)
	if prober.writeProbe(now, port, target.key.MAC, request); target.seenAt >= now && target.activity == activityActive {
		prober.answerProbes(now, rack, port, target, nil)
	}
}

// probeOwner makes the guest of a superseded VM send a frame, if it is still here and has a known IP.
func (prober *prober) probeOwner(now fabric.Instant, port *attachedPort, owner *vm) {
	prober.writeTargetProbes(port, port.listProbeTargets(owner.key.MAC), true)
	ip := port.lastIP
	if owner.ip != 0 && ip.ToIPv4() == 0 {
		ip = owner.ip.ToIP()
	}
	if !ip.IsUnicast() {
		return
	}
	prober.host.frame = packet.AppendIPProbe(prober.host.frame[:0], packet.Probe{}, owner.key.MAC, ip)
	if request, isARP := packet.DecodeARP(prober.host.frame); isARP {
		// There is no retry that could use the other form.
		prober.host.bridge.writeToPort(port, prober.host.frame)
		prober.writeProbe(now, port, owner.key.MAC, &request)
	} else {
		prober.host.bridge.writeToPort(port, prober.host.frame)
	}
}

// writeProbe adds the original form of request if the guest has left an earlier probe for that IP unanswered.
func (prober *prober) writeProbe(now fabric.Instant, port *attachedPort, target fabric.MAC, request *packet.ARP) {
	neighborCache := &port.neighborCache
	isRetry := port.hasOpenProbe(target, request.TargetIP, now)
	port.addProbe(openProbe{request: *request, target: target, sentAt: now, awaitsFrame: request.TargetMAC == 0})
	if request.TargetIP != 0 {
		prober.writeARPProbes(port, target, api.VLANTags{}, request, isRetry || neighborCache.ignoresSelfProbes)
	}
}

// writeARPProbes writes the self probe, and with includesOriginal the other forms. A macvlan's answer to the first stays in the
// guest, and its reverse-path filter may drop the original form, so a further MAC also gets packet.AppendAddressProbe.
func (prober *prober) writeARPProbes(port *attachedPort, target fabric.MAC, tags api.VLANTags, request *packet.ARP, includesOriginal bool) {
	prober.host.frame = packet.AppendSelfProbe(prober.host.frame[:0], request, target)
	if prober.writeTaggedFrame(port, tags); !includesOriginal {
		return
	}
	prober.host.frame = packet.AppendUnicastARP(prober.host.frame[:0], request, target)
	if prober.writeTaggedFrame(port, tags); target != port.key.MAC {
		prober.host.frame = packet.AppendAddressProbe(prober.host.frame[:0], request, target)
		prober.writeTaggedFrame(port, tags)
	}
}

// isFailback reports whether frame, from the superseded further MAC of entry, announces an IP at which that MAC has
// missed every form of probe. A duplicate would have answered.
func (port *attachedPort) isFailback(entry *vm, frame []byte) bool {
	claim := packet.DecodeIPClaim(frame)
	_, isVRRP := packet.DecodeVRRP(frame)
	switch {
	case entry.key == port.key || entry.unansweredProbeCount < allFormsProbeCount || claim.Kind != packet.ClaimByAnnouncement && !isVRRP:
		return false
	case !isVRRP && claim.IP.ToIPv4() == 0:
		return slices.Contains(port.probeTargets, api.ProbeTarget{MAC: entry.key.MAC, IP: claim.IP})
	}
	return slices.ContainsFunc(port.neighborCache.open, func(probe openProbe) bool {
		ip := probe.request.TargetIP
		return probe.awaitsFrame && probe.target == entry.key.MAC && ip != 0 && (isVRRP || ip == claim.IP.ToIPv4())
	})
}

// getRecentIP returns senderIP, or zero if the guest has not used that within senderIPLifetime.
func (entry *vm) getRecentIP(now fabric.Instant) fabric.IPv4 {
	if now.Sub(entry.senderIPAt) > senderIPLifetime {
		return 0
	}
	return entry.senderIP
}

// verifySenderIP follows an acceptance. If senderIP is not recent the route may lack it, so the rack announces it if the guest answers.
func (prober *prober) verifySenderIP(now fabric.Instant, rack *rack, entry *vm) {
	if entry.senderIP == entry.getRecentIP(now) {
		return
	}
	port := rack.ports.byKey[entry.key]
	prober.host.frame = packet.AppendProbe(prober.host.frame[:0], packet.Probe{}, entry.key.MAC, entry.senderIP)
	request, _ := packet.DecodeARP(prober.host.frame)
	port.addProbe(openProbe{request: request, target: entry.key.MAC, sentAt: now, isFromRack: true})
	prober.writeARPProbes(port, entry.key.MAC, api.VLANTags{}, &request, port.neighborCache.ignoresSelfProbes)
}

func (probe *openProbe) isFor(target fabric.MAC, ip fabric.IPv4) bool {
	return probe.target == target && probe.request.TargetIP == ip
}

// answerProbes sends the replies that frame, from source, stands for. It reports whether frame has no other use.
func (prober *prober) answerProbes(now fabric.Instant, rack *rack, port *attachedPort, source *vm, frame []byte) (isConsumed bool) {
	neighborCache := &port.neighborCache
	if len(neighborCache.open) == 0 {
		return frame != nil && packet.GetDestination(frame) == source.key.MAC
	}
	reply, _ := packet.DecodeARP(frame)
	isAnswer := reply.Operation == packet.ARPReply && reply.SenderMAC == source.key.MAC && isProbeReply(frame)
	isIPVerified := false
	neighborCache.open = slices.DeleteFunc(neighborCache.open, func(probe openProbe) bool {
		if !isAnswer || !probe.isFor(source.key.MAC, reply.SenderIP) {
			return !probe.awaitsFrame && now.Sub(probe.sentAt) > probeLifetime
		}
		isConsumed, neighborCache.ignoresSelfProbes = true, neighborCache.ignoresSelfProbes || reply.TargetMAC != source.key.MAC
		if probe.isFromRack {
			isIPVerified = true
		} else {
			prober.sendProbeReply(now, rack, source, probe.request)
		}
		return true
	})
	if isIPVerified {
		prober.host.announcer.sendRARP(now, rack, source, reply.SenderIP)
	}
	for index := range neighborCache.open {
		if probe := &neighborCache.open[index]; probe.awaitsFrame && probe.target == source.key.MAC {
			request := probe.request
			probe.awaitsFrame, request.TargetIP = false, source.getRecentIP(now)
			prober.sendProbeReply(now, rack, source, request)
		}
	}
	return isConsumed || frame != nil && packet.GetDestination(frame) == source.key.MAC
}

func (prober *prober) sendProbeReply(now fabric.Instant, rack *rack, source *vm, request packet.ARP) {
	prober.host.counters.ProbesAnswered++
	prober.host.frame = packet.AppendARPReply(prober.host.frame[:0], &request, source.key.MAC)
	prober.host.bridge.sendFrame(now, rack, source, prober.host.frame)
}
