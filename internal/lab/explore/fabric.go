package explore

import (
	"cmp"
	"fmt"
	"slices"

	"bilvane.example/evpn/internal/codec/wire"
)

// pairSet is a set of ordered pairs of nodes.
type pairSet uint32

func getPairBit(node, peer nodeIndex) pairSet { return 1 << (node*nodeCount + peer) }
func getPairBits(node, peer nodeIndex) pairSet {
	return getPairBit(node, peer) | getPairBit(peer, node)
}

func (set pairSet) contains(node, peer nodeIndex) bool { return set&getPairBit(node, peer) != 0 }

// State is a state of the whole fabric.
type State struct {
	processes [nodeCount]processID
	// queues[node][peer] lists the batches in flight from peer to node. A batch is the output of one input.
	queues [nodeCount][nodeCount]listID
	// connected has the sessions whose connection works, cut those without a path, and delayed the streams to skip.
	connected, cut, delayed pairSet
	// diskHistories lists the disks with which a reflector may restart. disks holds that of a stopped one.
	diskHistories [S1]listID
	disks         [S1]uint16
	startCounts   [nodeCount]uint8
	tick          uint8
	vm            locationEpoch
	// firstDeletion is kept only while Bounds.Repeats allows its repetition.
	firstDeletion locationEpoch
	// isAnnouncing means that the rack repeats vm, because no switch has reported an acknowledgement.
	isAnnouncing bool
	// setupCount is the number of steps of Configuration.Setup that remain.
	setupCount uint8
	bounds     Bounds
	oracle     oracle
}

func (s *State) isRunning(node nodeIndex) bool { return s.processes[node] != 0 }

// Fabric is the Model of replication and readiness.
type Fabric struct {
	Configuration
	cache   *processCache
	initial State
	// err is the first violation of the current step.
	err     error
	scratch []Step
}

// NewFabric starts the nodes, and runs the fixed schedule until the VM's first location epoch is acknowledged.
func NewFabric(configuration Configuration) (*Fabric, error) {
	f := &Fabric{Configuration: configuration}
	f.derivePeers()
	f.cache = newProcessCache(&f.Configuration)
	s := State{vm: locationEpoch{version: 2, host: S1}, isAnnouncing: true}
	var path []Step
	for steps := f.AppendSteps(nil, &s); len(steps) > 0; steps = f.AppendSteps(nil, &s) {
		if len(path) == 0 {
			f.initial = s
		}
		path = append(path, steps[0])
		err := f.ApplyStep(&s, steps[0])
		if len(path) == maxWalkLength {
			err = errLivelock
		}
		if err != nil {
			return nil, fmt.Errorf("first start: %w", buildViolation(f, path, err))
		}
	}
	s.bounds, s.setupCount = configuration.Bounds, uint8(len(configuration.Setup))
	f.recordDisks(&s)
	f.initial = s
	return f, nil
}

// GetInitialState implements Model.
func (f *Fabric) GetInitialState() State { return f.initial }

// CountProcessStates returns the number of distinct states of single processes, and of their transitions.
func (f *Fabric) CountProcessStates() (stateCount, transitionCount int) {
	return len(f.cache.states.values), len(f.cache.transitions)
}

func (f *Fabric) getView(s *State, node nodeIndex) *view { return f.cache.getView(s.processes[node]) }

// getBatch returns the messages that node receives next from peer.
func (f *Fabric) getBatch(s *State, node, peer nodeIndex) []uint32 {
	lists := f.cache.lists.lists
	return lists[lists[s.queues[node][peer]][0]]
}

// ApplyStep implements Model.
func (f *Fabric) ApplyStep(s *State, step Step) error {
	f.err = nil
	if s.setupCount == 0 {
		s.bounds.countStep(step)
	} else if step.kind >= stepRestart {
		s.setupCount--
	}
	if f.IsProgress(step) {
		f.applyProgress(s, step)
	} else {
		f.applyEvent(s, step)
	}
	f.recordDisks(s)
	f.checkState(s)
	return f.err
}

