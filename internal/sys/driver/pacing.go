package driver

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
)

const (
	// The run queue is sampled at most once per sampleInterval, and only after a wake-up that was
	// minSampledLateness late or while its mean is above unpacedDepth.
	sampleInterval     = 100 * time.Millisecond
	minSampledLateness = 2 * time.Millisecond
	// Each sample has 1/sampleWeight of the mean, and counts as at most maxSampledDepth, so one burst starts no pacing.
	sampleWeight    = 4
	maxSampledDepth = 20
	// Pacing starts at a mean of pacedDepth and ends below unpacedDepth. From slowPacedDepth the interval doubles.
	unpacedDepth, pacedDepth, slowPacedDepth = 4, 10, 14
	pacedInterval                            = 25 * time.Millisecond
)

// pacing makes a process on an overloaded host read its input at intervals instead of waking up for each
// arrival. A wake-up costs more than the input that it handles, and with a thousand runnable switches
// the reflectors get too little of a core to follow the changes (journal/high-move-rates.md).
type pacing struct {
	isEnabled, isActive bool
	sampledAt           fabric.Instant
	meanDepth           float64
}

// addSample updates isActive by the run queue depth at now.
func (p *pacing) addSample(now fabric.Instant, depth int) {
	p.sampledAt = now
	p.meanDepth += (float64(min(depth, maxSampledDepth)) - p.meanDepth) / sampleWeight
	p.isActive = p.meanDepth >= pacedDepth || p.isActive && p.meanDepth >= unpacedDepth
}

func (p *pacing) isSampleDue(now, deadline fabric.Instant) bool {
	return p.isEnabled && now.Sub(p.sampledAt) >= sampleInterval && (p.meanDepth >= unpacedDepth || now.Sub(deadline) >= minSampledLateness)
}

// limitDeadline returns when a loop that parks at now must wake up.
func (p *pacing) limitDeadline(now, deadline fabric.Instant) fabric.Instant {
	switch {
	case !p.isActive:
		return deadline
	case p.meanDepth >= slowPacedDepth:
		return min(deadline, now.Add(2*pacedInterval))
	}
	return min(deadline, now.Add(pacedInterval))
}

// runParked runs the loop until it stops or the pacing starts or ends. The network poller watches a duplicate of
// the epoll instance, or while pacing of the timerfd, so that no other descriptor wakes the process.
func (driver *Driver) runParked() error {
	isPaced, watched := driver.pacing.isActive, driver.pollFD
	if isPaced {
		watched = driver.timerFD
	}
	duplicate, err := unix.FcntlInt(uintptr(watched), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("duplicate descriptor %d: %w", watched, err)
	}
	file := os.NewFile(uintptr(duplicate), "wake-ups")
	defer file.Close()
	poller, err := file.SyscallConn()
	if err != nil {
		return fmt.Errorf("access descriptor %d: %w", watched, err)
	}
	var loopErr error
	// The whole loop is one Read: returning false parks until the descriptor is readable, and
	// a notification that arrives during an iteration is kept.
	err = poller.Read(func(uintptr) bool {
		loopErr = driver.runUntilIdle()
		return loopErr != nil || driver.isStopRequested.Load() || driver.pacing.isActive != isPaced
	})
	if err != nil {
		return fmt.Errorf("wait for descriptor %d: %w", watched, err)
	}
	return loopErr
}
