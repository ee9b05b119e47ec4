package driver

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// The first backlog precedes enableArrivalTimes.
func TestBacklogAgeLastsUntilTheSocketIsEmpty(t *testing.T) {
	const sentCount, wait = maxDataBatches*receiveBatchSize + 1, 20 * time.Millisecond
	driver, receivedCount := openDriver(t), 0
	driver.machine = &scriptedMachine{onDatagram: func(node.Channel, fabric.Endpoint, []byte) { receivedCount++ }}
	for round := range 2 {
		driver.loop.completePollAt, receivedCount = Now(), 0
		for range sentCount {
			driver.Send(node.DataChannel, driver.local, []byte("small"))
			driver.flushDatagrams()
		}
		time.Sleep(wait)
		for deadline := time.Now().Add(testTimeout); receivedCount < sentCount && time.Now().Before(deadline); {
			if err := driver.pollInput(Now()); err != nil {
				t.Fatal(err)
			}
			if age := driver.GetBacklogAge(Now()); receivedCount < sentCount && age < wait {
				t.Fatalf("round %d: after %d of %d datagrams the age is %v, expected at least %v", round, receivedCount, sentCount, age, wait)
			}
		}
		if err := driver.pollInput(Now()); err != nil || driver.GetBacklogAge(Now()) != 0 {
			t.Fatalf("round %d: the age of an empty socket is %v, expected 0; error: %v", round, driver.GetBacklogAge(Now()), err)
		}
		// The kernel starts to date datagrams in a work queue.
		time.Sleep(5 * wait)
	}
}

func TestArrivalTimeIsThatOfEachDatagram(t *testing.T) {
	const wait = 20 * time.Millisecond
	driver := openDriver(t)
	var sentAt, arrivedAt []fabric.Instant
	driver.machine = &scriptedMachine{onDatagram: func(node.Channel, fabric.Endpoint, []byte) { arrivedAt = append(arrivedAt, driver.GetArrivalTime()) }}
	driver.enableArrivalTimes()
	// The first readings of the clocks count as a step.
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		sentAt, arrivedAt = nil, nil
		for range 2 {
			sentAt = append(sentAt, Now())
			driver.Send(node.DataChannel, driver.local, []byte("small"))
			driver.flushDatagrams()
			time.Sleep(wait)
		}
		driver.receiveDatagrams(driver.dataFD, node.DataChannel, 1, fabric.Never)
		for index := range arrivedAt {
			if arrivedAt[index] < sentAt[index] {
				t.Fatalf("datagram %d arrived %v before it was sent", index, sentAt[index].Sub(arrivedAt[index]))
			}
		}
		if len(arrivedAt) == 2 && arrivedAt[0] < sentAt[1] {
			return
		}
	}
	t.Errorf("the datagrams of %v arrived at %v, expected the first before the second was sent", sentAt, arrivedAt)
}

func TestStepOfTheWallClockMakesNoArrivalEarlier(t *testing.T) {
	const wait, offset = 30 * time.Millisecond, int64(time.Hour)
	for _, step := range []time.Duration{0, time.Minute, -time.Minute} {
		var clock arrivalClock
		now := fabric.Instant(time.Minute)
		clock.calibrate(int64(now)+offset, now)
		now = now.Add(time.Minute)
		clock.calibrate(int64(now)+offset+int64(step), now)
		expected := now
		if step == 0 {
			expected = now.Add(-wait)
		}
		if clock.recordArrival(now, int64(now.Add(-wait))+offset); clock.arrivedAt != expected {
			t.Errorf("after a step of %v the datagram has waited for %v, expected %v", step, now.Sub(clock.arrivedAt), now.Sub(expected))
		}
	}
}
