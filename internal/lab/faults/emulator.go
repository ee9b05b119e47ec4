package faults

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
)

// Options configures an Emulator.
type Options struct {
	Directory *Directory
	Source    Source
	// Self is the node's endpoint in Directory.
	Self fabric.Endpoint
	// Network is the real or simulated network below the emulator.
	Network node.Network
	Seed    uint64
	// HasHostClock means that all nodes with one IP address read the same monotonic clock.
	HasHostClock bool
	// Logger may be nil.
	Logger *slog.Logger
}

// Callbacks report the faults that a node learns of from its hardware or its operator. A node starts
// undrained and with carrier on every link. Either function may be nil.
type Callbacks struct {
	// SetCarrier is called only for the node's own links.
	SetCarrier func(now fabric.Instant, link Link, isUp bool)
	SetDrained func(now fabric.Instant, isDrained bool)
}

// Emulator is the node.Network of the machine above it, and the node.Machine of the driver below.
//
// The sender applies the delay between sites, with an exception: a datagram from a switch to a
// reflector is delayed by the reflector. A reflector is awake anyway, whereas a timer per BFD packet
// would add a third to the wake-ups of every switch. early.go has a second exception. Streams have none:
// bytes that the receiver delayed would bypass its driver's bound on the input between two calls of Advance.
type Emulator struct {
	options   Options
	self      *Node
	machine   node.Machine
	callbacks Callbacks
	random    *rand.Rand

	generation uint64
	// current follows generation. reported is what the callbacks have been told.
	current, reported *effects
	storage           atomic.Pointer[StorageFault]

	advancedAt        fabric.Instant
	outbound, inbound datagramQueue
	// early holds the datagrams that have arrived with a due time.
	early   datagramQueue
	streams streamTable
	// linkPacket and bfdPacket are decoding buffers.
	linkPacket packet.Packet
	bfdPacket  bfd.Packet
	peers      [1 << peerCacheBits]cachedPeer
}

var (
	_ node.Network = (*Emulator)(nil)
	_ node.Machine = (*Emulator)(nil)
)

// NewEmulator returns an Emulator under the faults that are active now. Attach must be called
// before it is driven.
func NewEmulator(options Options) *Emulator {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	emulator := &Emulator{
		options:  options,
		self:     options.Directory.findNode(options.Self),
		random:   rand.New(rand.NewPCG(options.Seed, uint64(options.Self.IP)<<16|uint64(options.Self.Port))),
		reported: &effects{},
		streams:  streamTable{byID: map[node.ConnectionID]*stream{}, byTransportID: map[node.ConnectionID]*stream{}},
	}
	emulator.current = emulator.reported
	emulator.storage.Store(&emulator.current.storage)
	emulator.refreshEffects()
	return emulator
}

// Attach sets the machine above the emulator.
func (emulator *Emulator) Attach(machine node.Machine, callbacks Callbacks) {
	emulator.machine, emulator.callbacks = machine, callbacks
}

// GetClockOffset returns the skew to add to a reading of the wall clock.
func (emulator *Emulator) GetClockOffset() time.Duration {
	return emulator.refreshEffects().clockOffset
}

// GetStorageFault returns the state of the disk as of the last input. It is safe from any goroutine.
func (emulator *Emulator) GetStorageFault() StorageFault { return *emulator.storage.Load() }

func (emulator *Emulator) refreshEffects() *effects {
	generation := emulator.options.Source.GetGeneration()
	if generation == emulator.generation {
		return emulator.current
	}
	emulator.generation = generation
	faults, err := emulator.options.Source.GetFaults()
	if err != nil {
		emulator.options.Logger.Error("cannot load the lab's faults; the previous ones stay active", "generation", generation, "error", err)
		return emulator.current
	}
	emulator.current = computeEffects(emulator.options.Directory, emulator.self, faults)
	emulator.storage.Store(&emulator.current.storage)
	return emulator.current
}

// reportChanges runs the callbacks. It precedes every input, and is never called from a Network method.
func (emulator *Emulator) reportChanges(now fabric.Instant) {
	previous, current := emulator.reported, emulator.refreshEffects()
	if previous == current {
		return
	}
	emulator.reported = current
	emulator.reportCarrier(now, current.downLinks, previous.downLinks, false)
	emulator.reportCarrier(now, previous.downLinks, current.downLinks, true)
	if previous.isDrained != current.isDrained && emulator.callbacks.SetDrained != nil {
		emulator.callbacks.SetDrained(now, current.isDrained)
	}
}

func (emulator *Emulator) reportCarrier(now fabric.Instant, links, unchanged []Link, isUp bool) {
	for _, link := range links {
		if _, isUnchanged := slices.BinarySearchFunc(unchanged, link, compareLinks); !isUnchanged && emulator.callbacks.SetCarrier != nil {
			emulator.callbacks.SetCarrier(now, link, isUp)
		}
	}
}

// getOutboundDelay and getInboundDelay split a datagram's delay between sites as described at Emulator.
func (emulator *Emulator) getOutboundDelay(peer *Node) time.Duration {
	if emulator.self.Role == Switch && peer.Role == Reflector {
		return 0
	}
	return emulator.options.Directory.getSiteDelay(emulator.self, peer)
}

func (emulator *Emulator) getInboundDelay(peer *Node) time.Duration {
	if emulator.self.Role == Reflector && peer.Role == Switch {
		return emulator.options.Directory.getSiteDelay(emulator.self, peer)
	}
	return 0
}

// The granularities to which the emulator's own deadlines are rounded up, so that one wake-up
// releases many packets. Streams get a finer one, because they carry the clock synchronization.
const (
	datagramGranularity = time.Millisecond
	streamGranularity   = 500 * time.Microsecond
)

func roundDeadline(deadline fabric.Instant, granularity time.Duration) fabric.Instant {
	if deadline == fabric.Never {
		return deadline
	}
	step := fabric.Instant(granularity)
	return (deadline + step - 1) / step * step
}

// Advance implements node.Machine.
func (emulator *Emulator) Advance(now fabric.Instant) fabric.Instant {
	emulator.reportChanges(now)
	emulator.advancedAt = now
	emulator.deliverDatagrams(now)
	emulator.deliverStreams(now)
	deadline := emulator.machine.Advance(now)
	emulator.releaseDatagrams(now)
	return min(deadline, roundDeadline(emulator.outbound.getDeadline(), datagramGranularity), emulator.releaseStreams(now))
}
