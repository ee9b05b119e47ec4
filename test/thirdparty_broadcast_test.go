package test

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"
)

// listenUDP returns a socket of the namespace, which is closed at the end of the test.
func (space *namespace) listenUDP(port int) *net.UDPConn {
	var connection *net.UDPConn
	if err := space.runInside(func() (err error) {
		connection, err = net.ListenUDP("udp4", &net.UDPAddr{Port: port})
		return err
	}); err != nil {
		space.t.Fatalf("listen on UDP port %d in namespace %s: %v", port, space.name, err)
	}
	space.t.Cleanup(func() { connection.Close() })
	return connection
}

// broadcastStream counts the arrivals of numbered broadcasts, which are sent every millisecond.
type broadcastStream struct {
	mutex                         sync.Mutex
	receivedCount, duplicateCount int
	longestGap                    time.Duration
}

func startBroadcastStream(sender, receiver *namespace) *broadcastStream {
	const port = 7000
	stream, output, input := &broadcastStream{}, sender.listenUDP(0), receiver.listenUDP(port)
	go func() {
		for number := uint64(0); sender.t.Context().Err() == nil; number++ {
			_, _ = output.WriteToUDP(binary.BigEndian.AppendUint64(nil, number), &net.UDPAddr{IP: net.IPv4(192, 168, 0, 255), Port: port}) // A failure counts as a loss.
			time.Sleep(time.Millisecond)
		}
	}()
	go func() {
		isReceived, receivedAt := map[[8]byte]bool{}, time.Now()
		for {
			var number [8]byte
			if _, err := input.Read(number[:]); err != nil {
				return
			}
			stream.mutex.Lock()
			if isReceived[number] {
				stream.duplicateCount++
			} else {
				stream.receivedCount++
			}
			isReceived[number], stream.longestGap, receivedAt = true, max(stream.longestGap, time.Since(receivedAt)), time.Now()
			stream.mutex.Unlock()
		}
	}()
	return stream
}

// expectNoDuplicates waits for 500 further broadcasts, and then resets the counters.
func (stream *broadcastStream) expectNoDuplicates(t *testing.T, event string) {
	t.Helper()
	getCount := func() int {
		stream.mutex.Lock()
		defer stream.mutex.Unlock()
		return stream.receivedCount
	}
	expected := getCount() + 500
	waitUntil(t, "broadcasts arrive after "+event, func() bool { return getCount() >= expected })
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if t.Logf("%s: the longest gap is %v", event, stream.longestGap.Round(time.Millisecond)); stream.duplicateCount > 0 {
		t.Errorf("%s: %d duplicates", event, stream.duplicateCount)
	}
	stream.duplicateCount, stream.longestGap = 0, 0
}

func TestBroadcastsFromFRRAreNeverDuplicated(t *testing.T) {
	t.Parallel()
	type fault func(nodes *gatewayFabric, index int, isInjected bool)
	setRules := func(nodes *gatewayFabric, isInjected bool, selectors ...string) {
		for _, selector := range selectors {
			nodes.underlay.expectSuccess(fmt.Sprintf("ip rule %s preference 10 ipproto udp %s blackhole", map[bool]string{true: "add", false: "delete"}[isInjected], selector))
		}
	}
	for name, setFault := range map[string]fault{
		"link failure": func(nodes *gatewayFabric, index int, isInjected bool) {
			port := 1800 + 2*index
			setRules(nodes, isInjected, fmt.Sprintf("sport %d dport 1902-1903", port), fmt.Sprintf("sport 1902 dport %d-%d", port, port+1))
		},
		"loss of the reflector": func(nodes *gatewayFabric, index int, isInjected bool) {
			port := 1800 + 2*index
			setRules(nodes, isInjected, fmt.Sprintf("sport %d dport 1790-1791", port), fmt.Sprintf("sport 1790 dport %d-%d", port, port+1))
		},
		"pause": func(nodes *gatewayFabric, index int, isInjected bool) {
			if err := nodes.switches[index].Process.Signal(map[bool]os.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[isInjected]); err != nil {
				nodes.t.Fatal(err)
			}
		},
		"kill": func(nodes *gatewayFabric, index int, isInjected bool) {
			if isInjected {
				killProcess(nodes.t, nodes.switches[index])
			} else {
				nodes.startVXLANSwitch(index)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, frr := startFabricWithFRR(t)
			// The rule for local addresses moves behind those of the faults.
			nodes.underlay.runScript("ip rule add preference 100 lookup local; ip rule delete preference 0")
			// The guest in rack 1 keeps the type 3 route of a switch that has lost its link to rack 2.
			nodes.addFabricGuest(1, 1)
			stream := startBroadcastStream(addBridgedGuest(frr, 3), nodes.addFabricGuest(2, 2))
			stream.expectNoDuplicates(t, "the start")
			for _, index := range []int{0, 0, 1, 1} {
				setFault(nodes, index, true)
				stream.expectNoDuplicates(t, fmt.Sprint("the fault of switch ", index+1))
				setFault(nodes, index, false)
				nodes.waitUntilSettled("switch1", "switch2", "rack1", "rack2")
				stream.expectNoDuplicates(t, fmt.Sprint("the return of switch ", index+1))
			}
		})
	}
}
