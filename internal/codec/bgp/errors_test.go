package bgp_test

import (
	"bytes"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"bilvane.example/evpn/internal/codec/bgp"
)

// checkUpdate parses an UPDATE as a receiver does, and returns its first error.
func checkUpdate(update *bgp.Update, body []byte) error {
	if err := update.Parse(body); err != nil {
		return err
	}
	for data := update.Reach; len(data) > 0; {
		nlri, rest, err := bgp.SplitNLRI(data)
		if err == nil && nlri.IsKnown() {
			err = update.CheckRoute(nlri)
		}
		if data = rest; err != nil {
			return err
		}
	}
	return nil
}

func getAction(err error) string {
	if _, isWithdraw := errors.AsType[bgp.WithdrawError](err); isWithdraw {
		return "withdraw"
	}
	if _, isReset := errors.AsType[*bgp.Notification](err); isReset {
		return "reset"
	}
	return "accept"
}

func makeBody(nlri []byte, attributes ...[]byte) []byte {
	return bgp.AppendReach(nil, bgp.FamilyEVPN, nextHop, nlri, slices.Concat(attributes...))[bgp.HeaderLength:]
}

func replaceByte(data []byte, offset int, value byte) []byte {
	data = bytes.Clone(data)
	data[offset] = value
	return data
}

