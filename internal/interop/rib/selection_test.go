package rib

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

type externalPath struct{ neighborAS, med, localPreference uint32 }

func (description externalPath) makeAdvertisement() []byte {
	var attributes []byte
	for attributeType, value := range map[bgp.AttributeType][]byte{
		bgp.AttributeOrigin:          {0},
		bgp.AttributeASPath:          binary.BigEndian.AppendUint32([]byte{2, 1}, description.neighborAS),
		bgp.AttributeMED:             binary.BigEndian.AppendUint32(nil, description.med),
		bgp.AttributeLocalPreference: binary.BigEndian.AppendUint32(nil, description.localPreference),
	} {
		attributes = bgp.NewAttribute(attributeType, value).AppendTo(attributes)
	}
	return bgp.AppendReach(nil, bgp.FamilyEVPN, []byte{10, 0, 0, 1}, makeMACRoute(1), attributes)
}

// selectByElimination follows the pseudo-code of RFC 4271 section 9.1.2.2. It returns zero if paths is empty.
func selectByElimination(paths map[fabric.RouterID]externalPath) fabric.RouterID {
	remaining := []fabric.RouterID{}
	for id, candidate := range paths {
		isRemoved := false
		for _, other := range paths {
			order := cmp.Compare(other.localPreference, candidate.localPreference)
			isRemoved = isRemoved || order > 0 || order == 0 && other.neighborAS == candidate.neighborAS && other.med < candidate.med
		}
		if !isRemoved {
			remaining = append(remaining, id)
		}
	}
	if len(remaining) == 0 {
		return 0
	}
	return slices.Min(remaining)
}

func TestBestPathIsIndependentOfArrivalOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		setup := newHarness(t, Config{})
		for id := range fabric.RouterID(6) {
			setup.connect(Peer{RouterID: id + 1})
		}
		receiver, paths := setup.connect(Peer{RouterID: 99}), map[fabric.RouterID]externalPath{}
		for range 30 {
			sender := rapid.SampledFrom(setup.clients[:6]).Draw(t, "sender")
			if rapid.IntRange(0, 4).Draw(t, "action") == 4 {
				delete(paths, sender.RouterID)
				setup.send(sender, makeWithdrawal(makeMACRoute(1)))
			} else {
				paths[sender.RouterID] = externalPath{rapid.Uint32Range(1, 3).Draw(t, "as"), rapid.Uint32Max(3).Draw(t, "med"), 100 - rapid.Uint32Max(4).Draw(t, "preference")/4}
				setup.send(sender, paths[sender.RouterID].makeAdvertisement())
			}
			setup.settle(0)
			if actual, expected := fabric.RouterID(receiver.table[getKey(makeMACRoute(1))].update.OriginatorID), selectByElimination(paths); actual != expected {
				t.Fatalf("the best path is from %v, expected %v among %v", actual, expected, paths)
			}
		}
	})
}

func TestLowestPeerAddressBreaksTheLastTie(t *testing.T) {
	setup := newHarness(t, Config{})
	high, low, receiver := setup.connect(Peer{RouterID: 1, Address: 9}), setup.connect(Peer{RouterID: 2, Address: 8}), setup.connect(Peer{RouterID: 3})
	for index, sender := range []*client{low, high} {
		setup.send(sender, makeAdvertisement(makeMACRoute(1), index, 0, bgp.NewAttribute(bgp.AttributeOriginatorID, []byte{7, 7, 7, 7})))
	}
	setup.settle(0)
	if target := receiver.table[getKey(makeMACRoute(1))].update.ExtendedCommunities.At(0); target != makeTarget(0) {
		t.Errorf("the best path has route target %#x, expected that of the peer with the lower address", target)
	}
}

func TestMobilityOrdersOnlyHostRoutes(t *testing.T) {
	makePrefixRoute := func(text string) bgp.NLRI {
		prefix := netip.MustParsePrefix(text)
		gateway := netip.PrefixFrom(prefix.Addr(), 0).Masked().Addr()
		return (&bgp.Route{Type: bgp.RoutePrefix, RD: 1, IP: prefix.Addr(), PrefixLength: uint8(prefix.Bits()), Gateway: gateway, Label: 7}).AppendTo(nil)
	}
	const lowestID, movedID fabric.RouterID = 1, 2
	for name, test := range map[string]struct {
		nlri     bgp.NLRI
		expected fabric.RouterID
	}{
		"type 1":      {makeSegmentRoute(1), lowestID},
		"type 2":      {makeMACRoute(1), movedID},
		"IPv4 subnet": {makePrefixRoute("198.51.100.0/24"), lowestID},
		"IPv6 subnet": {makePrefixRoute("2001:db8::/32"), lowestID},
		"IPv4 host":   {makePrefixRoute("198.51.100.1/32"), movedID},
		"IPv6 host":   {makePrefixRoute("2001:db8::1/128"), movedID},
	} {
		setup := newHarness(t, Config{})
		setup.send(setup.connect(Peer{RouterID: lowestID}), makeAdvertisement(test.nlri, 0, 0))
		setup.send(setup.connect(Peer{RouterID: movedID}), makeAdvertisement(test.nlri, 0, 1))
		receiver := setup.connect(Peer{RouterID: 3})
		setup.settle(0)
		if actual := fabric.RouterID(receiver.table[getKey(test.nlri)].update.OriginatorID); actual != test.expected {
			t.Errorf("%s: the best path is from %v, expected %v", name, actual, test.expected)
		}
	}
}
