package agent

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// completeReservedMACs sets the default of an attach request. One that continues a VM of another rack is a copy of a response, so
// its MACs may be learned ones, unless it has declared IPs.
func completeReservedMACs(vm *api.VM) error {
	virtualMACs := api.SelectVirtualMACs(vm.MACs)
	for _, mac := range vm.ReservedMACs {
		if !slices.Contains(virtualMACs, mac) {
			return fmt.Errorf("reserved_macs has %v, expected only virtual MACs of VRRP that macs has too", mac)
		}
	}
	if vm.IsRestrictive() || vm.ReservedMACs == nil && !vm.IsMigration && !vm.IsInactive {
		vm.ReservedMACs = virtualMACs
	}
	return nil
}

// hasListedMACs reports whether vm has each MAC that other lists. It may have it as a learned one, because a rack
// process of 0.3 passes on no reservation.
func hasListedMACs(vm, other *api.VM) bool {
	listed, _ := other.SplitMACs()
	return !slices.ContainsFunc(listed, func(mac fabric.MAC) bool { return !slices.Contains(vm.MACs, mac) })
}
