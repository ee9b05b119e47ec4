package irb

import (
	"net/netip"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
)

// reassignSubnet moves vni from red to network, with the gateway 10.0.9.1/24.
func (f *fixture) reassignSubnet(vni fabric.VNI, network vrf.NetworkID) {
	f.writeRecord(vrf.GetSubnetKey(red, vni), nil)
	f.writeRecord(vrf.GetSubnetKey(network, vni), &vrf.Subnet{Gateways: []netip.Prefix{netip.MustParsePrefix("10.0.9.1/24")}})
}

func TestHeldFrameKeepsTheNetworkOfItsArrival(t *testing.T) {
	for name, isHostFound := range map[string]bool{"the host appears": true, "the search expires": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.writeHost(getSubnetVNI(blue, 1), hostMAC, remoteRack, "10.0.1.5")
			if f.routePacket(red, "10.0.1.5"); f.CountHeld() != 1 {
				t.Fatalf("CountHeld() = %d, expected 1", f.CountHeld())
			}
			if f.reassignSubnet(getSubnetVNI(red, 0), blue); isHostFound {
				f.writeHost(getSubnetVNI(red, 1), hostMAC, remoteRack, "10.0.1.5")
			}
			f.runFor(searchTimeout + time.Second)
			if f.Counters.Routed != 0 || f.Drops[node.DropWrongNetwork] != 1 {
				t.Errorf("%d frames were routed, with the drops %v, expected only one drop for the wrong network", f.Counters.Routed, f.Drops)
			}
		})
	}
}

func TestSearchEndsWhenItsSubnetLeavesTheNetwork(t *testing.T) {
	f := newFixture(t, 1)
	f.routePacket(red, "10.0.1.5")
	f.reassignSubnet(getSubnetVNI(red, 1), blue)
	if f.runFor(searchInterval); f.Counters.HostSearches != 0 || f.CountHeld() != 0 {
		t.Errorf("the switch sent %d probes for an IP of red into a subnet of blue, and holds %d frames", f.Counters.HostSearches, f.CountHeld())
	}
}

func TestEachNetworkHasItsOwnLimitOfErrors(t *testing.T) {
	f := newFixture(t, 1)
	for network := vrf.NetworkID(1); network <= 256; network++ {
		q := &request{origin: origin{vni: getSubnetVNI(red, 0), rack: localRack}, network: network, frame: encodeUDP("10.0.0.5", "10.0.0.1", 0)}
		for range 2 * errorBurst {
			f.answerPacket(f.now, q)
		}
		if count := len(f.output.datagrams); count != errorBurst {
			t.Fatalf("network %v got %d errors, expected %d", network, count, errorBurst)
		}
		f.output.datagrams = nil
	}
}
