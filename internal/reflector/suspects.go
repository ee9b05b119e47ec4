package reflector

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/replica"
	"bilvane.example/evpn/internal/wire"
)

// Without a table that is verified beyond the floor, an old record may be live or deleted, and neither keeping nor
// discarding it is safe. So a recovery waits until each such record is back, or its rack has had a link to announce it on.

// announcementTime is how long a rack must have had a working link. It exceeds the 1 s after which a rack repeats an announcement without a verdict.
const announcementTime = 1500 * time.Millisecond

// suspects holds the old records that this reflector has discarded, or that a switch has withheld.
type suspects struct {
	byRack map[fabric.RackID]*suspectRack
	// awaited is the part of byRack that is configured or has a link, in ascending order.
	awaited []fabric.RackID
	// areSwitchesAwaited is replica.Server.MayHaveMissedCollection during a recovery.
	areSwitchesAwaited bool
	checkAt            fabric.Instant
}

type suspectRack struct {
	records map[fabric.Key]fabric.Address
	// firstCheckAt is the start of the wait. attachedSince is zero unless a reachable switch has a working link to the rack.
	firstCheckAt, attachedSince fabric.Instant
	// isSettled means that the wait has ended. Switches withhold the same records again in each round.
	isSettled bool
}

func (r *Reflector) recordWithheld(source *peer, message *wire.Withheld) {
	for index := range message.Records {
		if record := &message.Records[index]; source.neighbor == nil && source.replica.AcceptsCopies(record.VNI) && !r.isRestored(record) {
			r.addSuspect(record)
		}
	}
}

// addSuspect ignores a tombstone.
func (r *Reflector) addSuspect(record *fabric.Address) {
	s := &r.suspects
	if record.IsWithdrawn() || !r.server.MayLackOldRecords() {
		return
	}
	if s.byRack == nil {
		s.byRack = map[fabric.RackID]*suspectRack{}
	}
	rack := s.byRack[record.Rack]
	if rack == nil {
		rack = &suspectRack{records: map[fabric.Key]fabric.Address{}}
		s.byRack[record.Rack], s.checkAt = rack, 0
	}
	if known, isKnown := rack.records[record.Key]; !rack.isSettled && (!isKnown || record.Supersedes(&known)) {
		rack.records[record.Key] = *record
	}
}

// isRestored reports whether the table has suspect again, or a later claim of its address.
func (r *Reflector) isRestored(suspect *fabric.Address) bool {
	current, isKnown := r.server.GetAddress(suspect.Key)
	return isKnown && current.GetClaimTime() >= suspect.GetClaimTime()
}

// holdRecovery keeps the rounds of a recovering reflector open while only an absent rack or switch can tell which old records are live.
func (r *Reflector) holdRecovery(now fabric.Instant) {
	s := &r.suspects
	if !r.server.MayLackOldRecords() {
		s.byRack, s.awaited = nil, nil
	} else if now >= s.checkAt && s.byRack != nil {
		r.reviewSuspects(now)
	}
	r.updateIntactness()
	s.areSwitchesAwaited = !r.hasRecoveredAtFloor() && r.server.MayHaveMissedCollection(now)
	r.server.Tracker.RequireSwitches(s.areSwitchesAwaited)
	r.server.SetRacksAwaited(len(s.awaited) > 0)
	// Restarted switches need fabric time to raise their links, which this reflector or another may wait for.
	isAwaited := func(m *member) bool { return !m.replica.HasEverBeenFlushed() && !m.replica.IsSkipped() }
	isLost := r.isEveryTableLost()
	if !r.clock.IsEstablished() && (isLost && !r.clock.IsProvisional() || (isLost || r.server.NeedsRoutes()) && !slices.ContainsFunc(r.members, isAwaited)) {
		r.establishClock(now)
	}
	if !r.recovery.isServing {
		r.server.SetEveryTableLost(now, isLost && r.clock.IsEstablished())
	} else if len(s.byRack) > 0 {
		// A recovery that has reached no switch may have taken the loss for a first start.
		r.server.SetEveryTableLost(now, true)
	}
	r.server.Tracker.SetHeld(now, r.isRecoveryHeld() || isLost && !r.clock.IsEstablished())
}

// hasRecoveredAtFloor reports whether the table descends from one that has ended every wait under the present floor.
func (r *Reflector) hasRecoveredAtFloor() bool {
	v := &r.recovery
	return v.isServing || r.hasServingSource() || v.hasIntactTable && v.servedFloor == r.server.GetRetention().Horizon
}

// isEveryTableLost reports whether the racks may have VMs that no reflector in reach knows. Their switches may have restarted too.
func (r *Reflector) isEveryTableLost() bool {
	isServing := func(p *peer) bool { return !p.isClosed && p.status.IsServing }
	return r.recovery.hasFabricRun && !r.recovery.hasIntactTable && !r.server.IsRestoring() && r.server.MayLackOldRecords() && !slices.ContainsFunc(r.mesh, isServing)
}

// isRecoveryHeld is false beside a serving reflector, whose rounds and acknowledgements would wait too.
func (r *Reflector) isRecoveryHeld() bool {
	return !r.recovery.isServing && len(r.suspects.awaited) > 0 && !r.hasServingSource()
}

func (r *Reflector) reviewSuspects(now fabric.Instant) {
	s := &r.suspects
	s.awaited, s.checkAt = nil, now.Add(r.config.BFDInterval)
	for _, id := range slices.Sorted(maps.Keys(s.byRack)) {
		rack := s.byRack[id]
		if rack.isSettled {
			continue
		}
		rack.firstCheckAt = cmp.Or(rack.firstCheckAt, now)
		if !r.hasWorkingLink(id) {
			rack.attachedSince = 0
		} else if rack.attachedSince == 0 {
			rack.attachedSince = now
		}
		for key, record := range rack.records {
			if !r.isRestored(&record) {
				break
			}
			delete(rack.records, key)
		}
		hasAnnounced := rack.attachedSince != 0 && now.Sub(rack.attachedSince) >= announcementTime
		switch {
		case hasAnnounced || now.Sub(rack.firstCheckAt) >= replica.MaxSwitchAbsence:
			*rack = suspectRack{isSettled: true}
		case len(rack.records) == 0:
			delete(s.byRack, id)
		case rack.attachedSince == 0 && r.reinstatement[id] != nil:
			// The operator has restored these records, so they need no word of their rack.
		case r.isFabricRack(id):
			s.awaited = append(s.awaited, id)
		}
	}
}

func (r *Reflector) hasWorkingLink(rack fabric.RackID) bool {
	return slices.ContainsFunc(r.attachments[rack], func(link fabric.Attachment) bool {
		return link.State != fabric.LinkDown && r.IsSwitchReachable(link.Switch)
	})
}

// isFabricRack reports whether rack has a link to a switch of the fabric, by this reflector's configuration or by a record.
func (r *Reflector) isFabricRack(rack fabric.RackID) bool {
	return slices.ContainsFunc(r.attachments[rack], func(link fabric.Attachment) bool { return !link.IsRemoved && !link.Endpoint.IsThirdParty() }) ||
		slices.ContainsFunc(r.config.Switches, func(client config.Client) bool { return slices.Contains(client.Racks, rack) })
}
