package machine

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

const (
	temporaryPrefix = "evpn-run-"
	// temporaryMarkerName is created once its directory is locked. A directory that has the marker
	// and is not locked was left by a killed lab.
	temporaryMarkerName = ".temporary"
)

// IsOwnDirectory reports whether path is a directory of this user, and not a symbolic link.
func IsOwnDirectory(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.IsDir() && int(info.Sys().(*syscall.Stat_t).Uid) == os.Getuid()
}

// openLock returns an open directory that holds a lock until it is closed or the process ends.
func openLock(path string, mode int) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), mode|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}

// LockedDirectory is locked for as long as its lab runs.
type LockedDirectory struct {
	Path   string
	lock   *os.File
	isKept bool
}

// CreateTemporaryDirectory first removes the directories that killed labs left in parent.
func CreateTemporaryDirectory(parent string, isKept bool) (*LockedDirectory, error) {
	parent, err := filepath.Abs(parent)
	if err != nil {
		return nil, err
	}
	removeStaleDirectories(parent)
	path, err := os.MkdirTemp(parent, temporaryPrefix)
	if err != nil {
		return nil, err
	}
	directory, err := LockDirectory(path, isKept)
	if err == nil && !isKept {
		err = os.WriteFile(filepath.Join(path, temporaryMarkerName), nil, 0o600)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(path))
	}
	return directory, nil
}

// LockDirectory takes the existing directory at path for this process.
func LockDirectory(path string, isKept bool) (*LockedDirectory, error) {
	lock, err := openLock(path, syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	return &LockedDirectory{Path: path, lock: lock, isKept: isKept}, nil
}

// IsLocked reports whether a process holds path as a LockedDirectory.
func IsLocked(path string) bool {
	lock, err := openLock(path, syscall.LOCK_SH)
	if err == nil {
		lock.Close()
	}
	return errors.Is(err, syscall.EWOULDBLOCK)
}

// Release unlocks the directory, and removes it unless it is kept.
func (directory *LockedDirectory) Release() error {
	defer directory.lock.Close()
	if directory.isKept {
		return nil
	}
	return os.RemoveAll(directory.Path)
}

// removeStaleDirectories ignores errors: a directory that it cannot remove does not affect this lab.
func removeStaleDirectories(parent string) {
	markers, _ := filepath.Glob(filepath.Join(parent, temporaryPrefix+"*", temporaryMarkerName))
	for _, marker := range markers {
		path := filepath.Dir(marker)
		if !IsOwnDirectory(path) {
			continue
		}
		if lock, err := openLock(path, syscall.LOCK_EX); err == nil {
			_ = os.RemoveAll(path)
			lock.Close()
		}
	}
}
