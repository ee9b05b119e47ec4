package vmstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ErrUnmounted means that the mount point of a store has no file system.
var ErrUnmounted = errors.New("the file system of the VM store is not mounted")

// isMountPoint misses a bind mount within one file system before Linux 5.8.
func isMountPoint(path string) (bool, error) {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &status) == nil && status.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0, nil
	}
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Stat(path, &own), unix.Stat(filepath.Dir(path), &parent)); err != nil {
		return false, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return own.Dev != parent.Dev, nil
}

func findMountPoint(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	for ; err == nil && path != "/"; path = filepath.Dir(path) {
		if isFound, err := isMountPoint(path); isFound || err != nil {
			return path, err
		}
	}
	return path, err
}

// CheckMounted returns ErrUnmounted unless some file system is mounted at mountPoint.
func CheckMounted(mountPoint string) error {
	if mountPoint == "/" {
		return nil
	}
	isMounted, err := isMountPoint(mountPoint)
	if isMounted || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w at %s", ErrUnmounted, mountPoint)
}
