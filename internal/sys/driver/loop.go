package driver

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// The input of one iteration is bounded, so that no socket starves the timers. epoll rotates its
// level-triggered descriptors, so none starves another.
const (
	maxEventsPerPoll = 64
	// maxDataBatches bounds the data socket to 256 messages per iteration.
	maxDataBatches = 256 / receiveBatchSize
	// maxLivenessBatches exceeds what the socket buffer can hold. It only bounds a flood.
	maxLivenessBatches = 32768 / receiveBatchSize
)

const (
	// maxLivenessAge is the longest interval from the last read of the liveness socket to Advance.
	maxLivenessAge = 2 * time.Millisecond
	// maxLivenessRereads bounds the reads that are repeated because the process was descheduled.
	maxLivenessRereads = 3
	// maxPollAge is the age at which a poll is repeated before a deadline's Advance.
	maxPollAge = 20 * time.Millisecond
	// yieldInterval is the longest time for which a busy loop keeps other goroutines from running.
	yieldInterval = 10 * time.Millisecond
	// The loop handles the events of one poll for as long as the last Advance took, within these
	// bounds, before it calls Advance again. A fixed time would let a slow Advance starve the input.
	minInputTime, maxInputTime = 3 * time.Millisecond, 25 * time.Millisecond
)

type loopState struct {
	events [maxEventsPerPoll]unix.EpollEvent
	// deadline is the last result of Advance, and armedDeadline is the setting of the timerfd.
	deadline, armedDeadline fabric.Instant
	livenessReadAt          fabric.Instant
	// completePollAt precedes the last poll whose events were not truncated, and have all been handled.
	completePollAt fabric.Instant
	// advanceTime is how long the last iteration that left bulk input spent after its poll.
	advanceTime time.Duration
	// hasPendingWork forbids parking. The network poller is edge-triggered, so it never reports
	// input that an iteration left in a socket.
	hasPendingWork bool
	// hasUnreadInput means that the last poll was truncated, or that its events or a round of bulk
	// reads are still being handled.
	hasUnreadInput bool
	backlog        dataBacklog
}

// Run drives machine until ctx is canceled or Release is called, then closes the sockets and
// returns nil. It may be called once.
func (driver *Driver) Run(ctx context.Context, machine node.Machine) error {
	if err := driver.markRunning(); err != nil {
		return err
	}
	defer driver.shutDown()
	defer context.AfterFunc(ctx, driver.Release)()
	driver.machine = machine
	driver.loop.completePollAt = Now()
	driver.advanceMachine(Now())
	for !driver.isStopRequested.Load() {
		if err := driver.runParked(); err != nil {
			return err
		}
	}
	return nil
}

func (driver *Driver) runUntilIdle() error {
	loop := &driver.loop
	driver.counters.wakeUps.Add(1)
	now := Now()
	driver.pressure.RecordWakeUp(now, loop.armedDeadline)
	driver.updatePacing(now)
	for yieldedAt := now; !driver.isStopRequested.Load(); {
		if err := driver.runIteration(now); err != nil {
			return err
		}
		if now = Now(); !loop.hasPendingWork && loop.deadline > now {
			return driver.armTimer(driver.pacing.limitDeadline(now, loop.deadline))
		}
		if now.Sub(yieldedAt) > yieldInterval {
			yieldProcessor()
			now = Now()
			yieldedAt = now
		}
	}
	return nil
}

// yieldProcessor lets other goroutines run. A sleeping monitor thread neither preempts the loop nor
// polls the network for them, and only a system call made through the scheduler wakes it.
func yieldProcessor() {
	_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
	runtime.Gosched()
}

func (driver *Driver) runIteration(startedAt fabric.Instant) error {
	driver.loop.hasPendingWork = false
	if err := driver.pollInput(startedAt); err != nil {
		return err
	}
	now := driver.drainLiveness()
	if now >= driver.loop.deadline && now.Sub(startedAt) > maxPollAge {
		// The process may have been paused since the poll. It reads before it declares a peer dead.
		if err := driver.pollInput(now); err != nil {
			return err
		}
		now = driver.drainLiveness()
	}
	driver.advanceMachine(now)
	if driver.streams.hasDrainedBacklog {
		// Usually the flush took everything, and the machine has nothing to add: no poll is needed.
		driver.advanceMachine(driver.drainLiveness())
	}
	if len(driver.streams.bulkReads.connections)+len(driver.streams.priorityReads.connections) > 0 {
		driver.loop.advanceTime = Now().Sub(now)
	}
	if driver.streams.hasUnfinishedWork() {
		driver.loop.hasPendingWork = true
	}
	return nil
}

