package rack

import (
	"maps"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// migrationState is the state of one rack's end of a migration. Every kind of call maps to these:
//
//	source:      PrepareDeparture -> prepared -> (PauseVM, or the VM leaves) stopped -> (packet.MaxDowntime) expired
//	destination: an inactive attach -> awaited -> (activation, or a detach) end
//
// An activation at the source ends each of its states, and is a cancellation. A migration by a detach and an attach needs none.
type migrationState uint8

const (
	migrationPrepared migrationState = iota
	// migrationStopped delivers no unicast at the source.
	migrationStopped
	// migrationExpired delivers again. The target may have claimed the address all the same.
	migrationExpired
	migrationAwaited
)

// migration is one rack's end of a prepared migration. At the destination, target is that rack.
type migration struct {
	key    fabric.Key
	target fabric.RackID
	state  migrationState
	// enteredAt is the start of state, and dueAt the time of the next announcement.
	enteredAt, dueAt fabric.Instant
	// tableSequence is the result of GetTableSequence at the destination.
	tableSequence fabric.Sequence
	// isSourceGone is the result of IsSourceGone at the destination.
	isSourceGone bool
	// queue holds the frames that wait at the destination, oldest first.
	queue []queuedFrame
}

// queuedFrame is also part of a Handover.
type queuedFrame struct {
	Delivery
	QueuedAt fabric.Instant
}

func (current *migration) stop(now fabric.Instant) {
	if current.state == migrationPrepared {
		current.state, current.enteredAt = migrationStopped, now
	}
}

// migrationTable holds the migrations of one rack.
type migrationTable struct {
	// A departure outlasts its VM by packet.MaxDowntime, so an address can be in both.
	departures, arrivals map[fabric.Key]*migration
	// forgottenAt has the time at which the switches no longer know of a departure that has ended.
	forgottenAt map[fabric.Key]fabric.Instant
	// candidates holds the answers to QueryCandidate.
	candidates map[fabric.Key]admission
	// locations holds the answers to QueryLocation, or nil for one that is awaited.
	locations map[fabric.Key]*TableRecord
	settings  settingsTable
	// timers is in the order of dueAt. It also holds migrations that have ended.
	timers []*migration
}

// add replaces any migration with the key and the direction of added.
func (table *migrationTable) add(added *migration) {
	if table.departures == nil {
		table.departures, table.arrivals, table.forgottenAt = map[fabric.Key]*migration{}, map[fabric.Key]*migration{}, map[fabric.Key]fabric.Instant{}
	}
	if added.state == migrationAwaited {
		table.arrivals[added.key] = added
	} else {
		table.departures[added.key] = added
	}
}

// findDeparture returns nil also for one that has expired.
func (table *migrationTable) findDeparture(key fabric.Key) *migration {
	if departure := table.departures[key]; departure != nil && departure.state != migrationExpired {
		return departure
	}
	return nil
}

func (table *migrationTable) hasDeparture(key fabric.Key, state migrationState) bool {
	departure := table.departures[key]
	return departure != nil && departure.state == state
}

// expireDeparture resumes the delivery to the VM of departure.
func (table *migrationTable) expireDeparture(now fabric.Instant, departure *migration) {
	if departure.state == migrationExpired {
		return
	}
	departure.state, departure.enteredAt = migrationExpired, now
	maps.DeleteFunc(table.forgottenAt, func(_ fabric.Key, at fabric.Instant) bool { return at <= now })
	// A switch sweeps its expired migrations once per interval.
	table.forgottenAt[departure.key] = now.Add(packet.MigrationLifetime + packet.MigrationInterval)
}

// forgetExpired follows the end of the location epoch of the VM with key.
func (table *migrationTable) forgetExpired(key fabric.Key) {
	if table.hasDeparture(key, migrationExpired) {
		delete(table.departures, key)
	}
}

// isAnnounced reports whether a switch may send a frame for key, if it is from this rack, on to a migration's target.
func (table *migrationTable) isAnnounced(now fabric.Instant, key fabric.Key) bool {
	return table.findDeparture(key) != nil || now < table.forgottenAt[key]
}

func (rack *rack) isPrepared(key fabric.Key) bool {
	entry := rack.findOwnVM(key)
	return entry != nil && entry.activity == activityPrepared
}

// findReceiver is findActive for a VM that is not paused.
func (rack *rack) findReceiver(key fabric.Key) *vm {
	if rack.migrations.hasDeparture(key, migrationStopped) {
		return nil
	}
	return rack.vms.findActive(key)
}
