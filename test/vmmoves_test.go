package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

// attachDetachResponse moves the VM with index from rack 1 to rack 2, as an orchestrator does. tap is its device there.
func (nodes *testFabric) attachDetachResponse(index int, tap string) {
	nodes.t.Helper()
	vm, err := nodes.getRackClient(1).DetachVM(nodes.t.Context(), admin.DetachRequest{VMName: getVMName(1, index), IsMigration: true})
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
	nodes.waitForState(1, 1, node.VMDurable)
	nodes.expectCommand("vm prepare --to-admin rack2.sock --to-rack 2 --to-tap eth1"+formatVMFlags(1, 1), 0, "prepared")
	// The source's device then sends nothing that could reclaim the address.
	guest.expectSuccess("ip link set eth0 down")
	nodes.expectCommand("vm activate"+formatVMFlags(2, 1), 0, "activated")
	nodes.waitForState(1, 1, node.VMSuperseded)
	nodes.attachDetachResponse(1, "eth1")
	nodes.waitForState(2, 1, node.VMDurable)
}

func TestVMsLeaveRackWithFullDisk(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	for index := 1; index <= 2; index++ {
		nodes.attachEmulatedVM(1, 100, index)
		nodes.waitForState(1, index, node.VMDurable)
		// Each write to that device fails with ENOSPC.
		path := filepath.Join(nodes.directory, fmt.Sprintf("rack1.sock.vms/1-100-%012x.json.new", uint64(getGuestMAC(index))))
		if err := os.Symlink("/dev/full", path); err != nil {
			t.Fatal(err)
		}
	}
	nodes.expectCommand("vm migrate --to-admin rack2.sock --to-rack 2"+formatVMFlags(1, 1), 0, "migrated")
	nodes.expectCommand("vm detach"+formatVMFlags(1, 2), 0, "detached")
	nodes.waitForLocation(getGuestMAC(1), 2)
	nodes.waitForLocation(getGuestMAC(2), fabric.NoRack)
}
