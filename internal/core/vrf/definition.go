package vrf

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// A rack keeps the records of its ports' subnets. If every reflector loses its disk while every switch restarts, those are the last copies.

// Definition holds the live records of a subnet and of its network.
type Definition struct{ Network, Subnet *Record }

// DefinitionRequest asks the other end of a link for the Definition of VNI.
type DefinitionRequest struct{ VNI fabric.VNI }

// GetVNI returns that of the subnet.
func (definition Definition) GetVNI() fabric.VNI { return fabric.VNI(definition.Subnet.Index) }

// DecodeDefinition returns the two records at the start of data if they are live and belong together, and the remaining bytes.
func DecodeDefinition(data []byte) (definition Definition, rest []byte, err error) {
	if definition.Network, rest, err = DecodeRecord(data); err == nil {
		definition.Subnet, rest, err = DecodeRecord(rest)
	}
	if err != nil {
		return Definition{}, nil, err
	}
	network, isNetwork := definition.Network.Value.(*Network)
	_, isSubnet := definition.Subnet.Value.(*Subnet)
	if !isNetwork || !isSubnet || definition.Network.Owner != definition.Subnet.Owner || network.VNI == definition.GetVNI() {
		return Definition{}, nil, ErrEncoding
	}
	return definition, rest, nil
}

// Matches reports whether state is the result of definition.
func (definition Definition) Matches(state *SubnetState) bool {
	return state.Subnet != nil && state.Network == NetworkID(definition.Subnet.Owner) && definition.Subnet.Sequence <= state.Version && IsEqual(state.Subnet, definition.Subnet.Value)
}

// GetDefinition reports false unless vni is routed.
func (table *Table) GetDefinition(vni fabric.VNI) (definition Definition, isRouted bool) {
	if routed := table.FindSubnet(vni); routed != nil {
		return Definition{table.Get(GetNetworkKey(routed.Network)), table.Get(GetSubnetKey(routed.Network, vni))}, true
	}
	return definition, false
}

// LacksSubnet reports whether state, of another node, is a routed subnet that the table has not had.
func (table *Table) LacksSubnet(state *SubnetState) bool {
	if state.Network == 0 {
		return false
	}
	own := table.GetSubnetState(state.VNI)
	if state.Version > own.Version {
		return state.Network != own.Network || !IsEqual(state.Subnet, own.Subnet)
	}
	// The deletion of a former network of the VNI raises its version, but says nothing about a later subnet.
	return own.Network == 0 && table.Get(GetSubnetKey(state.Network, state.VNI)) == nil &&
		!slices.ContainsFunc(table.subnetsByVNI[state.VNI], func(record *Record) bool { return record.Sequence > state.Version })
}

// ListRecoverable returns those records of definition, from a rack, that the table lacks. It returns none if they would
// change a network that exists, or cause a conflict, because a rack is not trusted for other tenant segments.
func (table *Table) ListRecoverable(definition Definition) (records []*Record) {
	id, subnet := NetworkID(definition.Subnet.Owner), definition.Subnet
	if current := table.Get(subnet.Key); current != nil && current.Sequence >= subnet.Sequence {
		return nil
	}
	if table.Get(definition.Network.Key) == nil {
		network := definition.Network.Value.(*Network)
		if _, isID := table.findID(network.Name); isID || len(table.byName[network.Name]) > 0 || len(table.ListClaimants(network.VNI)) > 0 {
			return nil
		}
		records = append(records, definition.Network)
	}
	for _, claimant := range table.ListClaimants(definition.GetVNI()) {
		if claimant != id || table.GetNetwork(id).VNI == definition.GetVNI() {
			return nil
		}
	}
	if table.findOverlap(subnet.Key, subnet.Value.(*Subnet)) != nil || table.GetValue(subnet.Key) == nil && len(table.ListSubnets(id)) >= MaxSubnets {
		return nil
	}
	return append(records, subnet)
}
