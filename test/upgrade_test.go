package test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

const (
	previousRelease = "2e9e2cc1"
	failoverLimit   = 500 * time.Millisecond
	storedVNI       = 200
)

// buildPreviousRelease skips the test without the repository's history, in CI only with EVPN_SKIP_UPGRADE_TESTS.
func buildPreviousRelease(t *testing.T) string {
	const missingCommitExitCode = 3
	path := filepath.Join(t.TempDir(), "evpn")
	build := exec.Command("../scripts/build-release", previousRelease, path)
	if output, err := build.CombinedOutput(); build.ProcessState.ExitCode() == missingCommitExitCode {
		if os.Getenv("EVPN_SKIP_UPGRADE_TESTS") != "" {
			t.Skipf("%s", output)
		}
		skipOutsideCI(t, string(output))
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
	// previousBinary is that of previousRelease.
	previousBinary string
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
	u.previousBinary = buildPreviousRelease(t)
	u.binary = u.previousBinary
	u.expectCommand("cert --dir pki --reflector 10.255.0.1,10.255.0.2 --switch 10.0.0.1,10.0.0.2,10.0.0.3,10.0.0.4,10.0.0.5,10.0.0.6 --rack-process "+u.address, 0, "")
	u.renderInventory([]int{1, 2}, []int{1, 2, 3, 4, 5, 6},
		"{id: 1, switches: [leaf-1, leaf-2]}", "{id: 2, switches: [leaf-3, leaf-4]}", "{id: 3, switches: [leaf-4, leaf-5, leaf-6]}")
	for role, names := range map[string][]string{"reflector": {"rr-1", "rr-2"}, "switch": slices.Concat(firstHalf, secondHalf), "rack": {"racks"}} {
		u.installBinary(u.previousBinary, names...)
		for _, name := range names {
			u.startInstalledUnit(role, name)
		}
	}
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

// getInstalledPath returns the binary of the machine of the node name.
func (u *upgrade) getInstalledPath(name string) string {
	return filepath.Join(u.directory, "evpn-"+name)
}

func (u *upgrade) installBinary(path string, names ...string) {
	for _, name := range names {
		requireNoError(u.t, os.Symlink(path, u.getInstalledPath("next")))
		requireNoError(u.t, os.Rename(u.getInstalledPath("next"), u.getInstalledPath(name)))
	}
}

func (u *upgrade) startInstalledUnit(role, name string) {
	operatorBinary := u.binary
	u.binary = u.getInstalledPath(name)
	u.startUnit(role, name)
	u.binary = operatorBinary
}

// upgradeUnits returns once each new process answers.
func (u *upgrade) upgradeUnits(role string, names ...string) {
	u.installBinary(binaryPath, names...)
	for _, name := range names {
		u.stopUnit(name)
		u.startInstalledUnit(role, name)
		u.waitForOutput("show status"+formatAdminFlag(name), "serving:")
	}
}

// expectRefusedRestart installs next for the node name, which runs current.
func (u *upgrade) expectRefusedRestart(name, current, next string) {
	u.t.Helper()
	u.installBinary(next, name)
	u.expectCommand("restart "+name+" --admin run", 2, "Upgrade in two halves")
	u.installBinary(current, name)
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

// storeRecords leaves an address and a tombstone in storedVNI, beside the guests.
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
	client := client.NewUnix(filepath.Join(u.directory, "run", name, "admin.sock"))
	records, err := api.ListAddresses.Call(u.t.Context(), client, api.AddressFilter{VNI: storedVNI, Limit: api.MaxListedAddresses})
	requireNoError(u.t, err)
	slices.SortFunc(records, func(left, right fabric.Address) int { return cmp.Compare(left.MAC, right.MAC) })
	return records
}

// changeVMs creates, migrates and deletes a VM without a device, of each kind.
func (u *upgrade) changeVMs(vni int) {
	u.t.Helper()
	for index, flags := range []string{" --managed --ip 10.2.0.1", " --ip 10.2.0.2"} {
		mac := fmt.Sprintf("02:00:00:%02d:02:0%d", vni%100, index)
		target := fmt.Sprintf(" --vni %d --mac %s%s", vni, mac, formatAdminFlag("racks"))
		u.expectCommand("vm attach --rack 2"+flags+target, 0, "")
		u.expectCommand("vm wait --rack 2"+target, 0, "")
		u.expectCommand("vm migrate --rack 2 --to-rack 3"+target, 0, "")
		u.waitForCommand("locate "+mac+" --admin run", 0, "is in rack 3")
		u.expectCommand("vm detach --rack 3"+target, 0, "")
		u.waitForCommand("locate "+mac+" --admin run", 1, "")
	}
}

// TestUpgradeFromPreviousRelease follows "Upgrade in two halves" of docs/operations.md.
func TestUpgradeFromPreviousRelease(t *testing.T) {
	t.Parallel()
	u := startPreviousRelease(t)
	storedRecords := u.storeRecords()
	u.expectRefusedRestart("rr-1", u.previousBinary, binaryPath)
	u.binary = ""
	u.expectRefusedRestart("racks", u.previousBinary, binaryPath)
	u.waitUntilSettled()
	u.expectTraffic("refused restarts", failoverLimit)

	u.expectCommand("deploy check-halves rr-1 leaf-1 leaf-3 --admin run", 1, "rack 3 has no working link in the first half")
	u.expectCommand("deploy check-halves rr-1 leaf-1 leaf-3 leaf-5 --admin run", 0, "")
	u.runOnNodes("drain", firstHalf...)
	u.upgradeUnits("switch", firstHalf...)
	u.expectTraffic("step 2, first half of the switches", failoverLimit)

	u.upgradeUnits("reflector", "rr-1")
	for _, name := range firstHalf {
		u.expectCommand("deploy ready --timeout 50s"+formatAdminFlag(name), 0, "")
	}
	// Every peer that rr-1 reaches has restarted, so the tombstone is from its store.
	if records := u.listRecords("rr-1"); !slices.Equal(records, storedRecords) {
		t.Errorf("the upgraded reflector has %+v, expected %+v", records, storedRecords)
	}
	u.expectTraffic("step 3, first half of the reflectors", failoverLimit)

	u.runOnNodes("undrain", firstHalf...)
	u.runOnNodes("drain --force", secondHalf...)
	u.expectTraffic("step 4, traffic to the first half", failoverLimit)

	u.upgradeUnits("switch", secondHalf...)
	u.upgradeUnits("reflector", "rr-2")
	u.runOnNodes("undrain", secondHalf...)
	u.waitUntilSettled()
	u.expectTraffic("step 5, second half", failoverLimit)

	// The new switches serve the rack process of the previous release.
	u.setAddressTimeout("2s")
	u.changeVMs(storedVNI + 1)
	u.expectTraffic("changes behind the previous rack process", failoverLimit)

	u.installBinary(binaryPath, "racks")
	u.expectCommand("restart racks --admin run", 0, "")
	u.waitForOutput("show status --json"+formatAdminFlag("racks"), "session_version")
	// The guests have no carrier between the two processes, so only the return of every flow is required.
	u.expectTraffic("step 6, rack processes", waitTimeout)

	u.changeVMs(storedVNI + 2)
	u.expectRefusedRestart("leaf-1", binaryPath, u.previousBinary)
	u.waitUntilSettled()
	u.expectTraffic("after the upgrade", failoverLimit)
}

func (u *upgrade) setAddressTimeout(timeout string) {
	for _, name := range slices.Concat(firstHalf, secondHalf) {
		path := u.installConfig(name)
		settings := regexp.MustCompile(`(?m)^address_timeout:.*\n`).ReplaceAllString(string(u.readFile(path)), "")
		u.writeFile(path, settings+"address_timeout: "+timeout+"\n")
		u.applyConfigs(name)
	}
}
