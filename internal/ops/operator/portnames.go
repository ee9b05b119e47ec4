package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// FindPortName returns the address of the VM whose port has name. Only rack processes know names, so it asks each.
func (f *Fabric) FindPortName(ctx context.Context, name api.PortName, vni fabric.VNI) (fabric.Key, error) {
	if name == "" {
		return fabric.Key{}, errors.New("the port name is empty")
	}
	answers, _ := AskNodes(ctx, f, f.ListNodes(api.RoleRack), client.Bind(api.ListVMs, api.VMFilter{VNI: vni, PortName: name}))
	var found api.VMName
	for _, answer := range answers {
		for _, vm := range answer.Result {
			if found.MAC != 0 && found.GetKey() != vm.GetName().GetKey() {
				return fabric.Key{}, fmt.Errorf("the name %q belongs to %v in rack %d, and to %v in rack %d: give the MAC", name, found.MAC, found.Rack, vm.MAC, vm.Rack)
			}
			found = vm.GetName()
		}
	}
	if found.MAC == 0 {
		return fabric.Key{}, cmp.Or(DescribeUnanswered(answers), fmt.Errorf("port name %q %w", name, ErrNotFound))
	}
	return found.GetKey(), nil
}
