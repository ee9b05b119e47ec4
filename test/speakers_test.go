package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const zebraPath, bgpdPath, bfddPath = "/usr/lib/frr/zebra", "/usr/lib/frr/bgpd", "/usr/lib/frr/bfdd"

// readExample returns the code block of the manual's page on third-party switches that starts with firstLine.
func readExample(t *testing.T, firstLine string) string {
	t.Helper()
	page, err := os.ReadFile("../docs/third-party-switches.md")
	_, rest, isFound := strings.Cut(string(page), "\n"+firstLine)
	if err != nil || !isFound {
		t.Fatalf("the manual has no example that starts with %q: %v", firstLine, err)
	}
	block, _, _ := strings.Cut(rest, "```")
	return "\n" + firstLine + block
}

// runScript returns the output of script, which must succeed.
func (space *namespace) runScript(script string) string {
	space.t.Helper()
	command := space.newCommand("bash -euc")
	command.Args = append(command.Args, script)
	output, err := command.CombinedOutput()
	if err != nil {
		space.t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return string(output)
}

// speaker is a third-party BGP daemon in a network namespace.
type speaker struct {
	host      *namespace
	directory string
	process   *exec.Cmd
	// newControl returns the command that runs a command line of the daemon's control program.
	newControl func(commandLine string) *exec.Cmd
}

// newSpeaker creates a directory that FRR can write after it has dropped its privileges.
func newSpeaker(host *namespace, configText string) *speaker {
	t := host.t
	directory, err := os.MkdirTemp("", "evpn-speaker-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(directory) })
	if err := os.Chmod(directory, 0o777); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(directory, "config"), []byte(configText), 0o644); err != nil {
		t.Fatal(err)
	}
	return &speaker{host: host, directory: directory}
}

// startDaemon replaces DIR in commandLine by the speaker's directory.
func (daemon *speaker) startDaemon(commandLine string) {
	t := daemon.host.t
	log, err := os.CreateTemp(daemon.directory, "log")
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	daemon.process = daemon.host.newCommand(strings.ReplaceAll(commandLine, "DIR", daemon.directory))
	daemon.process.Stdout, daemon.process.Stderr = log, log
	startProcess(t, daemon.process)
	t.Cleanup(func() {
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("%s logged:\n%s", commandLine, text)
		}
	})
}

// waitForOutput repeats a control command until it succeeds and prints every text of present and none of absent.
func (daemon *speaker) waitForOutput(commandLine string, present []string, absent ...string) {
	t := daemon.host.t
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(20 * time.Millisecond) {
		output, err := daemon.newControl(commandLine).CombinedOutput()
		isPrinted := func(text string) bool {
			return strings.Contains(strings.Join(strings.Fields(string(output)), " "), text)
		}
		if err == nil && !slices.ContainsFunc(present, func(text string) bool { return !isPrinted(text) }) && !slices.ContainsFunc(absent, isPrinted) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s: error %v, expected %q and not %q in:\n%s", commandLine, err, present, absent, output)
		}
	}
}

const frrFlags = " --vty_port 0 --vty_socket DIR --socket DIR/zserv --log stdout"

// startFRR starts zebra and then bgpd, which is the speaker's process.
func startFRR(host *namespace, configText string) *speaker {
	daemon := newSpeaker(host, configText)
	daemon.startZebra()
	daemon.startBGPD()
	return daemon
}

func (daemon *speaker) startZebra() {
	daemon.newControl = func(commandLine string) *exec.Cmd {
		return exec.Command("vtysh", "--vty_socket", daemon.directory, "--config_dir", daemon.directory, "--command", commandLine)
	}
	daemon.startDaemon(zebraPath + frrFlags + " --pid_file DIR/zebra.pid --config_file /dev/null")
	daemon.waitForOutput("show interface lo", []string{"Interface lo"})
}

func (daemon *speaker) startBGPD() {
	daemon.startDaemon(bgpdPath + frrFlags + " --pid_file DIR/bgpd.pid --config_file DIR/config")
}

// startGoBGP peers with the reflector at 192.0.2.1. settings is added to the neighbor.
func startGoBGP(host *namespace, routerID, settings string) *speaker {
	daemon := newSpeaker(host, fmt.Sprintf(`global:
  config: {as: 65000, router-id: %s, port: -1}
neighbors:
  - config: {neighbor-address: 192.0.2.1, peer-as: 65000}
    transport: {config: {remote-port: 1790}}
    timers: {config: {connect-retry: 1}}
%s`, routerID, settings))
	daemon.newControl = func(commandLine string) *exec.Cmd {
		return exec.Command("gobgp", append([]string{"--target", "unix://" + daemon.directory + "/api"}, strings.Fields(commandLine)...)...)
	}
	daemon.startDaemon("gobgpd --config-type yaml --config-file DIR/config --api-hosts unix://DIR/api --pprof-disable --pprof-host 127.0.0.1:0")
	return daemon
}
