package vmstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ErrLocked means that another process has the directory open.
var ErrLocked = errors.New("another rack process uses it")

// Directory is the Disk of a rack process. It reads the files itself, and a child process writes them.
type Directory struct {
	path   string
	lock   *os.File
	writer writerProcess
}

// OpenDirectory locks an existing directory until Close.
func OpenDirectory(path string) (*Directory, error) {
	lock, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), lock.Close())
	}
	return &Directory{path: path, lock: lock}, nil
}

func getFilePath(directory string, file FileIndex) string {
	return filepath.Join(directory, fmt.Sprintf("vms-%d.log", file+1))
}

// HasFiles reports whether directory has a file of a store.
func HasFiles(directory string) bool {
	for file := range fileCount {
		if _, err := os.Lstat(getFilePath(directory, file)); err == nil {
			return true
		}
	}
	return false
}

// ReadFile implements Disk.
func (directory *Directory) ReadFile(file FileIndex) ([]byte, error) {
	content, err := os.ReadFile(getFilePath(directory.path, file))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// GetFileSize implements Disk.
func (directory *Directory) GetFileSize(file FileIndex) int {
	info, err := os.Stat(getFilePath(directory.path, file))
	if err != nil {
		return 0
	}
	return int(info.Size())
}

// ExtendFile implements Disk.
func (directory *Directory) ExtendFile(file FileIndex, size int) error {
	return directory.writer.runOperation(fileOperation{Path: getFilePath(directory.path, file), Size: size})
}

// WriteFile implements Disk.
func (directory *Directory) WriteFile(file FileIndex, offset int, content []byte) error {
	return directory.writer.runOperation(fileOperation{Path: getFilePath(directory.path, file), Offset: offset, Content: content})
}

// RemoveStore deletes the files of a store that is not open, and keeps directory.
func RemoveStore(directory string) (err error) {
	for file := range fileCount {
		if removeErr := os.Remove(getFilePath(directory, file)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

// RemoveFiles deletes the store, and the directory if that has nothing else.
func (directory *Directory) RemoveFiles() error {
	err := errors.Join(RemoveStore(directory.path), directory.lock.Sync())
	_ = unix.Rmdir(directory.path) // It may have other entries, or be a mount point.
	return err
}

// Close implements Disk.
func (directory *Directory) Close() {
	directory.writer.stop()
	// A child process that has not reached execve shares the descriptor.
	_, _ = unix.Flock(int(directory.lock.Fd()), unix.LOCK_UN), directory.lock.Close()
}
