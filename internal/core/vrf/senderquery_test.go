package vrf

import (
	"bytes"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func FuzzDecodeSenderQuery(f *testing.F) {
	seed := SenderQuery{VM: fabric.Key{VNI: 7, MAC: 0x020000000001}, Network: 1<<40 - 1, IsAnswer: true}
	if decoded, err := DecodeSenderQuery(seed.Encode()); err != nil || decoded != seed {
		f.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, seed)
	}
	f.Add(seed.Encode())
	f.Add(seed.Encode()[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		if query, err := DecodeSenderQuery(body); err == nil && !bytes.Equal(query.Encode(), body) {
			t.Errorf("%x decodes to %+v, which encodes to %x", body, query, query.Encode())
		}
	})
}
