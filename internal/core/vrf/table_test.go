package vrf

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func newSubnet(gateway string) *Subnet {
	return &Subnet{Gateways: []netip.Prefix{netip.MustParsePrefix(gateway)}}
}

func drawRecord(random *rand.Rand) *Record {
	id, vni := NetworkID(1+random.IntN(3)), fabric.VNI(1+random.IntN(6))
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(random.IntN(3)), 0, 0}), 16+4*random.IntN(3))
	record := []*Record{
		{Key: GetNetworkKey(id), Value: &Network{Name: fmt.Sprint("n", random.IntN(3)), VNI: 5 + vni}},
		{Key: GetSubnetKey(id, vni), Value: &Subnet{Gateways: []netip.Prefix{netip.PrefixFrom(prefix.Addr().Next(), prefix.Bits())}, HasDHCP: vni > 3}},
		{Key: GetDeclarationKey(1, random.IntN(4)), Value: &Declaration{VM: fabric.Key{VNI: vni, MAC: 0x020000000001}, Prefixes: []netip.Prefix{prefix}}},
		{Key: Key{Kind: KindExternalRoute, Owner: 1, Index: random.Uint32N(4)}, Value: &ExternalRoute{VNI: 5 + vni, Prefix: prefix, VTEP: 9, RouterMAC: 0x020000000002, Rack: fabric.RackID(vni % 2)}},
	}[random.IntN(4)]
	if record.Sequence = fabric.Sequence(1 + random.IntN(3)); random.IntN(5) == 0 {
		record.Value = nil
	}
	return record
}

// describeLookups returns everything that a switch reads of table. It also fills the lazy indexes.
func describeLookups(table *Table) (results []any) {
	for vni := range fabric.VNI(12) {
		results = append(results, table.GetSubnetState(vni), table.FindL3Network(vni), table.HasExternalRoute(vni, 9))
	}
	for index := range 4 * 3 {
		prefix, records := table.FindMatch(NetworkID(index/3), netip.AddrFrom4([4]byte{10, byte(index % 3), 0, 9}), 32)
		results = append(results, prefix, append([]*Record{}, records...))
	}
	return append(results, table.GetStatus(), table.GetDigests(), append(SlotDigests{}, table.GetSlotDigests(1)...))
}

func TestLookupsAreIndependentOfMergeOrder(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var incremental, rebuilt Table
		var records []*Record
		for range 30 {
			records = append(records, drawRecord(random))
			incremental.Merge(records[len(records)-1])
			describeLookups(&incremental)
		}
		for _, index := range random.Perm(len(records)) {
			rebuilt.Merge(records[index])
		}
		if actual, expected := describeLookups(&incremental), describeLookups(&rebuilt); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed %d: the lookups are\n%v, expected\n%v", seed, actual, expected)
		}
	}
}

func TestPartitionedDefinitionsConflictUntilOneIsRemoved(t *testing.T) {
	var sides [2]Table
	apply := func(table *Table) func(*Record, error) {
		return func(record *Record, err error) {
			if err != nil {
				t.Fatal(err)
			}
			table.Merge(record)
		}
	}
	for index, name := range []string{"red", "blue"} {
		side := &sides[index]
		apply(side)(side.PlanNetwork(1, &Network{Name: name, VNI: fabric.VNI(9000 + index)}, func() uint64 { return uint64(1 + index) }))
		apply(side)(side.PlanSubnet(2, name, 100, newSubnet("10.0.0.1/24")))
		apply(side)(side.PlanSubnet(2, name, fabric.VNI(101+index), newSubnet("10.0.1.1/24")))
	}
	merged := &sides[0]
	for record := range sides[1].All() {
		merged.Merge(record)
	}
	if merged.FindSubnet(100) != nil || merged.FindSubnet(101) == nil || merged.GetStatus().ConflictCount != 1 {
		t.Errorf("VNI 100 is %v and VNI 101 is %v with %+v, expected only VNI 100 to be in conflict", merged.FindSubnet(100), merged.FindSubnet(101), merged.GetStatus())
	}
	if _, err := merged.PlanSubnet(3, "red", 102, newSubnet("10.0.2.1/24")); !errors.Is(err, ErrConflict) {
		t.Errorf("PlanSubnet for a VNI of another network returned %v, expected ErrConflict", err)
	}
	apply(merged)(merged.PlanSubnetRemoval(3, "red", 100))
	if subnet := merged.FindSubnet(100); subnet == nil || subnet.Network != 2 || merged.GetStatus().ConflictCount != 0 {
		t.Errorf("VNI 100 is %v with %+v, expected network 2 and no conflict", subnet, merged.GetStatus())
	}
}

