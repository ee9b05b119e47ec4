package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/link/mtu"
)

// startTwoRacks starts racks 1 and 2, each in its own process and with links to both switches, which it returns.
func (nodes *testFabric) startTwoRacks() [2]*exec.Cmd { return nodes.startTwoRacksWith(bothLinks) }

// startTwoRacksWith ends each switch's configuration with settings, which includes its links.
func (nodes *testFabric) startTwoRacksWith(settings string) (switches [2]*exec.Cmd) {
	nodes.startNode("reflector", "reflector", reflectorConfig)
	for index := range switches {
		switches[index] = nodes.startSwitch(index+1, settings)
		nodes.startRack(index + 1)
	}
	nodes.waitUntilSettled("rack1", "rack2")
	return switches
}

func (nodes *testFabric) startRack(id int) {
	nodes.startNode("rack", fmt.Sprint("rack", id), fmt.Sprintf(`
listen: HOST:%d
insecure: true
racks: [{id: %d, switches: [{router_id: 10.0.0.1, address: "HOST:1800"}, {router_id: 10.0.0.2, address: "HOST:1802"}]}]`, 1898+2*id, id))
}

const bothLinks = `links: [{rack: 1, address: "HOST:1900"}, {rack: 2, address: "HOST:1902"}]`

func (nodes *testFabric) startSwitch(index int, links string) *exec.Cmd {
	return nodes.startNode("switch", fmt.Sprint("switch", index), formatSwitchConfig(index)+links)
}

func (nodes *testFabric) waitUntilSettled(names ...string) {
	nodes.t.Helper()
	for _, name := range names {
		nodes.waitForOutput("show status --admin "+name+".sock", "\nsettled: true")
	}
}

func getGuestMAC(index int) fabric.MAC { return 2<<40 | fabric.MAC(index) }

func (nodes *testFabric) waitForLocation(mac fabric.MAC, expected fabric.RackID) {
	nodes.t.Helper()
	client := client.NewUnix(filepath.Join(nodes.directory, "reflector.sock"))
	waitUntil(nodes.t, fmt.Sprintf("%v is in rack %d", mac, expected), func() bool {
		info, err := client.GetAddress(nodes.t.Context(), fabric.Key{VNI: 100, MAC: mac})
		return err == nil && info != nil && info.Location() == expected
	})
}

func TestHypervisorAgentExample(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "curl")
	script, err := filepath.Abs("../examples/hypervisor-agent.sh")
	if err != nil {
		t.Fatal(err)
	}
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	runAgent := func(arguments string, expectedRack fabric.RackID) {
		t.Helper()
		command := exec.Command(script, strings.Fields(arguments)...)
		command.Dir = nodes.directory
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", arguments, err, output)
		}
		nodes.waitForLocation(getGuestMAC(1), expectedRack)
	}
	runAgent("boot rack1.sock 1 100 02:00:00:00:00:01 192.168.0.1", 1)
	runAgent("migrate rack1.sock 1 100 02:00:00:00:00:01 rack2.sock 2", 2)
	const vm = " --admin rack2.sock --rack 2 --vni 100 --mac 02:00:00:00:00:01"
	nodes.expectCommand("vm attach --ip 192.168.0.1"+vm, 2, "already hosts the VM")
	nodes.expectCommand("vm attach"+vm, 2, "expected tap, or both mac and ip")
	nodes.expectCommand("vm migrate --to-rack 9"+vm, 2, "the VM stays in rack 2")
	runAgent("delete rack2.sock 2 100 02:00:00:00:00:01", fabric.NoRack)
	nodes.expectCommand("vm detach"+vm, 2, "does not host the VM")
}

// newGuest returns a namespace whose eth0 has 192.168.0.index and fd00::index.
func newGuest(t *testing.T, index int) *namespace {
	guest := newNamespace(t)
	if _, err := os.Stat("/dev/net/tun"); err != nil {
		skipOutsideCI(t, err.Error())
	}
	guest.expectSuccess("ip tuntap add eth0 mode tap")
	guest.expectSuccess(fmt.Sprintf("ip link set eth0 address %v mtu %d up", getGuestMAC(index), mtu.DefaultGuestMTU))
	guest.expectSuccess(fmt.Sprintf("ip address add 192.168.0.%d/24 dev eth0", index))
	guest.expectSuccess(fmt.Sprintf("ip address add fd00::%d/64 dev eth0 nodad", index))
	return guest
}

