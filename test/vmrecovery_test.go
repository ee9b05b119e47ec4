package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// newVethGuest returns a silent guest whose eth0 is the peer of the interface name in host.
func newVethGuest(t *testing.T, host *namespace, name string, index int) *namespace {
	guest := newNamespace(t)
	guest.expectSuccess("sysctl net.ipv6.conf.default.disable_ipv6=1")
	guest.expectSuccess(fmt.Sprintf("ip link add eth0 address %v mtu 1390 type veth peer name %s mtu 1390 netns %s", getGuestMAC(index), name, host.name))
	guest.runScript(fmt.Sprintf("ip link set eth0 up; ip address add 192.168.0.%d/24 dev eth0", index))
	return guest
}

func (nodes *testFabric) attachInterface(host *namespace, name string, rackID, index int) {
	nodes.t.Helper()
	nodes.expectCommand(fmt.Sprintf("vm attach --managed --interface %s --netns %s", name, host.name)+formatVMFlags(rackID, index), 0, "attached")
	nodes.waitForState(rackID, index, api.VMDurable)
}

func getVMName(rackID fabric.RackID, index int) api.VMName {
	return api.VMName{Rack: rackID, VNI: 100, MAC: getGuestMAC(index)}
}

func (nodes *testFabric) restartRack(rackID int) {
	nodes.t.Helper()
	nodes.killNode(fmt.Sprint("rack", rackID))
	nodes.startRack(rackID)
	nodes.waitForOutput(fmt.Sprintf("show status --admin rack%d.sock", rackID), "\nserving: true")
}

func TestRestartOpensNoDeviceThatWasReplacedMeanwhile(t *testing.T) {
	t.Parallel()
	host, tapGuest := newNamespace(t), newGuest(t, 2)
	newVethGuest(t, host, "vnet0", 1)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachInterface(host, "vnet0", 1, 1)
	nodes.attachGuest(tapGuest, 1, "--vni 100 --managed")
	nodes.killNode("rack1")
	host.expectSuccess("ip link delete vnet0")
	newVethGuest(t, host, "vnet0", 1)
	tapGuest.runScript(fmt.Sprintf("ip link delete eth0; ip tuntap add eth0 mode tap; ip link set eth0 address %v mtu 1390 up", getGuestMAC(2)))
	nodes.startRack(1)
	for _, index := range []int{1, 2} {
		nodes.waitForOutput("vm list"+formatVMFlags(1, index), "belongs to another device")
	}
	if filters := host.expectSuccess("tc filter show ingress dev vnet0"); filters != "" {
		t.Errorf("the new interface has filters:\n%s", filters)
	}
	waitUntil(t, "the rack process deletes its own device", func() bool { return !strings.Contains(host.expectSuccess("ip link"), ": evpn") })
}

