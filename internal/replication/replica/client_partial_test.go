package replica

import (
	"iter"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// passivePartialHost ignores the events of partial tables.
type passivePartialHost struct{ PartialHost }

func (passivePartialHost) RecordAbsence(fabric.Instant, fabric.Key)         {}
func (passivePartialHost) InstallPartialTable(fabric.Instant, *Import, int) {}

func TestForgottenKeysReplaceTheFilters(t *testing.T) {
	imported := &Import{isComplete: true}
	imported.Segment = table.NewSegment(testVNI)
	client := &Client{config: ClientConfig{Partial: passivePartialHost{}, Policy: wire.LookupPolicy{IsOnDemand: true}}, host: singleImportHost{imported: imported}}
	feed := client.AddFeed(testStart, 1)
	client.makePartial(testStart, imported)
	for index := range maxAbsentCount + 1 {
		if !feed.IsReconciled() {
			t.Fatalf("a request is due after %d absent keys, expected none before %d", index, maxAbsentCount)
		}
		client.resolveLookup(testStart, &lookup{imported: imported, key: lookupKey{mac: 2 * fabric.MAC(index+1)}})
	}
	if feed.pulls[testVNI].next != repairRequest {
		t.Error("no request follows the eviction of the absent keys")
	}
}

// singleImportHost lists no import, so AddFeed requests none.
type singleImportHost struct {
	ClientHost
	imported *Import
}

func (host singleImportHost) FindImport(fabric.VNI) *Import { return host.imported }
func (singleImportHost) ListImports() iter.Seq[*Import]     { return slices.Values([]*Import(nil)) }

func TestMissedLookupsKeepTheEvidenceOfADeletion(t *testing.T) {
	client := &Client{config: ClientConfig{Partial: passivePartialHost{}}}
	imported := &Import{isComplete: true}
	imported.Segment = table.NewSegment(testVNI)
	client.makePartial(testStart, imported)
	deleted := newAddress(1, oldClaim)
	imported.keepResolved(&deleted)
	for index := range 3 * maxAbsentCount {
		client.resolveLookup(testStart, &lookup{imported: imported, key: lookupKey{mac: deleted.MAC + 2 + 2*fabric.MAC(index)}})
	}
	if !imported.deniesRecord(&unverifiedAddress{deleted}, fabric.Span{}) {
		t.Error("the table does not deny the record that it has removed")
	}
	// Only a key that is followed shows a later VM with the same MAC.
	if macs := imported.listKeys().MACs; !slices.Contains(macs, deleted.MAC) || len(macs) > maxAbsentCount+1 {
		t.Errorf("the table follows %d MACs, expected %v and at most %d others", len(macs), deleted.MAC, maxAbsentCount)
	}
}

func TestOneAdvanceHandlesABoundedNumberOfLookups(t *testing.T) {
	imported := &Import{isComplete: true}
	imported.Segment = table.NewSegment(testVNI)
	client := &Client{config: ClientConfig{Partial: passivePartialHost{}}}
	client.makePartial(testStart, imported)
	imported.partial.hasInherited = false
	for index := range 3 * lookupBudget {
		client.LookUpAddress(imported, 2*fabric.MAC(index+1))
	}
	for expected := 2 * lookupBudget; expected >= 0; expected -= lookupBudget {
		if client.advanceLookups(testStart); len(client.lookups.queue) != expected || client.HasBacklog() != (expected > 0) {
			t.Fatalf("%d lookups are queued with HasBacklog %t, expected %d", len(client.lookups.queue), client.HasBacklog(), expected)
		}
	}
}

func TestRestartedLookupIgnoresTheEndOfItsDiscardedAnswer(t *testing.T) {
	imported := &Import{isComplete: true}
	imported.Segment = table.NewSegment(testVNI)
	client := &Client{config: ClientConfig{Partial: passivePartialHost{}, Policy: wire.LookupPolicy{IsOnDemand: true}}, host: singleImportHost{imported: imported}}
	feed := client.AddFeed(testStart, 1)
	feed.isIntroduced, feed.readiness.IsComplete = true, true
	client.makePartial(testStart, imported)
	record := newAddress(1, oldClaim)
	pending := client.startLookup(imported, lookupKey{mac: record.MAC})
	pending.record, pending.contributors = record, feed.bit
	client.repeatLookups(feed.bit, true)
	feed.lookups.queueLookup(pending)
	for _, expected := range []feedMask{0, feed.bit} {
		if feed.lookups.completeLookups(&wire.Keys{VNI: testVNI, MACs: []fabric.MAC{record.MAC}}); pending.answered != expected || pending.asked != expected {
			t.Fatalf("answered is %b and asked %b, expected %b", pending.answered, pending.asked, expected)
		}
		feed.lookups.queueLookup(pending)
	}
}
