package tap

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxVerificationAge bounds how long a change stays unnoticed for which a kernel sends no notification.
	maxVerificationAge = time.Minute
	// indexOffset is that of the interface's index in a notification with a struct ifinfomsg or a struct tcmsg.
	indexOffset = unix.SizeofNlMsghdr + 4
	// sharedBlockIndex is TCM_IFINDEX_MAGIC_BLOCK. The filters of such a block belong to several interfaces.
	sharedBlockIndex = math.MaxUint32
)

// changeMonitor tells by the kernel's notifications which interfaces of a network namespace need no new verification.
type changeMonitor struct {
	socket int
	mutex  sync.Mutex
	// verifiedAt has the start of the last verification of each interface, by index, that has had no notification since.
	verifiedAt map[int]time.Time
}

// openChangeMonitor runs in the network namespace.
func openChangeMonitor() (*changeMonitor, error) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("create netlink socket: %w", err)
	}
	if err := unix.Bind(socket, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_LINK | unix.RTMGRP_TC}); err != nil {
		return nil, errors.Join(fmt.Errorf("subscribe to netlink events: %w", err), unix.Close(socket))
	}
	return &changeMonitor{socket: socket, verifiedAt: map[int]time.Time{}}, nil
}

func (monitor *changeMonitor) close() {
	_ = unix.Close(monitor.socket) // Linux releases the descriptor in every case.
}

// beginVerification reports false if each of indexes is as it was verified. Otherwise the caller must verify them, or call invalidateInterface.
func (monitor *changeMonitor) beginVerification(indexes ...int) (isDue bool) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.readNotifications()
	now := time.Now()
	if !slices.ContainsFunc(indexes, func(index int) bool { return now.Sub(monitor.verifiedAt[index]) >= maxVerificationAge }) {
		return false
	}
	for _, index := range indexes {
		monitor.verifiedAt[index] = now
	}
	return true
}

// invalidateInterface makes the next verification of the interface with index due.
func (monitor *changeMonitor) invalidateInterface(index int) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	delete(monitor.verifiedAt, index)
}

// readNotifications needs the mutex.
func (monitor *changeMonitor) readNotifications() {
	// A short read discards the rest of its message.
	var message [indexOffset + 4]byte
	for {
		size, err := unix.Read(monitor.socket, message[:])
		if errors.Is(err, unix.EAGAIN) {
			return
		}
		kind, index := binary.NativeEndian.Uint16(message[4:]), binary.NativeEndian.Uint32(message[indexOffset:])
		if size == len(message) && kind != unix.RTM_NEWACTION && kind != unix.RTM_DELACTION && index != sharedBlockIndex {
			delete(monitor.verifiedAt, int(index))
			continue
		}
		// ENOBUFS stands for notifications that were lost.
		if clear(monitor.verifiedAt); err != nil && !errors.Is(err, unix.ENOBUFS) {
			return
		}
	}
}
