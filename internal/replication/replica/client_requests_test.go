package replica

import (
	"iter"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// listingImportHost is a singleImportHost that lists its import.
type listingImportHost struct{ singleImportHost }

func (host listingImportHost) ListImports() iter.Seq[*Import] {
	return slices.Values([]*Import{host.imported})
}

func TestFeedWithMissedKeysIsNotSynchronizedAndVerifiesNoPartialTable(t *testing.T) {
	imported := &Import{isComplete: true}
	imported.Segment = table.NewSegment(testVNI)
	client := &Client{config: ClientConfig{Partial: passivePartialHost{}, Policy: wire.LookupPolicy{IsOnDemand: true}}, host: singleImportHost{imported: imported}}
	feed := client.AddFeed(testStart, 1)
	client.host, imported.subscribed = listingImportHost{singleImportHost{imported: imported}}, feed.bit
	client.makePartial(testStart, imported)
	missed := wire.Keys{VNI: testVNI, MACs: []fabric.MAC{2}}
	client.resolveLookup(testStart, &lookup{imported: imported, key: lookupKey{mac: missed.MACs[0]}})
	feed.isIntroduced, feed.readiness.IsComplete = true, true
	feed.requests.sendUnsent(&copyRecorder{})
	for index, isAnswered := range []bool{false, true} {
		if isAnswered {
			feed.lookups.completeLookups(&missed)
		}
		verifiedAt := fabric.Timestamp(1 + index)
		feed.receiveProgress(&wire.Progress{VerifiedAt: verifiedAt})
		if actual := [...]bool{feed.IsSynchronized(), feed.HasCaughtUp(), imported.verifiedAt == verifiedAt}; actual != [...]bool{isAnswered, isAnswered, isAnswered} {
			t.Errorf("synchronized, caught up and verified are %v, expected %t", actual, isAnswered)
		}
	}
}
