package agenttest

import (
	"errors"
	"sync"
	"sync/atomic"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent"
	"bilvane.example/evpn/internal/link/mtu"
	"bilvane.example/evpn/internal/sys/driver"
	"bilvane.example/evpn/internal/sys/tap"
)

var errNoDevice = errors.New("no such device")

// Devices implements agent.Devices. The zero value has no device.
type Devices struct {
	mutex        sync.Mutex
	byName       map[string]*Device
	createdCount int
}

// Device implements agent.Device.
type Device struct {
	devices  *Devices
	name     string
	identity tap.Identity
	// receiveFrame gets each frame for the guest, on the loop.
	receiveFrame func(frame []byte)
	// reader is nil while the device is not watched. Close clears it outside the loop.
	reader atomic.Pointer[driver.DeviceReader]
	// isOpen and isReleased need the mutex of devices.
	isOpen, isReleased bool
}

// CreateDevice replaces any device with name.
func (devices *Devices) CreateDevice(name string, receiveFrame func(frame []byte)) *Device {
	devices.mutex.Lock()
	defer devices.mutex.Unlock()
	if devices.createdCount++; devices.byName == nil {
		devices.byName = map[string]*Device{}
	}
	devices.byName[name] = &Device{devices: devices, name: name, identity: tap.Identity{Index: devices.createdCount}, receiveFrame: receiveFrame}
	return devices.byName[name]
}

// Inspect implements agent.Devices.
func (devices *Devices) Inspect(location tap.Location) (tap.Description, error) {
	devices.mutex.Lock()
	defer devices.mutex.Unlock()
	if device := devices.byName[location.Name]; device != nil {
		return tap.Description{Identity: device.identity, MTU: mtu.DefaultGuestMTU, IsReleased: device.isReleased}, nil
	}
	return tap.Description{}, errNoDevice
}

// RecoverIdentity implements agent.Devices.
func (devices *Devices) RecoverIdentity(location tap.Location, _ fabric.MAC) (tap.Identity, error) {
	description, err := devices.Inspect(location)
	return description.Identity, err
}

// Open implements agent.Devices.
func (devices *Devices) Open(location tap.Location, expected tap.Identity) (agent.Device, error) {
	devices.mutex.Lock()
	defer devices.mutex.Unlock()
	switch device := devices.byName[location.Name]; {
	case device == nil:
		return nil, errNoDevice
	case device.identity != expected:
		return nil, tap.ErrOtherDevice
	case device.isOpen:
		return nil, errors.New("the device is busy")
	default:
		device.isOpen, device.isReleased = true, false
		return device, nil
	}
}

// Reopen implements agent.Devices.
func (devices *Devices) Reopen(location tap.Location, expected tap.Identity) (agent.Device, error) {
	return devices.Open(location, expected)
}

// RemoveOrphan implements agent.Devices.
func (*Devices) RemoveOrphan(tap.Location, tap.Identity) {}

// IsWatched runs on the loop. It reports whether SendFrame reaches an agent.
func (device *Device) IsWatched() bool { return device.reader.Load() != nil }

// SendFrame runs on the loop. It passes a frame of the guest to the agent that watches the device, if any.
func (device *Device) SendFrame(now fabric.Instant, frame []byte) {
	if reader := device.reader.Load(); reader != nil {
		reader.HandleFrame(now, now, frame)
	}
}

// Delete runs on the loop.
func (device *Device) Delete() {
	device.devices.mutex.Lock()
	if device.devices.byName[device.name] == device {
		delete(device.devices.byName, device.name)
	}
	device.devices.mutex.Unlock()
	if reader := device.reader.Swap(nil); reader != nil {
		reader.HandleError(errNoDevice)
	}
}

// WriteFrame implements agent.Device.
func (device *Device) WriteFrame(frame []byte) error {
	device.receiveFrame(frame)
	return nil
}

// Watch implements agent.Device.
func (device *Device) Watch(reader driver.DeviceReader) error {
	device.reader.Store(&reader)
	return nil
}

// Unwatch implements agent.Device.
func (device *Device) Unwatch() { device.reader.Store(nil) }

// Verify implements agent.Device.
func (device *Device) Verify() error {
	device.devices.mutex.Lock()
	defer device.devices.mutex.Unlock()
	if device.devices.byName[device.name] != device {
		return errNoDevice
	}
	return nil
}

// Close implements agent.Device.
func (device *Device) Close() {
	device.devices.mutex.Lock()
	defer device.devices.mutex.Unlock()
	device.isOpen = false
	device.reader.Store(nil)
}

// Release implements agent.Device.
func (device *Device) Release(bool) {
	device.devices.mutex.Lock()
	device.isReleased = true
	device.devices.mutex.Unlock()
	device.Close()
}

// Revert implements agent.Device.
func (device *Device) Revert() { device.Close() }

// HandOver implements agent.Device.
func (device *Device) HandOver() { device.Close() }
