package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"os"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/sys/driver"
	"bilvane.example/evpn/internal/sys/inherit"
)

const linkStateName, sealingStateName = "links", "sealing"

// getHandoverScope changes with each setting that makes the descriptors or states of a rack process useless to its successor.
func getHandoverScope(listen fabric.Endpoint) string { return "rack " + listen.String() }

// resumeLinks follows the start of the agent, which has taken its devices. offerLinks must follow the loop.
func (process *process) resumeLinks(host *rack.Host) (offerLinks func() error) {
	if handover, isFound := inherit.TakeState[rack.Handover](linkStateName); isFound {
		host.ResumeHandover(driver.Now(), handover)
	}
	if state, isFound := inherit.TakeState[json.RawMessage](sealingStateName); isFound {
		if err := process.sealing.ImportState(state); err != nil {
			process.environment.Logger.Warn("the links need new keys", "error", err)
		}
	}
	inherit.DiscardUnclaimed()
	process.beginHandover = func(ctx context.Context) {
		// A program of another version would leave the sockets open, and then fail to bind their ports.
		if next, err := ReadSessionVersion(ctx, os.Args[0]); err != nil || next != admin.CurrentSessionVersion {
			return
		}
		// It fails only while the process stops.
		_ = process.driver.Do(func(now fabric.Instant) {
			inherit.BeginOffer(getHandoverScope(process.settings.Listen))
			process.driver.OfferSockets()
			host.BeginHandover(now)
		})
	}
	return func() error {
		sessions, err := process.sealing.ExportState()
		return errors.Join(err, inherit.OfferState(sealingStateName, json.RawMessage(sessions)), inherit.OfferState(linkStateName, host.ExportHandover(driver.Now())))
	}
}
