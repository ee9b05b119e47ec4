package vrf

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"bilvane.example/evpn/api/fabric"
)

// Sessions, stores and links use one encoding. A record is kind(1) owner(5) index(4) sequence(8) live(1), and then by kind:
//
//	Network        VNI(3) name length(1) name
//	Subnet         DHCP(1) count(1) gateways count(1) DNS servers
//	Declaration    VNI(3) MAC(6) count(1) prefixes
//	ExternalRoute  VNI(3) prefix VTEP(4) Router's MAC(6) gateway IP preference(8)
//
// live is 2 instead of 1 for an ExternalRoute that has a rack(4) after its preference.
// An address is its size(1: 0, 4 or 16) and its bytes, and a prefix is an address and a length(1).

// ErrEncoding is the error of every decoder of this package.
var ErrEncoding = errors.New("vrf: the data is truncated, or a field is out of range")

func appendInteger[Integer ~uint8 | ~uint32 | ~uint64 | ~int](data []byte, value Integer, size int) []byte {
	var octets [8]byte
	binary.BigEndian.PutUint64(octets[:], uint64(value))
	return append(data, octets[8-size:]...)
}

func appendBool(data []byte, value bool) []byte {
	if value {
		return append(data, 1)
	}
	return append(data, 0)
}

func appendAddress(data []byte, address netip.Addr) []byte {
	return append(append(data, byte(address.BitLen()/8)), address.AsSlice()...)
}

func appendPrefix(data []byte, prefix netip.Prefix) []byte {
	return append(appendAddress(data, prefix.Addr()), byte(prefix.Bits()))
}

func appendList[Element any](data []byte, list []Element, appendElement func([]byte, Element) []byte) []byte {
	data = append(data, byte(len(list)))
	for _, element := range list {
		data = appendElement(data, element)
	}
	return data
}

// AppendTo appends the encoding of key, which is the start of that of its record.
func (key Key) AppendTo(data []byte) []byte {
	return appendInteger(appendInteger(append(data, byte(key.Kind)), key.Owner, 5), key.Index, 4)
}

// AppendTo appends the encoding of record.
func (record *Record) AppendTo(data []byte) []byte {
	return appendValue(appendInteger(record.Key.AppendTo(data), record.Sequence, 8), record.Value)
}

// liveWithRack leaves the encoding of every other record as it is in the stores of 0.4.
const liveWithRack = 2

func appendValue(data []byte, value Value) []byte {
	if value == nil {
		return append(data, 0)
	}
	if route, isRoute := value.(*ExternalRoute); isRoute && route.Rack != fabric.NoRack {
		return appendInteger(route.appendTo(append(data, liveWithRack)), route.Rack, 4)
	}
	return value.appendTo(append(data, 1))
}

func (network *Network) appendTo(data []byte) []byte {
	return append(append(appendInteger(data, network.VNI, 3), byte(len(network.Name))), network.Name...)
}

func (subnet *Subnet) appendTo(data []byte) []byte {
	return appendList(appendList(appendBool(data, subnet.HasDHCP), subnet.Gateways, appendPrefix), subnet.DNS, appendAddress)
}

func (declaration *Declaration) appendTo(data []byte) []byte {
	return appendList(declaration.VM.MAC.AppendTo(appendInteger(data, declaration.VM.VNI, 3)), declaration.Prefixes, appendPrefix)
}

func (route *ExternalRoute) appendTo(data []byte) []byte {
	data = route.RouterMAC.AppendTo(appendInteger(appendPrefix(appendInteger(data, route.VNI, 3), route.Prefix), route.VTEP, 4))
	return appendInteger(appendAddress(data, route.GatewayIP), route.Preference, 8)
}

// reader consumes encoded data. After the first failure, its results are meaningless.
type reader struct {
	data      []byte
	isInvalid bool
}

func (input *reader) require(condition bool) { input.isInvalid = input.isInvalid || !condition }

func (input *reader) readBytes(size int) (field []byte) {
	if input.require(len(input.data) >= size); !input.isInvalid {
		field, input.data = input.data[:size], input.data[size:]
	}
	return field
}

func (input *reader) readInteger(size int) (value uint64) {
	for _, octet := range input.readBytes(size) {
		value = value<<8 | uint64(octet)
	}
	return value
}

func (input *reader) readBool() bool {
	value := input.readInteger(1)
	input.require(value <= 1)
	return value == 1
}

func (input *reader) readVNI() fabric.VNI { return fabric.VNI(input.readInteger(3)) }

func (input *reader) readMAC() fabric.MAC { return fabric.MAC(input.readInteger(6)) }

func (input *reader) readAddress() netip.Addr {
	field := input.readBytes(int(input.readInteger(1)))
	address, isValid := netip.AddrFromSlice(field)
	input.require(isValid || len(field) == 0)
	return address
}

func (input *reader) readPrefix() netip.Prefix {
	return netip.PrefixFrom(input.readAddress(), int(input.readInteger(1)))
}

func readList[Element any](input *reader, readElement func(*reader) Element) (list []Element) {
	for count := input.readInteger(1); count > 0 && !input.isInvalid; count-- {
		list = append(list, readElement(input))
	}
	return list
}

func (input *reader) readValue(kind Kind) (value Value) {
	live := input.readInteger(1)
	input.require(live <= 1 || live == liveWithRack && kind == KindExternalRoute)
	switch {
	case live == 0 || input.isInvalid:
		return nil
	case kind == KindConfirmation:
		input.require(false)
		return nil
	case kind == KindNetwork:
		value = &Network{VNI: input.readVNI(), Name: string(input.readBytes(int(input.readInteger(1))))}
	case kind == KindSubnet:
		value = &Subnet{HasDHCP: input.readBool(), Gateways: readList(input, (*reader).readPrefix), DNS: readList(input, (*reader).readAddress)}
	case kind == KindDeclaration:
		value = &Declaration{VM: fabric.Key{VNI: input.readVNI(), MAC: input.readMAC()}, Prefixes: readList(input, (*reader).readPrefix)}
	default:
		route := &ExternalRoute{
			VNI: input.readVNI(), Prefix: input.readPrefix(), VTEP: fabric.RouterID(input.readInteger(4)), RouterMAC: input.readMAC(),
			GatewayIP: input.readAddress(), Preference: input.readInteger(8),
		}
		if value = route; live == liveWithRack {
			route.Rack = fabric.RackID(input.readInteger(4))
			input.require(route.Rack != fabric.NoRack && route.Rack <= fabric.MaxRackID)
		}
	}
	input.require(value.Validate() == nil)
	return value
}

// DecodeRecord returns the valid record at the start of data, which it does not alias, and the remaining bytes.
func DecodeRecord(data []byte) (record *Record, rest []byte, err error) {
	input := reader{data: data}
	record = &Record{
		Key:      Key{Kind: Kind(input.readInteger(1)), Owner: input.readInteger(5), Index: uint32(input.readInteger(4))},
		Sequence: fabric.Sequence(input.readInteger(8)),
	}
	record.Value = input.readValue(record.Kind)
	if input.isInvalid || !record.isValid() || record.Sequence > fabric.MaxSequence {
		return nil, nil, ErrEncoding
	}
	return record, input.data, nil
}
