package daemon

import (
	"context"
	"errors"
	"log/slog"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/agent"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/sys/driver"
	"bilvane.example/evpn/internal/sys/inherit"
)

// RunRackHost runs a process that hosts racks until ctx is canceled.
func (runner Runner) RunRackHost(ctx context.Context, settings config.RackHost, logger *slog.Logger) (err error) {
	if err := inherit.Receive(getHandoverScope(settings.Listen)); err != nil {
		return err
	}
	process, err := runner.openProcess(settings.Process, api.RoleRack, config.Router{}, logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, process.close()) }()
	if err := process.loadCredentials(settings.TLS, node.NewRackIdentity(settings.Listen)); err != nil {
		return err
	}
	if err := process.sealing.start(settings); err != nil {
		return err
	}
	if process.lab == nil {
		host := rack.New(settings, process.getEnvironment())
		stopAgent, err := process.startAgent(host, settings)
		if err != nil {
			return err
		}
		defer stopAgent()
		offerLinks := process.resumeLinks(host)
		defer process.startCarrierWatch(host)()
		err = process.runMachine(ctx, host, LocalInputs{})
		return errors.Join(err, offerLinks())
	}

	machine, host, inputs, err := process.lab.NewRackMachine(settings, process.getEnvironment())
	if err != nil {
		return err
	}
	process.handleRackQueries(host, func() bool { return false })
	return process.runMachine(ctx, machine, inputs)
}

const pauseStateName = "pauses"

// startAgent precedes the loop, and stop follows it.
func (process *process) startAgent(host *rack.Host, settings config.RackHost) (stop func(), err error) {
	vmAgent, err := agent.Start(agent.Options{
		Host: host, Settings: settings, Loop: process.driver, GetNow: driver.Now, Devices: agent.TAPDevices{Driver: process.driver}, Logger: process.environment.Logger,
	})
	if err != nil {
		return nil, err
	}
	process.handleRackQueries(host, vmAgent.IsDiskFailing)
	pauses, _ := inherit.TakeState[[]agent.PausedFrames](pauseStateName)
	vmAgent.Local.ResumePauses(pauses)
	vmAgent.RegisterHandlers(process.admin)
	reloader := handleReload(process, settings, config.LoadRackHost, vmAgent.Reconfigure)
	reloader.observeInstall, reloader.checkSuccessor = vmAgent.MarkUnlisted, vmAgent.CheckSuccessor
	checkNextStart := process.checkNextStart
	process.checkNextStart = func() error {
		err := errors.Join(vmAgent.CheckRestart(), checkNextStart())
		// Only a start needs this, since a reload deletes the records of the racks that it removes.
		if next, loadErr := config.LoadRackHost(settings.Path); err == nil && loadErr == nil {
			return vmAgent.CheckRestartSettings(next)
		}
		return err
	}
	return func() {
		// If the loop has not started, this ends the calls that wait for it.
		process.driver.Release()
		vmAgent.Close()
		if err := inherit.OfferState(pauseStateName, vmAgent.Local.ExportPauses()); err != nil {
			process.environment.Logger.Warn("cannot pass on the frames of paused VMs", "error", err)
		}
	}, nil
}

func (process *process) handleRackQueries(host *rack.Host, isDiskFailing func() bool) {
	process.handleStatus(func(now fabric.Instant) (api.Status, any) {
		detail := host.GetStatus(now)
		detail.Reasons.AddIf(isDiskFailing(), api.Reason{Kind: api.ReasonDiskFailing})
		detail.IsSettled = len(detail.Reasons) == 0
		return api.Status{IsServing: detail.IsServing, IsSettled: detail.IsSettled, Reasons: detail.Reasons, AddressCount: detail.VMCount}, detail
	})
	admin.Handle(process.admin, api.SelectIngress, func(_ context.Context, request api.TraceRequest) (fabric.RouterID, error) {
		var decoded packet.Packet
		if packet.Decode(request.Datagram, &decoded) != nil || decoded.Kind != packet.KindLinkFrame {
			return 0, errors.New("datagram: expected a link frame")
		}
		return callOnLoop(process, func(now fabric.Instant) (fabric.RouterID, error) {
			return host.SelectSwitch(now, decoded.Rack, decoded.Frame), nil
		})
	})
	handleQuery(process, api.GetTraffic, rack.Diagnostics{Host: host}.GetTraffic)
	handleQuery(process, api.GetLinks, func(fabric.Instant, api.Empty) (links []api.Link) {
		for _, link := range host.GetLinks() {
			links = append(links, api.Link{
				Rack: link.Rack, Switch: link.Switch, State: link.State.String(),
				HasCarrier: link.HasCarrier, RemoteBFDState: link.RemoteBFDState.String(), LacksReflector: link.LacksReflector,
			})
		}
		return links
	})
}
