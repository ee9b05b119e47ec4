package driver

import (
	"bytes"
	"net"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

func TestShortMessageOvertakesRoundOfBulkReads(t *testing.T) {
	const senderCount, bulkSize, marker = 16, 32 * maxReadSize, 1
	driver := openDriver(t)
	dialDriver := func() net.Conn {
		connection, err := net.Dial("tcp4", driver.local.String())
		requireNoError(t, err)
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	quiet := dialDriver()
	var receivedSize, closedCount, overtakingCount int
	var isMarkerSent, isMarkerReceived bool
	startDriver(t, driver, &scriptedMachine{
		onStream: func(_ node.ConnectionID, data []byte) {
			if data[0] == marker {
				isMarkerReceived = true
				return
			}
			receivedSize += len(data)
			switch {
			case isMarkerReceived:
			case isMarkerSent:
				overtakingCount++
				time.Sleep(maxInputTime)
			case driver.streams.bulkReads.roundLength >= senderCount*3/4:
				_, err := quiet.Write([]byte{marker})
				isMarkerSent = err == nil
				fallthrough
			default:
				time.Sleep(maxInputTime) // The senders fill their sockets meanwhile.
			}
		},
		onDisconnect: func(node.ConnectionID) { closedCount++ },
	})
	for range senderCount {
		sender := dialDriver()
		go func() {
			_, _ = sender.Write(make([]byte, bulkSize)) // receivedSize shows a failure.
			sender.Close()
		}()
	}
	waitUntil(t, driver, func() bool { return closedCount == senderCount })
	if receivedSize != senderCount*bulkSize || !isMarkerReceived || overtakingCount >= senderCount/2 {
		t.Errorf("received %d of %d bytes; the marker arrived (%t) after %d bulk reads, expected fewer than %d",
			receivedSize, senderCount*bulkSize, isMarkerReceived, overtakingCount, senderCount/2)
	}
}

func TestPriorityPeerDoesNotWaitForTheRoundsOfOthers(t *testing.T) {
	const senderCount, readCount, priorityByte = 16, 8, 1
	driver, priorityPeer := openDriver(t), fabric.Endpoint{Port: 1}
	driver.IsPriorityPeer = func(peer fabric.Endpoint) bool { return peer == priorityPeer }
	var prioritySize, otherReadCount int
	startDriver(t, driver, &scriptedMachine{onStream: func(id node.ConnectionID, data []byte) {
		switch {
		case data[0] == priorityByte:
			driver.SetPeer(id, priorityPeer)
			prioritySize += len(data)
		case prioritySize < readCount*maxReadSize:
			// The first reads after a poll are in no round.
			if driver.streams.priorityReads.roundLength+len(driver.streams.priorityReads.connections) > 0 && len(data) == maxReadSize {
				otherReadCount++
			}
			time.Sleep(minInputTime)
		}
	}})
	for index := range senderCount + 1 {
		sender, err := net.Dial("tcp4", driver.local.String())
		requireNoError(t, err)
		t.Cleanup(func() { sender.Close() })
		data := make([]byte, 4*readCount*maxReadSize)
		if index == senderCount {
			data = bytes.Repeat([]byte{priorityByte}, len(data))
		}
		go func() { _, _ = sender.Write(data) }() // prioritySize shows a failure.
	}
	waitUntil(t, driver, func() bool { return prioritySize >= readCount*maxReadSize })
	if otherReadCount == 0 || otherReadCount > senderCount*readCount/2 {
		t.Errorf("%d reads of the priority peer waited for %d others, expected from 1 to half a round each", readCount, otherReadCount)
	}
}

func TestShortMessageOvertakesLongOnesWhileTheLoopIsBehind(t *testing.T) {
	const senderCount, longSize, marker = 16, maxReadSize / 2, 1
	driver := openDriver(t)
	var connectedCount, receivedSize, precedingSize int
	isStalled, release := make(chan struct{}), make(chan struct{})
	startDriver(t, driver, &scriptedMachine{
		onConnect: func(node.ConnectionID, fabric.Endpoint) { connectedCount++ },
		onStream: func(_ node.ConnectionID, data []byte) {
			if data[0] == marker {
				precedingSize = receivedSize
			}
			receivedSize += len(data)
			time.Sleep(2 * minInputTime)
		},
	})
	var senders []net.Conn
	for range senderCount + 1 {
		senders = append(senders, dialDriver(t, driver))
	}
	waitUntil(t, driver, func() bool { return connectedCount == len(senders) })
	go func() {
		_ = driver.Do(func(fabric.Instant) { // receivedSize shows a failure.
			close(isStalled)
			<-release
		})
	}()
	<-isStalled
	for index, sender := range senders {
		message := make([]byte, longSize)
		if index == senderCount {
			message = []byte{marker}
		}
		if _, err := sender.Write(message); err != nil {
			t.Error(err)
		}
	}
	close(release)
	waitUntil(t, driver, func() bool { return receivedSize == senderCount*longSize+1 })
	if limit := senderCount * longSize / 2; precedingSize > limit {
		t.Errorf("%d bytes preceded the short message, expected at most %d", precedingSize, limit)
	}
}
