package agent

import (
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
)

// openStore returns the store of the process, and its records.
func openStore(options Options) (*vmstore.Store, map[string][]byte, error) {
	if options.Disk != nil {
		contents, err := vmstore.Read(options.Disk)
		if err != nil {
			return nil, nil, err
		}
		return vmstore.Open(options.Disk, contents, options.Logger), contents.Records, nil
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
	released := newReleasedFiles(settings)
	contents, isNew, previous, err := selectContents(settings, directory, path, logger)
	if err != nil {
		directory.Close()
		return nil, nil, fmt.Errorf("open the VM store in %s: %w", path, err)
	}
	store := vmstore.Open(directory, contents, logger.With("data_dir", path))
	if previous != nil {
		defer previous.Close()
	}
	if isNew || previous != nil {
		// No VM has changed yet, so this waits only for the first snapshot.
		err = store.Flush(context.Background())
	}
	// A stalled write may still complete, and a store that outlasts a reboot is not exchanged for one that may not.
	if err != nil && isNew && mode == failIfUnwritable && !errors.Is(err, vmstore.ErrStalled) && (previous == nil || vmstore.HasFiles(released.originals)) {
		store.Close()
		// A file with the snapshot would hide the store of another directory from the next start.
		if removeErr := vmstore.RemoveStore(path); removeErr != nil && !errors.Is(removeErr, unix.EROFS) {
			return nil, nil, fmt.Errorf("create the VM store in %s: %w", path, errors.Join(err, removeErr))
		}
		return nil, nil, fmt.Errorf("%w: %w", errUnwritable, err)
	}
	if err != nil && previous != nil {
		store.Close()
		return nil, nil, fmt.Errorf("move the VM store to %s: %w", path, err)
	}
	if err == nil {
		location := storeLocation{path: path, mountPoint: directory.GetMountPoint(), version: vmstore.Version{ID: store.GetID()}, inode: describeInode(path)}
		if previous != nil {
			location.version = contents.Version
		}
		writeLocations(released, location)
		finishImport(released, path, isNew, logger)
	}
	if previous != nil {
		if err := previous.RemoveFiles(); err != nil {
			logger.Warn("cannot delete the outdated copy of the VM store", "error", err)
		}
	}
	return store, contents.Records, nil
}

// selectContents returns the latest copy of the store. previous is the locked directory that has it, unless that is directory.
// isNew means that directory has no store.
func selectContents(
	settings config.RackHost, directory *vmstore.Directory, path string, logger *slog.Logger,
) (contents vmstore.Contents, isNew bool, previous *vmstore.Directory, err error) {
	if contents, err = vmstore.Read(directory); errors.Is(err, vmstore.ErrDamaged) {
		return contents, false, nil, fmt.Errorf("%w; to start without its VMs, move the files away", err)
	} else if err != nil {
		return contents, false, nil, err
	}
	released := newReleasedFiles(settings)
	locations, isNew := readLocations(released), contents.Records == nil
	previous, moved, err := readPreviousStore(settings, locations, path, contents)
	if previous != nil || err != nil {
		return moved.CopyForOtherDisk(), isNew, previous, err
	}
	if err := checkLocations(locations, path, contents); err != nil || !isNew {
		return contents, isNew, nil, err
	}
	if index := slices.IndexFunc(locations, func(location storeLocation) bool { return !vmstore.HasFiles(location.path) }); index >= 0 {
		logger.Error("the VM store of the previous process is missing; attach its VMs again", "data_dir", locations[index].path)
	}
	contents.Records, err = released.readRecords(logger)
	return contents, true, nil, err
}

// finishImport follows the first snapshot of the store in path.
func finishImport(released releasedFiles, path string, isNew bool, logger *slog.Logger) {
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
		return selectNamedDefault(settings, candidates[0]), nil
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

// selectNamedDefault returns path, unless the location files name only the default of other racks. 0.4 has then abandoned the store in path.
func selectNamedDefault(settings config.RackHost, path string) (selected string) {
	selected = path
	for _, location := range readLocations(newReleasedFiles(settings)) {
		if location.path == path {
			return path
		} else if slices.Contains(listDefaultPaths(settings), location.path) && vmstore.HasFiles(location.path) {
			selected = location.path
		}
	}
	return selected
}

// readPreviousStore returns the locked directory that a location file names, or the default of other racks, if its store succeeds
// current. Any store succeeds a missing one, unless it has only VMs of other racks, and more than racks has changed.
func readPreviousStore(
	settings config.RackHost, locations []storeLocation, currentPath string, current vmstore.Contents,
) (selected *vmstore.Directory, latest vmstore.Contents, _ error) {
	var named []string
	for _, location := range locations {
		named = append(named, location.path)
	}
	rackIDs, defaultPaths := collectRackIDs(settings), listDefaultPaths(settings)
	latest = current
	for _, path := range slices.Concat(named, defaultPaths) {
		if path == currentPath || !vmstore.HasFiles(path) {
			continue
		}
		var contents vmstore.Contents
		directory, err := vmstore.OpenDirectory(path)
		if errors.Is(err, vmstore.ErrLocked) {
			continue
		} else if err == nil {
			contents, err = vmstore.Read(directory)
		}
		isOwn := slices.Contains(named, path) && (len(contents.Records) == 0 || settings.DataDir == "" && slices.Contains(defaultPaths, path))
		for key := range contents.Records {
			isOwn = isOwn || rackIDs[getRecordRack(key)]
		}
		// Only the generations of 0.4 say nothing about a copy in another directory.
		if err == nil && isOwn && (latest.Records == nil || contents.ID == latest.ID && contents.Generation >= max(latest.Generation, vmstore.MinGeneration)) {
			selected, latest, directory = directory, contents, selected
		}
		if directory != nil {
			directory.Close()
		}
		if err != nil && latest.Records == nil && slices.Contains(named, path) {
			return nil, latest, fmt.Errorf("read the previous store in %s: %w", path, err)
		}
	}
	return selected, latest, nil
}

// missingDisk is a vmstore.Disk without a store, on which each write fails with err.
type missingDisk struct{ err error }

func (missingDisk) ReadFile(vmstore.FileIndex) ([]byte, error)                    { return nil, nil }
func (disk missingDisk) CheckFile(vmstore.FileIndex, int, int, int, uint32) error { return disk.err }
func (disk missingDisk) ExtendFile(vmstore.FileIndex, int) error                  { return disk.err }
func (disk missingDisk) WriteFile(vmstore.FileIndex, int, []byte, []byte) error   { return disk.err }
func (missingDisk) Close()                                                        {}