func (f *Fabric) applyProgress(s *State, step Step) {
	switch node, peer := step.node, step.peer; step.kind {
	case stepAnnounce:
		f.applyInput(s, node, input{kind: inputAnnounce, locationEpoch: s.vm})
	case stepDeliver:
		f.deliverMessages(s, node, peer, len(f.getBatch(s, node, peer)))
	case stepClose:
		f.applyInput(s, node, input{kind: inputClose, peer: peer})
	case stepSuspend:
		f.applyInput(s, node, input{kind: inputSuspend, peer: peer})
	case stepResume:
		f.applyInput(s, node, input{kind: inputResume, peer: peer})
	case stepConnect:
		s.connected |= getPairBits(node, peer)
		f.applyInput(s, node, input{kind: inputOpen, peer: peer})
		f.applyInput(s, peer, input{kind: inputOpen, peer: node})
	case stepRestart:
		f.restartNode(s, node)
	case stepHeal:
		s.cut &^= getPairBits(node, peer)
		f.restoreContact(s, node, peer)
	case stepTimer:
		f.applyInput(s, node, input{kind: inputTimer})
	case stepRelease:
		s.delayed &^= getPairBit(node, peer)
	default:
		f.applyInput(s, node, input{kind: inputPace, peer: peer})
	}
}

func (f *Fabric) applyEvent(s *State, step Step) {
	switch node, peer := step.node, step.peer; step.kind {
	case stepDelay:
		if s.delayed |= getPairBit(node, peer); step.argument > 0 {
			f.deliverMessages(s, node, peer, int(step.argument))
		}
	case stepSkip:
		f.applyInput(s, node, input{kind: inputIdleTime, peer: peer, isSilent: true})
	case stepTimeout:
		f.skipAllSources(s)
	case stepAbort:
		s.connected &^= s.cut
	case stepMove:
		s.vm, s.isAnnouncing = locationEpoch{version: s.vm.version&^1 + 2, host: node, tick: s.tick, hasRevision: f.IncrementsSequence}, true
	case stepDelete:
		s.vm.version, s.isAnnouncing = s.vm.version+1, true
		if s.oracle.deleted = s.vm.version; s.bounds.Repeats > 0 && s.firstDeletion.version == 0 {
			s.firstDeletion = s.vm
		}
	case stepRepeat:
		f.applyInput(s, node, input{kind: inputAnnounce, locationEpoch: s.firstDeletion})
	case stepJoin:
		f.applyInput(s, node, input{kind: inputJoin})
	case stepLeave:
		f.applyInput(s, node, input{kind: inputLeave})
	case stepTick:
		f.advanceTime(s)
	case stepReset:
		s.connected &^= getPairBits(node, peer)
	case stepPartition:
		s.cut |= getPairBits(node, peer)
	case stepIsolate:
		for _, peer := range f.peers[node] {
			s.cut |= getPairBits(node, peer)
		}
	case stepPause:
		f.applyInput(s, node, input{kind: inputPace, peer: peer, pacing: pacing(step.argument)})
	case stepExpire:
		s.queues[node][peer] = f.expireRoutes(s, node, peer)
	default:
		f.crashNode(s, node, step.argument)
	}
}

// applyInput runs the process of node, and queues its output.
func (f *Fabric) applyInput(s *State, node nodeIndex, in input) {
	previous, result := s.processes[node], f.cache.getTransition(transitionKey{s.processes[node], node, in})
	s.processes[node], f.err = result.to, cmp.Or(f.err, result.err)
	v := f.getView(s, node)
	for _, peer := range f.peers[node] {
		if batch := result.batches[peer]; batch != 0 && s.connected.contains(node, peer) {
			s.queues[peer][node] = f.cache.lists.appendItems(s.queues[peer][node], uint32(batch))
		}
		if !v.sessions[peer].isOpen && f.cache.getView(previous).sessions[peer].isOpen {
			s.connected, s.queues[node][peer] = s.connected&^getPairBits(node, peer), 0
		}
	}
	if !node.isReflector() && result.acknowledged == s.vm.version {
		s.isAnnouncing = false
	}
	f.checkEffects(s, node, in, f.cache.getView(previous), &result.effects)
}

// deliverMessages delivers the first count messages of the next batch.
func (f *Fabric) deliverMessages(s *State, node, peer nodeIndex, count int) {
	lists, batch := &f.cache.lists, f.getBatch(s, node, peer)
	queue := lists.lists[s.queues[node][peer]]
	delivered, remaining := listID(queue[0]), listID(0)
	if count < len(batch) {
		delivered, remaining = lists.appendItems(0, batch[:count]...), lists.appendItems(0, uint32(lists.appendItems(0, batch[count:]...)))
	}
	s.queues[node][peer] = lists.appendItems(remaining, queue[1:]...)
	f.applyInput(s, node, input{kind: inputReceive, peer: peer, id: uint32(delivered)})
}

