package agent

import (
	"cmp"
	"context"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/rack"
)

// A guest is probed guestProbeCount times, so that one lost frame does not count as silence.
const guestProbeCount, guestProbeInterval = 2, 200 * time.Millisecond

// listBatchSize is the number of VMs that one step of the loop describes.
const listBatchSize = 1024

// diagnostics serves the operations that only observe the ports of an agent.
type diagnostics struct{ *Agent }

// ListVMs serves api.ListVMs.
func (agent *Agent) ListVMs(ctx context.Context, filter api.VMFilter) ([]api.VMStatus, error) {
	list, err := diagnostics{agent}.listPorts(ctx, filter)
	for index := range list {
		list[index].Port = nil
	}
	return list, err
}

func compareNames(left, right api.VMName) int {
	return cmp.Or(cmp.Compare(left.Rack, right.Rack), cmp.Compare(left.VNI, right.VNI), cmp.Compare(left.MAC, right.MAC))
}

// describePorts returns the VMs in the order of their racks, VNIs and MACs. It omits one that leaves meanwhile.
func (agent diagnostics) describePorts(ctx context.Context, filter api.VMFilter) ([]api.VMStatus, error) {
	names, err := callOnLoop(agent.loop, func(fabric.Instant) ([]api.VMName, error) {
		return slices.DeleteFunc(agent.host.ListVMNames(filter), func(name api.VMName) bool {
			return filter.PortName != "" && agent.portNames[portNameKey{name.Rack, filter.PortName}] != name
		}), nil
	})
	names = slices.DeleteFunc(names, func(name api.VMName) bool { return !admin.PermitsRack(ctx, name.Rack) })
	slices.SortFunc(names, compareNames)
	list := make([]api.VMStatus, 0, len(names))
	for batch := range slices.Chunk(names, listBatchSize) {
		err = cmp.Or(err, agent.loop.Do(func(now fabric.Instant) {
			for _, name := range batch {
				if status, err := agent.host.GetVM(name.Rack, name.GetKey()); err == nil {
					list = append(list, agent.describeVM(&status))
					list[len(list)-1].Port = rack.Diagnostics{Host: agent.host}.GetPortStatus(now, name)
				}
			}
		}))
	}
	return list, err
}

// listPorts saves each state before it reports it. It reports one that cannot be saved too, because that is logged.
func (agent diagnostics) listPorts(ctx context.Context, filter api.VMFilter) ([]api.VMStatus, error) {
	list, err := agent.describePorts(ctx, filter)
	var keys []string
	for _, status := range list {
		err, keys = cmp.Or(err, agent.lockAndPutChanges(ctx, status.GetName())), append(keys, formatRecordKey(status.GetName()))
	}
	if len(keys) > 0 && agent.store.Flush(ctx, keys...) != nil {
		err = cmp.Or(err, ctx.Err())
	}
	markDownPorts(agent.devices, list)
	return list, err
}

// listOpenMigrations serves api.ListOpenMigrations, in the order of the racks, VNIs and MACs.
func (agent diagnostics) listOpenMigrations(ctx context.Context, filter api.VMFilter) ([]api.DepartureRequest, error) {
	return callOnLoop(agent.loop, func(fabric.Instant) ([]api.DepartureRequest, error) {
		list := []api.DepartureRequest{}
		for name, detached := range agent.detachments {
			if detached.Offer != nil && filter.Matches(name) && admin.PermitsRack(ctx, name.Rack) && (filter.PortName == "" || filter.PortName == detached.Last.PortName) {
				list = append(list, api.DepartureRequest{VMName: name, TargetRack: detached.Offer.Rack})
			}
		}
		slices.SortFunc(list, func(left, right api.DepartureRequest) int { return compareNames(left.VMName, right.VMName) })
		return list, nil
	})
}

// markDownPorts sets IsDown and the carrier in list. It asks the kernel, so it must not run on the loop.
func markDownPorts(devices Devices, list []api.VMStatus) {
	for index := range list {
		status := &list[index]
		if status.Port == nil || status.State == api.VMFailed {
			continue
		}
		description, err := devices.Inspect(getLocation(&status.VM))
		status.IsDown = description.IsDown
		switch {
		case err != nil:
			// A device that is gone fails its VM at the next check.
			status.IsDown, status.Port.Carrier = true, api.CarrierAbsent
		case !description.IsDown:
			status.Port.Carrier = api.CarrierUp
		case !description.IsDisabled:
			status.Port.Carrier = api.CarrierAbsent
		case status.TAP != "":
			status.Port.Carrier = api.CarrierGuestDown
		default:
			status.Port.Carrier = api.CarrierHostDown
		}
	}
}

// probeGuest serves api.ProbeGuest.
func (agent diagnostics) probeGuest(ctx context.Context, request api.GuestProbeRequest) (result api.GuestProbeResult, err error) {
	name, ports := request.VMName, rack.Diagnostics{Host: agent.host}
	var initial *api.PortStatus
	var startedAt fabric.Instant
	for round := 0; err == nil && !result.IsAnswered && round < guestProbeCount; round++ {
		result.IsProbed, err = callOnLoop(agent.loop, func(now fabric.Instant) (bool, error) {
			initial, startedAt = cmp.Or(initial, ports.GetPortStatus(now, name)), cmp.Or(startedAt, now)
			_, err := agent.host.GetVM(name.Rack, name.GetKey())
			return ports.ProbeGuest(now, request), err
		})
		if err != nil || !result.IsProbed {
			result.ForeignMAC = cmp.Or(initial, &api.PortStatus{}).ForeignMAC
			break
		}
		err = agent.pollLoop(ctx, time.Now().Add(guestProbeInterval), func(now fabric.Instant) (bool, error) {
			if port := ports.GetPortStatus(now, name); port != nil {
				result.IsAnswered, result.ForeignMAC = ports.GetAnswerTime(request) >= startedAt, port.ForeignMAC
			}
			return result.IsAnswered, nil
		})
	}
	return result, err
}
