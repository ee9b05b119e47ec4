package test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/link/mtu"
)

const adminFlags = " --admin reflector.sock --admin switch1.sock --admin switch2.sock"

// gatewayFabric is racks 1 and 2 on two VXLAN switches, at 192.0.2.1 on a bridge that third parties join.
type gatewayFabric struct {
	*testFabric
	reflector     *exec.Cmd
	switches      [2]*exec.Cmd
	reflectorText string
	// otherReflectors continues the list of each switch.
	otherReflectors string
}

func startGatewayFabric(t *testing.T, reflectorSettings string) *gatewayFabric {
	nodes := newGatewayFabric(t, reflectorSettings)
	nodes.startNodes()
	return nodes
}

func newGatewayFabric(t *testing.T, reflectorSettings string) *gatewayFabric {
	requirePrograms(t, "ping", "arping", "ethtool", "bridge", "sysctl")
	nodes := &gatewayFabric{testFabric: newTestFabric(t), reflectorText: reflectorConfig + "insecure: true\n" + reflectorSettings}
	nodes.address, nodes.underlay = "192.0.2.1", newNamespace(t)
	if output, err := nodes.underlay.newCommand("ip link add probe type vxlan id 1 dstport 4789").CombinedOutput(); err != nil {
		skipOutsideCI(t, fmt.Sprintf("the kernel has no vxlan device: %s", output))
	}
	nodes.underlay.runScript(`ip link add underlay up address 02:ff:00:00:00:01 type bridge; ip address add 192.0.2.1/24 dev underlay
		ip address add 10.0.0.1/32 dev lo; ip address add 10.0.0.2/32 dev lo`)
	nodes.writeFile("speakers.key", "example-key\n")
	return nodes
}

func (nodes *gatewayFabric) startNodes() {
	nodes.startReflector()
	for index := range nodes.switches {
		nodes.startVXLANSwitch(index)
		nodes.startRack(index + 1)
	}
	nodes.waitUntilSettled("rack1", "rack2")
}

func (nodes *gatewayFabric) startReflector() {
	nodes.reflector = nodes.startNode("reflector", "reflector", nodes.reflectorText)
}

func (nodes *gatewayFabric) startVXLANSwitch(index int) {
	settings := strings.Replace(formatSwitchConfig(index+1), "}]", "}"+nodes.otherReflectors+"]", 1) + "insecure: true\nvxlan: true\n" + bothLinks
	nodes.switches[index] = nodes.startNode("switch", fmt.Sprint("switch", index+1), settings)
}

func killProcess(t *testing.T, command *exec.Cmd) {
	if err := command.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = command.Wait() // It reports the signal.
}

// addUnderlayHost returns a namespace with 192.0.2.index.
func (nodes *gatewayFabric) addUnderlayHost(index int) *namespace {
	host := newNamespace(nodes.t)
	nodes.underlay.expectSuccess(fmt.Sprintf("ip link add port%d up master underlay type veth peer name uplink netns %s", index, host.name))
	host.runScript(fmt.Sprintf("ip address add 192.0.2.%d/24 dev uplink; ip link set uplink up; ethtool -K uplink tx off", index))
	return host
}

// startFRRSwitch follows the manual.
func (nodes *gatewayFabric) startFRRSwitch(configText string) *speaker {
	host := nodes.addUnderlayHost(20)
	host.runScript(readExample(nodes.t, "# Linux devices"))
	frr := startFRR(host, configText)
	nodes.waitForLocation(packet.GetRackMAC(900), 900)
	return frr
}

func startFabricWithFRR(t *testing.T) (*gatewayFabric, *speaker) {
	requirePrograms(t, zebraPath, bgpdPath, "vtysh")
	nodes := startGatewayFabric(t, readExample(t, "# reflector.yaml"))
	return nodes, nodes.startFRRSwitch(readExample(t, "! frr.conf"))
}

// addFabricGuest attaches a guest with 192.168.0.index, and waits until it is learned.
func (nodes *gatewayFabric) addFabricGuest(index, rackID int) *namespace {
	guest := newGuest(nodes.t, index)
	nodes.attachGuest(guest, rackID, fmt.Sprint("--vni 100 --ip 192.168.0.", index))
	nodes.waitForLocation(getGuestMAC(index), fabric.RackID(rackID))
	return guest
}

