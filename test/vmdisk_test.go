package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent/vmstore"
	"bilvane.example/evpn/internal/codec/packet"
)

// getStoreDirectory returns the default data_dir of rack 1.
func (nodes *testFabric) getStoreDirectory() string {
	return filepath.Join(nodes.directory, fmt.Sprintf("rack1-%s-1900.data", nodes.address))
}

// getStorePath returns the path of file 1 or 2 of the store of rack 1.
func (nodes *testFabric) getStorePath(number int) string {
	return filepath.Join(nodes.getStoreDirectory(), fmt.Sprintf("vms-%d.log", number))
}

// stallStore blocks the writes of rack 1 until resume is called, or the test ends.
func (nodes *testFabric) stallStore() (resume func()) {
	file, err := os.Open(nodes.getStorePath(1))
	requireNoError(nodes.t, errors.Join(err, unix.Flock(int(file.Fd()), unix.LOCK_EX)))
	// The second call fails.
	resume = func() { _ = file.Close() }
	nodes.t.Cleanup(resume)
	return resume
}

// breakStore makes the writes of rack 1 fail until the path of file 1 is removed.
func (nodes *testFabric) breakStore() {
	waitUntil(nodes.t, "a directory has the path of the store's file", func() bool {
		return errors.Join(os.Remove(nodes.getStorePath(1)), os.Mkdir(nodes.getStorePath(1), 0o700)) == nil
	})
}

// startTwoRacksOnSmallDisk returns the function that fills the disk of the store of rack 1.
func (nodes *testFabric) startTwoRacksOnSmallDisk() (fillDisk func()) {
	t, directory := nodes.t, nodes.getStoreDirectory()
	requireNoError(t, os.Mkdir(directory, 0o700))
	const diskSize = 256 << 10
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprint("size=", diskSize)); err != nil {
		skipOutsideCI(t, fmt.Sprint("mount a tmpfs: ", err))
	}
	t.Cleanup(func() { requireNoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	nodes.startTwoRacks()
	return func() {
		if err := os.WriteFile(filepath.Join(directory, "filler"), make([]byte, diskSize), 0o600); !errors.Is(err, unix.ENOSPC) {
			t.Fatalf("the write of the filler returned %v, expected %v", err, unix.ENOSPC)
		}
	}
}

// countStoredVMs returns the number of records that the next process of rack 1 would read.
func (nodes *testFabric) countStoredVMs() int {
	path := nodes.t.TempDir()
	requireNoError(nodes.t, os.CopyFS(path, os.DirFS(nodes.getStoreDirectory())))
	directory, err := vmstore.OpenDirectory(path)
	requireNoError(nodes.t, err)
	defer directory.Close()
	contents, err := vmstore.Read(directory)
	requireNoError(nodes.t, err)
	return len(contents.Records)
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
	nodes.stallStore()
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
		nodes.waitForState(1, index, api.VMDurable)
	}
	nodes.killNode("rack1")
	nodes.expectCommand("vm attach --managed --ip 192.168.0.1"+formatVMFlags(2, supersededIndex), 0, "attached")
	nodes.waitForState(2, supersededIndex, api.VMDurable)
	nodes.startRack(1)
	nodes.waitForState(1, supersededIndex, api.VMSuperseded)
	prepareDeparture := func(index int) error {
		_, err := api.PrepareDeparture.Call(t.Context(), nodes.getRackClient(1), api.DepartureRequest{VMName: getVMName(1, index), TargetRack: 2})
		return err
	}
	if err := prepareDeparture(preparedIndex); err != nil {
		t.Fatal(err)
	}
	nodes.breakStore()
	if prepareDeparture(activeIndex) == nil {
		t.Error("prepare succeeded, expected the error of its save")
	}
	nodes.expectCommand("vm pause"+formatVMFlags(1, activeIndex), 2, "")
	nodes.expectCommand("vm activate"+formatVMFlags(1, preparedIndex), 2, "save the VM for a restart")
	nodes.expectCommand("vm pause"+formatVMFlags(1, preparedIndex), 0, "")
	nodes.expectCommand("vm activate"+formatVMFlags(1, supersededIndex), 2, "save the VM for a restart")
	if state := nodes.getVMStatus(getVMName(1, supersededIndex)).State; state != api.VMSuperseded {
		t.Errorf("the state is %s, expected %s", state, api.VMSuperseded)
	}
	nodes.expectStableLocation(getGuestMAC(supersededIndex), 2)
}

func TestLocationEpochOutlastsTheLossOfEitherFile(t *testing.T) {
	t.Parallel()
	for number := 1; number <= 2; number++ {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			nodes := newTestFabric(t)
			nodes.startTwoRacks()
			nodes.restartRackWithConfiguredVM()
			nodes.waitForState(1, 1, api.VMDurable)
			nodes.killNode("rack1")
			requireNoError(t, os.Truncate(nodes.getStorePath(number), 0))
			nodes.expectCommand("vm attach --managed --ip 192.168.0.1"+formatVMFlags(2, 1), 0, "attached")
			nodes.waitForState(2, 1, api.VMDurable)
			nodes.startRackWithConfiguredVM()
			nodes.waitForState(1, 1, api.VMSuperseded)
			nodes.expectStableLocation(getGuestMAC(1), 2)
		})
	}
}

