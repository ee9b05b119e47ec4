package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// getVMFilePath returns the path of the file of the VM with index in rack 1.
func (nodes *testFabric) getVMFilePath(index int) string {
	return filepath.Join(nodes.directory, fmt.Sprintf("rack1.sock.vms/1-100-%012x.json", uint64(getGuestMAC(index))))
}

func (nodes *testFabric) restartRackWithConfiguredVM() {
	nodes.t.Helper()
	nodes.killNode("rack1")
	nodes.startRackWithConfiguredVM()
}

func (nodes *testFabric) startRackWithConfiguredVM() {
	nodes.t.Helper()
	nodes.startNode("rack", "rack1", fmt.Sprintf(`
listen: HOST:1900
racks: [{id: 1, switches: [{router_id: 10.0.0.1, address: "HOST:1800"}, {router_id: 10.0.0.2, address: "HOST:1802"}],
  vms: [{vni: 100, mac: "%v", ip: 192.168.0.1, managed: true}]}]`, getGuestMAC(1)))
	nodes.waitForOutput("show status --admin rack1.sock", "\nserving: true")
}

func TestRARPActivatesPortWhileSaveIsBlocked(t *testing.T) {
	t.Parallel()
	guest := newSilentGuest(t, 1)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.expectCommand("vm attach --managed --inactive --tap eth0 --netns "+guest.name+formatVMFlags(1, 1), 0, "attached")
	// Opening a FIFO without a reader blocks.
	if err := unix.Mkfifo(nodes.getVMFilePath(1)+".new", 0o600); err != nil {
		t.Fatal(err)
	}
	defer nodes.killNode("rack1")
	if err := guest.sendFrame("eth0", packet.AppendRARP(nil, getGuestMAC(1))); err != nil {
		t.Fatal(err)
	}
	nodes.waitForLocation(getGuestMAC(1), 1)
}

func TestChangeOfHostedVMIsSavedInAdvance(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	const supersededIndex, activeIndex, preparedIndex = 1, 2, 3
	for index := 1; index <= 3; index++ {
		nodes.expectCommand(fmt.Sprint("vm attach --managed --ip 192.168.0.", index)+formatVMFlags(1, index), 0, "attached")
		nodes.waitForState(1, index, node.VMDurable)
	}
	nodes.killNode("rack1")
	nodes.expectCommand("vm attach --managed --ip 192.168.0.1"+formatVMFlags(2, supersededIndex), 0, "attached")
	nodes.waitForState(2, supersededIndex, node.VMDurable)
	nodes.startRack(1)
	nodes.waitForState(1, supersededIndex, node.VMSuperseded)
	prepareDeparture := func(index int) error {
		_, err := admin.PrepareDeparture.Call(t.Context(), nodes.getRackClient(1), admin.DepartureRequest{VMName: getVMName(1, index), TargetRack: 2})
		return err
	}
	if err := prepareDeparture(preparedIndex); err != nil {
		t.Fatal(err)
	}
	for index := 1; index <= 3; index++ {
		waitUntil(t, "a directory has the path of the VM's temporary file", func() bool { return os.Mkdir(nodes.getVMFilePath(index)+".new", 0o700) == nil })
	}
	if prepareDeparture(activeIndex) == nil {
		t.Error("prepare succeeded, expected the error of its save")
	}
	nodes.expectCommand("vm pause"+formatVMFlags(1, activeIndex), 2, "")
	nodes.expectCommand("vm activate"+formatVMFlags(1, preparedIndex), 2, "save the VM for a restart")
	nodes.expectCommand("vm pause"+formatVMFlags(1, preparedIndex), 0, "")
	nodes.expectCommand("vm activate"+formatVMFlags(1, supersededIndex), 2, "save the VM for a restart")
	if state := nodes.getVMStatus(getVMName(1, supersededIndex)).State; state != node.VMSuperseded {
		t.Errorf("the state is %s, expected %s", state, node.VMSuperseded)
	}
	nodes.expectStableLocation(getGuestMAC(supersededIndex), 2)
}

func TestCopyReplacesUnreadableStaysFile(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"empty", "unwritable"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			nodes := newTestFabric(t)
			nodes.startTwoRacks()
			if fault == "unwritable" {
				if err := os.MkdirAll(filepath.Join(nodes.directory, "rack1.sock.vms/configured.stays.new"), 0o700); err != nil {
					t.Fatal(err)
				}
			}
			nodes.restartRackWithConfiguredVM()
			nodes.waitForState(1, 1, node.VMDurable)
			nodes.killNode("rack1")
			if fault == "empty" {
				nodes.writeFile("rack1.sock.vms/configured.stays", "")
			}
			nodes.expectCommand("vm attach --managed --ip 192.168.0.1"+formatVMFlags(2, 1), 0, "attached")
			nodes.waitForState(2, 1, node.VMDurable)
			nodes.startRackWithConfiguredVM()
			nodes.waitForState(1, 1, node.VMSuperseded)
			nodes.expectStableLocation(getGuestMAC(1), 2)
		})
	}
}

func TestCopyReplacesEmptyFileOfMigratedVM(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.restartRackWithConfiguredVM()
	nodes.waitForState(1, 1, node.VMDurable)
	nodes.migrateGuest(1, 1, 2)
	if err := os.Truncate(nodes.getVMFilePath(1), 0); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		nodes.restartRackWithConfiguredVM()
		nodes.expectCommand("vm detach"+formatVMFlags(1, 1), 2, "does not host")
	}
}

