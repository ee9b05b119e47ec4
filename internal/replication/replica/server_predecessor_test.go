package replica

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

func TestWatermarkWaitsForTheSwitchesOfAnEarlierProcess(t *testing.T) {
	const heardSwitch, unheardSwitch fabric.RouterID = 3, 4
	verifiedDisk := node.StoreMetadata{Retention: node.Retention{VerifiedAt: testWatermark + 1, Watermark: testWatermark}}
	for name, test := range map[string]struct {
		disk       node.StoreMetadata
		former     *wire.Adjacency
		shouldWait bool
	}{
		"first start":                    {},
		"every reflector has restarted":  {disk: verifiedDisk, shouldWait: true},
		"the switch was absent before":   {disk: verifiedDisk, former: &wire.Adjacency{Switches: []fabric.RouterID{heardSwitch}}},
		"the switch was served":          {disk: verifiedDisk, former: &wire.Adjacency{Switches: []fabric.RouterID{heardSwitch, unheardSwitch}}, shouldWait: true},
		"the same with an empty disk":    {former: &wire.Adjacency{Switches: []fabric.RouterID{unheardSwitch}}, shouldWait: true},
		"the earlier process has waited": {former: &wire.Adjacency{AwaitsSwitches: true}, shouldWait: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newServerFixture(t, test.disk, wire.Records{})
			unheard := f.server.AddPeer(f.now, unheardSwitch, false)
			if test.former != nil {
				f.server.RecordPredecessor(test.former)
			}
			f.connect(f.neighbor, 1)
			f.connect(f.client, 1)
			f.runFor(testRetention / 8)
			f.server.retention.verifiedAt = max(f.server.retention.verifiedAt, testWatermark+2)
			stored := f.server.GetRetention()
			f.server.RecordStored(stored)
			f.send(f.neighbor, &wire.Progress{Watermark: testWatermark, StoredAt: stored.VerifiedAt})
			hasRisen := func() bool { return f.server.GetRetention().Watermark > stored.Watermark }
			if f.runFor(2 * testRetention); hasRisen() == test.shouldWait || f.server.AwaitsSwitches() != test.shouldWait {
				t.Fatalf("the watermark has risen: %t, and AwaitsSwitches is %t; expected a wait: %t", hasRisen(), f.server.AwaitsSwitches(), test.shouldWait)
			}
			if !test.shouldWait {
				return
			}
			// The other switches may have just returned too, so a whole retention follows.
			unheard.Remove(f.now)
			if f.runFor(testRetention / 2); hasRisen() {
				t.Fatal("the watermark has risen within half a retention after the wait")
			}
			if f.runFor(testRetention); !hasRisen() {
				t.Error("the watermark has not risen after the wait")
			}
		})
	}
}

func TestSilentSwitchOfARemovedReflectorIsAwaited(t *testing.T) {
	f := newServingFixture(t)
	last := &wire.Adjacency{Switches: []fabric.RouterID{f.client.peer.id}}
	if f.server.AwaitSwitchesOf(f.now, last); f.server.AwaitsSwitches() {
		t.Fatal("a switch with a session is awaited")
	}
	f.client.peer.CloseSession(f.now)
	if f.server.AwaitSwitchesOf(f.now, &wire.Adjacency{}); f.server.AwaitsSwitches() {
		t.Fatal("a switch that the removed reflector did not serve is awaited")
	}
	f.server.AwaitSwitchesOf(f.now, last)
	if f.runFor(2 * testRetention); !f.server.AwaitsSwitches() {
		t.Fatal("the silent switch is not awaited")
	}
	f.connect(f.client, 1)
	if f.runFor(time.Second); f.server.AwaitsSwitches() {
		t.Error("the switch is awaited after its return")
	}
}