// addBridgedGuest connects a guest with 192.168.0.index and fd00::index to the bridge of frr.
func addBridgedGuest(frr *speaker, index int) *namespace {
	guest := newNamespace(frr.host.t)
	frr.host.expectSuccess(fmt.Sprintf("ip link add guest%d up master br100 type veth peer name eth0 netns %s", index, guest.name))
	guest.runScript(fmt.Sprintf(`ip link set eth0 address %v mtu %d up
		ip address add 192.168.0.%[3]d/24 dev eth0; ip address add fd00::%[3]d/64 dev eth0 nodad`, getGuestMAC(index), mtu.DefaultGuestMTU, index))
	return guest
}

// readCounter returns a counter of the namespace's network stack, as nstat names it.
func (space *namespace) readCounter(name string) int {
	fields := strings.Fields(space.expectSuccess("nstat --ignore --noupdate --zeros " + name))
	count, err := strconv.Atoi(fields[len(fields)-2])
	if err != nil {
		space.t.Fatalf("nstat printed %q", fields)
	}
	return count
}

func (nodes *gatewayFabric) getAddress(index int) fabric.Address {
	info, err := client.NewUnix(filepath.Join(nodes.directory, "reflector.sock")).GetAddress(nodes.t.Context(), fabric.Key{VNI: 100, MAC: getGuestMAC(index)})
	if err != nil || info == nil {
		nodes.t.Fatalf("the reflector has no record of guest %d: %v", index, err)
	}
	return info.Address
}

// expectEachBroadcastOnce sends broadcasts from each guest. The kernel gives a sender one copy of its own.
func expectEachBroadcastOnce(t *testing.T, guests ...*namespace) {
	t.Helper()
	const broadcastCount = 20
	expected := make([]int, len(guests))
	for index, guest := range guests {
		expected[index] = guest.readCounter("IcmpInEchos") + broadcastCount*len(guests)
	}
	for _, sender := range guests {
		// No guest answers, so ping fails after a wait that also lets any duplicate arrive.
		_ = sender.newCommand(fmt.Sprintf("ping -b -c %d -i 0.005 -W 0.2 192.168.0.255", broadcastCount)).Run()
	}
	for index, guest := range guests {
		waitUntil(t, fmt.Sprint("guest ", index, " has every broadcast"), func() bool { return guest.readCounter("IcmpInEchos") >= expected[index] })
		if surplus := guest.readCounter("IcmpInEchos") - expected[index]; surplus != 0 {
			t.Errorf("guest %d received %d duplicates", index, surplus)
		}
	}
}

