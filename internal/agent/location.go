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

	"bilvane.example/evpn/internal/agent/vmstore"
	"bilvane.example/evpn/internal/atomicfile"
	"bilvane.example/evpn/internal/config"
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
	}
	var directory *vmstore.Directory
	if err == nil {
		directory, err = vmstore.OpenDirectory(path)
	}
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
	// No VM has changed yet, so this waits only for the first snapshot of a new store.
	err = store.Flush(context.Background())
	if previous != nil {
		defer previous.Close()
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
	switch count, err := released.markImported(); {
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

// selectDirectory creates data_dir. Its default is named after listen, because several rack processes can share the parent.
func selectDirectory(settings config.RackHost) (string, error) {
	if settings.DataDir != "" {
		return settings.DataDir, os.MkdirAll(settings.DataDir, 0o700)
	}
	// systemd sets that for a unit with StateDirectory.
	stateDirectory, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	name := fmt.Sprintf("rack-%v-%d.data", settings.Listen.IP, settings.Listen.Port)
	candidates := []string{filepath.Join(cmp.Or(stateDirectory, filepath.Dir(settings.Path)), name)}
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

// readPreviousStore returns the locked directory that a location file names, unless its store has only VMs of other racks.
func readPreviousStore(settings config.RackHost, currentPath string) (*vmstore.Directory, map[string][]byte, error) {
	released := newReleasedFiles(settings)
	for _, path := range []string{readLocation(released.copies), readLocation(released.originals)} {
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
		if err == nil && len(records) == 0 {
			return directory, nil, nil
		}
		if directory.Close(); err != nil {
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
