package replica

import (
	"iter"
	"maps"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/replication/table"
)

// mapHost holds imports, and ignores their tables.
type mapHost struct {
	ClientHost
	imports map[fabric.VNI]*Import
}

func (host mapHost) FindImport(vni fabric.VNI) *Import { return host.imports[vni] }
func (host mapHost) ListImports() iter.Seq[*Import]    { return maps.Values(host.imports) }
func (mapHost) InstallTable(fabric.Instant, *Import)   {}

// newAnsweredJoins returns a client whose only feed has answered joinCount joins with recordCount records each.
func newAnsweredJoins(joinCount, recordCount int) (*Client, *Feed) {
	host := mapHost{imports: map[fabric.VNI]*Import{}}
	client := NewClient(ClientConfig{Racks: new(table.RackSet), Parameters: tuning.GetDefaults()}, host)
	feed := client.AddFeed(testStart, 1)
	feed.readiness.IsComplete = true
	for index := range joinCount {
		vni, imported := fabric.VNI(1+index), new(Import)
		host.imports[vni] = imported
		client.Join(imported, vni)
		for mac := range fabric.MAC(recordCount) {
			imported.staging.table.Merge(&fabric.Address{Key: fabric.Key{VNI: vni, MAC: mac}, Rack: 1, Sequence: 1})
		}
		imported.staging.asked, imported.staging.answered, imported.staging.equal = feed.bit, feed.bit, feed.bit
	}
	return client, feed
}

func TestOneAdvanceCommitsABoundedNumberOfRecords(t *testing.T) {
	client, _ := newAnsweredJoins(5, commitBudget/2)
	for _, expected := range []int{3, 1, 0} {
		if client.Advance(testStart); client.joiningCount != expected || client.HasBacklog() != (expected > 0) {
			t.Fatalf("%d joins remain with HasBacklog %t, expected %d", client.joiningCount, client.HasBacklog(), expected)
		}
	}
}

func TestPostponedCommitNeedsAnAnswerThatStillCounts(t *testing.T) {
	client, feed := newAnsweredJoins(3, commitBudget)
	client.Advance(testStart)
	feed.repeatJoins()
	if client.Advance(testStart); client.joiningCount != 2 || len(feed.pulls) != 2 {
		t.Errorf("%d joins remain with %d requests, expected 2 of each", client.joiningCount, len(feed.pulls))
	}
}

func TestRestartOfAReflectorSettlesOnlyItsPendingChanges(t *testing.T) {
	const otherFeed feedMask = 2
	client, feed := newAnsweredJoins(2, 0)
	client.Advance(testStart)
	changed, unchanged := client.host.FindImport(1), client.host.FindImport(2)
	changed.offered, unchanged.offered = feed.bit|otherFeed, feed.bit
	client.addPending(changed, &fabric.Address{Key: fabric.Key{VNI: 1, MAC: 2}, Rack: 1, Sequence: 1}, feed.bit|otherFeed)
	feed.unconfirmAll()
	if pending := client.pending.getPending(1); changed.confirmed|unchanged.confirmed != 0 || changed.offered != otherFeed || unchanged.offered != feed.bit || pending != otherFeed {
		t.Errorf("the imports are confirmed by %b and %b, offered to %b and %b, and pending for %b", changed.confirmed, unchanged.confirmed, changed.offered, unchanged.offered, pending)
	}
}