func TestHostsBehindFRRReachTheFabric(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "iperf3", "tshark", "dumpcap")
	nodes, frr := startFabricWithFRR(t)
	stopCapture := nodes.startCapture(nodes.underlay, "underlay")
	first, second, bridged := nodes.addFabricGuest(1, 1), nodes.addFabricGuest(2, 2), addBridgedGuest(frr, 3)
	frr.waitForOutput("show evpn es", []string{fabric.RackID(1).ESI().String() + " R - 10.0.0.1,10.0.0.2", fabric.RackID(2).ESI().String() + " R - 10.0.0.1,10.0.0.2"})
	for _, flow := range []struct {
		from    *namespace
		toIndex int
	}{{first, 3}, {bridged, 2}, {bridged, 1}, {second, 3}} {
		flow.from.waitForSuccess(fmt.Sprintf("ping -c 1 -W 1 -M do -s %d 192.168.0.%d", mtu.DefaultGuestMTU-28, flow.toIndex))
		flow.from.waitForSuccess(fmt.Sprintf("ping -c 1 -W 1 fd00::%d", flow.toIndex))
		if output := flow.from.expectSuccess(fmt.Sprintf("arping -f -w 10 -I eth0 192.168.0.%d", flow.toIndex)); !strings.Contains(output, getGuestMAC(flow.toIndex).String()) {
			t.Errorf("arping printed %s", output)
		}
	}
	expectEachBroadcastOnce(t, first, second, bridged)
	frr.waitForOutput("show bgp l2vpn evpn", []string{"[02:00:00:00:00:01]:[32]:[192.168.0.1]", "[02:00:00:00:00:01]:[128]:[fd00::1]"})

	nodes.waitForLocation(getGuestMAC(3), 900)
	nodes.expectCommand("show es"+adminFlags, 0, "192.0.2.20 up (VXLAN)")
	nodes.expectCommand("show mac --vni 100"+adminFlags, 0, "192.0.2.20")
	nodes.expectCommand("show routes --type 3"+adminFlags, 0, "[3]:[0]:[32]:[192.0.2.20]")
	nodes.expectCommand("locate 02:00:00:00:00:03"+adminFlags, 0, "192.0.2.20 up (VXLAN)")
	nodes.expectCommand("trace 192.168.0.1 02:00:00:00:00:03"+adminFlags, 0, "sends VXLAN to third-party switch 192.0.2.20")
	nodes.expectCommand("trace 192.168.0.1"+adminFlags, 0, "racks reached: 2")
	nodes.expectCommand("trace 02:00:00:00:00:03 192.168.0.2"+adminFlags, 0, "delivers into rack 2")
	nodes.expectCommand("trace 02:00:00:00:00:03"+adminFlags, 0, "racks reached: 2")

	path := stopCapture()
	if output := runTshark(t, path, "-d", "tcp.port==1790,bgp", "-V", "-Y", isMalformed+" || udp && !vxlan"); output != "" {
		t.Errorf("malformed packets:\n%s", output[:min(len(output), 12000)])
	}
	for _, filter := range []string{"vxlan.vni == 100 && icmp", "vxlan && arp", "vxlan && icmpv6", "bgp.evpn.nlri.rt == 1", "bgp.evpn.nlri.rt == 2", "bgp.evpn.nlri.rt == 3"} {
		if runTshark(t, path, "-d", "tcp.port==1790,bgp", "-Y", "ip.src in {10.0.0.0/24, 192.0.2.1} && "+filter) == "" {
			t.Errorf("no packet of ours matches %s", filter)
		}
	}
	startIperfServer(bridged)
	first.expectSuccess("iperf3 --client 192.168.0.3 --bytes 2M --bidir")

	// FRR and the fabric each follow the loss of either switch.
	for index, process := range nodes.switches {
		killProcess(t, process)
		frr.waitForOutput("show evpn es", []string{"10.0.0." + fmt.Sprint(2-index)}, "10.0.0."+fmt.Sprint(1+index))
		bridged.waitForSuccess("ping -c 1 -W 1 192.168.0.1")
		bridged.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
		expectEachBroadcastOnce(t, first, second, bridged)
		nodes.startVXLANSwitch(index)
		nodes.waitUntilSettled("rack1", "rack2")
	}
}

