package node

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

const (
	// Each rateWindow has 1/rateWeight of a RateMeter's mean.
	rateWindow = 100 * time.Millisecond
	rateWeight = 4
	// After maxRateWindows without an event the mean is negligible.
	maxRateWindows = 64
)

// InputBatcher is a Machine that spends less CPU time per change if it reads its input at intervals.
type InputBatcher interface {
	// GetInputDelay applies while the host has no idle CPU. It is zero at a low rate of changes.
	GetInputDelay(now fabric.Instant) InputDelay
}

// InputDelay is how long input may wait for a wake-up.
type InputDelay struct {
	// Duration applies to streams, and with IsTotal also to datagrams, devices and deadlines.
	Duration time.Duration
	IsTotal  bool
}

// RateMeter is a moving average of events per second, with a time constant of 350 ms. The zero value has had no event.
type RateMeter struct {
	windowEnd fabric.Instant
	count     int
	mean      int
}

// Add records count events at now.
func (meter *RateMeter) Add(now fabric.Instant, count int) {
	meter.closeWindows(now)
	meter.count += count
}

// GetRate returns the mean up to the last complete window.
func (meter *RateMeter) GetRate(now fabric.Instant) int {
	meter.closeWindows(now)
	return meter.mean
}

func (meter *RateMeter) closeWindows(now fabric.Instant) {
	if now.Sub(meter.windowEnd) > maxRateWindows*rateWindow {
		*meter = RateMeter{windowEnd: now.Add(rateWindow)}
	}
	for ; now >= meter.windowEnd; meter.windowEnd = meter.windowEnd.Add(rateWindow) {
		meter.mean = (meter.mean*(rateWeight-1) + meter.count*int(time.Second/rateWindow)) / rateWeight
		meter.count = 0
	}
}
