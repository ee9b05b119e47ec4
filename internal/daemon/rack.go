package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/conditions"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/lab/workload"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/rack"
)

const pingPollInterval = 2 * time.Millisecond

// RunRackHost runs a process that hosts racks until ctx is canceled.
func RunRackHost(ctx context.Context, settings config.RackHost, logger *slog.Logger) (err error) {
	process, err := openProcess(settings.Process, admin.RoleRack, config.Router{}, logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, process.close()) }()
	if err := process.loadCredentials(settings.TLS, node.NewRackIdentity(settings.Listen)); err != nil {
		return err
	}
	if process.lab == nil {
		host := rack.New(settings, process.getEnvironment())
		process.handleRackQueries(host)
		handleReload(process, settings, config.LoadRackHost, host.Reconfigure)
		defer process.handleVMs(host).closeDevices()
		return process.runMachine(ctx, host, conditions.Callbacks{})
	}

	directory, err := control.OpenDirectory(settings.Lab.Directory)
	if err != nil {
		return err
	}
	layout := topology.Build(directory.Topology.Scenario, directory.Topology.Nodes[0].Endpoint.Port)
	load := workload.New(settings, process.getEnvironment(), plan.Build(layout), process.lab.recorder)
	process.handleRackQueries(load.Host)
	process.handleWorkload(load)
	return process.runMachine(ctx, load, conditions.Callbacks{
		SetCarrier: func(now fabric.Instant, link conditions.Link, isUp bool) {
			load.SetCarrier(now, link.Rack, link.Switch, isUp)
		},
	})
}

func (process *process) handleRackQueries(host *rack.Host) {
	process.handleStatus(func(now fabric.Instant) (admin.Status, any) {
		detail := host.GetStatus(now)
		return admin.Status{IsServing: detail.IsServing, IsSettled: detail.IsSettled, Reasons: detail.Reasons, AddressCount: detail.VMCount}, detail
	})
	admin.SelectIngress.Handle(process.admin, func(_ context.Context, request admin.TraceRequest) (fabric.RouterID, error) {
		var decoded packet.Packet
		if packet.Decode(request.Datagram, &decoded) != nil || decoded.Kind != packet.KindLinkFrame {
			return 0, errors.New("datagram: expected a link frame")
		}
		return callOnLoop(process, func(fabric.Instant) (fabric.RouterID, error) {
			return host.SelectSwitch(decoded.Rack, decoded.Frame), nil
		})
	})
	handleQuery(process, admin.GetLinks, func(fabric.Instant, admin.Empty) (links []admin.Link) {
		for _, link := range host.GetLinks() {
			links = append(links, admin.Link{
				Rack: link.Rack, Switch: link.Switch, State: link.State.String(),
				HasCarrier: link.HasCarrier, RemoteBFDState: link.RemoteBFDState.String(),
			})
		}
		return links
	})
}

func (process *process) handleWorkload(load *workload.Workload) {
	handleCommand(process, control.StartAnnouncing, func(now fabric.Instant, _ admin.Empty) error {
		load.AnnounceAll(now)
		return nil
	})
	handleCommand(process, control.StartLoad, func(_ fabric.Instant, request control.LoadRequest) error {
		if request.At <= 0 || request.WallClock <= 0 {
			return fmt.Errorf("at (%d) and wall_clock (%d) must be positive", request.At, request.WallClock)
		}
		load.SetClockError(request.ClockError)
		load.StartLoad(request.At, request.WallClock)
		return nil
	})
	handleCommand(process, control.MoveVM, func(now fabric.Instant, request control.Placement) error {
		return load.MoveVM(now, request.VM, request.Rack)
	})
	control.Ping.Handle(process.admin, func(ctx context.Context, request control.EchoRequest) (workload.PingResult, error) {
		return process.runPing(ctx, load, request)
	})
}

func (process *process) runPing(ctx context.Context, load *workload.Workload, request control.EchoRequest) (workload.PingResult, error) {
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	id, err := callOnLoop(process, func(now fabric.Instant) (workload.PingID, error) {
		return load.StartPing(now, request.Source, request.Destination)
	})
	if err != nil {
		return workload.PingResult{}, err
	}
	for {
		result, err := callOnLoop(process, func(fabric.Instant) (workload.PingResult, error) {
			result, isKnown := load.GetPingResult(id)
			if !isKnown {
				return result, errors.New("too many concurrent pings")
			}
			return result, nil
		})
		if err != nil || result.IsAnswered || ctx.Err() != nil {
			return result, err
		}
		time.Sleep(pingPollInterval)
	}
}