func TestOnlyRouteWithRackHasNewEncoding(t *testing.T) {
	for rack, expectedSize := range map[fabric.RackID]int{fabric.NoRack: 47, 910: 51} {
		route := &ExternalRoute{VNI: 5, Prefix: netip.MustParsePrefix("10.0.0.5/32"), VTEP: 9, RouterMAC: 0x020000000002, Rack: rack}
		data := (&Record{Key: Key{Kind: KindExternalRoute, Owner: 1}, Sequence: 1, Value: route}).AppendTo(nil)
		if record, rest, err := DecodeRecord(data); err != nil || len(rest) > 0 || len(data) != expectedSize || *record.Value.(*ExternalRoute) != *route {
			t.Errorf("rack %d: %d bytes decode to %+v and the error %v, expected %d bytes and %+v", rack, len(data), record, err, expectedSize, route)
		}
	}
}

func TestValidateNameRejectsInvalidText(t *testing.T) {
	for _, name := range []string{"", "a\xff", "a b", "a\n", string(bytes.Repeat([]byte("a"), 300))} {
		if ValidateName(name) == nil {
			t.Errorf("ValidateName(%q) returned no error", name)
		}
	}
}

func FuzzDecodeRecord(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 20 {
		f.Add(drawRecord(random).AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		record, _, err := DecodeRecord(data)
		if err != nil {
			return
		}
		if decoded, rest, err := DecodeRecord(record.AppendTo(nil)); err != nil || len(rest) > 0 || !reflect.DeepEqual(decoded, record) {
			t.Fatalf("%+v was decoded as %+v with the error %v", record, decoded, err)
		}
		var table Table
		table.Merge(record)
		describeLookups(&table)
	})
}

func FuzzDecodeLinkEntries(f *testing.F) {
	f.Add(EncodeLinkEntries([]LinkEntry{
		SubnetState{VNI: 1, Version: 2, Network: 3, Subnet: newSubnet("2001:db8::1/64")}, Slot{Index: 4}, Slot{Index: 4, ReadAt: 5}, SlotDigests{5, 6}, PageRequest{Page: 1}, ReportRequest{},
	})[0])
	f.Fuzz(func(t *testing.T, body []byte) {
		entries, _ := DecodeLinkEntries(body)
		if decoded, err := DecodeLinkEntries(slices.Concat(EncodeLinkEntries(entries)...)); err != nil || !reflect.DeepEqual(decoded, entries) {
			t.Fatalf("%+v were decoded as %+v with the error %v", entries, decoded, err)
		}
	})
}

func getHeapSize() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkLargeTable merges 100,000 networks of two subnets, or 100,000 prefixes of one network, and looks up one address.
func BenchmarkLargeTable(b *testing.B) {
	const count = 100_000
	mergeNetwork := func(table *Table, index int) {
		id, vni := NetworkID(1+index), fabric.VNI(1+3*index)
		table.Merge(&Record{Key: GetNetworkKey(id), Sequence: 1, Value: &Network{Name: fmt.Sprint("n", index), VNI: vni}})
		table.Merge(&Record{Key: GetSubnetKey(id, vni+1), Sequence: 1, Value: newSubnet("10.0.0.1/24")})
		table.Merge(&Record{Key: GetSubnetKey(id, vni+2), Sequence: 1, Value: newSubnet("10.0.1.1/24")})
	}
	mergePrefix := func(table *Table, index int) {
		prefix := netip.PrefixFrom(fabric.IPv4(11<<24+index<<8).ToIP().Addr(), 24)
		table.Merge(&Record{Key: Key{Kind: KindExternalRoute, Owner: 1, Index: uint32(index)}, Sequence: 1, Value: &ExternalRoute{VNI: 1, Prefix: prefix, VTEP: 9}})
	}
	for name, merge := range map[string]func(*Table, int){"networks": mergeNetwork, "prefixes": mergePrefix} {
		b.Run(name, func(b *testing.B) {
			var table Table
			initialSize := getHeapSize()
			for b.Loop() {
				table = Table{}
				mergeNetwork(&table, 0)
				for index := range count {
					merge(&table, index)
				}
				table.FindMatch(1, netip.MustParseAddr("11.0.0.1"), 32)
			}
			b.ReportMetric((getHeapSize()-initialSize)/(1<<20), "MiB")
			runtime.KeepAlive(&table)
		})
	}
}

func TestSubnetChangeSupersedesChangeThatTableLacks(t *testing.T) {
	var table Table
	table.Merge(&Record{Key: GetNetworkKey(1), Sequence: 1, Value: &Network{Name: "red", VNI: 9000}})
	table.Merge(&Record{Key: GetSubnetKey(1, 101), Sequence: 1, Value: newSubnet("10.0.1.1/24")})
	addition, additionErr := table.PlanSubnet(3, "red", 101, newSubnet("10.0.1.1/24"))
	removal, removalErr := table.PlanSubnetRemoval(3, "red", 102)
	if err := errors.Join(additionErr, removalErr); err != nil || removal == nil {
		t.Fatalf("the removal is %v with the error %v, expected a tombstone", removal, err)
	}
	if !addition.Supersedes(&Record{Key: addition.Key, Sequence: 2}) || !removal.Supersedes(&Record{Key: removal.Key, Sequence: 2, Value: newSubnet("10.0.2.1/24")}) {
		t.Errorf("the records are %+v and %+v, expected both to supersede the sequence number 2", addition, removal)
	}
}