func TestCanceledQueryReleasesConnectionWhileSaveIsBlocked(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.expectCommand("vm attach --managed --ip 192.168.0.1"+formatVMFlags(1, 1), 0, "attached")
	nodes.waitForState(1, 1, node.VMDurable)
	nodes.killNode("rack1")
	nodes.expectCommand("vm attach --managed --ip 192.168.0.1"+formatVMFlags(2, 1), 0, "attached")
	nodes.waitForState(2, 1, node.VMDurable)
	// The save of the superseded VM blocks in opening this FIFO.
	requireNoError(t, unix.Mkfifo(nodes.getVMFilePath(1)+".new", 0o600))
	nodes.startRack(1)
	defer nodes.killNode("rack1")
	waitUntil(t, "the list waits for the save", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := admin.ListVMs.Call(ctx, nodes.getRackClient(1), admin.VMFilter{})
		return errors.Is(err, context.DeadlineExceeded)
	})
	for operation, body := range map[string]string{
		"list": "{}", "wait": fmt.Sprintf(`{"rack": 1, "vni": 100, "mac": "%v", "timeout_s": 1e-9}`, getGuestMAC(1)),
	} {
		connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: filepath.Join(nodes.directory, "rack1.sock")})
		requireNoError(t, err)
		_, err = fmt.Fprintf(connection, "POST /v1/vm/%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", operation, len(body), body)
		requireNoError(t, errors.Join(err, connection.CloseWrite(), connection.SetDeadline(time.Now().Add(waitTimeout))))
		response, err := io.ReadAll(connection)
		if requireNoError(t, errors.Join(err, connection.Close())); !strings.Contains(string(response), context.Canceled.Error()) {
			t.Errorf("the response to %s is %q, expected %q", operation, response, context.Canceled)
		}
	}
}

func TestRestartDoesNotRewriteCopyOfUnchangedStays(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	var vms, copies []string
	for index := 1; index <= 40; index++ {
		vms = append(vms, fmt.Sprintf(`{vni: 100, mac: "%v", ip: 192.168.0.%d, managed: %t}`, getGuestMAC(index), index, index%2 == 0))
	}
	for range 2 {
		nodes.startNode("rack", "rack1", `
listen: HOST:1900
racks: [{id: 1, switches: [{router_id: 10.0.0.1, address: "HOST:1800"}, {router_id: 10.0.0.2, address: "HOST:1802"}], vms: [`+strings.Join(vms, ", ")+`]}]`)
		nodes.waitForOutput("show status --admin rack1.sock", "\nserving: ")
		nodes.killNode("rack1")
		copies = append(copies, string(nodes.readFile("rack1.yaml.vms/configured.stays")))
	}
	if copies[0] != copies[1] {
		t.Errorf("the copy is %s after the restart, expected %s", copies[1], copies[0])
	}
}

func TestFailedCopyIsRepeated(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	// A regular file has the path of the copies' directory.
	nodes.writeFile("rack1.yaml.vms", "")
	nodes.restartRackWithConfiguredVM()
	nodes.waitForState(1, 1, node.VMDurable)
	nodes.migrateGuest(1, 1, 2)
	directory := filepath.Join(nodes.directory, "rack1.yaml.vms")
	requireNoError(t, os.Remove(directory))
	for _, name := range []string{"configured.stays", filepath.Base(nodes.getVMFilePath(1))} {
		waitUntil(t, name+" has a copy", func() bool {
			_, err := os.Stat(filepath.Join(directory, name))
			return err == nil
		})
	}
}

func TestRepeatedInactiveAttachUpdatesProbeTargets(t *testing.T) {
	t.Parallel()
	guest := newSilentGuest(t, 1)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.expectCommand("vm attach --inactive --tap eth0 --netns "+guest.name+formatVMFlags(1, 1), 0, "attached")
	vm := nodes.getVMStatus(getVMName(1, 1)).VM
	vm.ProbeTargets = []packet.ProbeTarget{{MAC: vm.MAC, IP: fabric.IP{0: 0xfd, 15: 1}}}
	_, err := admin.AttachVM.Call(t.Context(), nodes.getRackClient(1), vm)
	requireNoError(t, err)
	for restartCount := range 2 {
		if restartCount > 0 {
			nodes.killNode("rack1")
			nodes.startRack(1)
			nodes.waitForState(1, 1, node.VMInactive)
		}
		if targets, err := admin.ListProbeTargets.Call(t.Context(), nodes.getRackClient(1), vm.GetName()); err != nil || !slices.Equal(targets, vm.ProbeTargets) {
			t.Errorf("after %d restarts, targets is %v with error %v, expected %v", restartCount, targets, err, vm.ProbeTargets)
		}
	}
}

func TestRackKeepsServingWhileRestartWaitsForSave(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.restartRackWithConfiguredVM()
	requireNoError(t, unix.Mkfifo(filepath.Join(nodes.directory, "rack1.sock.vms/configured.stays.new"), 0o600))
	defer nodes.killNode("rack1")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := admin.RestartProcess.Call(ctx, nodes.getRackClient(1), admin.Empty{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the restart returned %v, expected %v", err, context.DeadlineExceeded)
	}
	nodes.waitForOutput("show status --admin rack1.sock", "\nserving: true")
}