func TestVMMovesBetweenFRRAndTheFabric(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "iperf3")
	nodes, frr := startFabricWithFRR(t)
	client, observer, vm := nodes.addFabricGuest(1, 1), addBridgedGuest(frr, 3), newNamespace(t)
	// The VM's interface is a bridge, whose one port is either a TAP device or a port of FRR's bridge.
	frr.host.expectSuccess("ip link add vm up master br100 type veth peer name veth netns " + vm.name)
	vm.runScript(fmt.Sprintf(`sysctl net.ipv6.conf.all.disable_ipv6=1 net.ipv6.conf.default.disable_ipv6=1
		ip link add vm up address %v mtu %d type bridge mcast_snooping 0; ip address add 192.168.0.2/24 dev vm
		ip tuntap add eth0 mode tap; ip link set eth0 mtu %[2]d master vm up; ip link set veth mtu %[2]d up`, getGuestMAC(2), mtu.DefaultGuestMTU))
	const address = " --vni 100 --mac 02:00:00:00:00:02"
	nodes.attachGuest(vm, 2, "--ip 192.168.0.2"+address)
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
	waitForProgress := startTransfer(client, vm)

	expectLocation := func(rackID fabric.RackID, mobility uint32, frrText string) {
		t.Helper()
		nodes.waitForLocation(getGuestMAC(2), rackID)
		frr.waitForOutput("show evpn mac vni 100 mac 02:00:00:00:00:02", []string{frrText})
		waitForProgress(fmt.Sprint("the move to rack ", rackID))
		observer.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
		if record := nodes.getAddress(2); record.Mobility != mobility || record.Location() != rackID {
			t.Fatalf("the record is %+v, expected rack %d and MAC Mobility number %d", record, rackID, mobility)
		}
	}
	expectLocation(2, 0, "Remote ES: "+fabric.RackID(2).ESI().String())
	for round := range uint32(2) {
		nodes.expectCommand("vm detach --admin rack2.sock --rack 2"+address, 0, "detached")
		vm.runScript("ip link set veth master vm; arping -U -c 1 -I vm 192.168.0.2")
		expectLocation(900, 3*round+1, fmt.Sprint("Local Seq: ", 3*round+1))
		frr.waitForOutput("show bgp l2vpn evpn route rd 65000:100", []string{"02:00:00:00:00:01"}, "02:00:00:00:00:02")

		// FRR's port stays up, so only the higher number makes it withdraw.
		vm.expectSuccess("ip link set veth nomaster")
		nodes.attachGuest(vm, 1, "--ip 192.168.0.2"+address)
		expectLocation(1, 3*round+2, fmt.Sprint("Remote Seq: ", 3*round+2))
		frr.waitForOutput("show bgp l2vpn evpn neighbors 192.0.2.1 advertised-routes", []string{"02:00:00:00:00:03"}, "02:00:00:00:00:02")

		nodes.expectCommand("vm migrate --admin rack1.sock --rack 1 --to-admin rack2.sock --to-rack 2"+address, 0, "migrated")
		expectLocation(2, 3*round+3, fmt.Sprint("Remote Seq: ", 3*round+3))
	}
}

func TestRestartsLeaveNoThirdPartyAddressBehind(t *testing.T) {
	t.Parallel()
	nodes, frr := startFabricWithFRR(t)
	client := nodes.addFabricGuest(1, 1)
	for _, index := range []int{2, 3} {
		addBridgedGuest(frr, index).waitForSuccess("ping -c 1 -W 1 192.168.0.1")
		nodes.waitForLocation(getGuestMAC(index), 900)
	}
	nodes.waitForOutput("show status --admin reflector.sock", "unsaved_addresses: 0")
	killProcess(t, nodes.reflector)
	frr.host.expectSuccess("ip link delete guest2")
	nodes.startReflector()
	nodes.waitForLocation(getGuestMAC(2), fabric.NoRack)
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.3")

	killProcess(t, frr.process)
	nodes.waitForOutput("show es --admin switch1.sock", "192.0.2.20 up (VXLAN) (unreachable)")
	nodes.waitForLocation(getGuestMAC(3), fabric.NoRack)
	frr.startBGPD()
	nodes.waitForLocation(getGuestMAC(3), 900)
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.3")
}

