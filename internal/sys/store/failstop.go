package store

import (
	"errors"
	"io/fs"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS hides write errors from Pebble, which answers many of them with a panic or Fatalf on
// its own goroutines. The first error is recorded, and from then on every modification is discarded
// and reported as successful. The disk is therefore in the state that a crash at that point would
// leave, which Pebble recovers from. The owner must check getError before it trusts any result, and
// must close the database once hasFailed is closed.
type failStopFS struct {
	vfs.FS
	files      fileSet
	beforeSync func() error
	hasFailed  chan struct{}
	failOnce   sync.Once
	err        error
}

func newFailStopFS(directory string, options Options) *failStopFS {
	disk := &failStopFS{
		FS: options.FS, files: fileSet{directory: directory, names: map[string]*fileState{}},
		beforeSync: options.BeforeSync, hasFailed: make(chan struct{}),
	}
	disk.files.addExisting(options.FS)
	return disk
}

func (disk *failStopFS) recordError(err error) {
	disk.failOnce.Do(func() {
		disk.err = err
		close(disk.hasFailed)
	})
}

func (disk *failStopFS) getError() error {
	select {
	case <-disk.hasFailed:
		return disk.err
	default:
		return nil
	}
}

// runWrite calls write unless an earlier write failed. It always returns nil.
func (disk *failStopFS) runWrite(write func() error) error {
	if disk.getError() == nil {
		if err := write(); err != nil {
			disk.recordError(err)
		}
	}
	return nil
}

func (disk *failStopFS) runSync(syncFile func() error) error {
	if disk.beforeSync != nil {
		_ = disk.runWrite(disk.beforeSync)
	}
	return disk.runWrite(syncFile)
}

func (disk *failStopFS) openForWrite(name string, open func() (vfs.File, error)) (vfs.File, error) {
	file := &failStopFile{File: vfs.NewMemFile(nil), disk: disk, path: name, state: &fileState{isOpen: true}}
	return file, disk.runWrite(func() error {
		opened, err := open()
		if err == nil {
			file.File = opened
			disk.files.addPath(name, file.state)
		}
		return err
	})
}

func (disk *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(disk.PathBase(name), pebbleMarkerPrefix) {
		// Pebble syncs a new manifest's name only together with the marker that names it.
		_ = disk.runWrite(func() error { return syncDirectory(disk.FS, disk.PathDir(name)) })
	}
	return disk.openForWrite(name, func() (vfs.File, error) { return disk.FS.Create(name, category) })
}

func (disk *failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	disk.files.removePath(oldName)
	return disk.openForWrite(newName, func() (vfs.File, error) { return disk.FS.ReuseForWrite(oldName, newName, category) })
}

func (disk *failStopFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return disk.openForWrite(name, func() (vfs.File, error) { return disk.FS.OpenReadWrite(name, category, options...) })
}

func (disk *failStopFS) OpenDir(name string) (vfs.File, error) {
	directory, err := disk.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &failStopFile{File: directory, disk: disk, state: &fileState{}}, nil
}

func (disk *failStopFS) Rename(oldName, newName string) error {
	disk.files.removePath(oldName)
	defer disk.files.addPath(newName, &fileState{})
	return disk.runWrite(func() error { return disk.FS.Rename(oldName, newName) })
}

// Link returns its error, because Pebble then copies the file.
func (disk *failStopFS) Link(oldName, newName string) (err error) {
	_ = disk.runWrite(func() error {
		if err = disk.FS.Link(oldName, newName); err == nil {
			disk.files.addPath(newName, &fileState{})
		}
		return nil
	})
	return err
}

func (disk *failStopFS) Remove(name string) error {
	disk.files.removePath(name)
	return disk.runWrite(func() error {
		if err := disk.FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

func (disk *failStopFS) RemoveAll(name string) error {
	return disk.runWrite(func() error { return disk.FS.RemoveAll(name) })
}

func (disk *failStopFS) Unwrap() vfs.FS { return disk.FS }

type failStopFile struct {
	vfs.File
	disk  *failStopFS
	path  string
	state *fileState
}

func (file *failStopFile) Write(data []byte) (int, error) {
	return len(data), file.disk.runWrite(func() error { return file.state.writeFile(file.File, data) })
}

func (file *failStopFile) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), file.disk.runWrite(func() error {
		_, err := file.File.WriteAt(data, offset)
		return err
	})
}

func (file *failStopFile) Sync() error { return file.disk.runSync(file.File.Sync) }

func (file *failStopFile) SyncData() error { return file.disk.runSync(file.File.SyncData) }

func (file *failStopFile) SyncTo(length int64) (bool, error) {
	isFullSync := false
	err := file.disk.runWrite(func() (err error) {
		isFullSync, err = file.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

func (file *failStopFile) Close() error {
	if err := file.File.Close(); err != nil {
		file.disk.recordError(err)
	}
	return file.disk.runWrite(func() error { return file.state.recordClose(file.disk.FS, file.path) })
}
