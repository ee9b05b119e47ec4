package edge

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/replication/table"
)

// Every node in reach of a restarted switch may lack a move, a removal or an expiry that it has had. So it logs those (journal/switch-record-log.md).

// RestoreRecords takes over the log of the previous process. It precedes the first Advance.
func (s *Switch) RestoreRecords(log device.RecordLog, logged device.LoggedRecords) {
	s.device.RecordLog = log
	s.feeds.SetFloors(logged.Addresses)
	s.feeds.SetExpiryMarks(logged.ExpiryMarks)
	for _, record := range logged.Removals {
		s.device.Networks.Merge(record)
	}
}

// logAddress follows the merge of record. Any node has an older location only of an address that has moved or is withdrawn.
func (s *Switch) logAddress(record *fabric.Address) {
	if log, watermark := s.device.RecordLog, s.client.GetWatermark(); log != nil && (record.Mobility != 0 || record.IsWithdrawn()) && !record.PrecedesWatermark(watermark) {
		log.AppendAddress(record, watermark)
	}
}

// logTable follows a join.
func (s *Switch) logTable(joined *table.Segment) {
	var everything table.Difference
	for isDone := s.device.RecordLog == nil; !isDone; {
		s.joinedRecords, isDone = everything.AppendNext(joined, s.joinedRecords[:0], 1)
		for index := range s.joinedRecords {
			s.logAddress(&s.joinedRecords[index])
		}
	}
}