func TestEitherOfTwoGatewaysSuffices(t *testing.T) {
	t.Parallel()
	requirePrograms(t, zebraPath, bgpdPath, "vtysh")
	const secondPeer = `{router_id: 10.255.0.2, address: "192.0.2.2:1790"}`
	settings := readExample(t, "# reflector.yaml")
	nodes := newGatewayFabric(t, settings+"mesh: ["+secondPeer+"]")
	nodes.underlay.expectSuccess("ip address add 192.0.2.2/24 dev underlay")
	second := nodes.startNode("reflector", "second", strings.NewReplacer("HOST:1790", "192.0.2.2:1790", "10.255.0.1", "10.255.0.2", "data_dir: data", "data_dir: second").
		Replace(reflectorConfig)+settings+"insecure: true\nmesh: [{router_id: 10.255.0.1, address: \"HOST:1790\"}]")
	nodes.otherReflectors = ", " + secondPeer
	nodes.startNodes()
	frrConfig := regexp.MustCompile(`.*neighbor.*\n`).ReplaceAllStringFunc(readExample(t, "! frr.conf"), func(line string) string {
		return line + strings.Replace(line, "192.0.2.1", "192.0.2.2", 1)
	})
	frr := nodes.startFRRSwitch(frrConfig)
	client, bridged := nodes.addFabricGuest(1, 1), addBridgedGuest(frr, 3)
	bridged.runScript("arping -U -c 1 -I eth0 192.168.0.3")
	waitUntil(t, "the IP is imported", func() bool { _, code := nodes.runCommand("locate 192.168.0.3" + adminFlags); return code == 0 })
	nodes.waitForOutput("show status --admin second.sock", "heard_vteps: 1")
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.3")

	// The pings outlast the delay after which a reflector corrects a record.
	const ping = "ping -c 200 -i 0.01 -W 1 192.168.0.3"
	frr.waitForOutput("configure terminal\nrouter bgp 65000\nneighbor 192.0.2.1 shutdown", nil)
	nodes.waitForOutput("show status --admin reflector.sock", "heard_vteps: 0")
	if output := client.expectSuccess(ping); !strings.Contains(output, " 0% packet loss") {
		t.Errorf("with one session of FRR closed:\n%s", output)
	}
	addBridgedGuest(frr, 4).waitForSuccess("ping -c 1 -W 1 192.168.0.1")

	frr.waitForOutput("configure terminal\nrouter bgp 65000\nno neighbor 192.0.2.1 shutdown", nil)
	nodes.waitForOutput("show status --admin reflector.sock", "heard_vteps: 1")
	killProcess(t, second)
	addBridgedGuest(frr, 5).waitForSuccess("ping -c 1 -W 1 192.168.0.1")
	frr.host.expectSuccess("ip link delete guest4")
	nodes.waitForLocation(getGuestMAC(4), fabric.NoRack)
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.3")
}

// addStaticVTEP gives host a vxlan device with a guest's addresses. It sends everything to switch 1, and
// needs no ARP for the guest with peerIndex.
func addStaticVTEP(host *namespace, vni, underlayIndex, guestIndex, peerIndex int) {
	host.runScript(fmt.Sprintf(`ip route replace 10.0.0.0/24 via 192.0.2.1
		ip link add vxlan%d address %v type vxlan id %[1]d local 192.0.2.%[3]d remote 10.0.0.1 dstport 4789 nolearning
		sysctl net.ipv6.conf.vxlan%[1]d.disable_ipv6=1; ip link set vxlan%[1]d up; ip address add 192.168.0.%[4]d/24 dev vxlan%[1]d
		ip neighbor add 192.168.0.%[5]d lladdr %[6]v dev vxlan%[1]d`, vni, getGuestMAC(guestIndex), underlayIndex, guestIndex, peerIndex, getGuestMAC(peerIndex)))
}

func (nodes *gatewayFabric) getDropCount(reason string) uint64 {
	var detail edge.Status
	status, err := client.NewUnix(filepath.Join(nodes.directory, "switch1.sock")).GetStatus(nodes.t.Context())
	if err != nil || json.Unmarshal(status.Detail, &detail) != nil {
		nodes.t.Fatalf("status of switch 1: %v", err)
	}
	return detail.Drops[reason]
}

