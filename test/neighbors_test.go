package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

func (nodes *testFabric) listBindings(node string) []fabric.Binding {
	// A node that is starting has none.
	bindings, _ := client.Bind(api.ListBindings, api.AddressFilter{Limit: 1000})(client.NewUnix(filepath.Join(nodes.directory, node+".sock")), nodes.t.Context())
	return slices.DeleteFunc(bindings, func(binding fabric.Binding) bool { return binding.IsWithdrawn() })
}

// waitForOwner waits until every node binds ip to expected, or has no live binding if that is zero.
func (nodes *testFabric) waitForOwner(ip string, expected fabric.MAC) {
	nodes.t.Helper()
	for _, node := range []string{"reflector", "switch1", "switch2"} {
		waitUntil(nodes.t, fmt.Sprintf("%s binds %s to %v", node, ip, expected), func() bool {
			for _, binding := range nodes.listBindings(node) {
				if binding.IP.String() == ip {
					return binding.MAC == expected
				}
			}
			return expected == 0
		})
	}
}

// waitForIP waits until every node has ip for expected, as a binding or in its route. Of a new guest's IPv4 addresses, any may get into the route.
func (nodes *testFabric) waitForIP(ip string, expected fabric.MAC) {
	nodes.t.Helper()
	for _, node := range []string{"reflector", "switch1", "switch2"} {
		client := client.NewUnix(filepath.Join(nodes.directory, node+".sock"))
		waitUntil(nodes.t, fmt.Sprintf("%s has %s for %v", node, ip, expected), func() bool {
			info, err := client.GetAddress(nodes.t.Context(), fabric.Key{VNI: 100, MAC: expected})
			return err == nil && info != nil && !info.IsWithdrawn() && info.IP.String() == ip ||
				slices.ContainsFunc(nodes.listBindings(node), func(binding fabric.Binding) bool {
					return !binding.IsWithdrawn() && binding.IP.String() == ip && binding.MAC == expected
				})
		})
	}
}

// resolveIP returns the output of one multicast request for ip.
func (guest *namespace) resolveIP(ip string) string {
	command := "arping -b -f -w 1 -I eth0 " + ip
	if strings.Contains(ip, ":") {
		command = "ndisc6 -1 -r 1 " + ip + " eth0"
	}
	output, _ := guest.newCommand(command).CombinedOutput()
	return strings.ToLower(string(output))
}

func (guest *namespace) waitForResolution(ip string, expected fabric.MAC) {
	guest.t.Helper()
	waitUntil(guest.t, fmt.Sprintf("%s resolves to %v", ip, expected), func() bool { return strings.Contains(guest.resolveIP(ip), expected.String()) })
}

// expectSuppression requires answers for ips while their owner cannot give any.
func expectSuppression(client, owner *namespace, mac fabric.MAC, ips ...string) {
	client.t.Helper()
	owner.expectSuccess("tc qdisc add dev eth0 root pfifo limit 0")
	for _, ip := range ips {
		client.waitForResolution(ip, mac)
	}
	owner.expectSuccess("tc qdisc delete dev eth0 root")
}

// newIPv6Guest returns a namespace whose only configured address is fd00::index.
func newIPv6Guest(t *testing.T, index int) *namespace {
	guest := newGuest(t, index)
	guest.expectSuccess("ip -4 address flush dev eth0")
	return guest
}

