package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// guardFileName is a file that 0.2 to 0.4 take for a database of format 3, so that they refuse the data directory. They would
// set aside a database of format 2 with the records of a later release as corrupt. It holds node.StoreMetadata.UnloggedUntil.
const guardFileName = formatPrefix + "03"

// createGuardFile must precede the first write to the database.
func createGuardFile(disk vfs.FS, directory string, unloggedUntil fabric.Timestamp) error {
	path := filepath.Join(directory, guardFileName)
	if _, err := disk.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return replaceFile(disk, path, appendChecksum(binary.BigEndian.AppendUint64(nil, uint64(unloggedUntil))))
	}
	return syncDirectory(disk, directory)
}

// readUnloggedUntil returns metadata.SavedAt before createGuardFile. A backup lacks what followed it, so it counts as zero. So does a damaged file.
func readUnloggedUntil(disk vfs.FS, directory string, metadata node.StoreMetadata) (fabric.Timestamp, error) {
	if metadata.IsBackup {
		return 0, nil
	}
	data, err := readFile(disk, filepath.Join(directory, guardFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return metadata.SavedAt, nil
	}
	if payload, isValid := verifyChecksum(data); isValid && len(payload) == 8 {
		return fabric.Timestamp(binary.BigEndian.Uint64(payload)), err
	}
	return 0, err
}

// listFormats returns the version of each database in directory.
func listFormats(disk vfs.FS, directory string) (versions []int, err error) {
	names, err := disk.List(directory)
	for _, name := range names {
		suffix, hasPrefix := strings.CutPrefix(name, formatPrefix)
		if version, err := strconv.Atoi(suffix); hasPrefix && err == nil && name != guardFileName {
			versions = append(versions, version)
		}
	}
	return versions, err
}

// findDatabase returns the path of the database in directory, or that of a new one.
func findDatabase(disk vfs.FS, directory string) (string, error) {
	versions, err := listFormats(disk, directory)
	oldPath, currentPath := getFormatPath(directory, 1), getDatabasePath(directory)
	switch {
	case err != nil:
		return "", err
	case len(versions) > 0 && slices.Max(versions) > formatVersion:
		return "", fmt.Errorf("%w: found version %d, this release reads version %d", ErrNewerFormat, slices.Max(versions), formatVersion)
	case !slices.Contains(versions, 1):
		return currentPath, nil
	case slices.Contains(versions, formatVersion):
		return "", fmt.Errorf("both %s and %s exist: remove the one that is not current", oldPath, currentPath)
	}
	return oldPath, nil
}

// CheckDirectory returns the error with which Lock would refuse the contents of directory. It changes nothing, so a
// reflector may be using directory. It accepts one that is missing, or that this user may not read.
func CheckDirectory(directory string, identity Identity) error {
	path, err := findDatabase(vfs.Default, directory)
	if err == nil {
		err = identity.checkStore(vfs.Default, path)
	}
	if err == nil || errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return fmt.Errorf("data directory %s: %w", directory, err)
}

func acquireLock(disk vfs.FS, directory string) (io.Closer, error) {
	lock, err := disk.Lock(filepath.Join(directory, lockFileName))
	if _, isOpenError := errors.AsType[*fs.PathError](err); isOpenError {
		return nil, fmt.Errorf("the lock file is not writable: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("lock failed (is another reflector using it?): %w", err)
	}
	return lock, nil
}

// LockEmptyDirectory creates directory if needed, and keeps reflectors out of it. It fails if it has a store of any format.
func LockEmptyDirectory(directory string) (io.Closer, error) {
	if err := createDirectory(vfs.Default, directory); err != nil {
		return nil, err
	}
	lock, lockErr := acquireLock(vfs.Default, directory)
	versions, err := listFormats(vfs.Default, directory)
	if len(versions) > 0 {
		err = fmt.Errorf("%s already has a store: stop the reflector, and move %s away first", directory, getFormatPath(directory, versions[0]))
	}
	switch {
	case lockErr == nil && err != nil:
		return nil, errors.Join(err, lock.Close())
	case lockErr != nil && err == nil:
		return nil, fmt.Errorf("data directory %s: %w", directory, lockErr)
	}
	return lock, err
}
