package driver

import (
	"cmp"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

const (
	// firstDeviceToken plus a descriptor is the epoll token of a watched device.
	firstDeviceToken uint64 = 1 << 62
	// The backlogged devices of one tenant segment share maxReadsPerPoll, and each read may stand for framesPerRead frames.
	maxReadsPerPoll, framesPerRead = 256, 2
)

// DeviceReader receives the input of a watched device, on the loop.
type DeviceReader struct {
	// VNI is the tenant segment of the device.
	VNI fabric.VNI
	// HandleFrame gets a frame that is valid only during the call. It reached the device after sentAfter,
	// which is long ago if the process has been paused.
	HandleFrame func(now, sentAfter fabric.Instant, frame []byte)
	// ForwardSegment, unless it is nil, is offered each further segment of an offloaded frame first. It reports whether it has taken it.
	ForwardSegment func(now fabric.Instant, frame []byte) bool
	// HandleError reports a failed read, after which the device is no longer watched.
	HandleError func(err error)

	// backlogSince is sentAfter of the frames that the last read has left, or zero.
	backlogSince fabric.Instant
	// excessCount is the number of frames that offloaded reads have taken beyond the device's share. Its next polls repay them.
	excessCount int
}

// deviceTable holds the TAP devices, whose frames start with a virtio_net_hdr.
type deviceTable struct {
	readers map[int]*DeviceReader
	// backlogCounts has the number of readers with a backlogSince.
	backlogCounts map[fabric.VNI]int
	// frameCounts has the frames that the current poll has read.
	frameCounts map[fabric.VNI]int
	output      deviceOutput
}

func (table *deviceTable) setBacklog(reader *DeviceReader, since fabric.Instant) {
	switch {
	case reader.backlogSince == 0 && since != 0:
		table.backlogCounts[reader.VNI]++
	case reader.backlogSince != 0 && since == 0:
		if table.backlogCounts[reader.VNI]--; table.backlogCounts[reader.VNI] == 0 {
			delete(table.backlogCounts, reader.VNI)
		}
	}
	reader.backlogSince = since
}

// WatchDevice reads frames from a non-blocking descriptor, which the caller keeps open until
// UnwatchDevice or shutdown. Both methods may be called only from the loop.
func (driver *Driver) WatchDevice(descriptor int, reader DeviceReader) error {
	if err := driver.controlPoller(unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN, firstDeviceToken+uint64(descriptor)); err != nil {
		return err
	}
	table := &driver.devices
	if table.readers == nil {
		table.readers, table.backlogCounts, table.frameCounts = map[int]*DeviceReader{}, map[fabric.VNI]int{}, map[fabric.VNI]int{}
	}
	table.readers[descriptor] = &reader
	return nil
}

// UnwatchDevice ignores a descriptor that is not watched.
func (driver *Driver) UnwatchDevice(descriptor int) {
	driver.flushDeviceOutput()
	if reader := driver.devices.readers[descriptor]; reader != nil {
		driver.devices.setBacklog(reader, 0)
		delete(driver.devices.readers, descriptor)
		_ = driver.controlPoller(unix.EPOLL_CTL_DEL, descriptor, 0, 0) // It is registered and open.
	}
}

func (driver *Driver) readDevice(descriptor int) {
	table := &driver.devices
	reader := table.readers[descriptor]
	if reader == nil {
		return
	}
	buffer, sentAfter := driver.receiver.getSlot(0), cmp.Or(reader.backlogSince, driver.loop.completePollAt)
	backlogCount := max(1, table.backlogCounts[reader.VNI])
	readLimit := max(1, maxReadsPerPoll/backlogCount)
	frameLimit, frameCount := readLimit*framesPerRead, reader.excessCount
	// The devices' excesses could all fall into one poll. On average they keep their shares, so at least every other poll reads each device.
	if table.frameCounts[reader.VNI] >= 2*frameLimit*backlogCount {
		readLimit = 0
	}
	for readCount := 0; readCount < readLimit && frameCount < frameLimit; readCount++ {
		size, errno := transferFrame(unix.SYS_READ, descriptor, buffer)
		if errno != 0 {
			reader.excessCount = 0
			if table.setBacklog(reader, 0); errno != unix.EAGAIN {
				driver.UnwatchDevice(descriptor)
				reader.HandleError(errno)
			}
			return
		}
		now, isFurtherSegment := Now(), false
		count := packet.SplitOffloaded(buffer[:size], func(frame []byte) {
			if !isFurtherSegment || !reader.ForwardSegment(now, frame) {
				reader.HandleFrame(now, sentAfter, frame)
			}
			isFurtherSegment = reader.ForwardSegment != nil
		})
		table.frameCounts[reader.VNI] += count
		if frameCount += count; count == 0 {
			driver.counters.receiveErrors.Add(1)
		}
	}
	driver.loop.hasPendingWork, reader.excessCount = true, max(0, frameCount-frameLimit)
	table.setBacklog(reader, sentAfter)
}
