package edge

import (
	"slices"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

// bindingUploadStep is the number of records that one Advance examines for one reflector.
const bindingUploadStep = 1 << 12

// bindingUpload is the progress of sending the bindings of this switch's racks to one reflector.
type bindingUpload struct {
	segments []*segment
	// difference is the position in segments[0], if isStarted.
	difference table.BindingDifference
	isStarted  bool
}

func (s *Switch) receiveBindings(now fabric.Instant, f *feed, records []fabric.Binding) {
	var bridged, corrections []fabric.Binding
	for index := range records {
		record := &records[index]
		tenant := s.addresses.segments.Get(record.VNI)
		if tenant == nil && s.config.Import == config.ImportAll {
			tenant = s.join(now, record.VNI)
		}
		if tenant == nil {
			continue
		}
		previous, isApplied := tenant.MergeBinding(record)
		if s.prober.hasBindings = true; !isApplied {
			if f.phase == phaseComparing && previous.Supersedes(record) {
				// As in correctRecord, the reflectors may have lost this version.
				corrections = append(corrections, previous)
			}
			continue
		}
		s.applyBinding(now, tenant, record, previous.MAC)
		if s.sync.isBridge() && s.localRacks.Contains(record.Rack) {
			// The sibling that advertised it may have no session into the other components of the mesh.
			bridged = append(bridged, *record)
		}
	}
	if s.sendBindings(bridged...); len(corrections) > 0 {
		f.connection.Send(&wire.Bindings{Records: corrections})
	}
}

// applyBinding acts on a record that has replaced one of formerMAC, or zero.
func (s *Switch) applyBinding(now fabric.Instant, tenant *segment, record *fabric.Binding, formerMAC fabric.MAC) {
	if !record.IsWithdrawn() {
		s.resumeLookups(now, tenant, record.MAC)
	}
	if !s.hasTable || tenant.state != node.SegmentComplete || tenant.localCount == 0 {
		return
	}
	owner, _ := tenant.Get(record.MAC)
	if l := s.findLink(owner.Location()); l != nil && record.IsWithdrawn() && record.Rack != l.Rack {
		s.confirmBinding(now, l, tenant, record.MAC, record.IP)
	}
	if indexed, _ := tenant.findOwner(record.IP.ToIPv4()); formerMAC == 0 {
		formerMAC = indexed.MAC
	}
	if formerMAC == 0 || formerMAC == record.MAC {
		return
	}
	if !record.IsWithdrawn() {
		s.announceOwner(tenant, record, record.Rack)
	}
	former, _ := tenant.Get(formerMAC)
	if l := s.findLink(former.Location()); l != nil {
		s.reclaimBinding(now, l, tenant, formerMAC, record.IP)
	}
}

func (s *Switch) sendBindings(records ...fabric.Binding) {
	for _, f := range s.feeds {
		if len(records) > 0 && f.hasStatus {
			f.connection.Send(&wire.Bindings{Records: records})
		}
	}
}

// listBindingSegments returns the tenant segments that have bindings and local addresses.
func (s *Switch) listBindingSegments() []*segment {
	if !s.prober.hasBindings {
		return nil
	}
	return s.addresses.listSegmentsFunc(func(tenant *segment) bool { return tenant.Bindings != nil && tenant.localCount > 0 })
}

// continueBindingUpload restores what reflectors have lost with their disks.
func (s *Switch) continueBindingUpload(now fabric.Instant, f *feed) {
	u := &f.bindingUpload
	if len(u.segments) == 0 || f.connection.GetBacklog() >= uploadWindow || s.shouldPostpone(now, f) {
		return
	}
	var records []fabric.Binding
	for budget := bindingUploadStep; budget > 0 && len(u.segments) > 0; budget-- {
		tenant, visitedCount, isDone := u.segments[0], 0, true
		if !u.isStarted {
			u.difference, u.isStarted = table.NewBindingDifference(tenant.Bindings, nil), true
		}
		if tenant.state != node.SegmentLeft {
			records, visitedCount, isDone = u.difference.AppendNext(tenant.Bindings, records, budget)
		}
		if budget -= visitedCount; isDone {
			u.segments, u.isStarted = u.segments[1:], false
		}
	}
	horizon := max(f.status.Retention.Horizon, s.sync.heardHorizon)
	records = slices.DeleteFunc(records, func(record fabric.Binding) bool {
		return !s.localRacks.Contains(record.Rack) || s.sync.retention.VerifiedAt < horizon && record.Sequence < fabric.Sequence(horizon)
	})
	f.connection.Send(&wire.Bindings{Records: records})
}

// discardBindings deletes the records whose withdrawal may have been collected unnoticed. The
// synchronization that follows brings back those that are live.
func (tenant *segment) discardBindings(horizon fabric.Timestamp) {
	tenant.DeleteBindingsFunc(func(record *fabric.Binding) bool { return record.Sequence < fabric.Sequence(horizon) })
}

func (tenant *segment) collectBindings(horizon fabric.Timestamp) {
	tenant.DeleteBindingsFunc(func(record *fabric.Binding) bool { return tenant.IsBindingCollectable(record, horizon) })
}
