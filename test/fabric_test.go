package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// testFabric is nodes with handwritten configurations, on a loopback address of their own.
type testFabric struct {
	*workspace
	address string
	// underlay, if not nil, is the network namespace of the nodes.
	underlay *namespace
	// processes holds the latest process of each node name.
	processes map[string]*exec.Cmd
}

func newTestFabric(t *testing.T) *testFabric {
	return &testFabric{workspace: newWorkspace(t), processes: map[string]*exec.Cmd{}, address: fmt.Sprintf("127.%d.%d.%d", 3+rand.N(250), rand.N(256), 1+rand.N(254))}
}

// startNode replaces HOST in configText by the fabric's address. The node's files are name.yaml,
// name.log and name.sock.
func (nodes *testFabric) startNode(role, name, configText string) *exec.Cmd {
	t := nodes.t
	t.Helper()
	nodes.writeFile(name+".yaml", strings.ReplaceAll(configText, "HOST", nodes.address)+"\nadmin: "+name+".sock\n")
	log, err := os.Create(filepath.Join(nodes.directory, name+".log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	command := nodes.newCommand(context.Background(), role+" --config "+name+".yaml")
	if nodes.underlay != nil {
		nodes.underlay.wrapCommand(command)
	}
	command.Stderr = log
	startProcess(t, command)
	nodes.processes[name] = command
	t.Cleanup(func() {
		if t.Failed() {
			status, _ := nodes.runCommand("show status --admin " + name + ".sock")
			t.Logf("%s logged:\n%s%s", name, nodes.readFile(name+".log"), status)
		}
	})
	return command
}

func (nodes *testFabric) killNode(name string) {
	nodes.t.Helper()
	if err := nodes.processes[name].Process.Kill(); err != nil {
		nodes.t.Fatal(err)
	}
	_ = nodes.processes[name].Wait() // It reports the signal.
}

// startProcess kills command at the end of the test.
func startProcess(t *testing.T, command *exec.Cmd) {
	t.Helper()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		// Both fail if the test has already waited for the process.
		_ = command.Process.Kill()
		_ = command.Wait()
	})
}

func (space *workspace) waitForOutput(commandLine, expectedText string) {
	space.t.Helper()
	waitUntil(space.t, fmt.Sprintf("evpn %s prints %q", commandLine, expectedText), func() bool {
		output, _ := space.runCommand(commandLine)
		return strings.Contains(output, expectedText)
	})
}

func (space *workspace) waitForLog(name, expectedText string) {
	space.t.Helper()
	waitUntil(space.t, fmt.Sprintf("%s logs %q", name, expectedText), func() bool {
		return strings.Contains(string(space.readFile(name+".log")), expectedText)
	})
}