func TestErrorActions(t *testing.T) {
	base, mac := bgp.AppendInternalAttributes(nil), listRoutes()[3].AppendTo(nil)
	multicast := (&bgp.Route{Type: bgp.RouteMulticast, IP: testIPv4}).AppendTo(nil)
	prefix := (&bgp.Route{Type: bgp.RoutePrefix, ESI: testESI, IP: testIPv4, Gateway: testIPv4}).AppendTo(nil)
	encode := func(attributeType bgp.AttributeType, value ...byte) []byte {
		return bgp.NewAttribute(attributeType, value).AppendTo(nil)
	}
	makePrefixBody := func(label uint32, gateway netip.Addr, routerMAC uint64) []byte {
		route := bgp.Route{Type: bgp.RoutePrefix, IP: testIPv4, Gateway: gateway, Label: label}
		return makeBody(route.AppendTo(nil), base, bgp.AppendExtendedCommunities(nil, bgp.NewExtendedCommunity(bgp.KindRouterMAC, routerMAC)))
	}
	for expected, cases := range map[string]map[string][]byte{
		"accept": {
			"type 2":                     makeBody(mac, base),
			"type 3":                     makeBody(multicast, base, encode(bgp.AttributePMSI, 0, 6, 0, 0, 1, 10, 0, 0, 1)),
			"ESI type 6":                 makeBody(replaceByte(mac, 10, 6), base),
			"MAX-ESI":                    makeBody(slices.Concat(mac[:10], bytes.Repeat([]byte{0xff}, 10), mac[20:]), base),
			"type 5 with unicast MAC":    makePrefixBody(0, netip.IPv4Unspecified(), 0x0200_0000_0001),
			"type 5 with ignored MAC":    makePrefixBody(0, testIPv4, 0x0100_5e00_0001),
			"unknown route type":         makeBody(slices.Concat([]byte{99, 2, 0, 0}, mac), base),
			"malformed repeated ORIGIN":  makeBody(mac, base, encode(bgp.AttributeOrigin, 9, 9)),
			"malformed AGGREGATOR":       makeBody(mac, base, encode(bgp.AttributeAggregator, 1)),
			"malformed ATOMIC_AGGREGATE": makeBody(mac, base, encode(bgp.AttributeAtomicAggregate, 1)),
			"unknown optional attribute": makeBody(mac, base, []byte{0xc0, 200, 1, 0}),
		},
		"withdraw": {
			"type 3 without PMSI":          makeBody(multicast, base),
			"PMSI without a label":         makeBody(multicast, base, encode(bgp.AttributePMSI, 0, 6, 0)),
			"PMSI endpoint truncated":      makeBody(multicast, base, encode(bgp.AttributePMSI, 0, 6, 0, 0, 1, 10, 0)),
			"PMSI overruns the list":       makeBody(multicast, base, []byte{0xc0, 22, 9, 0, 6}),
			"mandatory attribute missing":  makeBody(mac, base[4:]),
			"ORIGIN value":                 makeBody(mac, encode(bgp.AttributeOrigin, 3), base),
			"ORIGIN flags":                 makeBody(mac, []byte{0xc0, 1, 1, 0}, base),
			"AS_PATH segment truncated":    makeBody(mac, encode(bgp.AttributeASPath, 2, 2, 0, 0, 0, 1), base),
			"MED length":                   makeBody(mac, base, encode(bgp.AttributeMED, 1)),
			"ORIGINATOR_ID length":         makeBody(mac, base, encode(bgp.AttributeOriginatorID, 1)),
			"empty CLUSTER_LIST":           makeBody(mac, base, encode(bgp.AttributeClusterList)),
			"community length":             makeBody(mac, base, encode(bgp.AttributeCommunities, 1, 2, 3)),
			"extended community length":    makeBody(mac, base, encode(bgp.AttributeExtendedCommunities, 1, 2, 3, 4)),
			"unknown well-known attribute": makeBody(mac, base, []byte{0x40, 200, 0}),
			"type 5 with multicast MAC":    makePrefixBody(1, netip.IPv4Unspecified(), 0x0100_5e00_0001),
			"type 5 with broadcast MAC":    makePrefixBody(0, netip.IPv4Unspecified(), 0xffff_ffff_ffff),
			"type 5 with all fields zero":  makePrefixBody(0, netip.IPv4Unspecified(), 0),
			"type 5 with ESI and gateway":  makeBody(prefix, base),
		},
		"reset": {
			"withdrawn routes length":          {0, 9, 0, 0},
			"attribute list length":            {0, 0, 0, 9},
			"overrun before MP_REACH_NLRI":     {0, 0, 0, 3, 0x40, 1, 9},
			"MP_REACH_NLRI repeated":           makeBody(mac, base, makeBody(mac)[4:]),
			"MP_UNREACH_NLRI after bad MED":    makeBody(mac, base, encode(bgp.AttributeMED), encode(bgp.AttributeUnreach, 0)),
			"next hop length":                  bgp.AppendReach(nil, bgp.FamilyEVPN, nextHop[:3], mac, base)[bgp.HeaderLength:],
			"route overruns the attribute":     makeBody(mac[:len(mac)-1], base),
			"MAC length":                       makeBody(replaceByte(mac, 24, 47), base),
			"IP length":                        makeBody(replaceByte(mac, 31, 128), base),
			"type 1 length":                    makeBody(replaceByte(mac, 0, 1), base),
			"type 3 originator length":         makeBody(replaceByte(multicast, 14, 128), base),
			"type 5 prefix longer than 32 bit": makeBody(replaceByte(prefix, 24, 33), base),
		},
	} {
		for name, body := range cases {
			var update bgp.Update
			if err := checkUpdate(&update, body); getAction(err) != expected || (expected == "withdraw" && len(update.Reach) == 0) {
				t.Errorf("%s: error is %v with NLRI %x, expected action %s", name, err, update.Reach, expected)
			}
		}
	}
}

func TestErrorDataHoldsTheInvalidInput(t *testing.T) {
	attribute := bgp.NewAttribute(bgp.AttributeUnreach, []byte{7}).AppendTo(nil)
	updateErr := new(bgp.Update).Parse(append([]byte{0, 0, 0, byte(len(attribute))}, attribute...))
	refresh := append(bgp.RouteRefresh{Family: bgp.FamilyEVPN}.AppendTo(nil), 0)
	bgp.EndMessage(refresh)
	_, refreshErr := bgp.ParseRouteRefresh(refresh[bgp.HeaderLength:])
	for err, expected := range map[error][]byte{updateErr: attribute, refreshErr: refresh} {
		if notification, _ := errors.AsType[*bgp.Notification](err); notification == nil || !bytes.Equal(notification.Data, expected) {
			t.Errorf("the error is %v, expected a NOTIFICATION with the data %x", err, expected)
		}
	}
}

