package edge

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// The first answer lacks the records of the reflector that was unreached then.
func TestJoinIsRepeatedAfterAChangeOfReadiness(t *testing.T) {
	f, created, joinCount := newConvergedFixture(t), localAddress, 0
	created.VNI++
	f.addReflector(t)
	f.send(newServingStatus(reflectorPeer, standbyPeer), &wire.Readiness{IsComplete: true, Unreached: []fabric.RouterID{standbyPeer.RouterID}})
	f.reflector.OnMessage = func(message wire.Message) {
		if request, isSubscribe := message.(*wire.Subscribe); isSubscribe && len(request.Subscriptions[0].Digests) == 0 {
			joinCount++
			f.reflector.Send(newAnswerEnd(request.Subscriptions[0].VNI))
		}
	}
	if f.send(&wire.Addresses{Records: []fabric.Address{created}}); joinCount != 1 || f.edge.tenants.Find(created.VNI).IsComplete() {
		t.Fatalf("%d joins, expected one that waits for %v", joinCount, standbyPeer.RouterID)
	}
	if f.send(&wire.Readiness{IsComplete: true}); joinCount != 2 || !f.edge.tenants.Find(created.VNI).IsComplete() {
		t.Errorf("%d joins, expected a second one that completes the tenant segment", joinCount)
	}
}
