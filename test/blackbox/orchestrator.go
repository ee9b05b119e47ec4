package main

import (
	"errors"
	"fmt"
	"math/rand"
	"net"
	"os/exec"
	"strings"
	"time"
)

const (
	rackCallTimeout, rackRetryInterval = 40 * time.Second, 100 * time.Millisecond
	// stateDeadline is the time in which a reachable rack must report durable or superseded.
	stateDeadline = 3 * time.Second
	rarpEtherType = "\x80\x35"
	lookupCount   = 30
)

// tryRack repeats a request until the rack process answers it. It returns the error of a refusal,
// unless a TAP device is busy: a paused rack process keeps the device of a VM that has just left it.
func (run *harness) tryRack(rack int, path string, request object, response any) (isRetry bool, err error) {
	for deadline := getElapsed() + rackCallTimeout; ; isRetry = true {
		if err = run.processes[rack].callAdmin(path, request, response); err == nil || errors.Is(err, errRefused) && !strings.Contains(err.Error(), "resource busy") {
			return isRetry, err
		} else if getElapsed() > deadline {
			requireSuccess(err)
		} else if errors.Is(err, errStorageFailed) {
			appendLocked(run, &run.record.StorageFailures, StorageFailure{getElapsed(), rack, err.Error()})
		}
		time.Sleep(rackRetryInterval)
	}
}

// callRack permits a refusal only for a repeated detach, whose first request may have taken effect.
func (run *harness) callRack(rack int, path string, request object, response any) {
	if isRetry, err := run.tryRack(rack, path, request, response); !isRetry || path != "vm/detach" {
		requireSuccess(err)
	}
}

func (vm *VM) makeRequest(rack int, request object) object {
	request["rack"], request["vni"], request["mac"] = rack, vm.VNI, makeMAC(vm.Number).String()
	return request
}

// waitForVM records the answer of vm/wait about the VM's latest stay.
func (run *harness) waitForVM(index int) {
	var response struct{ State string }
	vm, start := &run.record.VMs[index], getElapsed()
	last := len(vm.Locations) - 1
	rack := vm.Locations[last].Rack
	run.callRack(rack, "vm/wait", vm.makeRequest(rack, object{"timeout_s": stateDeadline.Seconds()}), &response)
	appendLocked(run, &run.record.StateReads, StateRead{index, last, rack, start, getElapsed(), response.State, "durable", false})
}

// waitUntilSuperseded records the state of the VM's previous stay, once it is superseded or after stateDeadline.
func (run *harness) waitUntilSuperseded(index int) (isSuperseded bool) {
	var response []struct{ State string }
	vm := &run.record.VMs[index]
	previous := len(vm.Locations) - 2
	rack := vm.Locations[previous].Rack
	readState := func() string {
		if run.callRack(rack, "vm/list", vm.makeRequest(rack, object{}), &response); len(response) == 0 {
			return "absent"
		}
		return response[0].State
	}
	state, start := readState(), getElapsed()
	for ; state != "superseded" && getElapsed() < start+stateDeadline; state = readState() {
		time.Sleep(50 * time.Millisecond)
	}
	appendLocked(run, &run.record.StateReads, StateRead{index, previous, rack, start, getElapsed(), state, "superseded", false})
	return state == "superseded"
}

// canEvacuate reports whether source is killed, and the planned faults let its switches learn a stay in target before
// its restart. Otherwise both racks would have an emulated VM, which docs/hosts.md calls a duplicate address.
func (run *harness) canEvacuate(source, target int) bool {
	now := getElapsed() - run.record.LoadStart
	for _, fault := range run.plan.Faults {
		if fault.Action == actionKill && fault.From.contains(source) && fault.Start+undoMargin < now && now+moveDeadline < fault.End {
			run.planLock.Lock()
			defer run.planLock.Unlock()
			state := run.plan.getNetwork(now, fault.End+moveDeadline, 0)
			return run.processes[source].isKilled.Load() && run.plan.Links[source]&^state.killed&^state.joined[target] == 0 && state.joined[target]&allReflectors == allReflectors
		}
	}
	return false
}

// evacuateVM starts a managed VM in rack while its rack process is killed, and detaches the old stay after the restart.
func (run *harness) evacuateVM(index, rack int, isMigration bool) {
	vm := &run.record.VMs[index]
	source := vm.Locations[len(vm.Locations)-1].Rack
	run.attachVM(index, rack, 0, false)
	run.waitForVM(index)
	// Without deadlines the new location may still be unknown, and a deletion of the old one would then rightly withdraw the address.
	isSuperseded, options := run.waitUntilSuperseded(index), run.record.Options
	isMigration = isMigration || !isSuperseded && (options.IgnoresDeadlines || options.OverloadDuration > 0)
	run.callRack(source, "vm/detach", vm.makeRequest(source, object{"migration": isMigration}), &object{})
}

// planMigrants adds the guests that migrate. Those outside firstVNI make switches join and leave their tenant segment.
func planMigrants(record *Record, random *rand.Rand) {
	for index := range record.Options.MigrantCount {
		vni := []int{firstVNI, firstVNI + 2, firstVNI + 1}[index/2%3]
		record.VMs = append(record.VMs, VM{vni, 900 + index, roleMigrant, index%2 == 0, []Location{{Rack: drawNode(random, allRacks)}}})
	}
}

