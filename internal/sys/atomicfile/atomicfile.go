// Package atomicfile replaces files so that a crash leaves the old content or the new one.
package atomicfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Pending is a temporary file beside the file that it will replace.
type Pending struct {
	*os.File
	targetPath string
}

// Create returns the replacement of the file at path, or of the file that a symbolic link at path names.
// It keeps the permissions of an existing file, and its owner if this user may. The caller must call Discard.
func Create(path string, permissions fs.FileMode) (*Pending, error) {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		path = resolved
	}
	var owner *syscall.Stat_t
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, &fs.PathError{Op: "replace", Path: path, Err: errors.New("expected a regular file")}
	} else if err == nil {
		permissions = info.Mode().Perm()
		owner, _ = info.Sys().(*syscall.Stat_t)
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return nil, err
	}
	pending := &Pending{File: file, targetPath: path}
	if owner != nil {
		// Only root may set another owner, and a member of the group may still set that.
		_, _ = file.Chown(-1, int(owner.Gid)), file.Chown(int(owner.Uid), -1)
	}
	if err := file.Chmod(permissions); err != nil {
		pending.Discard()
		return nil, err
	}
	return pending, nil
}

// Commit replaces the target, and returns once that is durable.
func (pending *Pending) Commit() error {
	if err := pending.Sync(); err != nil {
		return err
	}
	return Rename(pending.Name(), pending.targetPath)
}

// Discard closes the temporary file, and removes it unless it was committed.
func (pending *Pending) Discard() {
	// Commit has reported any error that matters.
	_, _ = pending.Close(), os.Remove(pending.Name())
}

// Write replaces the file at path by what content holds.
func Write(path string, content io.Reader, permissions fs.FileMode) error {
	pending, err := Create(path, permissions)
	if err != nil {
		return err
	}
	defer pending.Discard()
	if _, err := io.Copy(pending, content); err != nil {
		return err
	}
	return pending.Commit()
}

// Rename is os.Rename, and returns once the new name is durable.
func Rename(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return SyncParent(newPath)
}

// SyncParent returns once the directory entry of path is durable.
func SyncParent(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
