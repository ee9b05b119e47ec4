package driver

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/node/nodetest"
)

func TestNowReadsClockMonotonic(t *testing.T) {
	before := Now()
	var reading unix.Timespec
	requireNoError(t, unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading))
	if after := Now(); reading.Nano() < int64(before) || reading.Nano() > int64(after) {
		t.Fatalf("CLOCK_MONOTONIC is %d, expected %d to %d", reading.Nano(), before, after)
	}
}

func TestOpenRejectsUnusableEndpoints(t *testing.T) {
	for _, endpoint := range []fabric.Endpoint{{IP: loopbackIP}, {IP: loopbackIP, Port: 65535}, openDriver(t).local} {
		if _, err := Open(Options{Listen: endpoint}); err == nil || !strings.Contains(err.Error(), endpoint.String()) {
			t.Errorf("Open(%s) returned %v, expected an error that names the endpoint", endpoint, err)
		}
	}
}

func TestDatagramsArriveInOrderFromTheDataSocket(t *testing.T) {
	sender, receiver := openDriver(t), openDriver(t)
	sizes := []int{0, 1, 65507}
	for size := range 100 {
		sizes = append(sizes, size)
	}
	var counts [2]int
	startDriver(t, receiver, &scriptedMachine{onDatagram: func(channel node.Channel, from fabric.Endpoint, payload []byte) {
		if expected := strings.Repeat("x", sizes[counts[channel]]); from != sender.local || string(payload) != expected {
			t.Errorf("got %d bytes from %s, expected %d from %s", len(payload), from, len(expected), sender.local)
		}
		counts[channel]++
	}})
	startDriver(t, sender, &scriptedMachine{})
	runOnLoop(t, sender, func() {
		sender.Send(node.DataChannel, receiver.local, make([]byte, 65508))
		for _, size := range sizes {
			sender.Send(node.DataChannel, receiver.local, []byte(strings.Repeat("x", size)))
			sender.Send(node.LivenessChannel, receiver.local, []byte(strings.Repeat("x", size)))
		}
	})
	waitUntil(t, receiver, func() bool { return counts == [2]int{len(sizes), len(sizes)} })
	if counters := sender.GetCounters(); counters.SendErrors != 1 {
		t.Errorf("SendErrors is %d, expected 1 for the oversized datagram", counters.SendErrors)
	}
}

func TestLivenessIsDrainedBeforeTheDeadline(t *testing.T) {
	const datagramCount = 200
	sender, receiver := openDriver(t), openDriver(t)
	receivedCount, isStarted := 0, false
	countAtDeadline := make(chan int, 1)
	startDriver(t, receiver, &scriptedMachine{
		onDatagram: func(node.Channel, fabric.Endpoint, []byte) { receivedCount++ },
		onAdvance: func(now fabric.Instant) fabric.Instant {
			if isStarted {
				countAtDeadline <- receivedCount
				return fabric.Never
			}
			isStarted = true
			for range datagramCount {
				sender.Send(node.LivenessChannel, receiver.local, []byte{1})
			}
			sender.flushDatagrams()
			return now.Add(50 * time.Millisecond)
		},
	})
	if count := receiveValue(t, countAtDeadline); count != datagramCount {
		t.Fatalf("Advance ran after %d datagrams, expected %d", count, datagramCount)
	}
}

func TestLivenessIsDrainedBeforeTask(t *testing.T) {
	sender, receiver := openDriver(t), openDriver(t)
	receivedCount := 0
	startDriver(t, receiver, &scriptedMachine{onDatagram: func(node.Channel, fabric.Endpoint, []byte) { receivedCount++ }})
	runOnLoop(t, receiver, func() {})
	time.Sleep(10 * maxLivenessAge)
	sender.Send(node.LivenessChannel, receiver.local, []byte{1})
	sender.flushDatagrams()
	time.Sleep(10 * maxLivenessAge)
	runOnLoop(t, receiver, func() {
		if receivedCount != 1 {
			t.Errorf("the task ran after %d datagrams, expected 1", receivedCount)
		}
	})
}

func TestTimerFiresDuringADatagramFlood(t *testing.T) {
	driver := openDriver(t)
	deadline, expiryCount := Now(), 0
	startDriver(t, driver, &scriptedMachine{
		onDatagram: func(channel node.Channel, from fabric.Endpoint, payload []byte) {
			driver.Send(channel, from, payload)
			driver.Send(channel, from, payload)
		},
		onAdvance: func(now fabric.Instant) fabric.Instant {
			if now >= deadline {
				expiryCount++
				deadline = now.Add(5 * time.Millisecond)
				driver.Send(node.DataChannel, driver.local, make([]byte, 1000))
			}
			return deadline
		},
	})
	waitUntil(t, driver, func() bool { return expiryCount > 10 && driver.GetCounters().DataOverflows > 0 })
}

func TestBusyLoopYieldsOnOneProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	driver, advanceCount := openDriver(t), 0
	startDriver(t, driver, &scriptedMachine{onAdvance: func(now fabric.Instant) fabric.Instant {
		advanceCount++
		return now
	}})
	waitUntil(t, driver, func() bool { return advanceCount > 1000 })
}

func TestDoRunsOrFailsDuringShutdown(t *testing.T) {
	driver, runCount := openDriver(t), 0
	stop := startDriver(t, driver, &scriptedMachine{})
	var callers sync.WaitGroup
	successCounts := make([]int, 4)
	for index := range successCounts {
		callers.Go(func() {
			for driver.Do(func(fabric.Instant) { runCount++ }) == nil {
				successCounts[index]++
			}
		})
	}
	waitUntil(t, driver, func() bool { return runCount > 100 })
	stop()
	callers.Wait()
	if total := successCounts[0] + successCounts[1] + successCounts[2] + successCounts[3]; total != runCount {
		t.Errorf("Do succeeded %d times, but ran %d functions", total, runCount)
	}
	if err := driver.Run(context.Background(), &scriptedMachine{}); !errors.Is(err, ErrStopped) {
		t.Errorf("second Run returned %v, expected ErrStopped", err)
	}
}

func TestRelayDoesNotAllocate(t *testing.T) {
	driver := openDriver(t)
	driver.machine = nodetest.NewRelay(driver, driver.local)
	driver.Send(node.DataChannel, driver.local, make([]byte, 100))
	allocationCount := testing.AllocsPerRun(100, func() { requireNoError(t, driver.runIteration(Now())) })
	if count := driver.GetCounters().DatagramsReceived; allocationCount != 0 || count == 0 {
		t.Fatalf("%v allocations per iteration for %d datagrams, expected 0 for at least 1", allocationCount, count)
	}
}
