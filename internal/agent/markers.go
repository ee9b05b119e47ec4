package agent

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
)

// A configured VM without a file is hosted, and a full disk has no block for a new file. So an empty file, its
// marker, records that it has left, until the VM's file can be written.

const markerSuffix = ".detached"

func (files *vmFiles) getMarkerPath(name admin.VMName) string {
	return strings.TrimSuffix(files.getPath(name), vmFileSuffix) + markerSuffix
}

// syncTimeout leaves most of the deadline of a move to the rest of it.
const syncTimeout = 250 * time.Millisecond

var errNotSynced = errors.New("a power loss may undo the detach")

func (detached *detachment) needsSync() bool {
	return !hasDevice(&detached.Last.VM) && detached.Offer == nil
}

// writeDetachment needs the VM's lock. It writes file, which may be nil, for detached. A power loss must not bring back
// the previous file, unless that names a device, which then fails, or the migration is open, so that the VM may return.
func (files *vmFiles) writeDetachment(detached *detachment, file vmFile) error {
	name := detached.Last.GetName()
	if err := files.write(name, file); err != nil || !detached.needsSync() || files.directory == "" {
		return err
	}
	if file != nil {
		files.syncedDetachments.Store(name, struct{}{})
	}
	if err := files.syncVM(name); err != nil {
		return fmt.Errorf("%w: %w", errNotSynced, err)
	}
	return nil
}

// syncReplacement follows each write of file, which is nil for a removal. A power loss must not repeat a detach that has ended.
func (files *vmFiles) syncReplacement(name admin.VMName, file vmFile) {
	if _, isDetached := file.(*detachedFile); isDetached {
		return
	}
	if _, wasSynced := files.syncedDetachments.LoadAndDelete(name); wasSynced && files.syncVM(name) != nil && file != nil {
		// The next write repeats the sync.
		files.syncedDetachments.Store(name, struct{}{})
	}
}

// syncVM waits at most syncTimeout, because its caller has the VM's lock. A sync that has begun continues.
func (files *vmFiles) syncVM(name admin.VMName) error {
	timeout, result := time.After(syncTimeout), make(chan error, 1)
	select {
	case files.syncSlots <- struct{}{}:
	case <-timeout:
		return os.ErrDeadlineExceeded
	}
	go func() {
		files.runningSyncs.RLock()
		defer files.runningSyncs.RUnlock()
		result <- files.syncPath(files.getPath(name))
		<-files.syncSlots
	}()
	select {
	case err := <-result:
		return err
	case <-timeout:
		return os.ErrDeadlineExceeded
	}
}

// saveDetachment is saveAndApply for a VM that leaves, or has left. If the disk is full, and a copy-on-write file
// system refuses even the overwrite or the VM has no file, it saves only that a restart must not host the VM.
func (agent *Agent) saveDetachment(detached *detachment, isConfigured bool, apply func(fabric.Instant) error) error {
	name := detached.Last.GetName()
	saveAndApply := func(file vmFile) error {
		err := agent.files.writeDetachment(detached, file)
		if errors.Is(err, errNotSynced) {
			// A restart already reads the new state.
			agent.logSaveError(name, err)
		} else if err != nil {
			return err
		}
		return agent.applyChange(name, apply)
	}
	err := saveAndApply(newDetachedFile(detached, isConfigured))
	switch {
	case !isDiskFull(err):
		return err
	case isConfigured && (detached.Offer == nil || !hasDevice(detached.Offer)):
		if err = os.WriteFile(agent.files.getMarkerPath(name), nil, 0o600); err != nil {
			return fmt.Errorf("save the detach for a restart: %w", err)
		}
		if err = removeVMFile(agent.files.getPath(name)); err == nil {
			agent.files.copyVM(name)
			err = agent.applyChange(name, apply)
		}
	case detached.Offer == nil:
		err = saveAndApply(nil)
	default:
		// The VM's return could not be saved.
		return err
	}
	agent.markChanged(name)
	return err
}

// returnMarkedVM needs the VM's lock. It follows a failure to save resumed on a full disk, and returns saveErr unless
// the VM has a marker. Without that, a restart hosts the VM from the configuration.
func (agent *Agent) returnMarkedVM(resumed *attachment, saveErr error) error {
	name := resumed.origin.GetName()
	if _, err := os.Stat(agent.files.getMarkerPath(name)); err != nil || hasDevice(&resumed.origin.VM) {
		return saveErr
	}
	defer agent.markChanged(name)
	return agent.saveAndApply(name, nil, func(now fabric.Instant) error { return agent.hostVM(now, resumed) })
}

// restoreMarkers follows restoreVMs, because a VM's file is newer than its marker.
func (agent *Agent) restoreMarkers() error {
	// restoreVMs has reported an error of the directory.
	entries, _ := os.ReadDir(agent.files.directory)
	paths := map[string]bool{}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), markerSuffix) {
			paths[filepath.Join(agent.files.directory, entry.Name())] = true
		}
	}
	if len(paths) == 0 {
		return nil
	}
	for name := range agent.configured {
		path := agent.files.getMarkerPath(name)
		hasMarker := paths[path]
		if delete(paths, path); hasMarker && agent.attachments[name] == nil && agent.detachments[name] == nil {
			if err := agent.restoreAbsence(name); err != nil {
				return err
			}
		}
	}
	for path := range paths {
		// Its VM is no longer configured. If this fails, the next start tries again.
		_ = os.Remove(path)
	}
	return nil
}

// restoreAbsence removes a configured VM of which only the departure is known, and saves that as a detachment.
func (agent *Agent) restoreAbsence(name admin.VMName) error {
	detached := &detachment{}
	detached.Last.VM = admin.VM{Rack: name.Rack, VNI: name.VNI, MAC: name.MAC}
	if err := agent.restoreDetachment(detached); err != nil {
		return err
	}
	agent.markChanged(name)
	return nil
}
