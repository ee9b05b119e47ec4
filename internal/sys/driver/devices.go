package driver

import (
	"cmp"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
)

const (
	// firstDeviceToken plus a descriptor is the epoll token of a watched device.
	firstDeviceToken uint64 = 1 << 62
	maxFramesPerPoll        = 64
)

// DeviceReader receives the input of a watched device, on the loop.
type DeviceReader struct {
	// HandleFrame gets a frame that is valid only during the call. It reached the device after sentAfter,
	// which is long ago if the process has been paused.
	HandleFrame func(now, sentAfter fabric.Instant, frame []byte)
	// HandleError reports a failed read, after which the device is no longer watched.
	HandleError func(err error)

	// backlogSince is sentAfter of the frames that the last read has left, or zero.
	backlogSince fabric.Instant
}

// WatchDevice reads frames from a non-blocking descriptor, which the caller keeps open until
// UnwatchDevice or shutdown. Both methods may be called only from the loop.
func (driver *Driver) WatchDevice(descriptor int, reader DeviceReader) error {
	if err := driver.controlPoller(unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN, firstDeviceToken+uint64(descriptor)); err != nil {
		return err
	}
	if driver.devices == nil {
		driver.devices = map[int]*DeviceReader{}
	}
	driver.devices[descriptor] = &reader
	return nil
}

// UnwatchDevice ignores a descriptor that is not watched.
func (driver *Driver) UnwatchDevice(descriptor int) {
	if _, isWatched := driver.devices[descriptor]; isWatched {
		delete(driver.devices, descriptor)
		_ = driver.controlPoller(unix.EPOLL_CTL_DEL, descriptor, 0, 0) // It is registered and open.
	}
}

func (driver *Driver) readDevice(descriptor int) {
	reader, isWatched := driver.devices[descriptor]
	if !isWatched {
		return
	}
	buffer, sentAfter := driver.receiver.getSlot(0), cmp.Or(reader.backlogSince, driver.loop.completePollAt)
	reader.backlogSince = 0
	for range maxFramesPerPoll {
		count, errno := readFrame(descriptor, buffer)
		if errno != 0 {
			if errno != unix.EAGAIN {
				driver.UnwatchDevice(descriptor)
				reader.HandleError(errno)
			}
			return
		}
		reader.HandleFrame(Now(), sentAfter, buffer[:count])
	}
	driver.loop.hasPendingWork, reader.backlogSince = true, sentAfter
}
