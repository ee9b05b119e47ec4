package packet

import (
	"bytes"
	"testing"
)

func FuzzDecodeVXLAN(f *testing.F) {
	f.Add(AppendVXLAN(nil, 0xabcdef, AppendRARP(nil, 1)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		vni, frame, err := DecodeVXLAN(payload)
		if err != nil {
			return
		}
		expected := append([]byte{vxlanHasVNI, 0, 0, 0, payload[4], payload[5], payload[6], 0}, payload[vxlanHeaderSize:]...)
		if encoded := AppendVXLAN(nil, vni, frame); vni == 0 || len(frame) < EthernetHeaderSize || !bytes.Equal(encoded, expected) {
			t.Fatalf("%x has VNI %d and encodes as %x", payload, vni, encoded)
		}
	})
}
