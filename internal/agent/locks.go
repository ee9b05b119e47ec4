package agent

import (
	"context"
	"sync"
)

// lockTable orders the operations on one VM, its device and its record. Those of different VMs run concurrently,
// because the kernel can take long to open or close a device. The loop never takes a lock.
type lockTable[Name comparable] struct {
	mutex  sync.Mutex
	byName map[Name]*vmLock
	// idle is set while lockAll waits for byName to become empty. Unlike a wait for a mutex, one for a channel lets
	// the clock of testing/synctest advance.
	idle chan struct{}
	// reopened is set by lockAll, and closed by its unlock.
	reopened chan struct{}
}

type vmLock struct {
	// semaphore has an element while the lock is held.
	semaphore chan struct{}
	userCount int
}

// lockAll takes the lock of every VM. It must be called at most once.
func (locks *lockTable[Name]) lockAll() (unlock func()) {
	idle, reopened := make(chan struct{}), make(chan struct{})
	locks.mutex.Lock()
	locks.idle, locks.reopened = idle, reopened
	locks.signalIdle()
	locks.mutex.Unlock()
	<-idle
	return func() { close(reopened) }
}

// signalIdle needs mutex.
func (locks *lockTable[Name]) signalIdle() {
	if locks.idle != nil && len(locks.byName) == 0 {
		close(locks.idle)
		locks.idle = nil
	}
}

func (locks *lockTable[Name]) lockVM(name Name) (unlock func()) {
	// That context does not end.
	unlock, _ = locks.lockVMContext(context.Background(), name)
	return unlock
}

// lockVMContext fails if ctx ends while another caller holds the lock.
func (locks *lockTable[Name]) lockVMContext(ctx context.Context, name Name) (unlock func(), err error) {
	locks.mutex.Lock()
	if reopened := locks.reopened; reopened != nil {
		locks.mutex.Unlock()
		<-reopened
		locks.mutex.Lock()
	}
	if locks.byName == nil {
		locks.byName = map[Name]*vmLock{}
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
		locks.signalIdle()
		locks.mutex.Unlock()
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
