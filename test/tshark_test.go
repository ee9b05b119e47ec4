package test

import (
	"context"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

const isMalformed = `_ws.malformed || _ws.expert.severity == "Error" || _ws.lua.error`

// captureRun records a lab run in a network namespace of its own, and returns the capture's path.
func captureRun(t *testing.T) string {
	underlay, space := newNamespace(t), newWorkspace(t)
	space.writeFile("scenario.yaml", smallTopology+`
load: {duration: 3s, moves_per_second: 20, churn_per_second: 10, unicast_pps: 50, broadcast_pps: 10}
faults:
  - {at: 500ms, action: link_down, target: {role: link, rack: 0, df: true}, for: 500ms}
  - {at: 1s, action: partition, target: {role: switch, rack: 1, df: true}, plane: control, for: 500ms}`)
	stopCapture := space.startCapture(underlay, "lo")
	run := space.newCommand(context.Background(), "lab run scenario.yaml")
	underlay.wrapCommand(run)
	// A missed deadline exits 1, and does not matter here.
	if output, _ := run.CombinedOutput(); run.ProcessState.ExitCode() != 0 && run.ProcessState.ExitCode() != 1 {
		t.Fatalf("lab run failed:\n%s", output)
	}
	return stopCapture()
}

// startCapture records a device of underlay. Its result ends that, and returns the path.
func (space *workspace) startCapture(underlay *namespace, device string) (stop func() string) {
	t := space.t
	path := filepath.Join(space.directory, "capture.pcapng")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	// The capture would otherwise show datagrams that are coalesced for segmentation offload as one.
	underlay.expectSuccess("ip link set " + device + " gso_max_segs 1")
	capture := underlay.newCommand("dumpcap -q -i " + device + " -B 64 -w - -f")
	capture.Args, capture.Stdout = append(capture.Args, "tcp or udp"), file
	startProcess(t, capture)
	waitUntil(t, "dumpcap has started", func() bool { return len(space.readFile("capture.pcapng")) > 0 })
	return func() string {
		if err := capture.Process.Signal(syscall.SIGTERM); err != nil {
			t.Fatal(err)
		}
		if err := capture.Wait(); err != nil {
			t.Fatalf("dumpcap: %v", err)
		}
		return path
	}
}

func runTshark(t *testing.T, path string, arguments ...string) string {
	t.Helper()
	command := exec.Command("tshark", append([]string{"-n", "-X", "lua_script:../examples/wireshark.lua", "-r", path}, arguments...)...)
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v", command, err)
	}
	return string(output)
}

// findPortRange returns the ports of the lab's nodes, as FIRST-LAST.
func findPortRange(t *testing.T, path string) string {
	first, last := math.MaxInt, 0
	for text := range strings.FieldsSeq(runTshark(t, path, "-Y", "udp", "-T", "fields", "-E", "occurrence=f", "-e", "udp.dstport")) {
		port, _ := strconv.Atoi(text)
		first, last = min(first, port), max(last, port)
	}
	return fmt.Sprintf("%d-%d", first, last)
}

func TestTsharkDecodesRun(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "tshark", "dumpcap")
	path := captureRun(t)
	ports := findPortRange(t, path)
	const (
		// The liveness port carries both UDP protocols. BFD's version 1 sets a bit that no Geneve header of ours has.
		isBFD = `(udp && frame[42] & 0x20)`
		// The lab wakes its nodes with a text datagram when a fault changes.
		isLabSignal = `frame contains "evpn lab:"`
	)
	for _, test := range []struct {
		transport, protocol, filter, invalidFilter string
		expectedValues                             map[string]string
	}{
		{"tcp", "bgp-extended", "tcp.len > 0", isMalformed, map[string]string{
			"bgp.type": "1 2 4 200", "bgp.evpn.nlri.rt": "1 2 4", "bgp.update.path_attribute.mp_reach_nlri.safi": "70 132",
		}},
		{"udp", "bfd", isBFD + " && !" + isLabSignal, isMalformed + " || !bfd", map[string]string{"bfd.sta": "0x00 0x01 0x03"}},
		{"udp", "geneve", "udp && !" + isBFD, isMalformed + " || !geneve", map[string]string{
			"geneve.option.type": "0x81 0x82 0x83 0x85 0x87 0x88", "arp.opcode": "1 2 3",
		}},
	} {
		t.Run(test.protocol, func(t *testing.T) {
			t.Parallel()
			decodeRule := fmt.Sprintf("%s.port==%s,%s", test.transport, ports, test.protocol)
			if output := runTshark(t, path, "-d", decodeRule, "-Y", fmt.Sprintf("%s && (%s)", test.filter, test.invalidFilter), "-V"); output != "" {
				t.Errorf("malformed packets:\n%s", output[:min(len(output), 12000)])
			}
			for field, values := range test.expectedValues {
				decoded := strings.Fields(runTshark(t, path, "-d", decodeRule, "-Y", test.filter, "-T", "fields", "-E", "aggregator=/s", "-e", field))
				for value := range strings.FieldsSeq(values) {
					if !slices.Contains(decoded, value) {
						t.Errorf("no packet has %s = %s", field, value)
					}
				}
			}
		})
	}
}

