package rack

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/link/bfd"
)

// Reconfigure makes the racks and their links match settings. A rack that stays keeps its VMs and
// its other links. After an error nothing has changed.
func (host *Host) Reconfigure(now fabric.Instant, settings config.RackHost) error {
	for index := range host.racks {
		current := &host.racks[index]
		if len(current.ports.byKey) > 0 && !slices.ContainsFunc(settings.Racks, func(configured config.Rack) bool { return configured.ID == current.id }) {
			return fmt.Errorf("rack %d has VMs with TAP devices: detach them first", current.id)
		}
	}
	previous, previousRacks := host.racksByID, host.racks
	host.racks, host.racksByID = make([]rack, len(settings.Racks)), make(map[fabric.RackID]*rack, len(settings.Racks))
	for index, configured := range settings.Racks {
		current := &host.racks[index]
		if kept := previous[configured.ID]; kept != nil {
			*current = *kept
		} else {
			host.initializeRack(now, current, configured)
		}
		host.racksByID[current.id] = current
		host.replaceLinks(now, current, configured.Switches)
	}
	for index := range previousRacks {
		if removed := &previousRacks[index]; host.racksByID[removed.id] == nil {
			host.replaceLinks(now, removed, nil)
			removed.window.waiting.discardMoves(&host.announcer.waitingMoves)
		}
	}
	host.lag.linksDueAt, host.announcer.nextBulkRack, host.underlayMTU = 0, 0, settings.UnderlayMTU
	return nil
}

func (host *Host) initializeRack(now fabric.Instant, rack *rack, settings config.Rack) {
	rack.id, rack.vms, rack.window = settings.ID, newVMTable(len(settings.VMs)), makeWindow()
	for _, vm := range settings.VMs {
		if _, err := host.insertVM(now, rack, &Arrival{VM: vm}); err != nil {
			host.environment.Logger.Error("ignoring a configured VM", "error", err)
		}
	}
}

func (host *Host) replaceLinks(now fabric.Instant, rack *rack, switches []config.Peer) {
	for index := range rack.links {
		if link := &rack.links[index]; !slices.Contains(switches, link.peer) {
			// AdminDown makes the switch withdraw the attachment without waiting for a detection.
			link.session.SetAdminDown(true)
			host.lag.sendBFD(now, link)
			host.lag.applyTransition(now, rack, link, bfd.Disabled)
		}
	}
	rack.links = slices.DeleteFunc(rack.links, func(current link) bool { return !slices.Contains(switches, current.peer) })
	for _, peer := range switches {
		if slices.ContainsFunc(rack.links, func(current link) bool { return current.peer == peer }) {
			continue
		}
		number := 0
		for slices.ContainsFunc(rack.links, func(current link) bool { return current.number == number }) {
			number++
		}
		added := link{peer: peer, hasCarrier: true, lastArrivalOrder: rack.vms.arrivalCount}
		host.setLinkNumber(rack, &added, number)
		rack.links = append(rack.links, added)
	}
}

// setLinkNumber gives target, which has had no input, a BFD session with the discriminator of number.
func (host *Host) setLinkNumber(rack *rack, target *link, number int) {
	target.number, target.session = number, bfd.NewSession(bfd.MakeRackDiscriminator(rack.id, number), host.lag.bfdInterval)
}
