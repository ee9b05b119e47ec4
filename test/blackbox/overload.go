package main

import (
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	overloadVNI, overloadVMCount, overloadWorkerCount = 95, 4096, 1024
	// overloadRecoveryTime is the time after the overload in which no deadline applies. The final checks do not wait for its end.
	overloadRecoveryTime, overloadReadInterval = 15 * time.Second, 200 * time.Millisecond
)

// Overload is a period in which overloadWorkerCount clients create and move managed VMs without a pause.
type Overload struct {
	Start, End time.Duration
	Attaches   [][]time.Duration // by VM: the end of each attach call. The one at index i has the sequence number i+1
	Reads      []OverloadRead
}

// OverloadRead is a node's table of overloadVNI, by VM. An absent or withdrawn row has rack 0.
type OverloadRead struct {
	Node, PID  int
	Start, End time.Duration
	Racks      []int
	Sequences  []uint64
}

// getOverloadRack returns the rack of the VM with number at sequence. It differs from that of the previous sequence number.
func getOverloadRack(number int, sequence uint64) int {
	const rackCount = nodeCount - firstRack
	return firstRack + (number+int(sequence)*(1+number/rackCount%(rackCount-1)))%rackCount
}

// getOverloadOffset returns the start of the overload, relative to that of the load.
func (options Options) getOverloadOffset() time.Duration { return options.Duration / 5 }

func (run *harness) runOverload() {
	var workers sync.WaitGroup
	overload, options := &run.record.Overload, run.record.Options
	sleepUntil(run.record.LoadStart + options.getOverloadOffset())
	overload.Start, overload.Attaches = getElapsed(), make([][]time.Duration, overloadVMCount)
	overload.End = overload.Start + options.OverloadDuration
	for worker := range overloadWorkerCount {
		workers.Go(func() {
			for number := worker; getElapsed() < overload.End; number = (number + overloadWorkerCount) % overloadVMCount {
				vm, sequence := VM{VNI: overloadVNI, Number: number + 1}, uint64(len(overload.Attaches[number]))
				if sequence > 0 {
					rack := getOverloadRack(number, sequence)
					run.callRack(rack, "vm/detach", vm.makeRequest(rack, object{"migration": true}), &object{})
				}
				rack := getOverloadRack(number, sequence+1)
				request := object{"ip": makeIP(vm.Number), "managed": true, "migration": sequence > 0, "sequence": fmt.Sprint(sequence + 1)}
				run.callRack(rack, "vm/attach", vm.makeRequest(rack, request), &object{})
				overload.Attaches[number] = append(overload.Attaches[number], getElapsed())
			}
		})
	}
	for node := 0; getElapsed() < run.record.End; node = (node + 1) % firstRack {
		run.readOverloadTable(node)
		time.Sleep(overloadReadInterval)
	}
	workers.Wait()
}

// readOverloadTable records the table of node, unless it does not serve or a restart interrupts the read.
func (run *harness) readOverloadTable(node int) {
	var before, after nodeStatus
	var rows []addressRow
	process, start := run.processes[node], getElapsed()
	if process.callAdmin("status", object{}, &before) != nil || process.callAdmin("addresses", object{"vni": overloadVNI, "limit": 100000}, &rows) != nil ||
		process.callAdmin("status", object{}, &after) != nil || before.PID != after.PID || !before.Serving {
		return
	}
	read := OverloadRead{node, before.PID, start, getElapsed(), make([]int, overloadVMCount), make([]uint64, overloadVMCount)}
	for _, row := range rows {
		if number := decodeUint24(requireValue(net.ParseMAC(row.MAC))[3:]) - 1; row.WithdrawnAt == 0 {
			read.Racks[number], read.Sequences[number] = row.Rack, row.Sequence
		}
	}
	appendLocked(run, &run.record.Overload.Reads, read)
}
