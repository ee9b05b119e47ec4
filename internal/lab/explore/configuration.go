package explore

import "slices"

// Unbounded is the value of Bounds.Preemptions that explores every interleaving.
const Unbounded = 255

// Bounds holds the maximum number of each kind of event in one run.
type Bounds struct {
	// Events bounds the sum of the other fields, apart from Preemptions. Zero means no such bound.
	Events uint8
	// Moves also creates the VM. Each of Ticks takes one tombstone retention.
	Moves, Deletions, Joins, Leaves, Ticks uint8
	// Resets end a connection. Partitions cut the path of one session, and Isolations all paths of one node.
	Resets, Partitions, Isolations uint8
	// A reflector restarts with its kept disk, any earlier one, or an empty one.
	ReflectorCrashes, SwitchCrashes uint8
	// Pauses defer a node's output to one peer, or its Advance. Expirations end the lease of the routes in one stream.
	Pauses, Expirations uint8
	// Repeats announce the first deletion again, as a rack does after one of its links has come up.
	Repeats uint8
	// Preemptions bounds the deviations from a fixed schedule, which delivers every message before the next
	// event. One delays a stream for any time, at any message, or lets an event occur while messages are in flight.
	Preemptions uint8
}

// Configuration describes a fabric with one VM, which starts in the rack of S1.
type Configuration struct {
	// Sessions lists the pairs of nodes. A switch prefers its reflectors in this order.
	Sessions [][2]nodeIndex
	// Setup lists events that precede the search, each in an idle fabric. They do not count against Bounds. The
	// argument of a crash is an index into the reflector's history of disks, which starts with the empty one.
	Setup  []Step
	Bounds Bounds
	// ImportsOnDemand makes a switch import the tenant segment only for the VM, or by a join.
	ImportsOnDemand bool
	// ImportsAll makes S2 import every tenant segment, without joins.
	ImportsAll bool
	// SendsStandbyRoutes sends each route to the standby feeds too.
	SendsStandbyRoutes bool
	// IncrementsSequence gives each location epoch the previous sequence number plus one, as the migration API does, and
	// not the time. So only the revision of a new record is above the watermark.
	IncrementsSequence bool
	// RequiresMesh makes a reflector that has lost its table wait for every other. The product's also stops
	// waiting once it has flushed a serving one, which differs only with three reflectors.
	RequiresMesh bool
	// HasMinimalBounds sets a log of one change, no pending changes, and exclusive pulls.
	HasMinimalBounds bool
	// AsksForReceipts makes every relay wait for the peer's receipts.
	AsksForReceipts bool
	// HasLargeTable makes a starting reflector load another tenant segment until its timer, so that joins need a scoped round.
	HasLargeTable bool
	// RestoresOnTimers makes a starting reflector read its disk at one timer, and finish that at the next.
	RestoresOnTimers bool
	// AreCreationsUnlogged exceeds the rates of logged creations.
	AreCreationsUnlogged bool

	// nodes and peers are derived from Sessions.
	nodes []nodeIndex
	peers [nodeCount][]nodeIndex
}

func (c *Configuration) derivePeers() {
	for _, pair := range c.Sessions {
		c.peers[pair[0]], c.peers[pair[1]] = append(c.peers[pair[0]], pair[1]), append(c.peers[pair[1]], pair[0])
		c.nodes = append(c.nodes, pair[:]...)
	}
	slices.Sort(c.nodes)
	c.nodes = slices.Compact(c.nodes)
}

func (c *Configuration) importsAll(node nodeIndex) bool { return c.ImportsAll && node == S2 }

func (b *Bounds) getCounter(kind stepKind) *uint8 {
	switch kind {
	case stepMove:
		return &b.Moves
	case stepDelete:
		return &b.Deletions
	case stepJoin:
		return &b.Joins
	case stepLeave:
		return &b.Leaves
	case stepTick:
		return &b.Ticks
	case stepReset:
		return &b.Resets
	case stepPartition:
		return &b.Partitions
	case stepIsolate:
		return &b.Isolations
	case stepCrashReflector:
		return &b.ReflectorCrashes
	case stepCrashSwitch:
		return &b.SwitchCrashes
	case stepPause:
		return &b.Pauses
	case stepExpire:
		return &b.Expirations
	case stepRepeat:
		return &b.Repeats
	default:
		return nil
	}
}

func (b *Bounds) countStep(step Step) {
	if step.isPreemption {
		b.Preemptions--
	}
	counter := b.getCounter(step.kind)
	if counter == nil {
		return
	}
	if *counter--; b.Events == 1 {
		*b = Bounds{Preemptions: b.Preemptions}
	} else if b.Events > 1 {
		b.Events--
	}
}
