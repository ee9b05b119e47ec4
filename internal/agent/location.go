package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent/vmstore"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/sys/atomicfile"
)

// The store follows a change of data_dir, or of its default. A location file in ADMIN_SOCKET.vms and one in FILE.vms name its
// directory, and a start that finds no store in its own moves that one there.

const locationFileName = "data_dir"

// openStore returns the store of the process, and its records.
func openStore(options Options) (*vmstore.Store, map[string][]byte, error) {
	if options.Disk != nil {
		return vmstore.Open(options.Disk, func() (map[string][]byte, error) { return nil, nil }, options.Logger)
	}
	settings, logger := options.Settings, options.Logger
	path, err := selectDirectory(settings)
	if err != nil && settings.DataDir == "" {
		// A process without an admin socket may have no writable directory, and still hosts its configured VMs.
		options.Disk = missingDisk{fmt.Errorf("set data_dir: %w", err)}
		return openStore(options)
	} else if err != nil {
		return nil, nil, fmt.Errorf("data_dir: %w", err)
	}
	if fallback := newReleasedFiles(settings).originals; settings.DataDir == "" && fallback != "" && path != fallback {
		for _, candidate := range []string{path, fallback} {
			if candidate == fallback && os.MkdirAll(fallback, 0o700) != nil {
				break
			}
			store, records, err := openDirectoryStore(settings, candidate, failIfUnwritable, logger)
			if !errors.Is(err, errUnwritable) {
				return store, records, err
			}
			logger.Warn("cannot create the VM store; the next start tries again", "data_dir", candidate, "error", err)
		}
	}
	return openDirectoryStore(settings, path, retryIfUnwritable, logger)
}

// creationMode is what openDirectoryStore does if the first write of a new store fails, as on a full disk.
type creationMode uint8

const (
	// retryIfUnwritable returns the store, which repeats the write.
	retryIfUnwritable creationMode = iota
	// failIfUnwritable removes the store, and returns errUnwritable.
	failIfUnwritable
)

var errUnwritable = errors.New("the first write has failed")

func openDirectoryStore(settings config.RackHost, path string, mode creationMode, logger *slog.Logger) (*vmstore.Store, map[string][]byte, error) {
	directory, err := vmstore.OpenDirectory(path)
	if err != nil {
		return nil, nil, fmt.Errorf("data_dir: %w", err)
	}
	released, isNew := newReleasedFiles(settings), false
	var previous *vmstore.Directory
	store, records, err := vmstore.Open(directory, func() (records map[string][]byte, err error) {
		isNew = true
		if previous, records, err = readPreviousStore(settings, path); previous != nil || err != nil {
			return records, err
		}
		return released.readRecords(logger)
	}, logger.With("data_dir", path))
	if err != nil {
		directory.Close()
		return nil, nil, fmt.Errorf("open the VM store in %s: %w", path, err)
	}
	if previous != nil {
		defer previous.Close()
	}
	// No VM has changed yet, so this waits only for the first snapshot of a new store.
	err = store.Flush(context.Background())
	// A stalled write may still complete, and a store that outlasts a reboot is not exchanged for one that may not.
	if err != nil && isNew && mode == failIfUnwritable && !errors.Is(err, vmstore.ErrStalled) && (previous == nil || vmstore.HasFiles(released.originals)) {
		store.Close()
		// A file with the snapshot would hide the store of another directory from the next start.
		if removeErr := vmstore.RemoveStore(path); removeErr != nil && !errors.Is(removeErr, unix.EROFS) {
			return nil, nil, fmt.Errorf("create the VM store in %s: %w", path, errors.Join(err, removeErr))
		}
		return nil, nil, fmt.Errorf("%w: %w", errUnwritable, err)
	}
	if previous != nil {
		// A store that remained there would be outdated by the time that data_dir returns to it.
		if err == nil {
			err = previous.RemoveFiles()
		}
		if err != nil {
			store.Close()
			return nil, nil, fmt.Errorf("move the VM store to %s: %w", path, err)
		}
	}
	if err == nil {
		finishOpening(released, path, isNew, logger)
	}
	return store, records, nil
}

// finishOpening follows the first snapshot of the store in path.
func finishOpening(released releasedFiles, path string, isNew bool, logger *slog.Logger) {
	imported := released
	if path == released.originals {
		// A reboot may empty that directory. The copies then still have the departures of configured VMs from before the upgrade.
		imported.copies = ""
	}
	switch count, err := imported.markImported(); {
	case err != nil:
		logger.Warn("cannot rename the VM files of an earlier release; delete them", "error", err)
	case count > 0 && !isNew:
		logger.Warn("ignored the VM files of an earlier release, because the VM store exists", "data_dir", path, "files", count)
	}
	for _, directory := range []string{released.originals, released.copies} {
		if directory != "" && readLocation(directory) != path && os.MkdirAll(directory, 0o700) == nil {
			// The configuration directory may be read-only. The other location file then suffices until a reboot.
			_ = atomicfile.Write(filepath.Join(directory, locationFileName), strings.NewReader(directory+"\n"+path+"\n"), 0o600)
		}
	}
}

