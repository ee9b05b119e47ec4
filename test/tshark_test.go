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

// captureRun records a lab run in a network namespace of its own, and returns the capture's path.
func captureRun(t *testing.T) string {
	underlay, space := newNamespace(t), newWorkspace(t)
	// The capture would otherwise show datagrams that are coalesced for segmentation offload as one.
	underlay.expectSuccess("ip link set lo gso_max_segs 1")
	space.writeFile("scenario.yaml", smallTopology+`
load: {duration: 3s, moves_per_second: 20, churn_per_second: 10, unicast_pps: 50, broadcast_pps: 10}
faults:
  - {at: 500ms, action: link_down, target: {role: link, rack: 0, df: true}, for: 500ms}
  - {at: 1s, action: partition, target: {role: switch, rack: 1, df: true}, plane: control, for: 500ms}`)
	path := filepath.Join(space.directory, "capture.pcapng")
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	capture := underlay.newCommand("dumpcap -q -i lo -B 64 -w - -f")
	capture.Args, capture.Stdout = append(capture.Args, "tcp or udp"), file
	startProcess(t, capture)
	waitUntil(t, "dumpcap has started", func() bool { return len(space.readFile("capture.pcapng")) > 0 })

	run := space.newCommand(context.Background(), "lab run scenario.yaml")
	underlay.wrapCommand(run)
	// A missed deadline exits 1, and does not matter here.
	if output, _ := run.CombinedOutput(); run.ProcessState.ExitCode() != 0 && run.ProcessState.ExitCode() != 1 {
		t.Fatalf("lab run failed:\n%s", output)
	}
	if err := capture.Process.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	if err := capture.Wait(); err != nil {
		t.Fatalf("dumpcap: %v", err)
	}
	return path
}

func runTshark(t *testing.T, path string, arguments ...string) string {
	t.Helper()
	command := exec.Command("tshark", append([]string{"-n", "-r", path}, arguments...)...)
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
	requirePrograms(t, "tshark", "dumpcap")
	path := captureRun(t)
	ports := findPortRange(t, path)
	const (
		// The liveness port carries both UDP protocols. BFD's version 1 sets a bit that no Geneve header of ours has.
		isBFD = `(udp && frame[42] & 0x20)`
		// The lab wakes its nodes with a text datagram when a fault changes.
		isLabSignal = `frame contains "evpn lab:"`
		isMalformed = `_ws.malformed || _ws.expert.severity == "Error"`
	)
	for _, test := range []struct {
		transport, protocol, filter, invalidFilter string
		expectedValues                             map[string]string
	}{
		// tshark 4.0 lacks extended messages (RFC 8654), and calls each of them malformed.
		{"tcp", "bgp", "tcp.len > 0 && !(bgp.length > 4096)", isMalformed, map[string]string{
			"bgp.type": "1 2 3 4 200", "bgp.evpn.nlri.rt": "1 2 4", "bgp.update.path_attribute.mp_reach_nlri.safi": "70 132",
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
