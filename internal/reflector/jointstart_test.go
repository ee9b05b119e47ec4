package reflector

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

func TestJointStartFetchesOffersOnlyIfNodeIsMissing(t *testing.T) {
	for name, test := range map[string]struct {
		hasMeshPeer, isRemoteSwitchMissing, isFetchExpected bool
		secondLinkState                                     fabric.LinkState
	}{
		"every node is present":      {hasMeshPeer: true, secondLinkState: fabric.LinkUp},
		"a reflector is missing":     {secondLinkState: fabric.LinkUp, isFetchExpected: true},
		"a switch has no link":       {hasMeshPeer: true, secondLinkState: fabric.LinkDown, isFetchExpected: true},
		"a peer's switch is missing": {hasMeshPeer: true, secondLinkState: fabric.LinkUp, isRemoteSwitchMissing: true, isFetchExpected: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, isFetched := newStartingFixture(), false
			if test.hasMeshPeer {
				f.Connect(meshPeer, wire.RoleReflector).Send(&wire.Status{NeedsCopies: test.isRemoteSwitchMissing})
			}
			for index, identity := range []config.Peer{firstSwitch, secondSwitch} {
				p, rack := f.Connect(identity, wire.RoleSwitch), fabric.RackID(1+index)
				p.OnMessage = func(message wire.Message) {
					_, isSubscribe := message.(*wire.Subscribe)
					isFetched = isFetched || isSubscribe
				}
				attachment := fabric.Attachment{
					Rack: rack, Switch: identity.RouterID, Sequence: 1, Endpoint: identity.Address, State: []fabric.LinkState{fabric.LinkUp, test.secondLinkState}[index],
				}
				f.send(p, &wire.Hello{Racks: []fabric.RackID{rack}}, &wire.Attachments{Records: []fabric.Attachment{attachment}},
					&wire.Offer{Segments: []wire.SegmentDigest{{VNI: 1, Digest: 1}}})
			}
			if f.RunFor(3 * time.Second); isFetched != test.isFetchExpected {
				t.Errorf("isFetched is %t, expected %t", isFetched, test.isFetchExpected)
			}
		})
	}
}
