package daemon

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/driver"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/rack"
)

// A configured VM has a file of its own only after a change. One file has the versions of all others, so that a restart
// continues their stays, and does not outrank a move that it has missed.

const staysFileName = "configured.stays"

// savedStay has the settings and the version of a configured VM.
type savedStay struct {
	admin.VM
	// Revision is rack.VMStatus.Revision.
	Revision fabric.Timestamp `json:"revision,omitempty"`
	rack.StayTimes
}

func (files *vmFiles) getStaysPath() string { return filepath.Join(files.directory, staysFileName) }

// matchesConfiguration reports whether the configuration has vm, with the same settings.
func (service *vmService) matchesConfiguration(vm *admin.VM) bool {
	configured, isConfigured := service.configured[vm.GetName()]
	return isConfigured && configured == newArrival(vm).VM
}

func readStaysFile(path string) (stays staysFile, err error) {
	err = readJSONFile(path, &stays)
	return stays, err
}

// restoreStays follows restoreVMs, and precedes the loop. Without a readable file or copy, each configured VM begins a new stay.
func (service *vmService) restoreStays() {
	if service.files.directory == "" {
		return
	}
	stays, err := readFileOrCopy(service.files, service.files.getStaysPath(), readStaysFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		service.process.environment.Logger.Error("cannot restore the versions of the configured VMs", "file", service.files.getStaysPath(), "error", err)
		stays = nil
	}
	for _, stay := range stays {
		if name := stay.GetName(); service.attachments[name] == nil && service.matchesConfiguration(&stay.VM) {
			service.host.RestoreStay(driver.Now(), name.Rack, name.GetKey(), stay.Sequence, stay.Revision, stay.StayTimes)
		}
	}
	service.writeStays(service.listStays())
}

// listStays runs on the loop, or while that does not run.
func (service *vmService) listStays() (stays []savedStay) {
	for name := range service.configured {
		if status, err := service.host.GetVM(name.Rack, name.GetKey()); err == nil {
			stays = append(stays, savedStay{service.describeVM(&status).VM, status.Revision, status.StayTimes})
		}
	}
	// Unchanged stays have the same encoding, so their copy is not written again.
	slices.SortFunc(stays, func(left, right savedStay) int {
		return cmp.Or(cmp.Compare(left.Rack, right.Rack), cmp.Compare(left.VNI, right.VNI), cmp.Compare(left.MAC, right.MAC))
	})
	return stays
}

// writeStays needs staysMutex once the loop has started.
func (service *vmService) writeStays(stays []savedStay) {
	var err error
	switch path := service.files.getStaysPath(); {
	case service.files.directory == "":
	case len(stays) == 0:
		err = removeVMFile(path)
		service.files.copyPath(path)
	default:
		err = service.files.writePath(path, staysFile(stays))
		// The stays are announced also if path cannot be written.
		service.files.updateCopy(path, func() ([]byte, error) { return json.Marshal(stays) })
	}
	if err != nil {
		service.process.environment.Logger.Error("cannot save the versions of the configured VMs", "error", err)
	}
}

// saveStays follows a change of the process's racks.
func (service *vmService) saveStays() {
	service.staysMutex.Lock()
	defer service.staysMutex.Unlock()
	if stays, err := callOnLoop(service.process, func(fabric.Instant) ([]savedStay, error) { return service.listStays(), nil }); err == nil {
		service.writeStays(stays)
	}
}
