package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// formatVMFlags names guest index of VNI 100 in a rack.
func formatVMFlags(rackID, index int) string {
	return fmt.Sprintf(" --admin rack%d.sock --rack %[1]d --vni 100 --mac %v", rackID, getGuestMAC(index))
}

func (nodes *testFabric) waitForState(rackID, index int, expected api.VMState) {
	nodes.t.Helper()
	nodes.waitForOutput("vm list"+formatVMFlags(rackID, index), string(expected))
}

func (nodes *testFabric) getRecord(mac fabric.MAC) fabric.Address {
	nodes.t.Helper()
	info, err := client.NewUnix(filepath.Join(nodes.directory, "reflector.sock")).GetAddress(nodes.t.Context(), fabric.Key{VNI: 100, MAC: mac})
	if err != nil || info == nil {
		nodes.t.Fatalf("the reflector has no record of %v: %v", mac, err)
	}
	return info.Address
}

// expectStableLocation requires that the record of mac is in expected, and stays the same through the reclaim probes.
func (nodes *testFabric) expectStableLocation(mac fabric.MAC, expected fabric.RackID) fabric.Address {
	nodes.t.Helper()
	nodes.waitForLocation(mac, expected)
	before := nodes.getRecord(mac)
	time.Sleep(1500 * time.Millisecond)
	if after := nodes.getRecord(mac); after != before || after.Location() != expected {
		nodes.t.Errorf("the record changed from %+v to %+v, expected it to stay in rack %d", before, after, expected)
	}
	return before
}

// newSilentGuest returns a guest without IPv6, which sends nothing unasked.
func newSilentGuest(t *testing.T, index int) *namespace {
	guest := newGuest(t, index)
	guest.expectSuccess("sysctl net.ipv6.conf.eth0.disable_ipv6=1")
	return guest
}

func TestManagedVMLeavesDeadPortForGood(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	for name, crash := range map[string]string{"deleted device": "ip link delete eth0", "stopped guest": "ip link set eth0 down"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, crashed, replacement := newGuest(t, 1), newGuest(t, 2), newGuest(t, 2)
			nodes := newTestFabric(t)
			nodes.startTwoRacks()
			nodes.attachGuest(client, 2, "--vni 100")
			nodes.attachGuest(crashed, 2, "--vni 100 --ip 192.168.0.2 --managed --sequence 100")
			nodes.expectCommand("vm wait"+formatVMFlags(2, 2), 0, "durable")
			crashed.expectSuccess(crash)
			nodes.attachGuest(replacement, 1, "--vni 100 --ip 192.168.0.2 --managed --sequence 200")
			if record := nodes.expectStableLocation(getGuestMAC(2), 1); record.Sequence != 200 {
				t.Errorf("the sequence number is %d, expected 200", record.Sequence)
			}
			// The client shares its rack with the dead port.
			client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
			nodes.expectCommand("vm detach"+formatVMFlags(2, 2), 0, "detached")
			nodes.expectStableLocation(getGuestMAC(2), 1)
			nodes.waitUntilSettled("rack1", "rack2")
		})
	}
}

func TestVMsSurviveRestartOfRackProcess(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	client, unmanaged, managed, lost, detached := newGuest(t, 1), newSilentGuest(t, 2), newSilentGuest(t, 3), newGuest(t, 4), newGuest(t, 5)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100")
	nodes.attachGuest(unmanaged, 2, "--vni 100 --ip 192.168.0.2")
	nodes.attachGuest(managed, 2, "--vni 100 --managed --inactive")
	nodes.attachGuest(lost, 2, "--vni 100")
	nodes.attachGuest(detached, 2, "--vni 100")
	nodes.expectCommand("vm attach --ip 192.168.0.6 --managed --sequence 100"+formatVMFlags(2, 6), 0, "attached")
	nodes.expectCommand("vm activate"+formatVMFlags(2, 3), 0, "activated")
	nodes.expectCommand("vm detach"+formatVMFlags(2, 5), 0, "detached")

	nodes.killNode("rack2")
	lost.expectSuccess("ip link delete eth0")
	nodes.expectCommand("vm attach --ip 192.168.0.6 --managed --sequence 200"+formatVMFlags(1, 6), 0, "attached")
	nodes.waitForLocation(getGuestMAC(6), 1)
	nodes.startRack(2)
	for _, index := range []int{2, 3} {
		nodes.waitForState(2, index, api.VMDurable)
		client.waitForSuccess(fmt.Sprint("ping -c 1 -W 1 192.168.0.", index))
	}
	nodes.waitForState(2, 6, api.VMSuperseded)
	nodes.expectStableLocation(getGuestMAC(6), 1)
	nodes.expectCommand("vm wait"+formatVMFlags(2, 5), 2, "does not host the VM")
	nodes.expectCommand("vm wait"+formatVMFlags(2, 4), 1, "no such device")
	nodes.waitForOutput("show status --admin rack2.sock", "devices_failed")

	nodes.attachGuest(newGuest(t, 4), 2, "--vni 100")
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.4")
	nodes.waitUntilSettled("rack2")
}