func (nodes *testFabric) attachGuest(guest *namespace, rackID int, flags string) {
	nodes.t.Helper()
	nodes.expectCommand(fmt.Sprintf("vm attach --admin rack%d.sock --rack %[1]d --tap eth0 --netns %s %s", rackID, guest.name, flags), 0, "attached")
}

// attachEmulatedVM attaches a managed VM without a device, whose MAC and IP follow from index.
func (nodes *testFabric) attachEmulatedVM(rackID fabric.RackID, vni fabric.VNI, index int) {
	nodes.t.Helper()
	if err := nodes.tryAttachEmulatedVM(rackID, vni, index); err != nil {
		nodes.t.Fatal(err)
	}
}

func (nodes *testFabric) tryAttachEmulatedVM(rackID fabric.RackID, vni fabric.VNI, index int) error {
	vm := api.VM{Rack: rackID, VNI: vni, MAC: getGuestMAC(index), IP: 10<<24 | fabric.IPv4(index), IsManaged: true}
	_, err := client.NewUnix(filepath.Join(nodes.directory, fmt.Sprintf("rack%d.sock", rackID))).AttachVM(nodes.t.Context(), vm)
	return err
}

// migrateGuest returns once the reflector has the new location.
func (nodes *testFabric) migrateGuest(index int, from, to fabric.RackID) {
	nodes.t.Helper()
	nodes.expectCommand(fmt.Sprintf("vm migrate --vni 100 --mac %v --admin rack%d.sock --rack %[2]d --to-admin rack%d.sock --to-rack %[3]d",
		getGuestMAC(index), from, to), 0, "migrated")
	nodes.waitForLocation(getGuestMAC(index), to)
}

func startIperfServer(guest *namespace) {
	startProcess(guest.t, guest.newCommand("iperf3 --server"))
	waitUntil(guest.t, "iperf3 listens", func() bool { return strings.Contains(guest.expectSuccess("ss -ltn"), ":5201") })
}

func TestLinuxHostsCommunicate(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "arping", "iperf3")
	client, remote, neighbor, otherTenant := newGuest(t, 1), newGuest(t, 2), newGuest(t, 3), newGuest(t, 4)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100")
	nodes.attachGuest(remote, 2, "--vni 100 --managed")
	nodes.attachGuest(neighbor, 1, "--vni 100 --ip 192.168.0.3")
	nodes.attachGuest(otherTenant, 1, "--vni 101 --ip 192.168.0.4")
	for _, index := range []int{2, 3} {
		client.waitForSuccess(fmt.Sprintf("ping -c 1 -W 1 -M do -s %d 192.168.0.%d", mtu.DefaultGuestMTU-28, index))
		client.waitForSuccess(fmt.Sprintf("ping -c 1 -W 1 fd00::%d", index))
		if output := client.expectSuccess(fmt.Sprintf("arping -f -w 10 -I eth0 192.168.0.%d", index)); !strings.Contains(output, getGuestMAC(index).String()) {
			t.Errorf("arping printed %s", output)
		}
	}
	remote.waitForSuccess("ping -c 1 -W 1 192.168.0.3")
	if client.newCommand("ping -c 1 -W 0.5 192.168.0.4").Run() == nil {
		t.Error("a host of another tenant segment answered")
	}
	startIperfServer(remote)
	t.Log(client.expectSuccess("iperf3 --client fd00::2 --time 1"))

	const attach = "vm attach --admin rack1.sock --rack 1 --vni 101 --netns "
	nodes.expectCommand(attach+client.name+" --tap eth0", 2, "not in use")
	nodes.expectCommand(attach+client.name+" --tap eth1", 2, "no such device")
	nodes.expectCommand("vm detach --admin rack1.sock --rack 1 --vni 101 --mac 02:00:00:00:00:04", 0, "detached")
	otherTenant.expectSuccess("ip link set eth0 mtu 1500")
	nodes.expectCommand(attach+otherTenant.name+" --tap eth0", 2, "the maximum is "+strconv.Itoa(mtu.DefaultGuestMTU))
	neighbor.expectSuccess("ip link delete eth0")
	nodes.waitForLog("rack1", "TAP device failed")
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
}

