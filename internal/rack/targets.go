package rack

import (
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// No switch learns an IP on a VLAN or from DHCP, and an IPv6 binding is collected with its address. So a port keeps
// those IPs as probe targets, besides the ones that its guest has used in untagged ARP.

// maxProbeTargets is maxGuestIPs for a port's own MAC, and one for each further MAC.
const maxProbeTargets = maxGuestIPs + MaxAllowedMACs

// recordProbeTarget follows a frame of source, a VM of port. A VRRP master is never silent.
func (prober *prober) recordProbeTarget(now fabric.Instant, rack *rack, port *attachedPort, source *vm, frame []byte) {
	target, isFound := packet.DecodeProbeTarget(frame)
	if !isFound || packet.HasARPType(frame) || source.key != port.key && fabric.IsVRRPMAC(target.MAC) || slices.Contains(port.probeTargets, target) {
		return
	}
	maxCount := 1
	if source.key == port.key {
		maxCount = maxGuestIPs
	}
	if current := port.listProbeTargets(target.MAC); len(current) >= maxCount {
		if now.Sub(port.probeTargetChangedAt) < minGuestIPInterval {
			return
		}
		// The first of several is kept, as in recordGuestIP.
		index := slices.Index(port.probeTargets, current[min(1, maxCount-1)])
		port.probeTargets = slices.Delete(port.probeTargets, index, index+1)
	} else if len(port.probeTargets) == maxProbeTargets {
		// Arrival.ProbeTargets had more than maxCount of another MAC.
		return
	}
	if port.probeTargets, port.probeTargetChangedAt = append(port.probeTargets, target), now; !source.isManaged {
		prober.host.observeChange(rack.id, port.key)
	}
}

// SetProbeTargets replaces the Arrival.ProbeTargets of the inactive VM with key. ValidateArrival must have accepted targets.
func (host *Host) SetProbeTargets(id fabric.RackID, key fabric.Key, targets []api.ProbeTarget) {
	if rack := host.racksByID[id]; rack != nil && rack.isPrepared(key) && rack.ports.byKey[key] != nil {
		rack.ports.byKey[key].probeTargets = slices.Clone(targets)
	}
}

func (port *attachedPort) listProbeTargets(mac fabric.MAC) (targets []api.ProbeTarget) {
	for _, target := range port.probeTargets {
		if target.MAC == mac {
			targets = append(targets, target)
		}
	}
	return targets
}

// writeTargetProbes probes each of targets on port. includesOriginal is that of writeARPProbes.
func (prober *prober) writeTargetProbes(port *attachedPort, targets []api.ProbeTarget, includesOriginal bool) {
	for _, target := range targets {
		prober.host.frame = packet.AppendIPProbe(prober.host.frame[:0], packet.Probe{}, target.MAC, target.IP)
		if request, isARP := packet.DecodeARP(prober.host.frame); isARP {
			prober.writeARPProbes(port, target.MAC, target.Tags, &request, includesOriginal)
		} else {
			prober.writeTaggedFrame(port, target.Tags)
		}
	}
}

// writeTaggedFrame adds tags to host.frame, and writes that to port.
func (prober *prober) writeTaggedFrame(port *attachedPort, tags api.VLANTags) {
	prober.host.frame = packet.InsertVLANTags(prober.host.frame, tags)
	prober.host.bridge.writeToPort(port, prober.host.frame)
}

// hasValidProbeTargets reports whether arrival.ProbeTargets has at most maxProbeTargets unicast IPs of its own MACs.
func (arrival *Arrival) hasValidProbeTargets() bool {
	return len(arrival.ProbeTargets) <= maxProbeTargets && !slices.ContainsFunc(arrival.ProbeTargets, func(target api.ProbeTarget) bool {
		return !target.IP.IsUnicast() || target.MAC != arrival.MAC && !slices.Contains(arrival.MACs, target.MAC)
	})
}
