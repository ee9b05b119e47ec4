package store

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pebbleMarkerPrefix = "marker."

// fileSet holds the files that must exist in a database's directory. A write to an open file succeeds
// after another process has deleted or truncated it, so only the directory and the content show that the data is lost.
type fileSet struct {
	directory string
	// existingNames is what the directory held before the database was opened. It is empty if that is unknown.
	existingNames map[string]*fileState
	// A name is added after its creation and removed before its deletion, on any goroutine.
	mutex sync.Mutex
	names map[string]*fileState
}

func (files *fileSet) addPath(path string, state *fileState) {
	if filepath.Dir(path) == files.directory {
		files.mutex.Lock()
		defer files.mutex.Unlock()
		files.names[filepath.Base(path)] = state
	}
}

func (files *fileSet) removePath(path string) {
	if filepath.Dir(path) == files.directory {
		files.mutex.Lock()
		defer files.mutex.Unlock()
		delete(files.names, filepath.Base(path))
	}
}

// addExisting must precede any modification of the directory.
func (files *fileSet) addExisting(disk vfs.FS) {
	// A new database has no directory, and Pebble reports any other error.
	names, _ := disk.List(files.directory)
	for _, name := range names {
		files.names[name] = &fileState{}
	}
	files.existingNames = maps.Clone(files.names)
}

// removeUnreferenced follows a failed opening of the database, and deletes the files that it has created, unless
// it got as far as a marker, by which Pebble installs a manifest. Otherwise each attempt would leave more files.
func (files *fileSet) removeUnreferenced(disk vfs.FS) {
	// The next attempt reports a disk that cannot list or remove files.
	names, _ := disk.List(files.directory)
	names = slices.DeleteFunc(names, func(name string) bool {
		_, hasExisted := files.existingNames[name]
		return hasExisted
	})
	if len(files.existingNames) == 0 || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, pebbleMarkerPrefix) }) {
		return
	}
	for _, name := range names {
		_ = disk.Remove(filepath.Join(files.directory, name))
	}
}

// checkLastSeen returns an error if another process has deleted, moved or changed a file. isWhole is that of fileState.checkFile.
func (files *fileSet) checkLastSeen(disk vfs.FS, isWhole bool) error {
	files.mutex.Lock()
	expected := maps.Clone(files.names)
	files.mutex.Unlock()
	listed, err := disk.List(files.directory)
	if err != nil {
		return err
	}
	slices.Sort(listed)
	for name, state := range expected {
		path := filepath.Join(files.directory, name)
		if _, isListed := slices.BinarySearch(listed, name); !isListed {
			err = fmt.Errorf("%s has been deleted or moved", path)
		} else if name != lockFileName {
			err = state.checkFile(disk, path, isWhole)
		}
		files.mutex.Lock()
		isExpected := files.names[name] == state
		files.mutex.Unlock()
		if err != nil && isExpected {
			return err
		}
		err = nil
	}
	return nil
}

// checkSameFile returns an error unless path still names file.
func checkSameFile(disk vfs.FS, path string, file vfs.File) error {
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	named, err := disk.Stat(path)
	if err != nil {
		return err
	}
	// A file system in memory has no inodes.
	openedInode, hasInode := opened.Sys().(*syscall.Stat_t)
	if namedInode, _ := named.Sys().(*syscall.Stat_t); hasInode && (openedInode.Dev != namedInode.Dev || openedInode.Ino != namedInode.Ino) {
		return fmt.Errorf("%s has been replaced", path)
	}
	return nil
}
