package test

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/nftables"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
)

// addAcceptingFilter has the form of libvirt's policer, which accepts each frame within its rate.
const addAcceptingFilter = "tc filter add dev vnet0 parent ffff: protocol all u32 match u32 0 0 flowid :1"

// isBroadcastReceived reports whether a socket of receiver gets a broadcast of sender.
func isBroadcastReceived(sender, receiver *namespace, routeOptions ...string) bool {
	sender.t.Helper()
	sender.expectSuccess("ip route replace default dev eth0 " + strings.Join(routeOptions, " "))
	input := receiver.listenUDP(0)
	if _, err := sender.listenUDP(0).WriteTo([]byte{1}, &net.UDPAddr{IP: net.IPv4bcast, Port: input.LocalAddr().(*net.UDPAddr).Port}); err != nil {
		sender.t.Fatal(err)
	}
	_ = input.SetReadDeadline(time.Now().Add(300 * time.Millisecond))
	_, _, err := input.ReadFrom(make([]byte, 1))
	return err == nil
}

func TestGuestReachesHostOnlyOnRequest(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "tc", "nft")
	host, client := newNamespace(t), newGuest(t, 1)
	host.expectSuccess("sysctl net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0")
	guest := newVethGuest(t, host, "vnet0", 2)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 2, "--vni 100 --managed")
	nodes.attachInterface(host, "vnet0", 1, 2)
	expectIsolation := func(phase string) {
		t.Helper()
		if isBroadcastReceived(guest, host) {
			t.Errorf("the host gets the guest's broadcast %s", phase)
		}
	}
	// Each change happens while no process could repair it.
	for _, change := range []string{"nft flush ruleset", "tc qdisc delete dev vnet0 ingress", addAcceptingFilter, "nft flush ruleset"} {
		nodes.killNode("rack1")
		host.expectSuccess(change)
		expectIsolation("after a crash and " + change)
		nodes.startRack(1)
		client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
		expectIsolation("after a restart and " + change)
	}
	host.expectSuccess("nft flush ruleset")
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")

	nodes.expectCommand("vm detach --migration --return-to-host"+formatVMFlags(1, 2), 2, "not both")
	for _, flags := range []string{"--migration", ""} {
		nodes.expectCommand("vm detach "+flags+formatVMFlags(1, 2), 0, "detached")
		if isUp := host.expectSuccess("ip link show vnet0 up") != ""; isUp != (flags != "") {
			t.Errorf("after detach %s, the interface is up: %t", flags, isUp)
		}
		host.expectSuccess("ip link set vnet0 up")
		expectIsolation("after detach " + flags)
		nodes.attachInterface(host, "vnet0", 1, 2)
		client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
	}
	nodes.expectCommand("vm detach --return-to-host"+formatVMFlags(1, 2), 0, "detached")
	if !isBroadcastReceived(guest, host) {
		t.Error("the host does not get the guest's broadcast after --return-to-host")
	}
}

func TestAcceptedFramesReachOnlyTheFabric(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "tc", "nft")
	host, client := newNamespace(t), newGuest(t, 1)
	host.expectSuccess("sysctl net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0")
	host.expectSuccess("ip address add 192.168.0.99/32 dev lo")
	guest := newVethGuest(t, host, "vnet0", 2)
	host.expectSuccess("ip link set vnet0 group 7")
	host.expectSuccess("tc qdisc add dev vnet0 ingress")
	host.expectSuccess(addAcceptingFilter)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 2, "--vni 100 --managed")
	nodes.attachInterface(host, "vnet0", 1, 2)
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
	guest.runScript("sysctl net.ipv6.conf.eth0.disable_ipv6=0; ip address add fd00::2/64 dev eth0 nodad")
	guest.waitForSuccess("ping -c 1 -W 1 fd00::1")
	if !isBroadcastReceived(guest, client) || isBroadcastReceived(guest, host) {
		t.Error("expected that the guest's broadcast reaches the client, and not the host")
	}
	_ = guest.newCommand("ping -c 1 -W 0.3 192.168.0.99").Run() // It only causes the request.
	if neighbor := guest.expectSuccess("ip neighbor show 192.168.0.99"); strings.Contains(neighbor, "lladdr") {
		t.Errorf("the host answers the guest's ARP request: %s", neighbor)
	}
	// The namespace without the devices stands for the host after a reboot.
	path := filepath.Join(t.TempDir(), "nftables.conf")
	requireNoError(t, os.WriteFile(path, []byte(host.expectSuccess("nft list ruleset")), 0o600))
	newNamespace(t).expectSuccess("nft -f " + path)

	nodes.expectCommand("vm detach --return-to-host"+formatVMFlags(1, 2), 0, "detached")
	if link := host.expectSuccess("ip link show vnet0"); !strings.Contains(link, "group 7 ") || !isBroadcastReceived(guest, host) {
		t.Errorf("expected an interface of group 7 whose frames reach the host:\n%s", link)
	}
}

