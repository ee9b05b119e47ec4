package replica

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// copyRecorder merges the copies that it is sent.
type copyRecorder struct{ merged table.Segment }

func (recorder *copyRecorder) Send(message wire.Message) {
	switch message := message.(type) {
	case *wire.Addresses:
		for index := range message.Records {
			recorder.merged.Merge(&message.Records[index])
		}
	case *wire.Bindings:
		for index := range message.Records {
			recorder.merged.MergeBinding(&message.Records[index])
		}
	}
}

func TestReducedTableIsCopiedWithoutBuildingItAgain(t *testing.T) {
	const localCount, droppedCount = 4 * chunkSize, 100
	imported, racks := &Import{isComplete: true}, new(table.RackSet)
	imported.Segment = table.NewSegment(testVNI)
	racks.Add(1)
	for index := range localCount + droppedCount {
		record := fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: 2 * fabric.MAC(index+1)}, Rack: fabric.RackID(1 + index/localCount), Sequence: 1}
		imported.Merge(&record)
		imported.MergeBinding(&fabric.Binding{BindingKey: fabric.BindingKey{VNI: testVNI, IP: fabric.IPv4(0x0a000001 + index).ToIP()}, MAC: record.MAC, Rack: record.Rack, Sequence: 1})
	}
	expected := imported.summarize()
	client := &Client{config: ClientConfig{Partial: passivePartialHost{}, Racks: racks}}
	client.makePartial(testStart, imported)
	client.dropInherited(testStart, imported)
	if count := client.left.tables[0].CountRecords(); count != 2*droppedCount {
		t.Errorf("the left table has %d records, expected the %d dropped ones", count, 2*droppedCount)
	}
	source := (&Feed{client: client, bit: 1}).findCopy(testVNI, imported)
	if summary := source.summarize(); summary != expected || !slices.Contains(source.parts, &imported.Segment) {
		t.Errorf("the offer is %+v or is from a new table, expected %+v", summary, expected)
	}
	recorder := &copyRecorder{merged: table.NewSegment(testVNI)}
	sender := link{linkSession: linkSession{transport: recorder}}
	for queue := []transfer{{vni: testVNI}}; len(queue) > 0; {
		if count, _ := sender.sendChunk(&queue, &client.chunk, func(fabric.VNI) answerSource { return source }); count > 2*chunkSize {
			t.Fatalf("one step sent %d addresses, expected about %d", count, chunkSize)
		}
	}
	if digest := recorder.merged.GetRootDigest(); digest != expected.Digest {
		t.Errorf("the answer has %d records and the digest %x, expected %+v", recorder.merged.CountRecords(), digest, expected)
	}
}
