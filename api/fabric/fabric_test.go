package fabric

import (
	"encoding/hex"
	"testing"
)

func TestElectionMatchesReferenceVectors(t *testing.T) {
	for _, vector := range []struct {
		vni     VNI
		esi     string
		digest  ElectionDigest
		weights map[RouterID]uint32
	}{
		{100, "00112233445566778899", 0x7995f7c3, map[RouterID]uint32{0x0a000001: 1921807930, 0x0a000002: 327785161}},
		{10001, "03020000000001000007", 0x317331f8, map[RouterID]uint32{0x0a000001: 370515775, 0x0a000003: 695391569}},
		{MaxVNI, "00000000000000000001", 0x37702738, map[RouterID]uint32{0xc0000204: 1827669226}},
	} {
		octets, err := hex.DecodeString(vector.esi)
		if err != nil {
			t.Fatal(err)
		}
		digest := ComputeElectionDigest(vector.vni, ESI(octets))
		if digest != vector.digest {
			t.Errorf("digest of VNI %d = %#x, expected %#x", vector.vni, digest, vector.digest)
		}
		for candidate, expected := range vector.weights {
			if weight := digest.ComputeWeight(candidate); weight != expected {
				t.Errorf("weight of %v in VNI %d = %d, expected %d", candidate, vector.vni, weight, expected)
			}
		}
	}
	if digest := ElectionDigest(0x7995f7c3); !digest.Prefers(0x0a000001, 0x8a000001) || digest.Prefers(0x8a000001, 0x0a000001) {
		t.Error("equal weights must go to the lower address")
	}
}

func TestParseMAC(t *testing.T) {
	for _, text := range []string{"02:0a:00:bc:0d:01", "02-0A-00-BC-0D-01", "020a.00bc.0d01", "020A00BC0D01", " 2:a:0:bc:d:1\r", "020a00-bc0d01"} {
		if mac, err := ParseMAC(text); err != nil || mac.String() != "02:0a:00:bc:0d:01" {
			t.Errorf("ParseMAC(%q) = %v, %v", text, mac, err)
		}
	}
	for _, text := range []string{"", "02:0a:00:bc:0d", "02:0a:00:bc:0d:01:02", "10.0.0.1", "02:0a:00:bc:0d:0g", "020:a:00:bc:0d:01"} {
		if mac, err := ParseMAC(text); err == nil {
			t.Errorf("ParseMAC(%q) = %v, expected an error", text, mac)
		}
	}
}

func TestESIRoundTrip(t *testing.T) {
	for _, rack := range []RackID{1, 0x010203, MaxRackID} {
		if actual := rack.ESI().RackID(); actual != rack {
			t.Errorf("rack %d became %d", rack, actual)
		}
	}
	if rack := (ESI{3, 2, 0, 0, 0, 0, 1, 0, 0, 7}).RackID(); rack != NoRack {
		t.Errorf("third-party ESI became rack %d", rack)
	}
}

func FuzzParseMAC(f *testing.F) {
	f.Add("020a.00bc.0d01")
	f.Fuzz(func(t *testing.T, text string) {
		if mac, err := ParseMAC(text); err == nil {
			if again, err := ParseMAC(mac.String()); err != nil || again != mac {
				t.Fatalf("%q parsed as %v, which parses as %v, %v", text, mac, again, err)
			}
		}
	})
}
