package sim

import (
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/edge/device"
)

// recordLog is a switch's file, which outlasts each of its processes.
type recordLog struct {
	addresses map[fabric.Key]fabric.Address
	removals  map[vrf.Key]*vrf.Record
	marks     []fabric.Attachment
}

// restoreRecords gives the log to the next process.
func (log *recordLog) restoreRecords(machine *edge.Switch) {
	if log.addresses == nil {
		log.addresses, log.removals = map[fabric.Key]fabric.Address{}, map[vrf.Key]*vrf.Record{}
	}
	// The order of a map has no effect.
	machine.RestoreRecords(log, device.LoggedRecords{
		Addresses: slices.Collect(maps.Values(log.addresses)), Removals: slices.Collect(maps.Values(log.removals)),
		ExpiryMarks: slices.SortedFunc(slices.Values(log.marks), fabric.CompareLinks),
	})
}

func (log *recordLog) AppendAddress(address *fabric.Address, _ fabric.Timestamp) {
	log.addresses[address.Key] = *address
}

func (log *recordLog) AppendNetworkRecord(record *vrf.Record) {
	if log.removals[record.Key] = record; !record.IsWithdrawn() {
		delete(log.removals, record.Key)
	}
}

func (log *recordLog) AppendAttachment(record *fabric.Attachment) {
	log.marks = slices.DeleteFunc(log.marks, func(other fabric.Attachment) bool { return fabric.CompareLinks(other, *record) == 0 })
	if record.IsExpired {
		log.marks = append(log.marks, *record)
	}
}
