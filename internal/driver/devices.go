package driver

import (
	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/fabric"
)

const (
	// firstDeviceToken plus a descriptor is the epoll token of a watched device.
	firstDeviceToken uint64 = 1 << 62
	maxFramesPerPoll        = 64
)

// DeviceReader receives the input of a watched device, on the loop.
type DeviceReader struct {
	// HandleFrame gets a frame that is valid only during the call.
	HandleFrame func(now fabric.Instant, frame []byte)
	// HandleError reports a failed read, after which the device is no longer watched.
	HandleError func(err error)
}

// WatchDevice reads frames from a non-blocking descriptor, which the caller keeps open until
// UnwatchDevice or shutdown. Both methods may be called only from the loop.
func (driver *Driver) WatchDevice(descriptor int, reader DeviceReader) error {
	if err := driver.controlPoller(unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN, firstDeviceToken+uint64(descriptor)); err != nil {
		return err
	}
	if driver.devices == nil {
		driver.devices = map[int]DeviceReader{}
	}
	driver.devices[descriptor] = reader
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
	buffer := driver.receiver.getSlot(0)
	for range maxFramesPerPoll {
		count, err := unix.Read(descriptor, buffer)
		if err != nil {
			if err != unix.EAGAIN {
				driver.UnwatchDevice(descriptor)
				reader.HandleError(err)
			}
			return
		}
		reader.HandleFrame(Now(), buffer[:count])
	}
	driver.loop.hasPendingWork = true
}