func (driver *Driver) advanceMachine(now fabric.Instant) {
	driver.streams.hasDrainedBacklog = false
	driver.loop.deadline = driver.machine.Advance(now)
	driver.flushDeviceOutput()
	driver.flushDatagrams()
	driver.flushStreams()
}

func (driver *Driver) pollInput(polledAt fabric.Instant) error {
	eventCount, errno := pollEvents(driver.pollFD, driver.loop.events[:])
	if errno != 0 {
		return fmt.Errorf("epoll_pwait: %w", errno)
	}
	if eventCount == maxEventsPerPoll {
		driver.loop.hasPendingWork = true
	}
	if eventCount < maxEventsPerPoll && !slices.ContainsFunc(driver.loop.events[:eventCount], func(event unix.EpollEvent) bool { return getToken(&event) == dataToken }) {
		driver.recordBacklog(true)
	}
	driver.loop.hasUnreadInput = true
	driver.streams.bulkReads.continueRound()
	driver.streams.priorityReads.continueRound()
	startedAt, inputTime := fabric.Instant(0), minInputTime
	for index := range eventCount {
		// A burst on many connections must not keep the timers from running.
		if now := Now(); index == 0 {
			startedAt = now
		} else if now.Sub(startedAt) > inputTime {
			driver.collectWrites()
			driver.runTasks()
			driver.advanceMachine(driver.drainLiveness())
			driver.loop.hasPendingWork, startedAt = true, Now()
			inputTime = clampInputTime(startedAt.Sub(now))
		}
		event := &driver.loop.events[index]
		switch token := getToken(event); token {
		case timerToken:
		case wakeToken:
			driver.collectWrites()
			driver.runTasks()
		case dataToken:
			driver.drainLiveness()
			isEmpty := driver.receiveDatagrams(driver.dataFD, node.DataChannel, maxDataBatches, Now().Add(inputTime))
			driver.loop.hasPendingWork = driver.loop.hasPendingWork || !isEmpty
			driver.recordBacklog(isEmpty)
		case vxlanToken:
			driver.drainLiveness()
			if !driver.receiveDatagrams(driver.vxlanFD, node.VXLANChannel, maxDataBatches, Now().Add(inputTime)) {
				driver.loop.hasPendingWork = true
			}
		case listenerToken:
			driver.acceptConnections()
		default:
			if token >= firstDeviceToken {
				driver.drainLiveness()
				driver.readDevice(int(token - firstDeviceToken))
			} else {
				driver.handleStreamEvent(node.ConnectionID(token), event.Events)
			}
		}
	}
	clear(driver.devices.frameCounts)
	if eventCount < maxEventsPerPoll {
		driver.loop.completePollAt = polledAt
	}
	bulkTime := clampInputTime(driver.loop.advanceTime)
	if driver.streams.priorityReads.roundLength > 0 && driver.streams.bulkReads.roundLength > 0 {
		bulkTime /= 2
	}
	driver.readBulkConnections(&driver.streams.priorityReads, bulkTime)
	driver.readBulkConnections(&driver.streams.bulkReads, bulkTime)
	driver.loop.hasUnreadInput = eventCount == maxEventsPerPoll || driver.streams.bulkReads.roundLength+driver.streams.priorityReads.roundLength > 0
	driver.reportFailures()
	return nil
}

func clampInputTime(advanceTime time.Duration) time.Duration {
	return min(max(minInputTime, advanceTime), maxInputTime)
}

// drainLiveness reads the liveness socket if node.LivenessChannel requires it, and returns the
// time for Advance.
func (driver *Driver) drainLiveness() fabric.Instant {
	loop := &driver.loop
	now := Now()
	isDue := now >= loop.deadline && loop.livenessReadAt < loop.deadline
	for range maxLivenessRereads {
		if !isDue && now.Sub(loop.livenessReadAt) <= maxLivenessAge {
			break
		}
		isDue = false
		loop.livenessReadAt = now
		driver.receiveDatagrams(driver.livenessFD, node.LivenessChannel, maxLivenessBatches, fabric.Never)
		now = Now()
	}
	return now
}

func (driver *Driver) armTimer(deadline fabric.Instant) error {
	if deadline == driver.loop.armedDeadline {
		return nil
	}
	driver.loop.armedDeadline = deadline
	if errno := setTimer(driver.timerFD, deadline); errno != 0 {
		return fmt.Errorf("timerfd_settime to %d: %w", deadline, errno)
	}
	return nil
}
