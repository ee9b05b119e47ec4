package explore

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// nodeSet has one bit per node.
type nodeSet uint8

func (set nodeSet) contains(node nodeIndex) bool { return set>>node&1 != 0 }

// oracle is the history that the properties depend on. Its exemptions are items 1 and 7 of docs/checker.md.
type oracle struct {
	// deleted is the latest deletion. collected is the latest that a node has collected, at the watermark collectedAt.
	deleted, collected version
	collectedAt        fabric.Timestamp
	// highest is the latest version that each switch has had in effect, in any of its lives.
	highest [nodeCount]version
	// recovering has the nodes that have lost their table. Each must get required[node][holder] back, unless
	// that holder stops, or is unreachable while a source is skipped.
	recovering nodeSet
	required   [nodeCount][nodeCount]version
	// The remaining fields describe the time since the last final state. expired has the nodes whose copy was
	// away for a retention, or came from such a node.
	expired                 nodeSet
	hasLostDisk, hasSkipped bool
}

func (f *Fabric) reportViolation(format string, arguments ...any) {
	if f.err == nil {
		f.err = fmt.Errorf(format, arguments...)
	}
}

// getKnowledge returns the version in table. A watermark stands for the tombstone that it has collected.
func (t *oracle) getKnowledge(table *disk) version {
	if v := getVersion(&table.record); v != 0 || table.retention.Watermark < t.collectedAt {
		return v
	}
	return t.collected
}

// getKnowledge returns the version in the memory of node, or on the disk of a stopped reflector.
func (f *Fabric) getKnowledge(s *State, node nodeIndex) version {
	if !s.isRunning(node) && node.isReflector() {
		return s.oracle.getKnowledge(&f.cache.disks.values[s.disks[node]])
	}
	return s.oracle.getKnowledge(&f.getView(s, node).table)
}

// getLatestCopy returns the latest version that any node outside excluded has.
func (f *Fabric) getLatestCopy(s *State, excluded nodeSet) (latest version) {
	for _, node := range f.nodes {
		if !excluded.contains(node) {
			latest = max(latest, f.getKnowledge(s, node))
		}
	}
	return latest
}

// isUnneededDeletion reports whether no node knows of deletion, and none has a live record that it must withdraw.
// A switch may then collect it, although no reflector has.
func (f *Fabric) isUnneededDeletion(s *State, deletion version) bool {
	return deletion > f.getLatestCopy(s, 0) && !slices.ContainsFunc(f.nodes, func(node nodeIndex) bool { return f.getKnowledge(s, node).isLive() })
}

// findReachable returns the running nodes to which node has a path through any chain of running reflectors.
func (f *Fabric) findReachable(s *State, node nodeIndex, reached nodeSet) nodeSet {
	reached |= 1 << node
	for _, peer := range f.peers[node] {
		switch {
		case reached.contains(peer) || !s.isRunning(peer) || s.cut.contains(node, peer):
		case peer.isReflector():
			reached = f.findReachable(s, peer, reached)
		default:
			reached |= 1 << peer
		}
	}
	return reached
}

// recordStateLoss notes what the other nodes hold. A reflector must get all of it, and a switch what it had before.
func (f *Fabric) recordStateLoss(s *State, node nodeIndex) {
	t := &s.oracle
	t.recovering |= 1 << node
	for _, holder := range f.nodes {
		if holder == node {
			continue
		}
		if t.required[node][holder] = 0; !s.isRunning(holder) || t.expired.contains(holder) {
			continue
		}
		if t.required[node][holder] = f.getKnowledge(s, holder); !node.isReflector() {
			t.required[node][holder] = min(t.required[node][holder], t.highest[node])
		}
	}
}

func (t *oracle) removeHolder(holder nodeIndex) {
	for node := range nodeCount {
		t.required[node][holder] = 0
	}
}

// finishRecovery returns the version that node must have.
func (t *oracle) finishRecovery(node nodeIndex) version {
	required := slices.Max(t.required[node][:])
	t.recovering, t.required[node] = t.recovering&^(1<<node), [nodeCount]version{}
	return required
}

