package explore

import "slices"

type stepKind uint8

const (
	// The fixed schedule takes the first of these that is enabled.
	stepAnnounce stepKind = iota
	stepDeliver
	stepClose
	stepSuspend
	stepResume
	stepConnect
	// These repair a fault or end a delay.
	stepRestart
	stepHeal
	stepRelease
	stepUnpause
	stepTimer
	// These are no progress.
	stepDelay
	stepSkip
	stepTimeout
	stepAbort
	stepMove
	stepDelete
	stepJoin
	stepLeave
	stepTick
	stepReset
	stepPartition
	stepIsolate
	stepCrashReflector
	stepCrashSwitch
	stepPause
	stepExpire
	stepRepeat
)

// Step is one choice. It occurs at node, and may concern the session with peer.
type Step struct {
	kind         stepKind
	node, peer   nodeIndex
	isPreemption bool
	// argument is a disk, a pacing, or the number of messages that arrive before a delay.
	argument uint16
}

// IsProgress implements Model.
func (*Fabric) IsProgress(step Step) bool { return step.kind < stepDelay }

// AppendSteps implements Model.
func (f *Fabric) AppendSteps(steps []Step, s *State) []Step {
	steps = f.appendAutomaticSteps(steps, s)
	isBusy, isUnbounded := len(steps) > 0, s.bounds.Preemptions == Unbounded
	if s.setupCount > 0 && !isBusy {
		next := f.Setup[len(f.Setup)-int(s.setupCount)]
		if next.kind == stepCrashReflector {
			next.argument = uint16(f.cache.lists.lists[s.diskHistories[next.node]][next.argument])
		}
		return append(steps, next)
	}
	if s.setupCount > 0 || isBusy && !isUnbounded {
		if steps = steps[:1]; s.setupCount > 0 || s.bounds.Preemptions == 0 {
			return steps
		}
		steps = f.appendDelays(steps, s, steps[0])
	}
	steps = f.appendRepairs(steps, s)
	if steps = f.appendSkips(steps, s); s.connected&s.cut != 0 {
		steps = append(steps, Step{kind: stepAbort})
	}
	steps = f.appendEvents(steps, s, isBusy)
	for index := 1; index < len(steps) && isBusy && !isUnbounded; index++ {
		steps[index].isPreemption = true
	}
	return steps
}

// appendAutomaticSteps appends what the nodes and the network do by themselves.
func (f *Fabric) appendAutomaticSteps(steps []Step, s *State) []Step {
	if v := f.getView(s, s.vm.host); s.isAnnouncing && v.isOnline && v.sessions[s.vm.host].pacing == pacingImmediate && v.route != s.vm.version {
		steps = append(steps, Step{kind: stepAnnounce, node: s.vm.host})
	}
	for _, node := range f.nodes {
		v := f.getView(s, node)
		for _, peer := range f.peers[node] {
			session, isCut, isConnected := &v.sessions[peer], s.cut.contains(node, peer), s.connected.contains(node, peer)
			add := func(isEnabled bool, kind stepKind) {
				if isEnabled && !s.delayed.contains(node, peer) {
					steps = append(steps, Step{kind: kind, node: node, peer: peer})
				}
			}
			// A connection that has ended may deliver any prefix of what it holds.
			add(s.queues[node][peer] != 0 && !isCut, stepDeliver)
			add(session.isOpen && !isConnected, stepClose)
			add(isConnected && isCut && (!session.isSuspended || session.hasRequestedResumption), stepSuspend)
			add(isConnected && !isCut && session.isSuspended && !session.hasRequestedResumption, stepResume)
			add(node < peer && !isCut && s.isRunning(node) && s.isRunning(peer) && !session.isOpen && !f.getView(s, peer).sessions[node].isOpen, stepConnect)
		}
	}
	return steps
}

func (f *Fabric) appendDelays(steps []Step, s *State, next Step) []Step {
	if next.kind == stepAnnounce {
		return steps
	}
	count := 1
	if next.kind == stepDeliver {
		count = len(f.getBatch(s, next.node, next.peer))
	}
	for index := range count {
		steps = append(steps, Step{kind: stepDelay, node: next.node, peer: next.peer, argument: uint16(index)})
	}
	return steps
}

