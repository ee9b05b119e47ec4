// Package rendezvous lets the hosts of one lab wait for each other and agree on a clock. Each host
// polls the first host with its own status, and gets the status of all in return. No message is a
// command, and each carries complete state, so loss and reordering cost only time.
package rendezvous

import (
	"encoding/binary"
	"time"

	"bilvane.example/evpn/api/fabric"
)

const protocolMagic = 0x45_56_52_01

// noHost is the value of a host index that names none.
const noHost = -1

// Digest identifies a scenario and a hosts file, on which all hosts must agree.
type Digest [16]byte

// hostStatus is a request.
type hostStatus struct {
	Magic  uint32
	Digest Digest
	Host   int32
	// Stage is the number of barriers that the host has reached.
	Stage uint32
	// StallCount counts the times that the host's reflectors stayed incomplete.
	StallCount uint32
	HasFailed  bool
	// IsReady means that the host can start the load, with a clock error of at most ClockError.
	IsReady    bool
	HasLeft    bool
	ClockError time.Duration
	SentAt     fabric.Instant
}

// groupStatus is a reply.
type groupStatus struct {
	Magic  uint32
	Digest Digest
	// Stage is the lowest stage of any host. SlowestHost is one of SlowHostCount hosts at it.
	Stage         uint32
	SlowestHost   int32
	SlowHostCount int32
	// FailedHost failed or became silent before the load.
	FailedHost int32
	StallCount uint32
	// Start is zero until every host is ready. Its At is on the first host's clock.
	Start Start
	// SentAt is that of the request, and RepliedAt is on the first host's clock.
	SentAt, RepliedAt fabric.Instant
}

// Start is the beginning of the load.
type Start struct {
	At        fabric.Instant   `json:"at"`
	WallClock fabric.Timestamp `json:"wall_clock"`
	// ClockError is the largest of any host.
	ClockError time.Duration `json:"clock_error"`
}

func encodeMessage[Message hostStatus | groupStatus](message *Message) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, message) // It fails only for a type of variable size.
	return data
}

func decodeMessage[Message hostStatus | groupStatus](data []byte) (message Message, isValid bool) {
	length, err := binary.Decode(data, binary.BigEndian, &message)
	return message, err == nil && length == len(data) && binary.BigEndian.Uint32(data) == protocolMagic
}
