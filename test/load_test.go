package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/lab/report"
)

// runDuringLoad runs the evpn commands in script under the checker, and requires that no promise is violated.
func (space *workspace) runDuringLoad(load, script string) (*report.Report, string) {
	space.t.Helper()
	space.writeFile("scenario.yaml", smallTopology+"load: "+load)
	space.writeFile("script.sh", fmt.Sprintf("#!/bin/sh -e\nPATH=%s:$PATH\n%s", filepath.Dir(binaryPath), script))
	requireNoError(space.t, os.Chmod(filepath.Join(space.directory, "script.sh"), 0o700))
	output := space.expectCommand("lab run scenario.yaml --during ./script.sh --report run.json", 0, "PASS")
	return space.readReport("run.json"), output
}

func TestMaintenanceLosesNoUnicastPacket(t *testing.T) {
	t.Parallel()
	result, _ := newWorkspace(t).runDuringLoad("{duration: 18s, unicast_pps: 500, broadcast_pps: 5}", `
evpn drain switch-0 --rack 1
evpn lab fault link_down --role link --rack 0 --index $(evpn show links | awk '$2 == 1 { if ($3 == "172.17.0.1") print count + 0; count++ }')
evpn lab fault undo
sed '/- rack: 1$/,+1d' $EVPN_LAB/switch-0.yaml >next.yaml
evpn config apply switch-0 next.yaml
evpn config apply switch-0 $EVPN_LAB/switch-0.yaml
evpn restart switch-1
evpn restart reflector-0`)
	if packets := result.Packets; packets.UnicastSent == 0 || packets.UnicastDelivered != packets.UnicastSent || len(result.Faults) != 3 {
		t.Errorf("%d of %d unicast packets were delivered through %d faults, expected all and 3", packets.UnicastDelivered, packets.UnicastSent, len(result.Faults))
	}
}

func TestRollingUpgradeUnderLoadKeepsPromises(t *testing.T) {
	t.Parallel()
	space := newWorkspace(t)
	build := exec.Command("go", "build", "-buildvcs=false", "-ldflags", "-X bilvane.example/evpn/internal/core/release.linkedVersion=upgraded", "-o", filepath.Join(space.directory, "next"), "../cmd/evpn")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	result, output := space.runDuringLoad("{duration: 22s, moves_per_second: 20, racing_moves: 0.1, cross_site_moves: 0.3, churn_per_second: 3, unicast_pps: 100, broadcast_pps: 5}",
		"evpn restart --all --binary next\nevpn show status")
	if count := strings.Count(output, "upgraded"); count != 6 || len(result.Faults) != 6 || result.Resync.Count != 6 {
		t.Errorf("%d nodes run the new version, after %d kills and %d resynchronizations, expected 6 each. Output:\n%s", count, len(result.Faults), result.Resync.Count, output)
	}
}

func TestCommandDuringLoadMustSucceedInTime(t *testing.T) {
	t.Parallel()
	space := newWorkspace(t)
	space.writeFile("scenario.yaml", smallTopology+"load: {duration: 7s}")
	for script, expected := range map[string]string{"sleep 60": "raise load.duration", binaryPath + " lab move 0 1": "only the scenario moves VMs"} {
		space.writeFile("script.sh", script)
		requireNoError(t, os.Chmod(filepath.Join(space.directory, "script.sh"), 0o700))
		space.expectCommand("lab run scenario.yaml --during ./script.sh", 2, expected)
	}
}
