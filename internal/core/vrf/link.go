package vrf

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// A rack and its switches compare state, so a lost datagram costs one interval. The rack reports the subnets of its ports
// and the digests of its declarations. The switch answers with the subnets that differ, and requests the pages that do.

const (
	// SlotsPerPage is the number of slots that one of SlotDigests covers.
	SlotsPerPage = 64
	// maxMessageSize leaves room for the header of a datagram, with the lowest underlay MTU.
	maxMessageSize = 1200
)

// SlotDigests has one digest per page of the declarations of a rack. It omits trailing zeros.
type SlotDigests []uint32

// Toggle adds the declaration of slot, or removes it if it was added before.
func (digests *SlotDigests) Toggle(slot int, declaration *Declaration) {
	list, page := *digests, slot/SlotsPerPage
	list = append(list, make([]uint32, max(0, page+1-len(list)))...)
	list[page] ^= uint32(computeDigest(declaration.appendTo(appendInteger(nil, slot, 2))))
	for len(list) > 0 && list[len(list)-1] == 0 {
		list = list[:len(list)-1]
	}
	*digests = list
}

// Get returns the digest of page.
func (digests SlotDigests) Get(page int) uint32 {
	if page < len(digests) {
		return digests[page]
	}
	return 0
}

// LinkEntry is one element of a datagram between a rack and a switch.
type LinkEntry interface{ appendEntry(data []byte) []byte }

// SubnetState is one node's knowledge of a tenant segment. Network and Subnet are zero unless that is routed.
type SubnetState struct {
	VNI fabric.VNI
	// Version rises with each change of the subnet records of VNI, and with the deletion of their networks.
	Version fabric.Sequence
	Network NetworkID
	Subnet  *Subnet
	// IsCurrent means that the sender is a switch that exchanges changes with every reflector.
	IsCurrent bool
}

// IsEqual ignores IsCurrent.
func (state *SubnetState) IsEqual(other *SubnetState) bool {
	return state.Version == other.Version && state.Network == other.Network && (state.Subnet == nil || IsEqual(state.Subnet, other.Subnet))
}

// Replaces reports whether a rack that has known takes state from a switch. A conflict changes no version. No lower
// version replaces one, not even that of a fabric that has lost every record: a later restore may revive what the rack knows to be removed.
func (state *SubnetState) Replaces(known *SubnetState) bool {
	return state.Version > known.Version || state.IsCurrent && state.Version == known.Version
}

// Slot is the content of one slot of a rack. Declaration is nil if that is free.
type Slot struct {
	Index       int
	Declaration *Declaration
	// ReadAt is the rack's fabric time when the slot had that content, or zero if the rack has none.
	ReadAt fabric.Timestamp
}

// PageRequest asks a rack for each Slot of one page.
type PageRequest struct{ Page int }

// ReportRequest tells a rack that has not reported that the fabric has networks.
type ReportRequest struct{}

const (
	entrySubnet = iota + 1
	entrySlot
	entrySlotDigests
	entryPageRequest
	entryReportRequest
	entryDatedSlot
	entryDefinition
	entryDefinitionRequest
)

func (state SubnetState) appendEntry(data []byte) []byte {
	data = appendInteger(appendInteger(append(data, entrySubnet), state.VNI, 3), state.Version, 8)
	data = appendInteger(appendBool(data, state.IsCurrent), state.Network, 5)
	if state.Network == 0 {
		return data
	}
	return appendValue(data, state.Subnet)
}

func (slot Slot) appendEntry(data []byte) []byte {
	if slot.ReadAt == 0 {
		data = append(data, entrySlot)
	} else {
		data = appendInteger(append(data, entryDatedSlot), uint64(slot.ReadAt), 8)
	}
	data = appendInteger(data, slot.Index, 2)
	if slot.Declaration == nil {
		return appendValue(data, nil)
	}
	return appendValue(data, slot.Declaration)
}

func (digests SlotDigests) appendEntry(data []byte) []byte {
	data = appendInteger(append(data, entrySlotDigests), len(digests), 2)
	for _, digest := range digests {
		data = appendInteger(data, digest, 4)
	}
	return data
}

func (request PageRequest) appendEntry(data []byte) []byte {
	return append(data, entryPageRequest, byte(request.Page))
}

func (ReportRequest) appendEntry(data []byte) []byte { return append(data, entryReportRequest) }

func (definition Definition) appendEntry(data []byte) []byte {
	return definition.Subnet.AppendTo(definition.Network.AppendTo(append(data, entryDefinition)))
}

func (request DefinitionRequest) appendEntry(data []byte) []byte {
	return appendInteger(append(data, entryDefinitionRequest), request.VNI, 3)
}

// EncodeLinkEntries returns the bodies of the datagrams that carry entries.
func EncodeLinkEntries(entries []LinkEntry) (bodies [][]byte) {
	var encoded []byte
	for _, entry := range entries {
		encoded = entry.appendEntry(encoded[:0])
		if last := len(bodies) - 1; last >= 0 && len(bodies[last])+len(encoded) <= maxMessageSize {
			bodies[last] = append(bodies[last], encoded...)
		} else {
			bodies = append(bodies, slices.Clone(encoded))
		}
	}
	return bodies
}

// DecodeLinkEntries returns the entries of one datagram. They do not alias body.
func DecodeLinkEntries(body []byte) (entries []LinkEntry, err error) {
	input := reader{data: body}
	for len(input.data) > 0 && !input.isInvalid {
		entries = append(entries, input.readLinkEntry())
	}
	if input.isInvalid {
		return nil, ErrEncoding
	}
	return entries, nil
}

func (input *reader) readLinkEntry() LinkEntry {
	switch input.readInteger(1) {
	case entrySubnet:
		state := SubnetState{VNI: input.readVNI(), Version: fabric.Sequence(input.readInteger(8)), IsCurrent: input.readBool(), Network: NetworkID(input.readInteger(5))}
		if state.Network != 0 {
			state.Subnet, _ = input.readValue(KindSubnet).(*Subnet)
			input.require(state.Subnet != nil)
		}
		return state
	case entrySlot:
		return input.readSlot(0)
	case entryDatedSlot:
		readAt := fabric.Timestamp(input.readInteger(8))
		input.require(readAt > 0)
		return input.readSlot(readAt)
	case entrySlotDigests:
		var digests SlotDigests
		count := input.readInteger(2)
		for input.require(count <= MaxRackSlots/SlotsPerPage); count > 0 && !input.isInvalid; count-- {
			digests = append(digests, uint32(input.readInteger(4)))
		}
		return digests
	case entryPageRequest:
		return PageRequest{Page: int(input.readInteger(1))}
	case entryReportRequest:
		return ReportRequest{}
	case entryDefinition:
		definition, rest, err := DecodeDefinition(input.data)
		input.require(err == nil)
		input.data = rest
		return definition
	case entryDefinitionRequest:
		return DefinitionRequest{VNI: input.readVNI()}
	}
	input.require(false)
	return nil
}

func (input *reader) readSlot(readAt fabric.Timestamp) Slot {
	slot := Slot{Index: int(input.readInteger(2)), ReadAt: readAt}
	slot.Declaration, _ = input.readValue(KindDeclaration).(*Declaration)
	input.require(slot.Index < MaxRackSlots)
	return slot
}
