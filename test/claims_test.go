package test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/sys/tap"
)

const claimantMAC, ownerMAC, observerMAC fabric.MAC = 0x0200_0000_0005, 0x0200_0000_0006, 0x0200_0000_0007

var (
	ownedIPv4, ownedIPv6       = netip.MustParseAddr("10.0.1.6"), netip.MustParseAddr("fd00:1::6")
	observerIPv4, observerIPv6 = netip.MustParseAddr("10.0.1.7"), netip.MustParseAddr("fd00:1::7")
	// tenantRouterIP is a second default router of the observer.
	tenantRouterIP = netip.MustParseAddr("fe80::6")
)

// frameGenerator draws ARP and neighbor discovery frames. Each field is mostly valid, so that the kernel accepts many.
type frameGenerator struct{ *rand.Rand }

func drawOne[Value any](generator frameGenerator, values ...Value) Value {
	return values[generator.IntN(len(values))]
}

func (generator frameGenerator) drawFrame() []byte {
	frame := claimantMAC.AppendTo(drawOne(generator, fabric.BroadcastMAC, observerMAC, 0x3333_0000_0001).AppendTo(nil))
	for range drawOne(generator, 0, 0, 0, 1, 2, 9) {
		frame = append(frame, drawOne(generator, "\x81\x00\x00\x00", "\x81\x00\xe0\x00", "\x88\xa8\x10\x00", "\x81\x00\x00\x00", "\x81\x00\x00\x05", "\x91\x00\x00\x00")...)
	}
	if generator.IntN(4) == 0 {
		frame = append(frame, 8, 6, 0, drawOne[byte](generator, 1, 1, 6, 2), 8, 0, 6, 4, 0, drawOne[byte](generator, 1, 2, 3))
		frame = append(drawOne(generator, claimantMAC, claimantMAC+8).AppendTo(frame), ownedIPv4.AsSlice()...)
		frame = append(drawOne(generator, 0, observerMAC, claimantMAC).AppendTo(frame), drawOne(generator, ownedIPv4, observerIPv4).AsSlice()...)
	} else {
		frame = generator.appendIPv6(append(frame, 0x86, 0xdd))
	}
	if generator.IntN(8) == 0 {
		frame[packet.EthernetHeaderSize+generator.IntN(len(frame)-packet.EthernetHeaderSize)] = drawOne[byte](generator, 0, 1, 58, 255)
	}
	return append(frame, make([]byte, drawOne(generator, 0, 0, 0, 3, 8))...)
}

func (generator frameGenerator) drawIPv6() netip.Addr {
	return drawOne(generator, ownedIPv6, vrf.GetLinkLocalGateway(), tenantRouterIP, observerIPv6, netip.IPv6Unspecified(), netip.MustParseAddr("::ffff:10.0.1.9"), netip.MustParseAddr("2001:db8::1"))
}

func (generator frameGenerator) drawMessage() []byte {
	message := []byte{drawOne[byte](generator, 133, 134, 135, 136, 137), 0, 0, 0, drawOne[byte](generator, 0, 0x20, 0x60, 0xa0), 0, 0, drawOne[byte](generator, 0, 99)}
	switch target := generator.drawIPv6(); message[0] {
	case 134:
		message = append(message, make([]byte, 8)...)
	case 135, 136:
		message = append(message, target.AsSlice()...)
	case 137:
		message = slices.Concat(message, target.AsSlice(), drawOne(generator, target, generator.drawIPv6()).AsSlice())
	}
	for range drawOne(generator, 0, 1, 1, 1, 2) {
		message = drawOne(generator, claimantMAC, claimantMAC, ownerMAC).AppendTo(append(message, drawOne[byte](generator, 1, 2, 1, 2, 14), 1))
	}
	if message[0] == 137 {
		message = append(message, drawOne(generator, "", "\x63\x01\x00\x00\x00\x00\x00\x00")...)
	}
	return message
}

func (generator frameGenerator) appendIPv6(frame []byte) []byte {
	const hopByHop, routing, fragment, destinationOptions = 0, 43, 44, 60
	addresses := slices.Concat(generator.drawIPv6().AsSlice(), drawOne(generator, observerIPv6, netip.IPv6LinkLocalAllNodes()).AsSlice())
	payload, protocol := generator.drawMessage(), byte(unix.IPPROTO_ICMPV6)
	sum := uint32(len(payload)) + unix.IPPROTO_ICMPV6
	for word := range slices.Chunk(slices.Concat(addresses, payload), 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	binary.BigEndian.PutUint16(payload[2:], uint16(0xffff-sum%0xffff))
	for range drawOne(generator, 0, 0, 1, 1, 2) {
		payload, protocol = append([]byte{protocol, 0, 0, 0, 0, 0, 0, 0}, payload...), drawOne[byte](generator, hopByHop, hopByHop, routing, fragment, destinationOptions)
		if protocol == hopByHop || protocol == destinationOptions {
			payload[2], payload[3] = 1, 4
		}
	}
	frame = binary.BigEndian.AppendUint16(append(frame, 0x60, 0, 0, 0), uint16(drawOne(generator, 1, 1, 1, 1, 1, 0)*len(payload)))
	return slices.Concat(frame, []byte{protocol, 255}, addresses, payload)
}

// observerState has what the observer knows of each neighbor, and its IPv6 routes under the zero address.
type observerState map[netip.Addr]string

// kernelObserver is a Linux guest on a TAP device. The kernel has handled a frame when its write returns.
type kernelObserver struct {
	t      *testing.T
	handle *netlink.Handle
	index  int
}

func (observer *kernelObserver) resetState() observerState {
	neighbors, _ := observer.handle.NeighList(observer.index, unix.AF_UNSPEC)
	for _, neighbor := range neighbors {
		_ = observer.handle.NeighDel(&neighbor) // It fails for an IPv4-mapped address.
	}
	routes, _ := observer.handle.RouteList(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: observer.index}}, unix.AF_INET6)
	for _, route := range slices.DeleteFunc(routes, func(route netlink.Route) bool { return route.Gw == nil }) {
		requireNoError(observer.t, observer.handle.RouteDel(&route))
	}
	for index, ip := range []netip.Addr{vrf.GetLinkLocalGateway(), tenantRouterIP, ownedIPv4, ownedIPv6} {
		requireNoError(observer.t, observer.handle.NeighSet(&netlink.Neigh{
			LinkIndex: observer.index, IP: ip.AsSlice(), HardwareAddr: ownerMAC.AppendTo(nil), State: unix.NUD_REACHABLE, Flags: unix.NTF_ROUTER,
		}))
		if ip.IsLinkLocalUnicast() {
			_, destination, _ := net.ParseCIDR([]string{"::/0", "fc00::/7"}[index])
			requireNoError(observer.t, observer.handle.RouteAdd(&netlink.Route{LinkIndex: observer.index, Dst: destination, Gw: ip.AsSlice(), Protocol: unix.RTPROT_RA}))
		}
	}
	return observer.readState()
}