func TestVXLANOfUnknownSourceOrTenantSegmentIsDropped(t *testing.T) {
	t.Parallel()
	nodes, frr := startFabricWithFRR(t)
	shared, private := nodes.addFabricGuest(1, 1), newGuest(t, 2)
	nodes.attachGuest(private, 1, "--vni 101 --managed")
	unlisted := nodes.addUnderlayHost(30)
	addStaticVTEP(unlisted, 100, 30, 8, 1)
	addStaticVTEP(frr.host, 101, 20, 9, 2)
	for index, test := range []struct {
		sender, receiver *namespace
		counter          string
	}{{unlisted, shared, "unknown_source"}, {frr.host, private, "segment_denied"}} {
		previousCount := nodes.getDropCount(test.counter)
		_ = test.sender.newCommand(fmt.Sprint("ping -c 3 -i 0.01 -W 0.2 192.168.0.", index+1)).Run() // Nothing answers.
		waitUntil(t, "the switch counts "+test.counter, func() bool { return nodes.getDropCount(test.counter) >= previousCount+3 })
		if count := test.receiver.readCounter("IcmpInEchos"); count != 0 {
			t.Errorf("%d frames were delivered, expected only %s", count, test.counter)
		}
	}
	frr.waitForOutput("show bgp l2vpn evpn", []string{"02:00:00:00:00:01"}, "02:00:00:00:00:02")
	nodes.writeFile("unbound.yaml", "listen: 127.0.0.1:1810\nrouter_id: 10.0.0.9\nasn: 65000\nvxlan: true\nreflectors: [{router_id: 10.255.0.1, address: \"127.0.0.1:1790\"}]")
	command := nodes.newCommand(t.Context(), "switch --config unbound.yaml")
	nodes.underlay.wrapCommand(command)
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), "vxlan needs router_id as an address of this host") {
		t.Errorf("a switch without its VTEP address printed %s", output)
	}
}

const (
	showGoBGP      = "global rib -a evpn"
	evpnFamilyOnly = "    afi-safis: [{config: {afi-safi-name: l2vpn-evpn}}]\n"
)

func TestAliasingAndMassWithdrawalOfThirdPartyEthernetSegment(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "gobgpd", "gobgp")
	nodes := startGatewayFabric(t, "allow: [192.0.2.16/28]"+readExample(t, "# An Ethernet segment"))
	clientHost, vteps := nodes.addFabricGuest(1, 1), []*namespace{nodes.addUnderlayHost(21), nodes.addUnderlayHost(22)}
	gobgp := startGoBGP(vteps[0], "192.0.2.21", evpnFamilyOnly)
	const esi = " esi ARBITRARY 11:22:33:44:55:66:77:88:99"
	setRoute := func(operation string, index int, route string) {
		gobgp.waitForOutput(fmt.Sprintf("%s %s %s rd 192.0.2.%d:100 rt 65000:100 encap vxlan nexthop 192.0.2.%[4]d", showGoBGP, operation, route, 21+index), nil)
	}
	const segmentRoute = "a-d" + esi + " etag 4294967295 label 0"
	for index, host := range vteps {
		// Both namespaces have the addresses of the one multihomed server.
		addStaticVTEP(host, 100, 21+index, 2, 1)
		setRoute("add", index, segmentRoute)
		setRoute("add", index, "a-d"+esi+" etag 0 label 100")
		setRoute("add", index, fmt.Sprintf("multicast 192.0.2.%d etag 0 pmsi ingress-repl 100 192.0.2.%[1]d", 21+index))
	}
	// Only the first switch advertises the address.
	setRoute("add", 0, "macadv 02:00:00:00:00:02 192.168.0.2"+esi+" etag 0 label 100")
	nodes.waitForLocation(getGuestMAC(2), 910)
	for _, commandLine := range []string{"locate 192.168.0.2", "show mac --rack 910", "show routes --type 1"} {
		nodes.expectCommand(commandLine+" --admin reflector.sock", 0, "00:11:22:33:44:55:66:77:88:99")
	}

	expectNextHops := func(nextHops string, isUsed ...bool) {
		t.Helper()
		for _, name := range []string{"switch1", "switch2"} {
			waitUntil(t, name+" has the next hops "+nextHops, func() bool {
				segments, _ := api.GetEthernetSegments.Call(t.Context(), client.NewUnix(filepath.Join(nodes.directory, name+".sock")), api.RackFilter{})
				members := segments[len(segments)-1].Members
				return len(members) == 2 && members[0].IsNextHop == isUsed[0] && members[1].IsNextHop == isUsed[1]
			})
		}
		const flowCount = 64
		clientHost.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
		before := []int{vteps[0].readCounter("UdpNoPorts"), vteps[1].readCounter("UdpNoPorts")}
		clientHost.runScript(fmt.Sprintf("for port in $(seq %d); do echo > /dev/udp/192.168.0.2/$port; done", flowCount))
		var counts [2]int
		waitUntil(t, "every flow has arrived", func() bool {
			counts = [2]int{vteps[0].readCounter("UdpNoPorts") - before[0], vteps[1].readCounter("UdpNoPorts") - before[1]}
			return counts[0]+counts[1] >= flowCount
		})
		if counts[0]+counts[1] != flowCount || counts[0] > 0 != isUsed[0] || counts[1] > 0 != isUsed[1] {
			t.Errorf("the two switches received %v of %d flows, expected the next hops %s", counts, flowCount, nextHops)
		}
	}
	expectNextHops("192.0.2.21 and 192.0.2.22", true, true)
	record := nodes.getAddress(2)
	setRoute("del", 0, segmentRoute)
	expectNextHops("192.0.2.22", false, true)
	setRoute("add", 0, segmentRoute)
	setRoute("del", 1, segmentRoute)
	expectNextHops("192.0.2.21", true, false)
	if current := nodes.getAddress(2); current != record {
		t.Errorf("a mass withdrawal changed the address from %+v to %+v", record, current)
	}
}

