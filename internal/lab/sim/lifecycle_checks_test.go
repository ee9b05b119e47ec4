package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/replication/table"
)

const (
	convergenceDeadline = 5 * time.Second
	payloadPrefix       = "model payload "
)

type segmentReader interface {
	GetTable(vni fabric.VNI) *table.Segment
}

// findRecord is a faster getRecord.
func (m *lifecycleModel) findRecord(target topology.Node, vm *modelVM) (fabric.Address, bool) {
	if segment := m.members[target.ID].table.(segmentReader).GetTable(vm.VNI); segment != nil {
		return segment.Get(vm.MAC)
	}
	return fabric.Address{}, false
}

// failModel prints the faults, and the events and states of vm.
func (m *lifecycleModel) failModel(vm *modelVM, format string, arguments ...any) {
	m.tb.Helper()
	prefix := fmt.Sprint(getKey(vm.VM), ": ")
	for _, port := range m.listPorts(vm) {
		m.recordEvent("%s%+v", prefix, m.getStatus(port))
	}
	record, _ := m.findRecord(m.layout.Reflectors[0], vm)
	m.recordEvent("%sthe first reflector has %+v", prefix, record)
	events := slices.DeleteFunc(m.events, func(event string) bool { return strings.Contains(event, "}: ") && !strings.Contains(event, prefix) })
	m.tb.Fatalf("%s%s\n%s", prefix, fmt.Sprintf(format, arguments...), strings.Join(events, "\n"))
}

// checkOrder requires that the locations in each table are a subsequence of the location epochs, and that a deletion is of a location epoch that has ended.
func (m *lifecycleModel) checkOrder(vm *modelVM) {
	if m.collectsTombstones {
		return
	}
	for _, target := range m.routers {
		record, isKnown := m.findRecord(target, vm)
		if !isKnown || m.hosts[target.ID].process == nil {
			continue
		}
		offset := slices.Index(vm.locationEpochs[vm.locationEpochIndexes[target.ID]:], record.Rack)
		if offset < 0 {
			m.failModel(vm, "%s has gone back to %+v from index %d of the stays %v", target.Name, record, vm.locationEpochIndexes[target.ID], vm.locationEpochs)
		}
		if vm.locationEpochIndexes[target.ID] += offset; vm.locationEpochIndexes[target.ID] == len(vm.locationEpochs)-1 && record.IsWithdrawn() && !record.IsTimeout() {
			m.failModel(vm, "%s has the deletion %+v of the current stay", target.Name, record)
		}
	}
}

// checkDurablePorts requires that no port stays durable while every reflector has its address elsewhere. Only random loss
// can keep the rack from knowing that within the deadline of a move.
func (m *lifecycleModel) checkDurablePorts(vm *modelVM) {
	for _, port := range m.listPorts(vm) {
		hasAddress := func(target topology.Node) bool {
			record, _ := m.findRecord(target, vm)
			return record.Location() == port.rack
		}
		switch {
		case m.findHost(port.rack) == nil || slices.ContainsFunc(m.layout.Reflectors, hasAddress) || m.getStatus(port).State != api.VMDurable:
			port.disagreesSince = 0
		case port.disagreesSince == 0 || m.lossCount > 0:
			port.disagreesSince = m.now
		case m.now.Sub(port.disagreesSince) > moveDeadline:
			m.failModel(vm, "the port in rack %d has been durable without its address for %v", port.rack, moveDeadline)
		}
	}
}

// checkRestoredPorts requires that a new process has exactly the ports that the successful calls have left, and that only those
// without a device have failed.
func (m *lifecycleModel) checkRestoredPorts(machine *modelMachine) {
	for _, vm := range slices.Concat(m.vms, m.neighbors) {
		for _, id := range modelRacks {
			if m.getMachine(id) != machine {
				continue
			}
			status, err := m.findHost(id).GetVM(id, getKey(vm.VM))
			if port := vm.ports[id]; (port == nil) != (err != nil) || port != nil && port.hasFailed != (status.State == api.VMFailed) {
				m.tb.Fatalf("%v: rack %d has restored %+v with error %v, expected %+v\n%s", getKey(vm.VM), id, status, err, port, strings.Join(m.events, "\n"))
			}
		}
	}
}

// checkConvergence requires that a running VM is durable in its rack alone, and that every table agrees.
func (m *lifecycleModel) checkConvergence(vm *modelVM) {
	expected := fabric.NoRack
	if vm.current != nil {
		expected = vm.current.rack
	} else if !vm.IsManaged {
		// Its address ages out.
		return
	}
	for _, port := range m.listPorts(vm) {
		state := m.getStatus(port).State
		// An unmanaged port that has no address is not told where the guest has gone.
		isActive := state == api.VMDurable || state == api.VMPending && vm.IsManaged
		if port == vm.current && state != api.VMDurable || port != vm.current && isActive {
			m.failModel(vm, "the port in rack %d is %s, and the guest runs in rack %d", port.rack, state, expected)
		}
	}
	for _, target := range m.routers {
		needsRecord := slices.ContainsFunc(m.layout.Reflectors, func(reflector topology.Node) bool { return reflector.ID == target.ID }) ||
			expected != fabric.NoRack && (vm.VNI == modelVNIs[0] || slices.Contains(m.layout.GetRack(expected).Switches, target.ID)) && len(target.Racks) > 0
		if record, isKnown := m.findRecord(target, vm); record.Location() != expected && (isKnown || needsRecord) {
			m.failModel(vm, "%s has %+v, expected rack %d", target.Name, record, expected)
		}
	}
}

// checkDelivery requires that a frame from each rack reaches each running guest of its tenant segment once, and no port of another.
func (m *lifecycleModel) checkDelivery() {
	var sent []string
	for _, neighbor := range m.neighbors {
		id := neighbor.current.rack
		sent = append(sent, fmt.Sprint(m.now, " from rack ", id))
		for _, vm := range m.vms {
			if vm.VNI == neighbor.VNI {
				frame := append(packet.AppendUDP(nil, &packet.UDP{SourceMAC: neighbor.MAC, DestinationMAC: vm.MAC}), payloadPrefix+sent[len(sent)-1]...)
				m.sendFrame(neighbor.current, frame)
			}
		}
	}
	m.runModel(100 * time.Millisecond)
	for _, vm := range m.vms {
		for _, port := range m.listPorts(vm) {
			// A new guest may get a frame that a switch has held since the previous check.
			slices.Sort(port.payloads)
			hasDuplicate := len(slices.Compact(slices.Clone(port.payloads))) < len(port.payloads)
			isComplete := !slices.ContainsFunc(sent, func(payload string) bool { return !slices.Contains(port.payloads, payload) })
			if vm.VNI != modelVNIs[0] && len(port.payloads) > 0 || vm.VNI == modelVNIs[0] && port == vm.current && (hasDuplicate || !isComplete) {
				m.failModel(vm, "the port in rack %d has received %q, after VNI %d has sent %q", port.rack, port.payloads, modelVNIs[0], sent)
			}
		}
	}
}
