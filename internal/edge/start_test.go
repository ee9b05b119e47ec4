package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
)

// newLoadingFixture returns a switch whose reflector answers no join but a short one. Its rack has more tenant segments than a window.
func newLoadingFixture(t *testing.T, messages ...wire.Message) (f *fixture, routeCount *int) {
	t.Helper()
	f, routeCount = newUnconnectedFixture(), new(int)
	f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
	f.reflector.OnMessage = func(message wire.Message) {
		switch message := message.(type) {
		case *wire.Addresses:
			*routeCount += len(message.Records)
		case *wire.Subscribe:
			if len(message.Subscriptions) == 1 && message.Subscriptions[0].VNI == testVNI {
				f.reflector.Send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{remoteAddress}})
				f.reflector.Send(newAnswerEnd(testVNI))
			}
		}
	}
	var segments wire.RackSegments
	for offset := range fabric.VNI(2 * tuning.GetDefaults().JoinWindow) {
		segments.VNIs = append(segments.VNIs, testVNI+1+offset)
	}
	f.send(slices.Concat(messages, listRemoteRoutes()[1:], []wire.Message{newServingStatus(reflectorPeer), &segments, &wire.Readiness{IsComplete: true}})...)
	f.send(&wire.RackSegments{VNIs: []fabric.VNI{testVNI}})
	if f.RunFor(time.Second); f.edge.device.HasTable {
		t.Fatal("the table is complete without an answer")
	}
	return f, routeCount
}

func TestOnlySwitchOfRackForwardsBeforeItsTableIsComplete(t *testing.T) {
	f, routeCount := newLoadingFixture(t)
	outbound := f.injectDatagram(node.DataChannel, rackHost.Address, encodeLinkFrame(localRack, newFrame(localMAC, remoteMAC)))
	inbound := f.injectDatagram(node.DataChannel, remoteSwitch.Address, encodeUnicast(remoteSwitch.RouterID, remoteRack, localRack, false))
	if !slices.Equal(outbound, []fabric.Endpoint{remoteSwitch.Address}) || !slices.Equal(inbound, []fabric.Endpoint{rackHost.Address}) || *routeCount != 0 {
		t.Errorf("frames went to %v and %v after %d routes, expected the remote switch, the rack and no route", outbound, inbound, *routeCount)
	}
}

func TestSwitchWithWorkingSiblingWaitsForItsTable(t *testing.T) {
	sibling := remoteAttachment
	sibling.Rack = localRack
	if f, _ := newLoadingFixture(t, &wire.Attachments{Records: []fabric.Attachment{sibling}}); f.rackBFD.IsUp() {
		t.Error("the link is up")
	}
}
