package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/driver"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/rack"
)

const vmFileSuffix = ".json"

// vmFiles keeps one admin.VMStatus per attached VM beside the admin socket, for the next process. Nothing is
// synced, because the VMs and their devices do not outlive the host either.
type vmFiles struct {
	// directory is "" for a process without an admin socket.
	directory string
	// mutex guards changed, the VMs whose file is out of date. hasChanges signals an addition.
	mutex      sync.Mutex
	changed    map[admin.VMName]bool
	hasChanges chan struct{}
}

func newVMFiles(socketPath string) *vmFiles {
	files := &vmFiles{changed: map[admin.VMName]bool{}, hasChanges: make(chan struct{}, 1)}
	if socketPath != "" {
		files.directory = socketPath + ".vms"
	}
	return files
}

func (files *vmFiles) getPath(name admin.VMName) string {
	return filepath.Join(files.directory, fmt.Sprintf("%d-%d-%012x%s", name.Rack, name.VNI, uint64(name.MAC), vmFileSuffix))
}

func (files *vmFiles) write(status *admin.VMStatus) error {
	if files.directory == "" {
		return errors.New("a rack process keeps its VMs beside its admin socket: set admin")
	}
	path := files.getPath(status.GetName())
	content, err := json.Marshal(status)
	if err == nil {
		err = os.MkdirAll(files.directory, 0o700)
	}
	if err == nil {
		err = os.WriteFile(path+".new", content, 0o600)
	}
	if err == nil {
		err = os.Rename(path+".new", path)
	}
	if err != nil {
		return fmt.Errorf("save the VM for a restart: %w", err)
	}
	return nil
}

func (files *vmFiles) remove(name admin.VMName) error {
	if err := os.Remove(files.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("a restart would attach the VM again: %w", err)
	}
	return nil
}

func (files *vmFiles) markChanged(name admin.VMName) {
	files.mutex.Lock()
	defer files.mutex.Unlock()
	files.changed[name] = true
	select {
	case files.hasChanges <- struct{}{}:
	default:
	}
}

func (files *vmFiles) takeChanged() (changed map[admin.VMName]bool) {
	files.mutex.Lock()
	defer files.mutex.Unlock()
	changed, files.changed = files.changed, map[admin.VMName]bool{}
	return changed
}

// saveVM runs under the service's mutex. It ignores a VM that the API has not attached.
func (service *vmService) saveVM(name admin.VMName) error {
	if service.attachments[name] == nil {
		return nil
	}
	status, err := callOnLoop(service.process, func(fabric.Instant) (admin.VMStatus, error) { return service.getSavedState(name) })
	if err != nil {
		return err
	}
	return service.files.write(&status)
}

func (service *vmService) getSavedState(name admin.VMName) (admin.VMStatus, error) {
	status, err := service.host.GetVM(name.Rack, name.GetKey())
	return service.describeVM(&status), err
}

// saveChanges writes what the loop has changed, such as an activation by RARP.
func (service *vmService) saveChanges(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-service.files.hasChanges:
		}
		for name := range service.files.takeChanged() {
			service.mutex.Lock()
			err := service.saveVM(name)
			service.mutex.Unlock()
			if errors.Is(err, driver.ErrStopped) {
				service.files.markChanged(name)
			} else {
				service.logSaveError(name, err)
			}
		}
	}
}

func (service *vmService) logSaveError(name admin.VMName, err error) {
	if err != nil {
		service.process.environment.Logger.Error("cannot save a VM", "rack", name.Rack, "vni", name.VNI, "mac", name.MAC, "error", err)
	}
}

// close runs after the loop has stopped.
func (service *vmService) close() {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	for name := range service.files.takeChanged() {
		if status, err := service.getSavedState(name); err == nil && service.attachments[name] != nil {
			service.logSaveError(name, service.files.write(&status))
		}
	}
	for _, attached := range service.attachments {
		if attached.device != nil {
			attached.device.Close()
		}
	}
	clear(service.attachments)
}

// restoreVMs runs before the loop. One VM that cannot be restored does not keep the others from working.
func (service *vmService) restoreVMs() error {
	entries, err := os.ReadDir(service.files.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("restore the attached VMs: %w", err)
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), vmFileSuffix) {
			continue
		}
		path := filepath.Join(service.files.directory, entry.Name())
		if err := service.restoreVM(path); err != nil {
			service.process.environment.Logger.Error("cannot restore a VM; attach it again, or delete its file", "file", path, "error", err)
		}
	}
	return nil
}

func (service *vmService) restoreVM(path string) error {
	var saved admin.VMStatus
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := errors.Join(json.Unmarshal(content, &saved), validateVM(&saved.VM)); err != nil {
		return err
	}
	restored, arrival := &attachment{request: saved.VM}, newArrival(&saved.VM)
	arrival.State, arrival.IsRestored = saved.State, true
	cause := restored.openDevice()
	if restored.device != nil {
		if cause = service.host.CheckPortMTU(restored.getDeviceName(), restored.device.MTU); cause != nil {
			restored.device.Close()
			restored.device = nil
		}
	}
	if err := service.hostVM(driver.Now(), restored, arrival); err != nil {
		if restored.releaseDevice(); errors.Is(err, rack.ErrUnknownRack) {
			// The rack has left this process, and a later return must not bring the VM back.
			return errors.Join(err, os.Remove(path))
		}
		return err
	}
	if cause != nil {
		service.failVM(restored, cause)
	}
	return nil
}
