package edge

import (
	"math"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

const (
	// In one step, the upload of a large rack would hold up BFD and traffic.
	uploadStepRecords  = 1 << 12
	uploadStepInterval = 8 * time.Millisecond
	// uploadWindow is the backlog above which no more of an upload is queued ahead of later moves.
	uploadWindow = 128 << 10
)

// upload is the progress of sending this switch's racks' addresses to one reflector.
type upload struct {
	// isRequested means that segments is to be listed again.
	isRequested bool
	segments    []*segment
	// groups has, by rack, the bit of each group of tenant segments that is to be sent.
	groups map[fabric.RackID]uint64
	// unsent holds the records that have been found and wait for the window.
	unsent []fabric.Address
	nextAt fabric.Instant
	// probed holds the addresses that probeUnverified has started to learn, the last at probedAt.
	probed   []localKey
	probedAt fabric.Instant
	// isAwaited means that the reflector waits for UploadComplete.
	isAwaited bool
}

func (s *Switch) receiveRackDigest(f *feed, message *wire.RackDigest) {
	if !s.localRacks.Contains(message.Rack) {
		return
	}
	if f.rackDigests == nil {
		f.rackDigests = map[fabric.RackID]fabric.RackDigest{}
	}
	f.rackDigests[message.Rack] = message.Digest
}

// uploadAddresses starts to send the groups that differ from f.rackDigests, and those of an unfinished upload.
func (s *Switch) uploadAddresses(f *feed) {
	u := &f.upload
	if u.groups == nil {
		u.groups = map[fabric.RackID]uint64{}
	}
	for _, rack := range s.localRacks.List() {
		if held, isKnown := f.rackDigests[rack]; isKnown {
			own := s.addresses.rackDigests.Get(rack)
			u.groups[rack] |= own.FindDifferingGroups(&held)
			f.rackDigests[rack] = own
		} else {
			u.groups[rack] = math.MaxUint64
		}
	}
	s.uploadThirdPartyAttachments(f)
	u.isRequested = true
}

// startUpload lists the tenant segments, which visits all of them, once the upload is not postponed.
func (s *Switch) startUpload(f *feed) {
	u := &f.upload
	var anyRackGroups uint64
	for _, groups := range u.groups {
		anyRackGroups |= groups
	}
	f.bindingUpload, u.isRequested = bindingUpload{segments: s.listBindingSegments()}, false
	u.segments = s.addresses.listSegmentsFunc(func(tenant *segment) bool {
		return hasGroup(anyRackGroups, tenant.VNI()) && tenant.CountTracked() > 0
	})
}

func hasGroup(groups uint64, vni fabric.VNI) bool {
	return groups>>(vni%fabric.RackDigestGroupCount)&1 != 0
}

func (s *Switch) continueUpload(now fabric.Instant, f *feed) fabric.Instant {
	u := &f.upload
	if !f.sendUnsent() {
		return fabric.Never
	}
	if len(u.segments) == 0 && !u.isAwaited && !u.isRequested {
		return fabric.Never
	}
	if now < u.nextAt {
		return u.nextAt
	}
	if s.shouldPostpone(now, f) {
		return fabric.Never
	}
	if u.isRequested {
		s.startUpload(f)
	}
	var records []fabric.Address
	for ; len(u.segments) > 0 && len(records) < uploadStepRecords; u.segments = u.segments[1:] {
		// A tenant segment that was left meanwhile has stopped receiving changes.
		if tenant := u.segments[0]; s.addresses.segments.Get(tenant.VNI()) == tenant {
			records = tenant.AppendTracked(records)
		}
	}
	records = slices.DeleteFunc(records, func(record fabric.Address) bool { return !hasGroup(u.groups[record.Rack], record.VNI) })
	if s.sync.retention.VerifiedAt < s.sync.heardHorizon {
		if f.status.Retention.Horizon < f.status.DiscardedHorizon {
			s.probeUnverified(now, u, records)
		}
		records = slices.DeleteFunc(records, s.mayBeCollected)
		// The reflector may lack a deleted record that survives the sweep.
		f.rackDigests = nil
	}
	if u.unsent = records; !f.sendUnsent() || len(u.segments) > 0 || s.isProbingUnverified(now, u) {
		u.nextAt = now.Add(uploadStepInterval)
		return u.nextAt
	}
	if u.isAwaited {
		f.connection.SendSignal(wire.UploadComplete)
	}
	*u = upload{}
	return fabric.Never
}

// sendUnsent reports whether the window has taken every record.
func (f *feed) sendUnsent() bool {
	for u := &f.upload; len(u.unsent) > 0; {
		if f.connection.GetBacklog() >= uploadWindow {
			return false
		}
		count := min(len(u.unsent), wire.MaxAddressCount)
		f.connection.Send(&wire.Addresses{IsBulk: true, Records: u.unsent[:count]})
		u.unsent = u.unsent[count:]
	}
	f.upload.unsent = nil
	return true
}
