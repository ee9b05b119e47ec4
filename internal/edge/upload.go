package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

const (
	// Finding the own racks' addresses scans the whole table. In one step that would hold up BFD and
	// traffic at every switch of a reflector that restarts.
	uploadStepRecords  = 1 << 15
	uploadStepInterval = 8 * time.Millisecond
)

// upload is the progress of sending this switch's racks' addresses to one reflector.
type upload struct {
	segments []*segment
	nextAt   fabric.Instant
	// isAwaited means that the reflector waits for UploadComplete.
	isAwaited bool
}

func (s *Switch) uploadAddresses(f *feed) {
	f.upload.segments = s.addresses.listSegmentsFunc(func(tenant *segment) bool { return tenant.localCount > 0 || tenant.CountTombstones() > 0 })
}

func (s *Switch) continueUpload(now fabric.Instant, f *feed) fabric.Instant {
	u := &f.upload
	if len(u.segments) == 0 && !u.isAwaited {
		return fabric.Never
	}
	if now < u.nextAt {
		return u.nextAt
	}
	message := wire.Addresses{IsBulk: true}
	for scanned := 0; len(u.segments) > 0 && scanned < uploadStepRecords; u.segments = u.segments[1:] {
		// A tenant segment that was left meanwhile has stopped receiving changes.
		if tenant := u.segments[0]; s.addresses.segments[tenant.VNI()] == tenant {
			message.Records = tenant.AppendAtRacks(message.Records, &s.localRacks)
			scanned += tenant.CountLive() + tenant.CountTombstones()
		}
	}
	if horizon := max(f.status.Retention.Horizon, s.sync.heardHorizon); s.sync.retention.VerifiedAt < horizon {
		message.Records = slices.DeleteFunc(message.Records, func(record fabric.Address) bool { return record.Sequence < fabric.Sequence(horizon) })
	}
	if len(message.Records) > 0 {
		f.connection.Send(&message)
	}
	if len(u.segments) > 0 {
		u.nextAt = now.Add(uploadStepInterval)
		return u.nextAt
	}
	if u.isAwaited {
		f.connection.SendSignal(wire.UploadComplete)
	}
	*u = upload{}
	return fabric.Never
}
