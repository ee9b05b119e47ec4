package rack

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
)

// Like a bridge, a rack knows how long a MAC has been silent. Its switches time an address out on that word alone,
// so neither a lost probe nor a change of switch moves the timeout.

const (
	// A guest has missed a probe after minProbeAge. That confirms its idle time until maxProbeAge.
	minProbeAge, maxProbeAge = 200 * time.Millisecond, 2 * time.Second
	// locationEpochEndMargin is the most by which the fabric times of two sites differ. locationEpochEndGracePeriod exceeds the error of a provisional clock.
	locationEpochEndMargin, locationEpochEndGracePeriod = 5 * time.Millisecond, 200 * time.Millisecond
	// idleTimeRetention exceeds packet.MaxIdleInterval. An idle time that has been forgotten starts again at the next request.
	idleTimeRetention = 3 * packet.MaxIdleInterval
	// maxRepeatedIdleTimes fits one burst into the socket buffer of a switch.
	maxRepeatedIdleTimes = 64
)

type idleTime struct {
	// since is when the VM left, or got the first of its unanswered probes, and probedAt is a recent one of those.
	since, probedAt fabric.Instant
	usedAt          fabric.Instant
	// locationEpochEnd is packet.IdleQuery.LocationEpochEnd. It is converted once, because the next location epoch may have a number from before a step of fabric time.
	locationEpochEnd fabric.Timestamp
	// isAging means that a switch has asked for the idle time of the absent VM in order to time it out.
	isAging bool
}

// departedVM is what the idle time of a VM that has left needs of it.
type departedVM struct {
	key           fabric.Key
	locationEpoch locationEpochEvidence
}

// idleTimeTable holds the MACs of one rack that have left it, or have not answered a probe.
type idleTimeTable struct {
	byKey map[fabric.Key]idleTime
	// departed holds the MACs that have left since the last Advance.
	departed []departedVM
	// sweepSize is the size of byKey at which its expired entries are deleted.
	sweepSize int
}

// getOrStart returns the idle time of key, which starts now if it has none.
func (table *idleTimeTable) getOrStart(now fabric.Instant, key fabric.Key) idleTime {
	if len(table.byKey) >= table.sweepSize {
		maps.DeleteFunc(table.byKey, func(_ fabric.Key, old idleTime) bool { return now.Sub(old.usedAt) > idleTimeRetention })
		table.sweepSize = len(table.byKey) + len(table.byKey)/4 + 1
	}
	current, isKnown := table.byKey[key]
	if current.usedAt = now; !isKnown {
		current.since = now
	}
	table.byKey[key] = current
	return current
}

func (table *idleTimeTable) recordProbe(now fabric.Instant, key fabric.Key) {
	if current := table.getOrStart(now, key); now.Sub(current.probedAt) > maxProbeAge/2 {
		current.probedAt = now
		table.byKey[key] = current
	}
}

// locationEpochEvidence tells until when an unmanaged VM was in the rack. The zero value tells nothing.
type locationEpochEvidence struct {
	// seenAt is vm.seenAt, which no claim of the location epoch follows.
	seenAt fabric.Instant
	// lastsUntilDeletion is false for a guest, which may have migrated at any time after its last frame.
	lastsUntilDeletion bool
}

// getLocationEpochEvidence also takes a nil entry.
func (entry *vm) getLocationEpochEvidence() locationEpochEvidence {
	// A restored VM without a port answers probes although it may have moved while no process ran.
	if entry == nil || entry.isManaged || entry.isLocationEpochRestored() && !entry.hasPort {
		return locationEpochEvidence{}
	}
	return locationEpochEvidence{seenAt: entry.seenAt, lastsUntilDeletion: !entry.hasPort && entry.activity == activityActive}
}

// getEnd returns a fabric time before the VM's next location epoch, or zero. held is that of now, or zero. The result is as early as the
// claims of this location epoch permit, because an orchestrator may attach the next one before it deletes this one.
func (locationEpoch locationEpochEvidence) getEnd(now fabric.Instant, held fabric.Timestamp) fabric.Timestamp {
	if locationEpoch.seenAt == 0 || held == 0 {
		return 0
	}
	end := locationEpoch.seenAt
	if locationEpoch.lastsUntilDeletion {
		// The middle is farthest from both a claim of the last frame and an attach that precedes the deletion.
		end = end.Add(min(locationEpochEndGracePeriod, now.Sub(end)/2))
	}
	return held.Add(min(0, end.Sub(now)) - locationEpochEndMargin)
}

