package replica

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/table"
)

func TestMissInAProvisionalTableIsUnresolved(t *testing.T) {
	imported := &Import{Table: Table{Segment: table.NewSegment(1)}, isComplete: true, isProvisional: true}
	imported.Merge(&fabric.Address{Key: fabric.Key{VNI: 1, MAC: 2}, Sequence: 1, Rack: 1})
	if !imported.IsResolved(2) || imported.IsResolved(4) {
		t.Errorf("IsResolved is %t for the known MAC and %t for another, expected true and false", imported.IsResolved(2), imported.IsResolved(4))
	}
	if imported.isProvisional = false; !imported.IsResolved(4) {
		t.Error("a miss in the confirmed table is unresolved")
	}
}
