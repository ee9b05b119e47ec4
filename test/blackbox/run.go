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
	tables       [firstRack][]Entry // by node: its last recorded table

	sealedPacketCount, cleartextCount, replayCount atomic.Int64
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
	run, random := &harness{record: record}, rand.New(rand.NewSource(options.Seed))
	planFabric(record, random)
	planMigrants(record, random)
	planFaults(record, random)
	creationOffsets := planDetachedVMs(record)
	// Each optional workload has its own random stream, so that a seed keeps its links and faults.
	makeRandom := func(stream int) *rand.Rand { return rand.New(rand.NewSource(options.Seed<<16 - int64(stream))) }
	if options.HasRouting {
		planRouting(record, makeRandom(1))
	}
	if options.HasLookups {
		planLookups(record, makeRandom(2))
	}
	run.plan = newChecker(&Record{Links: record.Links, Faults: slices.Clone(record.Faults)}, 0)
	run.startFabric()
	record.LoadStart = getElapsed() + 500*time.Millisecond
	record.LoadEnd = record.LoadStart + options.Duration
	record.End = record.LoadStart + getFinalAgingDeadline(record, options.Duration) + 1500*time.Millisecond
	if options.IgnoresDeadlines {
		record.End = record.LoadEnd + time.Second
	}
	var tasks sync.WaitGroup
	run.startOptionalWorkloads(&tasks, makeRandom)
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
	record.SealedPacketCount, record.ReplayCount = int(run.sealedPacketCount.Load()), int(run.replayCount.Load())
	if options.IgnoresDeadlines {
		run.waitUntilConverged()
	} else {
		run.readFinalAnswers()
		time.Sleep(300 * time.Millisecond)
	}
	run.lock.Lock() // Never released: the record is final.
	for _, node := range run.processes {
		node.killProcess()
	}
	return record
}

func (run *harness) startOptionalWorkloads(tasks *sync.WaitGroup, makeRandom func(stream int) *rand.Rand) {
	options := run.record.Options
	tasks.Go(func() { sleepUntil(run.record.LoadStart); run.sendPackets(makeRandom(3)) })
	if options.HasRouting {
		tasks.Go(func() { run.alternateSharedSubnet(makeRandom(4)) })
	}
	for node := firstSwitch; options.HasLookups && node < firstRack; node++ {
		tasks.Go(func() { run.queryAddresses(node, makeRandom(node)) })
	}
	for watcher := 0; options.HasWatchers && watcher < watcherCount; watcher++ {
		go run.runWatcher(watcher)
	}
	if options.OverloadDuration > 0 {
		tasks.Go(run.runOverload)
	}
}

func (run *harness) readFinalAnswers() {
	run.readFinalStates()
	run.locateVMs()
	for node := 0; run.record.Options.OverloadDuration > 0 && node < firstRack; node++ {
		run.readOverloadTable(node)
	}
}

// waitUntilConverged repeats the final reads until they pass the final checks, or have started after the deadline of convergence.
func (run *harness) waitUntilConverged() {
	record := run.record
	deadline := getFinalAgingDeadline(record, record.LoadEnd)
	if record.Options.IsHostSaturated {
		deadline += 2 * time.Minute
	}
	for readCount := len(record.StateReads); ; time.Sleep(time.Second) {
		record.FinalReadStart, record.StateReads, record.Lookups = getElapsed(), record.StateReads[:readCount], nil
		for node := range firstRack {
			run.recordTables(node, true)
		}
		run.readFinalAnswers()
		run.lock.Lock()
		snapshot := *record
		run.lock.Unlock()
		snapshot.Hops, snapshot.Samples = nil, slices.Clone(snapshot.Samples)
		isConverged := true
		for key, found := range checkRecord(&snapshot, promisedRestartGrace).violations {
			isConverged = isConverged && found.last < record.FinalReadStart && key.counter != "final_mismatches" && key.counter != "watch_mismatches" && key.counter != "wrong_lookups"
		}
		if isConverged || record.FinalReadStart > deadline {
			return
		}
	}
}

func (run *harness) startFabric() {
	fmt.Println("time 0 is", startTime.UTC().Format(time.RFC3339Nano))
	run.activeFaults.Store(&[]*Fault{})
	run.vmIndexes = indexVMs(run.record.VMs)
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
	if run.record.Options.HasRouting {
		run.createNetworks()
	}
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
