package agent

import (
	"encoding/json"
	"fmt"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/sys/tap"
)

// savedVM is the record of a hosted VM. Each field with a JSON key outlasts a restart.
type savedVM struct {
	// VMStatus has the state from before Failure, which decides whether a detach withdraws the address.
	api.VMStatus
	// Revision is rack.VMStatus.Revision.
	Revision fabric.Timestamp `json:"revision,omitempty"`
	rack.LocationEpochTimes
	// FurtherIPs and GuestIPs are those of rack.VMStatus.
	FurtherIPs map[fabric.MAC]fabric.IPv4 `json:"further_ips,omitempty"`
	GuestIPs   []fabric.IPv4              `json:"guest_ips,omitempty"`
	// GuestTargets is rack.VMStatus.ProbeTargets.
	GuestTargets []api.ProbeTarget `json:"guest_targets,omitempty"`
	// Failure is why the device has failed, or "".
	Failure string `json:"failure,omitempty"`
	// Identity is zero without a device, and in an imported file of 0.2.
	Identity            tap.Identity `json:"identity,omitzero"`
	WasAttachedInactive bool         `json:"attached_inactive,omitempty"`
	// IsConfigured means that the configuration has begun this location epoch, which ends if that no longer has the VM.
	IsConfigured bool `json:"configured,omitempty"`
	// Standby is the destination of a prepared migration within the rack.
	Standby *savedStandby `json:"standby,omitempty"`
	// FormerDevice is the source of the last migration within the rack, until another migration is prepared.
	FormerDevice *savedStandby `json:"former_device,omitempty"`
	// ReturnedFrom is the open migration from which the VM has returned without an abort.
	ReturnedFrom openMigration `json:"returned_from,omitzero"`
	// HasExpiredDeparture is rack.VMStatus.HasExpiredDeparture.
	HasExpiredDeparture bool `json:"departure_expired,omitempty"`
	// HasSeenGuest is rack.VMStatus.HasSeenGuest.
	HasSeenGuest bool `json:"guest_seen,omitempty"`
	// ImportedFileTime is the modification time of an imported file with a device but no Identity, until that VM is restored.
	ImportedFileTime time.Time `json:"file_time,omitzero"`
	// Deletion is an earlier VM with this address, whose withdrawal no switch has answered. Only an inactive VM has one.
	Deletion *savedVM `json:"deletion,omitempty"`
}

// detachment is a VM that has left its rack. It does not change, so it may be read off the loop.
type detachment struct {
	Last savedVM `json:"last"`
	// IsDeleting means that no switch has answered the withdrawal of the address.
	IsDeleting bool `json:"deleting,omitempty"`
	// SilentSince is when an unmanaged VM was deleted, until its switches no longer ask for that.
	SilentSince time.Time `json:"silent_since,omitzero"`
	openMigration
}

// newDeletion returns the detachment of a VM that is destroyed.
func newDeletion(last *savedVM) *detachment {
	deleted := &detachment{Last: *last, IsDeleting: last.State.IsActive() && last.IsManaged}
	if last.State.IsActive() && !last.IsManaged {
		deleted.SilentSince = time.Now()
	}
	return deleted
}

// getDeletion returns the VM whose withdrawal no switch has answered, or nil. detached may be nil.
func (detached *detachment) getDeletion() *savedVM {
	switch {
	case detached == nil:
		return nil
	case detached.IsDeleting:
		return &detached.Last
	}
	return detached.Last.Deletion
}

// detachedRecord is the record of a detachment.
type detachedRecord struct {
	Detached *detachment `json:"detached"`
}

// vmRecord is what the store has of one VM: a *savedVM, a *detachedRecord, or nil for nothing.
type vmRecord interface{ isVMRecord() }

func (*savedVM) isVMRecord()        {}
func (*detachedRecord) isVMRecord() {}

// newDetachedRecord returns nil if a restart needs to know nothing of detached, which may be nil. A configured VM keeps its
// record, because a start imports each entry of vms that has none.
func newDetachedRecord(detached *detachment, isConfigured bool) vmRecord {
	if detached == nil || detached.getDeletion() == nil && detached.Offer == nil && detached.SilentSince.IsZero() && !isConfigured {
		return nil
	}
	return &detachedRecord{detached}
}

func (snapshot *vmSnapshot) getRecord() vmRecord {
	if snapshot.attached != nil || snapshot.saved.IsConfigured {
		return &snapshot.saved
	}
	return newDetachedRecord(snapshot.detached, snapshot.isConfigured)
}

func formatRecordKey(name api.VMName) string {
	return fmt.Sprintf("%d-%d-%012x", name.Rack, name.VNI, uint64(name.MAC))
}

func parseRecordKey(key string) (name api.VMName, err error) {
	_, err = fmt.Sscanf(key, "%d-%d-%x", &name.Rack, &name.VNI, &name.MAC)
	return name, err
}

// encodeRecord omits the switches' answer, which the next process gets anew, so that it causes no write.
func encodeRecord(record vmRecord) ([]byte, error) {
	if record == nil {
		return nil, nil
	}
	if saved, isHosted := record.(*savedVM); isHosted && saved.State.IsActive() {
		pending := *saved
		pending.State, pending.Cause, record = api.VMPending, "", &pending
	}
	return json.Marshal(record)
}

// decodedRecord is a detachedRecord if Detached is not nil, and otherwise a savedVM.
type decodedRecord struct {
	savedVM
	detachedRecord
}