// The files have the format of commit 0e3c786, which saved neither a device's identity nor its failure.
func TestVMFilesWithoutIdentityRestoreOnlyTheirGuests(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "tc")
	host, client, tapGuest, replaced := newNamespace(t), newGuest(t, 1), newSilentGuest(t, 2), newGuest(t, 9)
	newVethGuest(t, host, "vnet0", 4)
	newVethGuest(t, host, "vnet1", 8)
	// That build left its filter on an interface, but not its own device.
	host.runScript("ip tuntap add gone mode tap; tc qdisc add dev vnet0 ingress; " +
		"tc filter add dev vnet0 ingress priority 17750 protocol all u32 match u32 0 0 action mirred egress redirect dev gone; ip link delete gone")
	nodes := newTestFabric(t)
	if err := os.Mkdir(filepath.Join(nodes.directory, "rack1.sock.vms"), 0o700); err != nil {
		t.Fatal(err)
	}
	formatDevice := func(key, name string, space *namespace) string {
		return fmt.Sprintf(`"%s":"%s","netns":"/run/netns/%s"`, key, name, space.name)
	}
	files := []struct {
		index    int
		device   string
		expected api.VMState
	}{
		{2, formatDevice("tap", "eth0", tapGuest), api.VMDurable},
		{3, formatDevice("interface", "vnet0", host), api.VMFailed},
		{4, formatDevice("interface", "vnet0", host), api.VMDurable},
		{5, formatDevice("interface", "vnet1", host), api.VMFailed},
		{6, formatDevice("tap", "eth0", replaced), api.VMFailed},
		{7, `"ip":"192.168.0.7"`, api.VMDurable},
	}
	for _, file := range files {
		path := fmt.Sprintf("rack1.sock.vms/1-100-%012x.json", uint64(getGuestMAC(file.index)))
		nodes.writeFile(path, fmt.Sprintf(`{"rack":1,"vni":100,"mac":"%v",%s,"managed":true,"sequence":"7","state":"pending"}`, getGuestMAC(file.index), file.device))
		if savedAt := time.Unix(int64(1e9+file.index), 0); os.Chtimes(filepath.Join(nodes.directory, path), savedAt, savedAt) != nil {
			t.Fatal("cannot set the modification time of ", path)
		}
	}
	nodes.startNode("reflector", "reflector", reflectorConfig)
	for index := 1; index <= 2; index++ {
		nodes.startSwitch(index, bothLinks)
		nodes.startRack(index)
	}
	nodes.waitUntilSettled("rack2")
	nodes.attachGuest(client, 2, "--vni 100 --managed")
	for range 2 {
		for _, file := range files {
			if nodes.waitForState(1, file.index, file.expected); file.expected == api.VMDurable && strings.Contains(file.device, "netns") {
				client.waitForSuccess(fmt.Sprint("ping -c 1 -W 1 192.168.0.", file.index))
			}
		}
		nodes.restartRack(1)
	}
}

func TestVMReturnsIfItsMigrationIsAbandoned(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	host, client := newNamespace(t), newGuest(t, 1)
	newVethGuest(t, host, "vnet0", 3)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 2, "--vni 100 --managed")
	nodes.attachGuest(newSilentGuest(t, 2), 1, "--vni 100 --ip 192.168.0.2")
	nodes.attachInterface(host, "vnet0", 1, 3)
	nodes.expectCommand("vm attach --ip 192.168.0.4 --managed"+formatVMFlags(1, 4), 0, "attached")
	nodes.expectCommand("vm attach --ip 192.168.0.5"+formatVMFlags(1, 5), 0, "attached")
	for index := 2; index <= 5; index++ {
		nodes.waitForState(1, index, api.VMDurable)
		if _, err := api.BeginMigration.Call(t.Context(), nodes.getRackClient(1), api.DepartureRequest{VMName: getVMName(1, index), TargetRack: 2}); err != nil {
			t.Fatal(err)
		}
	}
	for index := 2; index <= 4; index++ {
		nodes.waitForState(1, index, api.VMDurable)
	}
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.3")
	// The unmanaged VM without a device waits for a repetition, also across a restart.
	nodes.restartRack(1)
	nodes.expectCommand("vm migrate --to-rack 3"+formatVMFlags(1, 5), 2, "its migration to rack 2 has not ended")
	for index := 2; index <= 5; index++ {
		nodes.migrateGuest(index, 1, 2)
	}
	if count := nodes.countStoredVMs(); count != 0 {
		t.Errorf("rack 1 has %d records, expected none", count)
	}
}

func TestRestartKeepsPreparedMigrationAndUnansweredDeletion(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	for index := 1; index <= 3; index++ {
		nodes.attachEmulatedVM(1, 100, index)
		nodes.waitForState(1, index, api.VMDurable)
	}
	nodes.expectCommand("vm prepare --to-admin rack2.sock --to-rack 2"+formatVMFlags(1, 1), 0, "prepared")
	nodes.killNode("switch1")
	nodes.killNode("switch2")
	// Neither an inactive port nor its detach may replace a deletion.
	for index := 2; index <= 3; index++ {
		nodes.expectCommand("vm detach"+formatVMFlags(1, index), 0, "detached")
		nodes.expectCommand("vm attach --ip 192.168.0.9 --managed --inactive"+formatVMFlags(1, index), 0, "attached")
	}
	nodes.expectCommand("vm detach"+formatVMFlags(1, 3), 0, "detached")
	nodes.killNode("rack1")
	nodes.startSwitch(1, bothLinks)
	nodes.startSwitch(2, bothLinks)
	nodes.startRack(1)
	nodes.waitForLocation(getGuestMAC(2), fabric.NoRack)
	nodes.waitForLocation(getGuestMAC(3), fabric.NoRack)
	nodes.expectCommand("vm pause"+formatVMFlags(1, 1), 0, "paused")
}

