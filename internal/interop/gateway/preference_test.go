package gateway

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/interop/rib"
)

// preferenceFixture has a routed host in rack 1, whose routes are older than maxMeshDetectionDelay.
type preferenceFixture struct {
	*fixture
	// raised describes each route whose LOCAL_PREF exceeds the default, by its key.
	raised      map[string]string
	changeCount int
}

func newPreferenceFixture(t *testing.T) *preferenceFixture {
	f := &preferenceFixture{fixture: newFixture(t, 1), raised: map[string]string{}}
	f.reflectors[0].onExport = func(change *rib.PathChange) {
		key, route := string(change.NLRI.AppendKey(nil)), change.NLRI.Decode()
		_, value, isFound := bytes.Cut(change.Attributes, []byte{bgp.FlagTransitive, byte(bgp.AttributeLocalPreference), 4})
		if delete(f.raised, key); !change.IsWithdrawn && isFound && binary.BigEndian.Uint32(value) > bgp.DefaultLocalPreference && route.IP.Is4() {
			f.raised[key] = fmt.Sprint(route.IP, " via ", change.NextHop[3])
		}
		f.changeCount++
	}
	f.addDualStackNetwork()
	f.addDualStackHost()
	f.runFor(2 * maxMeshDetectionDelay)
	f.changeCount = 0
	return f
}

func (f *preferenceFixture) setPartitioned(isPartitioned bool) {
	f.isPartitioned = isPartitioned
	f.noteTopology()
	f.runFor(time.Second)
}

func (f *preferenceFixture) expectRaised(state string, expected ...string) {
	f.runFor(time.Second)
	if actual := slices.Sorted(maps.Values(f.raised)); !slices.Equal(actual, expected) {
		f.test.Fatalf("%s: the raised IPv4 routes are %q, expected %q", state, actual, expected)
	}
}

func TestFailoverOutranksMissingReflectorInEitherOrder(t *testing.T) {
	for _, isMeshFirst := range []bool{true, false} {
		f := newPreferenceFixture(t)
		dead := f.reflectors[0].gateway.exporter.advertised[testKey].nextHop
		remaining := uint8(firstSwitch + secondSwitch - dead)
		f.setPartitioned(isMeshFirst)
		if f.changeCount != 0 {
			t.Errorf("the loss of a reflector alone has changed %d routes", f.changeCount)
		}
		f.failed[dead] = true
		f.setPartitioned(isMeshFirst)
		f.setPartitioned(true)
		f.runFor(time.Minute)
		f.expectRaised("without a reflector and a switch", fmt.Sprint("10.0.0.0 via ", remaining), fmt.Sprint("10.0.0.5 via ", remaining))
		f.setPartitioned(false)
		f.expectRaised("in a complete mesh")
	}
}

func TestMoveOutranksMissingReflector(t *testing.T) {
	const thirdSwitch fabric.RouterID = 0x0a000003
	f := newPreferenceFixture(t)
	f.claimAddress(fabric.Key{VNI: testVNI, MAC: testMAC + 1}, 1, 0x0a000006)
	f.runFor(2 * maxMeshDetectionDelay)
	f.setPartitioned(true)
	f.reflectors[0].heard = []fabric.RouterID{thirdSwitch}
	f.setLink(3, thirdSwitch, fabric.LinkUp)
	f.claimAddress(testKey, 3, 0x0a000005)
	f.expectRaised("after the move", "10.0.0.0 via 1", "10.0.0.0 via 2", "10.0.0.0 via 3", "10.0.0.5 via 3")
}
