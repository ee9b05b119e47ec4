package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/core/node"
)

func (f *fixture) expectReasons(t *testing.T, expected ...node.Reason) {
	t.Helper()
	if status := f.edge.GetStatus(f.Now); !slices.Equal(status.Reasons, expected) || status.IsSettled != (len(expected) == 0) {
		t.Errorf("settled is %t with the reasons %q, expected %q", status.IsSettled, status.Reasons, node.Reasons(expected))
	}
}

func TestUnsettledSwitchNamesItsPeerOrLink(t *testing.T) {
	linkDown := node.Reason{Kind: node.ReasonLinkDown, Rack: localRack}
	newUnconnectedFixture().expectReasons(t,
		node.Reason{Kind: node.ReasonNoReflector}, node.Reason{Kind: node.ReasonSessionDown, Peer: reflectorPeer.RouterID}, linkDown)

	f := newFixture(t)
	f.edge.SetDrained(f.Now, true)
	f.RunFor(settleTime)
	f.expectReasons(t, node.Reason{Kind: node.ReasonDrained})
	f.edge.SetDrained(f.Now, false)
	if err := f.edge.SetLinkDrained(localRack, true); err != nil {
		t.Fatal(err)
	}
	f.RunFor(time.Second)
	f.expectReasons(t, node.Reason{Kind: node.ReasonLinkDrained, Rack: localRack})
	f.edge.SetCarrier(f.Now, localRack, false)
	f.RunFor(settleTime)
	f.expectReasons(t, linkDown)
}