func TestKeyOmitsOnlyNonKeyFields(t *testing.T) {
	for _, route := range listRoutes() {
		key := string(bgp.NLRI(route.AppendTo(nil)).AppendKey(nil))
		isSameKey := func(change func(*bgp.Route)) bool {
			changed := route
			change(&changed)
			return string(bgp.NLRI(changed.AppendTo(nil)).AppendKey(nil)) == key
		}
		if !isSameKey(func(changed *bgp.Route) {
			changed.Label, changed.HasLabel2, changed.Gateway = 99, false, changed.Gateway.Next()
		}) ||
			isSameKey(func(changed *bgp.Route) { changed.RD++ }) ||
			isSameKey(func(changed *bgp.Route) { changed.ESI[9]++ }) == (route.Type == bgp.RouteAutoDiscovery || route.Type == bgp.RouteEthernetSegment) {
			t.Errorf("the key of %+v has the wrong fields", route)
		}
	}
}

func TestRouteTargetText(t *testing.T) {
	for text, expected := range map[string]bgp.RouteTarget{
		"65000:70000": 0x0002_fde8_00011170, "70000:5": 0x0202_00011170_0005, "10.0.0.1:5": 0x0102_0a000001_0005,
		"": 0, "65000": 0, "70000:70000": 0, "::1:5": 0, "1:-1": 0,
	} {
		var target bgp.RouteTarget
		err := target.UnmarshalText([]byte(text))
		if target != expected || (err == nil) != (expected != 0) || (err == nil && string(requireValue(target.MarshalText())) != text) {
			t.Errorf("%q is parsed as %#x, expected %#x: %v", text, target, expected, err)
		}
	}
}

func FuzzUpdate(f *testing.F) {
	for _, route := range listRoutes() {
		f.Add(makeBody(route.AppendTo(nil), bgp.AppendInternalAttributes(nil)))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var update bgp.Update
		if checkUpdate(&update, body) != nil || len(update.Reach) == 0 {
			return
		}
		if nlri, _, _ := bgp.SplitNLRI(update.Reach); nlri.IsKnown() {
			route := nlri.Decode()
			if _, _, err := bgp.SplitNLRI(nlri.AppendKey(nil)); err != nil || !bytes.Equal(route.AppendTo(nil), nlri) {
				t.Fatalf("route %x does not round-trip, or its key is invalid: %v", []byte(nlri), err)
			}
		}
	})
}

func FuzzOpen(f *testing.F) {
	open := bgp.Open{ASN: 1, RouterID: 1, Capabilities: bgp.Capabilities{HasFourOctetAS: true, GracefulRestart: &bgp.GracefulRestart{}}}
	f.Add(open.AppendTo(nil)[bgp.HeaderLength:])
	f.Add([]byte{4, 0, 1, 0, 90, 1, 1, 1, 1, 255, 255, 0, 5, 2, 0, 2, 2, 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		if parsed, err := bgp.ParseOpen(body); err == nil && len(body) < 255 {
			if reparsed, err := bgp.ParseOpen(parsed.AppendTo(nil)[bgp.HeaderLength:]); err != nil || !reflect.DeepEqual(parsed, reparsed) {
				t.Fatalf("%+v became %+v: %v", parsed, reparsed, err)
			}
		}
	})
}

func FuzzConstraint(f *testing.F) {
	f.Add([]byte{50, 0, 0, 0, 1, 0, 2, 255})
	f.Fuzz(func(t *testing.T, nlri []byte) {
		if len(nlri) == 0 {
			return
		}
		if parsed, _, err := bgp.SplitConstraint(nlri); err == nil {
			if reparsed, _, err := bgp.SplitConstraint(parsed.AppendTo(nil)); err != nil || reparsed != parsed || !parsed.Matches(parsed.Target) {
				t.Fatalf("%+v became %+v: %v", parsed, reparsed, err)
			}
		}
	})
}
