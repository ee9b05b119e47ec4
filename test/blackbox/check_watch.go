package main

import (
	"slices"
	"time"
)

// watchedAddress is what one watcher has printed about an address.
type watchedAddress struct {
	WatchLine
	locationIndex int // the earliest true location that explains the lines so far
}

// checkWatchers checks that no watcher exits or goes back, and that each ends with the true table.
func (check *checker) checkWatchers() {
	if !check.Options.HasWatchers {
		return
	}
	var copies [watcherCount]map[[2]int]watchedAddress
	for watcher := range copies {
		copies[watcher] = map[[2]int]watchedAddress{}
	}
	for _, line := range check.WatchLines {
		key := [2]int{line.VNI, line.Number}
		copies[line.Watcher][key] = check.checkWatchLine(line, copies[line.Watcher][key])
	}
	check.counts["watch_lines"] = len(check.WatchLines)
	for _, exit := range check.WatchExits {
		check.reportViolation(violationKey{"watch_mismatches", exit.Watcher, -1, -1}, exit.At, "the watcher exited with code %d", exit.Code)
	}
	expectedRacks := check.listFinalRacks()
	for watcher, table := range copies {
		for key, rack := range expectedRacks {
			if line := table[key]; line.getLiveRack() != rack {
				check.reportViolation(violationKey{"watch_mismatches", watcher, key[1], key[0]}, check.End, "VNI %d MAC %s ends with %+v, expected rack %d", key[0], makeMAC(key[1]), line.WatchLine, rack)
			}
		}
	}
}

func (line WatchLine) getLiveRack() int {
	if line.IsWithdrawn {
		return 0
	}
	return line.Rack
}

// checkWatchLine checks that line continues a subsequence of the true locations, with a sequence number that does not fall.
func (check *checker) checkWatchLine(line WatchLine, previous watchedAddress) watchedAddress {
	key, current := violationKey{"watch_regressions", line.Watcher, line.Number, line.VNI}, watchedAddress{line, previous.locationIndex}
	if line.Sequence < previous.Sequence {
		check.reportViolation(key, line.At, "%+v follows %+v", line, previous.WatchLine)
	}
	locations, history := []Location{{Rack: line.Rack}}, ""
	if index, isKnown := check.vmIndexes[[2]int{line.VNI, line.Number}]; isKnown {
		vm := &check.VMs[index]
		locations, history = vm.Locations[:vm.findLocation(line.At)+1], vm.describeHistory(line.At)
	}
	offset := slices.IndexFunc(locations[previous.locationIndex:], func(location Location) bool { return location.Rack == line.getLiveRack() })
	switch {
	case line.IsWithdrawn && (check.Options.hasAging() || check.hasLostEveryDisk(line.At)):
		check.counts["exempt_watch_withdrawal"]++
	case offset < 0:
		check.reportViolation(key, line.At, "%+v follows %+v, %s", line, previous.WatchLine, history)
	default:
		current.locationIndex += offset
	}
	return current
}

// listFinalRacks returns the true rack, or 0, by VNI and number. It omits the detached VMs, whose only copies a fault may destroy.
func (check *checker) listFinalRacks() map[[2]int]int {
	racks := map[[2]int]int{}
	for _, static := range listStaticVMs(check.Options) {
		racks[[2]int{static.VNI, static.Number}] = static.Locations[0].Rack
	}
	for _, vm := range check.VMs {
		if vm.Role != roleDetached {
			racks[[2]int{vm.VNI, vm.Number}] = vm.Locations[len(vm.Locations)-1].Rack
		}
	}
	for number, attaches := range check.Overload.Attaches {
		if len(attaches) > 0 {
			racks[[2]int{overloadVNI, number + 1}] = getOverloadRack(number, uint64(len(attaches)))
		}
	}
	return racks
}

// hasLostEveryDisk reports whether every reflector has restarted with an old or empty disk within promisedRestartGrace before at.
func (check *checker) hasLostEveryDisk(at time.Duration) bool {
	survivors := allReflectors
	for _, fault := range check.Faults {
		if (fault.Disk == "old" || fault.Disk == "empty") && fault.Start < at && fault.End > at-promisedRestartGrace {
			survivors &^= fault.From
		}
	}
	return survivors == 0
}
