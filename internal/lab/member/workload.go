package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/daemon"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/lab/workload"
	"bilvane.example/evpn/internal/rack"
)

const pingPollInterval = 2 * time.Millisecond

func (m *member) NewRackMachine(settings config.RackHost, environment node.Environment) (node.Machine, *rack.Host, daemon.LocalInputs, error) {
	directory, err := control.OpenDirectory(settings.Lab.Directory)
	if err != nil {
		return nil, nil, daemon.LocalInputs{}, err
	}
	layout := topology.Build(directory.Topology.Scenario, directory.Topology.Nodes[0].Endpoint.Port)
	load := workload.New(settings, environment, plan.Build(layout), m.recorder)
	m.handleWorkload(load)
	m.handlePoison(load.Host)
	return load, load.Host, daemon.LocalInputs{SetCarrier: load.SetCarrier}, nil
}

func (m *member) handleWorkload(load *workload.Workload) {
	daemon.HandleCommand(m.self, control.StartAnnouncing, func(now fabric.Instant, _ api.Empty) error {
		load.AnnounceAll(now)
		return nil
	})
	admin.Handle(m.self.Admin, control.StartLoad, func(_ context.Context, request control.LoadRequest) (api.Empty, error) {
		if request.At <= 0 || request.WallClock <= 0 {
			return api.Empty{}, fmt.Errorf("at (%d) and wall_clock (%d) must be positive", request.At, request.WallClock)
		}
		var events []plan.Handover
		if request.ClockError != 0 {
			events = load.ScheduleEvents(request.ClockError)
		}
		return daemon.CallOnLoop(m.self, func(now fabric.Instant) (api.Empty, error) {
			if request.ClockError != 0 {
				if err := load.SetEvents(now, request.At, events); err != nil {
					return api.Empty{}, err
				}
			}
			load.StartLoad(request.At, request.WallClock)
			return api.Empty{}, nil
		})
	})
	daemon.HandleCommand(m.self, control.MoveVM, func(now fabric.Instant, request control.Placement) error {
		return load.MoveVM(now, request.VM, request.Rack)
	})
	admin.Handle(m.self.Admin, control.Ping, func(ctx context.Context, request control.EchoRequest) (workload.PingResult, error) {
		return m.runPing(ctx, load, request)
	})
}

func (m *member) runPing(ctx context.Context, load *workload.Workload, request control.EchoRequest) (workload.PingResult, error) {
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	id, err := daemon.CallOnLoop(m.self, func(now fabric.Instant) (workload.PingID, error) {
		return load.StartPing(now, request.Source, request.Destination)
	})
	if err != nil {
		return workload.PingResult{}, err
	}
	for {
		result, err := daemon.CallOnLoop(m.self, func(fabric.Instant) (workload.PingResult, error) {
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
