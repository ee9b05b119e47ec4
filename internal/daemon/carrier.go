package daemon

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/sys/carrier"
)

// carrierPollInterval covers the changes without an event: a reload of the links, or of the routing rules.
const carrierPollInterval = time.Second

// carrierFollower is a machine with rack links.
type carrierFollower interface {
	ListLinkPeers() []fabric.IPv4
	SetPeerCarriers(now fabric.Instant, hasCarrier map[fabric.IPv4]bool)
}

// startCarrierWatch gives machine the carrier of the interfaces that lead to its peers, until stop is called.
// A node on a loopback address has no such interface, and a lab sets the carrier itself.
func (process *process) startCarrierWatch(machine carrierFollower) (stop func()) {
	source := process.settings.Listen.IP
	if process.lab != nil || source.Addr().IsLoopback() {
		return func() {}
	}
	watcher, err := carrier.Open(source)
	if err != nil {
		process.environment.Logger.Warn("cannot watch the carrier of the links, so only BFD detects its loss", "error", err)
		return func() {}
	}
	go func() {
		defer watcher.Close()
		for err := error(nil); err == nil; {
			if err = process.updateCarriers(watcher, machine); err == nil {
				err = watcher.WaitForChange(carrierPollInterval)
			}
		}
	}()
	return watcher.Interrupt
}

// updateCarriers looks up the routes off the event loop. It fails only once the node has stopped.
func (process *process) updateCarriers(watcher *carrier.Watcher, machine carrierFollower) error {
	peers, err := callOnLoop(process, func(fabric.Instant) ([]fabric.IPv4, error) { return machine.ListLinkPeers(), nil })
	if err != nil {
		return err
	}
	hasCarrier := map[fabric.IPv4]bool{}
	for _, peer := range peers {
		if _, isKnown := hasCarrier[peer]; !isKnown {
			hasCarrier[peer] = watcher.HasCarrier(peer)
		}
	}
	return process.driver.Do(func(now fabric.Instant) { machine.SetPeerCarriers(now, hasCarrier) })
}
