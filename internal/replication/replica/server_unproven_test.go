package replica

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/recovery"
)

func TestSwitchThatReturnsAfterTheDecisionWithdrawsAnUnprovenRecord(t *testing.T) {
	for name, step := range map[string]struct {
		history  history
		expected outcome
	}{"it has had the record": {newHistory(testWatermark), outcome{}}, "it has no evidence": {history{}, outcome{true, true}}} {
		t.Run(name, func(t *testing.T) {
			f := newServerFixture(t, node.StoreMetadata{Retention: node.Retention{VerifiedAt: oldClaim + 1}}, newOldRecords())
			f.connect(f.neighbor, 1)
			f.client.peer.SetAbsence(f.now, recovery.Absence{IsSilent: true})
			f.runFor(2 * time.Second)
			f.requireOutcome(outcome{true, true})
			f.client.history = step.history
			f.client.peer.OpenSession(f.client)
			f.send(f.client, &wire.Follow{VNIs: []fabric.VNI{testVNI}}, &wire.Introduction{Incarnation: 1, Watermark: testWatermark})
			f.send(f.neighbor, &wire.Progress{Watermark: testWatermark, HasHeardSwitches: true})
			f.runFor(time.Second)
			if f.requireOutcome(step.expected); len(f.server.unproven) != 0 {
				t.Errorf("%d records are unproven after every switch is heard, expected 0", len(f.server.unproven))
			}
		})
	}
}