func TestRestartDoesNotRestartTimeoutOfDeletedVM(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacksWith(bothLinks + "\naddress_timeout: 5s")
	nodes.expectCommand("vm attach --ip 192.168.0.1"+formatVMFlags(1, 1), 0, "attached")
	nodes.waitForState(1, 1, api.VMDurable)
	nodes.expectCommand("vm detach"+formatVMFlags(1, 1), 0, "detached")
	// No process lives as long as the timeout.
	waitUntil(t, "the address times out", func() bool {
		nodes.restartRack(1)
		time.Sleep(3 * time.Second)
		record := nodes.getRecord(getGuestMAC(1))
		return record.IsWithdrawn()
	})
}

func TestAttachRefusesGroupIP(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	for _, ip := range []string{"224.0.0.1", "255.255.255.255"} {
		nodes.expectCommand("vm attach --ip "+ip+formatVMFlags(1, 1), 2, "expected a unicast address")
	}
}

func TestAttachThatOneSwitchRefusesAnnouncesNothing(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startNode("reflector", "reflector", reflectorConfig)
	nodes.startSwitch(1, bothLinks)
	nodes.startSwitch(2, strings.Replace(bothLinks, "rack: 2,", "rack: 2, segments: [200],", 1))
	nodes.startRack(1)
	nodes.startRack(2)
	nodes.waitUntilSettled("rack1", "rack2")
	nodes.attachEmulatedVM(1, 100, 1)
	nodes.waitForState(1, 1, api.VMDurable)
	before := nodes.getRecord(getGuestMAC(1))
	if err := nodes.tryAttachEmulatedVM(2, 100, 1); err == nil || !strings.Contains(err.Error(), "is not in the segments") {
		t.Errorf("the attach returned %v, expected a refusal", err)
	}
	if after := nodes.expectStableLocation(getGuestMAC(1), 1); after != before {
		t.Errorf("the record changed from %+v to %+v", before, after)
	}
}

func TestOperationThatCannotBeSavedChangesNothing(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.expectCommand("vm attach --ip 192.168.0.1 --managed --sequence 5"+formatVMFlags(1, 1), 0, "attached")
	nodes.expectCommand("vm attach --ip 192.168.0.2 --managed --inactive"+formatVMFlags(1, 2), 0, "attached")
	nodes.waitForState(1, 1, api.VMDurable)
	nodes.breakStore()
	for command, index := range map[string]int{
		"vm attach --ip 192.168.0.1 --managed --sequence 6": 1, "vm detach": 1, "vm migrate --to-admin rack2.sock --to-rack 2": 1,
		"vm activate": 2, "vm attach --ip 192.168.0.3 --managed": 3,
	} {
		nodes.expectCommand(command+formatVMFlags(1, index), 2, "save the VM for a restart")
	}
	if record := nodes.expectStableLocation(getGuestMAC(1), 1); record.Sequence != 5 {
		t.Errorf("the sequence number is %d, expected 5", record.Sequence)
	}
	for index, expected := range map[int]api.VMState{1: api.VMDurable, 2: api.VMInactive, 3: stateAbsent} {
		if state := nodes.getVMStatus(getVMName(1, index)).State; state != expected {
			t.Errorf("VM %d is %s, expected %s", index, state, expected)
		}
	}
}

