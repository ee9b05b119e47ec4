package table

import (
	"testing"

	"bilvane.example/evpn/internal/fabric"
)

func TestRackDigestsDependOnlyOnContents(t *testing.T) {
	const vni, rack, otherRack = 65, 1, 2
	newRecord := func(mac fabric.MAC, sequence fabric.Sequence, id fabric.RackID) *fabric.Address {
		return &fabric.Address{Key: fabric.Key{VNI: vni, MAC: mac}, Sequence: sequence, Rack: id}
	}
	var incremental RackDigests
	changed := incremental.NewSegment(vni)
	for _, record := range []*fabric.Address{newRecord(1, 1, rack), newRecord(1, 2, otherRack), newRecord(2, 1, rack), newRecord(3, 1, rack)} {
		changed.Merge(record)
	}
	changed.DeleteFunc(func(record *fabric.Address, _ bool) bool { return record.MAC == 3 })

	untracked := RackDigests{Tracked: &RackSet{}}
	copied := untracked.NewSegment(vni)
	copied.Merge(newRecord(2, 1, rack))
	expected, actual := incremental.Get(rack), untracked.Get(rack)
	if groups := actual.FindDifferingGroups(&expected); groups != 1<<1 {
		t.Errorf("before AccountRack the differing groups are %#x, expected only group 1", groups)
	}
	if untracked.AccountRack(&copied, rack, 1); untracked.Get(rack) != expected {
		t.Errorf("after AccountRack the digest is %v, expected %v", untracked.Get(rack), expected)
	}
}