func TestSwitchesAnswerForEveryDeclaredIPOfHost(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "arping", "ndisc6", "tc")
	for name, flags := range map[string]string{"unmanaged": "", "managed": "--managed"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, server := newGuest(t, 1), newGuest(t, 2)
			server.expectSuccess("ip address add 192.168.0.20/24 dev eth0")
			server.expectSuccess("ip address add fd00::20/64 dev eth0 nodad")
			server.expectSuccess("sysctl net.ipv6.conf.eth0.forwarding=1")
			nodes := newTestFabric(t)
			nodes.startTwoRacks()
			nodes.attachGuest(client, 1, "--vni 100 --ip 192.168.0.1")
			nodes.attachGuest(server, 2, "--vni 100 --ip 192.168.0.2 --ips 192.168.0.2,192.168.0.20,fd00::2,fd00::20 "+flags)
			nodes.waitForLocation(getGuestMAC(2), 2)
			ips := []string{"192.168.0.20", "fd00::2", "fd00::20"}
			for _, ip := range ips {
				client.waitForSuccess("ping -c 1 -W 1 " + ip)
				nodes.waitForIP(ip, getGuestMAC(2))
			}
			nodes.waitForIP("192.168.0.2", getGuestMAC(2))
			nodes.expectCommand("show ip fd00::20 --admin switch1.sock", 0, getGuestMAC(2).String())
			expectSuppression(client, server, getGuestMAC(2), append(ips, "192.168.0.2")...)

			client.expectSuccess("ip neighbor flush dev eth0")
			client.waitForSuccess("ping -c 1 -W 1 fd00::20")
			if entry := client.expectSuccess("ip neighbor show fd00::20"); !strings.Contains(entry, "router") {
				t.Errorf("the switch's answer lacks the owner's R flag: %s", entry)
			}
			client.expectSuccess("ip address add fd00::20/64 dev eth0")
			waitUntil(t, "duplicate address detection reaches the owner", func() bool {
				return strings.Contains(client.expectSuccess("ip address show dev eth0"), "dadfailed")
			})
		})
	}
}

func TestIPv6OnlyHostMigratesAndAges(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "ndisc6", "tc")
	client, server := newIPv6Guest(t, 1), newIPv6Guest(t, 2)
	// Without a link-local address, DAD and router solicitations, the guest sends no frame that names an IP.
	server.expectSuccess("sysctl net.ipv6.conf.eth0.addr_gen_mode=1 net.ipv6.conf.eth0.router_solicitations=0")
	nodes := newTestFabric(t)
	const addressTimeout = 2 * time.Second
	nodes.startTwoRacksWith(fmt.Sprint(bothLinks, "\naddress_timeout: ", addressTimeout))
	nodes.attachGuest(client, 1, "--vni 100")
	nodes.attachGuest(server, 2, "--vni 100")
	server.waitForSuccess("ping -c 1 -W 1 fd00::1")
	nodes.waitForOwner("fd00::2", getGuestMAC(2))
	for _, move := range [][2]fabric.RackID{{2, 1}, {1, 2}} {
		nodes.migrateGuest(2, move[0], move[1])
		client.waitForSuccess("ping -c 1 -W 1 fd00::2")
	}

	server.expectSuccess("ip address add fd00::20/64 dev eth0")
	nodes.waitForOwner("fd00::20", getGuestMAC(2))
	server.expectSuccess("ip address delete fd00::20/64 dev eth0")
	nodes.waitForOwner("fd00::20", 0)
	// A whole address timeout has passed, in which the idle guest has answered probes.
	nodes.waitForOwner("fd00::2", getGuestMAC(2))
	nodes.waitForLocation(getGuestMAC(2), 2)

	server.expectSuccess("tc qdisc add dev eth0 root pfifo limit 0")
	nodes.waitForLocation(getGuestMAC(2), fabric.NoRack)
	if output := client.resolveIP("fd00::2"); strings.Contains(output, getGuestMAC(2).String()) {
		t.Errorf("a switch answered for a host that has aged out: %s", output)
	}
}

func (guest *namespace) waitForNeighbor(ip string, expected fabric.MAC) {
	guest.t.Helper()
	waitUntil(guest.t, fmt.Sprintf("the neighbor cache has %s at %v", ip, expected), func() bool {
		return strings.Contains(guest.expectSuccess("ip neighbor show "+ip), expected.String())
	})
}

// expectOwner requires that the client's cache, which sends no request meanwhile, and then every answer name expected.
func (nodes *testFabric) expectOwner(client *namespace, ip string, expected fabric.MAC) {
	nodes.t.Helper()
	client.waitForNeighbor(ip, expected)
	nodes.waitForOwner(ip, expected)
	if output := client.resolveIP(ip); !strings.Contains(output, expected.String()) {
		nodes.t.Errorf("%s does not resolve to %v: %s", ip, expected, output)
	}
	client.waitForSuccess("ping -c 1 -W 1 " + ip)
}

