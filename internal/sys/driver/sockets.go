package driver

import (
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/inherit"
)

const (
	// datagramBufferSize is a limit, not an allocation. The kernel caps it at net.core.rmem_max.
	datagramBufferSize = 4 << 20
	// An urgent message waits behind at most the sender's unsent bytes and the receiver's buffer,
	// which the kernel doubles. The buffer also caps a connection at about 400 KB per round trip.
	maxUnsentBytes      = 64 << 10
	streamReceiveBuffer = 192 << 10
	// networkControlTOS is DSCP CS6, the class of routing protocols and liveness (RFC 4594, section 3.2).
	networkControlTOS = 48 << 2
	// maxTTL passes the check of a peer that uses TTL security (RFC 5082).
	maxTTL = 255
)

type socketOption struct{ level, name, value int }

var datagramOptions = []socketOption{
	{unix.SOL_SOCKET, unix.SO_RCVBUF, datagramBufferSize},
	{unix.SOL_SOCKET, unix.SO_SNDBUF, datagramBufferSize},
	{unix.SOL_UDP, unix.UDP_GRO, 1},
}

// streamOptions are inherited by accepted connections. A dialed socket needs SO_REUSEADDR too, or
// its TIME_WAIT state would keep a listener from binding that port.
var streamOptions = []socketOption{
	{unix.SOL_SOCKET, unix.SO_REUSEADDR, 1},
	{unix.SOL_SOCKET, unix.SO_RCVBUF, streamReceiveBuffer},
	{unix.IPPROTO_TCP, unix.TCP_NODELAY, 1},
	// With exponential backoff, three losses of a sparse update would exceed the deadline of a move.
	{unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1},
	{unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes},
	{unix.IPPROTO_IP, unix.IP_TOS, networkControlTOS},
	{unix.IPPROTO_IP, unix.IP_TTL, maxTTL},
	{unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1},
}

func getChannelEndpoint(endpoint fabric.Endpoint, channel node.Channel) fabric.Endpoint {
	if channel == node.LivenessChannel {
		endpoint.Port++
	}
	return endpoint
}

func convertEndpoint(endpoint fabric.Endpoint) *unix.SockaddrInet4 {
	return &unix.SockaddrInet4{Addr: endpoint.IP.Addr().As4(), Port: int(endpoint.Port)}
}

func makeEndpoint(address [4]byte, port uint16) fabric.Endpoint {
	return fabric.Endpoint{IP: fabric.ConvertAddr(netip.AddrFrom4(address)), Port: port}
}

func openBoundSocket(socketType int, options []socketOption, local fabric.Endpoint) (int, error) {
	socket, err := unix.Socket(unix.AF_INET, socketType|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return noDescriptor, fmt.Errorf("create socket: %w", err)
	}
	for _, option := range options {
		if err := unix.SetsockoptInt(socket, option.level, option.name, option.value); err != nil {
			closeDescriptor(socket)
			return noDescriptor, fmt.Errorf("set socket option %d of level %d: %w", option.name, option.level, err)
		}
	}
	if socketType == unix.SOCK_STREAM {
		// The receive buffer already caps the window, and the pacing of BBR, a common default, costs
		// CPU time (journal/stream-output.md). If the kernel refuses, its default works too.
		_ = unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
	if err := unix.Bind(socket, convertEndpoint(local)); err != nil {
		closeDescriptor(socket)
		return noDescriptor, err
	}
	return socket, nil
}

func openDatagramSocket(local fabric.Endpoint) (int, error) {
	if socket, isInherited := inherit.TakeDescriptor(getSocketName(local)); isInherited {
		return socket, nil
	}
	socket, err := openBoundSocket(unix.SOCK_DGRAM, datagramOptions, local)
	if err != nil {
		return noDescriptor, fmt.Errorf("bind UDP %s: %w", local, err)
	}
	return socket, nil
}

func openListener(local fabric.Endpoint, keys []MD5Key) (int, error) {
	socket, err := openBoundSocket(unix.SOCK_STREAM, streamOptions, local)
	if err != nil {
		return noDescriptor, fmt.Errorf("bind TCP %s: %w", local, err)
	}
	// The keys precede listen, so that no connection is accepted without one.
	for _, key := range keys {
		if err := setMD5Key(socket, key); err != nil {
			closeDescriptor(socket)
			return noDescriptor, err
		}
	}
	if err := unix.Listen(socket, unix.SOMAXCONN); err != nil {
		closeDescriptor(socket)
		return noDescriptor, fmt.Errorf("listen on TCP %s: %w", local, err)
	}
	return socket, nil
}
