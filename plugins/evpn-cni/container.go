package main

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	current "github.com/containernetworking/cni/pkg/types/100"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// getHostInterface returns the name of the host's end of a port's veth. The kernel permits 15 characters.
func getHostInterface(name api.PortName) string {
	digest := sha256.Sum256([]byte(name))
	return "evc" + hex.EncodeToString(digest[:6])
}

// deleteVeth also removes the container's end. A veth that is gone is no error.
func deleteVeth(hostInterface string) error {
	link, err := netlink.LinkByName(hostInterface)
	if err == nil {
		err = netlink.LinkDel(link)
	}
	if _, isMissing := errors.AsType[netlink.LinkNotFoundError](err); isMissing || errors.Is(err, unix.ENODEV) {
		return nil
	}
	return err
}

// container is one interface in a container's network namespace.
type container struct {
	namespace     netns.NsHandle
	handle        *netlink.Handle
	interfaceName string
}

func openContainer(namespacePath, interfaceName string) (*container, error) {
	namespace, err := netns.GetFromPath(namespacePath)
	if err != nil {
		return nil, fmt.Errorf("open the network namespace %s: %w", namespacePath, err)
	}
	handle, err := netlink.NewHandleAt(namespace, unix.NETLINK_ROUTE)
	if err != nil {
		namespace.Close()
		return nil, fmt.Errorf("enter the network namespace %s: %w", namespacePath, err)
	}
	return &container{namespace, handle, interfaceName}, nil
}

func (c *container) close() {
	c.handle.Close()
	c.namespace.Close()
}

// addVeth leaves both ends down.
func (c *container) addVeth(hostInterface string, mac fabric.MAC, mtu int) error {
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.MTU = hostInterface, mtu
	veth := netlink.NewVeth(attributes)
	veth.PeerName, veth.PeerHardwareAddr, veth.PeerNamespace = c.interfaceName, mac.AppendTo(nil), netlink.NsFd(c.namespace)
	if err := netlink.LinkAdd(veth); err != nil {
		return fmt.Errorf("create the veth from %s to %s in the container, with MTU %d: %w", hostInterface, c.interfaceName, mtu, err)
	}
	return nil
}

// setSysctl sets the setting name of the interface, in the directory of family.
func (c *container) setSysctl(family, name, expected string) error {
	result := make(chan error)
	go func() {
		// The thread ends with the goroutine, so no other runs in the namespace.
		runtime.LockOSThread()
		path, err := filepath.Join("/proc/sys/net", family, "conf", c.interfaceName, name), netns.Set(c.namespace)
		// /proc/sys may be read-only, so it is written only if necessary.
		if value, _ := os.ReadFile(path); err == nil && string(value) != expected+"\n" {
			err = os.WriteFile(path, []byte(expected), 0)
		}
		result <- err
	}()
	return <-result
}

// applyResult sets the interface up, with the addresses and routes of result.
func (c *container) applyResult(result *current.Result) error {
	if slices.ContainsFunc(result.IPs, func(assigned *current.IPConfig) bool { return assigned.Address.IP.To4() == nil }) {
		// A runtime may have disabled it in its namespaces.
		if err := c.setSysctl("ipv6", "disable_ipv6", "0"); err != nil {
			return fmt.Errorf("enable IPv6 on %s: %w", c.interfaceName, err)
		}
	}
	link, err := c.handle.LinkByName(c.interfaceName)
	if err == nil {
		err = c.handle.LinkSetUp(link)
	}
	if err != nil {
		return fmt.Errorf("set %s up: %w", c.interfaceName, err)
	}
	// gateways is keyed by whether the family is IPv6.
	gateways := map[bool]net.IP{}
	for _, assigned := range result.IPs {
		// The IPAM has made the address unique, and DAD would keep it unusable for a second.
		if err := c.handle.AddrAdd(link, &netlink.Addr{IPNet: &assigned.Address, Flags: unix.IFA_F_NODAD}); err != nil {
			return fmt.Errorf("add the address %v: %w", &assigned.Address, err)
		}
		if isIPv6 := assigned.Address.IP.To4() == nil; gateways[isIPv6] == nil {
			gateways[isIPv6] = assigned.Gateway
		}
	}
	for _, route := range result.Routes {
		added := netlink.Route{LinkIndex: link.Attrs().Index, Dst: &route.Dst, Gw: route.GW, MTU: route.MTU, AdvMSS: route.AdvMSS, Priority: route.Priority}
		if route.Table != nil {
			added.Table = *route.Table
		}
		if route.Scope != nil {
			added.Scope = netlink.Scope(*route.Scope)
		}
		if added.Gw == nil && added.Scope == netlink.SCOPE_UNIVERSE {
			added.Gw = gateways[route.Dst.IP.To4() == nil]
		}
		// Another network of the container may have a default route too.
		if err := c.handle.RouteAppend(&added); err != nil {
			return fmt.Errorf("add the route to %v: %w", &route.Dst, err)
		}
	}
	return nil
}

// announceAddresses makes the kernel send gratuitous ARP and a neighbor advertisement for each address, as it does when a MAC is set.
// Without DAD, nothing else tells the peers that a reused address has another MAC.
func (c *container) announceAddresses() error {
	// Either fails on a read-only /proc/sys, or without its family. The peers' entries then expire by themselves.
	_, _ = c.setSysctl("ipv4", "arp_notify", "1"), c.setSysctl("ipv6", "ndisc_notify", "1")
	link, err := c.handle.LinkByName(c.interfaceName)
	if err == nil {
		err = c.handle.LinkSetHardwareAddr(link, link.Attrs().HardwareAddr)
	}
	if err != nil {
		return fmt.Errorf("announce the addresses of %s: %w", c.interfaceName, err)
	}
	return nil
}

// checkResult verifies the MAC of the interface, and its addresses in expected.
func (c *container) checkResult(expected *current.Result, mac fabric.MAC) error {
	link, err := c.handle.LinkByName(c.interfaceName)
	if err != nil {
		return fmt.Errorf("interface %s: %w", c.interfaceName, err)
	}
	if actual := link.Attrs().HardwareAddr.String(); actual != mac.String() {
		return fmt.Errorf("%s has the MAC %s, expected %v", c.interfaceName, actual, mac)
	}
	addresses, err := c.handle.AddrList(link, netlink.FAMILY_ALL)
	if err != nil {
		return err
	}
	ownIndex := slices.IndexFunc(expected.Interfaces, func(listed *current.Interface) bool { return listed.Name == c.interfaceName && listed.Sandbox != "" })
	for _, assigned := range expected.IPs {
		isPresent := slices.ContainsFunc(addresses, func(address netlink.Addr) bool { return address.IP.Equal(assigned.Address.IP) })
		if !isPresent && assigned.Interface != nil && *assigned.Interface == ownIndex {
			return fmt.Errorf("%s lacks the address %v", c.interfaceName, &assigned.Address)
		}
	}
	return nil
}
