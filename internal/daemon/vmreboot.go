package daemon

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/atomicfile"
	"bilvane.example/evpn/internal/driver"
	"bilvane.example/evpn/internal/fabric"
)

// A reboot empties the runtime directory, and the configured VMs start again. A new stay would outrank a migration, so a
// synced file beside the configuration has an old stay for each. It excludes no VM: only a later stay in the fabric does.

// rebootDirectorySuffix follows the path of the configuration file.
const rebootDirectorySuffix = ".vms"

// oldestSequence, without a revision, is the version that every other stay outranks.
const oldestSequence fabric.Sequence = 1

// getRebootDirectory returns "" for a process without a configuration file or an admin socket.
func (service *vmService) getRebootDirectory() string {
	if service.process.settings.Path == "" || service.files.directory == "" {
		return ""
	}
	return service.process.settings.Path + rebootDirectorySuffix
}

// restoreRebootStays precedes the loop of a process that has found no directory of VM files.
func (service *vmService) restoreRebootStays() {
	directory := service.getRebootDirectory()
	if directory == "" {
		return
	}
	restoreOldestStay := func(name admin.VMName) {
		service.host.RestoreStay(driver.Now(), name.Rack, name.GetKey(), oldestSequence, 0)
	}
	for _, stay := range service.readStays(directory) {
		if stay.Sequence == 0 && stay.Revision == 0 {
			restoreOldestStay(stay.GetName())
		} else {
			service.restoreStay(&stay)
		}
	}
	copies := listCopiedFiles(directory)
	for name := range service.configured {
		if copies[filepath.Base(service.files.getPath(name))] || copies[filepath.Base(service.files.getMarkerPath(name))] {
			restoreOldestStay(name)
		}
	}
}

// listCopiedFiles returns the names of the VM files that an older build has copied to directory. Their VMs may have left.
func listCopiedFiles(directory string) map[string]bool {
	names := map[string]bool{}
	// The directory may be missing.
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if extension := filepath.Ext(entry.Name()); extension == vmFileSuffix || extension == markerSuffix {
			names[entry.Name()] = true
		}
	}
	return names
}

// listRebootStays runs on the loop, or while that does not run. A VM that does not run here as configured has no version.
func (service *vmService) listRebootStays() (stays []savedStay) {
	for name := range service.configured {
		stay := savedStay{VM: admin.VM{Rack: name.Rack, VNI: name.VNI, MAC: name.MAC}}
		if status, err := service.host.GetVM(name.Rack, name.GetKey()); err == nil && status.State.IsActive() && status.VM == service.configured[name] {
			stay = savedStay{service.describeVM(&status).VM, status.Revision}
		}
		stays = append(stays, stay)
	}
	return stays
}

// writeRebootStays sorts stays, and writes nothing if the file in directory has them.
func writeRebootStays(directory string, stays []savedStay) error {
	if directory == "" {
		return nil
	}
	slices.SortFunc(stays, func(left, right savedStay) int {
		return cmp.Or(cmp.Compare(left.Rack, right.Rack), cmp.Compare(left.VNI, right.VNI), cmp.Compare(left.MAC, right.MAC))
	})
	content, err := json.Marshal(stays)
	if err != nil {
		return err
	}
	path := filepath.Join(directory, staysFileName)
	// A file that cannot be read is one that differs.
	if current, _ := os.ReadFile(path); len(stays) == 0 {
		err = removeVMFile(path)
	} else if !bytes.Equal(current, content) {
		if err = os.MkdirAll(directory, 0o700); err == nil {
			err = atomicfile.Write(path, bytes.NewReader(content), 0o600)
		}
	}
	if err != nil {
		return err
	}
	for name := range listCopiedFiles(directory) {
		err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
	}
	return err
}
