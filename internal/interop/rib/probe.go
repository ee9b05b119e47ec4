package rib

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

// An idle speaker sends a message only every third of its hold time. Its kernel acknowledges a KEEPALIVE at once, which tells
// an idle session from a broken one (journal/external-routes.md).

const (
	// probeTimeout covers two retransmissions. It is also the least interval of KEEPALIVEs (RFC 4271 section 4.4).
	probeTimeout      = time.Second
	probePollInterval = 5 * time.Millisecond
)

// ProbeResult is the outcome of a test of a session's transport.
type ProbeResult uint8

// The results. ProbePending ends within 1 s.
const (
	ProbePending ProbeResult = iota
	ProbeAcknowledged
	ProbeFailed
)

// transportProbe is the last probe of a peer. sentAt is zero if it has had none.
type transportProbe struct {
	sentAt fabric.Instant
	result ProbeResult
}

// ProbeSource returns the result of a probe, sent no earlier than since, of the speaker with routerID. It sends one if needed.
func (rib *RIB) ProbeSource(now fabric.Instant, routerID fabric.RouterID, since fabric.Instant) ProbeResult {
	to := rib.findPeer(routerID)
	if rib.now = now; to == nil {
		return ProbeFailed
	}
	if rib.pollProbe(to); to.probe.sentAt >= since {
		return to.probe.result
	}
	if now.Sub(to.probe.sentAt) >= probeTimeout {
		to.probe = transportProbe{sentAt: now}
		rib.network.Write(to.Connection, bgp.AppendKeepalive(rib.outputBuffer[:0]))
		rib.maintenanceAt = min(rib.maintenanceAt, now.Add(probePollInterval))
	}
	return ProbePending
}

// isProbed reports whether a probe is pending. The feed then sends only the class of Ethernet segments, because the
// transport tells only whether every byte is acknowledged.
func (to *peer) isProbed() bool { return to.probe.sentAt != 0 && to.probe.result == ProbePending }

func (rib *RIB) pollProbe(to *peer) {
	switch {
	case !to.isProbed():
	case rib.network.IsAcknowledged(to.Connection):
		to.probe.result = ProbeAcknowledged
	case rib.now.Sub(to.probe.sentAt) >= probeTimeout:
		to.probe.result = ProbeFailed
	default:
		rib.maintenanceAt = min(rib.maintenanceAt, rib.now.Add(probePollInterval))
	}
}
