package agent

import (
	"os"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/sys/driver"
	"bilvane.example/evpn/internal/sys/tap"
)

// Devices has the functions of package tap, which a simulation replaces.
type Devices interface {
	Inspect(location tap.Location) (tap.Description, error)
	RecoverIdentity(location tap.Location, mac fabric.MAC) (tap.Identity, error)
	Open(location tap.Location, expected tap.Identity) (Device, error)
	Reopen(location tap.Location, expected tap.Identity) (Device, error)
	RemoveOrphan(location tap.Location, identity tap.Identity)
}

// Device has the methods of tap.Device, and connects it to the loop.
type Device interface {
	rack.Port
	// Watch and Unwatch run on the loop, which passes the device's frames to reader in between.
	Watch(reader driver.DeviceReader) error
	Unwatch()
	Verify() error
	Close()
	Release(shouldReturnToHost bool)
	Revert()
	HandOver()
}

// missingPort is the port of a VM whose device cannot be opened. That VM fails before any frame is written.
type missingPort struct{}

func (missingPort) WriteFrame([]byte) error { return os.ErrClosed }

// TAPDevices implements Devices with the kernel's devices.
type TAPDevices struct{ Driver *driver.Driver }

// Inspect is tap.Inspect.
func (TAPDevices) Inspect(location tap.Location) (tap.Description, error) {
	return tap.Inspect(location)
}

// RecoverIdentity is tap.RecoverIdentity.
func (TAPDevices) RecoverIdentity(location tap.Location, mac fabric.MAC) (tap.Identity, error) {
	return tap.RecoverIdentity(location, mac)
}

// RemoveOrphan is tap.RemoveOrphan.
func (TAPDevices) RemoveOrphan(location tap.Location, identity tap.Identity) {
	tap.RemoveOrphan(location, identity)
}

// Open is tap.Open.
func (devices TAPDevices) Open(location tap.Location, expected tap.Identity) (Device, error) {
	return devices.openDevice(tap.Open, location, expected)
}

// Reopen is tap.Reopen.
func (devices TAPDevices) Reopen(location tap.Location, expected tap.Identity) (Device, error) {
	return devices.openDevice(tap.Reopen, location, expected)
}

func (devices TAPDevices) openDevice(open func(tap.Location, tap.Identity) (*tap.Device, error), location tap.Location, expected tap.Identity) (Device, error) {
	device, err := open(location, expected)
	if err != nil {
		return nil, err
	}
	opened := tapDevice{Device: device, driver: devices.Driver}
	if location.IsInterface {
		// Verify reports an interface that has disappeared meanwhile.
		description, _ := tap.Inspect(location)
		opened.maxMTU = description.MTU
	}
	return opened, nil
}

type tapDevice struct {
	*tap.Device
	driver *driver.Driver
	// maxMTU is that of the host's end of the guest's link. It is zero for a TAP device that the guest configures itself.
	maxMTU int
}

// GetMaxMTU implements rack.LimitedPort.
func (device tapDevice) GetMaxMTU() int { return device.maxMTU }

func (device tapDevice) Watch(reader driver.DeviceReader) error {
	return device.driver.WatchDevice(device.Descriptor, reader)
}

func (device tapDevice) Close() {
	device.Offer()
	device.Device.Close()
}

func (device tapDevice) Unwatch() { device.driver.UnwatchDevice(device.Descriptor) }

func (device tapDevice) WriteFrame(frame []byte) error {
	return device.driver.WriteDevice(device.Descriptor, frame)
}
