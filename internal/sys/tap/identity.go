package tap

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
)

const macLength = 6

// ErrOtherDevice means that a Location no longer names the device with the expected Identity.
var ErrOtherDevice = errors.New("the name now belongs to another device or network namespace")

// Location names a device. Both the name and the path can be reused for another one.
type Location struct {
	Name string
	// NamespacePath is empty for the process's own network namespace.
	NamespacePath string
	// IsInterface means that Name is the host's end of a guest's link: a TAP device that another process has open
	// or will open, or one end of a veth pair. Otherwise it is a TAP device whose interface is the guest.
	IsInterface bool
	// LeavesQdisc means that a later plug-in may add the ingress qdisc of a veth, and fails if there is one.
	LeavesQdisc bool
}

func (location Location) String() string {
	if location.IsInterface {
		return fmt.Sprintf("interface %q", location.Name)
	}
	return fmt.Sprintf("TAP device %q", location.Name)
}

// Identity distinguishes a device from each earlier and later one with its Location.
type Identity struct {
	BootID string `json:"boot_id"`
	// NamespaceInode is reused once its namespace is gone. NamespaceCookie is not, but is zero before Linux 5.14.
	NamespaceInode  uint64 `json:"netns_inode"`
	NamespaceCookie uint64 `json:"netns_cookie"`
	Index           int    `json:"index"`
}

// Description is what Inspect reads of a device.
type Description struct {
	Identity Identity
	// MAC is zero for Location.IsInterface, because that address is not the guest's.
	MAC fabric.MAC
	MTU int
	// IsDown means that the interface is down, or has no carrier. IsDisabled means the former.
	IsDown, IsDisabled bool
	// IsReleased means that the device is as Release leaves it.
	IsReleased bool
}

var readBootID = sync.OnceValues(func() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
})

// Inspect describes the device at location, and changes nothing.
func Inspect(location Location) (Description, error) {
	description, err := openInNamespace(location.NamespacePath, func() (Description, error) { return inspectDevice(location) })
	if err != nil {
		return description, fmt.Errorf("open %v: %w", location, err)
	}
	return description, nil
}

// inspectDevice runs in the namespace of location.
func inspectDevice(location Location) (description Description, err error) {
	if description.Identity, err = findIdentity(location); err != nil {
		return description, err
	}
	// The flags of SIOCGIFFLAGS would not do: they lack IFF_LOWER_UP, and IFF_RUNNING follows it only after up to a second.
	link, err := netlink.LinkByIndex(description.Identity.Index)
	if err != nil {
		return description, err
	}
	attributes := link.Attrs()
	description.MTU, description.IsDown, description.IsDisabled = attributes.MTU, attributes.RawFlags&unix.IFF_LOWER_UP == 0, attributes.RawFlags&unix.IFF_UP == 0
	description.IsReleased = location.IsInterface && description.IsDisabled || !location.IsInterface && attributes.Alias == releasedAlias
	if !location.IsInterface && len(attributes.HardwareAddr) == macLength {
		description.MAC = fabric.DecodeMAC(attributes.HardwareAddr)
	}
	return description, nil
}

// findIdentity runs in the namespace of location. Unlike a netlink request, it does not wait for the kernel's RTNL lock.
func findIdentity(location Location) (Identity, error) {
	request, err := unix.NewIfreq(location.Name)
	if err != nil {
		return Identity{}, err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return Identity{}, err
	}
	defer unix.Close(socket)
	if err := unix.IoctlIfreq(socket, unix.SIOCGIFINDEX, request); err != nil {
		if !location.IsInterface {
			err = fmt.Errorf("%w; create it with 'ip tuntap add %s mode tap'", err, location.Name)
		}
		return Identity{}, err
	}
	return readIdentity(int(request.Uint32()))
}

// readIdentity returns the Identity of the interface with index in the thread's network namespace.
func readIdentity(index int) (identity Identity, err error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return identity, err
	}
	defer unix.Close(socket)
	identity.Index = index
	if identity.NamespaceCookie, err = unix.GetsockoptUint64(socket, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE); err != nil && !errors.Is(err, unix.ENOPROTOOPT) {
		return identity, err
	}
	if identity.NamespaceInode, err = readInode(threadNamespacePath); err != nil {
		return identity, err
	}
	identity.BootID, err = readBootID()
	return identity, err
}

// RecoverIdentity is for a device whose Identity was not saved. It returns that of the device at location if this
// shows that it belongs to the guest with mac: an interface still has the tc filter, the guest's namespace has mac,
// or a TAP device that only passes on the guest's frames has been open before.
func RecoverIdentity(location Location, mac fabric.MAC) (Identity, error) {
	identity, err := openInNamespace(location.NamespacePath, func() (Identity, error) {
		description, err := inspectDevice(location)
		if err != nil || description.MAC == mac {
			return description.Identity, err
		}
		handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
		if err != nil {
			return Identity{}, err
		}
		defer handle.Close()
		if location.IsInterface {
			if filters, _, err := listFilters(handle, description.Identity.Index); err != nil || len(filters) > 0 {
				return description.Identity, err
			}
			return Identity{}, ErrOtherDevice
		}
		// The guest may send through a bridge or a macvlan.
		links, err := handle.LinkList()
		if slices.ContainsFunc(links, func(link netlink.Link) bool { return link.Attrs().HardwareAddr.String() == mac.String() }) {
			return description.Identity, nil
		}
		if err == nil {
			err = checkUsedUplink(description.Identity.Index)
		}
		return description.Identity, err
	})
	if err != nil {
		return Identity{}, fmt.Errorf("open %v: %w", location, err)
	}
	return identity, nil
}

// checkUsedUplink returns ErrOtherDevice unless the TAP device with index is an uplink that has had carrier. An uplink,
// such as a port of a bridge, has no IP address, and its guest may be in another namespace. A device that has been
// created again has had no carrier, unless it was attached since; the file of that VM is then newer, and opens it first.
func checkUsedUplink(index int) error {
	address, err := findRoutableAddress(index)
	if err != nil {
		return err
	}
	carrierUpCount, err := readCarrierUpCount(index)
	if err == nil && (carrierUpCount == 0 || address.IsValid()) {
		return ErrOtherDevice
	}
	return err
}

// readCarrierUpCount returns how often the interface with index in the thread's network namespace has regained carrier.
func readCarrierUpCount(index int) (uint32, error) {
	request, header := nl.NewNetlinkRequest(unix.RTM_GETLINK, unix.NLM_F_ACK), nl.NewIfInfomsg(unix.AF_UNSPEC)
	header.Index = int32(index)
	request.AddData(header)
	messages, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
	if err != nil || len(messages) != 1 {
		return 0, err
	}
	attributes, err := nl.ParseRouteAttr(messages[0][header.Len():])
	for _, attribute := range attributes {
		if attribute.Attr.Type == unix.IFLA_CARRIER_UP_COUNT {
			return nl.NativeEndian().Uint32(attribute.Value), nil
		}
	}
	return 0, err
}
