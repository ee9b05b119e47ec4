package bfd

import (
	"errors"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"bilvane.example/evpn/api/fabric"
)

var samplePacket = Packet{
	State: Up, Diagnostic: ConcatenatedPathDown, IsPoll: true, DetectMultiplier: 3,
	MyDiscriminator: 0x01020304, YourDiscriminator: 9, DesiredMinTX: 50 * time.Millisecond, RequiredMinRX: time.Second,
}

func TestAppendMatchesGopacket(t *testing.T) {
	var actual layers.BFD
	if err := actual.DecodeFromBytes(Append(nil, &samplePacket), gopacket.NilDecodeFeedback); err != nil {
		t.Fatal(err)
	}
	if actual.Version != 1 || actual.State != layers.BFDStateUp || actual.Diagnostic != layers.BFDDiagnosticConcatPathDown ||
		!actual.Poll || actual.Final || actual.DetectMultiplier != 3 || actual.MyDiscriminator != 0x01020304 ||
		actual.YourDiscriminator != 9 || actual.DesiredMinTxInterval != 50_000 || actual.RequiredMinRxInterval != 1_000_000 {
		t.Errorf("gopacket decoded %+v, expected %+v", actual, samplePacket)
	}
}

func TestDecodeDiscardsInvalidPackets(t *testing.T) {
	for name, test := range map[string]struct {
		offset   int
		bytes    []byte
		expected error
	}{
		"version 2":               {0, []byte{0x40}, ErrVersion},
		"multipoint":              {1, []byte{0xc1}, ErrFlags},
		"authentication":          {1, []byte{0xc4}, ErrFlags},
		"zero multiplier":         {2, []byte{0}, ErrMultiplier},
		"short length":            {3, []byte{23}, ErrLength},
		"length beyond datagram":  {3, []byte{25}, ErrLength},
		"zero my discriminator":   {4, make([]byte, 4), ErrDiscriminator},
		"zero your discriminator": {8, make([]byte, 4), ErrDiscriminator},
	} {
		payload := Append(nil, &samplePacket)
		copy(payload[test.offset:], test.bytes)
		if err := Decode(payload, &Packet{}); !errors.Is(err, test.expected) {
			t.Errorf("%s: got %v, expected %v", name, err, test.expected)
		}
	}
}

func TestLinkDiscriminatorsNameTheRack(t *testing.T) {
	const rack = fabric.MaxRackID
	first, last := MakeRackDiscriminator(rack, 0), MakeRackDiscriminator(rack, fabric.MaxLinksPerRack-1)
	if first == last || first.GetRack() != rack || last.GetRack() != rack || MakeSwitchDiscriminator(rack, 255).GetRack() != rack {
		t.Errorf("discriminators %#x and %#x must differ and name rack %#x", first, last, rack)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Append(nil, &samplePacket))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var first, second Packet
		if Decode(payload, &first) != nil {
			return
		}
		if err := Decode(Append(nil, &first), &second); err != nil || first != second {
			t.Fatalf("round trip of %+v gave %+v, %v", first, second, err)
		}
		session := NewSession(9, interval)
		session.Receive(start, &first)
		if err := Decode(session.AppendPacket(start, nil), &second); err != nil || session.GetDeadline() <= start {
			t.Fatalf("after %+v: error %v, deadline %d", first, err, session.GetDeadline())
		}
	})
}
