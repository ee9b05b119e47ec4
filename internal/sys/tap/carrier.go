package tap

import (
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// readLinkState reports whether the interface with index, in the thread's network namespace, is down or has no carrier.
// The flags of SIOCGIFFLAGS would not do: they lack IFF_LOWER_UP, and IFF_RUNNING follows it only after up to a second.
func readLinkState(index int) (isDown, isDisabled bool, err error) {
	link, err := netlink.LinkByIndex(index)
	return err == nil && link.Attrs().RawFlags&unix.IFF_LOWER_UP == 0, err == nil && link.Attrs().RawFlags&unix.IFF_UP == 0, err
}
