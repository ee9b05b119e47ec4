package replica

import (
	"iter"
	"math/bits"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/replication/table"
)

// ClientHost is the switch around a Client. It holds the imports.
type ClientHost interface {
	// FindImport returns nil unless vni is imported.
	FindImport(vni fabric.VNI) *Import
	// PrefetchImports starts to load what the merges of records read of their imports.
	PrefetchImports(records []fabric.Address)
	// ListImports yields every import, in any order.
	ListImports() iter.Seq[*Import]
	// JoinSegment imports vni by Client.Join, or returns nil if it may not.
	JoinSegment(now fabric.Instant, vni fabric.VNI) *Import
	// InstallTable follows the replacement of a joining import's empty table by its complete one.
	InstallTable(now fabric.Instant, imported *Import)
	// ConfirmTable follows the end of Import.IsProvisional.
	ConfirmTable(now fabric.Instant, imported *Import)
	// MergeAddress and MergeBinding merge record into a complete import, and report whether it was newer.
	MergeAddress(now fabric.Instant, imported *Import, record *fabric.Address, isBulk bool) bool
	MergeBinding(now fabric.Instant, imported *Import, record *fabric.Binding, isBulk bool) bool
	// VerifyAddress advertises the VM of record again if it is in its rack, which is one of this switch's.
	VerifyAddress(now fabric.Instant, imported *Import, record *fabric.Address)
	// VerifyJoinRoutes does the same for each acknowledged route of an incomplete import.
	VerifyJoinRoutes(now fabric.Instant)
	// PollRacks reports whether those probes have ended, and each rack with a working link has announced the VMs that it had at since.
	PollRacks(now, since fabric.Instant) (isComplete bool)
	// GetRackAnswerTime returns the latest fabric time at which the table would have had record, if its VM was in its rack,
	// which is one of this switch's. Zero means none.
	GetRackAnswerTime(record *fabric.Address) fabric.Timestamp
	// ReadClock converts an instant to fabric time.
	ReadClock(at fabric.Instant) fabric.Timestamp
	// RecordDeletion follows the removal of a live record whose tombstone the switch has missed.
	RecordDeletion(now fabric.Instant, imported *Import, record *fabric.Address)
}

// ClientConfig holds what is constant for a Client.
type ClientConfig struct {
	// Racks is the set of the switch's racks, which may change.
	Racks      *table.RackSet
	ImportsAll bool
	// Policy selects the imports that are partial. Partial may be nil if its threshold is zero.
	Policy  wire.LookupPolicy
	Partial PartialHost
	// Seed differs between the processes of one switch.
	Seed       uint64
	Parameters *tuning.Parameters
}

// feedMask has one bit per Feed.
type feedMask uint64

// Client is a switch's replica.
type Client struct {
	backlog   clientBacklog
	config    ClientConfig
	host      ClientHost
	feeds     []*Feed
	watermark fabric.Timestamp
	// staged holds the imports that wait for a whole copy. Those of changed, or all with isReviewDue, may be ready to ask or commit.
	staged, changed []*Import
	isReviewDue     bool
	// unasked holds the imports that wait for room in a JoinWindow.
	unasked []*Import
	// urgent holds the joins that frames wait for, oldest first, among finished ones.
	urgent []*Import
	joins  joinCache
	// reviewAt is when the imports that await decisions are reviewed, or zero.
	reviewAt fabric.Instant
	// linksDueAt ends the wait of the answers to markers for new links, and is zero without one.
	linksDueAt fabric.Instant
	// joiningCount counts the imports that are not complete.
	joiningCount    int
	hasBeenComplete bool
	// joinSerial counts the calls of Join.
	joinSerial uint64
	// isLearning follows StartLearning.
	isLearning  bool
	pending     pendingTable
	changeRate  node.RateMeter
	left        leftTables
	provisional provisionalJoins
	lookups     lookups
	collection  collection
	chunk       chunk
}

// Import is one imported tenant segment. Its table is empty until it is complete.
type Import struct {
	Table
	// subscribed has the feeds that send every change. confirmed has those whose reflector holds this whole
	// table, apart from Client.pending.
	subscribed, confirmed feedMask
	// offered has the feeds that were offered the table since it became unconfirmed, and queued those with it in Feed.unsent.
	offered, queued feedMask
	// unswept has the feeds that were offered the table since the last sweep.
	unswept feedMask
	history
	// lateClaimAt is the last merge of a record that was claimed before verifiedAt. The reflectors may have accepted it only then.
	lateClaimAt fabric.Timestamp
	staging     *staging
	// partial is nil unless the table holds, or will hold, only the resolved keys.
	partial *partialTable
	// joinSerial is that of the Client before this join.
	joinSerial uint64
	// stagedIndex is the position in Client.staged, while staging is set.
	stagedIndex               int32
	isComplete, isProvisional bool
}

