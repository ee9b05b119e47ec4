package test

import (
	"flag"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vishvananda/netns"
)

var outageFlows = flag.String("outage-flows", "udp-1000,udp-10,tcp-1000,tcp-100", "the kinds of flows that -outage runs together, as PROTOCOL-MESSAGES_PER_SECOND")

const (
	// flowsPerDirection makes it unlikely that no flow of a kind hashes to the failed path.
	flowsPerDirection = 4
	messageSize       = 100
)

// measuredFlow is one direction of a socket pair.
type measuredFlow struct {
	kind                     string
	sentBytes, receivedBytes int
	longestGap               time.Duration
}

type measuredFlows struct {
	flows      []*measuredFlow
	isStopped  atomic.Bool
	goroutines sync.WaitGroup
}

// callInside runs function on a thread in the namespace. The thread ends with its goroutine.
func callInside[Result any](space *namespace, function func() (Result, error)) Result {
	space.t.Helper()
	var result Result
	failure := make(chan error)
	go func() {
		runtime.LockOSThread()
		handle, err := netns.GetFromName(space.name)
		if err == nil {
			defer handle.Close()
			err = netns.Set(handle)
		}
		if err == nil {
			result, err = function()
		}
		failure <- err
	}()
	if err := <-failure; err != nil {
		space.t.Fatal(err)
	}
	return result
}

// connectGuests returns a socket in from, and its peer at toIP.
func connectGuests(protocol string, from, to *namespace, toIP string) (sender, receiver net.Conn) {
	if protocol == "udp" {
		receiver = callInside(to, func() (net.Conn, error) { return net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(toIP)}) })
		return callInside(from, func() (net.Conn, error) { return net.Dial("udp", receiver.LocalAddr().String()) }), receiver
	}
	listener := callInside(to, func() (net.Listener, error) { return net.Listen("tcp", toIP+":0") })
	defer listener.Close()
	return callInside(from, func() (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) }), callInside(to, listener.Accept)
}

// startMeasuredFlows starts the flows of -outage-flows in both directions between guests 1 and 2.
func startMeasuredFlows(t *testing.T, first, second *namespace) *measuredFlows {
	all, guests := &measuredFlows{}, [2]*namespace{first, second}
	for kind := range strings.SplitSeq(*outageFlows, ",") {
		var protocol string
		var rate int
		if _, err := fmt.Sscanf(kind, "%3s-%d", &protocol, &rate); err != nil || rate < 1 {
			t.Fatalf("-outage-flows has %q, expected udp or tcp, a hyphen and a rate", kind)
		}
		for index := range 2 * flowsPerDirection {
			sender, receiver := connectGuests(protocol, guests[index%2], guests[1-index%2], fmt.Sprint("192.168.0.", 2-index%2))
			flow := &measuredFlow{kind: kind}
			all.flows = append(all.flows, flow)
			all.goroutines.Go(func() { flow.receiveMessages(receiver) })
			all.goroutines.Go(func() {
				flow.sendMessages(sender, time.Second/time.Duration(rate), &all.isStopped)
				// The messages in flight still arrive. It fails only for a closed socket.
				_ = receiver.SetReadDeadline(time.Now().Add(time.Second))
			})
		}
	}
	return all
}

func (flow *measuredFlow) sendMessages(sender net.Conn, period time.Duration, isStopped *atomic.Bool) {
	defer sender.Close()
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for message := make([]byte, messageSize); !isStopped.Load(); <-ticker.C {
		_, _ = sender.Write(message) // A failed write counts as a loss.
		flow.sentBytes += messageSize
	}
}

func (flow *measuredFlow) receiveMessages(receiver net.Conn) {
	defer receiver.Close()
	for buffer, receivedAt := make([]byte, 1<<16), time.Now(); ; receivedAt = time.Now() {
		count, err := receiver.Read(buffer)
		if err != nil {
			return
		}
		flow.receivedBytes, flow.longestGap = flow.receivedBytes+count, max(flow.longestGap, time.Since(receivedAt))
	}
}

// stopAndFormat returns the longest gap, and the most lost messages, of any flow of each kind.
func (all *measuredFlows) stopAndFormat() string {
	all.isStopped.Store(true)
	all.goroutines.Wait()
	var results []string
	for flows := range slices.Chunk(all.flows, 2*flowsPerDirection) {
		gap, lostCount := time.Duration(0), 0
		for _, flow := range flows {
			gap, lostCount = max(gap, flow.longestGap), max(lostCount, (flow.sentBytes-flow.receivedBytes)/messageSize)
		}
		results = append(results, fmt.Sprintf("%s: gap %4d ms, lost %3d", flows[0].kind, gap.Milliseconds(), lostCount))
	}
	return strings.Join(results, " | ")
}
