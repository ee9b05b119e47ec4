package driver

import (
	"encoding/binary"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/timing"
)

// receiveOptions has room for the control messages UDP_GRO and SO_TIMESTAMPNS.
type receiveOptions [4]controlMessage

// parse returns the size of the datagrams of a coalesced message, and its arrival in nanoseconds of the wall clock. Either may be zero.
func (options *receiveOptions) parse(length int) (segmentSize int, arrivedAt int64) {
	data := unsafe.Slice((*byte)(unsafe.Pointer(options)), unsafe.Sizeof(*options))
	for offset := 0; offset+unix.SizeofCmsghdr < length; {
		header, value := (*unix.Cmsghdr)(unsafe.Pointer(&data[offset])), data[offset+unix.SizeofCmsghdr:]
		if header.Level == unix.SOL_UDP {
			segmentSize = int(binary.NativeEndian.Uint32(value))
		} else {
			arrivedAt = (*unix.Timespec)(unsafe.Pointer(&value[0])).Nano()
		}
		offset += unix.CmsgSpace(int(header.Len) - unix.SizeofCmsghdr)
	}
	return segmentSize, arrivedAt
}

// enableArrivalTimes follows the first backlog of the data socket or the first batching, so that any other node reads no further clock.
func (driver *Driver) enableArrivalTimes() {
	if !driver.receiver.hasArrivalTimes {
		driver.receiver.hasArrivalTimes = true
		// After a failure no delay is known.
		_ = unix.SetsockoptInt(driver.dataFD, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	}
}

// GetInputDelay returns how long the datagram that the machine is handling has waited in its socket, or zero if that is unknown.
func (driver *Driver) GetInputDelay() time.Duration { return driver.receiver.delay }

const (
	// A rise of the offset between the two clocks by over maxOffsetChange is a step of the wall clock. A fall makes no bound too early.
	maxOffsetChange = time.Millisecond
	// For stepHoldTime after a step, the socket may have datagrams that were dated before it.
	stepHoldTime = timing.MinTombstoneRetention
)

// arrivalClock converts the kernel's dates, which are of the wall clock, to upper bounds on the monotonic clock.
type arrivalClock struct {
	// offset is the wall clock less the monotonic one, or zero.
	offset    int64
	steppedAt fabric.Instant
	// arrivedAt is that of the latest datagram of the data socket.
	arrivedAt fabric.Instant
}

// calibrate takes a reading of the wall clock, and a later one of the monotonic clock.
func (clock *arrivalClock) calibrate(wallClock int64, now fabric.Instant) {
	offset := wallClock - int64(now)
	if clock.offset == 0 || time.Duration(offset-clock.offset) > maxOffsetChange {
		clock.steppedAt = now
	}
	clock.offset = offset
}

// recordArrival follows a read at now of a datagram with the date wallClock, which may be zero.
func (clock *arrivalClock) recordArrival(now fabric.Instant, wallClock int64) {
	if clock.arrivedAt = now; wallClock != 0 && now.Sub(clock.steppedAt) > stepHoldTime {
		clock.arrivedAt = min(now, fabric.Instant(wallClock-clock.offset))
	}
}

// GetArrivalTime implements node.ArrivalClock.
func (driver *Driver) GetArrivalTime() fabric.Instant { return driver.receiver.arrival.arrivedAt }

// measureBuffer follows a read of the data socket. hasBacklog means that it may have left datagrams.
func (driver *Driver) measureBuffer(hasBacklog bool) {
	var memory [unix.SK_MEMINFO_VARS]uint32
	if size := uint32(unsafe.Sizeof(memory)); hasBacklog {
		// After a failure the buffer counts as empty.
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(driver.dataFD), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	}
	driver.receiver.bufferUsage = float64(memory[unix.SK_MEMINFO_RMEM_ALLOC]) / float64(max(1, memory[unix.SK_MEMINFO_RCVBUF]))
}

// GetBufferUsage returns the fraction of the data socket's buffer that was in use after its last read.
func (driver *Driver) GetBufferUsage() float64 { return driver.receiver.bufferUsage }

// dataBacklog describes the unread datagrams of the data socket.
type dataBacklog struct {
	// oldestAt is a lower bound of their arrivals, or zero if there is none.
	oldestAt fabric.Instant
	// isDated means that the socket has been empty since enableArrivalTimes. The kernel dates an earlier datagram at its read.
	isDated bool
}

// recordBacklog follows a read or a poll of the data socket.
func (driver *Driver) recordBacklog(isEmpty bool) {
	switch backlog := &driver.loop.backlog; {
	case isEmpty:
		*backlog = dataBacklog{isDated: driver.receiver.hasArrivalTimes}
	case backlog.isDated:
		backlog.oldestAt = Now().Add(-max(0, driver.receiver.delay))
	case backlog.oldestAt == 0:
		backlog.oldestAt = driver.loop.completePollAt
	}
}

// GetBacklogAge returns for how long the oldest unread datagram of the data socket may have waited, or zero if the last read has left none.
func (driver *Driver) GetBacklogAge(now fabric.Instant) time.Duration {
	if driver.loop.backlog.oldestAt == 0 {
		return 0
	}
	return min(max(0, now.Sub(driver.loop.backlog.oldestAt)), maxBacklogAge)
}

// maxBacklogAge bounds GetBacklogAge after a step of the wall clock, and in a backlog that is not dated.
const maxBacklogAge = time.Second
