package test

import (
	"strings"
	"testing"
)

func TestManualCommands(t *testing.T) {
	t.Parallel()
	space := newWorkspace(t)
	space.writeFile("scenario.yaml", smallTopology)
	space.expectCommand("lab ping 0", 2, "no lab is running")
	t.Cleanup(func() { space.runCommand("lab down") })
	space.expectCommand("lab up scenario.yaml", 0, "The lab is up")
	space.expectCommand("lab up scenario.yaml", 2, "already running")
	space.expectCommand("show status", 0, "switch")
	waitForReply := func(expectedText string) {
		t.Helper()
		waitUntil(t, "VM 0 reaches VM 1 with "+expectedText, func() bool {
			output, code := space.runCommand("lab ping 0 10.0.0.2 --timeout 200ms")
			return code == 0 && strings.Contains(output, expectedText)
		})
	}

	// Racks 0 and 2 are attached to switches 0 and 2, racks 1 and 3 to switches 1 and 3.
	space.expectCommand("lab move 0 0", 0, "to rack-0")
	space.expectCommand("lab move 02:00:00:00:00:02 1 --json", 0, `"to_rack": 1`)
	waitForReply("rack-1")
	space.expectCommand("lab ping 0 199 --timeout 200ms", 1, "no reply")
	space.expectCommand("lab move 0 4", 2, "rack 4 does not exist")
	space.expectCommand("lab fault kill --rack 9", 2, "rack: 9 is out of range")

	space.expectCommand("lab fault kill --role switch --index 1", 0, "fault 1 injected: kill switch-1")
	space.expectCommand("lab fault pause --role switch --index 1", 2, "already killed")
	waitForReply("switch-3")
	space.expectCommand("lab fault link_down --role switch --index 3", 0, "fault 2")
	space.expectCommand("lab ping 0 1 --timeout 200ms", 1, "no reply")
	space.expectCommand("lab fault undo 1", 0, "fault 1 undone")
	waitForReply("switch-1")
	space.expectCommand("lab fault list", 0, "fault 2 active")
	space.expectCommand("lab fault undo", 0, "fault 2 undone")

	space.expectCommand("lab fault evacuate --rack 1", 0, "rack-1")
	waitForReply("rack-3")
	space.expectCommand("lab down", 0, "The lab is down")
	if processes := space.listProcesses(); len(processes) > 0 {
		t.Errorf("processes remain: %v", processes)
	}
	space.expectCommand("lab down", 0, "No lab is running")
}