func TestKeepalivedMovesVirtualIPs(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "arping", "ndisc6", "keepalived")
	client, primary, backup := newGuest(t, 1), newGuest(t, 2), newGuest(t, 3)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100 --ip 192.168.0.1")
	nodes.attachGuest(primary, 2, "--vni 100 --ip 192.168.0.2")
	nodes.attachGuest(backup, 1, "--vni 100 --ip 192.168.0.3")
	primary.waitForSuccess("ping -c 1 -W 1 192.168.0.3")
	ips := []string{"192.168.0.100", "fd00::100"}
	expectOwner := func(index int) {
		t.Helper()
		for _, ip := range ips {
			nodes.expectOwner(client, ip, getGuestMAC(index))
		}
	}
	stopPrimary := nodes.startKeepalived(primary, 200, dualStackVirtualIPs)
	for _, ip := range ips {
		client.waitForSuccess("ping -c 1 -W 1 " + ip)
	}
	nodes.startKeepalived(backup, 100, dualStackVirtualIPs)
	expectOwner(2)
	stopPrimary()
	expectOwner(3)
	nodes.startKeepalived(primary, 200, dualStackVirtualIPs)
	expectOwner(2)
}

func TestIPMovesWithoutAnnouncement(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "arping", "ndisc6")
	client, first, second := newGuest(t, 1), newGuest(t, 2), newGuest(t, 3)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100 --ip 192.168.0.1")
	for offset, guest := range []*namespace{first, second} {
		nodes.attachGuest(guest, 2, "--vni 100")
		waitUntil(t, "the guest's record has its IPv4 address", func() bool {
			guest.expectSuccess(fmt.Sprint("arping -U -c 1 -I eth0 192.168.0.", 2+offset))
			output, _ := nodes.runCommand("show mac --admin switch1.sock")
			return strings.Contains(output, fmt.Sprint("192.168.0.", 2+offset))
		})
	}
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
	client.waitForSuccess("ping -c 1 -W 1 fd00::2")
	nodes.waitForOwner("fd00::2", getGuestMAC(2))

	// The new owner sends only its duplicate address detection, and an ordinary ARP request.
	for _, prefix := range []string{"fd00::2/64", "192.168.0.2/24"} {
		first.expectSuccess("ip address delete dev eth0 " + prefix)
		second.expectSuccess("ip address add dev eth0 " + prefix)
	}
	second.expectSuccess("arping -f -w 10 -s 192.168.0.2 -I eth0 192.168.0.1")
	nodes.expectOwner(client, "192.168.0.2", getGuestMAC(3))
	nodes.expectOwner(client, "fd00::2", getGuestMAC(3))

	// The first guest no longer answers at the IP in its record.
	nodes.migrateGuest(2, 2, 1)
	client.waitForResolution("192.168.0.2", getGuestMAC(3))
	if output := client.resolveIP("192.168.0.2"); strings.Contains(output, getGuestMAC(2).String()) {
		t.Errorf("the former owner's migration brought its IP back: %s", output)
	}
}

func TestIPsPastLimitStayReachable(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	client, server := newGuest(t, 1), newGuest(t, 2)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100 --ip 192.168.0.1")
	nodes.attachGuest(server, 2, "--vni 100 --ip 192.168.0.2")
	nodes.waitForLocation(getGuestMAC(2), 2)
	const ipCount = fabric.MaxBindingsPerMAC + 8
	for index := range ipCount {
		ip := fmt.Sprint("192.168.0.", 100+index)
		server.expectSuccess("ip address add dev eth0 " + ip + "/24")
		client.waitForSuccess("ping -c 1 -W 1 " + ip)
	}
	waitUntil(t, "a switch logs the limit", func() bool {
		return strings.Contains(string(nodes.readFile("switch1.log"))+string(nodes.readFile("switch2.log")), "further IP addresses")
	})
	bindings := slices.DeleteFunc(nodes.listBindings("reflector"), func(binding fabric.Binding) bool { return binding.MAC != getGuestMAC(2) })
	if len(bindings) >= ipCount {
		t.Errorf("the reflector has %d bindings of one MAC, expected about %d", len(bindings), fabric.MaxBindingsPerMAC)
	}
}

