package rack

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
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
	ErrNoDeparture = api.Errorf(api.CodeWrongState, "no migration of the VM from this rack is prepared")
	ErrInactiveVM  = api.Errorf(api.CodeWrongState, "the VM is inactive, so it cannot leave this rack")
)

// Migrator runs the migrations of the racks of one Host.
type Migrator struct {
	host *Host
	// copies holds the frames that the racks have sent to a VM which is about to arrive in them.
	copies packet.CopyBuffer
}

// PrepareDeparture tells rack id that its VM with key will migrate to target. ActivateVM in rack id cancels that.
func (migrator *Migrator) PrepareDeparture(now fabric.Instant, id fabric.RackID, key fabric.Key, target fabric.RackID) error {
	rack, _, err := migrator.host.findVM(id, key)
	switch {
	case err != nil:
		return err
	case target == id || target == fabric.NoRack || target > fabric.MaxRackID:
		return wrapVMError(id, key, ErrTargetRack)
	case rack.isPrepared(key):
		return wrapVMError(id, key, ErrInactiveVM)
	}
	if current := rack.migrations.findDeparture(key); current == nil || current.target != target {
		migrator.startMigration(now, rack, &migration{key: key, target: target, state: migrationPrepared})
		migrator.host.observeChange(id, key)
	}
	return nil
}

// GetDeparture returns the target of the VM's prepared departure, and from when PauseVM loses no frame. Both are zero
// without a departure.
func (migrator *Migrator) GetDeparture(id fabric.RackID, key fabric.Key) (target fabric.RackID, pausableAt fabric.Instant) {
	if rack := migrator.host.racksByID[id]; rack != nil {
		switch departure := rack.migrations.findDeparture(key); {
		case departure == nil:
		case departure.state == migrationPrepared:
			return departure.target, departure.enteredAt.Add(minPreparationTime)
		default:
			return departure.target, departure.enteredAt
		}
	}
	return fabric.NoRack, 0
}

// PauseVM stops the delivery of unicast to a VM whose departure is prepared, so that its frames wait at the
// destination. The VM still sends. If it is still in rack id after packet.MaxDowntime, the departure is canceled.
func (migrator *Migrator) PauseVM(now fabric.Instant, id fabric.RackID, key fabric.Key) error {
	rack, _, err := migrator.host.findVM(id, key)
	if err != nil {
		return err
	}
	departure := rack.migrations.findDeparture(key)
	if departure == nil {
		return wrapVMError(id, key, ErrNoDeparture)
	}
	departure.stop(now)
	return nil
}

func (migrator *Migrator) startMigration(now fabric.Instant, rack *rack, started *migration) {
	started.enteredAt = now
	rack.migrations.add(started)
	migrator.announceMigration(now, rack, started)
}

// announceMigration also schedules the next round. The switches remember a stopped port for long enough.
func (migrator *Migrator) announceMigration(now fabric.Instant, rack *rack, current *migration) {
	for index := range rack.links {
		if link := &rack.links[index]; link.session.IsUp() && current.state != migrationStopped {
			migrator.host.sendPacket(link, &packet.Packet{Kind: packet.KindMigration, Rack: rack.id, Key: current.key, Target: current.target})
		}
	}
	current.dueAt, rack.migrations.timers = now.Add(packet.MigrationInterval), append(rack.migrations.timers, current)
}

// advanceMigrations reports no deadline, because BFD wakes the host often enough.
func (migrator *Migrator) advanceMigrations(now fabric.Instant, rack *rack) {
	for table := &rack.migrations; len(table.timers) > 0 && table.timers[0].dueAt <= now; {
		due := table.timers[0]
		table.timers[0], table.timers = nil, table.timers[1:]
		if due == table.departures[due.key] && rack.vms.findActive(due.key) == nil {
			due.stop(now)
		}
		switch {
		case due != table.findDeparture(due.key) && due != table.arrivals[due.key]:
		case due.state == migrationStopped && now.Sub(due.enteredAt) >= packet.MaxDowntime:
			if table.expireDeparture(now, due); rack.vms.findActive(due.key) == nil {
				table.forgetExpired(due.key)
			}
			migrator.host.observeChange(rack.id, due.key)
		case due.state == migrationAwaited && !rack.isPrepared(due.key):
			migrator.finishArrival(now, rack, due.key)
		default:
			migrator.expireQueuedFrames(now, due)
			migrator.announceMigration(now, rack, due)
		}
	}
}

