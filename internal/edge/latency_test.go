package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

func TestIncrementedClaimTimeGivesNoLatencySample(t *testing.T) {
	f, record := newConvergedFixture(t), remoteAddress
	claimedAt := f.edge.device.Clock.Read(f.Now)
	for _, step := range []struct {
		offset    time.Duration
		isSampled bool
	}{{0, true}, {2, false}, {-time.Millisecond, true}} {
		before := f.edge.GetStatus(f.Now).AddressLatency
		record.Sequence, record.Revision = record.Sequence+1, claimedAt.Add(step.offset)
		f.send(&wire.Addresses{Records: []fabric.Address{record}})
		if isSampled := f.edge.GetStatus(f.Now).AddressLatency != before; isSampled != step.isSampled {
			t.Errorf("claim time offset %v: isSampled is %t, expected %t", step.offset, isSampled, step.isSampled)
		}
	}
}