// NewClient returns a replica without feeds or imports.
func NewClient(config ClientConfig, host ClientHost) *Client {
	return &Client{config: config, host: host}
}

// Join initializes imported, which the host must hold from now on, as an empty import of vni. It reports
// whether that is complete already: once a switch has every tenant segment, any other is new.
func (c *Client) Join(imported *Import, vni fabric.VNI) (isComplete bool) {
	*imported = Import{Table: Table{Segment: table.NewSegment(vni)}, joinSerial: c.joinSerial, isComplete: c.config.ImportsAll && c.hasBeenComplete}
	c.joinSerial++
	if !imported.isComplete {
		c.joiningCount++
		c.startStaging(imported)
		return false
	}
	imported.history = imported.skipTo(c.watermark)
	for _, f := range c.feeds {
		imported.subscribed, imported.confirmed, imported.history = imported.subscribed|f.bit, imported.confirmed|f.bit, c.joins.get(imported.history, f.history)
	}
	return true
}

// Leave reports whether the host may forget imported: every reflector of this switch has its records, so no
// later join is answered with older ones. Otherwise it starts to find that out.
func (c *Client) Leave(imported *Import) bool {
	if imported.staging != nil || slices.ContainsFunc(c.feeds, func(f *Feed) bool { return !f.isIntroduced || f.isSuspended }) {
		return false
	}
	unproven := ^imported.confirmed | c.pending.getPending(imported.VNI())
	isReady := true
	for _, f := range c.feeds {
		if _, isPulling := f.pulls[imported.VNI()]; isPulling {
			isReady = false
		} else if unproven&f.bit != 0 {
			isReady = false
			f.addRequest(imported.VNI(), repairRequest)
		}
	}
	if !isReady {
		return false
	}
	for _, f := range c.feeds {
		f.left = append(f.left, imported.VNI())
	}
	imported.subscribed, imported.queued = 0, 0
	c.provisional.recordLeave(imported)
	c.left.add(imported, imported.Segment)
	c.endPartial(imported)
	return true
}

// IsComplete reports whether every import is complete, and no reachable node can have a later record than
// the switch held before its start. Until its first true result, only the imports that HasCaughtUp awaits count.
func (c *Client) IsComplete() bool {
	var synchronized feedMask
	for _, f := range c.feeds {
		if c.hasBeenComplete && f.IsSynchronized() || !c.hasBeenComplete && f.HasCaughtUp() {
			synchronized |= f.bit
		}
	}
	isComplete := (c.hasBeenComplete && c.joiningCount == 0 || !c.hasBeenComplete && !c.HasBacklog()) && c.isCovered(synchronized)
	if isComplete && !c.hasBeenComplete {
		c.hasBeenComplete, c.isReviewDue = true, true
		for _, f := range c.feeds {
			f.wasSkipped = f.isSkipped
		}
	}
	return isComplete
}

// isCovered reports whether the reflectors of answered stand for every reflector of this switch that is not skipped.
// One of them must be complete, because a partial answer stands only for its own reflector.
func (c *Client) isCovered(answered feedMask) bool {
	hasCompleteAnswer := false
	for _, f := range c.feeds {
		if f.isProvisional() {
			answered &^= f.bit
		}
		hasCompleteAnswer = hasCompleteAnswer || answered&f.bit != 0 && f.readiness.IsComplete
	}
	return hasCompleteAnswer && c.findUncovered(answered) == 0
}

// findUncovered returns the reflectors that may have records which those of answered lack. After the switch's start it
// waits no second timeout for a silent one that a recovery has skipped: its own, or the later one of a reflector of answered.
func (c *Client) findUncovered(answered feedMask) (uncovered feedMask) {
	for _, f := range c.feeds {
		hasReached := func(other *Feed) bool {
			return answered&other.bit != 0 && other.readiness.IsComplete && other.findSeparated()&f.bit == 0 &&
				(!slices.Contains(other.readiness.Unreached, f.id) || c.hasBeenComplete && f.isSilent && (f.wasSkipped || other.hasRestarted))
		}
		if answered&f.bit == 0 && !f.isSkipped && !slices.ContainsFunc(c.feeds, hasReached) {
			uncovered |= f.bit
		}
	}
	return uncovered
}

