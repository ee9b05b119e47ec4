package agent

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/sys/tap"
)

// restorer has the steps of Start, which precede the loop.
type restorer struct{ *Agent }

// restoreVMs runs before the loop or on it, and deletes from records those that are obsolete or unreadable. One VM that cannot be restored does
// not keep the others from working.
func (agent restorer) restoreVMs(records map[string][]byte) {
	restoreAndLog := func(name api.VMName, record *decodedRecord) {
		err := agent.restoreVM(record)
		if errors.Is(err, errNotConfigured) {
			// A later return of the entry must not continue this location epoch.
			agent.putRecord(name, nil)
			delete(records, formatRecordKey(name))
		}
		if err != nil && !errors.Is(err, errNotConfigured) {
			agent.logger.Error("cannot restore a VM; attach it again", "rack", name.Rack, "vni", name.VNI, "mac", name.MAC, "error", err)
		}
	}
	var withoutIdentity []*decodedRecord
	// The order of the announcements is reproducible.
	for _, key := range slices.Sorted(maps.Keys(records)) {
		var record decodedRecord
		switch err := json.Unmarshal(records[key], &record); {
		case err != nil:
			agent.logger.Error("cannot read the record of a VM; attach it again", "key", key, "error", err)
			delete(records, key)
		case record.Detached != nil:
			restoreAndLog(record.Detached.Last.GetName(), &record)
		case record.ImportedFileTime.IsZero():
			restoreAndLog(record.GetName(), &record)
		default:
			withoutIdentity = append(withoutIdentity, &record)
		}
	}
	// Of two files that name one device, the older is that of a VM whose device had failed.
	slices.SortFunc(withoutIdentity, func(left, right *decodedRecord) int { return right.ImportedFileTime.Compare(left.ImportedFileTime) })
	for _, record := range withoutIdentity {
		restoreAndLog(record.GetName(), record)
	}
	for _, attached := range agent.attachments {
		if attached.failure != "" && attached.origin.Failure == "" {
			go agent.devices.RemoveOrphan(getLocation(&attached.origin.VM), attached.origin.Identity)
		}
	}
}

var errNotConfigured = errors.New("vms no longer has the VM with these settings")

func (agent restorer) restoreVM(record *decodedRecord) error {
	switch {
	case record.Detached != nil:
		return agent.restoreDetachment(record.Detached)
	case record.IsConfigured && !agent.matchesConfiguration(&record.VM):
		return errNotConfigured
	case record.IsConfigured && record.State.IsActive() && record.TargetRack == fabric.NoRack && !record.HasExpiredDeparture &&
		api.IsEqualPolicy(&record.Policy, new(api.Policy)):
		// The rack has the VM from its configuration, and announces it with the others.
		name := record.GetName()
		agent.host.RestoreLocationEpoch(agent.getNow(), name.Rack, name.GetKey(), record.Sequence, record.Revision, record.LocationEpochTimes)
		if status, _ := agent.host.GetVM(name.Rack, name.GetKey()); status.Revision != record.Revision || status.LocationEpochTimes != record.LocationEpochTimes {
			agent.putCurrentRecord(name)
		}
		return nil
	}
	if err := validateVM(&record.VM); err != nil {
		return err
	}
	return agent.restoreAttachment(record.savedVM)
}

// restoreAttachment opens no device that it cannot prove to be the VM's own. It accepts any MTU, as the running
// process did.
func (agent restorer) restoreAttachment(saved savedVM) error {
	if err := agent.announceDeletion(agent.getNow(), saved.Deletion); err != nil {
		return err
	}
	restored, failure, next := &attachment{origin: saved, isRestored: true}, saved.Failure, saved.Standby
	restored.origin.Standby = nil
	if hasDevice(&saved.VM) && failure == "" {
		err := agent.reopenDevice(restored, agent.devices.Reopen)
		if err != nil && next != nil {
			go agent.devices.RemoveOrphan(getLocation(&saved.VM), saved.Identity)
			next.replaceDevice(&restored.origin)
			next, err = nil, agent.reopenDevice(restored, agent.devices.Reopen)
		}
		if err != nil {
			failure = err.Error()
		}
	}
	if err := agent.hostVM(agent.getNow(), restored); err != nil {
		if device := restored.takeDevice(); device != nil {
			device.Release(false)
		}
		return err
	}
	agent.ownMigration(saved.GetName(), saved.ReturnedFrom)
	switch {
	case failure != "":
		agent.failVM(restored, failure)
	case restored.origin.Identity != saved.Identity:
		agent.markChanged(saved.GetName())
	case next != nil:
		agent.Local.restoreStandby(restored, next)
	}
	return nil
}

// reopenDevice calls open for the device that the VM has had before.
func (agent *Agent) reopenDevice(attached *attachment, open func(tap.Location, tap.Identity) (Device, error)) (err error) {
	origin := &attached.origin
	if origin.Identity == (tap.Identity{}) {
		if origin.Identity, err = agent.devices.RecoverIdentity(getLocation(&origin.VM), origin.MAC); err != nil {
			return err
		}
		// The device is from an earlier release, or has had another user.
		open = agent.devices.Open
	}
	attached.device, err = open(getLocation(&origin.VM), origin.Identity)
	return err
}

// restoreDetachment removes a configured VM that has left.
func (agent restorer) restoreDetachment(detached *detachment) error {
	name := detached.Last.GetName()
	if _, err := agent.host.RemoveVM(name.Rack, name.GetKey()); errors.Is(err, rack.ErrUnknownRack) {
		return err
	}
	if err := agent.announceDeletion(agent.getNow(), detached.getDeletion()); err != nil {
		return err
	}
	if !detached.SilentSince.IsZero() {
		agent.host.RestoreIdleTime(agent.getNow(), name.Rack, name.GetKey(), time.Since(detached.SilentSince))
	}
	agent.ownMigration(name, detached.openMigration)
	if agent.setDetachment(*detached); agent.detachments[name] == nil {
		agent.markChanged(name)
	}
	return nil
}
