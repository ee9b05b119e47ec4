package agent

import (
	"context"
	"sync"

	"bilvane.example/evpn/internal/admin"
)

// vmLocks orders the operations on one VM, its device and its record. Those of different VMs run concurrently,
// because the kernel can take long to open or close a device. The loop never takes a lock.
type vmLocks struct {
	mutex  sync.Mutex
	byName map[admin.VMName]*vmLock
	// all is held for reading with each VM's lock, and for writing at shutdown.
	all sync.RWMutex
}

type vmLock struct {
	// semaphore has an element while the lock is held.
	semaphore chan struct{}
	userCount int
}

func (locks *vmLocks) lockVM(name admin.VMName) (unlock func()) {
	// That context does not end.
	unlock, _ = locks.lockVMContext(context.Background(), name)
	return unlock
}

// lockVMContext fails if ctx ends while another caller holds the lock.
func (locks *vmLocks) lockVMContext(ctx context.Context, name admin.VMName) (unlock func(), err error) {
	locks.all.RLock()
	locks.mutex.Lock()
	if locks.byName == nil {
		locks.byName = map[admin.VMName]*vmLock{}
	}
	lock := locks.byName[name]
	if lock == nil {
		lock = &vmLock{semaphore: make(chan struct{}, 1)}
		locks.byName[name] = lock
	}
	lock.userCount++
	locks.mutex.Unlock()
	removeUser := func() {
		locks.mutex.Lock()
		if lock.userCount--; lock.userCount == 0 {
			delete(locks.byName, name)
		}
		locks.mutex.Unlock()
		locks.all.RUnlock()
	}
	unlock = func() {
		<-lock.semaphore
		removeUser()
	}
	select {
	case lock.semaphore <- struct{}{}:
		return unlock, nil
	default:
	}
	select {
	case lock.semaphore <- struct{}{}:
		return unlock, nil
	case <-ctx.Done():
		removeUser()
		return nil, ctx.Err()
	}
}
