package packet

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func newDatagram(destination fabric.MAC, payloadSize int, fragmentField uint16) []byte {
	frame := AppendUDP(nil, &UDP{SourceMAC: firstMAC, DestinationMAC: destination, SourceIP: 1, DestinationIP: 2})
	for index := range payloadSize {
		frame = append(frame, byte(index%251))
	}
	binary.BigEndian.PutUint16(frame[EthernetHeaderSize+6:], fragmentField)
	(&tcpLayout{ip: EthernetHeaderSize, tcp: EthernetHeaderSize + ipv4HeaderSize}).setIPLength(frame)
	return frame
}

func TestReassembledMulticastIsFragmentedAgain(t *testing.T) {
	const mtu, payloadOffset = 1390, EthernetHeaderSize + ipv4HeaderSize
	original := newDatagram(fabric.BroadcastMAC, 4000, 0)
	var payload []byte
	frameCount := SplitReassembled(slices.Clone(original), mtu, func(fragment []byte) {
		header, expected := fragment[EthernetHeaderSize:payloadOffset], uint16(len(payload)/fragmentUnit)
		if payload = append(payload, fragment[payloadOffset:]...); len(payload) < len(original)-payloadOffset {
			expected |= ipv4MoreFragments
		}
		if size := int(binary.BigEndian.Uint16(header[2:])); size > mtu || size != len(fragment)-EthernetHeaderSize || binary.BigEndian.Uint16(header[6:]) != expected || computeChecksum(0, header) != 0 {
			t.Errorf("a fragment of %d bytes has the header %x, expected the fragment field %#x", len(fragment), header, expected)
		}
	})
	if frameCount != 3 || !bytes.Equal(payload, original[payloadOffset:]) {
		t.Errorf("%d fragments have %d bytes, expected 3 with the original payload", frameCount, len(payload))
	}
}

func TestOtherOversizeFramesStayWhole(t *testing.T) {
	for name, frame := range map[string][]byte{
		"unicast":  newDatagram(secondMAC, 4000, 0),
		"DF":       newDatagram(fabric.BroadcastMAC, 4000, ipv4DontFragment),
		"fragment": newDatagram(fabric.BroadcastMAC, 4000, ipv4MoreFragments),
	} {
		if frameCount := SplitReassembled(frame, 1390, func([]byte) {}); frameCount != 1 {
			t.Errorf("%s: got %d frames, expected 1", name, frameCount)
		}
	}
}

func FuzzSplitReassembled(f *testing.F) {
	f.Add(newDatagram(fabric.BroadcastMAC, 300, 0), uint8(68))
	f.Fuzz(func(t *testing.T, frame []byte, mtu uint8) {
		callCount := 0
		if frameCount := SplitReassembled(slices.Clone(frame), int(mtu), func([]byte) { callCount++ }); frameCount != callCount || frameCount == 0 {
			t.Errorf("returned %d after %d calls", frameCount, callCount)
		}
	})
}
