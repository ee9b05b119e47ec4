package wire

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func visitDecodedParts[Part Message](t *testing.T, message Part, visit func(Part)) {
	t.Helper()
	for _, encoded := range splitMessages(t, testEncoder.Append(nil, message)) {
		decoded, err := decodeMessage(new(Decoder), encoded)
		part, isPart := decoded.(Part)
		if !isPart {
			t.Fatalf("%T was decoded as %T: %v", message, decoded, err)
		}
		visit(part)
	}
}

func TestLongSelectionIsSplit(t *testing.T) {
	expected := Keys{
		VNI: 7, MACs: makeList(2*maxKeyCount+1, func(index int) fabric.MAC { return fabric.MAC(index) }),
		IPs: makeList(maxKeyCount+1, func(index int) fabric.IP { return fabric.IPv4(index).ToIP() }),
	}
	var actual Keys
	visitDecodedParts(t, &Selection{Keys: expected}, func(part *Selection) {
		actual = Keys{part.VNI, append(actual.MACs, part.MACs...), append(actual.IPs, part.IPs...)}
	})
	if actual.VNI != expected.VNI || !slices.Equal(actual.MACs, expected.MACs) || !slices.Equal(actual.IPs, expected.IPs) {
		t.Errorf("decoded %d MACs and %d IPs, expected %d and %d", len(actual.MACs), len(actual.IPs), len(expected.MACs), len(expected.IPs))
	}
}

func TestPartsOfHostingRacksCoverEveryRack(t *testing.T) {
	for _, count := range []int{0, MaxListLength, 2*MaxListLength + 1} {
		var racks []fabric.RackID
		last := fabric.NoRack
		visitDecodedParts(t, &HostingRacks{VNI: 7, Racks: makeIDs[fabric.RackID](count)}, func(part *HostingRacks) {
			if part.After != last {
				t.Errorf("a part of %d racks begins after rack %d, expected %d", count, part.After, last)
			}
			racks, last = append(racks, part.Racks...), part.Last
		})
		if !slices.Equal(racks, makeIDs[fabric.RackID](count)) || last != fabric.MaxRackID {
			t.Errorf("decoded %d racks up to %d, expected %d up to %d", len(racks), last, count, fabric.MaxRackID)
		}
	}
}

func TestUnorderedHostingRacksAreSkipped(t *testing.T) {
	if decoded, err := decodeMessage(new(Decoder), testEncoder.Append(nil, &HostingRacks{VNI: 7, Racks: []fabric.RackID{2, 1}})); err == nil {
		t.Errorf("decoded %v, expected an error", decoded)
	}
}
