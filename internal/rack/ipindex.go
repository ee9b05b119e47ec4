package rack

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

type ipKey struct {
	vni fabric.VNI
	ip  fabric.IPv4
}

// ipIndex holds the hosted VMs that the rack emulates, by IP.
type ipIndex struct {
	// first has one VM of each IP, and further the others that share it.
	first   map[ipKey]slot
	further map[ipKey][]slot
}

func (ips *ipIndex) add(key ipKey, index slot) {
	if _, isShared := ips.first[key]; isShared {
		ips.further[key] = append(ips.further[key], index)
	} else {
		ips.first[key] = index
	}
}

func (ips *ipIndex) remove(key ipKey, index slot) {
	further := ips.further[key]
	if len(further) == 0 {
		delete(ips.first, key)
		return
	}
	if ips.first[key] == index {
		ips.first[key], index = further[0], further[0]
	}
	if ips.further[key] = slices.DeleteFunc(further, func(other slot) bool { return other == index }); len(further) == 1 {
		delete(ips.further, key)
	}
}

// findEmulated returns the active emulated VM that got ip last, or nil.
func (table *vmTable) findEmulated(vni fabric.VNI, ip fabric.IPv4) *vm {
	key := ipKey{vni, ip}
	for _, index := range slices.Backward(table.byIP.further[key]) {
		if table.entries[index].activity == activityActive {
			return &table.entries[index]
		}
	}
	if index, isFound := table.byIP.first[key]; isFound && table.entries[index].activity == activityActive {
		return &table.entries[index]
	}
	return nil
}