func TestMigratedVMStaysAwayAfterTheLossOfEitherFile(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.restartRackWithConfiguredVM()
	nodes.waitForState(1, 1, api.VMDurable)
	nodes.migrateGuest(1, 1, 2)
	for number := 1; number <= 2; number++ {
		nodes.killNode("rack1")
		requireNoError(t, os.Truncate(nodes.getStorePath(number), 0))
		nodes.startRackWithConfiguredVM()
		nodes.expectCommand("vm detach"+formatVMFlags(1, 1), 2, "does not host")
		// The attach follows the repair of the file.
		nodes.attachEmulatedVM(1, 100, 1+number)
	}
}

func TestQueriesAreAnsweredWhileSaveIsBlocked(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.expectCommand("vm attach --managed --ip 192.168.0.1"+formatVMFlags(1, 1), 0, "attached")
	nodes.waitForState(1, 1, api.VMDurable)
	nodes.killNode("rack1")
	nodes.expectCommand("vm attach --managed --ip 192.168.0.1"+formatVMFlags(2, 1), 0, "attached")
	nodes.waitForState(2, 1, api.VMDurable)
	nodes.stallStore()
	nodes.startRack(1)
	nodes.waitForState(1, 1, api.VMSuperseded)
	nodes.expectCommand("vm wait --timeout 1ms"+formatVMFlags(1, 1), 2, vmstore.ErrStalled.Error())
}

func TestRestartOnStalledDiskContinuesTheLocationEpochs(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.restartRackWithConfiguredVM()
	nodes.waitForState(1, 1, api.VMDurable)
	before := nodes.getVMStatus(getVMName(1, 1)).Sequence
	nodes.stallStore()
	nodes.restartRackWithConfiguredVM()
	nodes.waitForState(1, 1, api.VMDurable)
	if after := nodes.getVMStatus(getVMName(1, 1)).Sequence; after != before {
		t.Errorf("the sequence number is %d after the restart, expected %d", after, before)
	}
}

func TestFailedWriteIsRepeated(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.breakStore()
	nodes.restartRackWithConfiguredVM()
	nodes.waitForState(1, 1, api.VMDurable)
	nodes.waitForLog("rack1", "cannot write the VM store")
	requireNoError(t, os.Remove(nodes.getStorePath(1)))
	waitUntil(t, "the stay is stored", func() bool { return nodes.countStoredVMs() == 1 })
}

func TestStoreFollowsDataDirectory(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	restartWith := func(setting string) {
		nodes.killNode("rack1")
		// A reboot empties the directory of the admin socket.
		requireNoError(t, os.RemoveAll(filepath.Join(nodes.directory, "rack1.sock.vms")))
		nodes.startNode("rack", "rack1", setting+`
listen: HOST:1900
racks: [{id: 1, switches: [{router_id: 10.0.0.1, address: "HOST:1800"}, {router_id: 10.0.0.2, address: "HOST:1802"}]}]`)
		nodes.waitForState(1, 1, api.VMDurable)
	}
	nodes.attachEmulatedVM(1, 100, 1)
	nodes.attachEmulatedVM(1, 100, 2)
	restartWith("data_dir: first")
	nodes.expectCommand("vm detach"+formatVMFlags(1, 2), 0, "detached")
	for _, setting := range []string{"data_dir: second", "", "data_dir: first"} {
		restartWith(setting)
		nodes.expectCommand("vm detach"+formatVMFlags(1, 2), 2, "does not host")
	}
}

func TestRepeatedInactiveAttachUpdatesProbeTargets(t *testing.T) {
	t.Parallel()
	guest := newSilentGuest(t, 1)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.expectCommand("vm attach --inactive --tap eth0 --netns "+guest.name+formatVMFlags(1, 1), 0, "attached")
	vm := nodes.getVMStatus(getVMName(1, 1)).VM
	vm.ProbeTargets = []api.ProbeTarget{{MAC: vm.MAC, IP: fabric.IP{0: 0xfd, 15: 1}}}
	_, err := api.AttachVM.Call(t.Context(), nodes.getRackClient(1), vm)
	requireNoError(t, err)
	for restartCount := range 2 {
		if restartCount > 0 {
			nodes.killNode("rack1")
			nodes.startRack(1)
			nodes.waitForState(1, 1, api.VMInactive)
		}
		if targets, err := api.ListProbeTargets.Call(t.Context(), nodes.getRackClient(1), vm.GetName()); err != nil || !slices.Equal(targets, vm.ProbeTargets) {
			t.Errorf("after %d restarts, targets is %v with error %v, expected %v", restartCount, targets, err, vm.ProbeTargets)
		}
	}
}

func TestCallOnStalledDiskFailsAndChangesNothing(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.restartRackWithConfiguredVM()
	nodes.waitForState(1, 1, api.VMDurable)
	resume := nodes.stallStore()
	nodes.expectCommand("vm detach"+formatVMFlags(1, 1), 2, vmstore.ErrStalled.Error())
	if _, err := api.RestartProcess.Call(t.Context(), nodes.getRackClient(1), api.Empty{}); err == nil || !strings.Contains(err.Error(), vmstore.ErrStalled.Error()) {
		t.Fatalf("the restart returned %v, expected %v", err, vmstore.ErrStalled)
	}
	nodes.waitForOutput("show status --admin rack1.sock", "\nserving: true")
	resume()
	nodes.waitForOutput("vm attach --managed --ip 192.168.0.2"+formatVMFlags(1, 2), "attached")
	nodes.restartRackWithConfiguredVM()
	nodes.waitForState(1, 1, api.VMDurable)
}
