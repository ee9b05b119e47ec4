package links

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

type constantHost struct{ depth int }

func (host constantHost) GetRunQueueDepth(fabric.Instant) int { return host.depth }
func (constantHost) HasUnreadInput() bool                     { return false }

// countTokens returns how many tokens a link sends in 30 s, if the first delayedCount take 30 ms to return.
func countTokens(delayedCount, runQueueDepth int) (tokenCount int) {
	const interval = 50 * time.Millisecond
	_, environment := peeringtest.NewHarness()
	environment.Host = constantHost{runQueueDepth}
	d := device.Make(config.Switch{}, environment)
	s := MakeSet(&d, environment.WallClock, nil, nil)
	start := environment.Now.Add(time.Minute)
	s.Add(start, config.Link{Rack: 1}, 0, false)
	l := s.Find(1)
	l.delay.firstRequestedAt = start
	s.sendLinkEcho(start, l)
	for now := start; now.Sub(start) < 30*time.Second; now = now.Add(interval) {
		d.SampleOverload(now)
		if s.replaceDelayedToken(now, l); l.echoRequestedAt != now {
			continue
		}
		roundTrip := time.Millisecond
		if tokenCount++; tokenCount <= delayedCount {
			roundTrip = 30 * time.Millisecond
		}
		l.delay.receiveReply(now.Add(roundTrip), now, interval)
	}
	return tokenCount
}

func TestDelayedTokenIsReplaced(t *testing.T) {
	for name, test := range map[string]struct{ delayedCount, runQueueDepth, expectedCount int }{
		"prompt link":       {0, 0, 1},
		"three delayed":     {3, 0, 4},
		"always delayed":    {1000, 0, 60},
		"overloaded switch": {1000, 10, 1},
	} {
		if count := countTokens(test.delayedCount, test.runQueueDepth); count != test.expectedCount {
			t.Errorf("%s: %d tokens, expected %d", name, count, test.expectedCount)
		}
	}
}
