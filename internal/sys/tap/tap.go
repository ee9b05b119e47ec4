// Package tap opens Linux TAP devices.
package tap

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/codec/packet"
)

// Device is an open TAP device. Its interface has carrier until Close, Release, Revert or HandOver, which each end
// its use.
type Device struct {
	// Descriptor is non-blocking. Each read or write is a virtio_net_hdr and one frame, which may need segmentation.
	Descriptor int
	Identity   Identity
	location   Location
	// name is that of the device of Descriptor, which for Location.IsInterface is the second one.
	name string
	// namespaceReference is the last path that has named the network namespace.
	namespaceReference string
	// wasHandedOver means that Descriptor is from a HandOver.
	wasHandedOver bool
	// hasSuccessor means that another process or program has a copy of Descriptor.
	hasSuccessor bool
	// redirection is nil without Location.IsInterface.
	redirection *redirection
}

// Open attaches to the existing device at location. It changes nothing unless that has the Identity expected.
func Open(location Location, expected Identity) (*Device, error) {
	return openDevice(location, expected, (*Device).setUp)
}

// Reopen is Open for a device that an earlier process of this rack had in use. It leaves the device
// as that process had it, and Verify follows as before (journal/rack-handover.md).
func Reopen(location Location, expected Identity) (*Device, error) {
	return openDevice(location, expected, func(device *Device) error {
		if device.resume() {
			return nil
		}
		return device.setUp()
	})
}

// openDevice calls open in the device's namespace.
func openDevice(location Location, expected Identity, open func(*Device) error) (*Device, error) {
	device := &Device{Identity: expected, location: location, name: location.Name, namespaceReference: location.NamespacePath}
	_, err := openInNamespace(location.NamespacePath, func() (*Device, error) {
		if err := device.checkIdentity(); err != nil {
			return nil, err
		}
		return device, open(device)
	})
	if err != nil {
		return nil, fmt.Errorf("open %v: %w", location, err)
	}
	return device, nil
}

// checkIdentity runs in the device's namespace.
func (device *Device) checkIdentity() error {
	identity, err := findIdentity(device.location)
	if err == nil && identity != device.Identity {
		return ErrOtherDevice
	}
	return err
}

func (device *Device) setUp() error {
	if device.location.IsInterface {
		return device.openInterface()
	}
	return device.openTAP()
}

func (device *Device) openTAP() error {
	if _, err := findIdentity(Location{Name: getOwnName(device.Identity.Index)}); err == nil {
		return errors.New("another VM is attached to it as an interface")
	}
	if err := device.openDescriptor(); err != nil {
		return fmt.Errorf("%w; expected a single-queue TAP device that is not in use. Attach one that a hypervisor opens as 'interface'", err)
	}
	// The descriptor was attached by name, which may have changed its device since the first check.
	err := device.checkIdentity()
	if err == nil && !device.wasHandedOver {
		err = errors.Join(removeFormerRedirection(device.Identity), replaceAlias(device.Identity.Index, releasedAlias, ""))
	}
	if err != nil {
		device.Close()
	}
	return err
}

// releasedAlias shows the source of a migration that the destination has detached a TAP device, whose flags are its guest's.
const releasedAlias = "detached by evpn"

// replaceAlias runs in the network namespace. It keeps any other alias than previous.
func replaceAlias(index int, previous, next string) error {
	current, err := netlink.LinkByIndex(index)
	if err != nil || current.Attrs().Alias != previous {
		return err
	}
	return netlink.LinkSetAlias(current, next)
}

// offloads lets the kernel pass a guest's TCP output unsplit, and without checksums.
const offloads = unix.TUN_F_CSUM | unix.TUN_F_TSO4 | unix.TUN_F_TSO6 | unix.TUN_F_TSO_ECN

func (device *Device) openDescriptor() error {
	if err := device.takeDescriptor(); err != nil {
		return err
	}
	return device.enableOffloads()
}

// enableOffloads closes the descriptor if it fails.
func (device *Device) enableOffloads() error {
	// A persistent device keeps the header size of its previous user.
	err := errors.Join(unix.IoctlSetPointerInt(device.Descriptor, unix.TUNSETVNETHDRSZ, packet.OffloadHeaderSize), unix.IoctlSetInt(device.Descriptor, unix.TUNSETOFFLOAD, offloads))
	if err != nil {
		return errors.Join(fmt.Errorf("enable offloads: %w", err), unix.Close(device.Descriptor))
	}
	return nil
}

func (device *Device) takeDescriptor() (err error) {
	if device.Descriptor, err = receiveDescriptor(device.name); err == nil {
		device.wasHandedOver = true
		return nil
	}
	device.Descriptor, err = attachDescriptor(device.name)
	return err
}

// attachDescriptor opens the TAP device name. If that does not exist, it does so until the descriptor is closed.
func attachDescriptor(name string) (int, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

// Verify returns an error once the device or its network namespace has been deleted. It repairs a redirection that
// another program has removed, and returns an error if it cannot.
func (device *Device) Verify() error {
	if err := device.checkNamespace(); err != nil {
		return err
	}
	if device.redirection != nil {
		if device.markFrames(); device.repairRedirection() == nil {
			return nil
		}
		// The first attempt may have timed out while the process was paused, or raced another program's change.
		return device.repairRedirection()
	}
	return unix.IoctlIfreq(device.Descriptor, unix.TUNGETIFF, new(unix.Ifreq))
}

// Close leaves the device, and the redirection of an interface, in place for the next process's Open.
func (device *Device) Close() {
	if !device.hasSuccessor {
		// The device would keep its offloads for a next user that expects ordinary frames. It fails if the device is gone.
		_ = unix.IoctlSetInt(device.Descriptor, unix.TUNSETOFFLOAD, 0)
	}
	_ = unix.Close(device.Descriptor) // Linux releases the descriptor in every case.
	if device.redirection != nil {
		device.redirection.release()
	}
}

// Release is Close for good. An interface is set down, and drops the guest's frames also once it is up again.
// With shouldReturnToHost it stays up instead, and the host gets them.
func (device *Device) Release(shouldReturnToHost bool) {
	switch {
	case device.redirection == nil:
		// It fails if the device is gone.
		_ = device.changeInterface(func(index int) error { return replaceAlias(index, "", releasedAlias) })
	case shouldReturnToHost:
		device.returnToHost()
	default:
		device.redirection.setGuestDown()
	}
	device.prepareLastClose()
	device.Close()
}

// Revert undoes Open, for a request that has failed.
func (device *Device) Revert() {
	switch {
	case device.wasHandedOver:
		device.HandOver()
	case device.redirection != nil:
		device.restoreInterface()
	default:
		device.Close()
	}
}

// restoreInterface is Release that leaves an interface as it was before Open.
func (device *Device) restoreInterface() {
	if !device.redirection.wasUp {
		device.redirection.setGuestDown()
	}
	if !device.redirection.wasRedirected {
		device.returnToHost()
	}
	device.prepareLastClose()
	device.Close()
}