func (f *Fabric) appendRepairs(steps []Step, s *State) []Step {
	for _, node := range f.nodes {
		if !s.isRunning(node) {
			steps = append(steps, Step{kind: stepRestart, node: node})
		} else if f.getView(s, node).hasTimer {
			steps = append(steps, Step{kind: stepTimer, node: node})
		}
		for _, peer := range f.peers[node] {
			if node < peer && s.cut.contains(node, peer) {
				steps = append(steps, Step{kind: stepHeal, node: node, peer: peer})
			}
			if s.delayed.contains(node, peer) {
				steps = append(steps, Step{kind: stepRelease, node: node, peer: peer})
			}
		}
		for peer, session := range f.getView(s, node).sessions {
			if session.pacing != pacingImmediate {
				steps = append(steps, Step{kind: stepUnpause, node: node, peer: nodeIndex(peer)})
			}
		}
	}
	return steps
}

// canSkip reports whether the recovery timeout of node for peer may expire.
func (f *Fabric) canSkip(s *State, node, peer nodeIndex) bool {
	session := &f.getView(s, node).sessions[peer]
	return s.isRunning(node) && !session.isSilent && !session.isWorking() && (!s.isRunning(peer) || s.cut.contains(node, peer))
}

// appendSkips appends each single timeout, or under a bound of preemptions one step for all.
func (f *Fabric) appendSkips(steps []Step, s *State) []Step {
	for _, node := range f.nodes {
		for _, peer := range f.peers[node] {
			if !f.canSkip(s, node, peer) {
				continue
			}
			if s.bounds.Preemptions != Unbounded {
				return append(steps, Step{kind: stepTimeout})
			}
			steps = append(steps, Step{kind: stepSkip, node: node, peer: peer})
		}
	}
	return steps
}

func (f *Fabric) appendEvents(steps []Step, s *State, isBusy bool) []Step {
	add := func(isEnabled bool, step Step) {
		if isEnabled && *s.bounds.getCounter(step.kind) > 0 {
			steps = append(steps, step)
		}
	}
	add(s.vm.version.isLive(), Step{kind: stepDelete})
	isInBatch := func(node nodeIndex) bool { return f.getView(s, node).sessions[node].pacing != pacingImmediate }
	add(s.bounds.Ticks > 0 && (!isBusy || s.bounds.Preemptions == Unbounded) && !slices.ContainsFunc(f.nodes, isInBatch), Step{kind: stepTick})
	for _, node := range f.nodes {
		v := f.getView(s, node)
		add(slices.ContainsFunc(f.peers[node], func(peer nodeIndex) bool { return !s.cut.contains(node, peer) }), Step{kind: stepIsolate, node: node})
		add(s.isRunning(node) && v.sessions[node].pacing == pacingImmediate, Step{kind: stepPause, node: node, peer: node, argument: uint16(pacingBlocked)})
		if node.isReflector() {
			for _, id := range f.cache.lists.lists[s.diskHistories[node]] {
				add(s.isRunning(node), Step{kind: stepCrashReflector, node: node, argument: uint16(id)})
			}
		} else {
			add(node != s.vm.host || !s.vm.version.isLive(), Step{kind: stepMove, node: node})
			add(s.isRunning(node), Step{kind: stepCrashSwitch, node: node})
			add(s.firstDeletion.version != 0 && node == s.firstDeletion.host && v.isOnline && v.route == 0 && v.table.record.Sequence == 0, Step{kind: stepRepeat, node: node})
			add(s.isRunning(node) && !v.isImporting, Step{kind: stepJoin, node: node})
			add(v.hasTable && !f.importsAll(node) && v.isOnline && v.route == 0 && v.table.record.Rack != node.getRack(), Step{kind: stepLeave, node: node})
		}
		for _, peer := range f.peers[node] {
			add(node < peer && s.connected.contains(node, peer), Step{kind: stepReset, node: node, peer: peer})
			add(node < peer && !s.cut.contains(node, peer), Step{kind: stepPartition, node: node, peer: peer})
			add(s.bounds.Expirations > 0 && f.expireRoutes(s, node, peer) != s.queues[node][peer], Step{kind: stepExpire, node: node, peer: peer})
			for _, pace := range [...]pacing{pacingLazy, pacingBlocked} {
				add(v.sessions[peer].isOpen && v.sessions[peer].pacing == pacingImmediate, Step{kind: stepPause, node: node, peer: peer, argument: uint16(pace)})
			}
		}
	}
	return steps
}
