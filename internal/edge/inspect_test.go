package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
)

func (f *fixture) expectReasons(t *testing.T, expected ...api.Reason) {
	t.Helper()
	if status := f.edge.GetStatus(f.Now); !slices.Equal(status.Reasons, expected) || status.IsSettled != (len(expected) == 0) {
		t.Errorf("settled is %t with the reasons %q, expected %q", status.IsSettled, status.Reasons, api.Reasons(expected))
	}
}

func TestUnsettledSwitchNamesItsPeerOrLink(t *testing.T) {
	linkDown := api.Reason{Kind: api.ReasonLinkDown, Rack: localRack}
	newUnconnectedFixture().expectReasons(t,
		api.Reason{Kind: api.ReasonNoReflector}, api.Reason{Kind: api.ReasonSessionDown, Peer: reflectorPeer.RouterID}, linkDown)

	f := newFixture(t)
	f.edge.SetDrained(f.Now, true)
	f.RunFor(settleTime)
	f.expectReasons(t, api.Reason{Kind: api.ReasonDrained})
	f.edge.SetDrained(f.Now, false)
	if err := f.edge.SetLinkDrained(localRack, true); err != nil {
		t.Fatal(err)
	}
	f.RunFor(time.Second)
	f.expectReasons(t, api.Reason{Kind: api.ReasonLinkDrained, Rack: localRack})
	f.edge.SetCarrier(f.Now, localRack, false)
	f.RunFor(settleTime)
	f.expectReasons(t, linkDown)
}
