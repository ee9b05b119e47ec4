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
