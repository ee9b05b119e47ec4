package test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/ops/operator"
)

// deployment follows docs/deployment.md, with processes in place of systemd units.
type deployment struct {
	*testFabric
	processes map[string]*exec.Cmd
}

func newDeployment(t *testing.T) *deployment {
	return &deployment{newTestFabric(t), map[string]*exec.Cmd{}}
}

// renderInventory takes the numbers of the reflectors and switches, and the entries of racks.
func (d *deployment) renderInventory(reflectors, switches []int, racks ...string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "asn: 65000\ntls_directory: ../../pki\nrack_processes: [{name: racks, listen: 'HOST:9300', racks: [%s]}]\nreflectors:\n", strings.Join(racks, ", "))
	for _, number := range reflectors {
		fmt.Fprintf(&text, "  - {name: rr-%d, router_id: 10.255.0.%[1]d, listen: 'HOST:%d'}\n", number, 9310+2*number)
	}
	text.WriteString("switches:\n")
	for _, number := range switches {
		fmt.Fprintf(&text, "  - {name: leaf-%d, router_id: 10.0.0.%[1]d, listen: 'HOST:%d'}\n", number, 9330+2*number)
	}
	d.writeFile("inventory.yaml", strings.ReplaceAll(text.String(), "HOST", d.address))
	return d.expectCommand("deploy render inventory.yaml --output out", 0, "")
}

// installConfig moves the node's paths out of the system's directories, which the test may not write.
func (d *deployment) installConfig(name string) string {
	path := fmt.Sprintf("out/%s/%s.yaml", d.address, name)
	d.writeFile(path, strings.NewReplacer("/run/evpn", "../../run", "/var/lib/evpn", "../../data").Replace(string(d.readFile(path))))
	return path
}

func (d *deployment) startUnit(role, name string) {
	d.processes[name] = d.newCommand(d.t.Context(), role+" --config "+d.installConfig(name))
	d.startLoggedProcess(name, d.processes[name])
}

func (d *deployment) stopUnit(name string) {
	requireNoError(d.t, d.processes[name].Process.Signal(syscall.SIGTERM))
	requireNoError(d.t, d.processes[name].Wait())
	delete(d.processes, name)
}

func formatAdminFlag(name string) string { return " --admin run/" + name + "/admin.sock" }

func (d *deployment) applyConfigs(names ...string) {
	d.t.Helper()
	for _, name := range names {
		d.expectCommand("config apply "+d.installConfig(name)+formatAdminFlag(name), 0, "")
	}
}

// waitUntilSettled returns the flag that selects every running node.
func (d *deployment) waitUntilSettled() string {
	d.t.Helper()
	for name := range d.processes {
		d.expectCommand("deploy ready --settled --timeout 30s"+formatAdminFlag(name), 0, "")
	}
	return " --admin run"
}

// waitForAttachments waits until every switch and reflector lists exactly the links in expected.
func (d *deployment) waitForAttachments(expected string) {
	d.t.Helper()
	for name := range d.processes {
		waitUntil(d.t, fmt.Sprintf("%s has the links %s", name, expected), func() bool {
			if name == "racks" {
				return true
			}
			var links []string
			for _, rack := range decodeOutput[[]operator.Answer[[]api.EthernetSegmentInfo]](d.workspace, "show es"+formatAdminFlag(name))[0].Result {
				for _, member := range rack.Members {
					links = append(links, fmt.Sprint(rack.Rack, "-", uint8(member.Switch), ":", member.State))
				}
			}
			return strings.Join(links, " ") == expected
		})
	}
}

func describeRack(id int, switches string) string {
	return fmt.Sprintf("{id: %d, switches: [%s], vms: [{vni: 100, mac: '02:00:00:00:00:0%[1]d', ip: 10.1.0.%[1]d}]}", id, switches)
}