// migrateGuest repeats the steps of docs/hosts.md, section "Migration without loss", until record.LoadEnd.
func (run *harness) migrateGuest(index int, random *rand.Rand) {
	vm, device, previous := &run.record.VMs[index], 0, largeRack
	sleepRandomly := func(milliseconds ...int) { time.Sleep(drawMilliseconds(random, milliseconds...)) }
	for sleepUntil(run.record.LoadStart); getElapsed() < run.record.LoadEnd; sleepRandomly(120, 300, 700, 1500) {
		source, start := vm.Locations[len(vm.Locations)-1].Rack, getElapsed()
		target := drawNode(random, drawValue(random, allRacks, allRacks&getSiteNodes(source%siteCount))&^makeSet(source))
		if previous != source && random.Intn(4) == 0 {
			target = previous
		}
		next, sequence := guestDevice{index, 1 - device}, uint64(0)
		var rows []struct {
			Sequence uint64 `json:"sequence,string"`
			IPs      []string
		}
		if run.callRack(source, "vm/list", vm.makeRequest(source, object{}), &rows); vm.IsManaged {
			sequence = rows[0].Sequence + 2 // as "evpn vm prepare" does
		}
		request := object{
			"ip": makeIP(vm.Number), "managed": vm.IsManaged, "inactive": true, "sequence": fmt.Sprint(sequence), "tap": next.getName(), "netns": run.guests.namespacePath,
		}
		if len(rows[0].IPs) > 0 {
			request["ips"] = rows[0].IPs
		}
		run.callRack(target, "vm/attach", vm.makeRequest(target, request), &object{})
		// A restarted source has no prepared migration, and refuses the pause.
		for err := errRefused; err != nil; _, err = run.tryRack(source, "vm/pause", vm.makeRequest(source, object{}), &object{}) {
			run.callRack(source, "vm/prepare", vm.makeRequest(source, object{"to_rack": target}), &object{})
			sleepRandomly(5, 50, 200, 600)
		}
		stoppedAt := getElapsed()
		run.guests.runningDevices[index].Store(-1)
		sleepRandomly(5, 30, 100, 300)
		resumedAt := getElapsed()
		run.guests.runningDevices[index].Store(int32(next.number))
		if mac := makeMAC(vm.Number); random.Intn(2) == 0 {
			run.guests.writeFrame(next, []byte("\xff\xff\xff\xff\xff\xff"), mac, []byte(rarpEtherType+"\x00\x01\x08\x00\x06\x04\x00\x03"), mac, make([]byte, 4), mac)
			time.Sleep(20 * time.Millisecond)
		}
		run.callRack(target, "vm/activate", vm.makeRequest(target, object{}), &object{})
		vm.Locations = append(vm.Locations, Location{target, resumedAt, getElapsed(), sequence})
		appendLocked(run, &run.record.Migrations, Migration{index, source, target, device, start, stoppedAt, resumedAt})
		if run.waitForVM(index); random.Intn(2) == 0 {
			run.waitUntilSuperseded(index)
		}
		run.callRack(source, "vm/detach", vm.makeRequest(source, object{"migration": true}), &object{})
		device, previous = next.number, source
	}
}

// readFinalStates records every VM that a rack lists or should list.
func (run *harness) readFinalStates() {
	for _, rack := range allRacks.listNodes() {
		var rows []struct {
			VNI        int
			MAC, State string
		}
		start, states := getElapsed(), map[int]string{}
		run.callRack(rack, "vm/list", object{}, &rows)
		for _, row := range rows {
			if index, isKnown := run.vmIndexes[[2]int{row.VNI, decodeUint24(requireValue(net.ParseMAC(row.MAC))[3:])}]; isKnown {
				states[index] = row.State
			}
		}
		for index, vm := range run.record.VMs {
			last, expected := len(vm.Locations)-1, ""
			if vm.Locations[last].Rack == rack && vm.Role != roleDetached {
				expected = "durable"
			}
			if expected != "" || states[index] != "" {
				appendLocked(run, &run.record.StateReads, StateRead{index, last, rack, start, getElapsed(), states[index], expected, true})
			}
		}
	}
}

// locateVMs runs "evpn locate" on all switches and reflectors, for deleted and for live VMs.
func (run *harness) locateVMs() {
	counts := map[bool]int{}
	for index, vm := range run.record.VMs {
		isLive := vm.Locations[len(vm.Locations)-1].Rack != 0
		if vm.Role != roleMobile || counts[isLive] == lookupCount/2 {
			continue
		}
		counts[isLive]++
		command := exec.Command(run.record.Options.Binary, "locate", makeMAC(vm.Number).String(), "--vni", fmt.Sprint(vm.VNI))
		for _, node := range run.processes[:firstRack] {
			command.Args = append(command.Args, "--admin", node.getPath("admin.sock"))
		}
		output, _ := command.CombinedOutput()
		appendLocked(run, &run.record.Lookups, Lookup{index, command.ProcessState.ExitCode(), string(output)})
	}
}
