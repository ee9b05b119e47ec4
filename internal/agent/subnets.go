package agent

import (
	"encoding/json"
	"fmt"
	"strings"

	"bilvane.example/evpn/api/fabric"
)

// The store also has the subnets of the ports, so a restarted process protects their gateways and serves DHCP before any switch answers.

const subnetKeyPrefix, slotKeyPrefix = "subnet-", "slots-"

// slotRecord lets the prefixes of a VM keep their keys across a restart.
type slotRecord struct {
	Rack  fabric.RackID `json:"rack"`
	VM    fabric.Key    `json:"vm"`
	Slots []int         `json:"slots"`
}

type subnetRecord struct {
	Rack fabric.RackID `json:"rack"`
	// State is in the encoding of rack.Router.
	State []byte `json:"subnet"`
}

// saveSubnet is the observer of rack.Router.
func (agent *Agent) saveSubnet(rack fabric.RackID, vni fabric.VNI, state []byte) {
	var value []byte
	if state != nil {
		// The type has no value that fails to encode.
		value, _ = json.Marshal(subnetRecord{rack, state})
	}
	agent.store.Put(fmt.Sprintf("%s%d-%d", subnetKeyPrefix, rack, vni), value)
}

// saveSlots is the rack.SlotObserver.
func (agent *Agent) saveSlots(rack fabric.RackID, vm fabric.Key, slots []int) {
	var value []byte
	if len(slots) > 0 {
		// The type has no value that fails to encode.
		value, _ = json.Marshal(slotRecord{rack, vm, slots})
	}
	agent.store.Put(fmt.Sprintf("%s%d-%d-%v", slotKeyPrefix, rack, vm.VNI, vm.MAC), value)
}

// restoreRouting removes the subnets and the slots from records, and gives them to the racks.
func (agent restorer) restoreRouting(records map[string][]byte) {
	router := &agent.host.Router
	for key, value := range records {
		var isValid bool
		switch {
		case strings.HasPrefix(key, subnetKeyPrefix):
			var record subnetRecord
			isValid = json.Unmarshal(value, &record) == nil && router.RestoreSubnet(record.Rack, record.State)
		case strings.HasPrefix(key, slotKeyPrefix):
			var record slotRecord
			isValid = json.Unmarshal(value, &record) == nil && router.RestoreSlots(record.Rack, record.VM, record.Slots)
		default:
			continue
		}
		if !isValid {
			// The switches have the subnet too, and the VM takes other slots.
			agent.store.Put(key, nil)
		}
		delete(records, key)
	}
	router.SetSubnetObserver(agent.saveSubnet)
	router.SetSlotObserver(agent.saveSlots)
}
