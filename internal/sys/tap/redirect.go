package tap

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Only one process can have a TAP device open. So a hypervisor's device is reached through a second one, and tc
// redirects the input of each to the other. The kernel then undoes the guest's offloads, and the host's own
// network stack gets none of the guest's frames (journal/tap-devices.md). The second device is persistent, because
// the kernel takes about 50 ms to delete one, and a process that exits would delete its devices one by one.

const (
	// netlinkTimeout bounds each request of a netlink.Handle, which has no timeout by default.
	netlinkTimeout = 10 * time.Second
	// addressGenerationNone is IN6_ADDR_GEN_MODE_NONE.
	addressGenerationNone = 1
	// ownNamePrefix and the index of the hypervisor's interface name the second device.
	ownNamePrefix = "evpn"
)

// redirection is the state of a Device with Location.IsInterface.
type redirection struct {
	// The sockets are bound to the network namespace of guestIndex, the hypervisor's interface, and of ownIndex, the second device.
	*namespaceSockets
	guestIndex, ownIndex int
	// wasRedirected and wasUp describe the interface before Open.
	wasRedirected, wasUp bool
	// formerGroup is its device group then, or the default if that was redirectedGroup.
	formerGroup int
	// isMarked and dropsFragments mean that this process has tried to add that program.
	isMarked, dropsFragments bool
	redirector               redirectorState
}

func getOwnName(guestIndex int) string { return fmt.Sprint(ownNamePrefix, guestIndex) }

// openRedirection runs in the network namespace of the interface with identity, and changes nothing.
func openRedirection(identity Identity) (*redirection, error) {
	sockets, err := acquireSockets(identity.NamespaceInode)
	if err != nil {
		return nil, err
	}
	opened := &redirection{namespaceSockets: sockets, guestIndex: identity.Index}
	err = opened.readFormerState()
	if err != nil {
		opened.release()
		return nil, err
	}
	return opened, nil
}

// release leaves the next user of the interface no earlier verification.
func (redirection *redirection) release() {
	redirection.monitor.invalidateInterface(redirection.guestIndex)
	redirection.namespaceSockets.release()
}

func (redirection *redirection) readFormerState() error {
	guest, err := redirection.handle.LinkByIndex(redirection.guestIndex)
	if err != nil {
		return err
	}
	filters, _, err := listFilters(redirection.handle, redirection.guestIndex)
	group := guest.Attrs().Group
	if group != redirectedGroup {
		redirection.formerGroup = int(group)
	}
	redirection.wasRedirected, redirection.wasUp = len(filters) > 0 || group == redirectedGroup, guest.Attrs().Flags&net.FlagUp != 0
	return err
}

// removeFormerRedirection undoes Release for a TAP device that was a hypervisor's interface, and is now a guest itself.
func removeFormerRedirection(identity Identity) error {
	// It needs no netfilter socket, whose closing would take milliseconds for each guest's namespace.
	handle, err := openHandle()
	if err != nil {
		return err
	}
	defer handle.Close()
	former := &redirection{namespaceSockets: &namespaceSockets{handle: handle}, guestIndex: identity.Index}
	if err := former.readFormerState(); err != nil || !former.wasRedirected {
		return err
	}
	former.remove()
	_ = removeAllPrograms(identity.Index) // It fails on a kernel without tcx.
	return former.handle.LinkSetUp(newLink(identity.Index))
}

func (device *Device) openInterface() error {
	opened, err := openRedirection(device.Identity)
	if err != nil {
		return err
	}
	defer func() {
		if device.redirection == nil {
			opened.release()
		}
	}()
	handle := opened.handle
	guest, err := handle.LinkByIndex(device.Identity.Index)
	if err != nil {
		return err
	}
	if err := checkGuestLink(guest); err != nil {
		return err
	}
	// The name makes a second use of the interface fail, also in another process.
	device.name = getOwnName(device.Identity.Index)
	if err := device.openDescriptor(); errors.Is(err, unix.EBUSY) {
		return errors.New("another VM is attached to it")
	} else if err != nil {
		return fmt.Errorf("create TAP device %s: %w", device.name, err)
	}
	device.redirection = opened
	if err = device.connectLinks(guest); err != nil {
		device.restoreInterface()
	}
	return err
}

// checkGuestLink refuses an interface that the host uses itself. The redirection would take all of its input.
func checkGuestLink(guest netlink.Link) error {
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
	address, err := findRoutableAddress(guest.Attrs().Index)
	if address.IsValid() {
		return fmt.Errorf("it has the address %v, expected the host's end of the guest's link, without one", address)
	}
	return err
}