// expireRoutes returns the stream from peer to node with a wire.Lease instead of each route. The model
// Lease checks when that happens.
func (f *Fabric) expireRoutes(s *State, node, peer nodeIndex) (queue listID) {
	if peer.isReflector() {
		return s.queues[node][peer]
	}
	lists := &f.cache.lists
	for _, batch := range lists.lists[s.queues[node][peer]] {
		var expired listID
		for _, id := range lists.lists[batch] {
			if addresses, isAddresses := f.cache.messages.values[id].(*wire.Addresses); isAddresses && !addresses.IsBulk {
				id = f.cache.internMessage(&wire.Lease{})
			}
			expired = lists.appendItems(expired, id)
		}
		queue = lists.appendItems(queue, uint32(expired))
	}
	return queue
}

func (f *Fabric) skipAllSources(s *State) {
	for _, node := range f.nodes {
		for _, peer := range f.peers[node] {
			if f.canSkip(s, node, peer) {
				f.applyInput(s, node, input{kind: inputIdleTime, peer: peer, isSilent: true})
			}
		}
	}
}

// restoreContact ends the skipping between two nodes at once. The promises allow 200 ms and two round trips.
func (f *Fabric) restoreContact(s *State, node, peer nodeIndex) {
	for _, pair := range [...][2]nodeIndex{{node, peer}, {peer, node}} {
		if f.getView(s, pair[0]).sessions[pair[1]].isSilent && s.isRunning(pair[1]) && !s.cut.contains(node, peer) {
			f.applyInput(s, pair[0], input{kind: inputIdleTime, peer: pair[1]})
		}
	}
}

// advanceTime lets one retention pass. No route stays in a stream or unacknowledged for that long: its lease ends.
func (f *Fabric) advanceTime(s *State) {
	f.recordAbsences(s)
	if s.tick++; s.isAnnouncing && s.vm.version.isLive() {
		// The VM is confirmed again, under a new number.
		s.vm.version, s.vm.tick = s.vm.version+2, s.tick
	}
	for _, node := range f.nodes {
		for _, peer := range f.peers[node] {
			s.queues[node][peer] = f.expireRoutes(s, node, peer)
		}
		if s.isRunning(node) {
			f.applyInput(s, node, input{kind: inputTick})
		}
	}
}

func (f *Fabric) crashNode(s *State, node nodeIndex, diskID uint16) {
	f.recordCrash(s, node, &f.cache.disks.values[diskID])
	if s.processes[node], s.queues[node] = 0, [nodeCount]listID{}; node.isReflector() {
		history := f.cache.lists.lists[s.diskHistories[node]]
		s.disks[node], s.diskHistories[node] = diskID, f.cache.lists.appendItems(0, history[:slices.Index(history, uint32(diskID))+1]...)
	}
	for _, peer := range f.peers[node] {
		s.connected &^= getPairBits(node, peer)
	}
	if f.getLatestCopy(s, 0) < s.oracle.collected {
		// No node knows of the collection any more, so a later watermark does not stand for it.
		s.oracle.collected, s.oracle.collectedAt = 0, 0
	}
}

func (f *Fabric) restartNode(s *State, node nodeIndex) {
	s.startCounts[node]++
	start := input{kind: inputStart, tick: s.tick, startCount: s.startCounts[node]}
	if node.isReflector() {
		start.id, s.disks[node] = uint32(s.disks[node]), 0
	}
	f.recordStateLoss(s, node)
	f.applyInput(s, node, start)
	for _, peer := range f.peers[node] {
		if !node.isReflector() && s.isRunning(peer) {
			f.applyInput(s, peer, input{kind: inputPeerStart, peer: node})
		}
		f.restoreContact(s, node, peer)
	}
}

// recordDisks adds each reflector's disk to its history, while a crash may still use that.
func (f *Fabric) recordDisks(s *State) {
	if s.bounds.ReflectorCrashes == 0 && s.setupCount == 0 {
		s.diskHistories = [S1]listID{}
		return
	}
	for node := range S1 {
		current := f.getView(s, node).stored
		// A stopped reflector has the empty disk, with which each history starts.
		for _, id := range [...]uint32{0, f.cache.disks.intern(current, current)} {
			if history := &s.diskHistories[node]; !slices.Contains(f.cache.lists.lists[*history], id) {
				*history = f.cache.lists.appendItems(*history, id)
			}
		}
	}
}