// readLocation returns "" unless directory has a location file that was written there. A copy names another process's store.
func readLocation(directory string) string {
	content, _ := os.ReadFile(filepath.Join(directory, locationFileName))
	if path, isOwn := bytes.CutPrefix(content, []byte(directory+"\n")); isOwn && directory != "" {
		return strings.TrimSuffix(string(path), "\n")
	}
	return ""
}

// formatDefaultPath returns the default of data_dir for a process whose lowest rack ID is rackID. Several processes can share the
// parent, and those of different network namespaces also listen.
func formatDefaultPath(settings config.RackHost, rackID fabric.RackID) string {
	// systemd sets that for a unit with StateDirectory.
	stateDirectory, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	name := fmt.Sprintf("rack%d-%v-%d.data", rackID, settings.Listen.IP, settings.Listen.Port)
	return filepath.Join(cmp.Or(stateDirectory, filepath.Dir(settings.Path)), name)
}

// listDefaultPaths returns the existing directories that are the default with any racks.
func listDefaultPaths(settings config.RackHost) (paths []string) {
	// A parent that cannot be listed has no readable store.
	entries, _ := os.ReadDir(filepath.Dir(formatDefaultPath(settings, fabric.NoRack)))
	for _, entry := range entries {
		var rackID fabric.RackID
		if _, err := fmt.Sscanf(entry.Name(), "rack%d-", &rackID); err == nil && filepath.Base(formatDefaultPath(settings, rackID)) == entry.Name() {
			paths = append(paths, formatDefaultPath(settings, rackID))
		}
	}
	return paths
}

// selectDirectory creates data_dir.
func selectDirectory(settings config.RackHost) (string, error) {
	if settings.DataDir != "" {
		return settings.DataDir, os.MkdirAll(settings.DataDir, 0o700)
	}
	lowestID := fabric.NoRack
	if len(settings.Racks) > 0 {
		lowestID = slices.MinFunc(settings.Racks, func(left, right config.Rack) int { return cmp.Compare(left.ID, right.ID) }).ID
	}
	candidates := []string{formatDefaultPath(settings, lowestID)}
	if settings.Admin != "" {
		candidates = append(candidates, newReleasedFiles(settings).originals)
	}
	// A store is also read from a disk that has become read-only.
	if vmstore.HasFiles(candidates[0]) {
		return candidates[0], nil
	}
	var err error
	for _, path := range candidates {
		candidateErr := cmp.Or(os.MkdirAll(path, 0o700), unix.Access(path, unix.W_OK))
		if err = errors.Join(err, candidateErr); candidateErr == nil || vmstore.HasFiles(path) {
			return path, nil
		}
	}
	return "", err
}

// readPreviousStore returns the locked directory that a location file names, or the default of other racks, unless its store has only VMs of other racks.
func readPreviousStore(settings config.RackHost, currentPath string) (*vmstore.Directory, map[string][]byte, error) {
	released := newReleasedFiles(settings)
	named := []string{readLocation(released.copies), readLocation(released.originals)}
	for _, path := range slices.Concat(named, listDefaultPaths(settings)) {
		if path == "" || path == currentPath || !vmstore.HasFiles(path) {
			continue
		}
		directory, err := vmstore.OpenDirectory(path)
		if errors.Is(err, vmstore.ErrLocked) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		records, err := vmstore.Read(directory)
		for key := range records {
			if name, _ := parseRecordKey(key); slices.ContainsFunc(settings.Racks, func(rack config.Rack) bool { return rack.ID == name.Rack }) {
				return directory, records, nil
			}
		}
		if err == nil && len(records) == 0 && slices.Contains(named, path) {
			return directory, nil, nil
		}
		if directory.Close(); err != nil && slices.Contains(named, path) {
			return nil, nil, fmt.Errorf("read the previous store in %s: %w", path, err)
		}
	}
	return nil, nil, nil
}

// missingDisk is a vmstore.Disk without a store, on which each write fails with err.
type missingDisk struct{ err error }

func (missingDisk) ReadFile(vmstore.FileIndex) ([]byte, error)          { return nil, nil }
func (disk missingDisk) ExtendFile(vmstore.FileIndex, int) error        { return disk.err }
func (disk missingDisk) WriteFile(vmstore.FileIndex, int, []byte) error { return disk.err }
func (missingDisk) GetFileSize(vmstore.FileIndex) int                   { return 0 }
func (missingDisk) Close()                                              {}
