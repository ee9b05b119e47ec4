package explore

import (
	"fmt"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
)

// nodeIndex identifies a reflector or a switch. Each switch has one rack.
type nodeIndex uint8

// The nodes that a Configuration may use.
const (
	R1 nodeIndex = iota
	R2
	R3
	S1
	S2
	nodeCount
)

func (n nodeIndex) isReflector() bool            { return n < S1 }
func (n nodeIndex) getRouterID() fabric.RouterID { return fabric.RouterID(n) + 1 }
func (n nodeIndex) getRack() fabric.RackID       { return fabric.RackID(n-S1) + 1 }
func (n nodeIndex) String() string               { return [...]string{"R1", "R2", "R3", "S1", "S2"}[n] }

type inputKind uint8

const (
	inputStart inputKind = iota
	inputTick
	inputTimer
	inputOpen
	inputClose
	inputReceive
	inputSuspend
	inputResume
	inputIdleTime
	inputPace
	inputPeerStart
	inputAnnounce
	inputJoin
	inputLeave
)

// input is one event of a process.
type input struct {
	kind inputKind
	peer nodeIndex
	// tick and startCount belong to inputStart, isSilent to inputIdleTime, and so on.
	tick, startCount uint8
	isSilent         bool
	pacing           pacing
	locationEpoch    locationEpoch
	// id is the batch of inputReceive, or the disk of inputStart.
	id uint32
}

// pacing is what a host sends to a peer when it may choose.
type pacing uint8

const (
	pacingImmediate pacing = iota
	// pacingLazy defers a reflector's relays and offers, and a switch's output unless it is urgent.
	pacingLazy
	// pacingBlocked is a full send window. Toward the node itself it is a batch of inputs without an Advance.
	pacingBlocked
)

// sessionState is a host's state of one peer.
type sessionState struct {
	isOpen, isSuspended, hasRequestedResumption bool
	// isSilent means that the peer has refused a connection, or has not answered for the recovery timeout.
	isSilent bool
	pacing   pacing
}

func (s *sessionState) isWorking() bool { return s.isOpen && !s.isSuspended }

// disk is a table with at most one record, and its collection state.
type disk struct {
	record    fabric.Address
	retention node.Retention
}

// view is what the scheduler and the oracle may know of a process.
type view struct {
	sessions [nodeCount]sessionState
	// Of a switch's retention only Horizon is set. stored is a reflector's disk, which keeps the records that are unverified records.
	table, stored disk
	// hasTable means that a reflector has recovered, or that a switch has a complete import.
	hasTable bool
	// isComplete means that nothing is outstanding from any source that is not skipped.
	isComplete bool
	hasTimer   bool
	// requiresMesh means that a reflector has lost its table, and skips no other.
	requiresMesh bool
	// The remaining fields belong to a switch. route is the version that it advertises.
	isImporting, isOnline bool
	route                 version
}

// effects is the output of one input.
type effects struct {
	// batches holds the list of messages for each peer.
	batches [nodeCount]listID
	// locations holds each version that a switch has put into effect.
	locations []version
	// acknowledged is the version that a reflector has acknowledged, or whose acknowledgement a switch has received.
	acknowledged version
	err          error
}

// role is the part of a process that differs between reflectors and switches.
type role interface {
	openSession(peer nodeIndex)
	closeSession(peer nodeIndex)
	setSuspended(peer nodeIndex, isSuspended bool)
	handleMessage(peer nodeIndex, message wire.Message) error
	// handleInput applies the inputs of one role.
	handleInput(in input)
	// advance reports whether it has work left.
	advance() bool
	// fillView must change nothing, because a replay omits it.
	fillView(v *view)
}

// process is one life of a node: the real replica, and a thin host around it.
type process struct {
	role     role
	self     nodeIndex
	tick     uint8
	sessions [nodeCount]sessionState

	// now rises with each input.
	now        fabric.Instant    `explore:"-"`
	parameters tuning.Parameters `explore:"-"`
	cache      *processCache     `explore:"-"`
	// effects collects the output, apart from the messages during a replay.
	effects     effects `explore:"-"`
	isReplaying bool    `explore:"-"`
	sentCount   int     `explore:"-"`
}

// maxAdvanceCount bounds the calls of advance after one input.
const maxAdvanceCount = 32

// handleInput applies in, and then advances the role until it is idle.
func (p *process) handleInput(in input) {
	p.now, p.effects = p.now.Add(time.Microsecond), effects{}
	switch session := &p.sessions[in.peer]; in.kind {
	case inputStart:
	case inputTick:
		p.tick, p.now = p.tick+1, p.now.Add(tickDuration)
		p.role.handleInput(in)
	case inputTimer:
		if p.now = p.now.Add(timerDuration); p.self.isReflector() {
			p.role.handleInput(in)
		}
	case inputOpen:
		*session = sessionState{isOpen: true}
		p.role.openSession(in.peer)
	case inputClose:
		p.closeSession(in.peer)
	case inputReceive:
		for _, id := range p.cache.lists.lists[in.id] {
			if session.isOpen {
				p.receiveMessage(in.peer, cloneMessage(p.cache.messages.values[id]))
			}
		}
	case inputSuspend:
		session.isSuspended, session.hasRequestedResumption = true, false
		p.role.setSuspended(in.peer, true)
	case inputResume:
		session.hasRequestedResumption = true
		p.send(in.peer, &wire.Signal{Kind: wire.ResumeRequest})
	case inputIdleTime:
		session.isSilent = in.isSilent
	case inputPace:
		session.pacing = in.pacing
	default:
		p.role.handleInput(in)
	}
	if p.sessions[p.self].pacing != pacingImmediate {
		return
	}
	// One call of advance may enable the next without any output.
	for count, idleCount := 0, 0; idleCount < 2; count++ {
		if count == maxAdvanceCount {
			p.effects.err = fmt.Errorf("%v is not idle after %d calls of Advance", p.self, count)
			return
		}
		sentCount := p.sentCount
		if idleCount++; p.role.advance() || p.sentCount != sentCount {
			idleCount = 0
		}
	}
}

func (p *process) closeSession(peer nodeIndex) {
	p.sessions[peer] = sessionState{isSilent: p.sessions[peer].isSilent}
	p.role.closeSession(peer)
}

func (p *process) receiveMessage(peer nodeIndex, message wire.Message) {
	switch signal, isSignal := message.(*wire.Signal); {
	case !isSignal:
		if err := p.role.handleMessage(peer, message); err != nil {
			p.effects.err = fmt.Errorf("%v rejects a message of %v: %w", p.self, peer, err)
		}
	case signal.Kind == wire.ResumeRequest:
		p.send(peer, &wire.Signal{Kind: wire.Resumed})
	case p.sessions[peer].hasRequestedResumption:
		p.sessions[peer].isSuspended, p.sessions[peer].hasRequestedResumption = false, false
		p.role.setSuspended(peer, false)
	}
}

func (p *process) send(peer nodeIndex, message wire.Message) {
	if p.sentCount++; p.isReplaying {
		return
	}
	message = cloneMessage(message)
	// Instants keep only their order. The receiver's host computes the uptime.
	switch message := message.(type) {
	case *wire.Introduction:
		message.Uptime = 0
	case *wire.Marker:
		message.Age = 0
	}
	batch := &p.effects.batches[peer]
	*batch = p.cache.lists.appendItems(*batch, p.cache.internMessage(message))
}

// transport implements replica.Transport.
type transport struct {
	process *process
	peer    nodeIndex
}

func (t transport) Send(message wire.Message) { t.process.send(t.peer, message) }