func TestTsharkDecodesExtendedMessagesAndBindings(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "tshark", "dumpcap", "ping", "ndisc6")
	client, server := newGuest(t, 1), newGuest(t, 2)
	nodes := newTestFabric(t)
	nodes.underlay = newNamespace(t)
	stopCapture := nodes.startCapture(nodes.underlay, "lo")
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100 --ip 192.168.0.1")
	nodes.attachGuest(server, 2, "--vni 100 --ip 192.168.0.2")
	client.waitForSuccess("ping -c 1 -W 1 fd00::2")
	nodes.waitForOwner("fd00::2", getGuestMAC(2))
	client.waitForResolution("fd00::2", getGuestMAC(2))
	var ips []string
	for index := range 96 {
		// Its DAD makes a switch probe the address.
		ips = append(ips, fmt.Sprint("fd00::", 100+index))
		[]*namespace{client, server}[index%2].expectSuccess("ip address add dev eth0 " + ips[index] + "/64")
	}
	for index, ip := range ips {
		nodes.waitForOwner(ip, getGuestMAC(1+index%2))
	}
	const vmCount = 600
	for index := range vmCount {
		nodes.attachEmulatedVM(1, 100, 1000+index)
	}
	nodes.waitForLocation(getGuestMAC(1000+vmCount-1), 1)
	// A restarted switch gets the bindings in one UPDATE, and the addresses in one message of packed rows.
	nodes.killNode("switch1")
	nodes.startSwitch(1, bothLinks)
	nodes.waitUntilSettled("switch1")
	nodes.startNode("switch", "unconfigured", formatSwitchConfig(3))
	nodes.waitForLog("unconfigured", "session not established")
	capturedSize := len(nodes.readFile("capture.pcapng"))
	waitUntil(t, "dumpcap has written its buffer", func() bool { return len(nodes.readFile("capture.pcapng")) > capturedSize+16<<10 })
	path := stopCapture()

	decodeField := func(filter, field string) []string {
		return strings.Fields(runTshark(t, path, "-d", "tcp.port==1790,bgp-extended", "-d", "udp.port==1900,geneve", "-d", "udp.port==1902,geneve",
			"-Y", filter, "-T", "fields", "-E", "aggregator=/s", "-e", field))
	}
	if messages := decodeField("(tcp || udp.dstport in {1900, 1902}) && ("+isMalformed+" || icmpv6.checksum.status == 0)", "_ws.expert.message"); len(messages) > 0 {
		t.Errorf("malformed packets: %v", messages)
	}
	decodedIPs := decodeField("bgp-extended.length > 4096", "bgp.evpn.nlri.ipv6.addr")
	for _, ip := range ips {
		if !slices.Contains(decodedIPs, ip) {
			t.Fatalf("no extended message has a type 2 route of %s", ip)
		}
	}
	// The script passes a longer message of type 200 on in parts of 4,000 bytes, plus the header.
	if len(decodeField("bgp.type == 200 && bgp.length == 4019", "frame.number")) == 0 {
		t.Error("no extended message has packed rows")
	}
	if !slices.Contains(decodeField("bgp", "bgp.type"), "3") {
		t.Error("the unconfigured switch got no NOTIFICATION")
	}
	if !slices.Contains(decodeField("bgp", "bgp.evpn.nlri.ipv6.addr"), "fd00::2") {
		t.Error("no type 2 route has fd00::2")
	}
	if !slices.Contains(decodeField("udp.dstport == 1900", "icmpv6.nd.na.target_address"), "fd00::2") {
		t.Error("rack 1 got no neighbor advertisement for fd00::2")
	}
}
