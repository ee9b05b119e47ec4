package rack

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// A port may also send from the further MACs that mayUseMAC permits. Such a MAC floats: the rack hosts it as an
// unmanaged VM on the port that has sent from it last, because it can fail over to another guest.

// MaxAllowedMACs bounds Arrival.MACs, apart from the virtual MACs of VRRP.
const MaxAllowedMACs = 64

func (rack *rack) isVirtual(key fabric.Key) bool {
	port := rack.ports.byKey[key]
	return port != nil && port.key != key
}

// listCandidatePorts returns the other active ports that list key, if that is a MAC of holder from which no guest
// has sent yet. Any of them may have it, so each gets its frames and probes.
func (rack *rack) listCandidatePorts(holder *attachedPort, key fabric.Key) (candidates []*attachedPort) {
	if entry := rack.vms.findActive(key); entry == nil || entry.seenAt != 0 {
		return nil
	}
	for _, port := range rack.ports.byVNI[key.VNI] {
		if port != holder && slices.Contains(port.allowedMACs, key.MAC) && rack.isPortActive(port) && rack.mayUseMAC(port, key.MAC) {
			candidates = append(candidates, port)
		}
	}
	return candidates
}

// claimPortMAC follows a frame of sender from mac, and returns the port for which it counts. That is sender, unless sender
// lists mac and it is the own address of another port, as in an active-backup bond. Unicast to mac then goes to sender.
func (rack *rack) claimPortMAC(now fabric.Instant, sender *attachedPort, mac fabric.MAC) *attachedPort {
	if mac == sender.key.MAC {
		sender.backup = nil
		return sender
	}
	key := fabric.Key{VNI: sender.key.VNI, MAC: mac}
	owner := rack.ports.byKey[key]
	if owner == nil || owner.key != key || !slices.Contains(sender.listedMACs, mac) || !rack.isPortActive(sender) {
		return sender
	}
	_, entry := rack.vms.findHosted(key)
	owner.lendEntry(now, entry)
	owner.backup = sender
	return owner
}

// findBackupPort returns the active port that uses the own address of the port with key, or nil.
func (rack *rack) findBackupPort(key fabric.Key) *attachedPort {
	if owner := rack.ports.byKey[key]; owner != nil && owner.backup != nil && rack.isPortActive(owner.backup) {
		return owner.backup
	}
	return nil
}

// claimVirtualMAC moves mac to port, and returns its VM. That is nil if mac is another VM's own address, or port may not use it.
func (prober *prober) claimVirtualMAC(now fabric.Instant, rack *rack, port *attachedPort, mac fabric.MAC) (slot, *vm) {
	key := fabric.Key{VNI: port.key.VNI, MAC: mac}
	if previous := rack.ports.byKey[key]; previous != port {
		switch _, isTaken := rack.vms.byKey[key]; {
		case !rack.mayUseMAC(port, mac):
			return 0, nil
		case previous != nil && previous.key != key:
			// The MAC stays in the rack, so the switches need no new route.
			rack.removePort(key)
			prober.host.observeChange(rack.id, previous.key)
		case isTaken:
			return 0, nil
		default:
			rack.vms.insert(vm{key: key, presentAt: now, state: slotHosted, vmSettings: vmSettings{hasPort: true}})
		}
		rack.ports.byKey[key], port.virtualMACs = port, append(port.virtualMACs, mac)
		prober.host.observeChange(rack.id, port.key)
	}
	return rack.vms.findHosted(key)
}

// releaseVirtualMAC does nothing unless key is a virtual MAC of a port.
func (rack *rack) releaseVirtualMAC(key fabric.Key) {
	if !rack.isVirtual(key) {
		return
	}
	rack.removePort(key)
	index, _ := rack.vms.findHosted(key)
	rack.vms.markDeleted(index)
	rack.vms.release(index)
}

// suggestVirtualMAC announces a MAC that port probably has, but has not sent from. The announcement has no
// date, so the switches learn the MAC only if the guest answers their probe.
func (prober *prober) suggestVirtualMAC(now fabric.Instant, rack *rack, port *attachedPort, mac fabric.MAC) {
	key := fabric.Key{VNI: port.key.VNI, MAC: mac}
	if current := rack.vms.findActive(key); current != nil && rack.ports.byKey[key] == port {
		return
	}
	if index, entry := prober.claimVirtualMAC(now, rack, port, mac); entry != nil {
		rack.announceUnseen(now, index)
	}
}

