package feeds

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
)

// SetLoggedRemovals precedes the first session.
func (s *Set) SetLoggedRemovals(records []*vrf.Record) { s.loggedRemovals = records }

// restoreRemovals merges the logged removals before any comparison. It cancels those from before unloggedUntil: an earlier release has run the
// fabric since, as after a rollback, so the subnet may be in use again. The reflectors send each removal that still holds.
func (s *Set) restoreRemovals(unloggedUntil fabric.Timestamp) {
	for _, record := range s.loggedRemovals {
		if record.Sequence >= fabric.Sequence(unloggedUntil) {
			s.Networks.Merge(record)
		} else {
			// The entry of a live record has no value.
			s.RecordLog.AppendNetworkRecord(&vrf.Record{Key: record.Key, Sequence: record.Sequence, Value: &vrf.Subnet{}})
		}
	}
	s.loggedRemovals = nil
}

// receiveNetworkRecords merges records into device.Device.Networks, and passes them on across a partition of the mesh.
func (s *Set) receiveNetworkRecords(now fabric.Instant, f *feed, message *wire.NetworkRecords) {
	f.networks.NoteRecords(message)
	var merged []*vrf.Record
	for _, record := range message.Records {
		previous := s.Networks.Get(record.Key)
		if f.networks.NoteEcho(record); !s.Networks.Merge(record) {
			continue
		}
		if s.RecordLog != nil && (record.IsRemoval() || previous != nil && previous.IsRemoval()) {
			s.RecordLog.AppendNetworkRecord(record)
		}
		if merged = append(merged, record); record.Kind <= vrf.KindSubnet {
			s.tenants.ReviewNetwork(now, vrf.NetworkID(record.Owner))
		}
	}
	for _, other := range s.list {
		if other == f || other.connection == nil || !other.connection.IsStarted() {
			continue
		}
		if other.networks.ExpectEchoes(merged, f.RouterID); !slices.Contains(other.status.Component, f.RouterID) {
			s.sendUnechoedRecords(other)
		}
	}
}

// sendUnechoedRecords gives the reflector of f the records that the switch has from those that it does not reach.
func (s *Set) sendUnechoedRecords(f *feed) {
	if f.stage != stageOpening {
		f.networks.SendUnechoed(f.connection, f.status.Component, s.Parameters.ChangeWindow)
	}
}

// hasNetworks reports whether the switch has the networks of some serving reflector, or of all that it is connected to.
func (s *Set) hasNetworks() bool {
	return !slices.ContainsFunc(s.list, func(f *feed) bool { return f.networks.IsAnswerAwaited() }) ||
		slices.ContainsFunc(s.list, func(f *feed) bool { return f.status.IsServing && !f.networks.IsAnswerAwaited() })
}

// SendNetworkRecords sends declarations of this switch's racks to the active feeds. The next comparison with the rack finds a loss.
func (s *Set) SendNetworkRecords(records []*vrf.Record) {
	for _, f := range s.list {
		if f.isUsable() && f.isActive && f.connection.GetBacklog() < s.Parameters.ChangeWindow {
			f.connection.Send(&wire.NetworkRecords{Records: records})
		}
	}
}

// SendDefinition sends a rack's definition to each usable feed, because only a reflector that has lost its store takes it.
func (s *Set) SendDefinition(definition vrf.Definition) {
	for _, f := range s.list {
		if f.isUsable() && f.connection.GetBacklog() < s.Parameters.ChangeWindow {
			f.connection.Send(&wire.RackDefinition{Definition: definition})
		}
	}
}

// sendNetworkBuckets answers the digests of the reflector of f, and returns when the next step is due.
func (s *Set) sendNetworkBuckets(now fabric.Instant, f *feed) fabric.Instant {
	if f.networks.HasUnsent() && f.networks.SendBuckets(&s.Networks, f.connection, s.Parameters.BulkWindow, s.Parameters.BulkBudget) <= 0 {
		return now
	}
	return fabric.Never
}
