package rib

import (
	"net/netip"
	"slices"
	"testing"

	"bilvane.example/evpn/internal/codec/bgp"
)

func TestEveryRouteThatFitsIsSentWithoutExtendedMessages(t *testing.T) {
	short := bgp.NLRI((&bgp.Route{Type: bgp.RouteMACIP, RD: 1}).AppendTo(nil))
	long := bgp.NLRI((&bgp.Route{Type: bgp.RouteMACIP, RD: 1, IP: netip.MustParseAddr("fd00::1")}).AppendTo(nil))
	// The reflector adds ORIGINATOR_ID and CLUSTER_LIST, and can save the extended lengths of MP_REACH_NLRI and the communities.
	const addedLength = 7 + 7 - 2
	setup := newHarness(t, Config{})
	sender, plain := setup.connect(Peer{RouterID: 1}), setup.connect(Peer{RouterID: 2})
	extended := setup.connect(Peer{RouterID: 3, Capabilities: bgp.Capabilities{HasExtendedMessage: true}})
	for reader, limit := range map[*client]int{plain: bgp.MaxLength, extended: bgp.MaxExtendedLength} {
		for paddingLength := limit - 200; ; paddingLength++ {
			padding := bgp.Attribute{Flags: bgp.FlagOptional | bgp.FlagTransitive, Type: 200, Value: make([]byte, paddingLength)}
			expectedCount := 0
			for _, nlri := range []bgp.NLRI{short, long} {
				expectedCount += convertToInt(len(makeAdvertisement(nlri, 1, 0, padding))+addedLength <= limit)
			}
			if both := makeAdvertisement(slices.Concat(short, long), 1, 0, padding); len(both) <= bgp.MaxExtendedLength {
				setup.send(sender, both)
			} else {
				setup.send(sender, makeAdvertisement(short, 1, 0, padding))
				setup.send(sender, makeAdvertisement(long, 1, 0, padding))
			}
			setup.settle(0)
			if requireRouteCount(t, reader, expectedCount); expectedCount == 0 {
				break
			}
		}
	}
}

func TestAS4AttributesAreNotReflected(t *testing.T) {
	setup := newHarness(t, Config{})
	sender, receiver := setup.connect(Peer{RouterID: 1}), setup.connect(Peer{RouterID: 2})
	setup.send(sender, makeAdvertisement(makeMACRoute(1), 1, 0,
		bgp.Attribute{Flags: bgp.FlagOptional | bgp.FlagTransitive, Type: 17, Value: []byte{2, 1, 0, 1, 0, 0}},
		bgp.Attribute{Flags: bgp.FlagOptional | bgp.FlagTransitive, Type: 18, Value: make([]byte, 8)}))
	setup.settle(0)
	requireRouteCount(t, receiver, 1)
	for _, attribute := range receiver.table[getKey(makeMACRoute(1))].update.Attributes {
		if attribute.Type == 17 || attribute.Type == 18 {
			t.Errorf("attribute %d is reflected", attribute.Type)
		}
	}
}
