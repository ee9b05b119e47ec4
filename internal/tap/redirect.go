package tap

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Only one process can have a TAP device open. So a hypervisor's device is reached through a second one, and tc
// redirects the input of each to the other. The kernel then undoes the guest's offloads, and the host's own
// network stack gets none of the guest's frames (journal/tap-devices.md).

const (
	// filterPriority is after the ones that libvirt uses to police a guest's traffic.
	filterPriority = 0x4556
	// addressGenerationNone is IN6_ADDR_GEN_MODE_NONE.
	addressGenerationNone = 1
	// ownNamePrefix and the index of the hypervisor's interface name the second device.
	ownNamePrefix = "evpn"
)

// redirection is the state of a Device that OpenInterface has returned.
type redirection struct {
	// handle is bound to the network namespace of guestIndex, the hypervisor's interface.
	handle     *netlink.Handle
	guestIndex int
}

// OpenInterface returns a device that exchanges frames with the guest behind the interface name: a TAP device
// that another process has open or will open, or one end of a veth pair. namespacePath is as for Open.
func OpenInterface(name, namespacePath string) (*Device, error) {
	device, err := openInNamespace(namespacePath, func() (*Device, error) { return openInterface(name) })
	if err != nil {
		return nil, fmt.Errorf("open interface %q: %w", name, err)
	}
	return device, nil
}

func openInterface(name string) (_ *Device, err error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			handle.Close()
		}
	}()
	guest, err := handle.LinkByName(name)
	if err != nil {
		return nil, err
	}
	if err := checkGuestLink(handle, guest); err != nil {
		return nil, err
	}
	// The name makes a second use of the interface fail, also in another process.
	ownName := fmt.Sprint(ownNamePrefix, guest.Attrs().Index)
	device, err := attachDescriptor(ownName)
	if errors.Is(err, unix.EBUSY) {
		return nil, errors.New("another VM is attached to it")
	} else if err != nil {
		return nil, fmt.Errorf("create TAP device %s: %w", ownName, err)
	}
	if err = connectLinks(handle, guest, ownName); err != nil {
		device.Close()
		return nil, err
	}
	device.MAC, device.MTU, device.redirection = 0, guest.Attrs().MTU, &redirection{handle, guest.Attrs().Index}
	return device, nil
}

// checkGuestLink refuses an interface that the host uses itself. The redirection would take all of its input.
func checkGuestLink(handle *netlink.Handle, guest netlink.Link) error {
	tuntap, isTuntap := guest.(*netlink.Tuntap)
	index, hasPrefix := strings.CutPrefix(guest.Attrs().Name, ownNamePrefix)
	switch _, indexErr := strconv.Atoi(index); {
	case guest.Type() != "veth" && (!isTuntap || tuntap.Mode != netlink.TUNTAP_MODE_TAP):
		return fmt.Errorf("its type is %s, expected a TAP device or a veth", guest.Type())
	case hasPrefix && indexErr == nil:
		return errors.New("it has the name of a rack process's own device")
	case guest.Attrs().MasterIndex != 0:
		return errors.New("it is a member of a bridge or bond, expected an interface that only the guest uses")
	}
	addresses, err := handle.AddrList(guest, netlink.FAMILY_ALL)
	// A concurrent change of any interface interrupts the list.
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return err
	}
	for _, address := range addresses {
		if !address.IP.IsLinkLocalUnicast() {
			return fmt.Errorf("it has the address %v, expected the host's end of the guest's link, without one", address.IP)
		}
	}
	return nil
}

func connectLinks(handle *netlink.Handle, guest netlink.Link, ownName string) error {
	own, err := handle.LinkByName(ownName)
	if err != nil {
		return err
	}
	// This keeps the host's IPv6 silent on the device. It fails only on a host without IPv6.
	_ = handle.LinkSetIP6AddrGenMode(own, addressGenerationNone)
	if err := errors.Join(handle.LinkSetMTU(own, guest.Attrs().MTU), handle.LinkSetUp(own)); err != nil {
		return fmt.Errorf("set up %s: %w", ownName, err)
	}
	guestIndex, ownIndex := guest.Attrs().Index, own.Attrs().Index
	if err := errors.Join(redirectInput(handle, ownIndex, guestIndex), redirectInput(handle, guestIndex, ownIndex)); err != nil {
		return fmt.Errorf("redirect frames with tc, which needs sch_ingress, cls_u32 and act_mirred: %w", err)
	}
	return handle.LinkSetUp(guest)
}

func newFilter(index int) *netlink.U32 {
	return &netlink.U32{FilterAttrs: netlink.FilterAttrs{LinkIndex: index, Parent: netlink.HANDLE_MIN_INGRESS, Priority: filterPriority, Protocol: unix.ETH_P_ALL}}
}

func redirectInput(handle *netlink.Handle, fromIndex, toIndex int) error {
	ingress := &netlink.Ingress{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: fromIndex, Parent: netlink.HANDLE_INGRESS}}
	if err := handle.QdiscAdd(ingress); err != nil && !errors.Is(err, unix.EEXIST) {
		return err
	}
	filter := newFilter(fromIndex)
	// It exists only if an earlier process has left it.
	_ = handle.FilterDel(filter)
	filter.Actions = []netlink.Action{netlink.NewMirredAction(toIndex)}
	return handle.FilterAdd(filter)
}

// CheckInterface returns an error once the interface of OpenInterface has been deleted. For a device
// of Open, a read reports that.
func (device *Device) CheckInterface() error {
	if device.redirection == nil {
		return nil
	}
	if _, err := device.redirection.handle.LinkByIndex(device.redirection.guestIndex); errors.As(err, &netlink.LinkNotFoundError{}) {
		return errors.New("the interface has been deleted")
	}
	return nil
}

// RemoveRedirection returns the interface of OpenInterface to the host. Close alone leaves it dropping the guest's frames.
func (device *Device) RemoveRedirection() {
	if device.redirection != nil {
		// It fails if the interface is gone.
		_ = device.redirection.handle.FilterDel(newFilter(device.redirection.guestIndex))
	}
}
