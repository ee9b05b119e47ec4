package rack

import (
	"maps"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// Like a bridge, a rack knows how long a MAC has been silent. Its switches time an address out on that word alone,
// so neither a lost probe nor a change of switch moves the timeout.

const (
	// A guest has missed a probe after minProbeAge. That confirms its silence until maxProbeAge.
	minProbeAge, maxProbeAge = 200 * time.Millisecond, 2 * time.Second
	// silenceRetention exceeds packet.MaxSilenceInterval. A silence that has been forgotten starts again at the next request.
	silenceRetention = 3 * packet.MaxSilenceInterval
)

type silence struct {
	// since is when the VM left, or got the first of its unanswered probes, and probedAt is a recent one of those.
	since, probedAt fabric.Instant
	usedAt          fabric.Instant
}

// silenceTable holds the MACs of one rack that have left it, or have not answered a probe.
type silenceTable struct {
	byKey map[fabric.Key]silence
	// departed holds the MACs that have left since the last Advance.
	departed []fabric.Key
	// sweepSize is the size of byKey at which its expired entries are deleted.
	sweepSize int
}

// getOrStart returns the silence of key, which starts now if it has none.
func (table *silenceTable) getOrStart(now fabric.Instant, key fabric.Key) silence {
	if len(table.byKey) >= table.sweepSize {
		maps.DeleteFunc(table.byKey, func(_ fabric.Key, old silence) bool { return now.Sub(old.usedAt) > silenceRetention })
		table.sweepSize = len(table.byKey) + len(table.byKey)/4 + 1
	}
	current, isKnown := table.byKey[key]
	if current.usedAt = now; !isKnown {
		current.since = now
	}
	table.byKey[key] = current
	return current
}

func (table *silenceTable) recordProbe(now fabric.Instant, key fabric.Key) {
	if current := table.getOrStart(now, key); now.Sub(current.probedAt) > maxProbeAge/2 {
		current.probedAt = now
		table.byKey[key] = current
	}
}

// dateDepartures starts the silence of each MAC that has left and not returned.
func (table *vmTable) dateDepartures(now fabric.Instant) {
	for _, key := range table.silences.departed {
		if table.findActive(key) == nil {
			table.silences.getOrStart(now, key)
		}
	}
	table.silences.departed = nil
}

func (host *Host) handleSilenceRequest(now fabric.Instant, rack *rack, source *link, request *packet.Packet) {
	host.applyNotice(now, rack, source, request)
	key := request.Silence.Key
	reply := packet.Packet{Kind: packet.KindSilence, Rack: rack.id, RequestedAt: request.RequestedAt, Silence: packet.Silence{Key: key}}
	_, entry := rack.vms.findHosted(key)
	isProbed := entry != nil && entry.hasPort && (entry.activity == activityActive || entry.activity == activitySuperseded)
	if _, isSilent := rack.vms.silences.byKey[key]; isSilent || !isProbed && rack.vms.findActive(key) == nil {
		current := rack.vms.silences.getOrStart(now, key)
		probeAge := now.Sub(current.probedAt)
		reply.Silence.Duration = max(now.Sub(current.since), time.Nanosecond)
		reply.Silence.IsConfirmed = !isProbed || probeAge >= minProbeAge && probeAge <= maxProbeAge
	}
	host.sendPacket(source, &reply)
}
