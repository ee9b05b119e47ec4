package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/ops/operator"
)

// operatedLab is a lab of smallTopology with VM 0 (10.0.0.1) in rack ID 1, which has switches 0 and 2,
// and VM 1 (10.0.0.2) in rack ID 2, which has switches 1 and 3.
type operatedLab struct {
	*workspace
	run *control.Directory
}

// TestOperations shares one lab between its subtests. Each leaves VMs 0 and 1 where it found them.
func TestOperations(t *testing.T) {
	t.Parallel()
	space := newWorkspace(t)
	space.writeFile("scenario.yaml", smallTopology)
	t.Cleanup(func() { space.runCommand("lab down") })
	space.expectCommand("lab up scenario.yaml", 0, "The lab is up")
	path, err := os.Readlink(filepath.Join(space.directory, "current"))
	requireNoError(t, err)
	run, err := control.OpenDirectory(path)
	requireNoError(t, err)
	space.expectCommand("lab move 0 0", 0, "")
	space.expectCommand("lab move 1 1", 0, "")
	for _, subtest := range []struct {
		name string
		run  func(operatedLab)
	}{
		{"locate", testLocate}, {"show", testShow}, {"trace", testTrace}, {"capture", testCapture},
		{"drain", testDrain}, {"duplicates", testDuplicates}, {"monitoring", testMonitoring}, {"page", testLivePage},
		{"page_of_stopped_server", testPageOfStoppedServer}, {"page_without_reflectors", testPageWithoutReflectors},
		{"config", testConfig}, {"reflector_drain", testReflectorDrain}, {"restart", testRestart},
	} {
		t.Run(subtest.name, func(t *testing.T) {
			lab := operatedLab{&workspace{t: t, directory: space.directory}, run}
			lab.expectCommand("lab fault undo", 0, "")
			lab.waitUntilSettled()
			subtest.run(lab)
		})
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (space *workspace) waitForCommand(commandLine string, expectedCode int, expectedText string) {
	space.t.Helper()
	var output string
	defer func() {
		if space.t.Failed() {
			space.t.Log(output)
		}
	}()
	waitUntil(space.t, fmt.Sprintf("evpn %s exits %d with %q", commandLine, expectedCode, expectedText), func() bool {
		var code int
		output, code = space.runCommand(commandLine)
		return code == expectedCode && strings.Contains(output, expectedText)
	})
}

func decodeOutput[Result any](space *workspace, commandLine string) (result Result) {
	space.t.Helper()
	requireNoError(space.t, json.Unmarshal([]byte(space.expectCommand(commandLine+" --json", 0, "")), &result))
	return result
}

func (lab operatedLab) waitUntilSettled() {
	waitUntil(lab.t, "every node is settled", func() bool {
		output, code := lab.runCommand("show status --json")
		return code == 0 && !strings.Contains(output, `"settled": false`)
	})
	lab.waitForCommand("locate 10.0.0.1", 0, "is in rack 1")
	lab.waitForCommand("locate 10.0.0.2", 0, "is in rack 2")
	lab.waitForCommand("lab ping 0 1", 0, "reply in")
}

func testLocate(lab operatedLab) {
	for _, spelling := range []string{"02:00:00:00:00:01", "0200.0000.0001", "2:0:0:0:0:1", "02-00-00-00-00-01 --vni 1"} {
		lab.expectCommand("locate "+spelling, 0, "(IP 10.0.0.1, VNI 1) is in rack 1")
	}
	lab.expectCommand("locate 10.9.9.9", 1, "not found")
	lab.expectCommand("locate 10.0.0.1 --vni 2", 1, "not found")
	lab.expectCommand("locate vm", 2, "expected a MAC or IP address")
	lab.expectCommand("locate 10.0.0.1 --admin current/reflector-0.sock,current/switch-0.sock", 0, "2 of 2 nodes")

	lab.expectCommand("lab fault partition --role switch --index 3 --plane control", 0, "")
	lab.expectCommand("lab move 0 2", 0, "")
	lab.waitForCommand("locate 10.0.0.1", 1, "DISAGREES switch-3 has it in rack 1")
	lab.expectCommand("lab fault undo", 0, "")
	lab.expectCommand("lab move 0 0", 0, "")
	lab.waitUntilSettled()
	changes := decodeOutput[[]operator.Location](lab.workspace, "locate 10.0.0.1 --all")[0].Changes
	racks := make([]fabric.RackID, len(changes))
	for index, change := range changes {
		racks[index] = change.Rack
	}
	if racks = slices.Compact(racks); len(racks) < 2 || racks[0] != 1 || racks[1] != 3 {
		lab.t.Errorf("the changes have the racks %v, expected 1 and then 3", racks)
	}
}

func testShow(lab operatedLab) {
	lab.expectCommand("show es", 0, "03:02:45:56:00:00:04:00:00:04")
	lab.expectCommand("show es --rack 1", 0, "switch-0 and switch-2")
	lab.expectCommand("show df --rack 1 --vni 1", 0, "highest HRW weight of 2 up attachments")
	lab.expectCommand("show df --rack 9", 1, "not found")
	lab.expectCommand("show mac --vni 1 --node switch-0", 0, "02:00:00:00:00:01  10.0.0.1   local")
	lab.expectCommand("show mac --limit 3", 0, "stopped at --limit 3")
	lab.expectCommand("show mac --limit 0", 2, "limit is 0")
	lab.expectCommand("show mac 020000000002", 0, "10.0.0.2")
	lab.expectCommand("show vni", 0, "L2")
	lab.expectCommand("show vni --vni 99", 1, "no tenant segment")
	lab.expectCommand("show routes --rack 1", 0, "[2]:[0]:[48]:[02:00:00:00:00:01]:[32]:[10.0.0.1]")
	lab.expectCommand("show routes --type 4", 0, "[4]:[03:02:45:56:00:00:01:00:00:01]:[32]:[172.17.0.1]")
	lab.expectCommand("show bfd --node 172.17.0.1", 0, "rack 1")
	for _, shell := range []string{"bash", "zsh", "fish"} {
		lab.expectCommand("completion "+shell, 0, "__complete")
	}
	lab.expectCommand("__complete drain sw", 0, "switch-3")
	lab.expectCommand("lab fault pause --role switch --index 3", 0, "")
	lab.expectCommand("show status", 1, "no answer within 600ms")
	lab.expectCommand("show status --timeout 1s", 1, "deadline exceeded")
	lab.expectCommand("version --json", 0, `"platform"`)
}

func testTrace(lab operatedLab) {
	trace := decodeOutput[operator.Trace](lab.workspace, "trace 10.0.0.1 10.0.0.2")
	if len(trace.Hops) != 2 || !slices.Equal(trace.Hops[1].Delivered, []fabric.RackID{2}) {
		lab.t.Errorf("unexpected unicast trace %+v", trace)
	}
	var delivered []fabric.RackID
	for _, hop := range decodeOutput[operator.Trace](lab.workspace, "trace 10.0.0.1").Hops {
		delivered = append(delivered, hop.Delivered...)
	}
	if slices.Sort(delivered); !slices.Equal(delivered, []fabric.RackID{2, 3, 4}) {
		lab.t.Errorf("the broadcast reaches the racks %v, expected each other rack once", delivered)
	}
	lab.expectCommand("trace 10.0.0.1 02:00:00:00:99:99 --ingress switch-0", 1, "DROP unknown_address")
	lab.expectCommand("show status --node switch-0", 0, "unknown_address: 0")
	lab.expectCommand("trace 10.0.0.1 10.0.0.2 --ingress switch-1", 1, "has no link to rack 1")
	lab.expectCommand("lab fault link_down --role rack --rack 1", 0, "")
	lab.waitForCommand("trace 10.0.0.1 10.0.0.2", 1, "DROP no_next_hop")
	lab.waitForCommand("trace 10.0.0.1", 1, "DROP no_forwarder")
	lab.waitForCommand("trace 10.0.0.2", 1, "rack 2 has no link that is up")
}

func testCapture(lab operatedLab) {
	lab.expectCommand("capture switch-0 --rack 2 -w link.pcap", 2, "has no link to rack 2")
	lab.expectCommand("drain switch-2 --rack 1", 0, "")
	defer lab.expectCommand("undrain switch-2 --rack 1", 0, "")
	command := lab.newCommand(lab.t.Context(), "capture switch-0 --rack 1 --vni 1 -w link.pcap")
	requireNoError(lab.t, command.Start())
	waitUntil(lab.t, "the capture has started", func() bool {
		_, err := os.Stat(filepath.Join(lab.directory, "link.pcap"))
		return err == nil
	})
	lab.expectCommand("capture switch-0 --rack 1 -w second.pcap", 2, "another capture")
	lab.expectCommand("trace 10.0.0.2 10.0.0.1", 0, "switch-0")
	lab.expectCommand("lab ping 0 1", 0, "")
	requireNoError(lab.t, command.Process.Signal(os.Interrupt))
	requireNoError(lab.t, command.Wait())

	reader, err := pcapgo.NewReader(bytes.NewReader(lab.readFile("link.pcap")))
	requireNoError(lab.t, err)
	var flows []string
	for captured := range gopacket.NewPacketSource(reader, reader.LinkType()).Packets() {
		if captured.Layer(layers.LayerTypeUDP) != nil && time.Since(captured.Metadata().Timestamp).Abs() < time.Hour {
			flows = append(flows, captured.NetworkLayer().NetworkFlow().String())
		}
	}
	if !slices.Equal(flows, []string{"10.0.0.1->10.0.0.2", "10.0.0.2->10.0.0.1"}) {
		lab.t.Errorf("captured %v, expected the request and the reply of the ping", flows)
	}
}

// expectNoLoss pings from VM 0 to VM 1 for as long as action runs.
func (lab operatedLab) expectNoLoss(action func()) {
	isDone := make(chan struct{})
	var group sync.WaitGroup
	defer group.Wait()
	defer close(isDone)
	client := lab.run.NewClient(lab.run.Topology.GetRack(1).Host)
	group.Go(func() {
		for {
			if result, err := client.Ping(lab.t.Context(), 0, 1, 5*time.Second); err != nil || !result.IsAnswered {
				lab.t.Errorf("a ping was lost (error: %v)", err)
			}
			select {
			case <-isDone:
				return
			default:
			}
		}
	})
	action()
}

func testDrain(lab operatedLab) {
	// Racks 1 and 3 have the same switches.
	lab.expectCommand("lab move 1 2", 0, "")
	lab.waitForCommand("locate 10.0.0.2", 0, "is in rack 3")
	const trace = "trace 10.0.0.2 10.0.0.1 --ingress switch-0"
	lab.expectCommand("drain switch-0 --rack 1", 0, "is drained")
	if hops := decodeOutput[operator.Trace](lab.workspace, trace).Hops; len(hops) != 2 || len(hops[0].Delivered) > 0 {
		lab.t.Errorf("the hops are %+v, expected a tunnel instead of the drained link", hops)
	}
	lab.expectCommand("undrain switch-0 --rack 1", 0, "no longer drained")
	lab.expectCommand("lab move 1 1", 0, "")
	lab.waitUntilSettled()

	lab.expectNoLoss(func() {
		lab.expectCommand("drain switch-1 --rack 2", 0, "The link of switch-1 to rack 2 is drained")
		lab.waitForCommand("show df --rack 2 --vni 1", 0, "172.17.0.4  only up attachment")
		lab.waitForCommand("drain switch-3", 1, "last active link of the racks [2]")
		lab.expectCommand("drain switch-3 --rack 2", 1, "last active link")
		lab.expectCommand("drain switch-3 --rack 1", 2, "no link to rack 1")
		lab.expectCommand("drain switch-3 --rack 2 --force", 0, "is drained")
		lab.expectCommand("undrain switch-3 --rack 2", 0, "no longer drained")
		lab.expectCommand("undrain switch-1 --rack 2 --json", 0, `"switch-1"`)
		for _, index := range []string{"0", "3"} {
			lab.waitUntilSettled()
			lab.expectCommand("drain switch-"+index, 0, "is drained")
			lab.expectCommand("lab fault kill --role switch --index "+index, 0, "")
			lab.expectCommand("lab fault undo", 0, "")
			lab.waitForCommand("show status --node switch-"+index, 0, "drained: true")
			lab.expectCommand("undrain switch-"+index, 0, "no longer drained")
		}
		lab.waitUntilSettled()
	})
}

func testDuplicates(lab operatedLab) {
	lab.expectCommand("duplicates", 0, "No duplicate")
	url := lab.startWeb()
	for _, isManaged := range []bool{false, true} {
		layout := topology.Build(lab.run.Topology.Scenario, topology.DefaultBasePort)
		vm := topology.VMID(2 + slices.IndexFunc(layout.VMs[2:], func(vm topology.VM) bool { return vm.Rack == 1 && vm.IsManaged == isManaged }))
		mac := vm.MAC().String()
		// Only the destination's half of a migration runs, so the VM is in both racks.
		requireNoError(lab.t, lab.run.NewClient(layout.GetRack(2).Host).MoveVM(lab.t.Context(), vm, 2))
		lab.waitForCommand("duplicates", 1, mac+"  1,2")
		waitUntil(lab.t, "the metric of the alert counts the duplicate", func() bool {
			_, metrics := sendRequest(lab.t, http.DefaultClient, http.MethodGet, url+"metrics")
			return regexp.MustCompile(`evpn_switch_duplicate_addresses\{.*\} [1-9]`).MatchString(metrics)
		})
		lab.expectCommand("duplicates freeze "+mac+" --rack 3", 2, "expected one of [1 2]")
		for _, rack := range []string{"1", "2"} {
			lab.expectCommand("duplicates freeze "+mac+" --rack "+rack, 0, "frozen at rack "+rack)
			// Without the freeze, the other rack would reclaim the address at once: its backoff has ended.
			waitUntil(lab.t, "the address stays in rack "+rack, func() bool {
				before, _ := lab.runCommand("locate " + mac)
				time.Sleep(time.Second)
				after, _ := lab.runCommand("locate " + mac)
				return before == after && strings.Contains(after, "is in rack "+rack)
			})
		}
		// The VM leaves the rack that it is frozen at, so only the clear can restore its address.
		requireNoError(lab.t, lab.run.NewClient(layout.GetRack(2).Host).MoveVM(lab.t.Context(), vm, 1))
		lab.expectCommand("duplicates clear "+mac, 0, "cleared")
		lab.waitForCommand("locate "+mac, 0, "is in rack 1")
		lab.expectCommand("duplicates clear "+mac, 1, "not found")
	}
}
