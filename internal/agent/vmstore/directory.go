package vmstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/sys/diskworker"
)

// ErrLocked means that another process has the directory open.
var ErrLocked = errors.New("another rack process uses it")

var worker = diskworker.Worker[fileOperation, []byte]{Name: "evpn-vm-store", Run: (*fileOperation).run, RelayedErrors: []error{ErrChanged, ErrUnmounted, unix.EIO, unix.EROFS}}

func init() { worker.ServeIfChild() }

// Directory is the Disk of a rack process. From the first ExtendFile on, only a child process accesses the files.
type Directory struct {
	path, mountPoint string
	writer           diskworker.Process[fileOperation, []byte]
	isWriting        bool

	// mutex guards the remaining fields, and is not held during a call that can wait for the disk.
	mutex sync.Mutex
	// lock is nil while the file system has failed, so that it can be unmounted. lockedInfo identifies its directory.
	lock       *os.File
	lockedInfo fs.FileInfo
	isClosed   bool
}

// OpenDirectory locks an existing directory until Close.
func OpenDirectory(path string) (*Directory, error) {
	mountPoint, err := findMountPoint(path)
	directory := &Directory{path: path, mountPoint: mountPoint}
	directory.writer.Worker = &worker
	if err == nil {
		err = directory.acquireLock()
	}
	if err != nil {
		return nil, err
	}
	return directory, nil
}

// GetMountPoint returns where the file system of the directory was mounted at OpenDirectory.
func (directory *Directory) GetMountPoint() string { return directory.mountPoint }

// acquireLock locks the directory that now has the path, unless it holds that lock.
func (directory *Directory) acquireLock() error {
	lock, err := os.Open(directory.path)
	if err != nil {
		return err
	}
	info, err := lock.Stat()
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if err != nil || directory.isClosed || directory.lock != nil && os.SameFile(info, directory.lockedInfo) {
		return errors.Join(err, lock.Close())
	}
	if err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	if err != nil {
		return errors.Join(fmt.Errorf("lock %s: %w", directory.path, err), lock.Close())
	}
	directory.releaseLock()
	directory.lock, directory.lockedInfo = lock, info
	return nil
}

// releaseLock needs the mutex.
func (directory *Directory) releaseLock() {
	if lock := directory.lock; lock != nil {
		// A child process that has not reached execve shares the descriptor.
		_, _, directory.lock = unix.Flock(int(lock.Fd()), unix.LOCK_UN), lock.Close(), nil
	}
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

func (directory *Directory) runOperation(file FileIndex, operation fileOperation) ([]byte, error) {
	operation.Path, operation.MountPoint = getFilePath(directory.path, file), directory.mountPoint
	if !directory.isWriting {
		return operation.run()
	}
	return directory.writer.RunOperation(operation)
}

// ReadFile implements Disk.
func (directory *Directory) ReadFile(file FileIndex) ([]byte, error) {
	return directory.runOperation(file, fileOperation{Kind: readOperation, OmitsReserve: directory.isWriting})
}

// CheckFile implements Disk.
func (directory *Directory) CheckFile(file FileIndex, minSize, start, end int, checksum uint32) error {
	_, err := directory.runOperation(file, fileOperation{Kind: checkOperation, Size: minSize, Offset: start, End: end, Checksum: checksum})
	return err
}

// ExtendFile implements Disk. It precedes the writes that follow any error, so it also renews the lock.
func (directory *Directory) ExtendFile(file FileIndex, size int) error {
	directory.isWriting = true
	_, err := directory.runOperation(file, fileOperation{Kind: extendOperation, Size: size})
	if err == nil {
		return directory.acquireLock()
	}
	if errors.Is(err, unix.EIO) || errors.Is(err, unix.EROFS) || errors.Is(err, ErrUnmounted) {
		directory.mutex.Lock()
		defer directory.mutex.Unlock()
		directory.releaseLock()
	}
	return err
}

// WriteFile implements Disk.
func (directory *Directory) WriteFile(file FileIndex, offset int, expected, content []byte) error {
	_, err := directory.runOperation(file, fileOperation{Kind: writeOperation, Offset: offset, Expected: expected, Content: content})
	return err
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
	err := errors.Join(RemoveStore(directory.path), syncDirectory(directory.path))
	_ = unix.Rmdir(directory.path) // It may have other entries, or be a mount point.
	return err
}

// Close implements Disk.
func (directory *Directory) Close() {
	directory.writer.Stop()
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	directory.isClosed = true
	directory.releaseLock()
}
