package tap

import (
	"errors"
	"net"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A tc filter that accepts a frame ends its classification, as libvirt's policer does for each one within its rate. Such a frame
// misses the redirection. So an interface with another program's filter gets a macvlan, which takes each frame after tc and has
// a redirection of its own. The kernel deletes it with the interface. It also passes multicast to the host, which hostFirewall drops.

func getMacvlanName(lowerIndex int) string { return getOwnName(lowerIndex) + "m" }

// redirectByMacvlan makes the interface with toIndex send each frame that tc accepts on the one with fromIndex.
func redirectByMacvlan(handle *netlink.Handle, fromIndex, toIndex int) error {
	name := getMacvlanName(fromIndex)
	macvlan, err := handle.LinkByName(name)
	if errors.As(err, &netlink.LinkNotFoundError{}) {
		attributes := netlink.NewLinkAttrs()
		attributes.Name, attributes.ParentIndex, attributes.Group = name, fromIndex, redirectedGroup
		macvlan = &netlink.Macvlan{LinkAttrs: attributes, Mode: netlink.MACVLAN_MODE_PASSTHRU}
		err = handle.LinkAdd(macvlan)
	}
	if err != nil {
		return err
	}
	if _, err := redirectByFilter(handle, macvlan.Attrs().Index, toIndex); err != nil {
		return err
	}
	if macvlan.Attrs().Flags&net.FlagUp != 0 && macvlan.Attrs().RawFlags&unix.IFF_ALLMULTI != 0 {
		return nil
	}
	// This keeps the host's IPv6 silent on the device. It fails only on a host without IPv6.
	_ = handle.LinkSetIP6AddrGenMode(macvlan, addressGenerationNone)
	return errors.Join(handle.LinkSetAllmulticastOn(macvlan), handle.LinkSetUp(macvlan))
}

// removeMacvlan does nothing if the interface with lowerIndex has none.
func removeMacvlan(handle *netlink.Handle, lowerIndex int) {
	if macvlan, err := handle.LinkByName(getMacvlanName(lowerIndex)); err == nil {
		_ = handle.LinkDel(macvlan)
	}
}
