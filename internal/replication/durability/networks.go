package durability

import (
	"maps"
	"slices"

	"bilvane.example/evpn/internal/core/vrf"
)

// networkLog tracks the records of a vrf.Table that differ from the disk. Each batch takes all of them.
type networkLog struct {
	dirty map[vrf.Key]*vrf.Record
	// isAwaited means that an operator may wait for one of dirty.
	isAwaited bool
	// enqueued, batched and stored count the records that ever entered dirty, a batch, and the disk.
	enqueued, batched, stored Position
}

// RecordNetworkChange follows the merge of record.
func (w *Writer) RecordNetworkChange(record *vrf.Record) {
	log := &w.networks
	if log.dirty == nil {
		log.dirty = map[vrf.Key]*vrf.Record{}
	}
	log.dirty[record.Key], log.isAwaited = record, log.isAwaited || record.Kind <= vrf.KindSubnet
	log.enqueued++
}

// GetNetworkPosition returns the position of every change of the networks so far.
func (w *Writer) GetNetworkPosition() Position { return w.networks.enqueued }

// AwaitNetworks makes the next commit due if the disk lacks a change of the networks.
func (w *Writer) AwaitNetworks() { w.networks.isAwaited = len(w.networks.dirty) > 0 }

// AreNetworksStored reports whether the disk holds every change of the networks up to position.
func (w *Writer) AreNetworksStored(position Position) bool {
	return !w.isUnsynced && position <= w.networks.stored
}

// RewriteNetworks follows StartRewrite.
func (w *Writer) RewriteNetworks(table *vrf.Table) {
	w.networks.stored = 0
	for record := range table.All() {
		w.RecordNetworkChange(record)
	}
}

func (log *networkLog) takeBatch() []*vrf.Record {
	records := slices.SortedFunc(maps.Values(log.dirty), func(left, right *vrf.Record) int { return left.Compare(right.Key) })
	log.dirty, log.isAwaited, log.batched = nil, false, log.enqueued
	return records
}
