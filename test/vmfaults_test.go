package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// listActiveRacks returns the racks in which guest index is active.
func (nodes *testFabric) listActiveRacks(index int) (racks []fabric.RackID) {
	for rackID := fabric.RackID(1); rackID <= 2; rackID++ {
		if nodes.getVMStatus(getVMName(rackID, index)).State.IsActive() {
			racks = append(racks, rackID)
		}
	}
	return racks
}

// waitForOnlyRack returns the one rack in which guest index is active, once it is durable there.
func (nodes *testFabric) waitForOnlyRack(index int) fabric.RackID {
	nodes.t.Helper()
	var racks []fabric.RackID
	waitUntil(nodes.t, fmt.Sprintf("VM %d is durable in exactly one rack, which has its address", index), func() bool {
		if racks = nodes.listActiveRacks(index); len(racks) != 1 || nodes.getVMStatus(getVMName(racks[0], index)).State != api.VMDurable {
			return false
		}
		record := nodes.getRecord(getGuestMAC(index))
		return record.Location() == racks[0]
	})
	return racks[0]
}

// Each step runs concurrent migrations of one VM, and kills the commands or a rack process at a random moment.
// EVPN_VM_SEED selects another series.
func TestKilledMigrationsLeaveVMInOneRack(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	seed, _ := strconv.ParseUint(os.Getenv("EVPN_VM_SEED"), 10, 64)
	random := rand.New(rand.NewPCG(seed, 0))
	host, client := newNamespace(t), newGuest(t, 1)
	nodes := newTestFabric(t)
	nodes.startTwoRacks()
	nodes.attachGuest(client, 2, "--vni 100 --managed")
	nodes.attachGuest(newSilentGuest(t, 2), 1, "--vni 100 --ip 192.168.0.2")
	nodes.attachGuest(newSilentGuest(t, 3), 1, "--vni 100 --ip 192.168.0.3 --managed --sequence 1")
	newVethGuest(t, host, "vnet0", 4)
	nodes.expectCommand("vm attach --ip 192.168.0.4 --managed --interface vnet0 --netns "+host.name+formatVMFlags(1, 4), 0, "attached")
	for step := range 15 {
		index, victim, delay := 2+random.IntN(3), random.IntN(4), time.Duration(random.IntN(3000))*time.Microsecond
		from := int(nodes.waitForOnlyRack(index))
		var commands []*exec.Cmd
		for _, source := range []int{from, 1 + random.IntN(2), 1 + random.IntN(2)}[:1+random.IntN(3)] {
			commands = append(commands, nodes.newCommand(t.Context(), fmt.Sprintf("vm migrate --to-admin rack%d.sock --to-rack %[1]d", 3-source)+formatVMFlags(source, index)))
			startProcess(t, commands[len(commands)-1])
		}
		// The VM may be back before a poll has seen it leave.
		for deadline := time.Now().Add(time.Second); nodes.getVMStatus(getVMName(fabric.RackID(from), index)).State.IsActive() && time.Now().Before(deadline); {
		}
		time.Sleep(delay)
		t.Logf("step %d: %d migrations of VM %d from rack %d, victim %d after %v", step, len(commands), index, from, victim, delay)
		if victim == 1 || victim == 2 {
			nodes.restartRack(victim)
		}
		for _, command := range commands {
			// A command may have ended already, and may fail.
			if victim == 0 {
				_ = command.Process.Kill()
			}
			_ = command.Wait()
		}
		nodes.waitForOnlyRack(index)
		for index := 2; index <= 4; index++ {
			client.waitForSuccess(fmt.Sprint("ping -c 1 -W 0.2 192.168.0.", index))
		}
	}
}
