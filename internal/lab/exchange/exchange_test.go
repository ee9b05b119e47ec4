package exchange

import (
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"
)

func startPair(t *testing.T) (first, second *Exchange) {
	var listeners []net.Listener
	var peers []Peer
	for _, name := range []string{"first", "second"} {
		listener, err := net.Listen("tcp4", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners, peers = append(listeners, listener), append(peers, Peer{name, netip.MustParseAddrPort(listener.Addr().String())})
	}
	return Start(t.Context(), listeners[0], peers, 0, time.Hour), Start(t.Context(), listeners[1], peers, 1, time.Hour)
}

func TestFetchReturnsThePublishedValue(t *testing.T) {
	first, second := startPair(t)
	defer second.Close(errClosed)
	defer first.Close(nil)
	published := make(chan error)
	go func() { published <- second.Publish("numbers", []int{1, 2}) }()
	var numbers []int
	if err := errors.Join(first.Fetch(1, "numbers", &numbers), <-published); err != nil || len(numbers) != 2 || numbers[1] != 2 {
		t.Errorf("fetched %v with error %v, expected [1 2]", numbers, err)
	}
}

// The second host has made a request, so the first knows that it has started and does not wait for the join timeout.
func TestFailureOfAHostEndsTheWaitForIt(t *testing.T) {
	first, second := startPair(t)
	defer first.Close(nil)
	if err := errors.Join(first.Publish("start", 1), second.Fetch(0, "start", new(int))); err != nil {
		t.Fatal(err)
	}
	second.Close(errors.New("corrupt history"))
	if err := first.Fetch(1, "result", new(int)); err == nil || !strings.Contains(err.Error(), "fetch result from host second") {
		t.Errorf("got error %v, expected one that names the topic and the host", err)
	}
}
