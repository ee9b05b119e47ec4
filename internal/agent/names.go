package agent

import (
	"errors"
	"fmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/rack"
)

// portNameKey identifies a port name, which is unique in its rack.
type portNameKey struct {
	rack fabric.RackID
	name api.PortName
}

func getPortNameKey(vm *api.VM) portNameKey { return portNameKey{vm.Rack, vm.PortName} }

// lockPortName does nothing without a name.
func (agent *Agent) lockPortName(key portNameKey) (unlock func()) {
	if key.name == "" {
		return func() {}
	}
	return agent.nameLocks.lockVM(key)
}

// checkPortName runs on the loop. It fails if another VM of the rack has the port name of vm.
func (agent *Agent) checkPortName(vm *api.VM) error {
	if owner, isUsed := agent.portNames[getPortNameKey(vm)]; isUsed && owner != vm.GetName() {
		return api.Errorf(api.CodeConflict, "the name %q belongs to VM %v of VNI %d in rack %d", vm.PortName, owner.MAC, owner.VNI, owner.Rack)
	}
	return nil
}

// resolvePortName completes the VNI and the MAC of a request with a port name. A hosted VM precedes one that has left in an open migration.
func (agent *Agent) resolvePortName(request *api.DetachRequest) (err error) {
	if request.PortName == "" {
		return nil
	}
	request.VMName, err = callOnLoop(agent.loop, func(fabric.Instant) (api.VMName, error) {
		owner, isUsed := agent.portNames[portNameKey{request.Rack, request.PortName}]
		if isUsed && request.GetFilter().Matches(owner) {
			return owner, nil
		}
		for name, detached := range agent.detachments {
			if detached.hasOffer() && detached.Last.PortName == request.PortName && name.Rack == request.Rack && request.GetFilter().Matches(name) {
				return name, nil
			}
		}
		if _, err := agent.host.GetVM(request.Rack, fabric.Key{}); errors.Is(err, rack.ErrUnknownRack) {
			return request.VMName, err
		}
		return request.VMName, newUnknownNameError(request)
	})
	return err
}

func newUnknownNameError(request *api.DetachRequest) error {
	return fmt.Errorf("port %q in rack %d: %w", request.PortName, request.Rack, rack.ErrUnknownVM)
}