func TestDeployedFabricGrowsAndShrinksWithoutRestart(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	d.expectCommand("cert --dir pki --reflector 10.255.0.1,10.255.0.2,10.255.0.3 --switch 10.0.0.1,10.0.0.2,10.0.0.3 --rack-process "+d.address, 0, "")
	firstRack := describeRack(1, "leaf-1")
	if output := d.renderInventory([]int{1, 2}, []int{1, 2}, firstRack, describeRack(2, "leaf-2")); !strings.Contains(output, "created out/"+d.address+"/evpn-rr-1.service") {
		t.Fatalf("deploy render printed:\n%s", output)
	}
	d.expectCommand("deploy ready --timeout 100ms"+formatAdminFlag("leaf-1"), 1, "is not ready after 100ms")
	// No process ID exceeds 2^22.
	d.expectCommand("deploy ready --pid 4194305"+formatAdminFlag("leaf-1"), 1, "process 4194305 has exited")
	d.startUnit("switch", "leaf-1")
	d.waitForCommand("deploy ready --timeout 200ms"+formatAdminFlag("leaf-1"), 1, "not serving: no reflector is synchronized; no session with 10.255.0.")
	d.startUnit("switch", "leaf-2")
	d.startUnit("reflector", "rr-1")
	d.startUnit("reflector", "rr-2")
	d.startUnit("rack", "racks")
	d.waitForCommand("trace 10.1.0.1 10.1.0.2"+d.waitUntilSettled(), 0, "delivers into rack 2")
	getSession := func() api.PeerInfo {
		peers := decodeOutput[[]operator.Answer[[]api.PeerInfo]](d.workspace, "show peers"+formatAdminFlag("leaf-1"))[0].Result
		return peers[slices.IndexFunc(peers, func(peer api.PeerInfo) bool { return peer.RouterID.String() == "10.255.0.1" })]
	}
	getUptime := func() float64 {
		return decodeOutput[[]operator.Answer[api.Status]](d.workspace, "show status"+formatAdminFlag("leaf-1"))[0].Result.UptimeSeconds
	}
	// The order of the two queries makes this an upper bound of the session's start, and the last one a lower bound.
	sessionUptime := getSession().UptimeSeconds
	sessionStart := getUptime() - sessionUptime

	t.Log("add a switch, a link to an existing rack, and a rack")
	thirdRack := describeRack(3, "leaf-1, leaf-3")
	d.renderInventory([]int{1, 2}, []int{1, 2, 3}, firstRack, describeRack(2, "leaf-2, leaf-3"), thirdRack)
	d.applyConfigs("leaf-1", "racks")
	d.waitForCommand("show links"+formatAdminFlag("racks"), 0, "admin")
	d.applyConfigs("rr-1", "rr-2")
	d.startUnit("switch", "leaf-3")
	d.waitForCommand("trace 10.1.0.2 10.1.0.3"+d.waitUntilSettled(), 0, "delivers into rack 3")
	d.waitForAttachments("1-1:up 2-2:up 2-3:up 3-1:up 3-3:up")

	t.Log("add a reflector, and remove another")
	d.renderInventory([]int{1, 2, 3}, []int{1, 2, 3}, firstRack, describeRack(2, "leaf-2, leaf-3"), thirdRack)
	d.applyConfigs("rr-1", "rr-2")
	d.startUnit("reflector", "rr-3")
	d.applyConfigs("leaf-1", "leaf-2", "leaf-3")
	d.expectCommand("drain rr-2"+d.waitUntilSettled(), 0, "is drained")
	d.renderInventory([]int{1, 3}, []int{1, 2, 3}, firstRack, describeRack(2, "leaf-2, leaf-3"), thirdRack)
	d.applyConfigs("leaf-1", "leaf-2", "leaf-3", "rr-1", "rr-3")
	d.stopUnit("rr-2")
	d.expectCommand("locate 10.1.0.3"+d.waitUntilSettled(), 0, "is in rack 3")
	d.expectCommand("show mac"+formatAdminFlag("rr-3"), 0, "10.1.0.2")

	t.Log("remove a switch, first its links")
	d.expectCommand("drain leaf-2"+d.waitUntilSettled(), 0, "is drained")
	secondRack := describeRack(2, "leaf-3")
	d.renderInventory([]int{1, 3}, []int{1, 2, 3}, firstRack, secondRack, thirdRack)
	d.expectCommand("config apply "+d.installConfig("rr-1")+formatAdminFlag("rr-1"), 1, "switch 10.0.0.2 still has a link to rack 2")
	d.applyConfigs("leaf-2", "racks")
	d.waitForAttachments("1-1:up 2-3:up 3-1:up 3-3:up")
	d.stopUnit("leaf-2")
	d.renderInventory([]int{1, 3}, []int{1, 3}, firstRack, secondRack, thirdRack)
	d.applyConfigs("rr-1", "rr-3")
	d.expectCommand("trace 10.1.0.1 10.1.0.2"+d.waitUntilSettled(), 0, "delivers into rack 2")

	t.Log("remove a rack, after its VM has left")
	d.renderInventory([]int{1, 3}, []int{1, 3}, firstRack, thirdRack)
	d.expectCommand("config apply "+d.installConfig("leaf-3")+formatAdminFlag("leaf-3"), 1, "rack 2 has 1 addresses and no other link")
	d.expectCommand("vm migrate --rack 2 --vni 100 --mac 02:00:00:00:00:02 --to-rack 3"+formatAdminFlag("racks"), 0, "")
	d.waitForCommand("locate 10.1.0.2"+d.waitUntilSettled(), 0, "is in rack 3")
	d.applyConfigs("leaf-3", "racks")
	d.waitForAttachments("1-1:up 3-1:up 3-3:up")
	d.applyConfigs("rr-1", "rr-3")
	d.expectCommand("trace 10.1.0.1 10.1.0.2"+d.waitUntilSettled(), 0, "delivers into rack 3")

	t.Log("restore a removed link, and restart a switch without another")
	d.renderInventory([]int{1, 3}, []int{1, 3}, firstRack, secondRack, thirdRack)
	d.applyConfigs("rr-1", "rr-3", "leaf-3", "racks")
	d.waitForAttachments("1-1:up 2-3:up 3-1:up 3-3:up")
	d.stopUnit("leaf-3")
	d.renderInventory([]int{1, 3}, []int{1, 3}, firstRack, secondRack, describeRack(3, "leaf-1"))
	d.applyConfigs("racks")
	d.startUnit("switch", "leaf-3")
	d.expectCommand("deploy ready --timeout 30s"+formatAdminFlag("leaf-3"), 0, "")
	d.waitForAttachments("1-1:up 2-3:up 3-1:up")

	if laterStart := getUptime() - getSession().UptimeSeconds; laterStart > sessionStart+0.001 {
		t.Errorf("the session of leaf-1 with rr-1 was reset: it began %v s after the process, and before that by %v s", laterStart, sessionStart)
	}
}