// AddFeed adds a reflector without a session. A switch has at most 64.
func (c *Client) AddFeed(now fabric.Instant, id fabric.RouterID) *Feed {
	var used feedMask
	for _, other := range c.feeds {
		used |= other.bit
	}
	f := &Feed{link: link{isFeed: true}, client: c, id: id, bit: 1 << bits.TrailingZeros64(uint64(^used)), addedAt: now}
	f.lookups.feed = f
	f.owner, f.parameters, c.feeds = f, c.config.Parameters, append(c.feeds, f)
	for _, imported := range c.listSortedImports() {
		if imported.isComplete {
			f.addRequest(imported.VNI(), repairRequest)
		}
	}
	return f
}

func (c *Client) listSortedImports() []*Import {
	return sortImports(slices.Collect(c.host.ListImports()), 1)
}

// sortImports orders imports by their VNI times multiplier. It reads each once, because a comparison would cost two cache misses.
func sortImports(imports []*Import, multiplier fabric.VNI) []*Import {
	if len(imports) < 2 {
		return imports
	}
	keys, unsorted := make([]uint64, len(imports)), slices.Clone(imports)
	for index, imported := range imports {
		keys[index] = uint64(imported.VNI()*multiplier)<<32 | uint64(index)
	}
	table.SortKeys(keys, 32)
	for index, key := range keys {
		imports[index] = unsorted[uint32(key)]
	}
	return imports
}

// GetWatermark returns the highest collection watermark that any reflector has stated.
func (c *Client) GetWatermark() fabric.Timestamp { return c.watermark }

func (c *Client) isBehind(imported *Import) bool { return imported.verifiedAt < c.watermark }

// mergeWatermark starts to replace the old records of each import that has missed a collection.
func (c *Client) mergeWatermark(watermark fabric.Timestamp) {
	if watermark <= c.watermark {
		return
	}
	c.watermark = watermark
	c.repeatLookups(^feedMask(0), true)
	c.left.deleteFunc(func(kept *leftTable) bool { return kept.verifiedAt < watermark })
	for _, imported := range c.staged {
		if c.hasOldContribution(imported) {
			c.restartStaging(imported)
		}
	}
	var behind []*Import
	for imported := range c.host.ListImports() {
		if imported.staging == nil && c.isBehind(imported) {
			behind = append(behind, imported)
		}
	}
	for _, imported := range sortImports(behind, 1) {
		// Only the answer to a request has the old records as unverified records, and a pending one may be the only copy.
		c.revokeConfirmations(imported, ^feedMask(0))
		c.startStaging(imported)
	}
}

// HasTombstonesDue reports whether CollectTombstones has work.
func (c *Client) HasTombstonesDue() bool {
	return c.collection.watermark < c.watermark || len(c.collection.remaining) > 0
}

// CollectTombstones runs one step of deleting the tombstones below the watermark.
func (c *Client) CollectTombstones() {
	listVNIs := func() (vnis []fabric.VNI) {
		for imported := range c.host.ListImports() {
			if getScanCost(&imported.Segment) > 0 {
				vnis = append(vnis, imported.VNI())
			}
		}
		table.SortKeys(vnis, 0)
		return vnis
	}
	c.collection.advance(c.watermark, c.config.Parameters.CollectionBudget, listVNIs, func(vni fabric.VNI, start table.Position, budget int) (int, table.Position) {
		return c.collectSegment(vni, c.collection.watermark, start, budget)
	})
}

// collectSegment has the start, budget and results of the argument of collection.advance. The bindings follow the last address.
func (c *Client) collectSegment(vni fabric.VNI, watermark fabric.Timestamp, start table.Position, budget int) (cost int, next table.Position) {
	imported := c.host.FindImport(vni)
	if imported == nil || c.isBehind(imported) {
		// A table that is behind may have the only tombstone of an address that the reflectors have restored.
		return 0, 0
	}
	cost = getScanCost(&imported.Segment)
	next = imported.DeleteTombstonesFunc(start, budget, func(record *fabric.Address, _ bool) bool {
		isCollected := record.IsCollectable(watermark)
		if isCollected {
			imported.keepResolved(record)
		}
		return isCollected
	})
	if next != 0 {
		return cost, next
	}
	imported.DeleteBindingsFunc(func(record *fabric.Binding) bool {
		return imported.IsBindingCollectable(record, watermark) && (record.IsWithdrawn() || imported.IsResolved(record.MAC))
	})
	return cost, 0
}

func (c *Client) getIncarnation() wire.Incarnation { return wire.Incarnation(c.config.Seed<<16 | 1) }

// importBudget bounds the imports that one step of the loop reviews, or requests from a peer.
const importBudget = 1 << 11

// clientBacklog tells which queues the last Advance has not emptied.
type clientBacklog struct{ hasLookups, hasReviews, hasRepairs bool }

// HasBacklog reports whether the next Advance is due at once.
func (c *Client) HasBacklog() bool { return c.backlog != clientBacklog{} }
