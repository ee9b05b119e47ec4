// Package driver runs one node.Machine on Linux sockets, and implements node.Network for it.
//
// A lab runs 1,500 drivers on one host, so the cost of a wake-up matters more than throughput. One
// goroutine owns an epoll instance and a timerfd, and parks in Go's network poller on that epoll
// instance. Every socket call is non-blocking and bypasses the scheduler, and the loop uses no Go
// timer, so the runtime's monitor thread stays asleep.
package driver

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/pressure"
)

// ErrStopped is returned by Do and Run once the driver has shut down.
var ErrStopped = errors.New("the node has stopped")

// Options configures a Driver.
type Options struct {
	// Listen is the node's endpoint: UDP Port and Port+1, and TCP Port if HasListener is set.
	Listen      fabric.Endpoint
	HasListener bool
	MD5Keys     []MD5Key
	// HasPacing lets input wait for up to 50 ms while the host is overloaded.
	HasPacing bool
}

// The epoll tokens of the fixed descriptors. A connection's token is its ID.
const (
	timerToken uint64 = math.MaxUint64 - iota
	wakeToken
	dataToken
	listenerToken
	vxlanToken
)

const noDescriptor = -1

// Driver owns a node's sockets. Do, GetCounters and Release are safe from any goroutine; the
// node.Network methods may be called only before Run or from the loop.
type Driver struct {
	// Prefetcher, if set before Run, is given the datagrams that arrive together.
	Prefetcher node.DatagramPrefetcher
	// Batcher, if set before Run, tells how long input may wait on a contended host.
	Batcher node.InputBatcher
	// IsPriorityPeer, if set before Run, selects the few peers whose bulk input has its own rounds, and half of the time.
	IsPriorityPeer func(fabric.Endpoint) bool

	local   fabric.Endpoint
	machine node.Machine

	pollFD, timerFD, wakeFD        int
	dataFD, livenessFD, listenerFD int
	dataSockets                    sendSockets
	// vxlanFD, vxlanSockets and vxlanSender exist only after OpenVXLAN.
	vxlanSockets sendSockets
	vxlanFD      int
	vxlanSender  *sendBatch

	loop       loopState
	receiver   *receiveBatch
	sender     sendBatch
	streams    streamTable
	writers    writerPool
	counters   counters
	statistics statistics
	pressure   *pressure.Estimator
	pacing     pacing
	devices    deviceTable

	isStopRequested atomic.Bool
	// mutex guards the fields below, and keeps descriptors open while other goroutines use them.
	mutex      sync.Mutex
	tasks      []task
	isRunning  bool
	isReleased bool
}

type task struct {
	run    func(now fabric.Instant)
	result chan error
}

var _ node.Network = (*Driver)(nil)

// Open binds the node's sockets. The caller must call Run or Release.
func Open(options Options) (*Driver, error) {
	if options.Listen.Port == 0 || options.Listen.Port == math.MaxUint16 {
		return nil, fmt.Errorf("invalid listen endpoint %s: expected a port from 1 to 65534", options.Listen)
	}
	driver := &Driver{local: options.Listen, pacing: pacing{isEnabled: options.HasPacing}}
	for _, descriptor := range driver.getDescriptors() {
		*descriptor = noDescriptor
	}
	driver.streams.connections = map[node.ConnectionID]*connection{}
	driver.pressure = pressure.New(&driver.statistics, driver.statistics.open())
	err := driver.openPoller()
	if err == nil {
		err = driver.openSockets(options)
	}
	if err != nil {
		driver.Release()
		return nil, err
	}
	return driver, nil
}

func (driver *Driver) getDescriptors() []*int {
	return []*int{
		&driver.pollFD, &driver.timerFD, &driver.wakeFD, &driver.dataFD, &driver.livenessFD, &driver.listenerFD, &driver.vxlanFD,
		&driver.statistics.loadFD, &driver.statistics.timesFD, &driver.statistics.throttlingFD,
	}
}

