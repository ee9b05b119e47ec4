package driver

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
)

// The calls in this file never block, so they use RawSyscall. unix.Syscall would wake the runtime's
// monitor thread, which then polls every 20 µs until the process is idle again.

func pollEvents(pollFD int, events []unix.EpollEvent) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(pollFD),
		uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return int(count), errno
}

func (driver *Driver) controlPoller(operation, descriptor int, events uint32, token uint64) error {
	event := unix.EpollEvent{Events: events, Fd: int32(token), Pad: int32(token >> 32)}
	if err := unix.EpollCtl(driver.pollFD, operation, descriptor, &event); err != nil {
		return fmt.Errorf("epoll_ctl on descriptor %d: %w", descriptor, err)
	}
	return nil
}

func getToken(event *unix.EpollEvent) uint64 {
	return uint64(uint32(event.Pad))<<32 | uint64(uint32(event.Fd))
}

// setTimer arms a timerfd for an absolute deadline, or disarms it for fabric.Never.
func setTimer(timerFD int, deadline fabric.Instant) unix.Errno {
	var setting unix.ItimerSpec
	if deadline != fabric.Never {
		setting.Value = unix.NsecToTimespec(int64(deadline))
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(timerFD), unix.TFD_TIMER_ABSTIME,
		uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return errno
}

// signalEventFD cannot fail on an open eventfd before its 64-bit counter overflows.
func signalEventFD(eventFD int) {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(eventFD), uintptr(unsafe.Pointer(&increment)), 8)
}

// closeDescriptor ignores errors, because Linux releases the descriptor in every case.
func closeDescriptor(descriptor int) {
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(descriptor), 0, 0)
}

// messageHeader is struct mmsghdr.
type messageHeader struct {
	header unix.Msghdr
	length uint32
}

// transferMessages calls recvmmsg or sendmmsg.
func transferMessages(trap uintptr, socket int, messages []messageHeader) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(trap, uintptr(socket),
		uintptr(unsafe.Pointer(&messages[0])), uintptr(len(messages)), 0, 0, 0)
	return int(count), errno
}

func readStream(socket int, buffer []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(socket),
		uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	return int(count), errno
}

// transferFrame calls read or write.
func transferFrame(trap uintptr, device int, buffer []byte) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall(trap, uintptr(device), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	return int(count), errno
}

// writeStream is writev without SIGPIPE. A full socket buffer is a count of 0, not an error.
func writeStream(socket int, vectors []unix.Iovec) (int, unix.Errno) {
	header := unix.Msghdr{Iov: &vectors[0]}
	header.SetIovlen(len(vectors))
	count, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(socket), uintptr(unsafe.Pointer(&header)), unix.MSG_NOSIGNAL)
	switch errno {
	case 0:
		return int(count), 0
	case unix.EAGAIN:
		return 0, 0
	default:
		return 0, errno
	}
}

func makeVector(data []byte) unix.Iovec {
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	return vector
}

// getOverflowCount returns the number of datagrams that the kernel dropped at socket.
func getOverflowCount(socket int) uint64 {
	var information [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(information))
	// A failure leaves the count at 0.
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(socket), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&information)), uintptr(unsafe.Pointer(&size)), 0)
	return uint64(information[unix.SK_MEMINFO_DROPS])
}
