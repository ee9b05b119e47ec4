package learning

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

func TestLateAnswerCountsOnlyForTheSameNotice(t *testing.T) {
	var n notice
	if n.recordAnswer(5); n.isAnswered {
		t.Error("an answer counts before any notice")
	}
	first, second := fabric.Address{Rack: 1, Sequence: 1}, fabric.Address{Rack: 2, Sequence: 2}
	n.recordSending(10, packet.LocationElsewhere, &first)
	n.recordSending(20, packet.LocationElsewhere, &second)
	n.recordSending(30, packet.LocationElsewhere, &second)
	if n.recordAnswer(10); n.isAnswered {
		t.Error("the answer to the notice of an earlier record counts")
	}
	if n.recordAnswer(20); !n.isAnswered {
		t.Error("the answer to the first copy of the notice does not count")
	}
}

func TestNoticeBackoffIsCapped(t *testing.T) {
	var n notice
	var delays []time.Duration
	for range 100 {
		delays = append(delays, n.takeRetryDelay(maxProbeTimeout))
	}
	if expected := []time.Duration{maxProbeTimeout, 2 * maxProbeTimeout, maxNoticeDelay}; !slices.Equal(slices.Compact(delays), expected) {
		t.Errorf("the distinct delays are %v, expected %v", slices.Compact(delays), expected)
	}
}

func TestRetriesOfAllTasksShareOneRate(t *testing.T) {
	var budget guestProbeBudget
	count := 0
	for elapsed := range 10_000 {
		if budget.takeRetry(fabric.Instant(time.Hour).Add(time.Duration(elapsed) * 100 * time.Microsecond)) {
			count++
		}
	}
	if expected := retryBurst + retryRate; count < expected-1 || count > expected {
		t.Errorf("%d retries passed in one second, expected %d", count, expected)
	}
}
