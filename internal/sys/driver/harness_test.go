package driver

import (
	"context"
	"net"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

const (
	loopbackIP  fabric.IPv4 = 0x7f000001
	testTimeout             = 30 * time.Second
)

// scriptedMachine forwards each input to a function, if that is set.
type scriptedMachine struct {
	onDatagram   func(channel node.Channel, from fabric.Endpoint, payload []byte)
	onConnect    func(id node.ConnectionID, remote fabric.Endpoint)
	onStream     func(id node.ConnectionID, data []byte)
	onDisconnect func(id node.ConnectionID)
	onAdvance    func(now fabric.Instant) fabric.Instant
}

func (machine *scriptedMachine) HandleDatagram(_ fabric.Instant, channel node.Channel, from fabric.Endpoint, payload []byte) {
	if machine.onDatagram != nil {
		machine.onDatagram(channel, from, payload)
	}
}

func (machine *scriptedMachine) HandleConnect(_ fabric.Instant, id node.ConnectionID, remote fabric.Endpoint) {
	if machine.onConnect != nil {
		machine.onConnect(id, remote)
	}
}

func (machine *scriptedMachine) HandleStream(_ fabric.Instant, id node.ConnectionID, data []byte) {
	if machine.onStream != nil {
		machine.onStream(id, data)
	}
}

func (machine *scriptedMachine) HandleDisconnect(_ fabric.Instant, id node.ConnectionID) {
	if machine.onDisconnect != nil {
		machine.onDisconnect(id)
	}
}

func (machine *scriptedMachine) Advance(now fabric.Instant) fabric.Instant {
	if machine.onAdvance != nil {
		return machine.onAdvance(now)
	}
	return fabric.Never
}

func requireNoError(test testing.TB, err error) {
	test.Helper()
	if err != nil {
		test.Fatal(err)
	}
}

func listenUDP(test testing.TB) (*net.UDPConn, fabric.Endpoint) {
	test.Helper()
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(test, err)
	test.Cleanup(func() { socket.Close() })
	return socket, fabric.Endpoint{IP: loopbackIP, Port: socket.LocalAddr().(*net.UDPAddr).AddrPort().Port()}
}

// openDriver binds a free port. It retries, because the next port or the TCP port may be taken.
func openDriver(test testing.TB) *Driver {
	test.Helper()
	var err error
	for range 100 {
		socket, endpoint := listenUDP(test)
		socket.Close()
		var driver *Driver
		if driver, err = Open(Options{Listen: endpoint, HasListener: true}); err == nil {
			test.Cleanup(driver.Release)
			return driver
		}
	}
	test.Fatal(err)
	return nil
}

// startDriver returns a function that stops the driver and waits for it.
func startDriver(test testing.TB, driver *Driver, machine node.Machine) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		if err := driver.Run(ctx, machine); err != nil {
			test.Errorf("Run: %v", err)
		}
	}()
	stop = func() {
		cancel()
		<-stopped
	}
	test.Cleanup(stop)
	return stop
}

func runOnLoop(test testing.TB, driver *Driver, function func()) {
	test.Helper()
	requireNoError(test, driver.Do(func(fabric.Instant) { function() }))
}

func receiveValue[Value any](test testing.TB, values <-chan Value) Value {
	test.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		test.Fatalf("no value within %v", testTimeout)
		panic("unreachable")
	}
}

// waitUntil evaluates condition on the driver's loop.
func waitUntil(test testing.TB, driver *Driver, condition func() bool) {
	test.Helper()
	for start, isMet := time.Now(), false; !isMet; time.Sleep(time.Millisecond) {
		runOnLoop(test, driver, func() { isMet = condition() })
		if time.Since(start) > testTimeout {
			test.Fatalf("condition not met within %v", testTimeout)
		}
	}
}
