package edge

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/edge/tenants"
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

// hasOlderLocation reports whether any node may have another location than that of record.
func hasOlderLocation(record *fabric.Address) bool {
	return record.Mobility != 0 || record.IsWithdrawn()
}

// needsLogEntry precedes the merge of record. An entry that it replaces, such as the deletion of a VM that has started again, must not stay the last one.
func (s *Switch) needsLogEntry(tenant *tenants.Segment, record *fabric.Address) bool {
	if s.device.RecordLog == nil || hasOlderLocation(record) {
		return s.device.RecordLog != nil
	}
	replaced, _ := tenant.Get(record.MAC)
	return hasOlderLocation(&replaced)
}

func (s *Switch) logAddress(record *fabric.Address) {
	if watermark := s.client.GetWatermark(); !record.PrecedesWatermark(watermark) {
		s.device.RecordLog.AppendAddress(record, watermark)
	}
}

// logTable follows a join.
func (s *Switch) logTable(joined *table.Segment) {
	var everything table.Difference
	for isDone := s.device.RecordLog == nil; !isDone; {
		s.joinedRecords, isDone = everything.AppendNext(joined, s.joinedRecords[:0], 1)
		for index := range s.joinedRecords {
			if record := &s.joinedRecords[index]; hasOlderLocation(record) {
				s.logAddress(record)
			}
		}
	}
}
