package main

import (
	"slices"
	"time"
)

// network is what worked during a whole interval, derived only from the injected faults.
type network struct {
	running, killed NodeSet
	neighbors       [nodeCount]NodeSet // running nodes with a two-way underlay path
	joined          [nodeCount]NodeSet // routers with a control path through running reflectors; for a rack, through any working link
	isFaultFree     bool
}

const maxPromisedLoss, maxPromisedDelay = 0.05, 125 * time.Millisecond

type networkKey struct {
	firstEpoch, lastEpoch int
	restartGrace          time.Duration
	keepsDegradedPaths    bool
}

// getGrace limits restartGrace for a rack process, which has no table to recover.
func (fault *Fault) getGrace(restartGrace time.Duration) time.Duration {
	if fault.From&allRacks != 0 {
		return min(restartGrace, time.Second)
	}
	return restartGrace
}

func getConvergenceDeadline(record *Record, loadEnd time.Duration) time.Duration {
	deadline := loadEnd + convergenceDeadline
	for _, fault := range record.Faults {
		if deadline = max(deadline, fault.End+convergenceDeadline); fault.Action == actionKill {
			deadline = max(deadline, fault.End+promisedRestartGrace)
		}
	}
	return deadline
}

// getFinalAgingDeadline returns the time by which the last deleted unmanaged VM must have aged out.
func getFinalAgingDeadline(record *Record, loadEnd time.Duration) time.Duration {
	deadline := getConvergenceDeadline(record, loadEnd)
	if record.Options.hasAging() {
		deadline = max(deadline, loadEnd+convergenceDeadline+record.Options.getAgingDeadline())
	}
	return deadline
}

// findEpoch returns the number of fault boundaries up to and including at.
func (check *checker) findEpoch(at time.Duration) int {
	epoch, _ := slices.BinarySearch(check.boundaries, at+1)
	return epoch
}

// getNetwork is the network for deadlines, in which a degraded path does not work. It treats a killed node as stopped until restartGrace after its restart.
func (check *checker) getNetwork(from, to, restartGrace time.Duration) *network {
	return check.buildNetwork(from, to, restartGrace, false)
}

// getSafetyNetwork is the network for durability, order and isolation, in which a degraded path works.
func (check *checker) getSafetyNetwork(from, to time.Duration) *network {
	return check.buildNetwork(from, to, 0, true)
}

// isDegradation reports whether fault exceeds what the deadlines permit, but lets some packets pass.
func (fault *Fault) isDegradation() bool {
	return fault.Loss > maxPromisedLoss && (fault.Loss < 1 || fault.Filter != "") || fault.Delay+fault.Jitter > maxPromisedDelay
}

func (check *checker) buildNetwork(from, to, restartGrace time.Duration, keepsDegradedPaths bool) *network {
	key := networkKey{check.findEpoch(from), check.findEpoch(to), restartGrace, keepsDegradedPaths}
	if cached := check.networks[key]; cached != nil {
		return cached
	}
	var blocked [nodeCount]NodeSet
	result := &network{running: allNodes, isFaultFree: true}
	for _, fault := range check.Faults {
		if fault.Action == actionKill {
			fault.End += fault.getGrace(restartGrace)
		}
		if fault.Start > to || fault.End <= from {
			continue
		}
		if result.isFaultFree = false; fault.Action != actionImpair {
			result.running &^= fault.From
		}
		if fault.Action == actionKill {
			result.killed |= fault.From
		}
		isBlocking := fault.Loss == 1 && fault.Filter == "" || fault.isDegradation() && !keepsDegradedPaths
		for node := 0; isBlocking && node < nodeCount; node++ {
			if fault.From.contains(node) {
				blocked[node] |= fault.To
			} else if fault.To.contains(node) {
				blocked[node] |= fault.From
			}
		}
	}
	var sessions [nodeCount]NodeSet
	for _, node := range result.running.listNodes() {
		result.neighbors[node] = result.running &^ blocked[node]
		sessions[node] = result.neighbors[node] & getSessionPeers(node)
	}
	for _, node := range result.running.listNodes() {
		result.joined[node] = sessions[node]
		for range firstSwitch {
			for _, reflector := range (result.joined[node] & allReflectors).listNodes() {
				result.joined[node] |= sessions[reflector]
			}
		}
		for _, switchNode := range check.getWorkingLinks(result, node).listNodes() {
			result.joined[node] |= result.joined[switchNode]
		}
	}
	check.networks[key] = result
	return result
}

func (check *checker) getWorkingLinks(state *network, rack int) NodeSet {
	return check.Links[rack] & state.neighbors[rack]
}

// areCutOff reports whether each of switches was killed, or running without a reflector, at every time of the interval.
func (check *checker) areCutOff(switches NodeSet, from, to time.Duration) bool {
	for _, at := range append([]time.Duration{from}, check.boundaries[check.findEpoch(from):check.findEpoch(to+undoMargin)]...) {
		state := check.getSafetyNetwork(at, at)
		for _, node := range (switches &^ state.killed).listNodes() {
			if state.joined[node] != 0 || !state.running.contains(node) {
				return false
			}
		}
	}
	return true
}

// getTunnelPeers returns the switches that ingress reaches directly or through one relay.
func (state *network) getTunnelPeers(ingress int) (peers NodeSet) {
	for _, relay := range (state.neighbors[ingress] & allSwitches).listNodes() {
		peers |= state.neighbors[relay] & allSwitches
	}
	return peers
}

// hasKnownPath reports whether one data path from ingress into rack worked during the whole interval. Without a control
// path (promise 5 outranks 2), both switches and the link must have worked since they last had one for 1 s.
func (check *checker) hasKnownPath(ingress, rack int, from, to, restartGrace time.Duration) bool {
	state := check.getNetwork(from, to, restartGrace)
	egresses := state.getTunnelPeers(ingress) & check.getWorkingLinks(state, rack)
	for joined := state.joined[ingress]; egresses != 0 && egresses&joined == 0; from -= 250 * time.Millisecond {
		since := check.getNetwork(from-time.Second, to, restartGrace)
		if egresses &= check.getWorkingLinks(since, rack); !since.running.contains(ingress) {
			return false
		}
		joined = check.getNetwork(from-time.Second, from, restartGrace).joined[ingress]
	}
	return egresses != 0
}