func TestRepeatedAttachChangesNothing(t *testing.T) {
	t.Parallel()
	guest := newGuest(t, 1)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(guest, 1, "--vni 100 --managed")
	nodes.expectCommand("vm wait"+formatVMFlags(1, 1), 0, "durable")
	before := nodes.getRecord(getGuestMAC(1))
	nodes.attachGuest(guest, 1, "--vni 100 --managed")
	nodes.attachGuest(guest, 1, "--vni 100 --managed --inactive")
	var list []api.VMStatus
	if err := json.Unmarshal([]byte(nodes.expectCommand("vm list --json --admin rack1.sock", 0, "")), &list); err != nil {
		t.Fatal(err)
	}
	if len(list) != 1 || list[0].State != api.VMDurable || list[0].TAP != "eth0" || list[0].Sequence != before.Sequence {
		t.Errorf("the list is %+v, expected one durable VM on eth0 with sequence %d", list, before.Sequence)
	}
	nodes.expectCommand("vm attach --tap eth0 --netns "+guest.name+formatVMFlags(1, 1), 2, "with other settings")

	nodes.killNode("reflector")
	nodes.attachEmulatedVM(1, 100, 2)
	nodes.expectCommand("vm wait --timeout 300ms"+formatVMFlags(1, 2), 1, "pending")
	nodes.startNode("reflector", "reflector", reflectorConfig)
	nodes.expectCommand("vm wait --timeout 30s"+formatVMFlags(1, 2), 0, "durable")
}

func TestHighestSequenceCanStillMove(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	attach := "vm attach --ip 192.168.0.1 --managed" + formatVMFlags(1, 1) + " --sequence "
	nodes.expectCommand(fmt.Sprint(attach, uint64(fabric.MaxSequence)), 2, "sequence must be below")
	nodes.expectCommand(fmt.Sprint(attach, 1<<62+time.Now().Add(-time.Second).UnixNano()), 0, "attached")
	nodes.migrateGuest(1, 1, 2)
	nodes.expectCommand("vm detach --migration"+formatVMFlags(2, 1), 0, "detached")
	nodes.expectCommand("vm attach --ip 192.168.0.1"+formatVMFlags(1, 1), 0, "attached")
	nodes.expectStableLocation(getGuestMAC(1), 1)
}

func TestAttachNamesTheSettingThatRefusesIt(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacksWith(strings.Replace(bothLinks, "rack: 2,", "rack: 2, segments: [200],", 1) + "\nlimits: {addresses_per_rack: 1}")
	for _, flags := range []string{"", " --managed", " --managed --inactive"} {
		nodes.expectCommand("vm attach --ip 192.168.0.1"+flags+formatVMFlags(2, 1), 2, "VNI 100 is not in the segments of the link")
	}
	nodes.attachEmulatedVM(1, 100, 1)
	nodes.expectCommand("vm wait"+formatVMFlags(1, 1), 0, "durable")
	for _, name := range []string{"switch1", "switch2"} {
		nodes.waitForOutput("show mac --admin "+name+".sock", getGuestMAC(1).String())
	}
	nodes.expectCommand("vm attach --ip 192.168.0.2 --managed"+formatVMFlags(1, 2), 2, "limits.addresses_per_rack")
	nodes.expectCommand("vm migrate --to-admin rack2.sock --to-rack 2"+formatVMFlags(1, 1), 2, "the VM stays in rack 1")
	nodes.waitUntilSettled("rack1", "rack2")
	if output := nodes.expectCommand("vm list --admin rack2.sock", 0, ""); output != "" {
		t.Errorf("rack 2 hosts a refused VM:\n%s", output)
	}
}