func (device *Device) connectLinks(guest netlink.Link) error {
	handle := device.redirection.handle
	own, err := handle.LinkByName(device.name)
	if err != nil {
		return err
	}
	device.redirection.ownIndex = own.Attrs().Index
	var mtuErr error
	if own.Attrs().Flags&net.FlagUp == 0 {
		// This keeps the host's IPv6 silent on the device. It fails only on a host without IPv6.
		_ = handle.LinkSetIP6AddrGenMode(own, addressGenerationNone)
		// With IPv6, the kernel walks every route of the namespace at each change of the carrier, so that the exit and the
		// start of a process are quadratic in its ports. That is the only cost if /proc/sys is read-only.
		_ = os.WriteFile("/proc/sys/net/ipv6/conf/"+device.name+"/disable_ipv6", []byte("1"), 0)
	}
	if own.Attrs().MTU != guest.Attrs().MTU {
		mtuErr = handle.LinkSetMTU(own, guest.Attrs().MTU)
	}
	// Any user could open a persistent device that has no owner.
	if err := errors.Join(unix.IoctlSetInt(device.Descriptor, unix.TUNSETOWNER, os.Geteuid()), unix.IoctlSetInt(device.Descriptor, unix.TUNSETPERSIST, 1),
		mtuErr); err != nil {
		return fmt.Errorf("set up %s: %w", device.name, err)
	}
	device.markFrames()
	if err := device.repairLinks(guest, own); err != nil || guest.Attrs().Flags&net.FlagUp != 0 {
		return err
	}
	return handle.LinkSetUp(guest)
}

// prepareLastClose makes the kernel delete the second device of an interface with its last descriptor.
func (device *Device) prepareLastClose() {
	if device.redirection != nil {
		// No further check may follow. Verify has reported an error that matters.
		_ = device.redirection.firewall.repairRules()
		// It fails if the device is gone.
		_ = unix.IoctlSetInt(device.Descriptor, unix.TUNSETPERSIST, 0)
	}
}

// repairRedirection adds what is missing of the redirection. It returns an error if either interface has been deleted.
func (device *Device) repairRedirection() (err error) {
	redirection := device.redirection
	handle, monitor := redirection.handle, redirection.monitor
	if !monitor.beginVerification(redirection.guestIndex, redirection.ownIndex) {
		// Only an interface with a macvlan depends on the rules, and that is always due.
		_ = redirection.firewall.repairRulesIfDue()
		return nil
	}
	defer func() {
		if err != nil {
			monitor.invalidateInterface(redirection.guestIndex)
		}
	}()
	guest, err := handle.LinkByIndex(redirection.guestIndex)
	if errors.As(err, &netlink.LinkNotFoundError{}) {
		return errors.New("the interface has been deleted")
	} else if err != nil {
		return err
	}
	own, err := handle.LinkByIndex(redirection.ownIndex)
	if err != nil {
		return fmt.Errorf("find %s: %w", getOwnName(redirection.guestIndex), err)
	}
	return device.repairLinks(guest, own)
}

func (device *Device) repairLinks(guest, own netlink.Link) error {
	redirection := device.redirection
	handle, firewallErr := redirection.handle, redirection.firewall.repairRulesIfDue()
	if err := errors.Join(redirection.redirectInput(own, redirection.guestIndex, firewallErr, func() {}), device.redirectGuest(guest, firewallErr)); err != nil {
		return err
	}
	if own.Attrs().Flags&net.FlagUp == 0 {
		if err := handle.LinkSetUp(own); err != nil {
			return fmt.Errorf("set up %s: %w", own.Attrs().Name, err)
		}
	}
	return nil
}

func joinRedirectedGroup(handle *netlink.Handle, member netlink.Link) error {
	if member.Attrs().Group == redirectedGroup {
		return nil
	}
	if err := handle.LinkSetGroup(member, redirectedGroup); err != nil {
		return fmt.Errorf("set the group of %s: %w", member.Attrs().Name, err)
	}
	return nil
}

// redirectInput needs netfilter, whose repair has returned firewallErr, only behind another program's tc filter.
func (redirection *redirection) redirectInput(from netlink.Link, toIndex int, firewallErr error, prepareMacvlan func()) error {
	handle, attributes := redirection.handle, from.Attrs()
	if err := joinRedirectedGroup(handle, from); err != nil {
		return err
	}
	hasOtherFilter, err := redirectByFilter(handle, attributes.Index, toIndex)
	if err != nil {
		return fmt.Errorf("redirect frames with tc, which needs sch_ingress, cls_u32 and act_mirred: %w", err)
	}
	if !hasOtherFilter {
		return nil
	}
	// The notifications of the macvlan have another index.
	redirection.monitor.invalidateInterface(attributes.Index)
	if err = firewallErr; err == nil {
		prepareMacvlan()
		err = redirectByMacvlan(handle, attributes.Index, toIndex)
	}
	if err != nil {
		return fmt.Errorf("redirect frames behind the other tc filter of %s, which needs nf_tables and macvlan: %w", attributes.Name, err)
	}
	return nil
}

// setGuestDown, like remove, fails only if the interface is gone.
func (redirection *redirection) setGuestDown() {
	_ = redirection.handle.LinkSetDown(newLink(redirection.guestIndex))
}

// remove deletes the filter, the macvlan and the group of the interface.
func (redirection *redirection) remove() {
	_ = redirection.handle.FilterDel(newFilter(redirection.guestIndex, filterPriority))
	removeMacvlan(redirection.handle, redirection.guestIndex)
	_ = redirection.handle.LinkSetGroup(newLink(redirection.guestIndex), redirection.formerGroup)
}

func newLink(index int) netlink.Link {
	return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: index}}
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
