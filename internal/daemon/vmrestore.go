package daemon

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

	"bilvane.example/evpn/internal/driver"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/tap"
)

// restoreVMs runs before the loop. One VM that cannot be restored does not keep the others from working.
func (service *vmService) restoreVMs() error {
	paths, err := service.files.listPaths()
	if err != nil {
		return fmt.Errorf("restore the attached VMs: %w", err)
	}
	for _, path := range paths {
		err := service.restoreVM(path)
		if errors.Is(err, rack.ErrUnknownRack) {
			// The rack has left this process, and a later return must not bring the VM back.
			err = errors.Join(err, os.Remove(path))
		}
		if err != nil {
			service.process.environment.Logger.Error("cannot restore a VM; attach it again, or delete its file", "file", path, "error", err)
		}
	}
	for _, attached := range service.attachments {
		if attached.failure != "" && attached.origin.Failure == "" {
			go tap.RemoveOrphan(getLocation(&attached.origin.VM), attached.origin.Identity)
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

func (service *vmService) restoreVM(path string) error {
	file, err := readFileOrCopy(service.files, path, readVMFile)
	switch {
	case err != nil:
		return err
	case file.Detached != nil:
		return service.restoreDetachment(file.Detached)
	case file.IsPlaceholder():
		return service.restoreAbsence(file.GetName())
	case file.IsConfigured && !service.matchesConfiguration(&file.VM):
		return os.Remove(path)
	}
	if err := validateVM(&file.VM); err != nil {
		return err
	}
	return service.restoreAttachment(file.savedVM)
}

// restoreAttachment opens no device that it cannot prove to be the VM's own. It accepts any MTU, as the running
// process did.
func (service *vmService) restoreAttachment(saved savedVM) error {
	if saved.State == node.VMFailed {
		// An older build has saved this, without the state from before. A superseded VM withdraws nothing.
		saved.State, saved.Failure = node.VMSuperseded, cmp.Or(saved.Cause, "the device has failed")
	}
	if err := service.restoreDeletion(saved.Deletion); err != nil {
		return err
	}
	restored, failure := &attachment{origin: saved, isRestored: true}, saved.Failure
	if hasDevice(&saved.VM) && failure == "" {
		if err := restored.reopenDevice(); err != nil {
			failure = err.Error()
		}
	}
	if err := service.hostVM(driver.Now(), restored); err != nil {
		if device := restored.takeDevice(); device != nil {
			device.Release(false)
		}
		return err
	}
	if failure != "" {
		service.failVM(restored, failure)
	} else if restored.origin.Identity != saved.Identity {
		service.markChanged(saved.GetName())
	}
	return nil
}

// reopenDevice opens the device that the VM has had before.
func (attached *attachment) reopenDevice() (err error) {
	origin := &attached.origin
	if origin.Identity == (tap.Identity{}) {
		if origin.Identity, err = tap.RecoverIdentity(getLocation(&origin.VM), origin.MAC); err != nil {
			return err
		}
	}
	attached.device, err = tap.Open(getLocation(&origin.VM), origin.Identity)
	return err
}

// restoreDetachment removes a configured VM that has left.
func (service *vmService) restoreDetachment(detached *detachment) error {
	name := detached.Last.GetName()
	if _, err := service.host.RemoveVM(name.Rack, name.GetKey()); errors.Is(err, rack.ErrUnknownRack) {
		return err
	}
	if err := service.restoreDeletion(detached.getDeletion()); err != nil {
		return err
	}
	if !detached.SilentSince.IsZero() {
		service.host.RestoreSilence(driver.Now(), name.Rack, name.GetKey(), time.Since(detached.SilentSince))
	}
	if detached.Offer != nil && time.Since(detached.OfferedAt) < maxRestoredOfferAge {
		service.scheduleExpiry(name, detached.Offer)
	}
	if service.setDetachment(*detached); service.detachments[name] == nil {
		service.markChanged(name)
	}
	return nil
}

// restoreDeletion announces the withdrawal of deleted again, unless that is nil.
func (service *vmService) restoreDeletion(deleted *savedVM) error {
	if deleted == nil {
		return nil
	}
	name, arrival, now := deleted.GetName(), newArrival(&deleted.VM), driver.Now()
	arrival.IsRestored, arrival.Revision = true, deleted.Revision
	// Only a configured VM is there.
	_, _ = service.host.RemoveVM(name.Rack, name.GetKey())
	if err := service.host.AddVM(now, name.Rack, arrival); err != nil {
		return err
	}
	return service.host.DeleteVM(now, name.Rack, name.GetKey())
}
