package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// crashableDisk avoids a deadlock of vfs.MemFS in Pebble 2.1.7: its ReuseForWrite read-locks twice the mutex that CrashClone locks.
type crashableDisk struct {
	*vfs.MemFS
	mutex sync.Mutex
}

func newCrashableDisk() *crashableDisk { return &crashableDisk{MemFS: vfs.NewCrashableMem()} }

func (disk *crashableDisk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	return disk.MemFS.ReuseForWrite(oldName, newName, category)
}

func (disk *crashableDisk) CrashClone(settings vfs.CrashCloneCfg) *vfs.MemFS {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	return disk.MemFS.CrashClone(settings)
}
