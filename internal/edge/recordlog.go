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
	for index := range logged.Addresses {
		s.loggedKeys.addRecord(&logged.Addresses[index])
	}
	s.feeds.SetExpiryMarks(logged.ExpiryMarks)
	s.feeds.SetLoggedRemovals(logged.Removals)
}

// needsLogEntry precedes the merge of record. An entry that it replaces, such as the deletion of a VM that has started again, must not stay the last one.
func (s *Switch) needsLogEntry(tenant *tenants.Segment, record *fabric.Address) bool {
	if s.device.RecordLog == nil || s.isFloorCandidate(record) {
		return s.device.RecordLog != nil
	}
	replaced, _ := tenant.Get(record.MAC)
	return s.isFloorCandidate(&replaced) || s.loggedKeys.hasKey(record.Key)
}

// isFloorCandidate reports whether some reflector may have only an older location than that of record.
func (s *Switch) isFloorCandidate(record *fabric.Address) bool {
	return (record.Mobility != 0 || record.IsWithdrawn()) && !record.PrecedesWatermark(s.client.GetWatermark())
}

func (s *Switch) logAddress(record *fabric.Address) {
	log, watermark := s.device.RecordLog, s.client.GetWatermark()
	if log.AppendAddress(record, watermark); !record.IsWithdrawn() {
		s.loggedKeys.deleteKey(record.Key)
		return
	}
	s.loggedKeys.addRecord(record)
	// The file may still have the entry of a pruned key. One of sequence 0 replaces that, and supersedes no record.
	s.loggedKeys.pruneKeys(watermark, func(key fabric.Key) { log.AppendAddress(&fabric.Address{Key: key}, watermark) })
}

// logSuccessors follows a join or a fill, which installs records without a merge.
func (s *Switch) logSuccessors(installed *table.Segment) {
	for mac := range s.loggedKeys.bySegment[installed.VNI()] {
		if record, isKnown := installed.Get(mac); isKnown && !record.IsWithdrawn() {
			s.logAddress(&record)
		}
	}
}

// logTable follows a join.
func (s *Switch) logTable(joined *table.Segment) {
	var everything table.Difference
	for isDone := s.device.RecordLog == nil; !isDone; {
		s.joinedRecords, isDone = everything.AppendNext(joined, s.joinedRecords[:0], 1)
		s.logInstalledRecords(s.joinedRecords)
	}
	s.logSuccessors(joined)
}

// logInstalledRecords logs the moves and withdrawals among records, a part of a joined or filled table.
func (s *Switch) logInstalledRecords(records []fabric.Address) {
	for index := 0; index < len(records) && s.device.RecordLog != nil; index++ {
		if record := &records[index]; s.isFloorCandidate(record) {
			s.logAddress(record)
		}
	}
}
