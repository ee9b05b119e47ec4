// Package carrier tells whether the kernel's route to a peer leaves by an interface that has carrier.
package carrier

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
)

// Watcher looks up routes in the network namespace in which it was opened.
type Watcher struct {
	source fabric.IPv4
	routes *netlink.Handle
	events *os.File
}

// Open returns a watcher of the routes from the local address source.
func Open(source fabric.IPv4) (*Watcher, error) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("create netlink socket: %w", err)
	}
	events := os.NewFile(uintptr(socket), "netlink events")
	if err := unix.Bind(socket, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_LINK | unix.RTMGRP_IPV4_ROUTE}); err != nil {
		return nil, errors.Join(fmt.Errorf("subscribe to netlink events: %w", err), events.Close())
	}
	routes, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create netlink socket: %w", err), events.Close())
	}
	return &Watcher{source: source, routes: routes, events: events}, nil
}

// HasCarrier is false only if there is no route to peer, or none of its next hops has carrier. At any other
// error it is true, which leaves the decision to BFD.
func (watcher *Watcher) HasCarrier(peer fabric.IPv4) bool {
	routes, err := watcher.routes.RouteGetWithOptions(peer.Addr().AsSlice(), &netlink.RouteGetOptions{SrcAddr: watcher.source.Addr().AsSlice(), FIBMatch: true})
	if err != nil || len(routes) != 1 {
		return !errors.Is(err, unix.ENETUNREACH)
	}
	if nextHops := routes[0].MultiPath; len(nextHops) > 0 {
		return slices.ContainsFunc(nextHops, func(hop *netlink.NexthopInfo) bool { return hop.Flags&(unix.RTNH_F_LINKDOWN|unix.RTNH_F_DEAD) == 0 })
	}
	return routes[0].Flags&unix.RTNH_F_LINKDOWN == 0
}

// WaitForChange returns once an interface or a route has changed, or after timeout. It discards all queued events.
func (watcher *Watcher) WaitForChange(timeout time.Duration) error {
	socket, err := watcher.events.SyscallConn()
	if err = errors.Join(err, watcher.events.SetReadDeadline(time.Now().Add(timeout))); err != nil {
		return err
	}
	err = socket.Read(func(descriptor uintptr) (hasEvent bool) {
		// A short read discards the rest of its message. ENOBUFS stands for events that were lost.
		for buffer := make([]byte, 1); ; hasEvent = true {
			if _, err := unix.Read(int(descriptor), buffer); err != nil && err != unix.ENOBUFS {
				return hasEvent
			}
		}
	})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}

// Interrupt makes WaitForChange fail from now on. Unlike the other methods, it is safe from any goroutine.
func (watcher *Watcher) Interrupt() {
	_ = watcher.events.Close() // It fails only if it is repeated.
}

// Close releases the sockets.
func (watcher *Watcher) Close() {
	watcher.Interrupt()
	watcher.routes.Close()
}
