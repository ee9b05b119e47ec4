package test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"bilvane.example/evpn/internal/lab/report"
)

const smallTopology = `
topology: {sites: 2, reflectors_per_site: 1, switches: 4, racks: 4, links_per_rack: [2, 2], segments: 6, vms: 200, unmanaged_vms: 0.5, site_rtt: 4ms}
`

func (space *workspace) readReport(name string) *report.Report {
	space.t.Helper()
	var result report.Report
	if err := json.Unmarshal(space.readFile(name), &result); err != nil {
		space.t.Fatal(err)
	}
	return &result
}

func TestRunKeepsPromisesAndCheckAgrees(t *testing.T) {
	t.Parallel()
	space := newWorkspace(t)
	space.writeFile("scenario.yaml", smallTopology+`
load: {duration: 7s, moves_per_second: 20, racing_moves: 0.1, cross_site_moves: 0.3, churn_per_second: 3, unicast_pps: 50, broadcast_pps: 5}
faults:
  - {at: 500ms, action: link_down, target: {role: link, rack: 0, df: true}, for: 700ms}
  - {at: 2s, action: kill, target: {role: reflector, index: 0}, for: 500ms, disk: old}
  - {at: 5s, action: pause, target: {role: switch, rack: 1, df: true}, for: 1s}`)
	space.expectCommand("lab run scenario.yaml --report run.json --history history", 0, "PASS")
	result := space.readReport("run.json")
	if result.Addresses != 200 || result.Processes.Switch != 4 || len(result.Faults) != 3 || result.SwitchRSS.Count != 4 || result.CPUCores == 0 {
		t.Errorf("unexpected report %+v", result)
	}
	for key, count := range map[string]int{
		"move_ms": result.Move.Count, "withdrawal_ms": result.Withdrawal.Count, "outage_ms": result.Outage.Count,
		"broadcast_gap_ms": result.BroadcastGap.Count, "resync_s": result.Resync.Count,
		"unicast_delivered": result.Packets.UnicastDelivered, "broadcast_delivered": result.Packets.BroadcastDelivered,
	} {
		if count == 0 {
			t.Errorf("%s has no sample", key)
		}
	}
	if processes := space.listProcesses(); len(processes) > 0 {
		t.Errorf("processes remain: %v", processes)
	}
	t.Run("page", func(t *testing.T) { testReportPage(t, space.directory, "3") })
	space.expectCommand("lab check history --report check.json", 0, "PASS")
	if !bytes.Equal(space.readFile("run.json"), space.readFile("check.json")) {
		t.Error("lab check gave another report than lab run")
	}
}

func TestRunRefusesBadInput(t *testing.T) {
	t.Parallel()
	space := newWorkspace(t)
	space.writeFile("typo.yaml", "seed: 1\ntopology:\n  switch_count: 4\n")
	space.expectCommand("lab run typo.yaml", 2, "typo.yaml:3: topology.switch_count: unknown key")
	space.writeFile("huge.yaml", "topology: {sites: 1000, reflectors_per_site: 8, switches: 20000, vms: 16000000}")
	space.expectCommand("lab run huge.yaml", 2, "GiB of memory, but")
	space.expectCommand("lab run --report missing/report.json", 2, "--report")
	space.expectCommand("lab check .", 2, "is not a history")
}

// startPausedRun returns a run in which switch-0 is stopped, and the rest of its output.
func (space *workspace) startPausedRun() (*exec.Cmd, io.Reader) {
	t := space.t
	space.writeFile("scenario.yaml", smallTopology+"load: {duration: 60s}\nfaults: [{at: 0s, action: pause, target: {role: switch, index: 0}}]")
	command := space.newCommand(t.Context(), "lab run scenario.yaml")
	pipe, err := command.StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	reader := bufio.NewReader(pipe)
	for output := ""; !strings.Contains(output, "inject pause"); {
		line, err := reader.ReadString('\n')
		if output += line; err != nil {
			t.Fatalf("the run ended before its fault: %v\n%s", command.Wait(), output)
		}
	}
	return command, reader
}

// findNode returns the PID of a node of the running lab, and the lab's run directory.
func (space *workspace) findNode(name string) (int, string) {
	for pid, commandLine := range space.listProcesses() {
		if _, path, _ := strings.Cut(strings.TrimSpace(commandLine), "--config "); filepath.Base(path) == name+".yaml" {
			return pid, filepath.Dir(path)
		}
	}
	space.t.Fatalf("no process of %s", name)
	return 0, ""
}

func TestKilledLabLeavesNoProcessAndNextRunCleansUp(t *testing.T) {
	t.Parallel()
	space := newWorkspace(t)
	command, _ := space.startPausedRun()
	_, staleDirectory := space.findNode("switch-0")
	if err := command.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = command.Wait()
	waitUntil(t, "every node has ended", func() bool { return len(space.listProcesses()) == 0 })

	command, _ = space.startPausedRun()
	_, runDirectory := space.findNode("switch-0")
	if err := command.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	_ = command.Wait()
	if processes := space.listProcesses(); command.ProcessState.ExitCode() != 2 || len(processes) > 0 {
		t.Errorf("after SIGINT: %v, and the processes %v", command.ProcessState, processes)
	}
	stores, _ := filepath.Glob(filepath.Join(space.directory, "evpn-run-*"))
	for _, path := range append(stores, staleDirectory, runDirectory) {
		if _, err := os.Stat(path); err == nil {
			t.Errorf("%s remains", path)
		}
	}
}

func TestNodeThatExitsFailsTheRun(t *testing.T) {
	t.Parallel()
	space := newWorkspace(t)
	command, reader := space.startPausedRun()
	pid, _ := space.findNode("switch-1")
	if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	output, _ := io.ReadAll(reader)
	_ = command.Wait()
	if command.ProcessState.ExitCode() != 2 || !bytes.Contains(output, []byte("switch-1 exited by itself (signal: killed)")) {
		t.Errorf("%v, with the output:\n%s", command.ProcessState, output)
	}
}
