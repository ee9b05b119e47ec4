package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// startKeepalived runs VRRP instance 1 with the given further settings, and returns the function that stops it.
func (nodes *testFabric) startKeepalived(guest *namespace, priority int, settings string) (stop func()) {
	nodes.writeFile(guest.name+".conf", fmt.Sprintf(`
global_defs {
  vrrp_version 3
}
vrrp_instance service {
  interface eth0
  virtual_router_id 1
  priority %d
  advert_int 0.5
%s
}
`, priority, settings))
	path := filepath.Join(nodes.directory, guest.name)
	command := guest.newCommand(fmt.Sprintf("keepalived --dont-fork --no-syslog --vrrp --use-file %s.conf --pid %[1]s.pid --vrrp_pid %[1]s.vrrp.pid", path))
	startProcess(nodes.t, command)
	stop = func() {
		// Both fail if the process has been stopped before. SIGKILL would leave its child running.
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
	}
	nodes.t.Cleanup(stop)
	return stop
}

const dualStackVirtualIPs = "virtual_ipaddress {\n192.168.0.100/24\n}\nvirtual_ipaddress_excluded {\nfd00::100/64 nodad\n}"

// waitForEcho waits until a ping of ip from client arrives at owner and is answered.
func waitForEcho(client, owner *namespace, ip string) {
	client.t.Helper()
	counter := "IcmpInEchos"
	if strings.Contains(ip, ":") {
		counter = "Icmp6InEchos"
	}
	waitUntil(client.t, "the owner of "+ip+" answers a ping", func() bool {
		previousCount := owner.readCounter(counter)
		return client.newCommand("ping -c 1 -W 0.5 "+ip).Run() == nil && owner.readCounter(counter) > previousCount
	})
}

func TestVRRPWithVirtualMAC(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "keepalived", "nstat")
	for name, test := range map[string]struct {
		ip  string
		mac fabric.MAC
	}{"IPv4": {"192.168.0.100", 0x00005e000101}, "IPv6": {"fd00::100", 0x00005e000201}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := newTestFabric(t)
			nodes.startTwoRacks()
			// Guests 1 and 2 are clients, and 3 to 5 routers. Odd ones are in rack 1.
			var guests [6]*namespace
			for index := 1; index < len(guests); index++ {
				guests[index] = newGuest(t, index)
				nodes.attachGuest(guests[index], 2-index%2, fmt.Sprint("--vni 100 --ip 192.168.0.", index))
			}
			expectMaster := func(index int, rackID fabric.RackID) {
				t.Helper()
				nodes.waitForLocation(test.mac, rackID)
				for _, client := range guests[1:3] {
					waitForEcho(client, guests[index], test.ip)
					client.waitForNeighbor(test.ip, test.mac)
				}
			}
			settings := "use_vmac\nvirtual_ipaddress {\n" + test.ip + "\n}"
			stopFirst := nodes.startKeepalived(guests[3], 200, settings)
			expectMaster(3, 1)
			stopSecond := nodes.startKeepalived(guests[4], 150, settings)
			nodes.startKeepalived(guests[5], 100, settings)
			stopFirst()
			expectMaster(4, 2)
			stopSecond()
			expectMaster(5, 1)
			nodes.startKeepalived(guests[3], 200, settings)
			expectMaster(3, 1)
			nodes.migrateGuest(3, 1, 2)
			expectMaster(3, 2)
		})
	}
}

func TestIPMovesToHostThatSendsNothing(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "arping", "ndisc6", "nstat")
	client, first, second := newGuest(t, 1), newGuest(t, 2), newGuest(t, 3)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100 --ip 192.168.0.1")
	nodes.attachGuest(first, 2, "--vni 100")
	nodes.attachGuest(second, 2, "--vni 100 --ip 192.168.0.3")
	first.waitForSuccess("ping -c 1 -W 1 192.168.0.1")
	first.waitForSuccess("ping -c 1 -W 1 fd00::1")
	nodes.waitForOwner("fd00::2", getGuestMAC(2))
	nodes.waitForOutput("show mac --admin switch1.sock", "192.168.0.2")
	for _, move := range []struct {
		from, to *namespace
		toIndex  int
	}{{first, second, 3}, {second, first, 2}} {
		move.from.runScript("ip address delete dev eth0 192.168.0.2/24; ip address delete dev eth0 fd00::2/64")
		move.to.runScript("ip address add dev eth0 192.168.0.2/24; ip address add dev eth0 fd00::2/64 nodad")
		client.expectSuccess("ip neighbor flush dev eth0")
		for _, ip := range []string{"192.168.0.2", "fd00::2"} {
			waitForEcho(client, move.to, ip)
			nodes.expectOwner(client, ip, getGuestMAC(move.toIndex))
		}
	}
}

