package vrf

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// BucketCount is the number of digests of a table that is not empty.
const BucketCount = 256

// Table is the join of the records that it has merged. It never drops a tombstone, so any two tables can be merged, however
// old one is. The zero value is empty, and allocates nothing.
type Table struct {
	buckets []map[Key]*Record
	digests []uint64
	// definitionVersion counts the changes of networks and subnets. routeVersions counts those of prefixes, by a hash of their network.
	definitionVersion uint64
	routeVersions     *[routeVersionCount]uint32

	networks map[NetworkID]*networkEntry
	// byName and byL3VNI hold the live networks. subnetsByVNI includes tombstones.
	byName       multimap[string]
	byL3VNI      multimap[fabric.VNI]
	subnetsByVNI multimap[fabric.VNI]
	// routesByVNI holds the live declarations by the VNI of their VM, and the live external routes by their L3 VNI.
	routesByVNI map[fabric.VNI]map[Key]*Record
	// prefixCounts has the number of their prefixes.
	prefixCounts   map[fabric.VNI]int
	externalCounts map[externalSource]int
	// writerCounts has the number of live external routes of each gateway that has had one.
	writerCounts map[fabric.RouterID]int
	// pageDigests has the SlotDigests of each rack that has had a declaration.
	pageDigests map[fabric.RackID]*SlotDigests
	// routed caches FindSubnet, until the next change of a network or a subnet.
	routed map[fabric.VNI]*RoutedSubnet
	// described caches the last result of DescribeNetwork.
	described *networkDescription
	// conflicts is the set that countConflicts last found, and unreviewed holds the networks that have changed since.
	conflicts  map[fabric.VNI]bool
	unreviewed map[NetworkID]bool
	counts     Counts
}

// Counts holds the numbers of live records, and of their prefixes.
type Counts struct {
	Networks       int `json:"networks"`
	Prefixes       int `json:"prefixes"`
	ExternalRoutes int `json:"external_routes"`
}

// Status summarizes a table.
type Status struct {
	Counts
	// ConflictCount is the number of VNIs that a conflict keeps from being routed.
	ConflictCount int `json:"conflicts"`
}

// GetStatus returns the summary.
func (table *Table) GetStatus() Status { return Status{table.counts, table.countConflicts()} }

const routeVersionCount = 1024

// GetVersion returns a number that rises with each change that may affect the routes of the network id. The table must not be empty.
func (table *Table) GetVersion(id NetworkID) uint64 {
	return table.definitionVersion + uint64(table.routeVersions[id%routeVersionCount])
}

// multimap holds a few records per key, in ascending order.
type multimap[Name comparable] map[Name][]*Record

func (index multimap[Name]) update(name Name, record *Record, isAdded bool) {
	index[name] = updateList(index[name], record, isAdded)
	if len(index[name]) == 0 {
		delete(index, name)
	}
}

func updateList(list []*Record, record *Record, isAdded bool) []*Record {
	position, isFound := slices.BinarySearchFunc(list, record, compareRecords)
	switch {
	case isAdded && !isFound:
		return slices.Insert(list, position, record)
	case !isAdded && isFound:
		return slices.Delete(list, position, position+1)
	}
	return list
}

func compareRecords(left, right *Record) int { return left.Compare(right.Key) }

// GetBucket returns the index of the digest that covers key.
func (key Key) GetBucket() int {
	const multiplier = 0x9e3779b97f4a7c15
	return int((key.Owner*multiplier + uint64(key.Index)) * multiplier >> 32 % BucketCount)
}

// IsEmpty reports whether the table has no record, and no tombstone.
func (table *Table) IsEmpty() bool { return table.buckets == nil }

// Get returns the record of key, which may be a tombstone, or nil.
func (table *Table) Get(key Key) *Record {
	if table.IsEmpty() {
		return nil
	}
	return table.buckets[key.GetBucket()][key]
}

// GetValue returns the value of key, or nil.
func (table *Table) GetValue(key Key) Value {
	if record := table.Get(key); record != nil {
		return record.Value
	}
	return nil
}

// GetDigests returns BucketCount digests, or none for an empty table.
func (table *Table) GetDigests() []uint64 { return table.digests }

// ListBucket returns the records of one bucket in ascending order.
func (table *Table) ListBucket(bucket int) []*Record {
	if table.IsEmpty() {
		return nil
	}
	return slices.SortedFunc(maps.Values(table.buckets[bucket]), compareRecords)
}