// startDHCPServer offers 192.168.0.50 by unicast and without delay.
func (nodes *testFabric) startDHCPServer(server *namespace, flags ...string) {
	requirePrograms(nodes.t, "dnsmasq")
	startProcess(nodes.t, server.newCommand("dnsmasq --keep-in-foreground --conf-file=/dev/null --pid-file= --port=0 --leasefile-ro --no-ping "+
		"--interface=eth0 --dhcp-range=192.168.0.50,192.168.0.50 --dhcp-option=option:mtu,1390 "+strings.Join(flags, " ")))
	waitUntil(nodes.t, "dnsmasq listens", func() bool { return strings.Contains(server.expectSuccess("ss -lun"), ":67") })
}

func TestGuestWithoutIPIsLearnedFromAnyFrame(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "busybox", "ping")
	server, guest, neighbor := newGuest(t, 1), newSilentGuest(t, 2), newSilentGuest(t, 3)
	guest.expectSuccess("ip address flush dev eth0")
	nodes := newTestFabric(t)
	const addressTimeout = 2 * time.Second
	nodes.startTwoRacksWith(fmt.Sprint(bothLinks, "\naddress_timeout: ", addressTimeout))
	nodes.attachGuest(server, 1, "--vni 100 --ip 192.168.0.1")
	nodes.waitForLocation(getGuestMAC(1), 1)
	nodes.startDHCPServer(server)
	nodes.attachGuest(guest, 2, "--vni 100")
	if output := guest.expectSuccess("busybox udhcpc -i eth0 -n -q -f -t 5 -T 1 -s /bin/true"); !strings.Contains(output, "lease of 192.168.0.50") {
		t.Errorf("udhcpc printed %s", output)
	}

	guest.runScript("ip address add 192.168.0.2/24 dev eth0; sysctl net.ipv4.conf.eth0.arp_ignore=8")
	nodes.attachGuest(neighbor, 2, "--vni 100 --ip 192.168.0.3")
	// No switch sees the frames to neighbor, so only the rack knows that the guest is alive.
	for index, peer := range map[int]*namespace{1: server, 3: neighbor} {
		peerIP := fmt.Sprint("192.168.0.", index)
		t.Log("a guest that answers no ARP does not age out while it sends to", peerIP)
		guest.expectSuccess(fmt.Sprintf("ip neighbor replace %s lladdr %v dev eth0", peerIP, getGuestMAC(index)))
		peer.expectSuccess(fmt.Sprintf("ip neighbor replace 192.168.0.2 lladdr %v dev eth0", getGuestMAC(2)))
		guest.waitForSuccess("ping -c 1 -W 1 " + peerIP)
		nodes.waitForLocation(getGuestMAC(2), 2)
		before := nodes.getRecord(getGuestMAC(2))
		guest.expectSuccess("ping -c 10 -i 0.5 " + peerIP)
		if after := nodes.getRecord(getGuestMAC(2)); after != before {
			t.Errorf("the record changed from %+v to %+v", before, after)
		}
	}
}

// startNetworkd makes systemd-networkd give eth0 the address 192.168.0.2, after conflict detection (RFC 5227).
func (nodes *testFabric) startNetworkd(guest *namespace) (getLog func() string) {
	const program = "/lib/systemd/systemd-networkd"
	requirePrograms(nodes.t, program)
	nodes.writeFile("eth0.network", "[Match]\nName=eth0\n[Network]\nLinkLocalAddressing=no\n[Address]\nAddress=192.168.0.2/24\nDuplicateAddressDetection=ipv4\n")
	// 'ip netns exec' makes the mounts private. With a read-only /sys, networkd does not wait for udev.
	command := guest.newCommand("sh -ec")
	command.Args = append(command.Args, `mount -t tmpfs none /run; mount -t tmpfs none /etc/systemd; mount -o remount,ro,bind /sys; mkdir /etc/systemd/network
install -m 644 eth0.network /etc/systemd/network; SYSTEMD_LOG_TARGET=console exec `+program+" 2>networkd.log")
	command.Dir = nodes.directory
	startProcess(nodes.t, command)
	return func() string {
		content, _ := os.ReadFile(filepath.Join(nodes.directory, "networkd.log")) // The shell may not have created it yet.
		return string(content)
	}
}

