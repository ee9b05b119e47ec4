package vrf

import (
	"errors"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// Operation is what a Call does.
type Operation uint8

const (
	// ReadNetworks changes nothing.
	ReadNetworks Operation = iota
	// CreateNetwork is Table.PlanNetwork.
	CreateNetwork
	// AddSubnet is Table.PlanSubnet.
	AddSubnet
	// RemoveSubnet is Table.PlanSubnetRemoval.
	RemoveSubnet
	// DeleteNetwork is Table.PlanNetworkDeletion.
	DeleteNetwork
)

// Call is an operator's request. Any reflector may plan it.
type Call struct {
	Operation Operation  `json:"operation"`
	Network   string     `json:"network,omitempty"`
	VNI       fabric.VNI `json:"vni,omitempty"`
	Subnet    Subnet     `json:"subnet,omitzero"`
}

// Validate returns the error that call has with any table.
func (call *Call) Validate() error {
	_, err := new(Table).PlanCall(1, call, func() uint64 { return 1 })
	if errors.Is(err, ErrUnknownNetwork) && ValidateName(call.Network) == nil {
		return nil
	}
	return err
}

// PlanCall returns the record that expresses call. That is nil, or the table's own, if there is nothing to change.
// at is the fabric time, and drawID returns random numbers.
func (table *Table) PlanCall(at fabric.Timestamp, call *Call, drawID func() uint64) (*Record, error) {
	switch call.Operation {
	case CreateNetwork:
		return table.PlanNetwork(at, &Network{Name: call.Network, VNI: call.VNI}, drawID)
	case AddSubnet:
		return table.PlanSubnet(at, call.Network, call.VNI, &call.Subnet)
	case RemoveSubnet:
		return table.PlanSubnetRemoval(at, call.Network, call.VNI)
	case DeleteNetwork:
		return table.PlanNetworkDeletion(at, call.Network)
	}
	return nil, nil
}

// AddConsequences returns record, a new one from PlanCall, behind the records that must take effect with it.
func (table *Table) AddConsequences(record *Record) (records []*Record) {
	id, at := NetworkID(record.Owner), fabric.Timestamp(record.Sequence)
	switch former := table.GetValue(record.Key).(type) {
	case *Network:
		// The tombstone of a network has no L3 VNI, so that of a subnet records its release.
		records = append(records, table.MakeSuccessor(at, GetSubnetKey(id, former.VNI), nil))
	case *Subnet:
		// A rack takes the end of a conflict from any switch only with a new version.
		isOverlapping := func(gateway netip.Prefix) bool { return slices.ContainsFunc(former.Gateways, gateway.Overlaps) }
		if table.FindSubnet(fabric.VNI(record.Index)) != nil {
			break
		}
		for _, other := range table.ListSubnets(id) {
			if other.Key != record.Key && slices.ContainsFunc(other.Value.(*Subnet).Gateways, isOverlapping) {
				records = append(records, table.MakeSuccessor(at, other.Key, other.Value))
			}
		}
	}
	return append(records, record)
}

// IsDefinition reports whether a plan may depend on the record of key.
func (key Key) IsDefinition() bool { return key.Kind <= KindSubnet || key.Kind == KindConfirmation }

// SelectDefinitions returns those of records for which IsDefinition is true.
func SelectDefinitions(records []*Record) (definitions []*Record) {
	for _, record := range records {
		if record.IsDefinition() {
			definitions = append(definitions, record)
		}
	}
	return definitions
}
