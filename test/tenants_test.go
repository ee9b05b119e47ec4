package test

import (
	"fmt"
	"strings"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/link/mtu"
)

// The nodes start in the reverse of the manual's order, with TLS among them and TCP-MD5 to FRR. Two tenant
// segments use the same MAC and IP addresses.
func TestTwoTenantsBehindFRRWithTLSSurviveRestarts(t *testing.T) {
	t.Parallel()
	requirePrograms(t, zebraPath, bgpdPath, "vtysh", "nstat")
	nodes := newGatewayFabric(t, "")
	nodes.expectCommand("cert --reflector 10.255.0.1 --switch 10.0.0.1,10.0.0.2", 0, "")
	nodes.reflectorText = reflectorConfig + reflectorTLS + "sealing: off\n" + strings.Replace(readExample(t, "# reflector.yaml"), "[100]", "[100-101]", 1)
	startSwitch := func(index int) {
		nodes.startSwitch(index, fmt.Sprintf("tls: {ca: pki/ca.crt, certificate: pki/switch-10.0.0.%d.pem}\nsealing: off\nvxlan: true\n%s", index, bothLinks))
	}
	host, devices := nodes.addUnderlayHost(20), readExample(t, "# Linux devices")
	host.runScript(devices + strings.NewReplacer("100", "101", "route add", "route replace").Replace(devices))
	frr := startFRR(host, readExample(t, "! frr.conf"))
	nodes.startRack(1)
	nodes.startRack(2)
	var guests, bridged [2]*namespace
	for index := range guests {
		guests[index], bridged[index] = newGuest(t, 1), addBridgedGuest(frr, 3)
		host.runScript(fmt.Sprintf("ip link set guest3 down; ip link set guest3 name tenant%d; ip link set tenant%[1]d master br%d up", index, 100+index))
		bridged[index].expectSuccess("ip address replace fd00::3/64 dev eth0 nodad")
		nodes.waitForOutput(fmt.Sprintf("show status --admin rack%d.sock", index+1), "settled")
		nodes.attachGuest(guests[index], index+1, fmt.Sprint("--ip 192.168.0.1 --vni ", 100+index))
	}
	startSwitch(1)
	startSwitch(2)
	nodes.startReflector()
	expectTraffic := func(after string) {
		t.Helper()
		t.Log("after", after)
		for index, guest := range guests {
			for _, prefix := range []string{"192.168.0.", "fd00::"} {
				guest.expectSuccess("ip neighbor flush dev eth0")
				bridged[index].expectSuccess("ip neighbor flush dev eth0")
				waitForEcho(guest, bridged[index], prefix+"3")
				waitForEcho(bridged[index], guest, prefix+"1")
			}
		}
	}
	expectTraffic("the start")
	nodes.expectCommand("vm migrate --vni 101 --mac 02:00:00:00:00:01 --admin rack2.sock --rack 2 --to-admin rack1.sock --to-rack 1", 0, "migrated")
	expectTraffic("a migration")
	for _, name := range []string{"reflector", "switch1", "switch2"} {
		nodes.killNode(name)
	}
	nodes.reflectorText = strings.Replace(nodes.reflectorText, "data_dir: data", "data_dir: empty", 1)
	startSwitch(2)
	nodes.startReflector()
	expectTraffic("the restart of one switch, and of the reflector with an empty disk")
	startSwitch(1)
	killProcess(t, frr.process)
	frr.startBGPD()
	expectTraffic("the restart of bgpd")
	// zebra 8.4 removes a next hop of an Ethernet segment only if the current bgpd has added it.
	frr.waitForOutput("show bgp l2vpn evpn es", []string{"10.0.0.1(A),10.0.0.2(A)"})
	nodes.killNode("switch2")
	frr.waitForOutput("show evpn es", []string{"10.0.0.1"}, "10.0.0.2")
	expectTraffic("the failure of a switch")
	for index, guest := range guests {
		otherCount := bridged[1-index].readCounter("IpInReceives") + guests[1-index].readCounter("IpInReceives")
		expectEachBroadcastOnce(t, guest, bridged[index])
		if leakCount := bridged[1-index].readCounter("IpInReceives") + guests[1-index].readCounter("IpInReceives") - otherCount; leakCount != 0 {
			t.Errorf("%d packets of tenant segment %d reached the other", leakCount, 100+index)
		}
	}
}

// The VM has only an IPv6 address, and boots behind FRR.
func TestIPv6OnlyVMMovesBetweenFRRAndTheFabric(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nstat")
	for name, flags := range map[string]string{"unmanaged": "", "managed": " --managed"} {
		t.Run(name, func(t *testing.T) {
			nodes, frr := startFabricWithFRR(t)
			clients, vm := []*namespace{nodes.addFabricGuest(1, 1), addBridgedGuest(frr, 3)}, newNamespace(t)
			frr.host.expectSuccess("ip link add vm up master br100 type veth peer name veth netns " + vm.name)
			vm.runScript(fmt.Sprintf(`ip link add vm up address %v mtu %d type bridge mcast_snooping 0; ip address add fd00::2/64 dev vm nodad
				ip tuntap add eth0 mode tap; sysctl net.ipv6.conf.eth0.disable_ipv6=1 net.ipv6.conf.veth.disable_ipv6=1
				ip link set eth0 mtu %[2]d master vm up; ip link set veth mtu %[2]d up`, getGuestMAC(2), mtu.DefaultGuestMTU))
			expectLocation := func(rackID fabric.RackID) {
				t.Helper()
				vm.waitForSuccess("ping -c 1 -W 0.5 fd00::1")
				nodes.waitForLocation(getGuestMAC(2), rackID)
				for _, client := range clients {
					client.expectSuccess("ip neighbor flush dev eth0")
					waitForEcho(client, vm, "fd00::2")
				}
			}
			const address = " --vni 100 --mac 02:00:00:00:00:02"
			for range 2 {
				vm.expectSuccess("ip link set veth master vm")
				expectLocation(900)
				vm.expectSuccess("ip link set veth nomaster")
				nodes.attachGuest(vm, 2, address+flags)
				expectLocation(2)
				nodes.expectCommand("vm detach --admin rack2.sock --rack 2"+address, 0, "detached")
			}
		})
	}
}
