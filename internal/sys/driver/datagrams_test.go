package driver

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

func TestReadAfterLargeMessagesIsBounded(t *testing.T) {
	const limit, sentCount = 8, 20
	driver, receivedCount := openDriver(t), 0
	driver.machine = &scriptedMachine{onDatagram: func(node.Channel, fabric.Endpoint, []byte) { receivedCount++ }}
	for range sentCount {
		driver.Send(node.DataChannel, driver.local, []byte("small"))
		driver.flushDatagrams()
	}
	for deadline := time.Now().Add(testTimeout); receivedCount < sentCount; {
		previousCount := receivedCount
		driver.receiver.meanSize = maxBatchBytes / limit
		isEmpty := driver.receiveDatagrams(driver.dataFD, node.DataChannel, maxDataBatches, fabric.Never)
		if count := receivedCount - previousCount; count > limit || isEmpty != (count < limit) || time.Now().After(deadline) {
			t.Fatalf("read %d messages after %d, and the socket is empty: %t; expected at most %d", count, previousCount, isEmpty, limit)
		}
	}
	if size := driver.receiver.meanSize; size != len("small") {
		t.Errorf("meanSize is %d after small messages", size)
	}
}
