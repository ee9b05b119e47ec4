package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/edge/learning"
)

// A reflector whose only peer has a full disk returns each route, and acknowledges none.
func TestLearningContinuesWithoutAcknowledgements(t *testing.T) {
	const groupSize, addressCount = 4096, learning.MaxTasks + 4096
	f := newFixture(t)
	f.edge.device.Config.Limits.AddressesPerRack = 2 * addressCount
	f.reflector.OnMessage = func(message wire.Message) {
		if routes, isAddresses := message.(*wire.Addresses); isAddresses {
			f.reflector.Send(routes)
		}
	}
	announce := func(first, count int) {
		for index := first; index < first+count; index++ {
			f.announceRoute(&fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: remoteMAC + fabric.MAC(index)}, Rack: localRack, Sequence: 1})
		}
		f.RunFor(settleTime)
	}
	for first := 0; first < addressCount; first += groupSize {
		announce(first, groupSize)
	}
	// The rack has no ack, and repeats every announcement.
	announce(0, addressCount)
	announce(addressCount, groupSize)
	f.RunFor(time.Second)
	if count, expected := f.edge.tenants.CountLive(), 1+addressCount+groupSize; count != expected || f.edge.device.Counters.LearningRefused != 0 {
		t.Errorf("the table has %d addresses, expected %d; %d were refused", count, expected, f.edge.device.Counters.LearningRefused)
	}
}