// All returns every record, in the same order for equal tables.
func (table *Table) All() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for bucket := range table.buckets {
			for _, record := range table.ListBucket(bucket) {
				if !yield(record) {
					return
				}
			}
		}
	}
}

// MakeSuccessor returns a record with value that supersedes the one of key. at is the fabric time.
func (table *Table) MakeSuccessor(at fabric.Timestamp, key Key, value Value) *Record {
	sequence := fabric.Sequence(max(at, 1))
	if current := table.Get(key); current != nil {
		sequence = max(sequence, current.Sequence+1)
	}
	if key.Kind == KindSubnet {
		sequence = max(sequence, table.getSubnetVersion(fabric.VNI(key.Index))+1)
	}
	return &Record{Key: key, Sequence: min(sequence, fabric.MaxSequence), Value: value}
}

// Merge applies record, and reports whether it was newer than the table's.
func (table *Table) Merge(record *Record) (isApplied bool) {
	previous := table.Get(record.Key)
	if previous != nil && !record.Supersedes(previous) {
		return false
	}
	if table.IsEmpty() {
		*table = Table{
			buckets: make([]map[Key]*Record, BucketCount), digests: make([]uint64, BucketCount), networks: map[NetworkID]*networkEntry{},
			byName: multimap[string]{}, byL3VNI: multimap[fabric.VNI]{}, subnetsByVNI: multimap[fabric.VNI]{},
			routesByVNI: map[fabric.VNI]map[Key]*Record{}, pageDigests: map[fabric.RackID]*SlotDigests{}, conflicts: map[fabric.VNI]bool{},
			routeVersions: new([routeVersionCount]uint32),
			prefixCounts:  map[fabric.VNI]int{}, externalCounts: map[externalSource]int{}, writerCounts: map[fabric.RouterID]int{},
		}
	}
	table.replaceRecord(previous, record)
	return true
}

// replaceRecord takes the table's record of a key and its replacement. One of them may be nil.
func (table *Table) replaceRecord(previous, record *Record) {
	bucket := cmp.Or(record, previous).GetBucket()
	if previous != nil {
		table.digests[bucket] -= computeDigest(previous.AppendTo(nil))
		table.updateIndexes(previous, false)
	} else if table.buckets[bucket] == nil {
		table.buckets[bucket] = map[Key]*Record{}
	}
	if record == nil {
		delete(table.buckets[bucket], previous.Key)
		return
	}
	table.buckets[bucket][record.Key] = record
	table.digests[bucket] += computeDigest(record.AppendTo(nil))
	table.updateIndexes(record, true)
}

func (table *Table) updateIndexes(record *Record, isAdded bool) {
	sign := -1
	if isAdded {
		sign = 1
	}
	if record.Kind == KindSubnet {
		table.subnetsByVNI.update(fabric.VNI(record.Index), record, isAdded)
	}
	switch value := record.Value.(type) {
	case *Network:
		table.counts.Networks += sign
		table.noteDefinition(NetworkID(record.Owner))
		table.byName.update(value.Name, record, isAdded)
		table.byL3VNI.update(value.VNI, record, isAdded)
		table.getOrCreateEntry(NetworkID(record.Owner)).routes = nil
	case *Subnet:
		table.noteDefinition(NetworkID(record.Owner))
		entry := table.getOrCreateEntry(NetworkID(record.Owner))
		entry.subnets = updateList(entry.subnets, record, isAdded)
		entry.updateOverlaps(record, value, isAdded)
		table.updateSubnetRoutes(entry, record, isAdded)
	case *Declaration:
		table.counts.Prefixes += sign * len(value.Prefixes)
		rack := fabric.RackID(record.Owner)
		if table.pageDigests[rack] == nil {
			table.pageDigests[rack] = new(SlotDigests)
		}
		table.pageDigests[rack].Toggle(int(record.Index), value)
		table.updateRoute(value.VM.VNI, record, isAdded)
	case *ExternalRoute:
		table.counts.ExternalRoutes += sign
		table.externalCounts[externalSource{value.VNI, value.VTEP}] += sign
		table.writerCounts[fabric.RouterID(record.Owner)] += sign
		table.updateRoute(value.VNI, record, isAdded)
	}
}

// GetSlotDigests returns the digests of the declarations of rack.
func (table *Table) GetSlotDigests(rack fabric.RackID) SlotDigests {
	if digests := table.pageDigests[rack]; digests != nil {
		return *digests
	}
	return nil
}