func (driver *Driver) openPoller() (err error) {
	if driver.pollFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return fmt.Errorf("create epoll instance: %w", err)
	}
	// os.NewFile registers a descriptor with the network poller only if it is non-blocking.
	if err = unix.SetNonblock(driver.pollFD, true); err != nil {
		return fmt.Errorf("make epoll instance non-blocking: %w", err)
	}
	if driver.timerFD, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err != nil {
		return fmt.Errorf("create timerfd: %w", err)
	}
	if driver.wakeFD, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err != nil {
		return fmt.Errorf("create eventfd: %w", err)
	}
	// Both are edge-triggered, so neither is ever read.
	return errors.Join(
		driver.controlPoller(unix.EPOLL_CTL_ADD, driver.timerFD, unix.EPOLLIN|unix.EPOLLET, timerToken),
		driver.controlPoller(unix.EPOLL_CTL_ADD, driver.wakeFD, unix.EPOLLIN|unix.EPOLLET, wakeToken))
}

func (driver *Driver) openSockets(options Options) (err error) {
	if driver.receiver, err = newReceiveBatch(); err != nil {
		return err
	}
	if driver.dataFD, err = openDatagramSocket(driver.local); err != nil {
		return err
	}
	driver.dataSockets = newSendSockets(driver.dataFD, driver.local)
	if driver.livenessFD, err = openDatagramSocket(getChannelEndpoint(driver.local, node.LivenessChannel)); err != nil {
		return err
	}
	if options.HasListener {
		if driver.listenerFD, err = openListener(driver.local, options.MD5Keys); err != nil {
			return err
		}
		if err = driver.controlPoller(unix.EPOLL_CTL_ADD, driver.listenerFD, listenerEvents, listenerToken); err != nil {
			return err
		}
	}
	return driver.controlPoller(unix.EPOLL_CTL_ADD, driver.dataFD, unix.EPOLLIN, dataToken)
}

// Do runs function on the loop, followed by Advance, and returns once function has returned. It
// returns ErrStopped, without running function, if the driver shuts down first. Calling Do from the
// loop deadlocks.
func (driver *Driver) Do(function func(now fabric.Instant)) error {
	result := make(chan error, 1)
	driver.mutex.Lock()
	if driver.isReleased {
		result <- ErrStopped
	} else {
		driver.tasks = append(driver.tasks, task{run: function, result: result})
		signalEventFD(driver.wakeFD)
	}
	driver.mutex.Unlock()
	return <-result
}

// runTasks runs the oldest tasks for minInputTime, and leaves the others for the next poll.
func (driver *Driver) runTasks() {
	for now, end := Now(), Now().Add(minInputTime); ; now = Now() {
		driver.mutex.Lock()
		if len(driver.tasks) == 0 || now >= end {
			if len(driver.tasks) > 0 {
				signalEventFD(driver.wakeFD)
				driver.loop.hasPendingWork = true
			}
			driver.mutex.Unlock()
			return
		}
		next := driver.tasks[0]
		driver.tasks[0], driver.tasks = task{}, driver.tasks[1:]
		driver.mutex.Unlock()
		// A task can judge a path as a frame does, so it too follows the acknowledgements that have arrived.
		next.run(driver.drainLiveness())
		// The caller may now pause a guest or close its device, so no frame for that still waits.
		driver.flushDeviceOutput()
		next.result <- nil
	}
}

// Release closes the sockets of a driver that is not running, or makes Run return and close them.
// It is idempotent.
func (driver *Driver) Release() {
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	switch {
	case driver.isReleased:
	case driver.isRunning:
		driver.isStopRequested.Store(true)
		signalEventFD(driver.wakeFD)
	default:
		driver.releaseResources()
	}
}

func (driver *Driver) releaseResources() {
	driver.isReleased = true
	driver.closeConnections()
	driver.dataSockets.closeAdded()
	driver.vxlanSockets.closeAdded()
	for _, descriptor := range driver.getDescriptors() {
		if *descriptor != noDescriptor {
			closeDescriptor(*descriptor)
			*descriptor = noDescriptor
		}
	}
	if driver.receiver != nil {
		driver.receiver.release()
	}
	for _, pending := range driver.tasks {
		pending.result <- ErrStopped
	}
	driver.tasks = nil
}

func (driver *Driver) markRunning() error {
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	if driver.isReleased {
		return ErrStopped
	}
	driver.isRunning = true
	return nil
}

func (driver *Driver) shutDown() {
	driver.writers.stop()
	driver.collectWrites()
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	driver.releaseResources()
}
