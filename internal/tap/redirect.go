package tap

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Only one process can have a TAP device open. So a hypervisor's device is reached through a second one, and tc
// redirects the input of each to the other. The kernel then undoes the guest's offloads, and the host's own
// network stack gets none of the guest's frames (journal/tap-devices.md). The second device is persistent, because
// the kernel takes about 50 ms to delete one, and a process that exits would delete its devices one by one.

const (
	// filterPriority is after the ones that libvirt uses to police a guest's traffic.
	filterPriority = 0x4556
	// addressGenerationNone is IN6_ADDR_GEN_MODE_NONE.
	addressGenerationNone = 1
	// ownNamePrefix and the index of the hypervisor's interface name the second device.
	ownNamePrefix = "evpn"
)

// redirection is the state of a Device with Location.IsInterface.
type redirection struct {
	// handle is bound to the network namespace of guestIndex, the hypervisor's interface, and of ownIndex, the second device.
	handle               *netlink.Handle
	guestIndex, ownIndex int
	// wasRedirected means that the interface had a filter before Open.
	wasRedirected bool
}

func getOwnName(guestIndex int) string { return fmt.Sprint(ownNamePrefix, guestIndex) }

func (device *Device) openInterface() (err error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			handle.Close()
		}
	}()
	guest, err := handle.LinkByIndex(device.Identity.Index)
	if err != nil {
		return err
	}
	if err := checkGuestLink(handle, guest); err != nil {
		return err
	}
	filters, err := listFilters(handle, device.Identity.Index)
	if err != nil {
		return err
	}
	// The name makes a second use of the interface fail, also in another process.
	device.name = getOwnName(device.Identity.Index)
	if err := device.openDescriptor(); errors.Is(err, unix.EBUSY) {
		return errors.New("another VM is attached to it")
	} else if err != nil {
		return fmt.Errorf("create TAP device %s: %w", device.name, err)
	}
	device.redirection = &redirection{handle: handle, guestIndex: device.Identity.Index, wasRedirected: len(filters) > 0}
	if err = device.connectLinks(guest); err != nil {
		device.Release(!device.redirection.wasRedirected)
	}
	return err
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

func (device *Device) connectLinks(guest netlink.Link) error {
	handle := device.redirection.handle
	own, err := handle.LinkByName(device.name)
	if err != nil {
		return err
	}
	device.redirection.ownIndex = own.Attrs().Index
	// This keeps the host's IPv6 silent on the device. It fails only on a host without IPv6.
	_ = handle.LinkSetIP6AddrGenMode(own, addressGenerationNone)
	// Any user could open a persistent device that has no owner.
	if err := errors.Join(unix.IoctlSetInt(device.Descriptor, unix.TUNSETOWNER, os.Geteuid()), unix.IoctlSetInt(device.Descriptor, unix.TUNSETPERSIST, 1),
		handle.LinkSetMTU(own, guest.Attrs().MTU)); err != nil {
		return fmt.Errorf("set up %s: %w", device.name, err)
	}
	if err := device.redirection.repair(); err != nil {
		return err
	}
	return handle.LinkSetUp(guest)
}

// clearPersistence makes the kernel delete the second device of an interface with its last descriptor.
func (device *Device) clearPersistence() {
	if device.redirection != nil {
		// It fails if the device is gone.
		_ = unix.IoctlSetInt(device.Descriptor, unix.TUNSETPERSIST, 0)
	}
}

// repair adds what is missing of the redirection. It returns an error if either interface has been deleted.
func (redirection *redirection) repair() error {
	handle := redirection.handle
	err := errors.Join(redirectInput(handle, redirection.ownIndex, redirection.guestIndex), redirectInput(handle, redirection.guestIndex, redirection.ownIndex))
	if _, guestErr := handle.LinkByIndex(redirection.guestIndex); errors.As(guestErr, &netlink.LinkNotFoundError{}) {
		return errors.New("the interface has been deleted")
	}
	if err != nil {
		return fmt.Errorf("redirect frames with tc, which needs sch_ingress, cls_u32 and act_mirred: %w", err)
	}
	own, err := handle.LinkByIndex(redirection.ownIndex)
	if err == nil && own.Attrs().Flags&net.FlagUp == 0 {
		err = handle.LinkSetUp(own)
	}
	if err != nil {
		return fmt.Errorf("set up %s: %w", getOwnName(redirection.guestIndex), err)
	}
	return nil
}

func newFilter(index int) *netlink.U32 {
	return &netlink.U32{FilterAttrs: netlink.FilterAttrs{LinkIndex: index, Parent: netlink.HANDLE_MIN_INGRESS, Priority: filterPriority, Protocol: unix.ETH_P_ALL}}
}

// listFilters returns the filters that any rack process has added to the interface with index.
func listFilters(handle *netlink.Handle, index int) (own []*netlink.U32, err error) {
	filters, err := handle.FilterList(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: index}}, netlink.HANDLE_MIN_INGRESS)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, err
	}
	for _, filter := range filters {
		if u32, isU32 := filter.(*netlink.U32); isU32 && u32.Priority == filterPriority {
			own = append(own, u32)
		}
	}
	return own, nil
}

// redirectInput adds its filter before it deletes an earlier one, so that no frame reaches the host in between.
func redirectInput(handle *netlink.Handle, fromIndex, toIndex int) error {
	previous, err := listFilters(handle, fromIndex)
	if err != nil || len(previous) == 1 && slices.ContainsFunc(previous[0].Actions, func(action netlink.Action) bool {
		mirred, isMirred := action.(*netlink.MirredAction)
		return isMirred && mirred.Ifindex == toIndex
	}) {
		return err
	}
	ingress := &netlink.Ingress{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: fromIndex, Parent: netlink.HANDLE_INGRESS}}
	if err := handle.QdiscAdd(ingress); err != nil && !errors.Is(err, unix.EEXIST) {
		return err
	}
	filter := newFilter(fromIndex)
	filter.Actions = []netlink.Action{netlink.NewMirredAction(toIndex)}
	if err := handle.FilterAdd(filter); err != nil {
		return err
	}
	for _, outdated := range previous {
		filter = newFilter(fromIndex)
		filter.Handle = outdated.Handle
		err = errors.Join(err, handle.FilterDel(filter))
	}
	return err
}

// removeFilters returns the interface to the host.
func (redirection *redirection) removeFilters() {
	// It fails if the interface is gone.
	_ = redirection.handle.FilterDel(newFilter(redirection.guestIndex))
}

// RemoveOrphan deletes the second device that an earlier process has left for the interface with identity, if that
// is still in the network namespace of location and no process has it open.
func RemoveOrphan(location Location, identity Identity) {
	if !location.IsInterface {
		return
	}
	// Each error means that there is nothing to delete.
	descriptor, err := openInNamespace(location.NamespacePath, func() (int, error) {
		if current, err := readIdentity(identity.Index); err != nil || current != identity {
			return 0, ErrOtherDevice
		}
		return attachDescriptor(getOwnName(identity.Index))
	})
	if err == nil {
		_ = unix.IoctlSetInt(descriptor, unix.TUNSETPERSIST, 0)
		_ = unix.Close(descriptor)
	}
}