// resetMigrations follows the start of a location epoch of the VM with key, or its preparation.
func (migrator *Migrator) resetMigrations(now fabric.Instant, rack *rack, key fabric.Key) {
	if departure := rack.migrations.departures[key]; departure != nil && rack.vms.findActive(key) != nil {
		rack.migrations.expireDeparture(now, departure)
		rack.migrations.forgetExpired(key)
		migrator.host.observeChange(rack.id, key)
	}
	if migrator.finishArrival(now, rack, key); rack.isPrepared(key) {
		migrator.startMigration(now, rack, &migration{key: key, target: rack.id, state: migrationAwaited})
	}
}

// finishArrival delivers the frames that have waited for the VM with key, or drops them if it is not active.
func (migrator *Migrator) finishArrival(now fabric.Instant, rack *rack, key fabric.Key) {
	arrival := rack.migrations.arrivals[key]
	if arrival == nil {
		return
	}
	delete(rack.migrations.arrivals, key)
	migrator.expireQueuedFrames(now, arrival)
	for _, queued := range arrival.queue {
		if rack.vms.findActive(key) == nil {
			migrator.dropQueuedFrame(now, queued.Delivery)
		} else {
			migrator.host.bridge.deliverFrame(now, rack, queued.Delivery, packet.CopyID{})
		}
	}
	arrival.queue = nil
}

func (migrator *Migrator) expireQueuedFrames(now fabric.Instant, arrival *migration) {
	for len(arrival.queue) > 0 && now.Sub(arrival.queue[0].QueuedAt) > packet.MaxDowntime {
		migrator.dropQueuedFrame(now, arrival.queue[0].Delivery)
		arrival.queue = arrival.queue[1:]
	}
}

func (migrator *Migrator) dropQueuedFrame(now fabric.Instant, delivery Delivery) {
	migrator.host.counters.MigrationQueue++
	migrator.host.receive(now, delivery)
}

// deferFrame handles a unicast that no VM takes. It reports whether the frame waits, or has overflowed the queue.
func (migrator *Migrator) deferFrame(now fabric.Instant, rack *rack, delivery Delivery, id packet.CopyID) bool {
	key := fabric.Key{VNI: delivery.VNI, MAC: packet.GetDestination(delivery.Frame)}
	if departure := rack.migrations.findDeparture(key); departure != nil && id.Switch != 0 {
		for index := range rack.links {
			if link := &rack.links[index]; link.peer.RouterID == delivery.Switch {
				migrator.host.sendPacket(link, &packet.Packet{Kind: packet.KindNack, Rack: rack.id, CopyID: id, Target: departure.target, ExcludedRack: rack.id})
			}
		}
		return false
	}
	arrival := rack.migrations.arrivals[key]
	switch {
	case arrival == nil:
	case len(arrival.queue) == maxQueuedFrames:
		migrator.dropQueuedFrame(now, delivery)
	default:
		migrator.host.counters.FramesQueued++
		delivery.Frame = slices.Clone(delivery.Frame)
		arrival.queue = append(arrival.queue, queuedFrame{delivery, now})
	}
	return arrival != nil
}

// retainCopy keeps the frame of output if its destination is about to arrive here: no switch may return it.
func (migrator *Migrator) retainCopy(now fabric.Instant, rack *rack, link *link, output *packet.Packet) {
	if rack.migrations.arrivals[fabric.Key{VNI: output.VNI, MAC: packet.GetDestination(output.Frame)}] != nil {
		output.CopyID = packet.CopyID{Switch: link.peer.RouterID, Rack: rack.id, Number: migrator.copies.RetainCopy(now, output)}
	}
}

func (migrator *Migrator) handleNack(now fabric.Instant, rack *rack, nack *packet.Packet) {
	if retained := migrator.copies.ReleaseCopy(nack.CopyID.Number); retained != nil && retained.Rack == rack.id && nack.Target == rack.id {
		migrator.host.bridge.deliverFrame(now, rack, Delivery{Rack: rack.id, VNI: retained.VNI, Frame: retained.Frame}, packet.CopyID{})
	}
}
