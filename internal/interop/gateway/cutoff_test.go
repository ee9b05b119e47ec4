package gateway

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

func TestCutOffRackIsExportedWhileItsSwitchesAnswer(t *testing.T) {
	f := newConnectedFixture(t, 1)
	g, answering := f.reflectors[0].gateway, []fabric.RouterID{firstSwitch, secondSwitch}
	f.relays = []fabric.Endpoint{{IP: 7, Port: 1}, {IP: 8, Port: 1}, {IP: 9, Port: 1}}
	workingRelay := f.relays[0]
	f.onPathRequest = func(relay fabric.Endpoint, rack fabric.RackID) {
		for _, switchID := range answering {
			if relay == workingRelay {
				g.HandlePathReply(f.now, f.now, relay, rack, switchID)
			}
		}
	}
	expectSwitches := func(duration time.Duration, expected ...fabric.RouterID) {
		t.Helper()
		f.runFor(duration)
		if rack := g.exporter.racks[1]; !slices.Equal(rack.aliases, expected) || !slices.Equal(rack.flooders, expected) {
			t.Fatalf("type 1 routes of %v and type 3 routes of %v, expected %v", rack.aliases, rack.flooders, expected)
		}
	}
	f.claimAddress(testKey, 1, 1)
	f.failed[firstSwitch], f.failed[secondSwitch] = true, true
	f.noteTopology()
	expectSwitches(3*pathRequestInterval, firstSwitch, secondSwitch)
	workingRelay = f.relays[1]
	expectSwitches(time.Second, firstSwitch, secondSwitch)
	answering = answering[:1]
	expectSwitches(pathReplyLifetime, firstSwitch)
	answering = nil
	expectSwitches(pathReplyLifetime)
	g.HandlePathReply(f.now, f.now.Add(-2*maxPathRoundTrip), workingRelay, 1, firstSwitch)
	expectSwitches(0)
	answering = []fabric.RouterID{firstSwitch}
	expectSwitches(time.Second, firstSwitch)
	// A cut-off switch cannot update its record.
	f.setLink(1, firstSwitch, fabric.LinkDown)
	f.setLink(1, secondSwitch, fabric.LinkDown)
	expectSwitches(time.Second, firstSwitch)
	f.setLink(1, secondSwitch, fabric.LinkUp)
	f.failed[secondSwitch] = false
	f.noteTopology()
	expectSwitches(0, secondSwitch)
	f.onPathRequest = func(fabric.Endpoint, fabric.RackID) { t.Fatal("path request for a rack with a reachable switch") }
	f.runFor(time.Second)
}

func TestDeadRacksDoNotStarvePathRequests(t *testing.T) {
	const liveRack = 3 * maxPathRequests
	f := newConnectedFixture(t, 1)
	g, requestCounts := f.reflectors[0].gateway, map[fabric.Instant]int{}
	f.relays = []fabric.Endpoint{{IP: 7, Port: 1}}
	f.onPathRequest = func(relay fabric.Endpoint, rack fabric.RackID) {
		if requestCounts[f.now]++; requestCounts[f.now] > maxPathRequests {
			t.Fatalf("a round has more than %d requests", maxPathRequests)
		}
		if rack == liveRack {
			g.HandlePathReply(f.now, f.now, relay, rack, firstSwitch)
		}
	}
	f.failed[firstSwitch] = true
	for rack := fabric.RackID(3); rack <= liveRack; rack++ {
		f.setLink(rack, firstSwitch, fabric.LinkUp)
		f.claimAddress(fabric.Key{VNI: testVNI, MAC: testMAC + fabric.MAC(rack)}, rack, 0)
	}
	f.runFor(3 * pathRequestInterval)
	for range 20 {
		if f.runFor(pathRequestInterval / 2); len(g.exporter.racks[liveRack].aliases) != 1 {
			t.Fatalf("rack %d has no type 1 route", liveRack)
		}
	}
}
