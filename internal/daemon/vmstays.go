package daemon

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/driver"
	"bilvane.example/evpn/internal/fabric"
)

// A configured VM has a file of its own only after a change. One file has the versions of all others, so that a restart
// continues their stays, and does not outrank a move that it has missed.

const staysFileName = "configured.stays"

// savedStay has the settings and the version of a configured VM.
type savedStay struct {
	admin.VM
	// Revision is rack.VMStatus.Revision.
	Revision fabric.Timestamp `json:"revision,omitempty"`
}

func (files *vmFiles) getStaysPath() string { return filepath.Join(files.directory, staysFileName) }

// matchesConfiguration reports whether the configuration has vm, with the same settings.
func (service *vmService) matchesConfiguration(vm *admin.VM) bool {
	configured, isConfigured := service.configured[vm.GetName()]
	return isConfigured && configured == newArrival(vm).VM
}

// restoreStays follows restoreVMs, and precedes the loop. Without a readable file, each configured VM begins a new stay.
func (service *vmService) restoreStays() {
	if service.files.directory == "" {
		return
	}
	if _, err := os.Stat(service.files.directory); errors.Is(err, fs.ErrNotExist) {
		service.restoreRebootStays()
	}
	for _, stay := range service.readStays(service.files.directory) {
		service.restoreStay(&stay)
	}
	service.writeStays(service.listStays(), service.listRebootStays())
}

// readStays returns nil if directory has no readable file.
func (service *vmService) readStays(directory string) (stays []savedStay) {
	path := filepath.Join(directory, staysFileName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &stays)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		service.process.environment.Logger.Error("cannot restore the versions of the configured VMs", "file", path, "error", err)
		return nil
	}
	return stays
}

func (service *vmService) restoreStay(stay *savedStay) {
	if name := stay.GetName(); service.attachments[name] == nil && service.matchesConfiguration(&stay.VM) {
		service.host.RestoreStay(driver.Now(), name.Rack, name.GetKey(), stay.Sequence, stay.Revision)
	}
}

// listStays runs on the loop, or while that does not run.
func (service *vmService) listStays() (stays []savedStay) {
	for name := range service.configured {
		if status, err := service.host.GetVM(name.Rack, name.GetKey()); err == nil {
			stays = append(stays, savedStay{service.describeVM(&status).VM, status.Revision})
		}
	}
	return stays
}

// writeStays needs staysMutex once the loop has started.
func (service *vmService) writeStays(stays, rebootStays []savedStay) {
	var err error
	switch path := service.files.getStaysPath(); {
	case service.files.directory == "":
	case len(stays) == 0:
		err = removeVMFile(path)
	default:
		err = service.files.writePath(path, staysFile(stays))
	}
	if err != nil {
		service.process.environment.Logger.Error("cannot save the versions of the configured VMs", "error", err)
	}
	// A process also runs with a read-only configuration directory.
	if err := writeRebootStays(service.getRebootDirectory(), rebootStays); err != nil {
		service.process.environment.Logger.Warn("cannot save the configured VMs for a reboot", "error", err)
	}
}

// saveStays follows a change of the process's racks.
func (service *vmService) saveStays() {
	service.staysMutex.Lock()
	defer service.staysMutex.Unlock()
	var stays, rebootStays []savedStay
	if service.process.driver.Do(func(fabric.Instant) { stays, rebootStays = service.listStays(), service.listRebootStays() }) == nil {
		service.writeStays(stays, rebootStays)
	}
}
