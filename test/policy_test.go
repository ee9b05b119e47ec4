package test

import (
	"fmt"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// expectSourceIPs requires that client gets the datagrams of guest from permittedIP, and none from droppedIP.
func expectSourceIPs(phase string, guest, client *namespace, permittedIP, droppedIP string) {
	guest.t.Helper()
	// The source of a broadcast is that of its route.
	isReceived := func(ip string) bool { return isBroadcastReceived(guest, client, "src", ip) }
	waitUntil(guest.t, phase+": the client gets a datagram from "+permittedIP, func() bool { return isReceived(permittedIP) })
	if isReceived(droppedIP) {
		guest.t.Errorf("%s: the client gets a datagram from %s", phase, droppedIP)
	}
}

func TestDeclaredPortUsesOnlyItsIPs(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "arping")
	client, guest := newGuest(t, 1), newGuest(t, 2)
	guest.runScript("ip address add 192.168.0.9/24 dev eth0; ip address add fd00::9/64 dev eth0 nodad")
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100")
	attach := "vm attach --tap eth0 --netns " + guest.name + formatVMFlags(2, 2)
	for flags, expected := range map[string]string{
		"--ips 10.0.0.0/8": `--ips: invalid IP address "10.0.0.0/8"`, "--ips=": "--ips is empty", "--ips 224.0.0.1": "expected unicast addresses",
		"--ips 10.0.0.1 --ip 10.0.0.2": "expected one of ips",
	} {
		nodes.expectCommand(attach+" "+flags, 2, expected)
	}
	nodes.expectCommand(attach+" --ips 192.168.0.2,fd00::2", 0, "attached")
	nodes.expectCommand(attach+" --ips fd00::2,192.168.0.2", 0, "attached")
	nodes.expectCommand(attach, 2, "with other settings")
	for _, ip := range []string{"192.168.0.2", "fd00::2", "fe80::ff:fe00:2%eth0"} {
		client.waitForSuccess("ping -c 1 -W 1 " + ip)
	}
	expectSourceIPs("after the attach", guest, client, "192.168.0.2", "192.168.0.9")
	for _, ip := range []string{"192.168.0.9", "fd00::9"} {
		if client.newCommand("ping -c 1 -W 1 "+ip).Run() == nil || strings.Contains(client.expectSuccess("ip neighbor show "+ip), "lladdr") {
			t.Errorf("the client has resolved %s", ip)
		}
	}
	// Conflict detection exits with 1 if the owner answers.
	if output, err := guest.newCommand("arping -D -c 2 -I eth0 192.168.0.1").CombinedOutput(); err == nil {
		t.Errorf("an ARP probe has not found the client:\n%s", output)
	}
	guest.expectSuccess("ip address add fd00::1/64 dev eth0")
	waitUntil(t, "DAD finds the client", func() bool { return strings.Contains(guest.expectSuccess("ip address show dev eth0"), "dadfailed") })
	list, err := api.ListVMs.Call(t.Context(), nodes.getRackClient(2), api.VMFilter{})
	if err != nil || len(list) != 1 || len(list[0].Drops) != 2 || list[0].Drops[api.DropSourceIP] != 1 || list[0].Drops[api.DropNeighborClaim] < 2 {
		t.Errorf("the list is %+v with error %v, expected one drop for its source IP, and at least two claims", list, err)
	}
	nodes.expectCommand("vm list"+formatVMFlags(2, 2), 0, "source_ip=1")
}

func TestPolicyFollowsUpdatesMigrationsAndRestarts(t *testing.T) {
	t.Parallel()
	const first, second = "192.168.0.2", "192.168.0.9"
	for _, flags := range []string{"", "--managed"} {
		t.Run("flags="+flags, func(t *testing.T) {
			t.Parallel()
			client, guest, arrived := newGuest(t, 1), newGuest(t, 2), newGuest(t, 2)
			for _, space := range []*namespace{guest, arrived} {
				space.expectSuccess("ip address add " + second + "/24 dev eth0")
			}
			nodes := newTestFabric(t)
			nodes.startTwoRacks()
			nodes.attachGuest(client, 1, "--vni 100 --managed")
			nodes.attachGuest(guest, 2, "--vni 100 --ip "+first+" --ips "+first+" "+flags)
			expectSourceIPs("after the attach", guest, client, first, second)
			nodes.expectCommand("vm update --ips 224.0.0.1"+formatVMFlags(2, 2), 2, "expected unicast")
			nodes.expectCommand("vm update --ips "+second+formatVMFlags(2, 2), 0, "updated")
			nodes.restartRack(2)
			expectSourceIPs("after an update and a crash", guest, client, second, first)
			nodes.migrateGuest(2, 2, 1)
			expectSourceIPs("after migrate", guest, client, second, first)

			vm, err := nodes.getRackClient(1).DetachVM(t.Context(), api.DetachRequest{VMName: getVMName(1, 2), IsMigration: true})
			if vm.Rack = 2; err == nil {
				_, err = nodes.getRackClient(2).AttachVM(t.Context(), vm)
			}
			if err != nil {
				t.Fatal(err)
			}
			expectSourceIPs("after a detach and an attach", guest, client, second, first)

			nodes.expectCommand("vm prepare --to-admin rack1.sock --to-rack 1 --to-netns "+arrived.name+formatVMFlags(2, 2), 0, "prepared")
			nodes.expectCommand("vm update --ips "+first+formatVMFlags(2, 2), 2, "its migration to rack 1 is prepared")
			nodes.expectCommand("vm update --to-admin rack1.sock --ips "+first+formatVMFlags(2, 2), 0, "updated")
			expectSourceIPs("after an update during a migration", guest, client, first, second)
			nodes.expectCommand("vm detach --migration"+formatVMFlags(2, 2), 0, "detached")
			nodes.expectCommand("vm activate"+formatVMFlags(1, 2), 0, "activated")
			expectSourceIPs("after the activation", arrived, client, first, second)

			nodes.expectCommand("vm update --ips="+formatVMFlags(1, 2), 0, "updated")
			if !isBroadcastReceived(arrived, client, "src", second) {
				t.Errorf("the port without ips drops %s", second)
			}
			nodes.waitForState(1, 2, api.VMDurable)
		})
	}
}