func (table *idleTimeTable) recordDeparture(entry *vm) {
	table.departed = append(table.departed, departedVM{entry.key, entry.getLocationEpochEvidence()})
}

// dateDepartures starts the idle time of each MAC that has left and not returned.
func (rack *rack) dateDepartures(now fabric.Instant) {
	table := &rack.vms.idleTimes
	for _, departed := range table.departed {
		if rack.vms.findActive(departed.key) == nil {
			table.timestampIdleTime(now, departed.key, departed.locationEpoch.getEnd(now, rack.holdover.Read(now)))
		}
	}
	table.departed = nil
}

// timestampIdleTime is getOrStart, and gives the idle time locationEpochEnd unless it has one.
func (table *idleTimeTable) timestampIdleTime(now fabric.Instant, key fabric.Key, locationEpochEnd fabric.Timestamp) idleTime {
	current := table.getOrStart(now, key)
	current.locationEpochEnd = cmp.Or(current.locationEpochEnd, locationEpochEnd)
	table.byKey[key] = current
	return current
}

func (host *Host) handleIdleQuery(now fabric.Instant, rack *rack, source *link, request *packet.Packet) {
	host.announcer.applyNotice(now, rack, source, request)
	key := request.IdleQuery.Key
	reply := packet.Packet{Kind: packet.KindIdleQuery, Rack: rack.id, RequestedAt: request.RequestedAt, IdleQuery: packet.IdleQuery{Key: key}}
	_, entry := rack.vms.findHosted(key)
	isProbed := entry != nil && entry.hasPort && (entry.activity == activityActive || entry.activity == activitySuperseded)
	if _, isSilent := rack.vms.idleTimes.byKey[key]; isSilent || !isProbed && rack.vms.findActive(key) == nil {
		current := rack.vms.idleTimes.timestampIdleTime(now, key, entry.getLocationEpochEvidence().getEnd(now, rack.holdover.Read(now)))
		probeAge := now.Sub(current.probedAt)
		reply.IdleQuery.Duration, reply.IdleQuery.LocationEpochEnd = max(now.Sub(current.since), time.Nanosecond), current.locationEpochEnd
		reply.IdleQuery.IsAbsent, reply.IdleQuery.IsConfirmed = !isProbed, !isProbed || probeAge >= minProbeAge && probeAge <= maxProbeAge
		// A timeout would withdraw only the version that the switch has, and the deletion withdraws every earlier one.
		reply.IdleQuery.IsConfirmed = reply.IdleQuery.IsConfirmed && !rack.vms.isDeletionPending(key)
		if !isProbed && request.IdleQuery.Location == packet.LocationUnstated {
			current.isAging = true
			rack.vms.idleTimes.byKey[key] = current
		}
	}
	host.sendOnChannel(host.announcer.selectChannel(now, !reply.IdleQuery.IsAbsent), source, &reply)
}

// repeatIdleTimes gives the switch of target, which has begun to serve, the idle times on which a switch may have timed an address
// out. Like a deletion, that tombstone may be lost with every table. An answer without RequestedAt only makes the switch ask.
func (host *Host) repeatIdleTimes(now fabric.Instant, rack *rack, target *link) {
	var answers []packet.IdleQuery
	for key, current := range rack.vms.idleTimes.byKey {
		if current.isAging && now.Sub(current.usedAt) <= idleTimeRetention {
			answers = append(answers, packet.IdleQuery{Key: key, Duration: now.Sub(current.since), IsAbsent: true})
		}
	}
	slices.SortFunc(answers, func(left, right packet.IdleQuery) int {
		return cmp.Or(cmp.Compare(right.Duration, left.Duration), left.Compare(right.Key))
	})
	for _, answer := range answers[:min(len(answers), maxRepeatedIdleTimes)] {
		host.sendOnChannel(node.DataChannel, target, &packet.Packet{Kind: packet.KindIdleQuery, Rack: rack.id, IdleQuery: answer})
	}
}