// yieldVirtualMAC deactivates a virtual MAC that frame, from a link, shows in use in another rack.
func (prober *prober) yieldVirtualMAC(now fabric.Instant, rack *rack, vni fabric.VNI, frame []byte) {
	key := fabric.Key{VNI: vni, MAC: packet.GetSource(frame)}
	if mac, isAdvertisement := packet.DecodeVRRP(frame); isAdvertisement {
		key.MAC = mac
	}
	if !rack.isVirtual(key) || mayBeProxyReply(frame) {
		return
	}
	entry := rack.vms.findActive(key)
	if entry == nil {
		return
	}
	if prober.host.lifecycle.supersedeVM(now, rack, entry); entry.seenAt != 0 && now.Sub(entry.presentAt) < learningTime && !fabric.IsVRRPMAC(key.MAC) {
		// The former owner may have sent frame before this location epoch. The address then moves here, and no switch probes it.
		prober.probeKnownIPs(rack, entry)
	}
}

// mayBeProxyReply reports whether a switch may have built frame from a record of any age, so that it does not show where its
// source is. A switch sends a multicast announcement only when a record arrives, so that counts as a delayed frame of the owner.
func mayBeProxyReply(frame []byte) bool {
	arp, _ := packet.DecodeARP(frame)
	nd, _ := packet.DecodeND(frame)
	return !packet.GetDestination(frame).IsMulticast() && (arp.Operation == packet.ARPReply || nd.IsAdvertisement)
}

// hasLiveVirtualMAC reports whether port has an active virtual MAC from which its guest has sent.
func (rack *rack) hasLiveVirtualMAC(port *attachedPort) bool {
	return slices.ContainsFunc(port.virtualMACs, func(mac fabric.MAC) bool {
		entry := rack.vms.findActive(fabric.Key{VNI: port.key.VNI, MAC: mac})
		return entry != nil && entry.seenAt != 0
	})
}

// announceVirtualMACs suggests each MAC that may have arrived with the guest of port.
func (prober *prober) announceVirtualMACs(now fabric.Instant, rack *rack, port *attachedPort) {
	if port.lentVM != nil {
		return
	}
	prober.host.releaseForbiddenMACs(rack, port)
	for _, mac := range port.allowedMACs {
		key := fabric.Key{VNI: port.key.VNI, MAC: mac}
		switch index, isKnown := rack.vms.byKey[key]; {
		case !isKnown:
			prober.claimVirtualMAC(now, rack, port, mac)
		case !rack.isVirtual(key) || rack.ports.byKey[key] == port || !rack.mayUseMAC(port, mac):
		case rack.vms.entries[index].seenAt == 0 || rack.vms.entries[index].activity != activityActive:
			// Within the rack, a MAC moves only by a frame from it. The probes reach this port too.
			rack.announceUnseen(now, index)
		}
	}
	for _, mac := range port.virtualMACs {
		if index, entry := rack.vms.findHosted(fabric.Key{VNI: port.key.VNI, MAC: mac}); entry.seenAt == 0 || now.Sub(entry.presentAt) > announcementPeriod {
			rack.announceUnseen(now, index)
		}
	}
}

// announceUnseen announces a virtual MAC as one whose guest has sent nothing yet.
func (rack *rack) announceUnseen(now fabric.Instant, index slot) {
	entry := &rack.vms.entries[index]
	entry.activity, entry.presentAt, entry.seenAt = activityActive, now, 0
	entry.lowerAcceptance(acceptanceOutdated)
	rack.startTimer(now, index, timerUrgent)
}

// listVirtualMACs returns VMStatus.VirtualMACs.
func (rack *rack) listVirtualMACs(port *attachedPort) []fabric.MAC {
	macs := slices.Clone(port.allowedMACs)
	for _, mac := range port.virtualMACs {
		if rack.vms.findActive(fabric.Key{VNI: port.key.VNI, MAC: mac}) != nil {
			macs = append(macs, mac)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(macs, port.getMACs().Contains))))
}
