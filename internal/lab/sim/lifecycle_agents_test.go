package sim

import (
	"context"
	"log/slog"
	"slices"
	"testing/synctest"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent"
	"bilvane.example/evpn/internal/agent/agenttest"
	"bilvane.example/evpn/internal/agent/vmstore"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/topology"
)

// The agents' goroutines run in a synctest bubble, whose clock advances with the simulation's. The model is their event loop.

// modelCallDeadline has the two waits for a switch, or those for the VM's lock and for the disk.
const modelCallDeadline = time.Second + 2*vmstore.Timeout

// modelMachine is the computer of one rack process.
type modelMachine struct {
	id    topology.NodeID
	disk  agenttest.Disk
	fault agenttest.DiskFault
	// process is nil while it is stopped.
	process *agenttest.Process
	// repairedAt is the end of the last fault of disk.
	repairedAt fabric.Instant
}

func (m *lifecycleModel) startMachines() {
	for _, host := range m.layout.RackHosts {
		m.machines = append(m.machines, &modelMachine{id: host.ID})
		m.startAgent(m.machines[len(m.machines)-1])
	}
	m.tb.Cleanup(func() {
		for _, machine := range m.machines {
			if machine.disk.SetFault(agenttest.Healthy, 0); machine.process != nil {
				machine.process.Kill()
			}
		}
	})
}

func (m *lifecycleModel) startAgent(machine *modelMachine) {
	var settings config.RackHost
	for _, configured := range m.layout.Racks {
		if configured.Host == machine.id {
			settings.Racks = append(settings.Racks, config.Rack{ID: configured.ID})
		}
	}
	process, err := agenttest.StartProcess(agent.Options{
		Settings: settings, Host: m.members[machine.id].workload.Host, GetNow: func() fabric.Instant { return m.now }, Devices: &m.devices, Logger: slog.New(slog.DiscardHandler),
	}, &machine.disk)
	m.requireNoError(err)
	machine.process = process
	m.runAgentTasks()
}

func (m *lifecycleModel) getMachine(id fabric.RackID) *modelMachine {
	return m.machines[slices.IndexFunc(m.machines, func(machine *modelMachine) bool { return machine.id == m.layout.GetRack(id).Host })]
}

func (m *lifecycleModel) isRunning(machine *modelMachine) bool {
	return machine.process != nil && m.hosts[machine.id].pauseCount == 0
}

func (m *lifecycleModel) listMachinePorts(machine *modelMachine) (ports []*modelPort) {
	for _, vm := range slices.Concat(m.vms, m.neighbors) {
		ports = append(ports, slices.DeleteFunc(m.listPorts(vm), func(port *modelPort) bool { return m.getMachine(port.rack) != machine })...)
	}
	return ports
}

// runAgentTasks returns once each agent waits for a timer, its disk, or the end of a pause.
func (m *lifecycleModel) runAgentTasks() {
	synctest.Wait()
	for _, machine := range m.machines {
		if m.isRunning(machine) && machine.process.HasTasks() {
			m.hosts[machine.id].process.wakeUp(m.now)
			machine.process.RunTasks(m.now)
		}
	}
	if m.observeEffect != nil {
		m.observeEffect()
	}
}

func (m *lifecycleModel) advanceClocks() {
	m.runFor(modelPollInterval)
	time.Sleep(modelPollInterval)
	m.runAgentTasks()
}

// callAgent runs the model until the agent of port has answered, and reports whether the call has succeeded. Whenever the
// agent may have applied the call, observeEffect updates the ground truth. Only a fault of the disk may fail a call, which must
// then change nothing.
func callAgent[Request, Response any](
	m *lifecycleModel, port *modelPort, method func(*agent.Agent, context.Context, Request) (Response, error), request Request, observeEffect func(),
) bool {
	machine, vm, result := m.getMachine(port.rack), port.vm, make(chan error, 1)
	isHealthy, portBefore, deadline := machine.fault == agenttest.Healthy, vm.ports[port.rack], m.now.Add(modelCallDeadline)
	go func() {
		_, err := method(machine.process.Agent, context.Background(), request)
		result <- err
	}()
	m.observeEffect = observeEffect
	for m.runAgentTasks(); len(result) == 0; m.runModel(modelPollInterval) {
		if m.now > deadline {
			m.failModel(vm, "the call has not returned within %v", modelCallDeadline)
		}
	}
	m.observeEffect = nil
	err := <-result
	if err != nil {
		m.recordEvent("%v: the call has failed: %v", getKey(vm.VM), err)
		if isHealthy || vm.ports[port.rack] != portBefore {
			m.failModel(vm, "the call has failed on a healthy disk, or has had an effect")
		}
	}
	return err == nil
}
