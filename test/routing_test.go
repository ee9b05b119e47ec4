package test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
)

func TestGuestsAreRoutedBetweenSubnets(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "arping", "busybox")
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.createNetwork("blue", 99, "", 1, 2)
	database, web, neighbor := newRoutedGuest(t, 1, 1, 11), newRoutedGuest(t, 2, 2, 12), newRoutedGuest(t, 3, 1, 13)
	nodes.attachGuest(database, 2, "--vni 100 --ips 10.0.1.11,fd00:1::11")
	nodes.attachGuest(web, 1, "--vni 101")
	nodes.attachGuest(neighbor, 1, "--vni 100")

	// The neighbor is in the sender's rack, and has neither declared nor used its addresses.
	web.waitForPing("10.0.1.11", "fd00:1::11", "10.0.1.13", "fd00:1::13")
	web.waitForText("ping -c 1 -W 1 10.0.1.11", "ttl=63")
	web.waitForPing("10.0.2.1", "fd00:2::1", "10.0.1.1", "-t 1 10.0.2.1", "fe80::bc00:ff:fe00:1%eth0", "-s 4001 10.0.2.1", "-s 4001 fd00:2::1")
	for commandLine, expected := range map[string]string{
		"ping -c 1 -W 1 -t 1 10.0.1.11":                  "From 10.0.2.1 icmp_seq=1 Time to live exceeded",
		"ping -c 1 -W 1 -t 1 fd00:1::11":                 "From fd00:2::1 icmp_seq=1 Time exceeded",
		"ping -c 1 -W 1 -s 57 10.9.9.9":                  "From 10.0.2.1 icmp_seq=1 Destination Net Unreachable",
		"ping -c 1 -W 1 -s 57 fd00:9::9":                 "From fd00:2::1 icmp_seq=1 Destination unreachable: No route",
		"busybox traceroute -n -q 1 -w 1 -m 2 10.0.1.11": " 2  10.0.1.11",
	} {
		web.waitForText(commandLine, expected)
	}
	web.waitForText("ping -c 1 -W 5 10.0.1.99", "Destination Host Unreachable")
	nodes.waitForOutput("trace 10.0.2.12 10.0.1.11 --admin .", "route 10.0.1.0/24 to subnet 100")
	nodes.waitForOutput("trace fd00:2::12 fd00:1::11 --admin .", "delivers into rack 2")
	nodes.waitForOutput("trace 10.0.2.12 10.9.9.9 --admin .", "DROP no_route")

	// A guest that claims the gateway's address takes nothing, also within its rack.
	database.waitForPing("10.0.1.1")
	neighbor.runScript("ip address add 10.0.1.1/32 dev eth0; arping -U -c 1 -w 1 -I eth0 10.0.1.1 || true; ip address del 10.0.1.1/32 dev eth0")
	nodes.waitForOutput("vm list --admin rack1.sock", "gateway_claim")
	nodes.migrateGuest(1, 2, 1)
	web.waitForPing("10.0.1.11", "fd00:1::11")
	database.waitForText("ip neighbor show 10.0.1.1", "be:00:00:00:00:01")

	// An IP that moves to another MAC without any announcement is found again.
	neighbor.expectSuccess("ip address add 10.0.1.50/24 dev eth0")
	web.waitForPing("10.0.1.50")
	successor := newRoutedGuest(t, 4, 1, 14)
	nodes.attachGuest(successor, 2, "--vni 100")
	successor.waitForPing("10.0.2.12")
	neighbor.expectSuccess("ip address del 10.0.1.50/24 dev eth0")
	successor.expectSuccess("ip address add 10.0.1.50/24 dev eth0")
	web.waitForPing("10.0.1.50")

	nodes.expectCommand("network remove-subnet blue --vni 100"+atReflector, 0, "no subnet 100")
	web.waitForText("ping -c 1 -W 1 10.0.1.11", "Net Unreachable")
	successor.waitForPing("10.0.1.13")
}

