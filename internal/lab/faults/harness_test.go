package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// The indexes of testNodes.
const (
	nearSwitch = iota
	siblingSwitch
	farSwitch
	nearReflector
	farReflector
	rackHost
)

// testNodes' endpoints are never bound: the fixture's network only records.
var testNodes = []Node{
	{Endpoint: fabric.Endpoint{Port: 10}, Role: Switch, RouterID: 1},
	{Endpoint: fabric.Endpoint{Port: 20}, Role: Switch, RouterID: 2},
	{Endpoint: fabric.Endpoint{Port: 30}, Role: Switch, RouterID: 3, Site: 1},
	{Endpoint: fabric.Endpoint{Port: 40}, Role: Reflector, RouterID: 4},
	{Endpoint: fabric.Endpoint{Port: 50}, Role: Reflector, RouterID: 5, Site: 1},
	{Endpoint: fabric.Endpoint{Port: 60}, Role: RackHost, Racks: []fabric.RackID{7, 8}},
}

// recorder is a Machine and a Network that logs each call.
type recorder struct {
	events   []string
	deadline fabric.Instant
}

func (log *recorder) addEvent(format string, arguments ...any) {
	log.events = append(log.events, fmt.Sprintf(format, arguments...))
}

func (log *recorder) HandleDatagram(_ fabric.Instant, _ node.Channel, _ fabric.Endpoint, payload []byte) {
	log.addEvent("datagram %s", payload)
}

func (log *recorder) HandleConnect(fabric.Instant, node.ConnectionID, fabric.Endpoint) {
	log.addEvent("connect")
}

func (log *recorder) HandleStream(_ fabric.Instant, _ node.ConnectionID, data []byte) {
	log.addEvent("stream %s", data)
}
func (log *recorder) HandleDisconnect(fabric.Instant, node.ConnectionID) { log.addEvent("disconnect") }
func (log *recorder) Advance(fabric.Instant) fabric.Instant              { return log.deadline }

func (*recorder) GetSendBuffer() []byte { return nil }

func (log *recorder) Send(_ node.Channel, _ fabric.Endpoint, payload []byte) {
	log.addEvent("send %s", payload)
}

const testTransportID node.ConnectionID = 99

func (log *recorder) Dial(fabric.Endpoint) node.ConnectionID {
	log.addEvent("dial")
	return testTransportID
}
func (log *recorder) SetPeer(node.ConnectionID, fabric.Endpoint)   {}
func (log *recorder) Write(_ node.ConnectionID, data []byte)       { log.addEvent("write %s", data) }
func (log *recorder) WriteShared(_ node.ConnectionID, data []byte) { log.addEvent("share %s", data) }
func (log *recorder) IsAcknowledged(node.ConnectionID) bool        { return true }
func (log *recorder) GetBacklog(node.ConnectionID) int             { return 0 }
func (log *recorder) Close(node.ConnectionID)                      { log.addEvent("close") }

func (log *recorder) getCallbacks() Callbacks {
	return Callbacks{
		SetCarrier: func(_ fabric.Instant, link Link, isUp bool) { log.addEvent("carrier %d %t", link.Rack, isUp) },
		SetDrained: func(_ fabric.Instant, isDrained bool) { log.addEvent("drained %t", isDrained) },
	}
}

// fixture is one emulator between two recorders, with a round trip of 20 ms between sites.
type fixture struct {
	*Emulator
	test   *testing.T
	faults FaultList
	log    recorder
	now    fabric.Instant
}

func newFixture(test *testing.T, self int, faults ...Fault) *fixture {
	result := &fixture{test: test, now: fabric.Instant(time.Second), log: recorder{deadline: fabric.Never}}
	for _, fault := range faults {
		result.faults.Add(fault)
	}
	result.Emulator = NewEmulator(Options{
		Directory: NewDirectory(testNodes, RoundTrips{Site: 20 * time.Millisecond}), Source: &result.faults,
		Self: testNodes[self].Endpoint, Network: &result.log, Seed: 1,
	})
	result.Attach(&result.log, result.log.getCallbacks())
	return result
}

// advanceBy calls Advance now and at each deadline within duration, and returns the new events.
func (fixture *fixture) advanceBy(duration time.Duration) []string {
	end := fixture.now.Add(duration)
	for deadline := fixture.now; deadline <= end; {
		deadline = fixture.Advance(deadline)
	}
	fixture.now = end
	events := fixture.log.events
	fixture.log.events = nil
	return events
}

func (fixture *fixture) expectEvents(duration time.Duration, expected ...string) {
	fixture.test.Helper()
	if actual := fixture.advanceBy(duration); !slices.Equal(actual, expected) {
		fixture.test.Fatalf("events within %v are %q, expected %q", duration, actual, expected)
	}
}

// establishStream returns a dialed connection that has received its first bytes.
func (fixture *fixture) establishStream(peer int) node.ConnectionID {
	id := fixture.Dial(testNodes[peer].Endpoint)
	fixture.expectEvents(time.Second, "dial")
	fixture.HandleConnect(fixture.now, testTransportID, testNodes[peer].Endpoint)
	fixture.HandleStream(fixture.now, testTransportID, []byte("open"))
	fixture.expectEvents(time.Second, "connect", "stream open")
	return id
}

// probePath reports whether a datagram passes to and from peer.
func (fixture *fixture) probePath(peer int, channel node.Channel, payload []byte) (isSent, isReceived bool) {
	fixture.advanceBy(0)
	fixture.Send(channel, testNodes[peer].Endpoint, payload)
	isSent = len(fixture.advanceBy(time.Second)) == 1
	fixture.HandleDatagram(fixture.now, channel, testNodes[peer].Endpoint, payload)
	return isSent, len(fixture.advanceBy(time.Second)) == 1
}
