package faults

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/driver"
)

func requireNoError(test testing.TB, err error) {
	test.Helper()
	if err != nil {
		test.Fatal(err)
	}
}

// liveNode is an emulator on loopback sockets.
type liveNode struct {
	test     *testing.T
	endpoint fabric.Endpoint
	driver   *driver.Driver
	emulator *Emulator
	log      recorder
	stop     func()
	// carrier receives the carrier changes, so that a test can wait without waking the node.
	carrier chan bool
}

func openLiveNode(test *testing.T) *liveNode {
	for range 100 {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		requireNoError(test, err)
		endpoint := fabric.Endpoint{IP: 0x7f000001, Port: socket.LocalAddr().(*net.UDPAddr).AddrPort().Port()}
		socket.Close()
		if opened, err := driver.Open(driver.Options{Listen: endpoint, HasListener: true}); err == nil {
			test.Cleanup(opened.Release)
			return &liveNode{test: test, endpoint: endpoint, driver: opened, log: recorder{deadline: fabric.Never}, carrier: make(chan bool, 2)}
		}
	}
	test.Fatal("no free pair of ports in 100 attempts")
	return nil
}

func (live *liveNode) startNode(labDirectory string) {
	subscriber, err := Subscribe(labDirectory, live.endpoint)
	requireNoError(live.test, err)
	live.emulator = NewEmulator(Options{Directory: subscriber.GetDirectory(), Source: subscriber, Self: live.endpoint, Network: live.driver})
	live.emulator.Attach(&live.log, Callbacks{SetCarrier: func(_ fabric.Instant, _ Link, isUp bool) { live.carrier <- isUp }})
	result := make(chan error)
	go func() { result <- live.driver.Run(context.Background(), live.emulator) }()
	live.stop = sync.OnceFunc(func() {
		live.driver.Release()
		requireNoError(live.test, <-result)
		requireNoError(live.test, subscriber.Close())
	})
	live.test.Cleanup(live.stop)
	live.runOnLoop(func() {})
}

func (live *liveNode) runOnLoop(function func()) {
	requireNoError(live.test, live.driver.Do(func(fabric.Instant) { function() }))
}

func (live *liveNode) waitForEvents(expected ...string) {
	live.test.Helper()
	var actual []string
	for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(time.Millisecond) {
		live.runOnLoop(func() { actual, live.log.events = append(actual, live.log.events...), nil })
		if len(actual) >= len(expected) {
			break
		}
	}
	if !slices.Equal(actual, expected) {
		live.test.Fatalf("events are %q, expected %q", actual, expected)
	}
}

func (live *liveNode) waitForCarrier(expected bool) {
	live.test.Helper()
	select {
	case isUp := <-live.carrier:
		if isUp != expected {
			live.test.Fatalf("carrier is %t, expected %t", isUp, expected)
		}
	case <-time.After(30 * time.Second):
		live.test.Fatal("no carrier change within 30s")
	}
}

func createLab(test *testing.T, nodes ...Node) (string, *Publisher) {
	labDirectory := test.TempDir()
	publisher, err := CreatePublisher(labDirectory, NewDirectory(nodes, RoundTrips{Site: 20 * time.Millisecond}))
	requireNoError(test, err)
	test.Cleanup(func() { requireNoError(test, publisher.Close()) })
	return labDirectory, publisher
}

func TestCarrierChangeWakesBothEndsAndReachesALateNode(t *testing.T) {
	edge, rack := openLiveNode(t), openLiveNode(t)
	labDirectory, publisher := createLab(t,
		Node{Endpoint: edge.endpoint, Role: Switch, RouterID: 1}, Node{Endpoint: rack.endpoint, Role: RackHost, Racks: []fabric.RackID{7}})
	edge.startNode(labDirectory)
	id, err := publisher.Add(Fault{Kind: LinkDown, Links: []Link{{Rack: 7, Switch: 1}}})
	requireNoError(t, err)
	edge.waitForCarrier(false)
	rack.startNode(labDirectory)
	rack.waitForCarrier(false)
	requireNoError(t, publisher.Remove(id))
	edge.waitForCarrier(true)
	rack.waitForCarrier(true)
	edge.waitForEvents()
}