func TestRefusedAttachLeavesInterfaceDown(t *testing.T) {
	t.Parallel()
	host := newNamespace(t)
	newVethGuest(t, host, "vnet0", 2)
	nodes := newTestFabric(t)
	nodes.startTwoRacksWith(strings.ReplaceAll(bothLinks, `"}`, `", segments: [200]}`))
	// Only a migration opens its device before the switches have answered.
	vm := api.VM{Rack: 1, VNI: 100, MAC: getGuestMAC(2), Interface: "vnet0", Namespace: "/run/netns/" + host.name, IsManaged: true, IsMigration: true}
	if _, err := api.AttachVM.Call(t.Context(), client.NewUnix(filepath.Join(nodes.directory, "rack1.sock")), vm); err == nil || !strings.Contains(err.Error(), "refused") {
		t.Fatalf("the attach returns %v, expected a refusal", err)
	}
	if link := host.expectSuccess("ip link show vnet0 up"); link != "" {
		t.Errorf("the interface is up:\n%s", link)
	}
}

func TestRedirectionOfDeletedInterfaceAffectsNoOther(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nft")
	host := newNamespace(t)
	host.expectSuccess("sysctl net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0")
	newVethGuest(t, host, "vnet0", 2)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachInterface(host, "vnet0", 1, 2)
	host.expectSuccess("ip link delete vnet0")
	nodes.waitForState(1, 2, api.VMFailed)
	successor := newVethGuest(t, host, "vnet0", 3)
	host.expectSuccess("ip link set vnet0 up")
	waitUntil(t, "the host gets the frames of its new interface", func() bool { return isBroadcastReceived(successor, host) })
	waitUntil(t, "the rack process deletes its own device", func() bool { return !strings.Contains(host.expectSuccess("ip link"), ": evpn") })
	nodes.attachInterface(host, "vnet0", 1, 3)
	if ruleset := host.expectSuccess("nft list ruleset"); strings.Count(ruleset, "chain ") != 2 {
		t.Errorf("expected one chain for IP and one for ARP:\n%s", ruleset)
	}
}

func TestDetachedInterfaceCanBecomeGuest(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	client, guest := newGuest(t, 1), newGuest(t, 2)
	guest.expectSuccess("ip address flush dev eth0")
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 2, "--vni 100 --managed")
	nodes.attachInterface(guest, "eth0", 1, 3)
	nodes.expectCommand("vm detach"+formatVMFlags(1, 3), 0, "detached")
	guest.expectSuccess("ip address add 192.168.0.2/24 dev eth0")
	nodes.attachGuest(guest, 1, "--vni 100 --managed")
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
}

// A table that another socket owns refuses each chain, as a kernel without nf_tables does.
func TestInterfaceWithoutNetfilterFailsOnlyBehindOtherFilter(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "tc")
	host, client := newNamespace(t), newGuest(t, 1)
	newVethGuest(t, host, "vnet0", 2)
	if err := host.runInside(func() error {
		connection, err := nftables.New(nftables.AsLasting())
		if err != nil {
			return err
		}
		t.Cleanup(func() { _ = connection.CloseLasting() })
		connection.AddTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: "evpn", Flags: nftables.TableFlagOwner})
		return connection.Flush()
	}); err != nil {
		t.Fatal(err)
	}
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 2, "--vni 100 --managed")
	nodes.attachInterface(host, "vnet0", 1, 2)
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
	host.expectSuccess(addAcceptingFilter)
	nodes.waitForOutput("vm list"+formatVMFlags(1, 2), "needs nf_tables")
	waitUntil(t, "the interface is down", func() bool { return host.expectSuccess("ip link show vnet0 up") == "" })
}
