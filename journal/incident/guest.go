//go:build ignore

// Command guest runs in a real guest. It sends numbered UDP datagrams to each peer and to the broadcast
// address, and prints one line per duplicate or gap in what it receives, and its totals every 10 s.
//
//	guest OWN_IP BROADCAST_IP PEER_IP...
package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"net"
	"net/netip"
	"os"
	"time"
)

const (
	port     = 7000
	interval = 20 * time.Millisecond
)

type flowKey struct {
	source netip.Addr
	kind   byte
}

type flow struct {
	highest    uint64
	seen       map[uint64]bool
	receivedAt time.Time
}

func sendDatagrams(socket *net.UDPConn, destinations []string) {
	var sequence uint64
	for range time.Tick(interval) {
		sequence++
		for index, destination := range destinations {
			kind := byte('u')
			if index == 0 {
				kind = 'b'
			}
			// A failed send shows as a gap at the receiver.
			_, _ = socket.WriteToUDPAddrPort(binary.BigEndian.AppendUint64([]byte{kind}, sequence), netip.AddrPortFrom(netip.MustParseAddr(destination), port))
		}
	}
}

func main() {
	self := netip.MustParseAddr(os.Args[1])
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{Port: port})
	if err != nil {
		log.Fatal(err)
	}
	go sendDatagrams(socket, os.Args[2:])
	flows, counts, reportedAt := map[flowKey]*flow{}, map[byte]int{}, time.Now()
	for buffer := make([]byte, 64); ; {
		_, from, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			log.Fatal(err)
		}
		key, sequence, now := flowKey{from.Addr(), buffer[0]}, binary.BigEndian.Uint64(buffer[1:]), time.Now()
		if key.source == self {
			continue
		}
		state := flows[key]
		if state == nil {
			state = &flow{highest: sequence - 1, seen: map[uint64]bool{}}
			flows[key] = state
		}
		switch prefix := fmt.Sprintf("%d %v %v %c", now.UnixMilli(), key.source, self, key.kind); {
		case state.seen[sequence]:
			fmt.Println("duplicate", prefix)
		case sequence < state.highest:
			fmt.Println("reordered", prefix)
		case sequence > state.highest+1:
			fmt.Println("gap", prefix, sequence-state.highest-1, now.Sub(state.receivedAt).Milliseconds())
		}
		state.highest, state.seen[sequence], state.receivedAt = max(state.highest, sequence), true, now
		if counts[key.kind]++; now.Sub(reportedAt) >= 10*time.Second {
			liveCount := 0
			for _, other := range flows {
				if now.Sub(other.receivedAt) < time.Second {
					liveCount++
				}
			}
			reportedAt = now
			fmt.Println("total", now.UnixMilli(), self, counts['u'], counts['b'], liveCount)
		}
	}
}
