package wire

import (
	"encoding/binary"

	"bilvane.example/evpn/api/fabric"
)

const (
	subtypeLookupPolicy subtype = iota + 50
	subtypeSelection
	subtypeLookup
	subtypeLookupComplete
	subtypeHostingRacks
)

// maxKeyCount is the number of MACs, and of IPs, in one encoded message.
const maxKeyCount = 2048

// LookupPolicy tells a reflector which requests of the session get a partial answer. Without it none does.
type LookupPolicy struct {
	// Threshold is the number of records above which a join gets a partial answer.
	Threshold uint32
	// IsOnDemand applies Threshold to every request, and not only to joins.
	IsOnDemand bool
}

// Keys names addresses and IPs of one tenant segment. A long list is encoded as several messages.
type Keys struct {
	VNI  fabric.VNI
	MACs []fabric.MAC
	IPs  []fabric.IP
}

// Selection qualifies the next Subscribe for its tenant segment. That gets a partial answer, with the records of Keys.
type Selection struct {
	Keys
	// IsFill asks for the whole table instead, at a limited rate, which is higher with IsUrgent. A starting switch sets that, because its
	// links have the lowest rank until its fills end.
	IsFill, IsUrgent bool
}

// Lookup asks for the current records of Keys. They are sent as changes, followed by a LookupComplete.
type Lookup struct{ Keys }

// LookupComplete ends the answer to the Lookup with the same Keys. A key without a record is absent.
type LookupComplete struct{ Keys }

// HostingRacks begins a partial answer. It lists, in ascending order, each rack that has a live address in the tenant segment.
type HostingRacks struct {
	VNI fabric.VNI
	// IsVacated means that the message is part of no answer, and lists racks that have lost their last address.
	IsVacated bool
	// After and Last bound the racks that the message describes: above After, and up to Last. The encoder sets them.
	After, Last fabric.RackID
	Racks       []fabric.RackID
}

func (*LookupPolicy) isMessage()   {}
func (*Selection) isMessage()      {}
func (*Lookup) isMessage()         {}
func (*LookupComplete) isMessage() {}
func (*HostingRacks) isMessage()   {}

// putLookupMessage reports whether message is a type of this file.
func (output writer) putLookupMessage(message Message) (_ writer, isEncoded bool) {
	switch message := message.(type) {
	case *LookupPolicy:
		return output.begin(subtypeLookupPolicy).putInteger(uint64(message.Threshold), 4).putBool(message.IsOnDemand).end(), true
	case *Selection:
		return output.putKeys(subtypeSelection, message.Keys, message.IsFill, message.IsUrgent), true
	case *Lookup:
		return output.putKeys(subtypeLookup, message.Keys), true
	case *LookupComplete:
		return output.putKeys(subtypeLookupComplete, message.Keys), true
	case *HostingRacks:
		return output.putHostingRacks(message), true
	}
	return output, false
}

func (output writer) putKeys(kind subtype, keys Keys, flags ...bool) writer {
	for isFirst := true; isFirst || len(keys.MACs)+len(keys.IPs) > 0; isFirst = false {
		macCount, ipCount := min(len(keys.MACs), maxKeyCount), min(len(keys.IPs), maxKeyCount)
		output = output.begin(kind).putInteger(uint64(keys.VNI), 3).putInteger(uint64(macCount), 2)
		for _, mac := range keys.MACs[:macCount] {
			output = output.putInteger(uint64(mac), 6)
		}
		output = output.putInteger(uint64(ipCount), 2)
		for _, ip := range keys.IPs[:ipCount] {
			output.buffer = append(output.buffer, ip[:]...)
		}
		for _, flag := range flags {
			output = output.putBool(flag)
		}
		output, keys.MACs, keys.IPs = output.end(), keys.MACs[macCount:], keys.IPs[ipCount:]
	}
	return output
}

func (output writer) putHostingRacks(message *HostingRacks) writer {
	racks := message.Racks
	for after := fabric.NoRack; after < fabric.MaxRackID; {
		last := fabric.MaxRackID
		if len(racks) > MaxListLength {
			last = racks[MaxListLength-1]
		}
		output = output.begin(subtypeHostingRacks).putInteger(uint64(message.VNI), 3).putBool(message.IsVacated).putInteger(uint64(after), 4).putInteger(uint64(last), 4)
		output, racks = putList(output, racks, MaxListLength)
		output, after = output.end(), last
	}
	return output
}

// lookupStorage is the part of controlStorage for the types of this file.
type lookupStorage struct {
	lookupPolicy   LookupPolicy
	selection      Selection
	lookup         Lookup
	lookupComplete LookupComplete
	hostingRacks   HostingRacks
}

// readLookupMessage returns nil unless kind is a type of this file.
func (storage *lookupStorage) readLookupMessage(input *reader, kind subtype) Message {
	switch kind {
	case subtypeLookupPolicy:
		storage.lookupPolicy = LookupPolicy{Threshold: uint32(input.readInteger(4)), IsOnDemand: input.readBool()}
		return &storage.lookupPolicy
	case subtypeSelection:
		input.readKeys(&storage.selection.Keys)
		storage.selection.IsFill, storage.selection.IsUrgent = input.readBool(), input.readBool()
		return &storage.selection
	case subtypeLookup:
		input.readKeys(&storage.lookup.Keys)
		return &storage.lookup
	case subtypeLookupComplete:
		input.readKeys(&storage.lookupComplete.Keys)
		return &storage.lookupComplete
	case subtypeHostingRacks:
		input.readHostingRacks(&storage.hostingRacks)
		return &storage.hostingRacks
	}
	return nil
}

func (input *reader) readKeys(keys *Keys) {
	keys.VNI, keys.MACs, keys.IPs = fabric.VNI(input.readInteger(3)), keys.MACs[:0], keys.IPs[:0]
	for count := input.readInteger(2); count > 0 && !input.isInvalid; count-- {
		keys.MACs = append(keys.MACs, fabric.MAC(input.readInteger(6)))
	}
	for count := input.readInteger(2); count > 0 && !input.isInvalid; count-- {
		var ip fabric.IP
		binary.BigEndian.PutUint64(ip[:], input.readInteger(8))
		binary.BigEndian.PutUint64(ip[8:], input.readInteger(8))
		keys.IPs = append(keys.IPs, ip)
	}
	input.require(isValidVNI(keys.VNI) && len(keys.MACs) <= maxKeyCount && len(keys.IPs) <= maxKeyCount)
}

func (input *reader) readHostingRacks(message *HostingRacks) {
	message.VNI, message.IsVacated = fabric.VNI(input.readInteger(3)), input.readBool()
	message.After, message.Last = fabric.RackID(input.readInteger(4)), fabric.RackID(input.readInteger(4))
	previous := message.After
	message.Racks = readList(input, message.Racks, func(rack fabric.RackID) bool {
		isAscending := rack > previous && rack <= message.Last
		previous = rack
		return isAscending
	})
	input.require(isValidVNI(message.VNI) && message.After < message.Last && isValidRack(message.Last))
}