func TestIPFailsOverToHostBehindFRRAndBack(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "keepalived", "ndisc6", "nstat")
	nodes, frr := startFabricWithFRR(t)
	client, primary := nodes.addFabricGuest(1, 1), nodes.addFabricGuest(2, 2)
	backup, bridgedClient := addBridgedGuest(frr, 3), addBridgedGuest(frr, 4)
	backup.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
	expectOwner := func(owner *namespace, index int) {
		t.Helper()
		for _, ip := range []string{"192.168.0.100", "fd00::100"} {
			for _, requester := range []*namespace{client, bridgedClient} {
				waitForEcho(requester, owner, ip)
				requester.waitForNeighbor(ip, getGuestMAC(index))
			}
			if owner == primary {
				nodes.waitForOwner(ip, getGuestMAC(index))
			} else {
				nodes.waitForOwner(ip, 0)
			}
			if output := client.resolveIP(ip); !strings.Contains(output, getGuestMAC(index).String()) {
				t.Errorf("%s does not resolve to guest %d: %s", ip, index, output)
			}
		}
	}
	for round := range 2 {
		stopPrimary := nodes.startKeepalived(primary, 200, dualStackVirtualIPs)
		if expectOwner(primary, 2); round == 0 {
			nodes.startKeepalived(backup, 100, dualStackVirtualIPs)
		}
		stopPrimary()
		expectOwner(backup, 3)
	}
}

func TestAddressesOfRemovedVTEPAreWithdrawn(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]string{"without the VTEP": "allow: [192.0.2.16/28]\ngateway: {segments: [100]}", "without the gateway": ""} {
		t.Run(name, func(t *testing.T) {
			nodes, frr := startFabricWithFRR(t)
			nodes.addFabricGuest(1, 1)
			addBridgedGuest(frr, 3).waitForSuccess("ping -c 1 -W 1 192.168.0.1")
			nodes.waitForLocation(getGuestMAC(3), 900)
			nodes.waitForOutput("show status --admin reflector.sock", "unsaved_addresses: 0")
			nodes.killNode("reflector")
			nodes.startNode("reflector", "reflector", reflectorConfig+"insecure: true\n"+settings)
			nodes.waitForLocation(getGuestMAC(3), fabric.NoRack)
			nodes.waitForLocation(packet.GetRackMAC(900), fabric.NoRack)
			nodes.waitForLocation(getGuestMAC(1), 1)
		})
	}
}

func TestRouterIDOfVTEPIsRefusedFromAnotherAddress(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "gobgpd", "gobgp")
	nodes := startGatewayFabric(t, `allow: [192.0.2.16/28]
gateway: {segments: [100], vteps: [{address: 192.0.2.20, rack: 900}, {address: 192.0.2.21, rack: 901, sources: [192.0.2.23/32]}]}`)
	startGoBGP(nodes.addUnderlayHost(22), "192.0.2.20", evpnFamilyOnly)
	nodes.waitForLog("reflector", "192.0.2.22 is not in gateway.vteps[0].sources")
	startGoBGP(nodes.addUnderlayHost(23), "192.0.2.21", evpnFamilyOnly)
	nodes.waitForOutput("show peers --admin reflector.sock", "192.0.2.21")
	if output := nodes.expectCommand("show peers --admin reflector.sock", 0, ""); strings.Contains(output, "192.0.2.20") {
		t.Errorf("the reflector has a session with the VTEP's router ID:\n%s", output)
	}
}
