package tap

import (
	"fmt"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/sys/inherit"
)

func (device *Device) getInheritedName() string {
	return fmt.Sprint("tap ", device.Identity, " ", device.location.IsInterface)
}

// Offer precedes Close. During a planned restart it keeps the carrier up, and the guest's frames queued, for the next program's Open.
func (device *Device) Offer() {
	device.hasSuccessor = inherit.OfferDescriptor(device.getInheritedName(), device.Descriptor)
}

// takeInherited runs in the device's namespace. It checks nothing, because the previous program had the device in use, and Verify follows as before.
func (device *Device) takeInherited() (isTaken bool) {
	descriptor, isInherited := inherit.TakeDescriptor(device.getInheritedName())
	if !isInherited {
		return false
	}
	if device.location.IsInterface && device.resumeRedirection() != nil {
		_ = unix.Close(descriptor) // Linux releases the descriptor in every case.
		return false
	}
	device.Descriptor = descriptor
	return true
}

func (device *Device) resumeRedirection() error {
	name := getOwnName(device.Identity.Index)
	own, err := inspectDevice(Location{Name: name, IsInterface: true})
	if err != nil {
		return err
	}
	sockets, err := acquireSockets(device.Identity.NamespaceInode)
	if err == nil {
		device.name = name
		device.redirection = &redirection{namespaceSockets: sockets, guestIndex: device.Identity.Index, ownIndex: own.Identity.Index, wasRedirected: true, wasUp: true}
	}
	return err
}
