package agent

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent/vmstore"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/rack"
)

// Options holds what an Agent takes from its process.
type Options struct {
	Host     *rack.Host
	Settings config.RackHost
	Loop     Loop
	// GetNow reads the clock of Loop, also while that does not run.
	GetNow  func() fabric.Instant
	Devices Devices
	// Disk replaces the directory of Settings in a simulation. The agent closes it.
	Disk   vmstore.Disk
	Logger *slog.Logger
}

// Start restores the VMs of the previous process. It precedes the loop.
func Start(options Options) (*Agent, error) {
	store, records, err := openStore(options)
	if err != nil {
		return nil, err
	}
	changes := applyRetirements(records, options.Settings)
	if err := checkOmittedRacks(records, options.Settings); err != nil {
		store.Close()
		return nil, err
	}
	agent := &Agent{
		loop: options.Loop, getNow: options.GetNow, devices: options.Devices, logger: options.Logger, host: options.Host,
		store: store, changes: changeSet{counts: map[api.VMName]int{}}, configured: listConfiguredVMs(options.Settings),
		attachments: map[api.VMName]*attachment{}, detachments: map[api.VMName]*detachment{}, portNames: map[portNameKey]api.VMName{},
	}
	agent.Local = LocalMigrator{agent}
	agent.host.SetChangeObserver(agent.observeChange)
	agent.rackIDs = collectRackIDs(options.Settings)
	(restorer{agent}).saveRetirements(changes)
	if (restorer{agent}).restoreRecords(records); (restorer{agent}).importConfiguredVMs(records) > 0 || len(changes) > 0 {
		// A location epoch that is announced but not stored would begin again after a crash, and outrank a move. The store logs a failure.
		_ = store.Flush(context.Background())
	}
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	workers.Go(func() { agent.watchVMs(ctx) })
	agent.stopWorkers = func() {
		cancel()
		workers.Wait()
	}
	return agent, nil
}

// CheckRestart refuses a restart unless the next process can read every confirmed change.
func (agent *Agent) CheckRestart() error {
	if err := agent.store.CheckReadable(); err != nil {
		return fmt.Errorf("the next process could not read the VM store: %w", err)
	}
	return nil
}

// IsDiskFailing reports whether the last write has failed, or the disk is stalled.
func (agent *Agent) IsDiskFailing() bool { return agent.store.GetFailure() != nil }

// Close runs after the loop has stopped. It waits for the disk no longer than a call does.
func (agent *Agent) Close() {
	agent.stopWorkers()
	defer agent.locks.lockAll()()
	agent.endDeletions(agent.getNow())
	for name, attached := range agent.attachments {
		if attached.heldFrames != nil {
			// The port's RARP has been read, so the next process would not get it.
			agent.logSaveError(name, agent.host.ActivateVM(agent.getNow(), name.Rack, name.GetKey()))
		}
	}
	for _, name := range agent.changes.listNames() {
		agent.putCurrentRecord(name)
	}
	if err := agent.store.Flush(context.Background()); err != nil {
		agent.logger.Error("cannot save the last changes of the VMs", "error", err)
	}
	agent.store.Close()
	for _, attached := range agent.attachments {
		if attached.standby != nil {
			attached.standby.device.Close()
		}
		if attached.device != nil {
			attached.device.Close()
		}
	}
}
