package test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// writeHostsFile lists one host per element of settings, named host-N, on loopback addresses that
// no concurrent test is likely to draw.
func (space *workspace) writeHostsFile(settings ...string) {
	text, subnet := "ports: [9000, 9099]\nhosts:\n", fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))
	for index, extra := range settings {
		text += fmt.Sprintf("  - {name: host-%d, address: %s%d, %s}\n", index, subnet, index+1, extra)
	}
	space.writeFile("hosts.yaml", text)
}

// hostProcess is one 'evpn lab run --host'.
type hostProcess struct {
	*exec.Cmd
	t      *testing.T
	stderr *bufio.Reader
	output string
}

func (space *workspace) startHost(index int, flags string) *hostProcess {
	return space.startHostCommand(fmt.Sprintf("lab run scenario.yaml --hosts hosts.yaml --host host-%d --history history/%d %s", index, index, flags))
}

func (space *workspace) startHostCommand(arguments string) *hostProcess {
	ctx, cancel := context.WithTimeout(space.t.Context(), commandTimeout)
	space.t.Cleanup(cancel)
	command := space.newCommand(ctx, arguments)
	pipe, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		space.t.Fatal(err)
	}
	return &hostProcess{Cmd: command, t: space.t, stderr: bufio.NewReader(pipe)}
}

func (host *hostProcess) waitForOutput(text string) {
	host.t.Helper()
	for !strings.Contains(host.output, text) {
		line, err := host.stderr.ReadString('\n')
		if host.output += line; err != nil {
			host.t.Fatalf("%v ended without the text %q. Output:\n%s", host.Args, text, host.output)
		}
	}
}

func (host *hostProcess) expectExit(expectedCode int, expectedText string) {
	host.t.Helper()
	host.waitForOutput(expectedText)
	remainder, _ := io.ReadAll(host.stderr)
	if _ = host.Wait(); host.ProcessState.ExitCode() != expectedCode {
		host.t.Fatalf("%v: %v, expected exit code %d. Output:\n%s%s", host.Args, host.ProcessState, expectedCode, host.output, remainder)
	}
}

func TestHostsRunOneFabric(t *testing.T) {
	t.Parallel()
	space := newWorkspace(t)
	space.writeFile("scenario.yaml", smallTopology+`
load: {duration: 6s, moves_per_second: 20, racing_moves: 0.3, cross_site_moves: 0.5, churn_per_second: 3, unicast_pps: 50, broadcast_pps: 5}
faults:
  - {at: 500ms, action: link_down, target: {role: link, rack: 0}, for: 700ms}
  - {at: 1s, action: kill, target: {role: reflector, index: 1}, for: 500ms, disk: old}
  - {at: 4s, action: pause, target: {role: switch, rack: 1, df: true}, for: 1s}`)
	space.writeHostsFile("site: 0", "site: 0", "site: 1, weight: 2", "site: 1")
	var hosts []*hostProcess
	for _, index := range []int{3, 2, 1, 0} {
		hosts = append(hosts, space.startHost(index, ""))
	}
	for _, host := range hosts {
		host.expectExit(0, ".reduced")
	}
	space.expectCommand("lab check history --report all.json", 0, "PASS")
	result := space.readReport("all.json")
	if result.Addresses != 200 || result.Hosts.Count != 4 || result.Hosts.Drift.Count != 4 || result.Hosts.ClockError.Max == 0 || result.SwitchRSS.Count != 4 ||
		result.Move.Count == 0 || result.Withdrawal.Count == 0 || result.Resync.Count != 1 || result.Packets.UnicastDelivered == 0 {
		t.Errorf("unexpected report %+v", result)
	}
	for index := range hosts {
		hosts[index] = space.startHostCommand(fmt.Sprintf("lab check history/%d --hosts hosts.yaml --host host-%d --report shared.json", index, index))
	}
	for _, host := range hosts {
		host.expectExit(0, "")
	}
	shared := space.readReport("shared.json")
	last := len(shared.Phases) - 1
	checkPhase := shared.Phases[last]
	shared.Phases = shared.Phases[:last]
	if checkPhase.Name != "check" || checkPhase.Hosts.Count != 4 || !reflect.DeepEqual(shared, result) {
		t.Errorf("the hosts' own check reports %+v and then the phase %+v, expected %+v", shared, checkPhase, result)
	}
	for lost := range hosts {
		directories := slices.Delete([]string{"history/0", "history/1", "history/2", "history/3"}, lost, lost+1)
		output := space.expectCommand("lab check "+strings.Join(directories, " "), 2, fmt.Sprint("history missing: host-", lost))
		if strings.Contains(output, "PASS") || strings.Contains(output, "kept") {
			t.Errorf("a missing history passed:\n%s", output)
		}
	}
	space.expectCommand("lab check history history/1", 2, "given twice")
	space.writeFile("faults.yaml", "faults:\n  - {action: cut_off, at: 1s, hosts: [host-9]}")
	space.expectCommand("lab check history --faults faults.yaml", 2, `faults.yaml:2: faults[0].hosts: the hosts file has no host "host-9"`)
	if err := os.Truncate(filepath.Join(space.directory, "history/1/host-1.reduced"), 500); err != nil {
		t.Fatal(err)
	}
	space.expectCommand("lab check history", 2, "host-1.reduced: unexpected EOF")
}

