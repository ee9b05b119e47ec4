package main

import (
	"bytes"
	"fmt"
	"math/rand"
	"syscall"
	"time"
)

// The first byte of a sealed datagram or a handshake is in this range (docs/protocol/sealing.md).
const firstSealedType, lastSealedType = 0xa8, 0xad

const replayProbability, maxCleartextCount = 0.05, 100

var bgpMarker = bytes.Repeat([]byte{0xff}, 16)

// Cleartext is an underlay packet of a sealed fabric that has a guest's payload, a BGP marker, or an unsealed datagram.
type Cleartext struct {
	At       time.Duration
	From, To int
	Prefix   string
}

// inspectSealedPacket records packet if it is not encrypted, and schedules the replay of some datagrams.
// A datagram that the underlay drops is not replayed, because its replay would be its first arrival.
func (run *harness) inspectSealedPacket(from, to int, packet []byte, isDropped bool) {
	isUDP := packet[9] == syscall.IPPROTO_UDP && len(packet) > 28
	isCleartext := bytes.Contains(packet, []byte(frameMarker)) || bytes.Contains(packet, bgpMarker) || isUDP && (packet[28] < firstSealedType || packet[28] > lastSealedType)
	run.sealedPacketCount.Add(1)
	if isCleartext && run.cleartextCount.Add(1) <= maxCleartextCount {
		appendLocked(run, &run.record.Cleartexts, Cleartext{getElapsed(), from, to, fmt.Sprintf("%x", packet[:min(len(packet), 64)])})
	}
	if !isUDP || isDropped || rand.Float64() > replayProbability {
		return
	}
	data := bytes.Clone(packet)
	delays := []time.Duration{time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second, 7 * time.Second}
	time.AfterFunc(run.record.Options.SiteRoundTrip/2+delays[rand.Intn(len(delays))], func() {
		// A replay does not cross an impaired path, so reachability still follows from the faults.
		if delay, jitter, loss := run.getImpairment(from, to, data); loss == 0 && jitter == 0 && delay <= run.record.Options.SiteRoundTrip/2 {
			run.replayCount.Add(1)
			requireValue(run.devices[to].Write(data))
		}
	})
}
