package vrfsync

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
)

// Each reflector sends each change to each of its switches. So one that has not echoed a record, and does not reach the
// reflector that it came from, can get it only from a switch (journal/bugs/mesh-partition-loses-prefix-of-migrated-vm.md).

type sourcedRecord struct {
	record *vrf.Record
	source fabric.RouterID
}

// ExpectEchoes follows the merge of records from source, another reflector than the peer.
func (peer *Peer) ExpectEchoes(records []*vrf.Record, source fabric.RouterID) {
	for _, record := range records {
		if peer.unechoed == nil {
			peer.unechoed = map[vrf.Key]sourcedRecord{}
		}
		peer.unechoed[record.Key] = sourcedRecord{record, source}
	}
}

// NoteEcho follows the arrival of record from the peer.
func (peer *Peer) NoteEcho(record *vrf.Record) {
	if expected, isExpected := peer.unechoed[record.Key]; isExpected && !expected.record.Supersedes(record) {
		peer.deleteUnechoed(record.Key)
	}
}

func (peer *Peer) deleteUnechoed(key vrf.Key) {
	// A map keeps its largest size.
	if delete(peer.unechoed, key); len(peer.unechoed) == 0 {
		peer.unechoed = nil
	}
}

// SendUnechoed sends each record without an echo whose source is not in component, the reflectors that the peer reaches.
func (peer *Peer) SendUnechoed(transport Transport, component []fabric.RouterID, window int) {
	var records []*vrf.Record
	for key, expected := range peer.unechoed {
		if !slices.Contains(component, expected.source) {
			records = append(records, expected.record)
			peer.deleteUnechoed(key)
		}
	}
	if len(records) > 0 {
		slices.SortFunc(records, func(left, right *vrf.Record) int { return left.Compare(right.Key) })
		peer.SendChanges(transport, &wire.NetworkRecords{Records: records}, window)
	}
}