func TestHostsRunOneFabricWithTLS(t *testing.T) {
	t.Parallel()
	space := newWorkspace(t)
	space.writeFile("scenario.yaml", strings.Replace(smallTopology, "sites:", "tls: true, sites:", 1)+`
load: {duration: 3s, moves_per_second: 20, cross_site_moves: 0.5, unicast_pps: 50}
faults:
  - {at: 500ms, action: kill, target: {role: reflector, index: 0}, for: 500ms, disk: empty}`)
	space.writeHostsFile("site: 0", "site: 1")
	hostsFile, err := os.ReadFile(filepath.Join(space.directory, "hosts.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	space.writeFile("hosts.yaml", "announcement_waves: 2\n"+string(hostsFile))
	space.startHost(0, "").expectExit(2, "requires --pki")
	space.startHost(0, "--pki pki").expectExit(2, "pki/ca.crt: no such file")
	space.expectCommand("cert --dir pki", 0, "pki/ca.crt")
	hosts := []*hostProcess{space.startHost(0, "--pki pki"), space.startHost(1, "--pki pki")}
	for _, host := range hosts {
		host.expectExit(0, ".reduced")
	}
	if output := space.expectCommand("lab check history", 0, "PASS"); !strings.Contains(output, "wave_0") {
		t.Errorf("the verdict has no phase wave_0:\n%s", output)
	}
}

func TestHostOfEveryReflectorResumesAfterPowerLoss(t *testing.T) {
	t.Parallel()
	space := newWorkspace(t)
	space.writeFile("scenario.yaml", smallTopology+"load: {duration: 10s, moves_per_second: 20, unicast_pps: 50}")
	space.writeHostsFile("roles: [switch, rack]", "roles: [reflector]")
	first, second := space.startHost(0, ""), space.startHost(1, "--state-dir state")
	second.waitForOutput("load: ")
	var loadStart float64
	_, text, _ := strings.Cut(second.output, "Unix time ")
	if _, err := fmt.Sscanf(text, "%f;", &loadStart); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Until(time.UnixMilli(int64(loadStart*1000) + 1000)))
	space.writeFile("faults.yaml", fmt.Sprintf("faults: [{action: power_off, hosts: [host-1], unix_time: %.3f}]", float64(time.Now().UnixMilli())/1000))
	if err := second.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	second.expectExit(-1, "")
	waitUntil(t, "the reflectors have ended", func() bool { return !strings.Contains(fmt.Sprint(space.listProcesses()), " reflector --config") })
	second = space.startHost(1, "--state-dir state")
	second.expectExit(0, "resuming")
	first.expectExit(0, ".reduced")
	space.expectCommand("lab check history", 2, "restarted without a kill fault")
	space.expectCommand("lab check history --faults faults.yaml --report report.json", 0, "PASS")
	if result := space.readReport("report.json"); result.Resync.Count != 2 {
		t.Errorf("resync_s is %+v, expected one sample per reflector", result.Resync)
	}
}

func TestHostRefusesBadInput(t *testing.T) {
	t.Parallel()
	space := newWorkspace(t)
	space.writeFile("scenario.yaml", smallTopology)
	space.writeHostsFile("site: 0", "site: 2")
	space.startHost(0, "").expectExit(2, "hosts.yaml:4: hosts[1].site: 2 is out of range")
	space.writeHostsFile("site: 0", "site: 1")
	space.startHost(5, "").expectExit(2, `has no host "host-5"`)
	space.startHost(0, "--join-timeout 300ms").expectExit(2, "timeout while waiting for 1 of 2 hosts, such as host-1")
	space.expectCommand("lab run --host host-0", 2, "requires --hosts")
}
