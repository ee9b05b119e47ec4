package daemon

import (
	"sync"

	"bilvane.example/evpn/internal/admin"
)

// vmLocks orders the operations on one VM, its device and its file. Those of different VMs run concurrently,
// because the kernel can take long to open or close a device. The loop never takes a lock.
type vmLocks struct {
	mutex  sync.Mutex
	byName map[admin.VMName]*vmLock
	// all is held for reading with each VM's lock, and for writing at shutdown.
	all sync.RWMutex
}

type vmLock struct {
	sync.Mutex
	userCount int
}

func (locks *vmLocks) lockVM(name admin.VMName) (unlock func()) {
	locks.all.RLock()
	locks.mutex.Lock()
	if locks.byName == nil {
		locks.byName = map[admin.VMName]*vmLock{}
	}
	lock := locks.byName[name]
	if lock == nil {
		lock = &vmLock{}
		locks.byName[name] = lock
	}
	lock.userCount++
	locks.mutex.Unlock()
	lock.Lock()
	return func() {
		lock.Unlock()
		locks.mutex.Lock()
		if lock.userCount--; lock.userCount == 0 {
			delete(locks.byName, name)
		}
		locks.mutex.Unlock()
		locks.all.RUnlock()
	}
}
