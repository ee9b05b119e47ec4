package learning

import (
	"time"

	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/fabric"
	"bilvane.example/evpn/internal/edge/links"
)

// The number of an unmanaged VM is a fabric time within its stay, so a later stay has a higher one. Each
// frame bounds that stay by packet.Presence. A probe only makes the VM send another frame.

// presence is what one frame proves about its sender, in fabric time and whatever the errors of the clocks are.
type presence struct {
	// receivedAt is an upper bound of when the frame was sent.
	receivedAt fabric.Timestamp
	// seenAt is a lower bound of when the VM was last in the rack, or zero.
	seenAt fabric.Timestamp
	stay   time.Duration
	// isRepeat means that a switch has accepted an announcement of this stay.
	isRepeat bool
	// isNewStay is packet.Packet.IsNewStay.
	isNewStay bool
}

// getArrival returns an upper bound of the start of the stay.
func (p *presence) getArrival() fabric.Timestamp { return p.receivedAt.Add(-p.stay) }

// isCoveredBy reports whether record, which is of the same rack, dates from this stay. After an
// acceptance the lower bound of the start decides, so that a delayed frame takes no further number.
func (p *presence) isCoveredBy(record *fabric.Address) bool {
	if p.isRepeat {
		return record.GetClaimTime() >= p.seenAt.Add(-p.stay)
	}
	return record.GetClaimTime() >= p.getArrival()
}

// getPresence converts the date of p, a frame from l or from a sibling.
func (learner *Learner) getPresence(now fabric.Instant, l *links.Link, p *packet.Packet) presence {
	result := learner.convertPresence(now, l, p)
	if learner.GetAge(now, fabric.Sequence(result.seenAt)) >= learner.Config.AddressTimeout {
		// The address may have timed out since, and a number from this frame would override that.
		result.seenAt = 0
	}
	return result
}

func (learner *Learner) convertPresence(now fabric.Instant, l *links.Link, p *packet.Packet) presence {
	result := presence{stay: p.Presence.Stay, isRepeat: p.IsRepeat, isNewStay: p.IsNewStay}
	if p.Kind == packet.KindProbeRelay {
		if result.receivedAt = p.ReceivedAt; learner.GetAge(now, fabric.Sequence(p.Presence.SeenAt)) <= links.MaxPresenceAge {
			result.seenAt = p.Presence.SeenAt
		}
		return result
	}
	latest, passedAt := learner.Clock.ReadLatest(now, learner.DefaultRoundTrip)
	if result.receivedAt = latest; learner.links.IsDateRecent(now, l, &p.Presence) && !learner.IsClockStale {
		result.seenAt = latest.Add(fabric.Instant(p.Presence.SeenAt).Sub(passedAt))
	}
	return result
}

// newStayMargin keeps the first number of an emulated VM within its stay, also by the upper bound from another frame.
const newStayMargin = 100 * time.Millisecond

// getClaimTime dates the first claim of an emulated VM by its arrival. A claim that an outage has delayed would otherwise
// look like the reclaim of a duplicate. As for a managed VM, it takes the frame's date if a floor could make the route old.
func (learner *Learner) getClaimTime(t *task, seen *presence, record *fabric.Address) fabric.Timestamp {
	arrival, isAbsent := seen.getArrival(), record.Rack == fabric.NoRack && t.segment.IsComplete()
	if !seen.isNewStay || isAbsent || arrival <= fabric.Timestamp(record.Sequence) || learner.feeds.MayLackOldRecords() {
		return seen.seenAt
	}
	return min(seen.seenAt, arrival.Add(newStayMargin))
}

// getShortfall returns how much later a frame must be dated to entitle t to a number above record.
func (t *task) getShortfall(seen *presence, record *fabric.Address) time.Duration {
	// A number that is ahead of the clock was taken before this switch saw it.
	required := fabric.Timestamp(record.Sequence) + 1
	if record.Sequence == t.knownSequence {
		required = min(required, t.knownAt)
	}
	return time.Duration(max(required, seen.getArrival()) - seen.seenAt)
}

// noteRecord records since when t has known the number of record.
func (learner *Learner) noteRecord(now fabric.Instant, t *task, record *fabric.Address) {
	if t.knownAt == 0 || record.Sequence != t.knownSequence {
		t.knownSequence = record.Sequence
		t.knownAt, _ = learner.Clock.ReadLatest(now, learner.DefaultRoundTrip)
	}
}
