package test

import (
	"cmp"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
)

const (
	previousRelease = "83e89df"
	failoverLimit   = 500 * time.Millisecond
	storedVNI       = 200
)

// buildPreviousRelease skips the test without the repository's history, also in CI, whose clone may be shallow.
func buildPreviousRelease(t *testing.T) string {
	const missingCommitExitCode = 3
	path := filepath.Join(t.TempDir(), "evpn")
	build := exec.Command("../scripts/build-release", previousRelease, path)
	if output, err := build.CombinedOutput(); build.ProcessState.ExitCode() == missingCommitExitCode {
		t.Skipf("%s", output)
	} else if err != nil {
		t.Fatalf("%v: %v\n%s", build.Args, err, output)
	}
	return path
}

// upgrade is a deployment of previousRelease with traffic between one guest per rack.
type upgrade struct {
	*deployment
	guests []*namespace
	flows  *flowMesh
}

// Each rack has a switch in each half, and each switch uses both reflectors.
var (
	firstHalf, secondHalf = []string{"leaf-1", "leaf-3", "leaf-5"}, []string{"leaf-2", "leaf-4", "leaf-6"}
	guestFlags            = []string{"--managed --ip 192.168.0.1", "--ip 192.168.0.2", ""}
)

func startPreviousRelease(t *testing.T) *upgrade {
	u := &upgrade{deployment: newDeployment(t)}
	for index := range guestFlags {
		u.guests = append(u.guests, newGuest(t, index+1))
	}
	u.binary = buildPreviousRelease(t)
	u.expectCommand("cert --dir pki --reflector 10.255.0.1,10.255.0.2 --switch 10.0.0.1,10.0.0.2,10.0.0.3,10.0.0.4,10.0.0.5,10.0.0.6", 0, "")
	u.renderInventory([]int{1, 2}, []int{1, 2, 3, 4, 5, 6},
		"{id: 1, switches: [leaf-1, leaf-2]}", "{id: 2, switches: [leaf-3, leaf-4]}", "{id: 3, switches: [leaf-4, leaf-5, leaf-6]}")
	u.startUnit("reflector", "rr-1")
	u.startUnit("reflector", "rr-2")
	for _, name := range slices.Concat(firstHalf, secondHalf) {
		u.startUnit("switch", name)
	}
	u.startUnit("rack", "racks")
	u.waitUntilSettled()
	u.attachGuests()
	u.flows = startFlowMesh(t, u.guests)
	u.flows.takeReport()
	return u
}

func (u *upgrade) attachGuests() {
	for index, guest := range u.guests {
		u.expectCommand(fmt.Sprintf("vm attach --rack %d --vni 100 --tap eth0 --netns %s %s", index+1, guest.name, guestFlags[index])+formatAdminFlag("racks"), 0, "")
	}
}

// restartUnits returns once each new process answers.
func (u *upgrade) restartUnits(role string, names ...string) {
	for _, name := range names {
		u.stopUnit(name)
		u.startUnit(role, name)
		u.waitForOutput("show status"+formatAdminFlag(name), "serving:")
	}
}

func (u *upgrade) runOnNodes(subcommand string, names ...string) {
	u.t.Helper()
	for _, name := range names {
		u.expectCommand(subcommand+" "+name+formatAdminFlag(name), 0, "")
	}
}

// expectTraffic covers the time since its previous call.
func (u *upgrade) expectTraffic(step string, lossLimit time.Duration) {
	u.t.Helper()
	report := u.flows.takeReport()
	u.t.Logf("%s: %v", step, report)
	if report.duplicateCount > 0 || report.longestLoss >= lossLimit {
		u.t.Errorf("%s: expected no duplicate, and a longest loss below %v", step, lossLimit)
	}
}

// storeRecords leaves an address and a tombstone in storedVNI, which no rack announces after its restart.
func (u *upgrade) storeRecords() []fabric.Address {
	target := fmt.Sprintf("--rack 1 --vni %d%s --mac 02:00:00:00:01:0", storedVNI, formatAdminFlag("racks"))
	for index := 1; index <= 2; index++ {
		u.expectCommand(fmt.Sprintf("vm attach --managed --ip 10.1.0.%d %s%[1]d", index, target), 0, "")
	}
	waitUntil(u.t, "rr-1 has both addresses", func() bool { return len(u.listRecords("rr-1")) == 2 })
	u.expectCommand("vm detach "+target+"2", 0, "")
	waitUntil(u.t, "rr-1 has the tombstone", func() bool {
		return slices.ContainsFunc(u.listRecords("rr-1"), func(record fabric.Address) bool { return record.IsWithdrawn() })
	})
	return u.listRecords("rr-1")
}

func (u *upgrade) listRecords(name string) []fabric.Address {
	client := admin.NewClient(filepath.Join(u.directory, "run", name, "admin.sock"))
	records, err := admin.ListAddresses.Call(u.t.Context(), client, admin.AddressFilter{VNI: storedVNI, Limit: admin.MaxListedAddresses})
	requireNoError(u.t, err)
	slices.SortFunc(records, func(left, right fabric.Address) int { return cmp.Compare(left.MAC, right.MAC) })
	return records
}

// TestUpgradeFromPreviousRelease follows the steps of CHANGELOG.md.
func TestUpgradeFromPreviousRelease(t *testing.T) {
	t.Parallel()
	u := startPreviousRelease(t)
	storedRecords := u.storeRecords()
	u.binary = ""

	u.restartUnits("rack", "racks")
	u.attachGuests()
	// The guests have no carrier between the two processes, so only the return of every flow is required.
	u.expectTraffic("step 2, rack processes", waitTimeout)

	u.runOnNodes("drain", firstHalf...)
	u.restartUnits("switch", firstHalf...)
	u.runOnNodes("drain --force", firstHalf...)
	u.expectTraffic("step 3, first half of the switches", failoverLimit)

	u.restartUnits("reflector", "rr-1")
	for _, name := range firstHalf {
		u.expectCommand("deploy ready"+formatAdminFlag(name), 0, "")
	}
	// Every peer that rr-1 reaches has restarted, so the records are from its store.
	if records := u.listRecords("rr-1"); !slices.Equal(records, storedRecords) {
		t.Errorf("the upgraded reflector has %+v, expected %+v", records, storedRecords)
	}
	u.expectTraffic("step 4, first half of the reflectors", failoverLimit)

	u.runOnNodes("undrain", firstHalf...)
	u.runOnNodes("drain --force", secondHalf...)
	u.expectTraffic("step 5, traffic to the first half", failoverLimit)

	u.restartUnits("switch", secondHalf...)
	u.restartUnits("reflector", "rr-2")
	everyNode := u.waitUntilSettled()
	u.expectTraffic("step 6, second half", failoverLimit)

	u.expectCommand(fmt.Sprintf("vm migrate --vni 100 --mac %v --rack 3 --to-rack 1", getGuestMAC(3))+formatAdminFlag("racks"), 0, "")
	u.waitForCommand(fmt.Sprint("locate ", getGuestMAC(3), everyNode), 0, "is in rack 1")
	u.flows.waitForDelivery()
}
