package tap

import (
	"errors"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// findRoutableAddress returns an address of the interface with index, in the thread's network namespace, that is not link-local, or the zero value.
// netlink.AddrList reads the addresses of all interfaces, which makes the start of a process quadratic in its ports.
func findRoutableAddress(index int) (netip.Addr, error) {
	socket, err := nl.Subscribe(unix.NETLINK_ROUTE)
	if err != nil {
		return netip.Addr{}, err
	}
	defer socket.Close()
	// Before Linux 4.20 this fails, and the kernel ignores the index of the request.
	_ = unix.SetsockoptInt(socket.GetFd(), unix.SOL_NETLINK, unix.NETLINK_GET_STRICT_CHK, 1)
	request, header := nl.NewNetlinkRequest(unix.RTM_GETADDR, unix.NLM_F_DUMP), nl.NewIfAddrmsg(unix.AF_UNSPEC)
	request.Sockets, header.Index = map[int]*nl.SocketHandle{unix.NETLINK_ROUTE: {Socket: socket}}, uint32(index)
	request.AddData(header)
	messages, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWADDR)
	// A concurrent change of any interface interrupts the list.
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return netip.Addr{}, err
	}
	for _, message := range messages {
		if nl.DeserializeIfAddrmsg(message).Index != uint32(index) {
			continue
		}
		attributes, err := nl.ParseRouteAttr(message[header.Len():])
		if err != nil {
			return netip.Addr{}, err
		}
		for _, attribute := range attributes {
			if attribute.Attr.Type != unix.IFA_LOCAL && attribute.Attr.Type != unix.IFA_ADDRESS {
				continue
			}
			if address, isValid := netip.AddrFromSlice(attribute.Value); isValid && !address.IsLinkLocalUnicast() {
				return address, nil
			}
		}
	}
	return netip.Addr{}, nil
}
