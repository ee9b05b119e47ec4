package agent

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/tap"
)

// restoreVMs runs before the loop. One VM that cannot be restored does not keep the others from working.
func (agent *Agent) restoreVMs() error {
	paths, err := agent.files.listPaths()
	if err != nil {
		return fmt.Errorf("restore the attached VMs: %w", err)
	}
	for _, path := range paths {
		err := agent.restoreVM(path)
		if errors.Is(err, rack.ErrUnknownRack) {
			// The rack has left this process, and a later return must not bring the VM back.
			err = errors.Join(err, os.Remove(path))
		}
		if err != nil {
			agent.logger.Error("cannot restore a VM; attach it again, or delete its file", "file", path, "error", err)
		}
	}
	for _, attached := range agent.attachments {
		if attached.failure != "" && attached.origin.Failure == "" {
			go agent.devices.RemoveOrphan(getLocation(&attached.origin.VM), attached.origin.Identity)
		}
	}
	return nil
}

// listPaths returns the newest file first. Of two files without an identity that name one device, the older is
// that of a VM whose device had failed.
func (files *vmFiles) listPaths() (paths []string, _ error) {
	entries, err := os.ReadDir(files.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	modificationTimes := map[string]time.Time{}
	for _, entry := range entries {
		if path := filepath.Join(files.directory, entry.Name()); strings.HasSuffix(path, vmFileSuffix) {
			paths = append(paths, path)
			if info, err := entry.Info(); err == nil {
				modificationTimes[path] = info.ModTime()
			}
		}
	}
	slices.SortStableFunc(paths, func(left, right string) int { return modificationTimes[right].Compare(modificationTimes[left]) })
	return paths, nil
}

// decodedVMFile is a detachedFile if Detached is not nil, and otherwise a savedVM.
type decodedVMFile struct {
	savedVM
	detachedFile
}

func readVMFile(path string) (file decodedVMFile, err error) {
	err = readJSONFile(path, &file)
	if err == nil && file.Detached == nil && !file.IsManaged && file.Revision == 0 {
		// The previous release saved no start of the stay, but wrote the file then.
		var info fs.FileInfo
		if info, err = os.Stat(path); err == nil {
			file.Revision = fabric.Timestamp(info.ModTime().UnixNano())
		}
	}
	return file, err
}

func (agent *Agent) restoreVM(path string) error {
	file, err := readFileOrCopy(agent.files, path, readVMFile)
	switch {
	case err != nil:
		return err
	case file.Detached != nil:
		return agent.restoreDetachment(file.Detached)
	case file.IsPlaceholder():
		return agent.restoreAbsence(file.GetName())
	case file.IsConfigured && !agent.matchesConfiguration(&file.VM):
		return os.Remove(path)
	}
	if err := validateVM(&file.VM); err != nil {
		return err
	}
	return agent.restoreAttachment(file.savedVM)
}

// restoreAttachment opens no device that it cannot prove to be the VM's own. It accepts any MTU, as the running
// process did.
func (agent *Agent) restoreAttachment(saved savedVM) error {
	if saved.State == node.VMFailed {
		// An older build has saved this, without the state from before. A superseded VM withdraws nothing.
		saved.State, saved.Failure = node.VMSuperseded, cmp.Or(saved.Cause, "the device has failed")
	}
	if err := agent.restoreDeletion(saved.Deletion); err != nil {
		return err
	}
	restored, failure := &attachment{origin: saved, isRestored: true}, saved.Failure
	if hasDevice(&saved.VM) && failure == "" {
		if err := agent.reopenDevice(restored); err != nil {
			failure = err.Error()
		}
	}
	if err := agent.hostVM(agent.getNow(), restored); err != nil {
		if device := restored.takeDevice(); device != nil {
			device.Release(false)
		}
		return err
	}
	if failure != "" {
		agent.failVM(restored, failure)
	} else if restored.origin.Identity != saved.Identity {
		agent.markChanged(saved.GetName())
	}
	return nil
}

// reopenDevice opens the device that the VM has had before.
func (agent *Agent) reopenDevice(attached *attachment) (err error) {
	origin := &attached.origin
	if origin.Identity == (tap.Identity{}) {
		if origin.Identity, err = agent.devices.RecoverIdentity(getLocation(&origin.VM), origin.MAC); err != nil {
			return err
		}
	}
	attached.device, err = agent.devices.Open(getLocation(&origin.VM), origin.Identity)
	return err
}

// restoreDetachment removes a configured VM that has left.
func (agent *Agent) restoreDetachment(detached *detachment) error {
	name := detached.Last.GetName()
	if _, err := agent.host.RemoveVM(name.Rack, name.GetKey()); errors.Is(err, rack.ErrUnknownRack) {
		return err
	}
	if err := agent.restoreDeletion(detached.getDeletion()); err != nil {
		return err
	}
	if !detached.SilentSince.IsZero() {
		agent.host.RestoreSilence(agent.getNow(), name.Rack, name.GetKey(), time.Since(detached.SilentSince))
	}
	if detached.Offer != nil && time.Since(detached.OfferedAt) < maxRestoredOfferAge {
		agent.scheduleExpiry(name, detached.Offer)
	}
	if agent.setDetachment(*detached); agent.detachments[name] == nil {
		agent.markChanged(name)
	}
	return nil
}

// restoreDeletion announces the withdrawal of deleted again, unless that is nil.
func (agent *Agent) restoreDeletion(deleted *savedVM) error {
	if deleted == nil {
		return nil
	}
	name, arrival, now := deleted.GetName(), newArrival(&deleted.VM), agent.getNow()
	arrival.IsRestored, arrival.Revision = true, deleted.Revision
	// Only a configured VM is there.
	_, _ = agent.host.RemoveVM(name.Rack, name.GetKey())
	if err := agent.host.AddVM(now, name.Rack, arrival); err != nil {
		return err
	}
	return agent.host.DeleteVM(now, name.Rack, name.GetKey())
}
