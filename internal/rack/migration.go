package rack

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// In a prepared migration, the source rack answers each frame that its stopped port cannot take with a negative
// acknowledgement (packet/migration.go). The copy then waits in the destination rack until the activation.

// maxQueuedFrames is the default queue length of a TAP device, which gets all of them at once.
const maxQueuedFrames = 1000

// minPreparationTime exceeds the round trip between any two racks. By then each frame has arrived that was sent
// before the switches and the destination rack retained copies.
const minPreparationTime = packet.MigrationInterval

// The errors of PrepareDeparture and PauseVM, besides ErrUnknownRack and ErrUnknownVM.
var (
	ErrTargetRack  = fmt.Errorf("to_rack must be another rack, from 1 to %d", fabric.MaxRackID)
	ErrNoDeparture = errors.New("no migration of the VM from this rack is prepared")
	ErrInactiveVM  = errors.New("the VM is inactive, so it cannot leave this rack")
)

// migration is one rack's end of a prepared migration. At the destination, target is that rack.
type migration struct {
	key    fabric.Key
	target fabric.RackID
	// preparedAt is the time of the first announcement, and dueAt that of the next.
	preparedAt, dueAt fabric.Instant
	// stoppedAt is zero while the source's port takes frames.
	stoppedAt fabric.Instant
	// tableSequence is the result of GetTableSequence at the destination.
	tableSequence fabric.Sequence
	// queue holds the frames that wait at the destination, oldest first.
	queue []queuedFrame
}

type queuedFrame struct {
	Delivery
	queuedAt fabric.Instant
}

type migrationTable struct {
	// A departure outlasts its VM by packet.MaxDowntime, so an address can be in both.
	departures, arrivals map[fabric.Key]*migration
	// forgottenAt has the time at which the switches no longer know of a departure that has been canceled.
	forgottenAt map[fabric.Key]fabric.Instant
	// candidates holds the answers to QueryCandidate.
	candidates map[fabric.Key]admission
	// timers is in the order of dueAt. It also holds migrations that have ended.
	timers []*migration
}

// PrepareDeparture tells rack id that its VM with key will migrate to target. ActivateVM in rack id cancels that.
func (host *Host) PrepareDeparture(now fabric.Instant, id fabric.RackID, key fabric.Key, target fabric.RackID) error {
	rack, _, err := host.findVM(id, key)
	switch {
	case err != nil:
		return err
	case target == id || target == fabric.NoRack || target > fabric.MaxRackID:
		return wrapVMError(id, key, ErrTargetRack)
	case rack.isPrepared(key):
		return wrapVMError(id, key, ErrInactiveVM)
	}
	if current := rack.migrations.departures[key]; current == nil || current.target != target {
		host.startMigration(now, rack, &rack.migrations.departures, key, target)
		host.observeChange(id, key)
	}
	return nil
}

// GetDeparture returns the target of the VM's prepared departure, and from when PauseVM loses no frame. Both are zero
// without a departure.
func (host *Host) GetDeparture(id fabric.RackID, key fabric.Key) (target fabric.RackID, pausableAt fabric.Instant) {
	if rack := host.racksByID[id]; rack != nil && rack.migrations.departures[key] != nil {
		departure := rack.migrations.departures[key]
		return departure.target, departure.preparedAt.Add(minPreparationTime)
	}
	return fabric.NoRack, 0
}

func (host *Host) cancelDeparture(now fabric.Instant, rack *rack, key fabric.Key) {
	table := &rack.migrations
	if table.departures[key] == nil {
		return
	}
	delete(table.departures, key)
	host.observeChange(rack.id, key)
	if table.forgottenAt == nil {
		table.forgottenAt = map[fabric.Key]fabric.Instant{}
	}
	maps.DeleteFunc(table.forgottenAt, func(_ fabric.Key, at fabric.Instant) bool { return at <= now })
	// A switch sweeps its expired migrations once per interval.
	table.forgottenAt[key] = now.Add(packet.MigrationLifetime + packet.MigrationInterval)
}

// isAnnounced reports whether a switch may send a frame for key, if it is from this rack, on to a migration's target.
func (table *migrationTable) isAnnounced(now fabric.Instant, key fabric.Key) bool {
	return table.departures[key] != nil || now < table.forgottenAt[key]
}

// PauseVM stops the delivery of unicast to a VM whose departure is prepared, so that its frames wait at the
// destination. The VM still sends. If it is still in rack id after packet.MaxDowntime, the departure is canceled.
func (host *Host) PauseVM(now fabric.Instant, id fabric.RackID, key fabric.Key) error {
	rack, _, err := host.findVM(id, key)
	if err != nil {
		return err
	}
	departure := rack.migrations.departures[key]
	if departure == nil {
		return wrapVMError(id, key, ErrNoDeparture)
	}
	if departure.stoppedAt == 0 {
		departure.stoppedAt = now
	}
	return nil
}

func (host *Host) startMigration(now fabric.Instant, rack *rack, table *map[fabric.Key]*migration, key fabric.Key, target fabric.RackID) {
	if *table == nil {
		*table = map[fabric.Key]*migration{}
	}
	(*table)[key] = &migration{key: key, target: target, preparedAt: now}
	host.announceMigration(now, rack, (*table)[key])
}