func TestPeerExitIsNotNoticedThroughAPartition(t *testing.T) {
	edge, reflector := openLiveNode(t), openLiveNode(t)
	labDirectory, publisher := createLab(t,
		Node{Endpoint: edge.endpoint, Role: Switch, RouterID: 1}, Node{Endpoint: reflector.endpoint, Role: Reflector, RouterID: 2, Site: 1})
	edge.startNode(labDirectory)
	reflector.startNode(labDirectory)
	var connection node.ConnectionID
	edge.runOnLoop(func() { connection = edge.emulator.Dial(reflector.endpoint) })
	edge.waitForEvents("connect")
	edge.runOnLoop(func() { edge.emulator.Write(connection, []byte("open")) })
	reflector.waitForEvents("connect", "stream open")

	id, err := publisher.Add(Fault{Kind: Partition, Nodes: firstSwitch})
	requireNoError(t, err)
	reflector.stop()
	time.Sleep(100 * time.Millisecond)
	edge.waitForEvents()
	requireNoError(t, publisher.Remove(id))
	edge.waitForEvents("disconnect")
}

func TestConcurrentPublishersLoseNoFault(t *testing.T) {
	labDirectory, first := createLab(t)
	second, err := OpenPublisher(labDirectory)
	requireNoError(t, err)
	defer second.Close()
	var writers sync.WaitGroup
	for _, publisher := range []*Publisher{first, first, second} {
		writers.Go(func() {
			for range 20 {
				if _, err := publisher.Add(Fault{Kind: FullDisk}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	faults, err := first.GetFaults()
	if err != nil || len(faults) != 60 || faults[59].ID != 60 {
		t.Errorf("the faults are %v with error %v, expected IDs 1 to 60", faults, err)
	}
	if first.Remove(61) == nil {
		t.Error("Remove accepted a fault that is not active")
	}
}

func TestSubscribeRejectsDamagedFiles(t *testing.T) {
	for _, name := range []string{directoryFile, generationFile} {
		labDirectory, _ := createLab(t)
		requireNoError(t, os.Truncate(filepath.Join(labDirectory, name), 0))
		if _, err := Subscribe(labDirectory, fabric.Endpoint{}); err == nil {
			t.Errorf("Subscribe accepted an empty %s", name)
		}
	}
}

func TestOnlyAffectedNodesSeeANewGeneration(t *testing.T) {
	nodes := []Node{
		{Role: Switch, RouterID: 1}, {Role: Switch, RouterID: 2}, {Role: Reflector, RouterID: 3}, {Role: RackHost, Racks: []fabric.RackID{7}},
	}
	for index := range nodes {
		nodes[index].Endpoint = fabric.Endpoint{IP: 0x7f000001, Port: uint16(index + 1)}
	}
	labDirectory, publisher := createLab(t, nodes...)
	for _, test := range []struct {
		fault    Fault
		expected []int
	}{
		{Fault{Kind: LinkBlackhole, Links: []Link{{Rack: 7, Switch: 2}}}, []int{1, 3}},
		{Fault{Kind: Impair, Racks: []fabric.RackID{7}}, []int{3}},
		{Fault{Kind: SlowDisk, Nodes: []fabric.RouterID{3}}, []int{2}},
		{Fault{Kind: Partition, Nodes: []fabric.RouterID{1}, From: []fabric.RouterID{3}}, []int{0, 2}},
		{Fault{Kind: Partition, Nodes: []fabric.RouterID{1}}, []int{0, 1, 2}},
	} {
		id, err := publisher.Add(test.fault)
		requireNoError(t, err)
		var actual []int
		for index, member := range nodes {
			subscriber, err := Subscribe(labDirectory, member.Endpoint)
			requireNoError(t, err)
			if subscriber.GetGeneration() == uint64(id) {
				actual = append(actual, index)
			}
			requireNoError(t, subscriber.Close())
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%+v reached nodes %v, expected %v", test.fault, actual, test.expected)
		}
	}
}
