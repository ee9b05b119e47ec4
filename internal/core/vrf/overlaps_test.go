package vrf

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

func newNetworkTable() *Table {
	table := &Table{}
	table.Merge(&Record{Key: GetNetworkKey(1), Sequence: 1, Value: &Network{Name: "blue", VNI: 100000}})
	return table
}

func findOverlapByPairs(table *Table, key Key, subnet *Subnet) *Record {
	for _, other := range table.ListSubnets(1) {
		for _, gateway := range subnet.Gateways {
			if other.Key != key && slices.ContainsFunc(other.Value.(*Subnet).Gateways, gateway.Overlaps) {
				return other
			}
		}
	}
	return nil
}

// One in 50 overlapping subnets is merged all the same, as by a restore.
func TestPlannedChangesNeedNoSortAndFindEachOverlap(t *testing.T) {
	random, table := rand.New(rand.NewPCG(3, 4)), newNetworkTable()
	var overlapCount, indexedCount int
	for sequence := range fabric.Sequence(10000) {
		subnet, record := &Subnet{}, &Record{Key: GetSubnetKey(1, fabric.VNI(1+random.IntN(12))), Sequence: sequence + 1}
		for range 1 + random.IntN(3) {
			subnet.Gateways = append(subnet.Gateways, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(random.IntN(16)), byte(random.IntN(16) << 4), 1}), 15+random.IntN(10)))
		}
		actual, expected := table.findOverlap(record.Key, subnet), findOverlapByPairs(table, record.Key, subnet)
		if actual != expected {
			t.Fatalf("subnet %d with %v has the rival %v, expected %v", record.Index, subnet.Gateways, actual, expected)
		}
		if expected != nil {
			overlapCount++
		}
		if subnet.Validate() == nil && (expected == nil || random.IntN(50) == 0) {
			record.Value = subnet
		}
		if table.Merge(record); table.networks[1].hasOverlapsListed {
			indexedCount++
		}
	}
	if overlapCount < 1000 || indexedCount < 5000 {
		t.Errorf("%d subnets had a rival and %d changes needed no sort, expected at least 1000 and 5000", overlapCount, indexedCount)
	}
}

func TestSortedOverlapsEqualThoseOfEachPair(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), newNetworkTable()
	var counts [2]int
	for sequence := range fabric.Sequence(3000) {
		subnet := &Subnet{}
		for range 1 + random.IntN(3) {
			subnet.Gateways = append(subnet.Gateways, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(random.IntN(16)), byte(random.IntN(16) << 4), 1}), 15+random.IntN(10)))
		}
		record := &Record{Key: GetSubnetKey(1, fabric.VNI(1+random.IntN(12))), Sequence: sequence + 1}
		if subnet.Validate() == nil && random.IntN(4) > 0 {
			record.Value = subnet
		}
		table.Merge(record)
		for _, record := range table.ListSubnets(1) {
			own := record.Value.(*Subnet)
			rival, expected := table.findOverlap(record.Key, own), findOverlapByPairs(table, record.Key, own)
			if (rival != nil) != (expected != nil) || rival == record {
				t.Fatalf("subnet %d with %v has the rival %v, expected one like %v", record.Index, own.Gateways, rival, expected)
			}
			if rival != nil {
				counts[1]++
			} else {
				counts[0]++
			}
		}
	}
	if min(counts[0], counts[1]) < 1000 {
		t.Errorf("%d subnets had no rival and %d had one, expected at least 1000 of each", counts[0], counts[1])
	}
}

// BenchmarkChangeOfLargestNetwork is the longest step that a network at the limits causes: a change, its answer and a status.
func BenchmarkChangeOfLargestNetwork(b *testing.B) {
	table := newNetworkTable()
	var last Record
	for index := range MaxSubnets {
		subnet := &Subnet{}
		for number := range MaxGateways {
			subnet.Gateways = append(subnet.Gateways, netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(10 + number), byte(index >> 8), byte(index), 1}), 24))
		}
		last = Record{Key: GetSubnetKey(1, fabric.VNI(1+index)), Sequence: 1, Value: subnet}
		table.Merge(new(last))
	}
	for b.Loop() {
		last.Sequence++
		table.Merge(new(last))
		if networks := table.DescribeNetworks(api.NetworkFilter{}); len(networks[0].Subnets) != MaxSubnets || table.GetStatus().ConflictCount != 0 {
			b.Fatalf("the network has %d subnets and %d conflicts, expected %d and 0", len(networks[0].Subnets), table.GetStatus().ConflictCount, MaxSubnets)
		}
	}
}
