// Package tuning holds the timers and bounds on which no safety promise rests. Any positive value of
// any of them may cost time, but never a right answer. The simulator's focus "timers" checks that.
package tuning

import "time"

const (
	// PathHoldDown is how long one end remembers that a path was bad after the last sign of it: a session that
	// lagged or lost packets, a lossy or failed tunnel, a next hop with a bad link. It outlasts the gaps between the
	// signs of a lasting fault, so that traffic does not return to the path in each of them.
	PathHoldDown = 2 * time.Second
	// MaxRoundTrip is the longest supported round trip. A later answer to an echo, a dial or a KEEPALIVE is not awaited.
	// It is below the failover deadline, and below TCP's first SYN retransmission (1 s).
	MaxRoundTrip = 450 * time.Millisecond
)

// Parameters is shared by pointer, and may change between two calls of a state machine.
type Parameters struct {
	// LogSize is the least number of changes that a reflector keeps for its peers' cursors. It keeps more while they are recent.
	LogSize int
	// ProgressSpacing is the number of logged changes after which a peer is sent its cursor.
	ProgressSpacing int
	// MaxPendingCount bounds the changes that a switch has from only some of its reflectors.
	MaxPendingCount int
	// New addresses are logged up to CreationRate per second, or up to RackCreationRate for each rack. Those in
	// the answer to a request are logged up to CopyRate. Peers get the others by reconciliation, which costs a
	// fifth as much per record. Each burst is the rate times CreationBurstTime.
	CreationRate, RackCreationRate, CopyRate int
	CreationBurstTime                        time.Duration
	// A reflector with fewer than CreationPeerCount peers multiplies CreationRate by that ratio.
	CreationPeerCount int
	// The tenant segments with unlogged changes are offered after OfferQuietTime without one, or after MaxOfferDelay.
	OfferQuietTime, MaxOfferDelay time.Duration
	// RecoveryOfferDelay is how long after its start a recovering reflector offers a switch nothing, because its table may be partial.
	RecoveryOfferDelay time.Duration
	// A tenant segment that lacks more than ExclusivePullCount records is requested from one peer at a time.
	ExclusivePullCount int
	// A reflector lets another answer with finer digests first if the table's records, times the pulls from that one, exceed RefinementThreshold.
	// A switch delegates the offer of a partial table if its records, times the partial tables, exceed that.
	RefinementThreshold int
	// A recovering reflector examines another's offer of more than MaxPromptOfferCount tenant segments only as PullWindow permits.
	MaxPromptOfferCount int
	// JoinWindow bounds the requests that a starting switch has outstanding with each reflector.
	JoinWindow int
	// FillRate bounds the records per second at which a reflector fills the partial tables of one switch.
	FillRate int
	// PullWindow bounds the records that a reflector has requested and not received.
	PullWindow int
	// ReadinessBudget is the number of switches that one Advance tells that the table has become complete.
	ReadinessBudget int
	// OutputBudget is the number of changes and offered tenant segments after which one Advance flushes no further peer.
	OutputBudget int
	// CollectionBudget is the number of records after which one step of a collection starts no further tenant segment.
	CollectionBudget int

	// BulkWindow is the backlog, in bytes, above which no more answers are queued ahead of later changes.
	// Above ChangeWindow the changes wait in the log.
	BulkWindow, ChangeWindow int
	// BulkBudget bounds the records that one Advance sends in answers, and with it the delay of other work.
	BulkBudget int
	// MaxMoveInterval is the longest pause between two batches of an active feed. The default is just within one
	// BFD interval, so a busy switch needs no wake-up of its own for BFD.
	MaxMoveInterval time.Duration
	// LazyInterval batches the output of a standby feed, and StandbyMoveInterval one that has only moves.
	// HealthyStandbyInterval replaces that while the mesh is complete, no session lags, and no reflector misses the switch.
	LazyInterval, StandbyMoveInterval, HealthyStandbyInterval time.Duration
	// RelayInterval batches the changes that the mesh has most likely received from their origin.
	RelayInterval time.Duration
	// More than MaxUnaskedRelayCount relays first ask the peer for its receipts, which cost as much as that many.
	MaxUnaskedRelayCount int
	// A new session with more than MaxUnofferedRelayCount relays only offers them, because other peers may owe the same.
	MaxUnofferedRelayCount int

	// BarrierInterval groups routes for acknowledgement, on a switch and between reflectors, while an earlier group is unanswered.
	BarrierInterval time.Duration
	// ReplicaTimeout is how long a barrier waits for one reflector's disk before it asks the next.
	ReplicaTimeout time.Duration
	// A route that has not returned after ResendDelay is sent again. For unacknowledged addresses that time then doubles.
	ResendDelay time.Duration
	// A reflector commits at least every AwaitedCommitInterval while a barrier waits, and else, or after a failure, every IdleCommitInterval.
	AwaitedCommitInterval, IdleCommitInterval time.Duration
	// SessionDelay is how long a starting reflector waits for its sessions. Its reachable set then counts, and it
	// compares tables with the switches although its mesh is incomplete.
	SessionDelay time.Duration
}

// GetDefaults returns the values of a real fabric.
func GetDefaults() *Parameters {
	return &Parameters{
		LogSize: 1 << 16, ProgressSpacing: 128, MaxPendingCount: 1 << 13,
		CreationRate: 5000, RackCreationRate: 2, CopyRate: 1500, CreationBurstTime: 3 * time.Second, CreationPeerCount: 200,
		RecoveryOfferDelay: 2 * time.Second, OfferQuietTime: 300 * time.Millisecond, MaxOfferDelay: 2 * time.Minute,
		ExclusivePullCount: 16, RefinementThreshold: 2048, MaxPromptOfferCount: 256,
		PullWindow: 1 << 17, ReadinessBudget: 4, OutputBudget: 1 << 18, JoinWindow: 128, FillRate: 200_000, CollectionBudget: 1 << 16,

		BulkWindow: 128 << 10, ChangeWindow: 1 << 20, BulkBudget: 16 << 10,
		MaxMoveInterval: 42 * time.Millisecond, LazyInterval: 200 * time.Millisecond, StandbyMoveInterval: 500 * time.Millisecond,
		HealthyStandbyInterval: 2 * time.Second, RelayInterval: 100 * time.Millisecond, MaxUnaskedRelayCount: 32, MaxUnofferedRelayCount: 1024,

		BarrierInterval: 20 * time.Millisecond, ReplicaTimeout: time.Second, ResendDelay: 500 * time.Millisecond,
		AwaitedCommitInterval: 50 * time.Millisecond, IdleCommitInterval: 500 * time.Millisecond,
		SessionDelay: 1400 * time.Millisecond,
	}
}
