package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

func TestSwitchRequestsARecordThatACollectedTombstoneHid(t *testing.T) {
	f, tombstone, recreated := newConvergedFixture(t), remoteAddress, remoteAddress
	watermark := f.GetFabricTime().Add(-time.Minute)
	tombstone.Sequence, recreated.Revision = 5, f.GetFabricTime()
	tombstone.Withdraw(watermark.Add(-time.Minute), false)
	f.send(&wire.Addresses{Records: []fabric.Address{tombstone}}, &wire.Progress{VerifiedAt: watermark})
	f.reflector.OnMessage = func(message wire.Message) {
		if _, isSubscribe := message.(*wire.Subscribe); isSubscribe {
			f.reflector.Send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{recreated}})
			f.reflector.Send(newAnswerEnd(testVNI))
		}
	}
	f.send(&wire.Addresses{Records: []fabric.Address{recreated}}, &wire.Progress{VerifiedAt: watermark, Watermark: watermark})
	if info, _ := f.edge.GetAddress(recreated.Key); info.Address != recreated {
		t.Errorf("the switch has %+v, expected %+v", info.Address, recreated)
	}
}
