package learning

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/link/clock"
)

// The number of an unmanaged VM is a fabric time within its location epoch, so a later location epoch has a higher one. Each
// frame bounds that location epoch by packet.LastSeen. A probe only makes the VM send another frame.

// lastSeen is what one frame proves about its sender, in fabric time and whatever the errors of the clocks are.
type lastSeen struct {
	// receivedAt is an upper bound of when the frame was sent.
	receivedAt fabric.Timestamp
	// seenAt is a lower bound of when the VM was last in the rack, or zero.
	seenAt        fabric.Timestamp
	locationEpoch time.Duration
	// isRepeat means that a switch has accepted an announcement of this location epoch.
	isRepeat bool
	// isNewLocationEpoch is packet.Packet.IsNewLocationEpoch.
	isNewLocationEpoch bool
}

// getArrival returns an upper bound of the start of the location epoch.
func (p *lastSeen) getArrival() fabric.Timestamp { return p.receivedAt.Add(-p.locationEpoch) }

// isCoveredBy reports whether record, which is of the same rack, dates from this location epoch. After an
// acceptance the lower bound of the start decides, so that a delayed frame takes no further number.
func (p *lastSeen) isCoveredBy(record *fabric.Address) bool {
	if p.isRepeat {
		return record.GetClaimTime() >= p.seenAt.Add(-p.locationEpoch)
	}
	return record.GetClaimTime() >= p.getArrival()
}

// getLastSeen converts the date of p, a frame from l or from a sibling.
func (learner *Learner) getLastSeen(now fabric.Instant, l *links.Link, p *packet.Packet) lastSeen {
	result := learner.convertLastSeen(now, l, p)
	if learner.GetAge(now, fabric.Sequence(result.seenAt)) >= learner.Config.AddressTimeout {
		// The address may have timed out since, and a number from this frame would override that.
		result.seenAt = 0
	}
	return result
}

func (learner *Learner) convertLastSeen(now fabric.Instant, l *links.Link, p *packet.Packet) lastSeen {
	result := lastSeen{locationEpoch: p.LastSeen.LocationEpoch, isRepeat: p.IsRepeat, isNewLocationEpoch: p.IsNewLocationEpoch}
	if p.Kind == packet.KindProbeRelay {
		if result.receivedAt = p.ReceivedAt; learner.GetAge(now, fabric.Sequence(p.LastSeen.SeenAt)) <= links.MaxLastSeenAge {
			result.seenAt = max(0, p.LastSeen.SeenAt.Add(-getSiblingLead(now, &learner.Clock, learner.paths.FindRemote(p.Sender))))
		}
		return result
	}
	latest, passedAt := learner.Clock.ReadLatest(now, learner.DefaultRoundTrip)
	if result.receivedAt = latest.Add(-learner.InputDelay); learner.links.IsDateRecent(now, l, &p.LastSeen) && !learner.IsClockStale {
		result.seenAt = latest.Add(fabric.Instant(p.LastSeen.SeenAt).Sub(passedAt))
	}
	return result
}

// getSiblingLead returns how far the clock with which sibling has dated a relay may be ahead of own. After a step back of fabric
// time, a sibling keeps the former time until it has a reflector, and its relays may be in transit. sibling may be nil.
func getSiblingLead(now fabric.Instant, own *clock.Clock, sibling *paths.Remote) time.Duration {
	step, resampledAt := own.GetStepBack()
	if sibling != nil && sibling.IsReachable() && now.Sub(resampledAt) > links.MaxLastSeenAge {
		return 0
	}
	return step
}

// newLocationEpochMargin keeps the first number of an emulated VM within its location epoch, also by the upper bound from another frame.
const newLocationEpochMargin = 100 * time.Millisecond

// getClaimTime dates the first claim of an emulated VM by its arrival. A claim that an outage has delayed would otherwise
// look like the reclaim of a duplicate. As for a managed VM, it takes the frame's date if a watermark could make the route old.
func (learner *Learner) getClaimTime(t *task, seen *lastSeen, record *fabric.Address) fabric.Timestamp {
	arrival, isAbsent := seen.getArrival(), record.Rack == fabric.NoRack && t.segment.IsResolved(t.MAC)
	if !seen.isNewLocationEpoch || isAbsent || arrival <= fabric.Timestamp(record.Sequence) || learner.feeds.MayLackOldRecords() {
		return seen.seenAt
	}
	return min(seen.seenAt, arrival.Add(newLocationEpochMargin))
}

// getShortfall returns how much later a frame must be dated to entitle t to a number above record.
func (t *task) getShortfall(seen *lastSeen, record *fabric.Address) time.Duration {
	// A number that is ahead of the clock was taken before this switch saw it.
	required := fabric.Timestamp(record.Sequence) + 1
	if record.Sequence == t.knownSequence {
		required = min(required, t.knownAt)
	}
	return time.Duration(max(required, seen.getArrival()) - seen.seenAt)
}

// awaitsRackDecision reports whether seen is of a restored VM, and its rack has not answered a notice of record, which has the address in
// another rack. The frames of such a VM are the rack's own, and only the rack knows which location epoch is the later one.
func (t *task) awaitsRackDecision(seen *lastSeen, record *fabric.Address) bool {
	isElsewhere := record.Location() != fabric.NoRack && record.Rack != t.rack
	return seen.locationEpoch >= packet.RestoredLocationEpoch && isElsewhere && (!t.notice.isAnswered || t.notice.record != *record)
}

// noteRecord records since when t has known the number of record.
func (learner *Learner) noteRecord(now fabric.Instant, t *task, record *fabric.Address) {
	if t.knownAt == 0 || record.Sequence != t.knownSequence {
		t.knownSequence = record.Sequence
		t.knownAt, _ = learner.Clock.ReadLatest(now, learner.DefaultRoundTrip)
	}
}
