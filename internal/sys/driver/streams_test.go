package driver

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

func dialDriver(test testing.TB, driver *Driver) net.Conn {
	test.Helper()
	client, err := net.Dial("tcp4", driver.local.String())
	requireNoError(test, err)
	test.Cleanup(func() { client.Close() })
	requireNoError(test, client.SetDeadline(time.Now().Add(testTimeout)))
	return client
}

// The sender refills only from Advance and sets no deadline, so it relies on the Advance after a drain.
func TestMixedWritesKeepTheirOrder(t *testing.T) {
	expected := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	for _, processorCount := range []int{1, 4} {
		t.Run(strconv.Itoa(processorCount), func(t *testing.T) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
			sender, receiver := openDriver(t), openDriver(t)
			var received []byte
			result := make(chan []byte, 1)
			startDriver(t, receiver, &scriptedMachine{onStream: func(_ node.ConnectionID, data []byte) {
				if received = append(received, data...); len(received) >= len(expected) {
					result <- received
				}
			}})
			id, unsent, random := sender.Dial(receiver.local), expected, rand.New(rand.NewPCG(1, 2))
			startDriver(t, sender, &scriptedMachine{onAdvance: func(fabric.Instant) fabric.Instant {
				for len(unsent) > 0 && sender.GetBacklog(id) < 2<<20 {
					size := min(random.IntN(1<<random.IntN(19)), len(unsent))
					if random.IntN(2) == 0 {
						sender.WriteShared(id, unsent[:size])
					} else {
						scratch := bytes.Clone(unsent[:size])
						sender.Write(id, scratch)
						clear(scratch)
					}
					unsent = unsent[size:]
				}
				return fabric.Never
			}})
			if actual := receiveValue(t, result); !bytes.Equal(actual, expected) {
				t.Fatalf("received %d bytes that differ from the %d sent", len(actual), len(expected))
			}
		})
	}
}

func TestStalledPeerBoundsKernelQueueAndDelaysNobody(t *testing.T) {
	const bulkSize = 16 << 20
	sender, stalled := openDriver(t), openDriver(t)
	id := sender.Dial(stalled.local)
	sender.WriteShared(id, make([]byte, bulkSize))
	startDriver(t, sender, &scriptedMachine{onStream: sender.Write})
	waitUntil(t, sender, func() bool { return sender.GetBacklog(id) < bulkSize })
	client := dialDriver(t, sender)
	for range 100 {
		_, err := client.Write([]byte{1})
		requireNoError(t, err)
		_, err = io.ReadFull(client, make([]byte, 1))
		requireNoError(t, err)
	}
	runOnLoop(t, sender, func() {
		if queued := bulkSize - sender.GetBacklog(id); queued > 640<<10 {
			t.Errorf("the kernel took %d bytes, expected at most 640 KB", queued)
		}
	})
}

func TestRefusedDialIsReported(t *testing.T) {
	// A bound socket that does not listen refuses connections.
	socket, err := openBoundSocket(unix.SOCK_STREAM, nil, fabric.Endpoint{IP: loopbackIP})
	requireNoError(t, err)
	defer closeDescriptor(socket)
	address, err := unix.Getsockname(socket)
	requireNoError(t, err)
	refusing := fabric.Endpoint{IP: loopbackIP, Port: uint16(address.(*unix.SockaddrInet4).Port)}

	driver, failed := openDriver(t), make(chan node.ConnectionID, 2)
	driver.Close(driver.Dial(refusing))
	expected := driver.Dial(refusing)
	driver.Write(expected, []byte("early"))
	startDriver(t, driver, &scriptedMachine{
		onConnect:    func(node.ConnectionID, fabric.Endpoint) { t.Error("HandleConnect for a refused dial") },
		onDisconnect: func(id node.ConnectionID) { failed <- id },
	})
	if id := receiveValue(t, failed); id != expected {
		t.Fatalf("disconnect of connection %d, expected %d", id, expected)
	}
}

func TestDataAndFINQueuedTogetherAreBothReported(t *testing.T) {
	const clientCount = 3 * maxAcceptsPerPoll
	driver := openDriver(t)
	for range clientCount {
		client := dialDriver(t, driver)
		_, err := client.Write([]byte{1})
		requireNoError(t, err)
		client.Close()
	}
	byteCount, byteCounts := 0, make(chan int, clientCount)
	startDriver(t, driver, &scriptedMachine{
		onStream:     func(_ node.ConnectionID, data []byte) { byteCount += len(data) },
		onDisconnect: func(node.ConnectionID) { byteCounts <- byteCount },
	})
	for index := range clientCount {
		if count := receiveValue(t, byteCounts); count <= index {
			t.Fatalf("disconnect %d came after only %d bytes", index+1, count)
		}
	}
}

func TestPeerResetDuringBulkIsReported(t *testing.T) {
	driver, failed := openDriver(t), make(chan node.ConnectionID, 1)
	bulk := make([]byte, 64<<20)
	startDriver(t, driver, &scriptedMachine{
		onConnect:    func(id node.ConnectionID, _ fabric.Endpoint) { driver.WriteShared(id, bulk) },
		onDisconnect: func(id node.ConnectionID) { failed <- id },
	})
	for range 20 {
		client := dialDriver(t, driver)
		_, err := io.CopyN(io.Discard, client, 300<<10)
		requireNoError(t, err)
		client.Close()
		id := receiveValue(t, failed)
		waitUntil(t, driver, func() bool { return driver.GetBacklog(id) == 0 })
	}
}

func TestCloseResetsADialedConnection(t *testing.T) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	driver, address := openDriver(t), listener.Addr().(*net.TCPAddr).AddrPort()
	id := driver.Dial(makeEndpoint(address.Addr().As4(), address.Port()))
	startDriver(t, driver, &scriptedMachine{onStream: func(node.ConnectionID, []byte) { driver.Close(id) }})
	accepted, err := listener.Accept()
	requireNoError(t, err)
	defer accepted.Close()
	requireNoError(t, accepted.SetDeadline(time.Now().Add(testTimeout)))
	_, err = accepted.Write([]byte{1})
	requireNoError(t, err)
	if _, err := io.ReadAll(accepted); !errors.Is(err, unix.ECONNRESET) {
		t.Fatalf("read ended with error %v, expected ECONNRESET", err)
	}
}

func TestCloseWritesQueuedBytesAndPortIsReusable(t *testing.T) {
	driver := openDriver(t)
	stop := startDriver(t, driver, &scriptedMachine{
		onConnect: func(id node.ConnectionID, _ fabric.Endpoint) {
			driver.Write(id, []byte("notification"))
			driver.Close(id)
		},
		onDisconnect: func(node.ConnectionID) { t.Error("HandleDisconnect after Close") },
	})
	data, err := io.ReadAll(dialDriver(t, driver))
	if err != nil || string(data) != "notification" {
		t.Fatalf("read %q and error %v, expected the queued bytes", data, err)
	}
	stop()
	restarted, err := Open(Options{Listen: driver.local, HasListener: true})
	requireNoError(t, err)
	restarted.Release()
}
