package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/sys/recordlog"
)

// RunSwitch runs an edge switch until ctx is canceled.
func (runner Runner) RunSwitch(ctx context.Context, settings config.Switch, logger *slog.Logger) (err error) {
	process, err := runner.openProcess(settings.Process, api.RoleSwitch, settings.Router, logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, process.close()) }()
	if err := process.enableTLS(settings.Router, node.CertifiedSwitch); err != nil {
		return err
	}
	if err := process.sealing.start(settings); err != nil {
		return err
	}
	if settings.HasVXLAN {
		if err := process.driver.OpenVXLAN(fabric.Endpoint{IP: fabric.IPv4(settings.RouterID), Port: fabric.VXLANPort}); err != nil {
			return fmt.Errorf("vxlan needs router_id as an address of this host: %w", err)
		}
	}
	machine := edge.New(settings, process.getEnvironment())
	process.handleStatus(func(now fabric.Instant) (api.Status, any) {
		detail := machine.GetStatus(now)
		return api.Status{IsServing: detail.IsServing, IsSettled: detail.IsSettled, Reasons: detail.Reasons, AddressCount: detail.AddressCount, CachedAddressCount: detail.CachedAddressCount}, detail
	})
	process.handleInspection(machine)
	process.handleSwitchOperations(machine)
	handleReload(process, settings, config.LoadSwitch, machine.Reconfigure).prepareFile = linkRemoval{process, machine}.prepare
	if settings.Path != "" {
		log, contents := recordlog.Open(recordlog.GetPath(settings.Path), logger)
		defer log.Close()
		machine.RestoreRecords(log, contents)
		checkNextStart := process.checkNextStart
		process.checkNextStart = func() error { return errors.Join(log.CheckRestart(), checkNextStart()) }
	}

	drain := &switchDrain{machine: machine}
	if err := process.handleDrain(drain, settings.Path+drainSuffix); err != nil {
		return err
	}
	defer process.startCarrierWatch(machine)()
	return process.runMachine(ctx, machine, LocalInputs{
		SetCarrier: func(now fabric.Instant, rack fabric.RackID, _ fabric.RouterID, isUp bool) {
			machine.SetCarrier(now, rack, isUp)
		},
		SetDrained: drain.setFault,
	})
}
