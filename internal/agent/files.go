package agent

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/driver"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/tap"
)

const vmFileSuffix = ".json"

// savedVM is the file of an attached VM.
type savedVM struct {
	// VMStatus has the state from before Failure, which decides whether a detach withdraws the address.
	admin.VMStatus
	// Revision is rack.VMStatus.Revision.
	Revision fabric.Timestamp `json:"revision,omitempty"`
	rack.StayTimes
	// FurtherIPs and GuestIPs are those of rack.VMStatus.
	FurtherIPs map[fabric.MAC]fabric.IPv4 `json:"further_ips,omitempty"`
	GuestIPs   []fabric.IPv4              `json:"guest_ips,omitempty"`
	// GuestTargets is rack.VMStatus.ProbeTargets.
	GuestTargets []packet.ProbeTarget `json:"guest_targets,omitempty"`
	// Failure is why the device has failed, or "".
	Failure string `json:"failure,omitempty"`
	// Identity is zero without a device, and in the files of older builds.
	Identity            tap.Identity `json:"identity,omitzero"`
	WasAttachedInactive bool         `json:"attached_inactive,omitempty"`
	// IsConfigured means that the configuration has begun this stay, which ends if that no longer has the VM.
	IsConfigured bool `json:"configured,omitempty"`
	// TargetRack is the destination of a prepared migration.
	TargetRack fabric.RackID `json:"to_rack,omitempty"`
	// HasExpiredDeparture is rack.VMStatus.HasExpiredDeparture.
	HasExpiredDeparture bool `json:"departure_expired,omitempty"`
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
	// Offer is the response of admin.BeginMigration, until that migration is committed or aborted.
	Offer     *admin.VM `json:"offer,omitempty"`
	OfferedAt time.Time `json:"offered_at,omitzero"`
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

// detachedFile is the file of a detachment.
type detachedFile struct {
	Detached *detachment `json:"detached"`
}

// staysFile is the file of the configured VMs.
type staysFile []savedStay

// vmFile is a *savedVM, a *detachedFile or a staysFile. nil stands for no file.
type vmFile interface{ isVMFile() }

func (*savedVM) isVMFile()      {}
func (*detachedFile) isVMFile() {}
func (staysFile) isVMFile()     {}

// newDetachedFile returns nil if a restart needs to know nothing of detached, which may be nil.
func newDetachedFile(detached *detachment, isConfigured bool) vmFile {
	if detached == nil || detached.getDeletion() == nil && detached.Offer == nil && detached.SilentSince.IsZero() && !isConfigured {
		return nil
	}
	return &detachedFile{detached}
}

// isOnlyConfigured reports whether the rack hosts the VM from its configuration, without an attachment.
func (snapshot *vmSnapshot) isOnlyConfigured() bool {
	return snapshot.attached == nil && snapshot.saved.IsConfigured
}

func (snapshot *vmSnapshot) getFile() vmFile {
	if snapshot.attached != nil || snapshot.isOnlyConfigured() {
		return &snapshot.saved
	}
	return newDetachedFile(snapshot.detached, snapshot.isConfigured)
}

// vmFiles keeps one file per VM beside the admin socket, for the next process. Only those of configured VMs and those
// of writeDetachment are synced, because the attached VMs and their devices do not outlive the host either.
type vmFiles struct {
	// directory is "" for a process without an admin socket.
	directory string
	copies    vmCopies
	// syncPath is syncOriginal, except in tests. syncSlots has an element for each running call of it.
	syncPath  func(string) error
	syncSlots chan struct{}
	// runningSyncs is read-locked during each call of syncPath.
	runningSyncs sync.RWMutex
	// syncedDetachments has the admin.VMName of each file that writeDetachment has synced, until its replacement is synced.
	syncedDetachments sync.Map
	// mutex guards changeCounts, which has the number of changes of each VM whose file is out of date.
	mutex        sync.Mutex
	changeCounts map[admin.VMName]int
}

func newVMFiles(socketPath string) *vmFiles {
	files := &vmFiles{changeCounts: map[admin.VMName]int{}, syncPath: syncOriginal, syncSlots: make(chan struct{}, maxConcurrentCopies)}
	if socketPath != "" {
		files.directory = socketPath + ".vms"
	}
	return files
}

func (files *vmFiles) getPath(name admin.VMName) string {
	return filepath.Join(files.directory, fmt.Sprintf("%d-%d-%012x%s", name.Rack, name.VNI, uint64(name.MAC), vmFileSuffix))
}

// writeSnapshot needs the VM's lock. A configured VM changes also without a file, because a restart hosts it anyway.
func (files *vmFiles) writeSnapshot(name admin.VMName, snapshot *vmSnapshot) error {
	err := files.write(name, snapshot.getFile())
	if snapshot.isOnlyConfigured() && (files.directory == "" || isDiskFull(err)) {
		return nil
	}
	return err
}

// write needs the VM's lock.
func (files *vmFiles) write(name admin.VMName, file vmFile) error {
	if file == nil {
		return files.remove(name)
	}
	if files.directory == "" {
		return errors.New("a rack process keeps its VMs beside its admin socket: set admin")
	}
	if err := files.writePath(files.getPath(name), file); err != nil {
		return fmt.Errorf("save the VM for a restart: %w", err)
	}
	// The file takes precedence over a marker that remains.
	_ = os.Remove(files.getMarkerPath(name))
	files.syncReplacement(name, file)
	files.copyVM(name)
	return nil
}

func (files *vmFiles) writePath(path string, file vmFile) error {
	content, err := json.Marshal(file)
	if err == nil {
		err = os.MkdirAll(files.directory, 0o700)
	}
	if err == nil {
		err = os.WriteFile(path+".new", content, 0o600)
	}
	if err == nil {
		err = os.Rename(path+".new", path)
	}
	if isDiskFull(err) {
		// The file may not exist.
		_ = os.Remove(path + ".new")
		var encodeErr error
		if len(content) >= os.Getpagesize() {
			content, encodeErr = json.Marshal(omitFurtherIPs(file))
		}
		if encodeErr == nil && overwriteFile(path, content) == nil {
			return nil
		}
	}
	return err
}

// omitFurtherIPs returns a copy of file without the IPs of the VM's further MACs, which only its probes use.
func omitFurtherIPs(file vmFile) vmFile {
	reduceVM := func(saved savedVM) savedVM {
		saved.FurtherIPs = nil
		saved.GuestTargets = slices.DeleteFunc(slices.Clone(saved.GuestTargets), func(target packet.ProbeTarget) bool { return target.MAC != saved.MAC })
		return saved
	}
	switch file := file.(type) {
	case *savedVM:
		return new(reduceVM(*file))
	case *detachedFile:
		detached := *file.Detached
		detached.Last = reduceVM(detached.Last)
		return &detachedFile{&detached}
	}
	return file
}

func isDiskFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// overwriteFile replaces the JSON of an existing file in its allocated block. It is one write within one page, which
// the end of the process cannot interrupt, and pads content with spaces instead of truncating. In a longer file a NUL
// byte ends that page, so that readJSONFile ignores the others until their truncation.
func overwriteFile(path string, content []byte) error {
	pageSize := os.Getpagesize()
	if len(content) >= pageSize {
		return fmt.Errorf("content of %s has %d bytes, expected less than one page", path, len(content))
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	size := min(max(len(content), int(info.Size())), pageSize-1)
	content = append(content, bytes.Repeat([]byte{' '}, size-len(content))...)
	if int(info.Size()) <= size {
		_, err = file.Write(content)
	} else if _, err = file.Write(append(content, 0)); err == nil {
		err = file.Truncate(int64(size))
	}
	return errors.Join(err, file.Close())
}

// readJSONFile decodes a file of writePath into value.
func readJSONFile(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content, _, _ = bytes.Cut(content, []byte{0})
	return json.Unmarshal(content, value)
}

func (files *vmFiles) remove(name admin.VMName) error {
	if files.directory == "" {
		return nil
	}
	defer files.copyVM(name)
	defer files.syncReplacement(name, nil)
	return errors.Join(removeVMFile(files.getMarkerPath(name)), removeVMFile(files.getPath(name)))
}

func removeVMFile(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("a restart would attach the VM again: %w", err)
	}
	return nil
}

// countChange returns the number of unsaved changes, this one included.
func (files *vmFiles) countChange(name admin.VMName) int {
	files.mutex.Lock()
	defer files.mutex.Unlock()
	files.changeCounts[name]++
	return files.changeCounts[name]
}

func (files *vmFiles) getChangeCount(name admin.VMName) int {
	files.mutex.Lock()
	defer files.mutex.Unlock()
	return files.changeCounts[name]
}

// clearChanges needs the VM's lock.
func (files *vmFiles) clearChanges(name admin.VMName, savedCount int) {
	files.mutex.Lock()
	defer files.mutex.Unlock()
	if files.changeCounts[name] -= savedCount; files.changeCounts[name] == 0 {
		delete(files.changeCounts, name)
	}
}

func (files *vmFiles) listChanged() []admin.VMName {
	files.mutex.Lock()
	defer files.mutex.Unlock()
	return slices.Collect(maps.Keys(files.changeCounts))
}

// markChanged saves the VM in the background. It does not block.
func (agent *Agent) markChanged(name admin.VMName) {
	if agent.files.countChange(name) > 1 {
		return
	}
	go func() {
		var err error
		for err == nil && agent.files.getChangeCount(name) > 0 {
			err = agent.flushVM(context.Background(), name)
		}
		agent.logSaveError(name, err)
	}()
}

// flushVM is saveChange for a caller without the VM's lock.
func (agent *Agent) flushVM(ctx context.Context, name admin.VMName) error {
	if agent.files.getChangeCount(name) == 0 {
		return nil
	}
	unlock, err := agent.locks.lockVMContext(ctx, name)
	if err != nil {
		return err
	}
	defer unlock()
	return agent.saveChange(name)
}

// saveChange needs the VM's lock. It writes the changes that have been marked so far.
func (agent *Agent) saveChange(name admin.VMName) error {
	changeCount := agent.files.getChangeCount(name)
	if changeCount == 0 {
		return nil
	}
	snapshot, err := callOnLoop(agent.loop, func(fabric.Instant) (vmSnapshot, error) { return agent.takeSnapshot(name), nil })
	if err == nil {
		err = agent.files.writeSnapshot(name, &snapshot)
	}
	if err == nil {
		agent.files.clearChanges(name, changeCount)
	}
	return err
}

// saveAndApply needs the VM's lock. It writes file, and then calls apply on the loop, which must produce that state.
func (agent *Agent) saveAndApply(name admin.VMName, file vmFile, apply func(fabric.Instant) error) error {
	if err := agent.files.write(name, file); err != nil {
		return err
	}
	return agent.applyChange(name, apply)
}

// applyChange calls apply on the loop. If that fails, the VM's file is saved again.
func (agent *Agent) applyChange(name admin.VMName, apply func(fabric.Instant) error) error {
	_, err := callOnLoop(agent.loop, func(now fabric.Instant) (admin.Empty, error) { return admin.Empty{}, apply(now) })
	if err != nil {
		agent.markChanged(name)
	}
	return err
}

// saveInAdvance needs the VM's lock. It saves a hosted VM as it will be after a change. predict runs on the loop, edits
// the snapshot, and reports whether the change affects the file.
func (agent *Agent) saveInAdvance(name admin.VMName, predict func(fabric.Instant, *vmSnapshot) bool) error {
	var snapshot vmSnapshot
	isChanged, err := callOnLoop(agent.loop, func(now fabric.Instant) (bool, error) {
		snapshot = agent.takeSnapshot(name)
		return snapshot.hostErr == nil && predict(now, &snapshot), snapshot.hostErr
	})
	switch {
	case err != nil:
		return err
	case !isChanged:
		return agent.saveChange(name)
	}
	return agent.files.writeSnapshot(name, &snapshot)
}

// saveActivation needs the VM's lock. It saves the result of rack.Host.ActivateVM in advance.
func (agent *Agent) saveActivation(name admin.VMName) error {
	return agent.saveInAdvance(name, func(now fabric.Instant, snapshot *vmSnapshot) bool {
		switch saved := &snapshot.saved; {
		case snapshot.state == node.VMInactive || snapshot.state == node.VMSuperseded:
			agent.host.FixSequence(now, name.Rack, name.GetKey())
			*snapshot = agent.takeSnapshot(name)
			agent.markActive(now, saved)
		case snapshot.state.IsActive() && (saved.TargetRack != fabric.NoRack || saved.HasExpiredDeparture):
			// If the process ends before the rack has renewed the claim, a repeated call must still do that.
			saved.TargetRack, saved.HasExpiredDeparture = fabric.NoRack, true
		case snapshot.state.IsActive() && saved.IsManaged && !hasDevice(&saved.VM):
			saved.ConfirmedAt = agent.host.GetStayRevision(now, saved.Rack, saved.Sequence)
		default:
			return false
		}
		return true
	})
}

// markActive runs on the loop. It makes saved the file of a stay that begins now.
func (agent *Agent) markActive(now fabric.Instant, saved *savedVM) {
	wallClock := agent.host.GetDefaultSequence(now)
	saved.StayTimes = rack.StayTimes{}
	if saved.State, saved.IsInactive, saved.Deletion = node.VMPending, false, nil; saved.IsManaged {
		saved.Sequence = cmp.Or(saved.Sequence, wallClock)
		saved.Revision = agent.host.GetStayRevision(now, saved.Rack, saved.Sequence)
	} else {
		saved.Revision = fabric.Timestamp(wallClock)
	}
}

// logSaveError ignores the end of the loop, after which Close saves the VM.
func (agent *Agent) logSaveError(name admin.VMName, err error) {
	if err != nil && !errors.Is(err, driver.ErrStopped) {
		agent.logger.Error("cannot save a VM", "rack", name.Rack, "vni", name.VNI, "mac", name.MAC, "error", err)
	}
}

// Close runs after the loop has stopped.
func (agent *Agent) Close() {
	agent.stopWorkers()
	agent.locks.all.Lock()
	defer agent.locks.all.Unlock()
	agent.endDeletions(agent.getNow())
	for name, attached := range agent.attachments {
		if attached.heldFrames != nil {
			// The port's RARP has been read, so the next process would not get it.
			agent.logSaveError(name, agent.host.ActivateVM(agent.getNow(), name.Rack, name.GetKey()))
		}
	}
	for _, name := range agent.files.listChanged() {
		snapshot := agent.takeSnapshot(name)
		agent.logSaveError(name, agent.files.writeSnapshot(name, &snapshot))
	}
	agent.staysMutex.Lock()
	for _, path := range agent.files.listFailedCopies() {
		if !agent.files.retryCopy(path) {
			break
		}
	}
	// A VM that has left begins a new stay if its file is deleted.
	agent.writeStays(agent.listStays())
	agent.staysMutex.Unlock()
	for _, attached := range agent.attachments {
		if device := attached.takeDevice(); device != nil {
			device.Close()
		}
	}
}
