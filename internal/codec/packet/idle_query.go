package packet

import (
	"encoding/binary"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// MaxIdleInterval is the longest time between a switch's requests for one IdleQuery.
const MaxIdleInterval = time.Minute

// idleQuerySize is an entry prefix with the duration as its sequence, and 2 bytes of padding.
const idleQuerySize = entryPrefixSize + 2

// Location is where the table of a switch has an address, relative to the rack that it asks.
type Location uint8

// The values of Location. LocationAbsent includes a tombstone.
const (
	LocationUnstated Location = iota
	LocationHere
	LocationAbsent
	LocationElsewhere

	// locationShift is the position of IdleQuery.Location in the entry's flags, and deniedFlag is IdleQuery.IsDenied.
	locationShift, deniedFlag = 1, 0x08
	// absentFlag is IdleQuery.IsAbsent.
	absentFlag = 0x10
)

// IdleQuery is a rack's statement about one MAC. A request has Key, Location and IsDenied, and with LocationElsewhere the age
// of the other rack's claim as its Duration.
type IdleQuery struct {
	fabric.Key
	// Duration is a lower bound of the time since the VM left or last sent a frame, or zero for a VM that answers.
	Duration time.Duration
	// IsConfirmed is false for a guest that has not just missed a probe, and may only be idle.
	IsConfirmed bool
	Location    Location
	// IsDenied means that the segments of the link exclude the VNI.
	IsDenied bool
	// IsAbsent means that the rack has no VM with Key that could answer a probe.
	IsAbsent bool
	// LocationEpochEnd is zero, or a fabric time that follows the claims of an unmanaged VM's location epoch and precedes its next location epoch. It
	// travels as the payload, which a switch of 0.3 ignores, and a rack process of 0.3 omits.
	LocationEpochEnd fabric.Timestamp
}

func appendIdleQuery(buffer []byte, idleTime *IdleQuery) []byte {
	buffer = binary.BigEndian.AppendUint16(appendEntryPrefix(buffer, idleTime.Key, fabric.Sequence(idleTime.Duration), idleTime.IsConfirmed), 0)
	buffer[len(buffer)-idleQuerySize] |= byte(idleTime.Location)<<locationShift | selectFlag(idleTime.IsDenied, deniedFlag) | selectFlag(idleTime.IsAbsent, absentFlag)
	if idleTime.LocationEpochEnd > 0 {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(idleTime.LocationEpochEnd))
	}
	return buffer
}

func decodeIdleQuery(fields, payload []byte, idleTime *IdleQuery) (isValid bool) {
	key, duration, isConfirmed := decodeEntryPrefix(fields)
	*idleTime = IdleQuery{Key: key, Duration: time.Duration(duration), IsConfirmed: isConfirmed, Location: Location(fields[0]>>locationShift) & LocationElsewhere}
	idleTime.IsDenied, idleTime.IsAbsent = fields[0]&deniedFlag != 0, fields[0]&absentFlag != 0
	if len(payload) >= 8 {
		idleTime.LocationEpochEnd = fabric.Timestamp(binary.BigEndian.Uint64(payload))
	}
	// A rack's own MAC ages too.
	return key.VNI != 0 && duration <= fabric.MaxSequence && idleTime.LocationEpochEnd >= 0
}
