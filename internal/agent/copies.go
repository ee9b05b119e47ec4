package agent

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/atomicfile"
	"bilvane.example/evpn/internal/config"
)

// A reboot ends the attached VMs, and empties a runtime directory. The configured VMs start again, so their files have
// synced copies beside the configuration file. Without those, each would begin a new stay, and take its address back.

// copiesSuffix follows the path of the configuration file.
const copiesSuffix = ".vms"

// maxConcurrentCopies bounds the threads that wait in fsync.
const maxConcurrentCopies = 32

// vmCopies holds the copies of one vmFiles. The zero value has none.
type vmCopies struct {
	directory string
	logger    *slog.Logger
	// writeSlots has an element for each copy that is being written.
	writeSlots chan struct{}
	// configured is Agent.configured, for callers off the loop.
	configured atomic.Pointer[map[admin.VMName]config.VM]
	// namesByPath has the admin.VMName of each file or marker that may have a copy. The save of any other VM does not
	// access directory, whose disk may be stalled.
	namesByPath sync.Map
	// retriesByPath has the getContent of each path whose last updateCopy has failed, and may succeed later.
	retriesByPath sync.Map
}

// openCopies precedes any other use of files. It restores a directory that is missing, but not a single file, whose
// deletion returns a VM to its rack.
func (files *vmFiles) openCopies(configPath string, configured map[admin.VMName]config.VM, logger *slog.Logger) error {
	if configPath == "" || files.directory == "" {
		return nil
	}
	files.copies.directory, files.copies.logger = configPath+copiesSuffix, logger
	files.copies.writeSlots = make(chan struct{}, maxConcurrentCopies)
	files.copies.configured.Store(&configured)
	if entries, _ := os.ReadDir(files.copies.directory); len(entries) > 0 {
		if _, err := os.Stat(files.directory); errors.Is(err, fs.ErrNotExist) {
			if err := files.restoreCopies(); err != nil {
				return fmt.Errorf("restore the configured VMs from %s: %w", files.copies.directory, err)
			}
		}
	}
	return nil
}

func (files *vmFiles) restoreCopies() error {
	pending := files.directory + ".new"
	if err := errors.Join(os.RemoveAll(pending), os.MkdirAll(pending, 0o700), os.CopyFS(pending, os.DirFS(files.copies.directory))); err != nil {
		return err
	}
	return os.Rename(pending, files.directory)
}

// copyAll precedes the loop. It makes the copies of configured equal to their files, and removes any other but that of the stays.
func (files *vmFiles) copyAll(configured map[admin.VMName]config.VM) {
	if files.copies.directory == "" {
		return
	}
	isListed, hasCopy := map[string]bool{}, map[string]bool{}
	for _, directory := range []string{files.directory, files.copies.directory} {
		// Either may be missing.
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			isListed[entry.Name()], hasCopy[entry.Name()] = true, directory == files.copies.directory
		}
	}
	delete(isListed, staysFileName)
	for name := range configured {
		for _, path := range []string{files.getMarkerPath(name), files.getPath(name)} {
			if isListed[filepath.Base(path)] {
				delete(isListed, filepath.Base(path))
				files.copies.namesByPath.Store(path, name)
				files.copyPath(path)
			}
		}
	}
	for name := range isListed {
		// On a stalled disk, the unlink of a missing file blocks too.
		if hasCopy[name] {
			// If this fails, the next start tries again.
			_ = os.Remove(filepath.Join(files.copies.directory, name))
		}
	}
}

// copyVM needs the VM's lock. It follows a change of the VM's file or marker.
func (files *vmFiles) copyVM(name admin.VMName) {
	if files.copies.directory == "" {
		return
	}
	_, isConfigured := (*files.copies.configured.Load())[name]
	for _, path := range []string{files.getPath(name), files.getMarkerPath(name)} {
		if isConfigured {
			files.copies.namesByPath.Store(path, name)
			files.copyPath(path)
		} else if _, mayHaveCopy := files.copies.namesByPath.LoadAndDelete(path); mayHaveCopy {
			files.copies.retriesByPath.Delete(path)
			// Its rack has left the process. If this fails, the next start tries again.
			_ = os.Remove(files.getCopyPath(path))
		}
	}
}

func (files *vmFiles) getCopyPath(path string) string {
	return filepath.Join(files.copies.directory, filepath.Base(path))
}

