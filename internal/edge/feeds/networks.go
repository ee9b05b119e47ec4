package feeds

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
)

// receiveNetworkRecords merges records into device.Device.Networks.
func (s *Set) receiveNetworkRecords(now fabric.Instant, f *feed, message *wire.NetworkRecords) {
	f.networks.NoteRecords(message)
	for _, record := range message.Records {
		if s.Networks.Merge(record) && record.Kind <= vrf.KindSubnet {
			s.tenants.ReviewNetwork(now, vrf.NetworkID(record.Owner))
		}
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

// sendNetworkBuckets answers the digests of the reflector of f, and returns when the next step is due.
func (s *Set) sendNetworkBuckets(now fabric.Instant, f *feed) fabric.Instant {
	if f.networks.HasUnsent() && f.networks.SendBuckets(&s.Networks, f.connection, s.Parameters.BulkWindow, s.Parameters.BulkBudget) <= 0 {
		return now
	}
	return fabric.Never
}
