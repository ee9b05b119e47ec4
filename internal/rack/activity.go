package rack

import (
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// lifecycle begins and ends the location epochs of a host's VMs.
type lifecycle struct{ host *Host }

// A port can outlive its guest's location epoch, and precede it. So only the guest's own frames, or the orchestrator's
// word, make a rack take an address from another.

const (
	// announcementPeriod covers the RARP frames with which a hypervisor announces one migration.
	announcementPeriod = time.Second
	// minPortLocationEpoch is how long a real guest stays after its first frame, at least: no live migration is faster.
	// One frame therefore suffices for a switch's clock wait.
	minPortLocationEpoch = 100 * time.Millisecond
)

// SetChangeObserver sets the function that is called when the VMStatus of a VM with key changes by itself, in a
// way that must survive a restart. It must not call the host.
func (host *Host) SetChangeObserver(observeChange func(id fabric.RackID, key fabric.Key)) {
	host.observeChange = observeChange
}

// ActivateVM moves the address of an inactive VM to rack id. For an active one it cancels PrepareDeparture, and
// outranks a claim that the target has made, of which the rack may not know yet.
func (host *Host) ActivateVM(now fabric.Instant, id fabric.RackID, key fabric.Key) error {
	rack, index, err := host.findVM(id, key)
	if err != nil {
		return err
	}
	switch rack.vms.entries[index].activity {
	case activityFailed, activityFailedInactive:
		return wrapVMError(id, key, ErrFailedVM)
	case activityPrepared, activitySuperseded:
		host.lifecycle.beginLocationEpoch(now, now.Add(minPortLocationEpoch), rack, index)
	case activityActive:
		if rack.migrations.departures[key] != nil {
			host.lifecycle.renewClaim(now, rack, index)
		} else if entry := &rack.vms.entries[index]; entry.isManaged && !entry.hasPort {
			// No frame of a guest could show later that this call has followed another rack's claim.
			entry.confirmedAt = host.readFabricTime(now, rack)
			host.observeChange(rack.id, key)
		}
		host.Migrator.resetMigrations(now, rack, key)
	}
	return nil
}

// renewClaim follows the orchestrator's word that the active VM at index has stayed here, although it was to migrate.
func (lifecycle *lifecycle) renewClaim(now fabric.Instant, rack *rack, index slot) {
	entry := &rack.vms.entries[index]
	if entry.isManaged {
		entry.beginClaim(claimCanceled, lifecycle.host.readFabricTime(now, rack))
		lifecycle.activate(now, rack, index)
	}
	lifecycle.beginLocationEpoch(now, now.Add(minPortLocationEpoch), rack, index)
	lifecycle.host.observeChange(rack.id, rack.vms.entries[index].key)
}

// FailVM stops announcing a VM whose device is gone, so its address ages out unless another rack takes it. Its prefixes end at once.
func (host *Host) FailVM(id fabric.RackID, key fabric.Key) {
	rack, index, err := host.findVM(id, key)
	if err != nil {
		return
	}
	if port := rack.ports.byKey[key]; port != nil {
		for len(port.virtualMACs) > 0 {
			rack.releaseVirtualMAC(fabric.Key{VNI: key.VNI, MAC: port.virtualMACs[0]})
		}
		rack.endBackups(port, port.getMACs().Contains)
		port.device = nil
	}
	// The device of a VM that has migrated away goes with its hypervisor process.
	entry := &rack.vms.entries[index]
	if rack.routing.prefixes.removeVM(key, rack.migrations.findDeparture(key) != nil); entry.activity == activityActive {
		rack.deactivate(entry, activityFailed)
	} else {
		rack.deactivate(entry, activityFailedInactive)
	}
}

func (rack *rack) deactivate(entry *vm, reason activity) {
	entry.activity, entry.announcement, entry.senderIP = reason, 0, 0
	entry.claim = claimOrdinary
	entry.lowerAcceptance(acceptanceOutdated)
	rack.migrations.forgetExpired(entry.key)
	rack.vms.setPending(entry, false)
	rack.discardAnnouncements(entry.key)
}

func (lifecycle *lifecycle) supersedeVM(now fabric.Instant, rack *rack, entry *vm) {
	rack.deactivate(entry, activitySuperseded)
	owner := entry.key
	if port := rack.ports.byKey[entry.key]; port != nil {
		owner, port.supersededAt = port.key, now
	}
	rack.watchVacancy(now, rack.vms.byKey[entry.key])
	lifecycle.host.observeChange(rack.id, owner)
}

// activate announces the VM at index, under a version above the one that has superseded it.
func (lifecycle *lifecycle) activate(now fabric.Instant, rack *rack, index slot) {
	entry := &rack.vms.entries[index]
	previous, owner := entry.activity, entry.key
	lifecycle.host.announcer.setActivationVersion(now, rack, entry)
	if previous == activityPrepared {
		rack.vms.endDeletion(entry.key)
	}
	entry.activity, entry.provenance = activityActive, provenanceLocal
	entry.lowerAcceptance(acceptanceOutdated)
	entry.endContest()
	delete(rack.vms.idleTimes.byKey, entry.key)
	rack.recordArrival(now, entry)
	rack.startTimer(now, index, timerUrgent)
	if port := rack.ports.byKey[entry.key]; port != nil {
		if owner = port.key; owner == entry.key && previous != activityActive {
			port.migratedAt = now
		}
	}
	if previous != activityActive {
		lifecycle.host.observeChange(rack.id, owner)
		lifecycle.host.Migrator.resetMigrations(now, rack, entry.key)
	}
}

// beginLocationEpoch follows the first sign that the guest of the VM at index is here. It stays at least until seenAt.
func (lifecycle *lifecycle) beginLocationEpoch(now, seenAt fabric.Instant, rack *rack, index slot) {
	entry := &rack.vms.entries[index]
	entry.presentAt, entry.seenAt, entry.isMigration = now, seenAt, entry.isMigration || entry.activity != activityActive
	entry.locationEpoch = locationEpochNew
	lifecycle.announceGuest(now, rack, index)
}

// announceGuest activates the VM at index if necessary, and announces what depends on its guest's last-seen stamp.
func (lifecycle *lifecycle) announceGuest(now fabric.Instant, rack *rack, index slot) {
	entry := &rack.vms.entries[index]
	if entry.activity != activityActive || !entry.isManaged {
		lifecycle.activate(now, rack, index)
	}
	if port := rack.ports.byKey[entry.key]; port != nil && port.key == entry.key {
		lifecycle.host.prober.announceVirtualMACs(now, rack, port)
	}
}

// isActivatedBy reports whether frame shows that the guest of a prepared VM has arrived. The guest of a restored one
// may have sent its RARP while no process read the device.
func (entry *vm) isActivatedBy(frame []byte) bool {
	return IsArrivalFrame(frame, entry.key.MAC, entry.provenance == provenanceRestored)
}

// IsArrivalFrame reports whether frame shows that the guest with mac runs at a prepared port. With mayHaveMissedRARP, other frames than RARP do.
func IsArrivalFrame(frame []byte, mac fabric.MAC, mayHaveMissedRARP bool) bool {
	return len(frame) >= packet.EthernetHeaderSize && packet.GetSource(frame) == mac &&
		(packet.GetEtherType(frame) == packet.EtherTypeRARP || mayHaveMissedRARP && !packet.IsAutoconfiguration(frame))
}

// ReplacePort sends the frames for the VM with key to device from now on. It ignores a VM without a port.
func (host *Host) ReplacePort(id fabric.RackID, key fabric.Key, device Port) {
	if rack := host.racksByID[id]; rack != nil && rack.ports.byKey[key] != nil {
		rack.ports.byKey[key].device = device
	}
}

// admitPortFrame records that the guest of port has sent frame. It returns the source VM, or nil if it drops frame.
func (lifecycle *lifecycle) admitPortFrame(now, sentAfter fabric.Instant, rack *rack, port *attachedPort, frame []byte) *vm {
	index, entry := rack.vms.findHosted(port.key)
	mac, isRARP := packet.GetSource(frame), packet.GetEtherType(frame) == packet.EtherTypeRARP
	if entry.activity.isFailed() || entry.activity == activityPrepared && !entry.isActivatedBy(frame) {
		lifecycle.host.counters.PortInactive++
		return nil
	}
	claimedIP := packet.GetClaimedIP(frame)
	if mac != port.key.MAC {
		if index, entry = lifecycle.host.prober.claimVirtualMAC(now, rack, port, mac); entry == nil {
			lifecycle.host.counters.countPortDrop(port, api.DropSourceMAC)
			return nil
		}
		lifecycle.host.prober.recordFurtherIP(now, rack, port, mac, claimedIP)
	} else if claimedIP.IsUnicast() {
		port.lastIP = claimedIP
		lifecycle.host.prober.recordGuestIP(now, rack, port, entry, claimedIP.ToIPv4())
	}
	lifecycle.host.prober.recordProbeTarget(now, rack, port, entry, frame)
	if entry.mayPrecedeGuest() {
		lifecycle.observePresence(rack, entry)
	}
	switch {
	case entry.activity == activitySuperseded && sentAfter < port.supersededAt && !isProbeReply(frame):
		// The guest may have sent it just before it left.
		lifecycle.host.counters.PortInactive++
		return nil
	case entry.activity == activityPrepared && !isRARP:
		// The guest has arrived while no process ran, so it may leave within minPortLocationEpoch.
		lifecycle.beginLocationEpoch(now, sentAfter, rack, index)
	case entry.seenAt == 0 && entry.presence == presenceAwaited || isRARP && now.Sub(entry.presentAt) > announcementPeriod:
		lifecycle.beginLocationEpoch(now, sentAfter.Add(minPortLocationEpoch), rack, index)
	case entry.seenAt == 0 && entry.isAccepted():
		// The switches have confirmed the location epoch since the restart, so it remains durable.
		if port.key == entry.key {
			lifecycle.host.prober.announceVirtualMACs(now, rack, port)
		}
	case entry.seenAt == 0:
		// The guest has not just arrived, so it may leave within minPortLocationEpoch.
		lifecycle.announceGuest(now, rack, index)
	case entry.activity == activitySuperseded && port.isFailback(entry, frame):
		lifecycle.beginLocationEpoch(now, sentAfter.Add(minPortLocationEpoch), rack, index)
	case entry.activity == activitySuperseded:
		// The location epoch continues, so that the switches back off if the MAC is alive in two racks.
		lifecycle.activate(now, rack, index)
	}
	// beginLocationEpoch may have moved the entries.
	entry = &rack.vms.entries[index]
	delete(rack.vms.idleTimes.byKey, entry.key)
	entry.seenAt, entry.unansweredProbeCount = max(entry.seenAt, sentAfter), 0
	if ip := claimedIP.ToIPv4(); entry.announcement != 0 && ip != 0 {
		entry.senderIP, entry.senderIPAt = ip, now
	}
	return entry
}

// observePresence accompanies a change of VMStatus.HasSeenGuest. That is not kept for a further MAC, which floats.
func (lifecycle *lifecycle) observePresence(rack *rack, entry *vm) {
	if entry.hasPort && !rack.isVirtual(entry.key) {
		lifecycle.host.observeChange(rack.id, entry.key)
	}
}