func TestBindingsSurviveRestarts(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	client, server := newIPv6Guest(t, 1), newIPv6Guest(t, 2)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100")
	nodes.attachGuest(server, 2, "--vni 100")
	server.waitForSuccess("ping -c 1 -W 1 fd00::1")
	nodes.waitForOwner("fd00::2", getGuestMAC(2))
	// The guest cannot be learned again.
	server.expectSuccess("ip link set eth0 down")

	t.Log("the switches restore an empty reflector")
	nodes.killNode("reflector")
	if err := os.RemoveAll(filepath.Join(nodes.directory, "data")); err != nil {
		t.Fatal(err)
	}
	nodes.startNode("reflector", "reflector", reflectorConfig)
	nodes.waitForOwner("fd00::2", getGuestMAC(2))
	nodes.waitForOutput("show status --admin reflector.sock", "unsaved_addresses: 0")

	t.Log("the disk restores every node")
	for _, name := range []string{"reflector", "switch1", "switch2"} {
		nodes.killNode(name)
	}
	nodes.startNode("reflector", "reflector", reflectorConfig)
	nodes.startSwitch(1, bothLinks)
	nodes.startSwitch(2, bothLinks)
	nodes.waitForOwner("fd00::2", getGuestMAC(2))
}

func TestMulticastReachesEachMemberOnce(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	sender := newGuest(t, 1)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(sender, 1, "--vni 100 --ip 192.168.0.1")
	groups := map[string]string{"239.1.2.3": "192.168.0.", "ff05::123": "fd00::"}
	// Guest 2 is in the sender's rack, 3 and 4 in the other, and 5 in another tenant segment.
	for offset, vni := range []int{100, 100, 100, 101} {
		index := 2 + offset
		member := newGuest(t, index)
		member.expectSuccess("sysctl net.ipv4.icmp_echo_ignore_broadcasts=0")
		nodes.attachGuest(member, min(1+offset, 2), fmt.Sprintf("--vni %d --ip 192.168.0.%d", vni, index))
		// Once an autojoin address has passed DAD, Linux replies with the group as its source, which the sender drops.
		member.expectSuccess("sysctl net.ipv6.conf.eth0.dad_transmits=200")
		for group, prefix := range groups {
			member.expectSuccess("ip address add dev eth0 autojoin " + group)
			if vni == 100 {
				member.waitForSuccess("ping -c 1 -W 1 " + prefix + "1")
			}
		}
	}
	for group, prefix := range groups {
		// ping ends at the first reply to its last request, so only the first request counts.
		output := sender.expectSuccess(fmt.Sprintf("ping -L -n -c 2 -I eth0 -I %s1 %s", prefix, group))
		for index, expectedCount := range map[int]int{2: 1, 3: 1, 4: 1, 5: 0} {
			if count := strings.Count(output, fmt.Sprintf("from %s%d: icmp_seq=1 ", prefix, index)); count != expectedCount {
				t.Errorf("guest %d answered %d times, expected %d:\n%s", index, count, expectedCount, output)
			}
		}
	}
}

func TestSilentHostOnStaticSegment(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	client, silent := newGuest(t, 1), newGuest(t, 2)
	silent.expectSuccess("sysctl net.ipv6.conf.eth0.disable_ipv6=1")
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100 --ip 192.168.0.1")
	nodes.attachGuest(silent, 2, "--vni 100")
	nodes.waitForLocation(getGuestMAC(1), 1)
	if client.newCommand("ping -c 1 -W 1 192.168.0.2").Run() == nil {
		t.Fatal("the host is reachable without static_segments, so it is not silent")
	}
	for _, name := range []string{"switch1", "switch2"} {
		nodes.writeFile(name+".yaml", strings.Replace(string(nodes.readFile(name+".yaml")), "rack: 2,", "rack: 2, static_segments: [100],", 1))
		nodes.expectCommand(fmt.Sprintf("config apply --admin %s.sock %[1]s.yaml", name), 0, "static_segments")
	}
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
	nodes.waitForLocation(getGuestMAC(2), 2)
}
