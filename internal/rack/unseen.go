package rack

import (
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// The announcement of a guest that has not started, or has stopped, is suspended, so no switch probes it. The rack
// does instead. Any answer is a frame of the guest, and starts the announcement again.

// suspendAnnouncement replaces the rounds of the VM at index by probes of its port.
func (rack *rack) suspendAnnouncement(now fabric.Instant, index slot) {
	entry := &rack.vms.entries[index]
	if entry.hasSeenGuest() {
		entry.presence, entry.seenAt = presenceUnknown, 0
	}
	entry.lowerAcceptance(acceptanceOutdated)
	if rack.vms.setPending(entry, false); entry.hasPort {
		rack.scheduleUnseenProbe(now, index)
	}
}

// scheduleUnseenProbe uses rack.urgent, because rack.bulk takes no timer while the rack has no link.
func (rack *rack) scheduleUnseenProbe(now fabric.Instant, index slot) {
	rack.urgent.push(timer{at: now.Add(maxRetryDelay), slot: index, generation: rack.vms.entries[index].generation})
}

// probeUnseenGuest sends one round of probes to the VM at index, and schedules the next unless it has no known IP.
func (prober *prober) probeUnseenGuest(now fabric.Instant, rack *rack, index slot) {
	if prober.probeKnownIPs(rack, &rack.vms.entries[index]) {
		rack.scheduleUnseenProbe(now, index)
	}
}

// probeKnownIPs sends every form of probe to each known IP of entry, a VM of a port, and reports whether it has one.
func (prober *prober) probeKnownIPs(rack *rack, entry *vm) (hasIP bool) {
	port := rack.ports.byKey[entry.key]
	targets := port.listProbeTargets(entry.key.MAC)
	for _, ip := range port.listKnownIPs(entry) {
		if target := (api.ProbeTarget{MAC: entry.key.MAC, IP: ip}); !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	for _, receiver := range append(rack.listCandidatePorts(port, entry.key), port) {
		prober.writeTargetProbes(receiver, targets, true)
	}
	return len(targets) > 0
}

// listKnownIPs returns the IPs that the orchestrator, the guest or a switch's probe has given for entry, a VM of port.
func (port *attachedPort) listKnownIPs(entry *vm) (ips []fabric.IP) {
	addIP := func(ip fabric.IP) {
		if ip.IsUnicast() && !slices.Contains(ips, ip) {
			ips = append(ips, ip)
		}
	}
	addIP(entry.ip.ToIP())
	addIP(port.furtherIPs[entry.key.MAC].ToIP())
	for _, ip := range port.neighborCache.probedIPs[entry.key.MAC] {
		addIP(ip)
	}
	if entry.key == port.key {
		addIP(port.lastIP)
		for _, ip := range port.guestIPs {
			addIP(ip.ToIP())
		}
	}
	return ips
}

// recordProbedIP follows a switch's unicast probe of ip at mac. After a migration the rack knows no other IP of the guest.
func (neighborCache *guestProber) recordProbedIP(mac fabric.MAC, ip fabric.IP) {
	ips := neighborCache.probedIPs[mac]
	if !ip.IsUnicast() || slices.Contains(ips, ip) {
		return
	}
	if neighborCache.probedIPs == nil {
		neighborCache.probedIPs = map[fabric.MAC][]fabric.IP{}
	}
	if len(ips) == maxGuestIPs {
		// The first is that of the route.
		ips = slices.Delete(ips, 1, 2)
	}
	neighborCache.probedIPs[mac] = append(ips, ip)
}