func TestNetworkCommandsAreDurableAndRepeatable(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	for range 2 {
		nodes.createNetwork("blue", 100, "--dhcp --dns 10.0.0.2", 1, 2)
	}
	nodes.createNetwork("red", 200, "")
	for commandLine, expected := range map[string]string{
		"create blue --vni 7":                               "network blue exists with VNI 50100",
		"create green --vni 101":                            "VNI 101 is a subnet of network blue",
		"add-subnet red --vni 101 --gateway 10.0.1.1/24":    "VNI 101 is a subnet of network blue",
		"add-subnet red --vni 50200 --gateway 10.0.1.1/24":  "VNI 50200 is the L3 VNI of network red",
		"add-subnet blue --vni 103 --gateway 10.0.0.1/16":   "overlap",
		"add-subnet purple --vni 103 --gateway 10.0.3.1/24": "no such network",
		"list purple": "no network matches",
	} {
		nodes.expectCommand("network "+commandLine+atReflector, 1, expected)
	}
	for commandLine, expected := range map[string]string{
		"create gr\xffen --vni 7":                          "expected UTF-8",
		"create green --vni 16777216":                      "expected 1 to 16777215",
		"add-subnet red --vni 103 --gateway 10.0.3.0/24":   "expected a host address of that subnet, such as 10.0.3.1/24",
		"add-subnet red --vni 103 --gateway 10.0.3.1":      "--gateway",
		"add-subnet red --vni 103 --gateway fe80::1/64":    "expected a routable unicast address",
		"add-subnet red --vni 103 --gateway 224.0.0.1/24 ": "expected a routable unicast address",
	} {
		nodes.expectCommand("network "+commandLine+atReflector, 2, expected)
	}
	for range 2 {
		nodes.expectCommand("network remove-subnet blue --vni 102"+atReflector, 0, "")
		nodes.expectCommand("network delete red"+atReflector, 0, "")
	}
	expected := nodes.expectCommand("network list"+atReflector, 0, "10.0.1.1/24")
	if strings.Contains(expected, "red") || strings.Contains(expected, "10.0.2.1") {
		t.Fatalf("a removed definition is listed:\n%s", expected)
	}
	nodes.expectCommand("backup --output backup.tar.gz"+atReflector, 0, "")

	// Without the switches, only the disk has the records, and then only the backup.
	for _, dataDirectory := range []string{"data", "restored"} {
		for _, name := range []string{"reflector", "switch1", "switch2"} {
			nodes.killNode(name)
		}
		settings := strings.Replace(reflectorConfig, "data_dir: data", "data_dir: "+dataDirectory, 1)
		if dataDirectory == "restored" {
			nodes.writeFile("restored.yaml", strings.ReplaceAll(settings, "HOST", nodes.address))
			nodes.expectCommand("restore backup.tar.gz --config restored.yaml", 0, "Restored")
		}
		nodes.startNode("reflector", "reflector", settings)
		nodes.startSwitch(1, bothLinks)
		nodes.startSwitch(2, bothLinks)
		nodes.waitForOutput("network list --admin switch2.sock", expected)
	}
}

func TestPrefixesBehindGuests(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.createNetwork("blue", 99, "", 1, 2)
	client, first, second := newRoutedGuest(t, 9, 2, 19), newRoutedGuest(t, 1, 1, 11), newRoutedGuest(t, 2, 1, 12)
	for _, owner := range []*namespace{first, second} {
		owner.runScript("ip route add local 10.244.0.0/16 dev lo; ip address add fd00:244::1/128 dev lo")
	}
	nodes.attachGuest(client, 1, "--vni 101")
	nodes.attachGuest(first, 1, "--vni 100 --ips 10.0.1.11,fd00:1::11 --prefixes 10.244.0.0/16,fd00:244::/48")
	nodes.attachGuest(second, 2, "--vni 100 --ips 10.0.1.12,fd00:1::12 --prefixes 10.244.0.0/16,10.244.7.0/24")
	nodes.expectCommand("vm update --prefixes 10.244.7.1/24"+formatVMFlags(2, 2), 2, "expected 10.244.7.0/24")
	client.waitForPing("10.244.7.1", "fd00:244::1")
	waitUntil(t, "both owners of a prefix get flows", func() bool {
		firstCount, secondCount := first.countEchoRequests(), second.countEchoRequests()
		for index := range 16 {
			client.waitForPing(fmt.Sprint("10.244.1.", 1+index))
		}
		return first.countEchoRequests() > firstCount && second.countEchoRequests() > secondCount
	})
	nodes.migrateGuest(2, 2, 1)
	nodes.waitForOutput("locate 10.244.7.1 --admin .", "prefixes  10.244.0.0/16")
	nodes.waitForOutput("show routes --network blue"+atReflector, "VM 02:00:00:00:00:02 in rack 1 of blue")
	count := first.countEchoRequests()
	for index := range 16 {
		client.waitForPing(fmt.Sprint("10.244.7.", 1+index))
	}
	if first.countEchoRequests() != count {
		t.Error("the owner of the shorter prefix has received packets for the longer one")
	}
	nodes.expectCommand("vm detach"+formatVMFlags(1, 2), 0, "detached")
	client.waitForPing("10.244.7.1")
	nodes.expectCommand("vm detach"+formatVMFlags(1, 1), 0, "detached")
	nodes.attachGuest(first, 1, "--vni 100")
	client.waitForPing("10.0.1.11")
	client.waitForText("ping -c 1 -W 1 10.244.7.1", "Net Unreachable")
}

