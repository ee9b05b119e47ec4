package rack

import (
	"maps"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// A guest routes its reply to writeSubnetProbe, so it may send an ARP request from the probed IP on the port's own
// interface. That would bind the IP to that interface in every neighbor cache, even if the guest is a standby.

// guestARPRetryTime is how long Linux repeats an unanswered ARP request by default.
const guestARPRetryTime = 3 * time.Second

// subnetProbe is the last result of writeSubnetProbe for one IP of a port.
type subnetProbe struct {
	sentAt fabric.Instant
	// isReplyRouted means that such a probe causes no frame from the probed MAC.
	isReplyRouted bool
}

// mayBeStandby reports whether neither an arrival nor a frame suggests that the further MAC of entry has come to port.
// Otherwise such a request is forwarded, because it may be the only frame that shows the IP in this rack.
func (port *attachedPort) mayBeStandby(entry *vm) bool {
	return entry.activity == activitySuperseded || port.isRestored && entry.seenAt == 0 && !entry.isResumed
}

// admitSubnetProbe records a probe of ip. It refuses one after a routed reply, which bounds how long requests are dropped.
func (prober *guestProber) admitSubnetProbe(now fabric.Instant, ip fabric.IPv4) bool {
	if prober.subnetProbes[ip].isReplyRouted {
		return false
	}
	if prober.subnetProbes == nil {
		prober.subnetProbes = map[fabric.IPv4]subnetProbe{}
	}
	if _, isKnown := prober.subnetProbes[ip]; !isKnown && len(prober.subnetProbes) >= maxOpenProbes {
		maps.DeleteFunc(prober.subnetProbes, func(_ fabric.IPv4, probe subnetProbe) bool { return now.Sub(probe.sentAt) >= guestARPRetryTime })
	}
	prober.subnetProbes[ip] = subnetProbe{sentAt: now}
	return true
}

// consumeRoutedProbeReply reports whether frame is such a request, and must be dropped.
func (port *attachedPort) consumeRoutedProbeReply(now fabric.Instant, frame []byte) bool {
	if len(port.prober.subnetProbes) == 0 {
		return false
	}
	request, _ := packet.DecodeARP(frame)
	probe, isProbed := port.prober.subnetProbes[request.SenderIP]
	if !isProbed || now.Sub(probe.sentAt) >= guestARPRetryTime ||
		request.Operation != packet.ARPRequest || request.SenderMAC != port.key.MAC || request.TargetIP != getSubnetProbeSource(request.SenderIP) {
		return false
	}
	probe.isReplyRouted = true
	port.prober.subnetProbes[request.SenderIP] = probe
	return true
}
