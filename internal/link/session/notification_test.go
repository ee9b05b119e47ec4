package session

import (
	"bytes"
	"testing"

	"bilvane.example/evpn/internal/codec/bgp"
)

func TestNotificationData(t *testing.T) {
	own := newEndpoint(Config{RouterID: 2}).session.config.Capability.Encode()
	fabricCapability := append([]byte{own.Code, byte(len(own.Value))}, own.Value...)
	for name, testCase := range map[string]struct{ input, expected []byte }{
		"EVPN family":        {encodeOpen(func(open *bgp.Open) { open.Families = nil }), []byte{1, 4, 0, 25, 0, 70}},
		"4-octet AS":         {encodeOpen(func(open *bgp.Open) { open.HasFourOctetAS = false }), []byte{65, 4, 0, 0, 0xfd, 0xe8}},
		"extended messages":  {encodeOpen(func(open *bgp.Open) { open.HasExtendedMessage = false }), []byte{6, 0}},
		"fabric capability":  {encodeOpen(func(open *bgp.Open) { open.Unknown = nil }), fabricCapability},
		"fabric version":     {encodeOpen(func(open *bgp.Open) { open.Unknown[0].Value[4] = 77 }), fabricCapability},
		"two capabilities":   {encodeOpen(func(open *bgp.Open) { open.Families, open.HasFourOctetAS = nil, false }), []byte{1, 4, 0, 25, 0, 70, 65, 4, 0, 0, 0xfd, 0xe8}},
		"unexpected message": {bgp.AppendKeepalive(nil), []byte{byte(bgp.TypeKeepalive)}},
	} {
		end := newEndpoint(Config{RouterID: 2, IsPassive: true})
		if err := end.session.Receive(start, testCase.input, end); err == nil {
			t.Fatalf("%s: the input is accepted", name)
		}
		if actual := bgp.ParseNotification(end.output[bgp.HeaderLength:]).Data; !bytes.Equal(actual, testCase.expected) {
			t.Errorf("%s: the data is %x, expected %x", name, actual, testCase.expected)
		}
	}
}
