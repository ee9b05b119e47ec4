// Package vrf defines the records of routing between tenant segments, and the table that every switch and reflector
// builds from them. A network is one tenant's IP VRF. The kinds of record share one key, order, digest and codec.
package vrf

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/fnv"
	"net/netip"
	"strconv"

	"bilvane.example/evpn/api/fabric"
)

// NetworkID identifies a network. It is random, and never reused. Zero means none.
type NetworkID uint64

// MaxNetworkID lets an ID fit the source MAC of a routed frame.
const MaxNetworkID NetworkID = 1<<40 - 1

func (id NetworkID) String() string { return fmt.Sprintf("%010x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id NetworkID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *NetworkID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 40)
	if err != nil || len(text) != 10 {
		return fmt.Errorf("invalid network ID %q: expected 10 hexadecimal digits", text)
	}
	*id = NetworkID(value)
	return nil
}

// Kind selects the type of Record.Value.
type Kind uint8

// The kinds. A rack and a gateway reuse their slots, so their tombstones are bounded without any collection.
const (
	// KindNetwork has a NetworkID as its owner, and the index 0.
	KindNetwork Kind = iota + 1
	// KindSubnet has a NetworkID as its owner, and the VNI as its index.
	KindSubnet
	// KindDeclaration has a rack as its owner, and a slot as its index.
	KindDeclaration
	// KindExternalRoute has the router ID of a gateway as its owner, and a slot as its index.
	KindExternalRoute
	// KindConfirmation says that every node has had a removal. It has the owner, index and sequence of that, and no value.
	KindConfirmation
)

// Key identifies a record.
type Key struct {
	Owner uint64
	Index uint32
	Kind  Kind
}

// GetNetworkKey returns the key of the network id.
func GetNetworkKey(id NetworkID) Key { return Key{Kind: KindNetwork, Owner: uint64(id)} }

// GetSubnetKey returns the key of the subnet vni of the network id.
func GetSubnetKey(id NetworkID, vni fabric.VNI) Key {
	return Key{Kind: KindSubnet, Owner: uint64(id), Index: uint32(vni)}
}

// GetDeclarationKey returns the key of one slot of rack.
func GetDeclarationKey(rack fabric.RackID, slot int) Key {
	return Key{Kind: KindDeclaration, Owner: uint64(rack), Index: uint32(slot)}
}

// Compare orders keys by kind, owner and index.
func (key Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(key.Kind, other.Kind), cmp.Compare(key.Owner, other.Owner), cmp.Compare(key.Index, other.Index))
}

// Record is one version of a key. It is immutable.
type Record struct {
	Key
	Sequence fabric.Sequence
	// Value is a *Network, *Subnet, *Declaration or *ExternalRoute, or nil in a tombstone.
	Value Value
}

// Value is the content of a live record.
type Value interface {
	// Validate returns an error that names the invalid field.
	Validate() error
	appendTo(data []byte) []byte
}

// IsWithdrawn reports whether record is a tombstone.
func (record *Record) IsWithdrawn() bool { return record.Value == nil }

// IsRemoval reports whether record is the tombstone of a network or a subnet.
func (record *Record) IsRemoval() bool { return record.IsWithdrawn() && record.Kind <= KindSubnet }

// MakeConfirmation returns the KindConfirmation of record, a removal.
func (record *Record) MakeConfirmation() *Record {
	return &Record{Key: record.getConfirmationKey(), Sequence: record.Sequence}
}

func (key Key) getConfirmationKey() Key {
	return Key{Kind: KindConfirmation, Owner: key.Owner, Index: key.Index}
}

// MakeRevocation returns the tombstone that supersedes record, a live one, and no later version: it has the same sequence, and the lower encoding.
func (record *Record) MakeRevocation() *Record {
	return &Record{Key: record.Key, Sequence: record.Sequence}
}

// Contradicts reports whether state is a later one than other, in which the VNI has left the network of other.
func (state *SubnetState) Contradicts(other *SubnetState) bool {
	return state.Version > other.Version && state.Network != other.Network && other.Network != 0
}

// Supersedes reports whether record replaces other, a record with the same key. The order is total.
func (record *Record) Supersedes(other *Record) bool {
	if record.Sequence != other.Sequence {
		return record.Sequence > other.Sequence
	}
	return bytes.Compare(appendValue(nil, record.Value), appendValue(nil, other.Value)) < 0
}

// IsEqual reports whether two values, each of which may be nil, have the same content.
func IsEqual(left, right Value) bool {
	return bytes.Equal(appendValue(nil, left), appendValue(nil, right))
}

// computeDigest is FNV-1a with the SplitMix64 finalizer, so that sums of digests do not cancel.
func computeDigest(data []byte) uint64 {
	hash := fnv.New64a()
	hash.Write(data)
	value := hash.Sum64()
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// Network is the value of KindNetwork.
type Network struct {
	Name string
	// VNI is the L3 VNI, in which standard speakers exchange routed packets with the fabric.
	VNI fabric.VNI
}

// Subnet is the value of KindSubnet.
type Subnet struct {
	// Gateways holds the anycast addresses, each with the length of its prefix.
	Gateways []netip.Prefix
	HasDHCP  bool
	DNS      []netip.Addr
}

// FindGateway returns the gateway whose prefix contains address, or else the first of its family, or else the zero value.
func (subnet *Subnet) FindGateway(address netip.Addr) (found netip.Prefix) {
	for _, gateway := range subnet.Gateways {
		if gateway.Contains(address) {
			return gateway
		}
		if !found.IsValid() && gateway.Addr().Is4() == address.Is4() {
			found = gateway
		}
	}
	return found
}

// IsGateway reports whether address belongs to the gateway of subnet.
func (subnet *Subnet) IsGateway(address netip.Addr) bool {
	gateway := subnet.FindGateway(address)
	return gateway.IsValid() && (address == gateway.Addr() || address == GetLinkLocalGateway())
}

// Declaration is the value of KindDeclaration: prefixes behind a VM. It takes effect while the VM is in the rack of its key.
type Declaration struct {
	VM       fabric.Key
	Prefixes []netip.Prefix
}

// ExternalRoute is the value of KindExternalRoute: a prefix behind a standard speaker.
type ExternalRoute struct {
	// VNI is the L3 VNI.
	VNI       fabric.VNI
	Prefix    netip.Prefix
	VTEP      fabric.RouterID
	RouterMAC fabric.MAC
	// GatewayIP, if it is valid, is the host of a subnet that gets the packets instead of VTEP (RFC 9136 section 3.2).
	GatewayIP netip.Addr
	// Preference is higher for the better BGP path. Routes with the highest share the flows.
	Preference uint64
	// Rack, unless it is zero, is the Ethernet segment of a host route. The route is in use only while VTEP has a link to that.
	Rack fabric.RackID
}
