package test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// attachDetachResponse moves the VM with index from rack 1 to rack 2, as an orchestrator does. tap is its device there.
func (nodes *testFabric) attachDetachResponse(index int, tap string) {
	nodes.t.Helper()
	vm, err := nodes.getRackClient(1).DetachVM(nodes.t.Context(), api.DetachRequest{VMName: getVMName(1, index), IsMigration: true})
	if vm.Rack, vm.TAP = 2, tap; err == nil {
		_, err = nodes.getRackClient(2).AttachVM(nodes.t.Context(), vm)
	}
	if err != nil {
		nodes.t.Fatal(err)
	}
}

func TestDetachResponseOfSupersededVMKeepsItActive(t *testing.T) {
	t.Parallel()
	guest := newSilentGuest(t, 1)
	guest.expectSuccess("ip tuntap add eth1 mode tap")
	guest.expectSuccess("ip link set eth1 mtu 1390 up")
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(guest, 1, "--vni 100 --managed")
	nodes.waitForState(1, 1, api.VMDurable)
	nodes.expectCommand("vm prepare --to-admin rack2.sock --to-rack 2 --to-tap eth1"+formatVMFlags(1, 1), 0, "prepared")
	// The source's device then sends nothing that could reclaim the address.
	guest.expectSuccess("ip link set eth0 down")
	nodes.expectCommand("vm activate"+formatVMFlags(2, 1), 0, "activated")
	nodes.waitForState(1, 1, api.VMSuperseded)
	nodes.attachDetachResponse(1, "eth1")
	nodes.waitForState(2, 1, api.VMDurable)
}

func TestDetachResponseActivatesPortWithHigherSequence(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	const attach = "vm attach --ip 192.168.0.1 --managed"
	nodes.expectCommand(attach+" --sequence 10"+formatVMFlags(1, 1), 0, "attached")
	nodes.waitForState(1, 1, api.VMDurable)
	nodes.expectCommand(attach+" --sequence 20 --inactive"+formatVMFlags(2, 1), 0, "attached")
	startedAt := time.Now()
	if _, err := api.PrepareDeparture.Call(t.Context(), nodes.getRackClient(1), api.DepartureRequest{VMName: getVMName(1, 1), TargetRack: 2}); err != nil {
		t.Fatal(err)
	}
	if elapsed := time.Since(startedAt); elapsed < packet.MigrationInterval {
		t.Errorf("prepare returned after %v, expected %v for the frames in flight", elapsed, packet.MigrationInterval)
	}
	late := nodes.getVMStatus(getVMName(2, 1)).VM
	late.Sequence, late.IsInactive, late.IsMigration = 9, false, true
	if _, err := nodes.getRackClient(2).AttachVM(t.Context(), late); err == nil {
		t.Fatal("the attach of an earlier stay succeeded, expected an error")
	}
	nodes.attachDetachResponse(1, "")
	nodes.waitForState(2, 1, api.VMDurable)
	if record := nodes.expectStableLocation(getGuestMAC(1), 2); record.Sequence != 20 {
		t.Errorf("the sequence number is %d, expected 20", record.Sequence)
	}
}

func TestRefusedMigrationsTakeNoSequenceNumber(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.expectCommand("vm attach --ip 192.168.0.1 --managed --sequence 1"+formatVMFlags(1, 1), 0, "attached")
	for range 2 {
		nodes.expectCommand("vm migrate --to-admin rack2.sock --to-rack 3"+formatVMFlags(1, 1), 2, "the VM stays in rack 1")
	}
	nodes.waitForState(1, 1, api.VMDurable)
	if record := nodes.expectStableLocation(getGuestMAC(1), 1); record.Sequence != 1 {
		t.Errorf("the sequence number is %d, expected 1", record.Sequence)
	}
}

func TestVMsLeaveRackWithFullDisk(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	fillDisk := nodes.startTwoRacksOnSmallDisk()
	for index := 1; index <= 2; index++ {
		nodes.attachEmulatedVM(1, 100, index)
		nodes.waitForState(1, index, api.VMDurable)
	}
	fillDisk()
	nodes.expectCommand("vm migrate --to-admin rack2.sock --to-rack 2"+formatVMFlags(1, 1), 0, "migrated")
	nodes.expectCommand("vm detach"+formatVMFlags(1, 2), 0, "detached")
	nodes.waitForLocation(getGuestMAC(1), 2)
	nodes.waitForLocation(getGuestMAC(2), fabric.NoRack)
}