func (observer *kernelObserver) readState() observerState {
	state := observerState{}
	neighbors, err := observer.handle.NeighList(observer.index, unix.AF_UNSPEC)
	requireNoError(observer.t, err)
	for _, neighbor := range neighbors {
		// No packet goes to the unspecified address, or to an IPv4-mapped one.
		ip, _ := netip.AddrFromSlice(neighbor.IP)
		if neighbor.State&(unix.NUD_NOARP|unix.NUD_INCOMPLETE|unix.NUD_FAILED) == 0 && len(neighbor.HardwareAddr) > 0 && !ip.IsUnspecified() && !ip.Is4In6() {
			state[ip] = fmt.Sprint(neighbor.HardwareAddr, neighbor.Flags&unix.NTF_ROUTER)
		}
	}
	routes, err := observer.handle.RouteList(nil, unix.AF_INET6)
	requireNoError(observer.t, err)
	for _, route := range routes {
		state[netip.Addr{}] += fmt.Sprint(route.Dst, route.Gw, ";")
	}
	return state
}

func TestWhateverChangesALinuxGuestIsAClaim(t *testing.T) {
	const frameCount = 20_000
	t.Parallel()
	for _, isRouter := range []int{0, 1} {
		guest := newNamespace(t)
		guest.runScript(fmt.Sprintf("sysctl net.ipv6.conf.default.disable_ipv6=0 net.ipv6.conf.default.accept_dad=0 net.ipv6.conf.all.forwarding=%d net.ipv4.conf.default.arp_accept=1; "+
			"ip tuntap add probed mode tap; sysctl net.ipv4.neigh.probed.locktime=0; ip link set probed address %v up; ip address add %v/24 dev probed; ip address add %v/64 dev probed nodad",
			isRouter, observerMAC, observerIPv4, observerIPv6))
		location := tap.Location{NamespacePath: "/run/netns/" + guest.name, Name: "probed"}
		description, err := tap.Inspect(location)
		requireNoError(t, err)
		device, err := tap.Open(location, description.Identity)
		requireNoError(t, err)
		defer device.Close()
		namespace, err := netns.GetFromPath(location.NamespacePath)
		requireNoError(t, err)
		defer namespace.Close()
		handle, err := netlink.NewHandleAt(namespace, unix.NETLINK_ROUTE)
		requireNoError(t, err)
		defer handle.Close()
		guest.waitForText("ip -6 address show probed", "fe80::")

		observer, generator := &kernelObserver{t, handle, description.Identity.Index}, frameGenerator{rand.New(rand.NewPCG(1, uint64(isRouter)))}
		before, changeCount := observer.resetState(), 0
		for range frameCount {
			frame := generator.drawFrame()
			_, err := unix.Write(device.Descriptor, append(make([]byte, packet.OffloadHeaderSize), frame...))
			requireNoError(t, err)
			after := observer.readState()
			if maps.Equal(before, after) {
				continue
			}
			requireClaim(t, frame, before, after)
			before, changeCount = observer.resetState(), changeCount+1
		}
		if t.Logf("%d of %d frames have changed the guest", changeCount, frameCount); changeCount < frameCount/50 {
			t.Errorf("only %d frames have changed the guest, expected at least %d", changeCount, frameCount/50)
		}
	}
}

// requireClaim requires that frame claims each IP whose entry it has changed. A claim of the gateway is dropped whatever else it changes.
func requireClaim(t *testing.T, frame []byte, before, after observerState) {
	t.Helper()
	claim := packet.DecodeIPClaim(frame)
	isClaim := claim.Kind != packet.NoClaim && claim.Kind != packet.ClaimByDetection
	for _, ip := range slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after)) {
		if before[ip] != after[ip] && (!isClaim || ip.IsValid() && claim.IP.Addr() != ip && claim.IP.Addr() != vrf.GetLinkLocalGateway()) {
			t.Fatalf("the frame %x has the claim %+v, but has changed the guest from %v to %v", frame, claim, before, after)
		}
	}
}
