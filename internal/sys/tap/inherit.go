package tap

import (
	"fmt"

	"bilvane.example/evpn/internal/sys/inherit"
)

func (device *Device) getInheritedName() string {
	return fmt.Sprint("tap ", device.Identity, " ", device.location.IsInterface)
}

// Offer precedes Close. During a planned restart it keeps the carrier up, and the guest's frames queued, for the next program's Reopen.
func (device *Device) Offer() {
	device.hasSuccessor = inherit.OfferDescriptor(device.getInheritedName(), device.Descriptor)
}

// resume runs in the device's namespace. It takes the descriptor of a planned restart, or else attaches to the device
// that the previous process has left. If it fails, it holds nothing.
func (device *Device) resume() (isResumed bool) {
	// An interface must have its second device, and a TAP device must not have become another process's interface.
	own, err := findIdentity(Location{Name: getOwnName(device.Identity.Index)})
	if hasOwn := err == nil; hasOwn != device.location.IsInterface || hasOwn && device.resumeRedirection(own.Index) != nil {
		return false
	}
	if device.Descriptor, isResumed = inherit.TakeDescriptor(device.getInheritedName()); isResumed {
		return true
	}
	if device.Descriptor, err = attachDescriptor(device.name); err == nil {
		err = device.enableOffloads()
	}
	// A TAP device was attached by name, which may have changed its device since the first check.
	if err == nil && device.redirection == nil {
		if err = device.checkIdentity(); err != nil {
			device.Close()
		}
	}
	if err != nil && device.redirection != nil {
		device.redirection.release()
		device.redirection = nil
	}
	return err == nil
}

func (device *Device) resumeRedirection(ownIndex int) error {
	sockets, err := acquireSockets(device.Identity.NamespaceInode)
	if err == nil {
		device.name = getOwnName(device.Identity.Index)
		device.redirection = &redirection{namespaceSockets: sockets, guestIndex: device.Identity.Index, ownIndex: ownIndex, wasRedirected: true, wasUp: true}
	}
	return err
}