func TestRestartContinuesTheLocationEpochsOfConfiguredVMs(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	startSource := func(indexes ...int) {
		var vms []string
		for _, index := range indexes {
			vms = append(vms, fmt.Sprintf(`{vni: 100, mac: "%v", ip: 192.168.0.%d, managed: true}`, getGuestMAC(index), index))
		}
		nodes.startNode("rack", "rack1", fmt.Sprintf(`
listen: HOST:1900
racks: [{id: 1, switches: [{router_id: 10.0.0.1, address: "HOST:1800"}, {router_id: 10.0.0.2, address: "HOST:1802"}], vms: [%s]}]`, strings.Join(vms, ", ")))
		nodes.waitForOutput("show status --admin rack1.sock", "\nserving: true")
	}
	nodes.killNode("rack1")
	startSource(1, 2)
	nodes.waitForState(1, 1, api.VMDurable)
	nodes.expectCommand("vm prepare --to-admin rack2.sock --to-rack 2"+formatVMFlags(1, 2), 0, "")
	nodes.killNode("rack1")
	nodes.attachEmulatedVM(2, 100, 1)
	nodes.waitForState(2, 1, api.VMDurable)

	startSource(1, 2)
	nodes.waitForState(1, 1, api.VMSuperseded)
	nodes.expectCommand("vm pause"+formatVMFlags(1, 2), 0, "")
	nodes.killNode("rack1")
	startSource(1)
	nodes.expectCommand("vm detach"+formatVMFlags(1, 2), 2, "does not host")
}

func TestConfiguredVMLeavesRackWithFullDisk(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	fillDisk := nodes.startTwoRacksOnSmallDisk()
	fillDisk()
	nodes.restartRackWithConfiguredVM()
	nodes.waitForState(1, 1, api.VMDurable)
	nodes.expectCommand("vm migrate --to-admin rack2.sock --to-rack 3"+formatVMFlags(1, 1), 2, "the VM stays in rack 1")
	nodes.restartRackWithConfiguredVM()
	nodes.waitForState(1, 1, api.VMDurable)
	nodes.expectCommand("vm migrate --to-admin rack2.sock --to-rack 2"+formatVMFlags(1, 1), 0, "migrated")
	nodes.restartRackWithConfiguredVM()
	nodes.expectCommand("vm detach"+formatVMFlags(1, 1), 2, "does not host")
	nodes.expectStableLocation(getGuestMAC(1), 2)
}

func TestSavedPlaceholderKeepsConfiguredVMAway(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	// The next start has no store, as the first after an upgrade.
	nodes.killNode("rack1")
	requireNoError(t, os.RemoveAll(nodes.getStoreDirectory()))
	nodes.writeFile(fmt.Sprintf("rack1.sock.vms/1-100-%012x.json", uint64(getGuestMAC(1))),
		fmt.Sprintf(`{"rack": 1, "vni": 100, "mac": "%v", "ip": "255.255.255.255", "inactive": true, "state": "inactive"}`, getGuestMAC(1)))
	for restartCount := range 2 {
		if restartCount > 0 {
			nodes.killNode("rack1")
		}
		nodes.startNode("rack", "rack1", fmt.Sprintf(`
listen: HOST:1900
racks: [{id: 1, switches: [{router_id: 10.0.0.1, address: "HOST:1800"}, {router_id: 10.0.0.2, address: "HOST:1802"}],
  vms: [{vni: 100, mac: "%v", ip: 192.168.0.1}]}]`, getGuestMAC(1)))
		nodes.waitForOutput("show status --admin rack1.sock", "\nserving: true")
		nodes.expectCommand("vm detach"+formatVMFlags(1, 1), 2, "does not host")
	}
	nodes.attachEmulatedVM(1, 100, 1)
	nodes.waitForState(1, 1, api.VMDurable)
}