func TestRackLeasesDeclaredAddress(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "busybox", "rdisc6")
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.createNetwork("blue", 99, "--dhcp --dns 10.0.0.2,fd00::53", 1)
	guest := newBareGuest(t, 1)
	nodes.attachGuest(guest, 1, "--vni 100 --ips 10.0.1.11,fd00:1::11")
	script := nodes.writeScript("lease.sh", `[ "$1" != bound ] || echo "leased $ip/$mask router $router dns $dns mtu $mtu"`)
	request := "busybox udhcpc -i eth0 -f -q -n -t 1 -T 1 -O mtu -r 10.0.1.99 -s " + script
	const lease = "leased 10.0.1.11/24 router 10.0.1.1 dns 10.0.0.2 mtu 1390"
	guest.waitForText(request, lease)
	for _, expected := range []string{"fd00:1::/64", "fd00::53", "1390", "fe80::bc00:ff:fe00:1"} {
		guest.waitForText("rdisc6 -1 -r 1 eth0", expected)
	}

	// The rack process has the subnet on its own disk.
	for _, name := range []string{"reflector", "switch1", "switch2"} {
		nodes.killNode(name)
	}
	requireNoError(t, nodes.processes["rack1"].Process.Signal(syscall.SIGTERM))
	requireNoError(t, nodes.processes["rack1"].Wait())
	nodes.startRack(1)
	guest.waitForText(request, lease)
}

func TestNetworksWithEqualAddressesAreIsolated(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.createNetwork("blue", 99, "", 1, 2)
	nodes.createNetwork("red", 199, "", 2)
	server, blueClient, redClient := newRoutedGuest(t, 1, 1, 11), newRoutedGuest(t, 2, 2, 12), newRoutedGuest(t, 3, 2, 12)
	nodes.attachGuest(server, 2, "--vni 100 --ips 10.0.1.11,fd00:1::11")
	nodes.attachGuest(blueClient, 1, "--vni 101")
	nodes.attachGuest(redClient, 1, "--vni 201")
	expectOnlyClient := func(permitted, other *namespace) {
		t.Helper()
		other.waitForText("ping -c 1 -W 1 10.0.1.11", "Net Unreachable")
		permitted.waitForPing("10.0.1.11", "fd00:1::11")
		count := server.countEchoRequests()
		if other.sendPings("10.0.1.11", "fd00:1::11"); server.countEchoRequests() != count {
			t.Fatal("a guest of another network has reached the server")
		}
	}
	expectOnlyClient(blueClient, redClient)
	nodes.expectCommand("network remove-subnet blue --vni 100"+atReflector, 0, "")
	nodes.addSubnet("red", 100, 1, "")
	expectOnlyClient(redClient, blueClient)

	// An unreachable switch would not hear of the next change.
	nodes.killNode("switch1")
	nodes.killNode("switch2")
	nodes.waitForOutput("show status"+atReflector, "reachable_switches: 0")
	for range 2 {
		nodes.expectCommand("network delete red"+atReflector, 1, "has not reached switch")
	}
	nodes.expectCommand("network delete red --force"+atReflector, 0, "")
	nodes.expectCommand("network add-subnet blue --vni 100 --gateway 10.0.1.1/24"+atReflector, 1, "VNI 100 from its former network is in effect, but has not reached switch")
	nodes.addSubnet("blue", 100, 1, "--force")
}
