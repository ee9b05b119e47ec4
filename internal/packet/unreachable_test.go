package packet

import (
	"slices"
	"testing"
)

func TestPortUnreachableMatchesOnlyItsPortAndAWholeHeader(t *testing.T) {
	original := AppendUDP(nil, &UDP{SourcePort: 9, DestinationPort: 9})[EthernetHeaderSize:][:ipv4HeaderSize+udpHeaderSize]
	// An ICMP header has the size of a UDP header.
	frame := AppendUDP(nil, &UDP{Payload: original})
	frame[EthernetHeaderSize+9] = protocolICMP
	copy(frame[EthernetHeaderSize+ipv4HeaderSize:], []byte{3, 3})
	actual := []bool{IsPortUnreachable(frame, 9), IsPortUnreachable(frame, 53), IsPortUnreachable(frame[:len(frame)-1], 9)}
	if expected := []bool{true, false, false}; !slices.Equal(actual, expected) {
		t.Errorf("port 9, port 53 and a truncated frame give %v, expected %v", actual, expected)
	}
}
