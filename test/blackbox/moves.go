package main

import (
	"fmt"
	"math/rand"
	"net"
	"slices"
	"sync"
	"time"
)

// attachVM creates the VM in rack, or completes its migration with the sequence that detachVM returned.
func (run *harness) attachVM(index, rack int, sequence uint64, isMigration bool) {
	vm := &run.record.VMs[index]
	request := object{"rack": rack, "vni": vm.VNI, "mac": makeMAC(vm.Number).String(), "ip": makeIP(vm.Number), "managed": vm.IsManaged, "migration": isMigration}
	if vm.IsManaged && !isMigration {
		sequence = uint64(time.Now().UnixNano())
	}
	if request["sequence"] = fmt.Sprint(sequence); vm.Role == roleGuest || vm.Role == roleMigrant {
		request["tap"], request["netns"] = guestDevice{index, 0}.getName(), run.guests.namespacePath
	}
	if vm.isRouted() && !run.record.Options.IsNegativeControl {
		request["ips"] = []net.IP{makeIP(vm.Number)}
	}
	start := getElapsed()
	run.callRack(rack, "vm/attach", request, &object{})
	vm.Locations = append(vm.Locations, Location{rack, start, getElapsed(), sequence})
}

// detachVM starts a migration, or deletes the VM.
func (run *harness) detachVM(index int, isMigration bool) (nextSequence uint64) {
	var response struct {
		Sequence uint64 `json:"sequence,string"`
	}
	vm, start := &run.record.VMs[index], getElapsed()
	rack := vm.Locations[len(vm.Locations)-1].Rack
	request := object{"rack": rack, "vni": vm.VNI, "mac": makeMAC(vm.Number).String(), "migration": isMigration}
	if run.callRack(rack, "vm/detach", request, &response); !isMigration {
		vm.Locations = append(vm.Locations, Location{0, start, getElapsed(), 0})
	}
	if vm.IsManaged && response.Sequence == 0 {
		return uint64(time.Now().UnixNano()) // The rack process was killed before its response.
	}
	return response.Sequence
}

// moveVMs changes mobile VMs until record.LoadEnd. Half of the draws are uniform, and half follow a Zipf distribution.
func (run *harness) moveVMs(random *rand.Rand) {
	const meanMovesPerChange = 1.5
	var changes sync.WaitGroup
	record := run.record
	mobileVMs := slices.DeleteFunc(random.Perm(len(record.VMs)), func(index int) bool { return record.VMs[index].Role != roleMobile })
	zipf, locks := rand.NewZipf(random, 1.2, 4, uint64(len(mobileVMs)-1)), make([]sync.Mutex, len(record.VMs))
	for at := record.LoadStart; at < record.LoadEnd; at += time.Duration(random.ExpFloat64() * meanMovesPerChange / record.Options.MoveRate * 1e9) {
		index, seed := mobileVMs[drawValue(random, int(zipf.Uint64()), random.Intn(len(mobileVMs)))], random.Int63()
		if sleepUntil(at); locks[index].TryLock() {
			changes.Go(func() {
				defer locks[index].Unlock()
				run.changeVM(index, rand.New(rand.NewSource(seed)))
			})
		}
	}
	changes.Wait()
}

// changeVM creates or deletes the VM, or moves it up to four times in a row, often back to the previous rack.
func (run *harness) changeVM(index int, random *rand.Rand) {
	vm := &run.record.VMs[index]
	current, previous := vm.Locations[len(vm.Locations)-1].Rack, largeRack
	if current == 0 {
		run.attachVM(index, drawNode(random, allRacks), 0, false)
		return
	}
	if target := drawNode(random, allRacks&^makeSet(current)); vm.IsManaged && run.canEvacuate(current, target) {
		run.evacuateVM(index, target, random.Intn(2) == 0)
		return
	}
	if (vm.IsManaged || run.record.Options.hasAging()) && random.Intn(20) == 0 {
		if run.detachVM(index, false); run.record.Options.hasAging() && random.Intn(8) == 0 {
			// The VM stays deleted until its address has aged out, and possibly been collected.
			sleepUntil(min(run.record.LoadEnd, getElapsed()+run.record.Options.AddressTimeout*time.Duration(80+random.Intn(200))/100))
		}
		return
	}
	for range drawValue(random, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 3, 4) {
		next := drawNode(random, allRacks&^makeSet(current))
		if run.processes[next].isKilled.Load() {
			return
		}
		if previous != current && random.Intn(5) == 0 {
			next = previous
		}
		run.attachVM(index, next, run.detachVM(index, true), true)
		if previous, current = current, next; !vm.IsManaged {
			time.Sleep(3 * time.Millisecond) // The promises exempt unmanaged moves that are less than 2 ms apart.
		}
		time.Sleep(drawMilliseconds(random, 0, 0, 2, 5, 10, 40))
	}
	if random.Intn(8) == 0 {
		run.waitForVM(index)
	}
}

// planDetachedVMs returns creation times by VM index: one per second, and 12 just before each kill of reflector 0.
func planDetachedVMs(record *Record) map[int]time.Duration {
	offsets := map[int]time.Duration{}
	addVM := func(offset time.Duration) {
		offsets[len(record.VMs)] = offset
		record.VMs = append(record.VMs, VM{firstVNI + len(offsets)%3, 10000 + len(offsets), roleDetached, true, []Location{{}}})
	}
	for offset := time.Duration(0); offset < record.Options.Duration; offset += time.Second {
		addVM(offset)
	}
	for _, fault := range record.Faults {
		for index := 0; fault.Action == actionKill && fault.From.contains(0) && index < 12; index++ {
			addVM(fault.Start - time.Duration(index)*(time.Millisecond+record.Options.SiteRoundTrip/6))
		}
	}
	return offsets
}

func (run *harness) createDetachedVM(index int, at time.Duration) {
	sleepUntil(at)
	run.attachVM(index, firstRack+index*7%(nodeCount-firstRack), 0, false)
	time.Sleep(100 * time.Millisecond)
	run.detachVM(index, true)
}