func TestGuestOutlivesThePathOfItsNamespace(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	client, guest := newGuest(t, 1), newSilentGuest(t, 2)
	holder := guest.newCommand("sleep 600")
	startProcess(t, holder)
	path := fmt.Sprintf("/proc/%d/ns/net", holder.Process.Pid)
	waitUntil(t, "the process has entered the namespace", func() bool {
		entered, _ := os.Stat(path)
		expected, err := os.Stat("/run/netns/" + guest.name)
		return err == nil && os.SameFile(entered, expected)
	})
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 2, "--vni 100 --managed")
	nodes.expectCommand("vm attach --managed --tap eth0 --netns "+path+formatVMFlags(1, 2), 0, "attached")
	if err := holder.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = holder.Wait() // It reports the signal.
	// The command checks the device first. No rack could open it again by that path.
	nodes.expectCommand("vm migrate --to-admin rack2.sock --to-rack 2"+formatVMFlags(1, 2), 2, "no such file")
	nodes.waitForState(1, 2, api.VMDurable)
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
}

func TestUnmanagedVMMigratesToItsSupersededPort(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.expectCommand("vm attach --ip 192.168.0.1"+formatVMFlags(1, 1), 0, "attached")
	nodes.waitForState(1, 1, api.VMDurable)
	nodes.killNode("rack1")
	nodes.expectCommand("vm attach --ip 192.168.0.1"+formatVMFlags(2, 1), 0, "attached")
	nodes.waitForState(2, 1, api.VMDurable)
	nodes.startRack(1)
	nodes.waitForState(1, 1, api.VMSuperseded)
	nodes.migrateGuest(1, 2, 1)
	nodes.waitForState(1, 1, api.VMDurable)
}

func TestDeviceHasOneVM(t *testing.T) {
	t.Parallel()
	host := newNamespace(t)
	host.runScript("ip tuntap add vm1 mode tap; ip link set vm1 mtu 1390; ip tuntap add vm2 mode tap; ip link set vm2 mtu 1390")
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	attach := "vm attach --managed --netns " + host.name
	nodes.expectCommand(attach+" --tap vm1"+formatVMFlags(1, 1), 0, "attached")
	nodes.expectCommand(attach+" --interface vm1"+formatVMFlags(1, 3), 2, "is attached to it")
	nodes.expectCommand(attach+" --interface vm2"+formatVMFlags(1, 2), 0, "attached")
	nodes.expectCommand(attach+" --tap vm2"+formatVMFlags(2, 3), 2, "is attached to it")
	nodes.waitForState(1, 2, api.VMDurable)
	host.expectSuccess("ip link delete vm2")
	nodes.expectCommand("vm wait"+formatVMFlags(1, 2), 1, "failed")
}

func TestRemovedRackLeavesNoRecord(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachEmulatedVM(1, 100, 1)
	original := string(nodes.readFile("rack1.yaml"))
	for _, content := range []string{strings.Replace(original, "{id: 1,", "{id: 3,", 1), original} {
		nodes.writeFile("rack1.yaml", content)
		request := api.ConfigRequest{Path: filepath.Join(nodes.directory, "rack1.yaml"), ShouldApply: true}
		if result, err := api.LoadConfig.Call(t.Context(), nodes.getRackClient(1), request); err != nil || !result.IsApplied {
			t.Fatalf("the configuration was not applied: %+v, %v", result, err)
		}
	}
	waitUntil(t, "the VM's record is deleted", func() bool { return nodes.countStoredVMs() == 0 })
}

func TestRedirectionIsRepairedAndEndsWithDetach(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "tc")
	host, client := newNamespace(t), newGuest(t, 1)
	newVethGuest(t, host, "vnet0", 2)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 2, "--vni 100 --managed")
	nodes.attachInterface(host, "vnet0", 1, 2)
	own := "evpn" + strings.TrimSpace(host.expectSuccess("cat /sys/class/net/vnet0/ifindex"))
	for _, damage := range []string{"ip link set " + own + " down", "tc qdisc delete dev " + own + " ingress", "tc qdisc delete dev vnet0 ingress"} {
		host.expectSuccess(damage)
		client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
	}
	nodes.migrateGuest(2, 1, 2)
	nodes.expectCommand("vm detach --return-to-host"+formatVMFlags(2, 2), 0, "detached")
	if remainder := host.expectSuccess("tc filter show ingress dev vnet0") + host.expectSuccess("ip link"); strings.Contains(remainder, "mirred") || strings.Contains(remainder, own+":") {
		t.Errorf("the detach has left a filter or %s:\n%s", own, remainder)
	}
}
