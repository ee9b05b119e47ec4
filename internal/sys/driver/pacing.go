package driver

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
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

const (
	// The host counts as contended for contentionLifetime after a sample of contendedDepth. Batching shortens the run
	// queue, so a shorter lifetime would end it while it is needed.
	contendedDepth                               = 2
	contentionLifetime, contentionSampleInterval = 8 * time.Second, 250 * time.Millisecond
)

// pacing makes a process on a busy host read its input at intervals instead of waking up for each arrival. A wake-up
// costs more than the input that it handles, and with a thousand runnable switches the reflectors get too little of
// a core to follow the changes (journal/high-move-rates.md, journal/input-batching.md).
type pacing struct {
	// isEnabled permits isOverloaded, which follows the run queue at any rate of changes.
	isEnabled, isOverloaded bool
	sampledAt               fabric.Instant
	meanDepth               float64
	// batchDelay is the machine's input delay while the host is contended, and else zero.
	batchDelay  node.InputDelay
	contendedAt fabric.Instant
}

// wakeUpSources selects the descriptors that wake a parked loop.
type wakeUpSources uint8

const (
	allSources wakeUpSources = iota
	allButStreams
	timerOnly
)

func (p *pacing) getSources() wakeUpSources {
	switch {
	case p.isOverloaded || p.batchDelay.IsTotal:
		return timerOnly
	case p.batchDelay.Duration > 0:
		return allButStreams
	}
	return allSources
}

// addSample updates isOverloaded and contendedAt by the run queue depth at now.
func (p *pacing) addSample(now fabric.Instant, depth int) {
	p.sampledAt = now
	p.meanDepth += (float64(min(depth, maxSampledDepth)) - p.meanDepth) / sampleWeight
	p.isOverloaded = p.isEnabled && (p.meanDepth >= pacedDepth || p.isOverloaded && p.meanDepth >= unpacedDepth)
	if depth >= contendedDepth {
		p.contendedAt = now
	}
}

// isSampleDue follows a wake-up that was due at deadline. canBatch means that the machine has an input delay.
func (p *pacing) isSampleDue(now, deadline fabric.Instant, canBatch bool) bool {
	age := now.Sub(p.sampledAt)
	if canBatch && age < contentionSampleInterval {
		return false
	}
	if canBatch && (p.contendedAt == 0 || now.Sub(p.contendedAt) > contentionLifetime/2) {
		return true
	}
	return p.isEnabled && age >= sampleInterval && (p.meanDepth >= unpacedDepth || now.Sub(deadline) >= minSampledLateness)
}

func (p *pacing) setInputDelay(now fabric.Instant, inputDelay node.InputDelay) {
	p.batchDelay = node.InputDelay{}
	if p.contendedAt != 0 && now.Sub(p.contendedAt) < contentionLifetime {
		p.batchDelay = inputDelay
	}
}

// limitDeadline returns when a loop that parks at now must wake up.
func (p *pacing) limitDeadline(now, deadline fabric.Instant) fabric.Instant {
	switch {
	case p.isOverloaded && p.meanDepth >= slowPacedDepth:
		return min(deadline, now.Add(2*pacedInterval))
	case p.isOverloaded:
		return min(deadline, now.Add(pacedInterval))
	case p.batchDelay.IsTotal:
		return now.Add(p.batchDelay.Duration)
	case p.batchDelay.Duration > 0:
		return min(deadline, now.Add(p.batchDelay.Duration))
	}
	return deadline
}

// updatePacing runs once per wake-up.
func (driver *Driver) updatePacing(now fabric.Instant) {
	var inputDelay node.InputDelay
	if driver.Batcher != nil {
		inputDelay = driver.Batcher.GetInputDelay(now)
	}
	if driver.pacing.isSampleDue(now, driver.loop.deadline, inputDelay.Duration > 0) {
		driver.pacing.addSample(now, driver.GetRunQueueDepth(now))
	}
	if driver.pacing.setInputDelay(now, inputDelay); driver.pacing.isEnabled && driver.pacing.getSources() != allSources {
		driver.enableArrivalTimes()
	}
}

// openWakeUpDescriptor returns a new descriptor that becomes readable with one of sources.
func (driver *Driver) openWakeUpDescriptor(sources wakeUpSources) (int, error) {
	switch sources {
	case allSources:
		return unix.FcntlInt(uintptr(driver.pollFD), unix.F_DUPFD_CLOEXEC, 0)
	case timerOnly:
		return unix.FcntlInt(uintptr(driver.timerFD), unix.F_DUPFD_CLOEXEC, 0)
	case allButStreams:
	}
	// Nothing reads the events of this instance. Each arrival notifies the network poller all the same.
	instance, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return noDescriptor, err
	}
	err = unix.SetNonblock(instance, true)
	for _, descriptor := range []int{driver.timerFD, driver.wakeFD, driver.dataFD, driver.vxlanFD} {
		if descriptor != noDescriptor && err == nil {
			err = unix.EpollCtl(instance, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN})
		}
	}
	if err != nil {
		closeDescriptor(instance)
		return noDescriptor, err
	}
	return instance, nil
}

// runParked runs the loop until it stops or the sources of its wake-ups change.
func (driver *Driver) runParked() error {
	sources := driver.pacing.getSources()
	watched, err := driver.openWakeUpDescriptor(sources)
	if err != nil {
		return fmt.Errorf("open the descriptor for wake-ups: %w", err)
	}
	file := os.NewFile(uintptr(watched), "wake-ups")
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
		return loopErr != nil || driver.isStopRequested.Load() || driver.pacing.getSources() != sources
	})
	if err != nil {
		return fmt.Errorf("wait for descriptor %d: %w", watched, err)
	}
	return loopErr
}
