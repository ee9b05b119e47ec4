package packet

import (
	"encoding/binary"
	"time"

	"bilvane.example/evpn/internal/core/fabric"
)

// MaxSilenceInterval is the longest time between a switch's requests for one Silence.
const MaxSilenceInterval = time.Minute

// silenceSize is an entry prefix with the duration as its sequence, and 2 bytes of padding.
const silenceSize = entryPrefixSize + 2

// Location is where the table of a switch has an address, relative to the rack that it asks.
type Location uint8

// The values of Location. LocationAbsent includes a tombstone.
const (
	LocationUnstated Location = iota
	LocationHere
	LocationAbsent
	LocationElsewhere

	// locationShift is the position of Silence.Location in the entry's flags, and deniedFlag is Silence.IsDenied.
	locationShift, deniedFlag = 1, 0x08
	// absentFlag is Silence.IsAbsent.
	absentFlag = 0x10
)

// Silence is a rack's statement about one MAC. A request has Key, Location and IsDenied, and with LocationElsewhere the age
// of the other rack's claim as its Duration.
type Silence struct {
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
	// StayEnd is zero, or a fabric time that follows the claims of an unmanaged VM's stay and precedes its next stay. It
	// travels as the payload, which a switch of 0.3 ignores, and a rack process of 0.3 omits.
	StayEnd fabric.Timestamp
}

func appendSilence(buffer []byte, silence *Silence) []byte {
	buffer = binary.BigEndian.AppendUint16(appendEntryPrefix(buffer, silence.Key, fabric.Sequence(silence.Duration), silence.IsConfirmed), 0)
	buffer[len(buffer)-silenceSize] |= byte(silence.Location)<<locationShift | selectFlag(silence.IsDenied, deniedFlag) | selectFlag(silence.IsAbsent, absentFlag)
	if silence.StayEnd > 0 {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(silence.StayEnd))
	}
	return buffer
}

func decodeSilence(fields, payload []byte, silence *Silence) (isValid bool) {
	key, duration, isConfirmed := decodeEntryPrefix(fields)
	*silence = Silence{Key: key, Duration: time.Duration(duration), IsConfirmed: isConfirmed, Location: Location(fields[0]>>locationShift) & LocationElsewhere}
	silence.IsDenied, silence.IsAbsent = fields[0]&deniedFlag != 0, fields[0]&absentFlag != 0
	if len(payload) >= 8 {
		silence.StayEnd = fabric.Timestamp(binary.BigEndian.Uint64(payload))
	}
	// A rack's own MAC ages too.
	return key.VNI != 0 && duration <= fabric.MaxSequence && silence.StayEnd >= 0
}
