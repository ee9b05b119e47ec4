package gateway

import (
	"net/netip"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

func TestOnlyUnicastIPv4IsImportedAsHostIP(t *testing.T) {
	for ip, expected := range map[string]fabric.IPv4{"1.2.3.4": 0x01020304, "224.0.0.1": 0, "255.255.255.255": 0, "127.0.0.1": 0, "::ffff:1.2.3.4": 0} {
		f, route := newConnectedFixture(t, 1), newMACRoute(highVTEP, testKey, fabric.ESI{}, bgp.NewMobility(0))
		route.IP = netip.MustParseAddr(ip)
		f.advertiseRoutes(route)
		f.runFor(time.Second)
		if record := f.getRecord(testKey); record.Location() == fabric.NoRack || record.IP != expected {
			t.Errorf("a route with %s gave the record %+v, expected a live one with the IP %v", ip, record, expected)
		}
	}
}
