package vrfsync

import (
	"fmt"
	"slices"
	"testing"

	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
)

const testWindow, testBudget = 2, 10

// endpoint is one end of a session. Its backlog counts messages.
type endpoint struct {
	Peer
	table  vrf.Table
	output []wire.Message
}

func (e *endpoint) Send(message wire.Message) { e.output = append(e.output, message) }
func (e *endpoint) GetBacklog() int           { return len(e.output) }

func (e *endpoint) addNetwork(id int) *vrf.Record {
	record := &vrf.Record{Key: vrf.GetNetworkKey(vrf.NetworkID(id)), Sequence: 1, Value: &vrf.Network{Name: fmt.Sprint("n", id), VNI: 1}}
	e.table.Merge(record)
	return record
}

// deliverOutput returns the number of records that receiver got.
func (e *endpoint) deliverOutput(receiver *endpoint) (recordCount int) {
	e.SendBuckets(&e.table, e, testWindow, testBudget)
	for ; len(e.output) > 0; e.output = e.output[1:] {
		switch message := e.output[0].(type) {
		case *wire.NetworkDigests:
			receiver.ReceiveDigests(&receiver.table, receiver, message)
		case *wire.NetworkRecords:
			receiver.NoteRecords(message)
			for _, record := range message.Records {
				receiver.table.Merge(record)
				recordCount++
			}
		}
	}
	return recordCount
}

func synchronizeTables(t *testing.T, left, right *endpoint) (recordCount int) {
	t.Helper()
	for left.HasUnsent() || right.HasUnsent() || len(left.output)+len(right.output) > 0 {
		recordCount += left.deliverOutput(right) + right.deliverOutput(left)
	}
	if !slices.Equal(left.table.GetDigests(), right.table.GetDigests()) || left.IsAnswerAwaited() || right.IsAnswerAwaited() {
		t.Errorf("the tables have %+v and %+v, expected equal digests and no awaited answer", left.table.GetStatus(), right.table.GetStatus())
	}
	return recordCount
}

func TestSessionTransfersOnlyDifferingBuckets(t *testing.T) {
	for _, test := range []struct{ leftCount, rightCount, maxRecordCount int }{{0, 0, 0}, {500, 0, 500}, {0, 500, 500}, {500, 500, 0}, {500, 501, 12}} {
		var left, right endpoint
		for e, count := range map[*endpoint]int{&left: test.leftCount, &right: test.rightCount} {
			for index := range count {
				e.addNetwork(1 + index)
			}
			e.Open(&e.table, e)
		}
		if recordCount := synchronizeTables(t, &left, &right); recordCount > test.maxRecordCount {
			t.Errorf("%+v: %d records were sent", test, recordCount)
		}
	}
}

func TestSlowPeerGetsEveryChangeWithoutQueue(t *testing.T) {
	var sender, receiver endpoint
	for index := range 500 {
		sender.SendChanges(&sender, &wire.NetworkRecords{Records: []*vrf.Record{sender.addNetwork(1 + index)}}, testWindow)
	}
	if sender.GetBacklog() != testWindow {
		t.Errorf("the backlog is %d, expected %d", sender.GetBacklog(), testWindow)
	}
	synchronizeTables(t, &sender, &receiver)
}

func TestSkippedDefinitionsAreSentAheadOfOtherRecords(t *testing.T) {
	var sender, receiver endpoint
	sender.addNetwork(1)
	if sender.Open(&sender.table, &sender); sender.HasSentDefinitions() {
		t.Error("the definitions count as sent before the peer's digests have arrived")
	}
	synchronizeTables(t, &sender, &receiver)
	sender.output = make([]wire.Message, testWindow)
	declaration := &vrf.Record{Key: vrf.GetDeclarationKey(1, 0), Sequence: 1}
	sender.table.Merge(declaration)
	if sender.SendChanges(&sender, &wire.NetworkRecords{Records: []*vrf.Record{declaration}}, testWindow); !sender.HasSentDefinitions() {
		t.Error("a skipped declaration counts as a definition")
	}
	network := sender.addNetwork(2)
	if sender.SendChanges(&sender, &wire.NetworkRecords{Records: []*vrf.Record{network}}, testWindow); sender.HasSentDefinitions() {
		t.Error("a skipped network counts as sent")
	}
	sender.SendDefinitions(&sender.table, &sender, testWindow+1, testBudget)
	if sent, _ := sender.output[len(sender.output)-1].(*wire.NetworkRecords); !sender.HasSentDefinitions() || sent == nil || !slices.Equal(sent.Records, []*vrf.Record{network}) {
		t.Errorf("SendDefinitions sent %+v, expected only the network", sent)
	}
}

func TestPostponedComparisonIsAwaited(t *testing.T) {
	var edge endpoint
	edge.addNetwork(1)
	var empty endpoint
	for _, e := range []*endpoint{&edge, &empty} {
		e.Open(&e.table, e)
		if e.ReceiveDigests(&e.table, e, &wire.NetworkDigests{IsPostponed: true}); !e.IsAnswerAwaited() || e.HasUnsent() || len(e.output) != 1 {
			t.Errorf("awaited: %t, unsent buckets: %t, %d messages; expected only the digests and an awaited answer", e.IsAnswerAwaited(), e.HasUnsent(), len(e.output))
		}
	}
}

func TestConcurrentAnswersSendMostBucketsOnce(t *testing.T) {
	const networkCount = 2000
	var table vrf.Table
	senders, recordCount := make([]endpoint, 6), 0
	for index := range senders {
		sender := &senders[index]
		for id := range networkCount {
			sender.addNetwork(1 + id)
		}
		sender.ReceiveDigests(&sender.table, sender, &wire.NetworkDigests{Order: uint16(12345 * index)})
	}
	for slices.ContainsFunc(senders, func(sender endpoint) bool { return sender.HasUnsent() }) {
		var records []*vrf.Record
		for index := range senders {
			sender := &senders[index]
			sender.output = nil
			if sender.SendBuckets(&sender.table, sender, testWindow, testBudget); len(sender.output) > 0 {
				records = append(records, sender.output[0].(*wire.NetworkRecords).Records...)
			}
		}
		for _, record := range records {
			table.Merge(record)
			recordCount++
		}
		for index := range senders {
			senders[index].ReceiveReceipt(&senders[index].table, MakeReceipt(&table, records))
		}
	}
	if table.GetWeight() != networkCount || recordCount > networkCount*3/2 {
		t.Errorf("the table has %d of %d records after %d were sent, expected at most half as many again", table.GetWeight(), networkCount, recordCount)
	}
}
