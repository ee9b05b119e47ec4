package main

import (
	"fmt"
	"math/rand"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// harness is one running fabric.
type harness struct {
	record       *Record
	lock         sync.Mutex // guards the appends to record and the updates of activeFaults
	processes    [nodeCount]*process
	devices      [nodeCount]*os.File
	guests       *guests
	vmIndexes    map[[2]int]int // by VNI and VM number
	activeFaults atomic.Pointer[[]*Fault]
	plan         *checker // has the planned faults, with times relative to record.LoadStart
	planLock     sync.Mutex
}

var startTime = time.Now()

func getElapsed() time.Duration   { return time.Since(startTime) }
func sleepUntil(at time.Duration) { time.Sleep(at - getElapsed()) }

func appendLocked[T any](run *harness, list *[]T, element T) {
	run.lock.Lock()
	defer run.lock.Unlock()
	*list = append(*list, element)
}

// runFabric starts the nodes, runs the load and the faults, and returns the record.
func runFabric(options Options) *Record {
	runtime.GOMAXPROCS(3) // More threads would spend the nodes' CPU time spinning.
	// The capacities avoid a reallocation while run.lock blocks the underlay.
	seconds := int(options.Duration.Seconds()) + 15
	record := &Record{Options: options, WallClock: startTime.UnixNano(), Hops: make([]Hop, 0, seconds*20000), Receipts: make([]Receipt, 0, seconds*7000), Frames: make([]Frame, 0, seconds*3500)}
	run, random := &harness{record: record, vmIndexes: map[[2]int]int{}}, rand.New(rand.NewSource(options.Seed))
	planFabric(record, random)
	planMigrants(record, random)
	planFaults(record, random)
	creationOffsets := planDetachedVMs(record)
	run.plan = newChecker(&Record{Links: record.Links, Faults: slices.Clone(record.Faults)}, 0)
	run.startFabric()
	record.LoadStart = getElapsed() + 500*time.Millisecond
	record.LoadEnd = record.LoadStart + options.Duration
	record.End = record.LoadStart + getFinalAgingDeadline(record, options.Duration) + 1500*time.Millisecond
	var tasks sync.WaitGroup
	tasks.Go(run.monitorHost)
	tasks.Go(func() { run.sendTraffic(rand.New(rand.NewSource(options.Seed))) })
	tasks.Go(func() { run.moveVMs(random) })
	for node := range firstRack {
		tasks.Go(func() { time.Sleep(pollInterval * time.Duration(node) / firstRack); run.pollTables(node) })
	}
	for index := range record.Faults {
		tasks.Go(func() { run.injectFault(&record.Faults[index]) })
	}
	for index, offset := range creationOffsets {
		tasks.Go(func() { run.createDetachedVM(index, record.LoadStart+offset) })
	}
	for index, vm := range record.VMs {
		if vm.Role == roleMigrant {
			tasks.Go(func() { run.migrateGuest(index, rand.New(rand.NewSource(options.Seed<<16+int64(index)))) })
		}
	}
	tasks.Wait()
	run.readFinalStates()
	run.locateVMs()
	time.Sleep(300 * time.Millisecond)
	run.lock.Lock() // Never released: the record is final.
	for _, node := range run.processes {
		node.killProcess()
	}
	return record
}

func (run *harness) startFabric() {
	fmt.Println("time 0 is", startTime.UTC().Format(time.RFC3339Nano))
	run.activeFaults.Store(&[]*Fault{})
	for index, vm := range run.record.VMs {
		run.vmIndexes[[2]int{vm.VNI, vm.Number}] = index
	}
	if run.record.Options.HasTLS {
		issueCertificates(run.record.Options)
	}
	for node := range nodeCount {
		run.processes[node] = createProcess(run.record, node)
		run.devices[node] = openTUN(run.processes[node].namespace, node)
	}
	for node := range nodeCount {
		go run.routePackets(node)
		run.processes[node].startProcess()
	}
	run.guests = createGuests(run.record.VMs)
	go run.receiveFrames()
	run.waitUntilSettled()
	for index, vm := range run.record.VMs {
		if vm.Role != roleDetached {
			run.record.VMs[index].Locations = nil
			run.attachVM(index, vm.Locations[0].Rack, 0, false)
		}
	}
	run.waitUntilSettled()
	for node := range firstSwitch {
		run.processes[node].copyDisk()
	}
	run.waitUntilSettled()
}

func (run *harness) waitUntilSettled() {
	const timeout = 3 * time.Minute
	for node, deadline := 0, getElapsed()+timeout; node < nodeCount; {
		var status nodeStatus
		if err := run.processes[node].callAdmin("status", object{}, &status); status.Settled {
			node++
		} else if time.Sleep(pollInterval); getElapsed() > deadline {
			requireSuccess(fmt.Errorf("node %d is not settled after %s: error %w", node, timeout, err))
		}
	}
}