func TestGoBGPSeesTheFabricAsStandardRoutes(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "gobgpd", "gobgp")
	nodes := startGatewayFabric(t, `allow: [192.0.2.16/28]
filters: [{router_id: 192.0.2.22, route_targets: ["65000:101"]}]
gateway: {segments: [100-101]}`)
	gobgp, filtered := startGoBGP(nodes.addUnderlayHost(21), "192.0.2.21", evpnFamilyOnly), startGoBGP(nodes.addUnderlayHost(22), "192.0.2.22", evpnFamilyOnly)
	const vm = " --admin rack1.sock --rack 1 --vni 100 --mac 02:00:00:00:00:01"
	nodes.expectCommand("vm attach --managed --ip 192.168.0.1"+vm, 0, "attached")
	nodes.expectCommand("vm attach --managed --ip 192.168.0.2 --admin rack1.sock --rack 1 --vni 101 --mac 02:00:00:00:00:02", 0, "attached")
	listSwitchRoutes := func(index, rackID int) []string {
		esi := fmt.Sprintf("[esi:ESI_MAC | system mac 02:45:56:00:00:0%d, local discriminator %[1]d]", rackID)
		return []string{
			fmt.Sprintf("[type:A-D][rd:10.0.0.%d:0]%s[etag:4294967295] [0] 10.0.0.%[1]d", index, esi),
			fmt.Sprintf("[type:A-D][rd:10.0.0.%d:100]%s[etag:0] [100] 10.0.0.%[1]d", index, esi),
			fmt.Sprintf("[type:multicast][rd:10.0.0.%d:100][etag:0][ip:10.0.0.%[1]d] 10.0.0.%[1]d", index),
			fmt.Sprintf("ingress-repl, label: 100, tunnel-id: 10.0.0.%d", index),
		}
	}
	gobgp.waitForOutput(showGoBGP, append(listSwitchRoutes(1, 1), listSwitchRoutes(2, 1)...))
	gobgp.waitForOutput(showGoBGP, []string{"[rd:65000:100][etag:0][mac:02:00:00:00:00:01][ip:192.168.0.1] [100]", "[65000:100], [VXLAN]", "[65000:101]"}, "mac-mobility")
	filtered.waitForOutput(showGoBGP, []string{"02:00:00:00:00:02"}, "02:00:00:00:00:01", "rd:10.0.0.1:100")

	nodes.expectCommand("vm migrate --to-admin rack2.sock --to-rack 2"+vm, 0, "migrated")
	gobgp.waitForOutput(showGoBGP, append(listSwitchRoutes(1, 2), "mac-mobility: 1"), listSwitchRoutes(1, 1)[1])
	killProcess(t, nodes.switches[0])
	gobgp.waitForOutput(showGoBGP, append(listSwitchRoutes(2, 2), "[ip:192.168.0.1] [100] 10.0.0.2"), "10.0.0.1")
	nodes.expectCommand("vm detach --admin rack2.sock --rack 2 --vni 100 --mac 02:00:00:00:00:01", 0, "detached")
	gobgp.waitForOutput(showGoBGP, []string{"02:00:00:00:00:02"}, "02:00:00:00:00:01", ":100]")
}