func TestDeclaredPortServesDHCPAndRoutesOnlyIfAllowed(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "dnsmasq", "busybox", "rdisc6")
	server, client := newGuest(t, 1), newGuest(t, 2)
	client.expectSuccess("ip -4 address flush dev eth0")
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(server, 1, "--vni 100 --managed --ips 192.168.0.1,fd00::1")
	nodes.attachGuest(client, 2, "--vni 100 --managed --ips 192.168.0.50")
	client.waitForSuccess("ping -c 1 -W 1 fe80::ff:fe00:1%eth0")
	nodes.startDHCPServer(server, "--enable-ra", "--dhcp-range=fd00::,ra-only")
	for _, service := range []struct {
		request, flag string
		reason        api.PortDropReason
	}{
		{"busybox udhcpc -i eth0 -n -q -f -t 2 -T 1 -s /bin/true", "--allow-dhcp-server", api.DropDHCPServer},
		{"rdisc6 -1 -r 2 eth0", "--allow-router-advertisements", api.DropRouterAdvertisement},
	} {
		if output, err := client.newCommand(service.request).CombinedOutput(); err == nil {
			t.Errorf("%s has an answer without %s:\n%s", service.request, service.flag, output)
		}
		nodes.expectCommand("vm list"+formatVMFlags(1, 1), 0, string(service.reason))
		nodes.expectCommand("vm update "+service.flag+formatVMFlags(1, 1), 0, "updated")
		client.waitForSuccess(service.request)
	}
}

// The first two have the tags of the switches' own probes.
func TestGuestsMayHaveMACsOfProbes(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	var guests []*namespace
	for index, mac := range []fabric.MAC{0xbe0a01000001, 0xbe0a02000001, 0xbe417c09d255} {
		guest := newGuest(t, index+1)
		guest.expectSuccess("ip link set eth0 address " + mac.String())
		nodes.attachGuest(guest, 1+index%2, fmt.Sprintf("--vni 100 --ip 192.168.0.%d", index+1))
		nodes.waitForLocation(mac, fabric.RackID(1+index%2))
		guests = append(guests, guest)
	}
	for index, guest := range guests {
		for _, prefix := range []string{"192.168.0.", "fd00::"} {
			guest.waitForSuccess(fmt.Sprint("ping -c 1 -W 1 ", prefix, 1+(index+1)%len(guests)))
		}
	}
}

func TestUpdateOfConfiguredVMOutlastsRestart(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startNode("reflector", "reflector", reflectorConfig)
	nodes.startSwitch(1, bothLinks)
	startRack := func() {
		nodes.startNode("rack", "rack1", `
listen: HOST:1900
racks: [{id: 1, switches: [{router_id: 10.0.0.1, address: "HOST:1800"}], vms: [{vni: 100, mac: "02:00:00:00:00:01", ip: 10.0.0.1}]}]`)
		nodes.waitForOutput("vm list"+formatVMFlags(1, 1), "10.0.0.1")
	}
	startRack()
	nodes.expectCommand("vm update --ips fd00::1"+formatVMFlags(1, 1), 2, "expected one of ips")
	nodes.expectCommand("vm update --ips fd00::1"+formatVMFlags(1, 2), 2, "does not host")
	nodes.expectCommand("vm update --ips 10.0.0.1,fd00::1"+formatVMFlags(1, 1), 0, "updated")
	nodes.killNode("rack1")
	startRack()
	nodes.expectCommand("vm list"+formatVMFlags(1, 1), 0, "fd00::1")
}

func TestUpdateByInventoryReachesPreparedPort(t *testing.T) {
	t.Parallel()
	nodes := startInventoryFabric(t, twoSiteNodes)
	const vm = " --vni 100 --mac 02:00:00:00:00:02" + asOperator
	nodes.expectCommand("vm prepare --rack 2 --to-rack 3"+vm, 0, "prepared in rack 3")
	nodes.expectCommand("vm update --rack 2 --ips 10.1.0.2,fd00::2"+vm, 0, "updated in rack 2")

	// An update that cannot reach the destination changes neither port.
	nodes.killNode("racks-2")
	nodes.expectCommand("vm update --rack 2 --ips 10.1.0.2,fd00::3"+vm, 2, "migration to rack 3 is prepared")
	nodes.expectCommand("vm list --rack 2"+vm, 0, "fd00::2")
	nodes.startMember("racks-2")
	nodes.waitForOutput("vm list --rack 3"+vm, "inactive")
	nodes.expectCommand("vm activate --rack 3"+vm, 0, "activated")
	nodes.expectCommand("vm wait --rack 3"+vm, 0, "fd00::2")
}