// announceMigration also schedules the next round. The switches remember a stopped port for long enough.
func (host *Host) announceMigration(now fabric.Instant, rack *rack, current *migration) {
	for index := range rack.links {
		if link := &rack.links[index]; link.session.IsUp() && current.stoppedAt == 0 {
			host.sendPacket(link, &packet.Packet{Kind: packet.KindMigration, Rack: rack.id, Key: current.key, Target: current.target})
		}
	}
	current.dueAt, rack.migrations.timers = now.Add(packet.MigrationInterval), append(rack.migrations.timers, current)
}

// advanceMigrations reports no deadline, because BFD wakes the host often enough.
func (host *Host) advanceMigrations(now fabric.Instant, rack *rack) {
	for table := &rack.migrations; len(table.timers) > 0 && table.timers[0].dueAt <= now; {
		due := table.timers[0]
		table.timers[0], table.timers = nil, table.timers[1:]
		if due == table.departures[due.key] && due.stoppedAt == 0 && rack.vms.findActive(due.key) == nil {
			due.stoppedAt = now
		}
		switch {
		case due != table.departures[due.key] && due != table.arrivals[due.key]:
		case due.stoppedAt != 0 && now.Sub(due.stoppedAt) >= packet.MaxDowntime:
			if entry := rack.vms.findActive(due.key); entry != nil {
				entry.hasExpiredDeparture = true
			}
			host.cancelDeparture(now, rack, due.key)
		case due.target == rack.id && !rack.isPrepared(due.key):
			host.finishArrival(now, rack, due.key)
		default:
			host.expireQueuedFrames(now, due)
			host.announceMigration(now, rack, due)
		}
	}
}

func (rack *rack) isPrepared(key fabric.Key) bool {
	entry := rack.findOwnVM(key)
	return entry != nil && entry.activity == activityPrepared
}

// findReceiver is findActive for a VM that is not paused.
func (rack *rack) findReceiver(key fabric.Key) *vm {
	if departure := rack.migrations.departures[key]; departure != nil && departure.stoppedAt != 0 {
		return nil
	}
	return rack.vms.findActive(key)
}

// resetMigrations follows the start of a stay of the VM with key, or its preparation.
func (host *Host) resetMigrations(now fabric.Instant, rack *rack, key fabric.Key) {
	if rack.vms.findActive(key) != nil {
		host.cancelDeparture(now, rack, key)
	}
	if host.finishArrival(now, rack, key); rack.isPrepared(key) {
		host.startMigration(now, rack, &rack.migrations.arrivals, key, rack.id)
	}
}

// finishArrival delivers the frames that have waited for the VM with key, or drops them if it is not active.
func (host *Host) finishArrival(now fabric.Instant, rack *rack, key fabric.Key) {
	arrival := rack.migrations.arrivals[key]
	if arrival == nil {
		return
	}
	delete(rack.migrations.arrivals, key)
	host.expireQueuedFrames(now, arrival)
	for _, queued := range arrival.queue {
		if rack.vms.findActive(key) == nil {
			host.dropQueuedFrame(now, queued.Delivery)
		} else {
			host.deliverFrame(now, rack, queued.Delivery, packet.CopyID{})
		}
	}
	arrival.queue = nil
}

func (host *Host) expireQueuedFrames(now fabric.Instant, arrival *migration) {
	for len(arrival.queue) > 0 && now.Sub(arrival.queue[0].queuedAt) > packet.MaxDowntime {
		host.dropQueuedFrame(now, arrival.queue[0].Delivery)
		arrival.queue = arrival.queue[1:]
	}
}

func (host *Host) dropQueuedFrame(now fabric.Instant, delivery Delivery) {
	host.counters.MigrationQueue++
	host.receive(now, delivery)
}

// deferFrame handles a unicast that no VM takes. It reports whether the frame waits, or has overflowed the queue.
func (host *Host) deferFrame(now fabric.Instant, rack *rack, delivery Delivery, id packet.CopyID) bool {
	key := fabric.Key{VNI: delivery.VNI, MAC: packet.GetDestination(delivery.Frame)}
	if departure := rack.migrations.departures[key]; departure != nil && id.Switch != 0 {
		for index := range rack.links {
			if link := &rack.links[index]; link.peer.RouterID == delivery.Switch {
				host.sendPacket(link, &packet.Packet{Kind: packet.KindNack, Rack: rack.id, CopyID: id, Target: departure.target, ExcludedRack: rack.id})
			}
		}
		return false
	}
	arrival := rack.migrations.arrivals[key]
	switch {
	case arrival == nil:
	case len(arrival.queue) == maxQueuedFrames:
		host.dropQueuedFrame(now, delivery)
	default:
		host.counters.FramesQueued++
		delivery.Frame = slices.Clone(delivery.Frame)
		arrival.queue = append(arrival.queue, queuedFrame{delivery, now})
	}
	return arrival != nil
}

// retainCopy keeps the frame of output if its destination is about to arrive here: no switch may return it.
func (host *Host) retainCopy(now fabric.Instant, rack *rack, link *link, output *packet.Packet) {
	if rack.migrations.arrivals[fabric.Key{VNI: output.VNI, MAC: packet.GetDestination(output.Frame)}] != nil {
		output.CopyID = packet.CopyID{Switch: link.peer.RouterID, Rack: rack.id, Number: host.copies.RetainCopy(now, output)}
	}
}

func (host *Host) handleNack(now fabric.Instant, rack *rack, nack *packet.Packet) {
	if retained := host.copies.ReleaseCopy(nack.CopyID.Number); retained != nil && retained.Rack == rack.id && nack.Target == rack.id {
		host.deliverFrame(now, rack, Delivery{Rack: rack.id, VNI: retained.VNI, Frame: retained.Frame}, packet.CopyID{})
	}
}
