package explore

import (
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/tuning"
)

// processID identifies a state of a process. Zero means that the node is stopped.
type processID uint32

// liveProcessCount is the number of recent process states whose objects are kept, which saves their replay.
const liveProcessCount = 1 << 12

// processCache runs the real code once for each distinct state of one process and each input. A state of the
// fabric is then a tuple of small integers. A process is not copied, but rebuilt by a replay of its inputs.
type processCache struct {
	configuration *Configuration
	hasher        hasher
	lists         listTable
	messages      internTable[fingerprint, wire.Message]
	disks         internTable[disk, disk]
	views         internTable[view, view]
	states        internTable[fingerprint, processState]
	transitions   map[transitionKey]*transition
	live          [liveProcessCount]liveProcess
}

type transitionKey struct {
	from  processID
	node  nodeIndex
	input input
}

type transition struct {
	to processID
	effects
}

type processState struct {
	// origin is the transition that first led to the state.
	origin transitionKey
	viewID uint32
}

type liveProcess struct {
	id      processID
	process *process
}

func newProcessCache(configuration *Configuration) *processCache {
	c := &processCache{configuration: configuration, lists: newListTable(), transitions: map[transitionKey]*transition{}}
	c.disks.intern(disk{}, disk{})
	c.states.intern(fingerprint{}, processState{viewID: c.views.intern(view{}, view{})})
	return c
}

func (c *processCache) getView(id processID) *view {
	return &c.views.values[c.states.values[id].viewID]
}

func (c *processCache) internMessage(message wire.Message) uint32 {
	return c.messages.intern(c.hasher.computeFingerprint(message, 0), message)
}

func (c *processCache) getTransition(key transitionKey) *transition {
	result := c.transitions[key]
	if result == nil {
		result = c.computeTransition(key)
		c.transitions[key] = result
	}
	return result
}

func (c *processCache) computeTransition(key transitionKey) (result *transition) {
	defer func() {
		if cause := recover(); cause != nil {
			result = &transition{to: key.from, effects: effects{err: fmt.Errorf("%v panics: %v", key.node, cause)}}
		}
	}()
	p := c.takeProcess(key)
	p.isReplaying = false
	p.handleInput(key.input)
	v := view{sessions: p.sessions}
	p.role.fillView(&v)
	sum := c.hasher.computeFingerprint(p, p.now)
	v.hasTimer = v.hasTimer || !key.node.isReflector() && slices.Max(c.hasher.instants) > p.now
	id := processID(c.states.intern(sum, processState{origin: key, viewID: c.views.intern(v, v)}))
	c.live[id%liveProcessCount] = liveProcess{id, p}
	return &transition{to: id, effects: p.effects}
}

// takeProcess returns a process in the state key.from, which the caller may modify.
func (c *processCache) takeProcess(key transitionKey) *process {
	if key.from == 0 {
		return c.startProcess(key.node, key.input)
	}
	if live := &c.live[key.from%liveProcessCount]; live.id == key.from {
		live.id = 0
		return live.process
	}
	var inputs []input
	for key.from != 0 {
		key = c.states.values[key.from].origin
		inputs = append(inputs, key.input)
	}
	p := c.startProcess(key.node, key.input)
	p.isReplaying = true
	for _, in := range slices.Backward(inputs) {
		p.handleInput(in)
	}
	return p
}

func (c *processCache) startProcess(self nodeIndex, start input) *process {
	p := &process{self: self, tick: start.tick, cache: c, parameters: *tuning.GetDefaults()}
	p.now = fabric.Instant(time.Second + time.Duration(start.tick)*tickDuration)
	// An interval of zero between tokens logs every creation.
	const unlimitedRate = 2 * int(time.Second)
	parameters := &p.parameters
	parameters.CreationRate, parameters.RackCreationRate, parameters.CopyRate = unlimitedRate, unlimitedRate, unlimitedRate
	parameters.BarrierInterval, parameters.ReplicaTimeout = 0, 100*tickDuration
	if c.configuration.AreCreationsUnlogged {
		parameters.CreationRate, parameters.RackCreationRate, parameters.CopyRate, parameters.CreationBurstTime = 1, 1, 1, 0
	}
	if c.configuration.HasMinimalBounds {
		parameters.LogSize, parameters.ProgressSpacing, parameters.MaxPendingCount, parameters.ExclusivePullCount = 1, 1, 0, 0
	}
	if c.configuration.AsksForReceipts {
		parameters.MaxUnaskedRelayCount, parameters.MaxUnofferedRelayCount = 0, 0
	}
	if seed := uint64(start.startCount); self.isReflector() {
		p.role = newReflectorHost(p, seed, c.disks.values[start.id])
	} else {
		p.role = newSwitchHost(p, seed)
	}
	return p
}