func (f *Fabric) recordCrash(s *State, node nodeIndex, remaining *disk) {
	t := &s.oracle
	t.removeHolder(node)
	t.finishRecovery(node)
	if !node.isReflector() {
		t.expired &^= 1 << node
	} else if *remaining != f.getView(s, node).table {
		if t.hasLostDisk = true; *remaining != (disk{}) && max(remaining.retention.VerifiedAt, startTime) < getFabricTime(s.tick) {
			t.expired |= 1 << node
		}
	}
}

// recordAbsences precedes a tick. A switch is away if it exchanges messages with no reflector that is present,
// and a reflector if it does not with every other.
func (f *Fabric) recordAbsences(s *State) {
	var away nodeSet
	for _, node := range f.nodes {
		isWorking := func(peer nodeIndex) bool {
			return s.connected.contains(node, peer) && !s.cut.contains(node, peer) && s.queues[node][peer]|s.queues[peer][node] == 0 &&
				f.getView(s, node).sessions[peer] == sessionState{isOpen: true} && f.getView(s, peer).sessions[node] == sessionState{isOpen: true}
		}
		isAway := !s.isRunning(node) || slices.ContainsFunc(f.peers[node], func(peer nodeIndex) bool { return peer.isReflector() && !isWorking(peer) })
		if !node.isReflector() {
			isAway = s.isRunning(node) && !slices.ContainsFunc(f.peers[node], func(peer nodeIndex) bool { return isWorking(peer) && !away.contains(peer) })
		}
		if s.oracle.required[node][node] = 0; isAway {
			away |= 1 << node
			s.oracle.removeHolder(node)
		}
	}
	s.oracle.expired |= away
}

// checkEffects follows each input of node, whose view was previous.
func (f *Fabric) checkEffects(s *State, node nodeIndex, in input, previous *view, result *effects) {
	t, current := &s.oracle, f.getView(s, node)
	before, after := getVersion(&previous.table.record), getVersion(&current.table.record)
	if watermark := current.table.retention.Watermark; after == 0 && previous.table.record.IsCollectable(watermark) &&
		(before > t.collected || before == t.collected && watermark < t.collectedAt) && (node.isReflector() || f.isUnneededDeletion(s, before)) {
		t.collected, t.collectedAt = before, watermark
	}
	if in.kind == inputReceive && t.expired.contains(in.peer) && (after > before || !node.isReflector() && !previous.hasTable) {
		t.expired |= 1 << node
	}
	if in.isSilent {
		t.hasSkipped = true
	}
	f.exemptionUnreachableHolders(s)
	for _, location := range result.locations {
		f.checkLocation(s, node, location)
	}
	if node.isReflector() {
		f.checkReflector(s, node, previous, result.acknowledged)
	}
	if hasLeft := in.kind == inputLeave && !current.isImporting; before > f.getKnowledge(s, node) {
		t.removeHolder(node)
		if before > f.getLatestCopy(s, 0) && !t.expired.contains(node) && (!hasLeft || !t.hasLostDisk) && (!before.isLive() || before > t.deleted) {
			f.reportViolation("lost address: %v discards the last copy of %v", node, before)
		}
	}
	if previous.hasTable && !current.hasTable {
		f.recordStateLoss(s, node)
		if !node.isReflector() {
			// A switch that has left is its own holder, until a retention has passed.
			t.required[node][node] = t.highest[node]
		}
	}
}

func (f *Fabric) exemptionUnreachableHolders(s *State) {
	t := &s.oracle
	isSkipping := func(node nodeIndex) bool {
		return slices.ContainsFunc(f.getView(s, node).sessions[:], func(session sessionState) bool { return session.isSilent })
	}
	if t.recovering == 0 || !t.hasSkipped || !slices.ContainsFunc(f.nodes, isSkipping) {
		return
	}
	for _, node := range f.nodes {
		reachable := f.findReachable(s, node, 0)
		for _, holder := range f.nodes {
			if !reachable.contains(holder) {
				t.required[node][holder] = 0
			}
		}
	}
}

// isAcceptable reports whether a table with actual is no step back from expected. No record may stand for a deletion.
func (t *oracle) isAcceptable(actual, expected version) bool {
	return actual >= expected || !actual.isLive() && expected <= t.deleted
}

