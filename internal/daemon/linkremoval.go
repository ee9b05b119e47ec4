package daemon

import (
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge"
)

// linkRemoval drains the links that a switch's file removes, so that their racks and the other switches leave them first.
type linkRemoval struct {
	process *process
	machine *edge.Switch
}

// prepare implements reloader.prepareFile. Its drains end in finish, unless their links are gone by then.
func (removal linkRemoval) prepare(next config.Switch) (finish func(), refusal error) {
	var racks, drainedRacks []fabric.RackID
	setDrains := func(now fabric.Instant, isDrained bool) {
		for _, rack := range drainedRacks {
			// Only a link that no longer exists fails.
			_ = removal.process.drain.applyRequest(now, api.DrainRequest{IsDrained: isDrained, Rack: rack, IsTemporary: true, IsForced: true})
		}
	}
	finish = func() {
		// The drains end with the process too. saveState logs a failure.
		_ = removal.process.driver.Do(func(now fabric.Instant) { setDrains(now, false) })
		_ = removal.process.drain.saveState()
	}
	_, refusal = callOnLoop(removal.process, func(now fabric.Instant) (_ api.Empty, err error) {
		racks, err = removal.machine.ListLinksToDrain(next)
		for _, rack := range racks {
			if !removal.process.drain.getState().hasDrain(rack) {
				drainedRacks = append(drainedRacks, rack)
			}
		}
		setDrains(now, true)
		return api.Empty{}, err
	})
	if refusal != nil {
		return finish, refusal
	}
	if len(racks) > 0 {
		time.Sleep(api.LinkRemovalTime)
	}
	_, refusal = callOnLoop(removal.process, func(fabric.Instant) (api.Empty, error) { return api.Empty{}, removal.machine.CheckConsent(next) })
	return finish, refusal
}