// copyPath removes the copy of a file that is missing, or of a VM's that it cannot copy. It keeps that of a damaged file.
func (files *vmFiles) copyPath(path string) {
	files.updateCopy(path, func() ([]byte, error) { return os.ReadFile(path) })
}

// updateCopy makes the result of getContent the copy of path. It only logs a failure, because a process also runs with a
// read-only configuration directory.
func (files *vmFiles) updateCopy(path string, getContent func() ([]byte, error)) {
	if files.copies.directory == "" {
		return
	}
	files.copies.writeSlots <- struct{}{}
	defer func() { <-files.copies.writeSlots }()
	copyPath := files.getCopyPath(path)
	_, hasFailedBefore := files.copies.retriesByPath.LoadAndDelete(path)
	content, err := getContent()
	if err == nil && filepath.Ext(path) != markerSuffix && !json.Valid(content) {
		return
	}
	copied, copyErr := os.ReadFile(copyPath)
	if err == nil && copyErr == nil && bytes.Equal(copied, content) || errors.Is(err, fs.ErrNotExist) && errors.Is(copyErr, fs.ErrNotExist) {
		return
	}
	syncErr := syncOriginal(path)
	if err == nil {
		if err = os.MkdirAll(files.copies.directory, 0o700); err == nil {
			err = atomicfile.Write(copyPath, bytes.NewReader(content), 0o600)
		}
	}
	// An outdated stay yields to a later move, whereas a VM without one would begin a new stay.
	if err != nil && (path != files.getStaysPath() || errors.Is(err, fs.ErrNotExist)) {
		if removeErr := removeVMFile(copyPath); errors.Is(err, fs.ErrNotExist) {
			err = removeErr
		}
	}
	if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, unix.EROFS) {
		files.copies.retriesByPath.Store(path, getContent)
	}
	if err = errors.Join(err, syncErr); err != nil && !hasFailedBefore {
		files.copies.logger.Warn("cannot save the configured VMs for a reboot", "file", copyPath, "error", err)
	}
}

// retryCopy needs the lock of path. It repeats a failed updateCopy, and reports whether none is left for path.
func (files *vmFiles) retryCopy(path string) bool {
	value, _ := files.copies.retriesByPath.Load(path)
	if getContent, hasFailed := value.(func() ([]byte, error)); hasFailed {
		files.updateCopy(path, getContent)
	}
	_, hasFailed := files.copies.retriesByPath.Load(path)
	return !hasFailed
}

func (files *vmFiles) listFailedCopies() (paths []string) {
	for key := range files.copies.retriesByPath.Range {
		if path, isPath := key.(string); isPath {
			paths = append(paths, path)
		}
	}
	return paths
}

// retryCopies stops at the first failure, so a disk that stays full costs one write per call. The order is random, so
// that one path that always fails does not exclude the others.
func (agent *Agent) retryCopies() {
	retryWithLock := func(path string) bool {
		value, _ := agent.files.copies.namesByPath.Load(path)
		if name, isVM := value.(admin.VMName); isVM {
			defer agent.locks.lockVM(name)()
		} else {
			agent.staysMutex.Lock()
			defer agent.staysMutex.Unlock()
		}
		return agent.files.retryCopy(path)
	}
	paths := agent.files.listFailedCopies()
	for _, index := range rand.Perm(len(paths)) {
		if !retryWithLock(paths[index]) {
			return
		}
	}
}

// syncOriginal makes the content of path, or its absence, durable. A directory that outlives a power loss takes
// precedence over the copies, so it must not be older. One on tmpfs does not outlive it.
func syncOriginal(path string) error {
	var fileSystem unix.Statfs_t
	if unix.Statfs(filepath.Dir(path), &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC {
		return nil
	}
	for _, syncedPath := range []string{path, filepath.Dir(path)} {
		file, err := os.Open(syncedPath)
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// readFileOrCopy calls read for path, and after an error for its copy. If both fail, it returns the error of path, unless
// only the copy exists.
func readFileOrCopy[File any](files *vmFiles, path string, read func(string) (File, error)) (File, error) {
	file, err := read(path)
	if err != nil && files.copies.directory != "" {
		if copied, copyErr := read(files.getCopyPath(path)); copyErr == nil || errors.Is(err, fs.ErrNotExist) {
			return copied, copyErr
		}
	}
	return file, err
}
