package table

import (
	"math/bits"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// SubsetBuilder copies, in steps, the records that have one of some racks, MACs or IPs. The source table may change between
// the steps, and the result is the subset of the table at the last one: each step compares the digests of the source's
// buckets, and a bucket that has changed is scanned at the end. The source therefore needs no reference to a builder.
type SubsetBuilder struct {
	subset Segment
	racks  RackSet
	// rackHashes, macs and ips are not in candidates yet. selectedIPs holds the IPs that are.
	rackHashes  []uint64
	macs        []fabric.MAC
	ips         []fabric.IP
	selectedIPs map[fabric.IPv4]bool
	// candidates has one list per bucket of subset. The first copiedCount lists are sorted and copied.
	candidates  [][]candidate
	copiedCount int
	// sourceDigests describes equal ranges of the source at the previous step, and sourceDigest all of it.
	sourceDigests []uint64
	sourceDigest  uint64
	// staleRanges holds the indexes of those that have changed, and isStale the same by index.
	staleRanges []int
	isStale     []bool
}

// candidate is the hash of a MAC, followed by a bit that is clear if the MAC itself is selected.
type candidate uint64

// The costs of the work in a step, in units of one copied record.
const candidatesPerCost, ownerLookupCost = 4, 2

// NewSubsetBuilder requires that the index of racks of source is complete. It keeps macs and ips.
func NewSubsetBuilder(source *Segment, racks *RackSet, macs []fabric.MAC, ips []fabric.IP) *SubsetBuilder {
	builder := &SubsetBuilder{macs: macs, ips: ips, selectedIPs: map[fabric.IPv4]bool{}}
	for _, rack := range racks.List() {
		builder.racks.Add(rack)
		if indexed := source.getRackIndex().racks.Get(rack); indexed != nil {
			builder.rackHashes = append(builder.rackHashes, indexed.hashes...)
		}
	}
	count := len(builder.rackHashes) + len(macs) + len(ips)
	builder.subset = Segment{vni: source.vni, bits: uint8(bits.Len(uint(count / maxBucketSize)))}
	builder.subset.buckets, builder.candidates = make([]bucket, 1<<builder.subset.bits), make([][]candidate, 1<<builder.subset.bits)
	capacity := count>>builder.subset.bits*5/4 + 1
	storage := make([]candidate, capacity*len(builder.candidates))
	for index := range builder.candidates {
		builder.candidates[index] = storage[index*capacity:][:0:capacity]
	}
	return builder
}

// HasRacks reports whether racks equals the argument of NewSubsetBuilder.
func (builder *SubsetBuilder) HasRacks(racks *RackSet) bool {
	return slices.Equal(builder.racks.List(), racks.List())
}

// Continue runs one step, whose cost is about budget plus that of the changes since the last. The first follows NewSubsetBuilder without a change of source.
// It calls visit for each record that it copies, which a later step may remove again. subset is nil until it is complete.
func (builder *SubsetBuilder) Continue(source *Segment, budget int, visit func(fabric.MAC, fabric.IPv4)) (subset *Segment, cost int) {
	changedCount := builder.findChangedRanges(source)
	cost = builder.collectCandidates(source, budget)
	for ; cost < budget && builder.copiedCount < len(builder.candidates); builder.copiedCount++ {
		cost += builder.copyCandidates(source, builder.copiedCount, visit)
	}
	// The stale ranges become fewer in each step, at any rate of changes.
	for ; builder.copiedCount == len(builder.candidates) && len(builder.staleRanges) > 0 && (cost < budget || changedCount >= 0); changedCount-- {
		index := builder.staleRanges[0]
		builder.staleRanges, builder.isStale[index] = builder.staleRanges[1:], false
		cost += builder.rescanRange(source, Range{}.GetPart(index, len(builder.sourceDigests)), visit)
	}
	if builder.copiedCount == len(builder.candidates) && len(builder.staleRanges) == 0 {
		return &builder.subset, cost
	}
	if builder.sourceDigest = source.digest; builder.sourceDigests == nil {
		builder.sourceDigests, builder.isStale = source.AppendPartDigests(nil, Range{}, len(source.buckets)), make([]bool, len(source.buckets))
	}
	return nil, cost
}

// findChangedRanges returns the number of ranges that it has added to staleRanges.
func (builder *SubsetBuilder) findChangedRanges(source *Segment) (count int) {
	if source.digest == builder.sourceDigest {
		return 0
	}
	for index, previous := range builder.sourceDigests {
		digest := source.ComputeRangeDigest(Range{}.GetPart(index, len(builder.sourceDigests)))
		if builder.sourceDigests[index] = digest; digest != previous && !builder.isStale[index] {
			builder.isStale[index], builder.staleRanges, count = true, append(builder.staleRanges, index), count+1
		}
	}
	return count
}

// collectCandidates returns a cost below budget only if no key remains.
func (builder *SubsetBuilder) collectCandidates(source *Segment, budget int) (cost int) {
	add := func(hash uint64, flag candidate) {
		list := &builder.candidates[builder.subset.getBucketIndex(hash)]
		*list = append(*list, candidate(hash<<1)|flag)
	}
	count, limit := 0, budget*candidatesPerCost
	for ; len(builder.rackHashes) > 0 && count < limit; builder.rackHashes, count = builder.rackHashes[1:], count+1 {
		add(builder.rackHashes[0], 1)
	}
	for ; len(builder.macs) > 0 && count < limit; builder.macs, count = builder.macs[1:], count+1 {
		add(hashMAC(builder.macs[0]), 0)
	}
	var owners []fabric.Address
	for cost = count / candidatesPerCost; len(builder.ips) > 0 && cost < budget; builder.ips = builder.ips[1:] {
		ip := builder.ips[0].ToIPv4()
		owners, builder.selectedIPs[ip] = source.AppendOwners(owners[:0], ip), ip != 0
		for index := range owners {
			add(hashMAC(owners[index].MAC), 1)
		}
		cost += ownerLookupCost + len(owners)/candidatesPerCost
	}
	return cost
}

func (builder *SubsetBuilder) hasSelectedRackOrIP(e *entry) bool {
	return builder.racks.Contains(fabric.RackID(e.location&rackMask)) || builder.selectedIPs[e.getIP()]
}

// copyCandidates fills the empty bucket at index, and returns the cost.
func (builder *SubsetBuilder) copyCandidates(source *Segment, index int, visit func(fabric.MAC, fabric.IPv4)) (cost int) {
	list := builder.candidates[index]
	slices.Sort(list)
	list = slices.CompactFunc(list, func(left, right candidate) bool { return left>>1 == right>>1 })
	target := &builder.subset.buckets[index]
	builder.candidates[index], target.entries = list, make([]entry, 0, len(list))
	for position, key := range list {
		source.prefetchBatch(position, len(list), func(index int) uint64 { return uint64(list[index] >> 1) })
		if b, found, isFound := source.search(uint64(key >> 1)); isFound && (key&1 == 0 || builder.hasSelectedRackOrIP(&b.entries[found])) {
			builder.copyEntry(source, &b.entries[found], target, len(target.entries), visit)
		}
	}
	return len(list) + 1
}

// copyEntry inserts e without an index of IPs, which an answer does not need.
func (builder *SubsetBuilder) copyEntry(source *Segment, e *entry, target *bucket, position int, visit func(fabric.MAC, fabric.IPv4)) {
	builder.subset.revisions.replace(e.getHash(), 0, source.revisions.get(e))
	target.entries = slices.Insert(target.entries, position, *e)
	builder.subset.account(target, e, 1)
	visit(e.getMAC(), e.getIP())
}

// rescanRange replaces the copied records of scope by the current ones, and returns the cost.
func (builder *SubsetBuilder) rescanRange(source *Segment, scope Range, visit func(fabric.MAC, fabric.IPv4)) (cost int) {
	subset := &builder.subset
	for start := scope.getStart(); start < scope.getEnd(); {
		end := min(scope.getEnd(), source.getBucketEnd(start), subset.getBucketEnd(start))
		target, position, _ := subset.search(start)
		stale, entries := subset.getEntries(start, end), source.getEntries(start, end)
		for index := range stale {
			subset.account(target, &stale[index], -1)
			subset.revisions.set(stale[index].getHash(), 0)
		}
		target.entries = slices.Delete(target.entries, position, position+len(stale))
		for index := range entries {
			e := &entries[index]
			if _, isKey := slices.BinarySearch(builder.candidates[subset.getBucketIndex(start)], candidate(e.getHash()<<1)); isKey || builder.hasSelectedRackOrIP(e) {
				builder.copyEntry(source, e, target, position, visit)
				position++
			}
		}
		start, cost = end, cost+1+len(entries)/candidatesPerCost
	}
	return cost
}
