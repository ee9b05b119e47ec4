package packet

import (
	"encoding/binary"
	"time"

	"bilvane.example/evpn/internal/fabric"
)

// MaxSilenceInterval is the longest time between a switch's requests for one Silence.
const MaxSilenceInterval = time.Minute

// silenceSize is an entry prefix with the duration as its sequence, and 2 bytes of padding.
const silenceSize = entryPrefixSize + 2

// Silence is a rack's statement about one MAC. In a request only Key is set.
type Silence struct {
	fabric.Key
	// Duration is a lower bound of the time since the VM left or last sent a frame, or zero for a VM that answers.
	Duration time.Duration
	// IsConfirmed is false for a guest that has not just missed a probe, and may only be idle.
	IsConfirmed bool
}

func appendSilence(buffer []byte, silence *Silence) []byte {
	return binary.BigEndian.AppendUint16(appendEntryPrefix(buffer, silence.Key, fabric.Sequence(silence.Duration), silence.IsConfirmed), 0)
}

func decodeSilence(fields []byte, silence *Silence) (isValid bool) {
	key, duration, isConfirmed := decodeEntryPrefix(fields)
	*silence = Silence{Key: key, Duration: time.Duration(duration), IsConfirmed: isConfirmed}
	// A rack's own MAC ages too.
	return key.VNI != 0 && duration <= fabric.MaxSequence
}
