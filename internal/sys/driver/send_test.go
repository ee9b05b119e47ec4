package driver

import (
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

func TestRefusedCoalescedMessageIsResentAsDatagrams(t *testing.T) {
	driver := openDriver(t)
	// The kernel refuses segmentation offload without checksums.
	requireNoError(t, unix.SetsockoptInt(driver.dataFD, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1))
	receiver, endpoint := listenUDP(t)
	payloads := []string{"a1", "a2", "a3", "single", "b10", "b20"}
	for _, payload := range payloads {
		driver.Send(node.DataChannel, endpoint, []byte(payload))
	}
	driver.flushDatagrams()
	if counters := driver.GetCounters(); counters.SendErrors != 0 || int(counters.DatagramsSent) != len(payloads) {
		t.Fatalf("counters are %+v, expected %d datagrams and no error", counters, len(payloads))
	}
	requireNoError(t, receiver.SetReadDeadline(time.Now().Add(testTimeout)))
	buffer := make([]byte, 100)
	for _, expected := range payloads {
		if length, err := receiver.Read(buffer); err != nil || string(buffer[:length]) != expected {
			t.Fatalf("received %q (%v), expected %q", buffer[:length], err, expected)
		}
	}
}

// enterNetworkNamespace moves the test's goroutine to a new namespace with the address 192.0.2.1/24,
// on a link on which nothing answers ARP. The thread ends with the test.
func enterNetworkNamespace(t *testing.T) {
	t.Helper()
	runtime.LockOSThread()
	_, err := exec.LookPath("ip")
	if err == nil {
		err = unix.Unshare(unix.CLONE_NEWNET)
	}
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("a network namespace needs root and iproute2: %v", err)
	}
	requireNoError(t, err)
	command := exec.CommandContext(t.Context(), "ip", "-batch", "-")
	command.Stdin = strings.NewReader("link add near type veth peer name far\naddress add 192.0.2.1/24 dev near\nlink set near up\nlink set far up\nlink set lo up\n")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

func TestUnresolvedNeighborsDoNotBlockOtherPeers(t *testing.T) {
	const stockBufferSize, localIP, deadPeerCount, roundCount = 212_992, fabric.IPv4(0xc000_0201), 16, 300
	enterNetworkNamespace(t)
	for _, listen := range []fabric.Endpoint{{IP: localIP, Port: 1800}, {Port: 1810}} {
		driver, err := Open(Options{Listen: listen})
		requireNoError(t, err)
		defer driver.Release()
		driver.dataSockets.bufferSize = stockBufferSize
		requireNoError(t, unix.SetsockoptInt(driver.dataFD, unix.SOL_SOCKET, unix.SO_SNDBUF, stockBufferSize))
		live := fabric.Endpoint{IP: localIP, Port: listen.Port + 5}
		peer, err := openDatagramSocket(live)
		requireNoError(t, err)
		defer closeDescriptor(peer)
		for round := range roundCount {
			for index := range fabric.IPv4(deadPeerCount) {
				driver.Send(node.DataChannel, fabric.Endpoint{IP: localIP + 1 + index, Port: 1800}, make([]byte, 1000))
			}
			driver.Send(node.DataChannel, live, []byte("request"))
			driver.flushDatagrams()
			source := receiveFrom(t, peer, round)
			if source.Port != int(listen.Port) {
				t.Fatalf("round %d: the source port is %d, expected %d", round, source.Port, listen.Port)
			}
			// The reply must reach the one socket that the driver reads, whatever its source.
			replier, err := openDatagramSocket(fabric.Endpoint{IP: localIP})
			requireNoError(t, err)
			requireNoError(t, unix.Sendto(replier, []byte("reply"), 0, source))
			closeDescriptor(replier)
			receiveFrom(t, driver.dataFD, round)
		}
		if second, err := Open(Options{Listen: listen}); err == nil {
			second.Release()
			t.Errorf("a second node bound %v", listen)
		}
	}
}

func receiveFrom(t *testing.T, socket, round int) *unix.SockaddrInet4 {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(time.Millisecond) {
		if _, source, err := unix.Recvfrom(socket, make([]byte, 100), 0); err == nil {
			return source.(*unix.SockaddrInet4)
		} else if time.Now().After(deadline) {
			t.Fatalf("round %d: no datagram within %v: %v", round, testTimeout, err)
		}
	}
}

// advanceCounter is a machine without input.
type advanceCounter struct {
	node.Machine
	count int
}

func (machine *advanceCounter) Advance(fabric.Instant) fabric.Instant {
	machine.count++
	return fabric.Never
}

func TestQueuedTasksDoNotStarveAdvance(t *testing.T) {
	const taskCount = 20
	driver, machine := openDriver(t), &advanceCounter{}
	var tasks sync.WaitGroup
	var starvedCount atomic.Int32
	lastCount := 0
	for range taskCount {
		tasks.Go(func() {
			_ = driver.Do(func(fabric.Instant) {
				if machine.count == lastCount {
					starvedCount.Add(1)
				}
				lastCount = machine.count
				time.Sleep(2 * minInputTime)
			})
		})
	}
	for queuedCount := 0; queuedCount < taskCount; runtime.Gosched() {
		driver.mutex.Lock()
		queuedCount = len(driver.tasks)
		driver.mutex.Unlock()
	}
	startDriver(t, driver, machine)
	if tasks.Wait(); starvedCount.Load() > 0 {
		t.Errorf("%d of %d long tasks ran without an Advance since the previous one", starvedCount.Load(), taskCount)
	}
}

func TestShorterDatagramEndsACoalescedMessage(t *testing.T) {
	driver := openDriver(t)
	first, firstEndpoint := listenUDP(t)
	second, secondEndpoint := listenUDP(t)
	// Interleaved datagrams coalesce only if the hashes of their destinations differ.
	for hashDestination(secondEndpoint) == hashDestination(firstEndpoint) {
		second, secondEndpoint = listenUDP(t)
	}
	payloads := map[fabric.Endpoint][]string{
		firstEndpoint:  {"aaa", "bbb", "c", "d", "", "ee", "fff", "gg"},
		secondEndpoint: {"h", "i", "jj", "kk", "l"},
	}
	for _, destination := range []byte("1121211221112") {
		to := map[byte]fabric.Endpoint{'1': firstEndpoint, '2': secondEndpoint}[destination]
		payload := payloads[to][0]
		driver.Send(node.DataChannel, to, []byte(payload))
		payloads[to] = append(payloads[to][1:], payload)
	}
	if count := len(driver.sender.runs); count != 7 {
		t.Errorf("got %d messages, expected 7", count)
	}
	driver.flushDatagrams()
	buffer := make([]byte, 100)
	for receiver, endpoint := range map[*net.UDPConn]fabric.Endpoint{first: firstEndpoint, second: secondEndpoint} {
		requireNoError(t, receiver.SetReadDeadline(time.Now().Add(testTimeout)))
		for _, expected := range payloads[endpoint] {
			if length, err := receiver.Read(buffer); err != nil || string(buffer[:length]) != expected {
				t.Fatalf("received %q (%v), expected %q", buffer[:length], err, expected)
			}
		}
	}
}
