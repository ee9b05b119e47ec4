package operator

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

func TestTracedFrameHasGivenIPs(t *testing.T) {
	f, datagrams := &Fabric{Timeouts: Timeouts{Timeout: time.Minute}}, make(chan []byte, 1)
	ingress := f.addTableNode(t, "leaf-1", api.RoleSwitch, []fabric.Binding{
		newBinding(t, "10.0.0.11", firstVM, 1), newBinding(t, "fd00::1", firstVM, 1), newBinding(t, "fe80::1", firstVM, 1),
		newBinding(t, "10.0.0.22", secondVM, 1), newBinding(t, "fd00::2", secondVM, 1), newBinding(t, "fe80::2", secondVM, 1),
	}, func(datagram []byte) { datagrams <- datagram })
	for _, test := range []struct{ source, destination, expectedSource, expectedDestination string }{
		{firstVM.MAC.String(), secondVM.MAC.String(), "10.0.0.1", "10.0.0.2"},
		{"10.0.0.1", "10.0.0.22", "10.0.0.1", "10.0.0.22"},
		{"10.0.0.11", "10.0.0.2", "10.0.0.11", "10.0.0.2"},
		{"10.0.0.11", "", "10.0.0.11", "255.255.255.255"},
		{"fd00::1", "fd00::2", "fd00::1", "fd00::2"},
		{firstVM.MAC.String(), "fe80::2", "fe80::1", "fe80::2"},
		{"fd00::1", secondVM.MAC.String(), "fd00::1", "fd00::2"},
		{"fd00::1", "", "fd00::1", "ff02::1"},
	} {
		flow := Flow{Source: test.source, Destination: test.destination, SourcePort: 0x0102, DestinationPort: 0x0304, Ingress: ingress}
		if _, err := f.TraceFlow(t.Context(), flow); err != nil || len(datagrams) == 0 {
			t.Fatalf("%+v: no datagram is traced: %v", test, err)
		}
		// In both IP versions the ports follow the addresses.
		expected := slices.Concat(parseIP(t, test.expectedSource).Addr().AsSlice(), parseIP(t, test.expectedDestination).Addr().AsSlice(), []byte{1, 2, 3, 4})
		if datagram := <-datagrams; !bytes.Contains(datagram, expected) {
			t.Errorf("%+v: datagram %x lacks %x", test, datagram, expected)
		}
	}
	_, err := f.TraceFlow(t.Context(), Flow{Source: "10.0.0.1", Destination: "fd00::2", Ingress: ingress})
	if err == nil || !strings.Contains(err.Error(), "different IP versions") {
		t.Errorf("TraceFlow from IPv4 to IPv6 = %v, expected an error about the IP versions", err)
	}
}