func (f *Fabric) checkLocation(s *State, node nodeIndex, location version) {
	t := &s.oracle
	expected := &t.highest[node]
	if t.recovering.contains(node) {
		*expected = t.finishRecovery(node)
	} else if t.expired.contains(node) && !t.isAcceptable(location, *expected) && (t.hasSkipped || f.getLatestCopy(s, t.expired) < *expected) {
		*expected = location
	}
	switch {
	case t.isAcceptable(location, *expected):
		if *expected = max(*expected, location); !location.isLive() && *expected != 0 {
			*expected |= 1
		}
	case location == 0:
		f.reportViolation("lost address: %v has no record after %v", node, *expected)
	case !expected.isLive():
		f.reportViolation("deleted address returns: %v has %v after %v", node, location, *expected)
	default:
		f.reportViolation("step back: %v has %v after %v", node, location, *expected)
	}
}

func (f *Fabric) checkReflector(s *State, node nodeIndex, previous *view, acknowledged version) {
	t, current := &s.oracle, f.getView(s, node)
	actual := getVersion(&current.table.record)
	if !t.isAcceptable(actual, acknowledged) {
		f.reportViolation("lost address: %v acknowledges %v, but has %v", node, acknowledged, actual)
	}
	if !current.hasTable {
		return
	}
	expected := t.getKnowledge(&previous.table)
	if t.recovering.contains(node) {
		expected = t.finishRecovery(node)
	}
	if !t.isAcceptable(actual, expected) {
		f.reportViolation("incomplete table: %v serves with %v instead of %v", node, actual, expected)
	}
}

// checkState checks a state in which only a repair or an event can change anything.
func (f *Fabric) checkState(s *State) {
	f.exemptionUnreachableHolders(s)
	if f.scratch = f.appendAutomaticSteps(f.scratch[:0], s); len(f.scratch) > 0 {
		return
	}
	f.scratch = f.appendSkips(f.appendRepairs(f.scratch, s), s)
	if s.connected&s.cut != 0 || slices.ContainsFunc(f.scratch, func(step Step) bool { return step.kind != stepRestart && step.kind != stepHeal }) {
		return
	}
	for _, node := range f.nodes {
		f.checkConvergence(s, node, len(f.scratch) == 0)
	}
	if len(f.scratch) > 0 {
		return
	}
	if s.isAnnouncing {
		f.reportViolation("deadlock: %v is never acknowledged", s.vm.version)
	}
	t := &s.oracle
	t.expired, t.hasLostDisk, t.hasSkipped = 0, false, false
	for _, node := range f.nodes {
		if t.recovering.contains(node) {
			f.recordStateLoss(s, node)
		}
	}
}

// awaitsAbsentReflector reports whether node is a reflector that has lost its table and lacks a session with another, or
// a switch that has a session with such a reflector.
func (f *Fabric) awaitsAbsentReflector(s *State, node nodeIndex) bool {
	v := f.getView(s, node)
	if node.isReflector() {
		return v.requiresMesh && slices.ContainsFunc(f.peers[node], func(peer nodeIndex) bool { return peer.isReflector() && !v.sessions[peer].isWorking() })
	}
	return slices.ContainsFunc(f.peers[node], func(peer nodeIndex) bool { return v.sessions[peer].isWorking() && f.awaitsAbsentReflector(s, peer) })
}

// checkConvergence requires that node is complete, and has the record of each of its reflectors, apart from the
// waits for an absent one. In a final state it must be complete, and have the latest of any node.
func (f *Fabric) checkConvergence(s *State, node nodeIndex, isFinal bool) {
	v := f.getView(s, node)
	actual := getVersion(&v.table.record)
	for _, peer := range f.peers[node] {
		if !v.sessions[peer].isWorking() {
			continue
		}
		var expected version
		if isFinal {
			expected = f.getLatestCopy(s, 0)
		} else if peer.isReflector() && (node.isReflector() || !f.awaitsAbsentReflector(s, peer)) {
			expected = f.getKnowledge(s, peer)
		}
		switch {
		case !v.isComplete && (isFinal || !f.awaitsAbsentReflector(s, node)):
			f.reportViolation("deadlock: %v never becomes complete", node)
		case !v.hasTable && isFinal && expected.isLive() && f.getView(s, peer).table.record.Rack == node.getRack():
			f.reportViolation("no convergence: %v does not import %v of its rack", node, expected)
		case v.hasTable && actual < expected && (actual.isLive() || expected.isLive()):
			f.reportViolation("no convergence: %v keeps %v instead of %v", node, actual, expected)
		}
	}
}