func TestProbesDoNotAffectConflictDetection(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	client, first, rebooted := newGuest(t, 1), newGuest(t, 2), newSilentGuest(t, 2)
	rebooted.runScript("ip address flush dev eth0; sysctl net.ipv4.conf.eth0.rp_filter=1")
	nodes := newTestFabric(t)
	nodes.startTwoRacksWith(bothLinks + "\naddress_timeout: 8s")
	nodes.attachGuest(client, 1, "--vni 100")
	nodes.attachGuest(first, 1, "--vni 100 --ip 192.168.0.2")
	nodes.waitForLocation(getGuestMAC(2), 1)
	nodes.expectCommand("vm detach"+formatVMFlags(1, 2), 0, "detached")
	nodes.attachGuest(rebooted, 2, "--vni 100")
	getLog := nodes.startNetworkd(rebooted)
	waitUntil(t, "networkd configures the address", func() bool {
		if strings.Contains(strings.ToLower(getLog()), "conflict") {
			t.Fatal(getLog())
		}
		return strings.Contains(rebooted.expectSuccess("ip address show dev eth0"), "192.168.0.2")
	})
	nodes.waitForLocation(getGuestMAC(2), 2)
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
}

func TestEveryMACOfPortFollowsMigration(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "keepalived")
	const virtualMAC, childMAC, strangerMAC fabric.MAC = 0x00005e000101, 2<<40 | 0x20, 2<<40 | 0x21
	for name, flags := range map[string]string{"unmanaged": "", "managed": "--managed"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// As in a live migration, the router's carrier stays up: its device is one end of a veth pair.
			client, router, host := newGuest(t, 1), newNamespace(t), newNamespace(t)
			router.expectSuccess("sysctl net.ipv6.conf.default.disable_ipv6=1")
			router.expectSuccess(fmt.Sprintf("ip link add eth0 address %v mtu 1390 type veth peer name vm0 mtu 1390 netns %s", getGuestMAC(2), host.name))
			router.runScript("ip link set eth0 up; ip address add 192.168.0.2/24 dev eth0")
			addMacvlan := func(mac fabric.MAC, ip string) *namespace {
				child := newNamespace(t)
				child.expectSuccess("sysctl net.ipv6.conf.default.disable_ipv6=1")
				router.expectSuccess(fmt.Sprintf("ip link add child netns %s link eth0 address %v type macvlan mode bridge", child.name, mac))
				child.runScript("ip link set child up; ip address add dev child " + ip + "/24")
				return child
			}
			child := addMacvlan(childMAC, "192.168.0.20")
			stranger := addMacvlan(strangerMAC, "192.168.0.21")
			nodes := newTestFabric(t)
			nodes.startTwoRacks()
			nodes.attachGuest(client, 1, "--vni 100 --ip 192.168.0.1")
			nodes.expectCommand(fmt.Sprintf("vm attach --interface vm0 --netns %s --ip 192.168.0.2 --macs %v %s", host.name, childMAC, flags)+formatVMFlags(2, 2), 0, "attached")
			nodes.startKeepalived(router, 200, "use_vmac\nvmac_xmit_base\ngarp_master_delay 0\nvirtual_ipaddress {\n192.168.0.100\n}")
			ips := map[fabric.MAC]string{virtualMAC: "192.168.0.100", childMAC: "192.168.0.20"}
			for mac, ip := range ips {
				client.waitForSuccess("ping -c 1 -W 1 " + ip)
				nodes.waitForLocation(mac, 2)
			}
			if stranger.newCommand("ping -c 1 -W 0.5 192.168.0.1").Run() == nil {
				t.Error("a MAC that is not allowed got an answer")
			}
			// Nothing but the fabric's own probes may make the guest send.
			client.expectSuccess("ip link set eth0 down")
			child.expectSuccess(fmt.Sprintf("ip neighbor replace 192.168.0.1 lladdr %v dev child", getGuestMAC(1)))
			for _, move := range [][2]fabric.RackID{{2, 1}, {1, 2}} {
				startedAt := time.Now()
				nodes.migrateGuest(2, move[0], move[1])
				for mac := range ips {
					nodes.waitForLocation(mac, move[1])
				}
				t.Logf("every MAC followed in %v", time.Since(startedAt))
			}

			// An orchestrator attaches with its own list of MACs, so only an advertisement names the virtual one.
			startedAt := time.Now()
			nodes.expectCommand("vm detach --migration"+formatVMFlags(2, 2), 0, "detached")
			nodes.expectCommand(fmt.Sprintf("vm attach --interface vm0 --netns %s --ip 192.168.0.2 %s", host.name, flags)+formatVMFlags(1, 2), 0, "attached")
			nodes.waitForLocation(virtualMAC, 1)
			t.Logf("the unlisted virtual MAC followed in %v", time.Since(startedAt))
		})
	}
}
