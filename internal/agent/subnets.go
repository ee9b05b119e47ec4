package agent

import (
	"encoding/json"
	"fmt"
	"strings"

	"bilvane.example/evpn/api/fabric"
)

// The store also has the subnets of the ports, so a restarted process protects their gateways and serves DHCP before any switch answers.

const subnetKeyPrefix = "subnet-"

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

// restoreSubnets removes the subnets from records, and gives them to the racks.
func (agent restorer) restoreSubnets(records map[string][]byte) {
	for key, value := range records {
		if !strings.HasPrefix(key, subnetKeyPrefix) {
			continue
		}
		var record subnetRecord
		if json.Unmarshal(value, &record) != nil || !agent.host.Router.RestoreSubnet(record.Rack, record.State) {
			// The switches have it too.
			agent.store.Put(key, nil)
		}
		delete(records, key)
	}
	agent.host.Router.SetSubnetObserver(agent.saveSubnet)
}
