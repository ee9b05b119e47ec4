package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/link/mtu"
)

// setUnderlayMTU reloads the named nodes with another underlay_mtu.
func (nodes *testFabric) setUnderlayMTU(value int, names ...string) {
	nodes.t.Helper()
	for _, name := range names {
		text, err := os.ReadFile(filepath.Join(nodes.directory, name+".yaml"))
		if err != nil {
			nodes.t.Fatal(err)
		}
		settings, _, _ := strings.Cut(string(text), "\nunderlay_mtu:")
		nodes.writeFile(name+".yaml", fmt.Sprint(settings, "\nunderlay_mtu: ", value))
		nodes.expectCommand(fmt.Sprintf("config apply %s.yaml --admin %[1]s.sock", name), 0, "underlay_mtu")
	}
}

// expectPathMTUDiscovery raises the MTU of both guests above the limit, and requires that TCP works after an ICMP error.
func expectPathMTUDiscovery(client, server *namespace, serverIndex, guestMTU, expectedMTU int) {
	t := client.t
	t.Helper()
	for _, guest := range []*namespace{client, server} {
		guest.runScript(fmt.Sprintf("ip link set eth0 mtu %d; ip route flush cache; ip -6 route flush cache", guestMTU))
	}
	for _, address := range []string{fmt.Sprint("192.168.0.", serverIndex), fmt.Sprint("fd00::", serverIndex)} {
		client.waitForSuccess("ping -c 1 -W 1 " + address)
		client.waitForSuccess("timeout 10 iperf3 --bytes 2M --client " + address)
		if route := client.expectSuccess("ip route get " + address); !strings.Contains(route, fmt.Sprint(" mtu ", expectedMTU)) {
			t.Errorf("the route is %q, expected the path MTU %d", route, expectedMTU)
		}
	}
}

func TestGuestsUseTheWholeUnderlayMTU(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "iperf3")
	for underlayMTU, guestMTU := range map[int]int{1610: 1500, 9216: 9106} {
		t.Run(fmt.Sprint(guestMTU), func(t *testing.T) {
			client, server, nodes := newGuest(t, 1), newGuest(t, 2), newTestFabric(t)
			nodes.underlay = newNamespace(t)
			nodes.underlay.expectSuccess(fmt.Sprint("ip link set lo mtu ", underlayMTU))
			// Each rack has its own switch, so every frame is tunneled.
			nodes.startNode("reflector", "reflector", reflectorConfig)
			for index := 1; index <= 2; index++ {
				nodes.startSwitch(index, fmt.Sprintf("links: [{rack: %d, address: \"HOST:%d\"}]", index, 1898+2*index))
				nodes.startRack(index)
			}
			nodes.waitUntilSettled("switch1", "switch2")
			nodes.setUnderlayMTU(underlayMTU, "switch1", "switch2", "rack1", "rack2")
			for index, guest := range []*namespace{client, server} {
				guest.expectSuccess(fmt.Sprint("ip link set eth0 mtu ", guestMTU))
				nodes.attachGuest(guest, index+1, fmt.Sprint("--vni 100 --ip 192.168.0.", index+1))
				nodes.waitForLocation(getGuestMAC(index+1), fabric.RackID(index+1))
			}
			client.waitForSuccess(fmt.Sprintf("ping -c 1 -W 1 -M do -s %d 192.168.0.2", guestMTU-28))
			client.waitForSuccess(fmt.Sprintf("ping -c 1 -W 1 -M do -s %d fd00::2", guestMTU-48))
			server.expectSuccess("sysctl net.ipv4.icmp_echo_ignore_broadcasts=0")
			client.waitForSuccess(fmt.Sprintf("ping -b -c 1 -W 1 -M do -s %d 192.168.0.255", guestMTU-28))
			startIperfServer(server)
			t.Log(client.expectSuccess("iperf3 --client 192.168.0.2 --bytes 50M"))
			if count := nodes.underlay.readCounter("IpFragCreates") + client.readCounter("IcmpInDestUnreachs"); count != 0 {
				t.Errorf("%d underlay fragments and ICMP errors, expected none", count)
			}

			// The first node on the path with a lower limit answers: the egress switch, the ingress switch, then the rack.
			for index, name := range []string{"switch2", "switch1", "rack1"} {
				lowerMTU := 1500 - 10*index
				nodes.setUnderlayMTU(lowerMTU, name)
				expectPathMTUDiscovery(client, server, 2, guestMTU, lowerMTU-mtu.Overhead)
				nodes.waitForLog(name, "dropped an oversize frame")
			}
		})
	}
}

func TestOversizePacketsAreAnsweredWithICMP(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "iperf3")
	nodes, frr := startFabricWithFRR(t)
	server, client, bridged := nodes.addFabricGuest(1, 1), nodes.addFabricGuest(2, 2), addBridgedGuest(frr, 3)
	startIperfServer(server)
	expectPathMTUDiscovery(client, server, 1, 1500, mtu.DefaultGuestMTU)
	nodes.waitForLog("rack2", "dropped an oversize frame")

	// Plain VXLAN leaves a third party's host 1,450 bytes.
	frr.host.expectSuccess("ip link set vxlan100 mtu 1450")
	expectPathMTUDiscovery(bridged, server, 1, 1450, mtu.DefaultGuestMTU)
}
