package test

import (
	"strings"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

// keepalived gives up its addresses for three advertisement intervals after any loss of carrier.
func TestMigrationKeepsCarrierOfTAPDevice(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	client, guest := newGuest(t, 1), newGuest(t, 2)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100")
	nodes.attachGuest(guest, 2, "--vni 100 --ip 192.168.0.2")
	const readChangeCount = "cat /sys/class/net/eth0/carrier_changes"
	before := guest.expectSuccess(readChangeCount)
	for _, move := range [][2]fabric.RackID{{2, 1}, {1, 1}, {1, 2}} {
		nodes.expectCommand("vm detach --migration"+formatVMFlags(int(move[0]), 2), 0, "detached")
		nodes.attachGuest(guest, int(move[1]), "--vni 100 --ip 192.168.0.2")
		nodes.waitForLocation(getGuestMAC(2), move[1])
		client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
	}
	nodes.migrateGuest(2, 2, 1)
	if after := guest.expectSuccess(readChangeCount); after != before {
		t.Errorf("carrier_changes rose from %s to %s", strings.TrimSpace(before), after)
	}
	nodes.expectCommand("vm attach --tap eth0 --netns "+guest.name+formatVMFlags(2, 2), 2, "not in use")

	nodes.expectCommand("vm detach --migration"+formatVMFlags(1, 2), 0, "detached")
	waitUntil(t, "a device without a destination loses its carrier", func() bool { return guest.expectSuccess(readChangeCount) != before })
	nodes.attachGuest(guest, 2, "--vni 100 --ip 192.168.0.2")
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
}

// The redirection takes all input of an interface, so a wrong name would disconnect the host.
func TestAttachRefusesInterfaceOfHost(t *testing.T) {
	t.Parallel()
	host := newNamespace(t)
	host.runScript("ip link add br0 type bridge; ip tuntap add tun0 mode tun; ip link add uplink type veth peer name member; " +
		"ip address add 10.9.0.1/24 dev uplink; ip link set member master br0; ip tuntap add vm0 mode tap")
	for _, name := range []string{"lo", "br0", "tun0", "uplink", "member", "vm0"} {
		host.expectSuccess("ip link set mtu 1390 dev " + name)
	}
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	attach := "vm attach --netns " + host.name + " --interface "
	nodes.expectCommand(attach+"vm0"+formatVMFlags(1, 1), 0, "attached")
	for name, expected := range map[string]string{
		"lo": "expected a TAP device or a veth", "br0": "its type is bridge", "tun0": "expected a TAP device or a veth",
		"uplink": "it has the address 10.9.0.1", "member": "it is a member of a bridge",
		"evpn" + strings.TrimSpace(host.expectSuccess("cat /sys/class/net/vm0/ifindex")): "a rack process's own device",
	} {
		nodes.expectCommand(attach+name+formatVMFlags(1, 2), 2, expected)
		if filters := host.expectSuccess("tc filter show ingress dev " + name); filters != "" && !strings.HasPrefix(name, "evpn") {
			t.Errorf("%s has filters:\n%s", name, filters)
		}
	}
}
