package vrf

import (
	"errors"
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// Each method of this file checks an operator's change against the table, and returns the record that expresses it.
// A change of a subnet always has a new version, because the table may lack an earlier change that this one must supersede.
// A repeated change of a network has the table's own record, or nil, so that no call revives a deleted network.

// The errors of a change, besides those of Value.Validate.
var (
	ErrUnknownNetwork = api.Errorf(api.CodeNotFound, "no such network")
	ErrConflict       = api.Errorf(api.CodeConflict, "conflict")
)

// FindNetwork returns the live network whose ID or only name is name. An ID that is another network's name selects neither.
func (table *Table) FindNetwork(name string) (NetworkID, error) {
	id, isID := table.findID(name)
	switch records := table.byName[name]; {
	case isID && len(records) > 0 && NetworkID(records[0].Owner) != id:
		return 0, fmt.Errorf("%w: %q is an ID, and also the name of network %v: use that ID, or the other network's name", ErrConflict, name, NetworkID(records[0].Owner))
	case isID && table.GetNetwork(id) != nil:
		return id, nil
	case len(records) == 0:
		return 0, fmt.Errorf("%w: %q", ErrUnknownNetwork, name)
	case len(records) == 1:
		return NetworkID(records[0].Owner), nil
	default:
		return 0, fmt.Errorf("%w: %d networks are named %q: use an ID, such as %v or %v", ErrConflict, len(records), name, NetworkID(records[0].Owner), NetworkID(records[1].Owner))
	}
}

// findID reports whether text is the ID of a network, which may be deleted.
func (table *Table) findID(text string) (id NetworkID, isFound bool) {
	err := id.UnmarshalText([]byte(text))
	return id, err == nil && table.Get(GetNetworkKey(id)) != nil
}

func (table *Table) describeClaim(vni fabric.VNI, id NetworkID) string {
	network := table.GetNetwork(id)
	if network.VNI == vni {
		return fmt.Sprintf("VNI %d is the L3 VNI of network %s (%v)", vni, network.Name, id)
	}
	return fmt.Sprintf("VNI %d is a subnet of network %s (%v)", vni, network.Name, id)
}

// PlanNetwork creates network. at is the fabric time, and drawID returns random numbers.
func (table *Table) PlanNetwork(at fabric.Timestamp, network *Network, drawID func() uint64) (*Record, error) {
	if err := network.Validate(); err != nil {
		return nil, err
	}
	named := table.byName[network.Name]
	if index := slices.IndexFunc(named, func(record *Record) bool { return IsEqual(record.Value, network) }); index >= 0 {
		return named[index], nil
	}
	if len(named) > 0 {
		return nil, fmt.Errorf("%w: network %s exists with VNI %d", ErrConflict, network.Name, named[0].Value.(*Network).VNI)
	}
	if id, isID := table.findID(network.Name); isID {
		return nil, fmt.Errorf("%w: the name %s is the ID of network %v", ErrConflict, network.Name, id)
	}
	if claimants := table.ListClaimants(network.VNI); len(claimants) > 0 {
		return nil, fmt.Errorf("%w: %s", ErrConflict, table.describeClaim(network.VNI, claimants[0]))
	}
	id := NetworkID(0)
	for id == 0 || table.Get(GetNetworkKey(id)) != nil || table.networks[id] != nil || table.byName[id.String()] != nil {
		id = NetworkID(drawID()) & MaxNetworkID
	}
	return table.MakeSuccessor(at, GetNetworkKey(id), network), nil
}

// PlanSubnet adds the subnet vni to the network name, or replaces its settings there.
func (table *Table) PlanSubnet(at fabric.Timestamp, name string, vni fabric.VNI, subnet *Subnet) (*Record, error) {
	if err := errors.Join(ValidateVNI(vni), subnet.Validate()); err != nil {
		return nil, err
	}
	id, err := table.FindNetwork(name)
	if err != nil {
		return nil, err
	}
	key := GetSubnetKey(id, vni)
	for _, claimant := range table.ListClaimants(vni) {
		if claimant != id || table.GetNetwork(id).VNI == vni {
			return nil, fmt.Errorf("%w: %s", ErrConflict, table.describeClaim(vni, claimant))
		}
	}
	switch current, overlap := table.GetValue(key), table.findOverlap(key, subnet); {
	case overlap != nil:
		return nil, fmt.Errorf("%w: the gateways %v overlap %v of subnet %d", ErrConflict, subnet.Gateways, overlap.ListPrefixes(), overlap.Index)
	case current == nil && len(table.ListSubnets(id)) >= MaxSubnets:
		return nil, fmt.Errorf("%w: network %s has the limit of %d subnets", ErrConflict, name, MaxSubnets)
	}
	return table.MakeSuccessor(at, key, subnet), nil
}

// PlanSubnetRemoval removes the subnet vni from the network name.
func (table *Table) PlanSubnetRemoval(at fabric.Timestamp, name string, vni fabric.VNI) (*Record, error) {
	if err := ValidateVNI(vni); err != nil {
		return nil, err
	}
	id, err := table.FindNetwork(name)
	if err != nil {
		return nil, err
	}
	return table.MakeSuccessor(at, GetSubnetKey(id, vni), nil), nil
}

// PlanNetworkDeletion deletes the network name. Its subnets then claim and route nothing.
func (table *Table) PlanNetworkDeletion(at fabric.Timestamp, name string) (*Record, error) {
	id, err := table.FindNetwork(name)
	if errors.Is(err, ErrUnknownNetwork) {
		return nil, ValidateName(name)
	}
	if err != nil {
		return nil, err
	}
	for _, subnet := range table.ListSubnets(id) {
		at = max(at, fabric.Timestamp(table.getSubnetVersion(fabric.VNI(subnet.Index))+1))
	}
	return table.MakeSuccessor(at, GetNetworkKey(id), nil), nil
}

// ListReleases returns the removals by which networks other than id have given up the subnet vni, which no other has now.
func (table *Table) ListReleases(vni fabric.VNI, id NetworkID) (removals []*Record) {
	for _, record := range table.subnetsByVNI[vni] {
		former := NetworkID(record.Owner)
		if network := table.Get(GetNetworkKey(former)); network != nil && network.IsWithdrawn() && (!record.IsWithdrawn() || table.IsConfirmed(network)) {
			record = network
		}
		if former != id && record.IsWithdrawn() {
			removals = append(removals, record)
		}
	}
	return removals
}

// IsConfirmed reports whether every node has had removal, or a later removal of its key.
func (table *Table) IsConfirmed(removal *Record) bool {
	confirmation := table.Get(removal.getConfirmationKey())
	return confirmation != nil && confirmation.Sequence >= removal.Sequence
}