// startTransfer starts one TCP stream to 192.168.0.2. Its result waits until that stream has moved
// another megabyte, which is far more than the buffers on the path hold.
func startTransfer(client, server *namespace) (waitForProgress func(after string)) {
	t := client.t
	startIperfServer(server)
	const port = 40000
	startProcess(t, client.newCommand(fmt.Sprint("iperf3 --client 192.168.0.2 --time 0 --bitrate 40M --window 64K --cport ", port)))
	getReceivedCount := func() int {
		_, rest, _ := strings.Cut(server.expectSuccess(fmt.Sprintf("ss -tin state established dport = :%d", port)), "bytes_received:")
		digits, _, _ := strings.Cut(rest, " ")
		count, _ := strconv.Atoi(digits)
		return count
	}
	return func(after string) {
		t.Helper()
		expected := getReceivedCount() + 1<<20
		waitUntil(t, "the TCP connection makes progress after "+after, func() bool { return getReceivedCount() > expected })
	}
}

func TestTCPConnectionSurvivesFailuresAndMigration(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "iperf3")
	client, server := newGuest(t, 1), newGuest(t, 2)
	nodes := newTestFabric(t)
	nodes.underlay = newNamespace(t)
	// The rule for local addresses moves behind those that will cut links.
	nodes.underlay.expectSuccess("ip rule add preference 100 lookup local")
	nodes.underlay.expectSuccess("ip rule delete preference 0")
	switches := nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100 --ip 192.168.0.1")
	// Without --ip, the rack announces a migration by RARP alone.
	nodes.attachGuest(server, 2, "--vni 100")
	server.waitForSuccess("ping -c 1 -W 1 192.168.0.1")
	waitForProgress := startTransfer(client, server)
	waitForProgress("its start")

	// Each fault strikes both switches in turn, so one of the two is on the connection's path.
	for index, process := range switches {
		setLinkRules := func(operation string) {
			const rule = "ip rule %s preference 10 ipproto udp sport %d dport %d-%d blackhole"
			port := 1800 + 2*index
			nodes.underlay.expectSuccess(fmt.Sprintf(rule, operation, port, 1902, 1903))
			nodes.underlay.expectSuccess(fmt.Sprintf(rule, operation, 1902, port, port+1))
		}
		setLinkRules("add")
		nodes.waitForOutput("show links --admin rack2.sock", "down")
		waitForProgress(fmt.Sprint("the failure of the link to switch ", index+1))
		setLinkRules("delete")
		nodes.waitUntilSettled("rack1", "rack2")

		if err := process.Process.Kill(); err != nil {
			t.Fatal(err)
		}
		nodes.waitForOutput("show links --admin rack2.sock", "down")
		waitForProgress(fmt.Sprint("the kill of switch ", index+1))
		nodes.startSwitch(index+1, bothLinks)
		nodes.waitUntilSettled("rack1", "rack2")
	}
	for _, move := range [][2]fabric.RackID{{2, 1}, {1, 2}} {
		nodes.migrateGuest(2, move[0], move[1])
		waitForProgress(fmt.Sprint("the migration to rack ", move[1]))
	}
}

func TestRARPAloneMovesSilentHost(t *testing.T) {
	t.Parallel()
	guest := newGuest(t, 1)
	requirePrograms(t, "arping")
	// An MTU below 1280 disables IPv6, so the guest sends nothing when its carrier returns.
	guest.expectSuccess("ip link set eth0 mtu 1200")
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(guest, 1, "--vni 100")
	guest.waitForSuccess("arping -U -c 1 -I eth0 192.168.0.1")
	nodes.waitForLocation(getGuestMAC(1), 1)
	nodes.migrateGuest(1, 1, 2)
}
