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

// resume runs in the device's namespace. It takes the descriptor of a planned restart, or else attaches to the second
// device that the previous process has left. If it fails, it holds nothing.
func (device *Device) resume() (isResumed bool) {
	if device.location.IsInterface && device.resumeRedirection() != nil {
		return false
	}
	if device.Descriptor, isResumed = inherit.TakeDescriptor(device.getInheritedName()); isResumed || device.redirection == nil {
		return isResumed
	}
	var err error
	if device.Descriptor, err = attachDescriptor(device.name); err == nil {
		err = device.enableOffloads()
	}
	if err != nil {
		device.redirection.release()
		device.redirection = nil
	}
	return err == nil
}

func (device *Device) resumeRedirection() error {
	name := getOwnName(device.Identity.Index)
	own, err := findIdentity(Location{Name: name, IsInterface: true})
	if err != nil {
		return err
	}
	sockets, err := acquireSockets(device.Identity.NamespaceInode)
	if err == nil {
		device.name = name
		device.redirection = &redirection{namespaceSockets: sockets, guestIndex: device.Identity.Index, ownIndex: own.Index, wasRedirected: true, wasUp: true}
	}
	return err
}
