package rack

import (
	"maps"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/portpolicy"
)

func (port *attachedPort) getMACs() portpolicy.MACs {
	return portpolicy.MACs{Own: port.key.MAC, Further: port.listedMACs}
}

// checkPortFrame returns why port must drop frame, before that has any effect on the rack.
func (rack *rack) checkPortFrame(port *attachedPort, frame []byte) api.PortDropReason {
	switch {
	case len(frame) < packet.EthernetHeaderSize:
		return api.DropFrameSize
	case !rack.mayUseMAC(port, packet.GetSource(frame)) || packet.IsProbe(frame):
		return api.DropSourceMAC
	case packet.IsLinkConstrained(packet.GetDestination(frame)):
		return api.DropLinkConstrained
	case rack.claimsGateway(port, frame):
		return api.DropGatewayClaim
	}
	return portpolicy.Check(&port.policy, frame, port.getMACs())
}

// mayUseMAC reports whether mac may be the source of port. One without declared IPs may also use each virtual MAC of VRRP
// that no other port lists. The destination of a migration reserves none before its guest arrives.
func (rack *rack) mayUseMAC(port *attachedPort, mac fabric.MAC) bool {
	switch {
	case port.getMACs().Contains(mac):
		return true
	case !fabric.IsVRRPMAC(mac) || port.policy.IsRestrictive():
		return false
	case rack.ports.byKey[fabric.Key{VNI: port.key.VNI, MAC: mac}] == port:
		// A port that lists mac would have taken it, in releaseForbiddenMACs.
		return true
	}
	return !slices.ContainsFunc(rack.ports.byVNI[port.key.VNI], func(other *attachedPort) bool {
		return slices.Contains(other.listedMACs, mac) && !rack.isPrepared(other.key)
	})
}

// releaseForbiddenMACs takes each MAC that port lists from a port that does not.
func (host *Host) releaseForbiddenMACs(rack *rack, port *attachedPort) {
	for _, mac := range port.listedMACs {
		key := fabric.Key{VNI: port.key.VNI, MAC: mac}
		if holder := rack.ports.byKey[key]; holder != nil && !holder.getMACs().Contains(mac) {
			rack.releaseVirtualMAC(key)
			host.observeChange(rack.id, holder.key)
		}
	}
}

// countPortDrop counts a frame that port has dropped for reason.
func (counters *Counters) countPortDrop(port *attachedPort, reason api.PortDropReason) {
	switch port.drops.Add(reason); reason {
	case api.DropFrameSize:
		counters.PortFrameSize++
	case api.DropSourceMAC:
		counters.PortSource++
	default:
		counters.PortPolicy++
	}
}

// UpdatePort gives the port of a hosted VM the IP, MACs and Policy of settings, which ValidateArrival has accepted. Its location epoch continues.
func (host *Host) UpdatePort(now fabric.Instant, id fabric.RackID, settings *Arrival) error {
	key := fabric.Key{VNI: settings.VNI, MAC: settings.MAC}
	rack, index, err := host.findVM(id, key)
	if err == nil {
		err = rack.routing.prefixes.checkRoom(key, settings.Policy.Prefixes)
	}
	if err != nil {
		return err
	}
	if !rack.vms.entries[index].activity.isFailed() {
		rack.routing.prefixes.setPrefixes(key, settings.Policy.Prefixes)
	}
	if !rack.vms.entries[index].hasPort {
		return nil
	}
	entry, port := &rack.vms.entries[index], rack.ports.byKey[key]
	// The rack announces these for the guest, so no frame of them meets the policy.
	if entry.ip = settings.IP; !settings.Policy.PermitsAnnouncement(entry.senderIP) {
		entry.senderIP = 0
	}
	isRemoved := func(mac fabric.MAC) bool { return mac != key.MAC && !slices.Contains(settings.MACs, mac) }
	for _, mac := range slices.Clone(port.virtualMACs) {
		if isRemoved(mac) && (slices.Contains(port.listedMACs, mac) || settings.Policy.IsRestrictive()) {
			rack.releaseVirtualMAC(fabric.Key{VNI: key.VNI, MAC: mac})
		}
	}
	rack.endBackups(port, isRemoved)
	maps.DeleteFunc(port.furtherIPs, func(mac fabric.MAC, _ fabric.IPv4) bool { return isRemoved(mac) })
	port.probeTargets = slices.DeleteFunc(port.probeTargets, func(target api.ProbeTarget) bool { return isRemoved(target.MAC) })
	previous := port.listedMACs
	if port.setSettings(settings); entry.activity == activityActive && slices.ContainsFunc(settings.MACs, func(mac fabric.MAC) bool { return !slices.Contains(previous, mac) }) {
		host.prober.announceVirtualMACs(now, rack, port)
	}
	// announceVirtualMACs may have moved the entries.
	if entry = &rack.vms.entries[index]; entry.isAccepted() {
		host.prober.claimDeclaredIPs(now, rack, entry)
	}
	return nil
}

func (port *attachedPort) setSettings(settings *Arrival) {
	port.listedMACs, port.allowedMACs, port.policy = slices.Clone(settings.MACs), slices.Concat(settings.MACs, settings.VirtualMACs), settings.Policy
}
