// Package test runs the evpn binary end to end, with every node as its own process.
package test

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

const (
	commandTimeout = 3 * time.Minute
	waitTimeout    = 30 * time.Second
	// coresPerTest sets the default of -parallel. Each test runs about 10 processes with real deadlines.
	coresPerTest = 4
)

var binaryPath string

func TestMain(m *testing.M) {
	if err := buildAndRun(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func isRaceBuild() bool {
	info, hasInfo := debug.ReadBuildInfo()
	return hasInfo && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// buildAndRun gives the binary the race detector if the tests have it.
func buildAndRun(m *testing.M) error {
	if err := flag.Set("test.parallel", strconv.Itoa(max(1, runtime.GOMAXPROCS(0)/coresPerTest))); err != nil {
		return err
	}
	// Every test of this package starts processes, and waits for real timeouts.
	if flag.Parse(); testing.Short() {
		return nil
	}
	directory, err := os.MkdirTemp("", "evpn-test-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "evpn")
	build := exec.Command("go", "build", fmt.Sprint("-race=", isRaceBuild()), "-buildvcs=false", "-o", binaryPath, "../cmd/evpn")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	m.Run()
	return nil
}

// workspace runs commands with their own working directory, TMPDIR and current lab.
type workspace struct {
	t         *testing.T
	directory string
	// binary replaces binaryPath unless it is empty.
	binary string
}

func newWorkspace(t *testing.T) *workspace { return &workspace{t: t, directory: t.TempDir()} }

func (space *workspace) getLabVariable() string {
	return "EVPN_LAB=" + filepath.Join(space.directory, "current")
}

func (space *workspace) newCommand(ctx context.Context, commandLine string) *exec.Cmd {
	command := exec.CommandContext(ctx, cmp.Or(space.binary, binaryPath), strings.Fields(commandLine)...)
	command.Dir = space.directory
	// A data race ends its node, which fails the run.
	command.Env = append(os.Environ(), space.getLabVariable(), "TMPDIR="+space.directory, "GORACE=halt_on_error=1 atexit_sleep_ms=0")
	return command
}

// runCommand returns standard output and standard error together, and the exit code.
func (space *workspace) runCommand(commandLine string) (string, int) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	command := space.newCommand(ctx, commandLine)
	output, _ := command.CombinedOutput()
	return string(output), command.ProcessState.ExitCode()
}

func (space *workspace) expectCommand(commandLine string, expectedCode int, expectedText string) string {
	space.t.Helper()
	output, code := space.runCommand(commandLine)
	if code != expectedCode || !strings.Contains(output, expectedText) {
		space.t.Fatalf("evpn %s: exit code %d, expected %d and the text %q. Output:\n%s", commandLine, code, expectedCode, expectedText, output)
	}
	return output
}

func (space *workspace) writeFile(name, content string) {
	space.t.Helper()
	if err := os.WriteFile(filepath.Join(space.directory, name), []byte(content), 0o600); err != nil {
		space.t.Fatal(err)
	}
}

func (space *workspace) readFile(name string) []byte {
	space.t.Helper()
	data, err := os.ReadFile(filepath.Join(space.directory, name))
	if err != nil {
		space.t.Fatal(err)
	}
	return data
}

// listProcesses returns the command line of each live process that descends from a command of space.
func (space *workspace) listProcesses() map[int]string {
	processes := map[int]string{}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if executable, _ := os.Readlink(filepath.Join("/proc", entry.Name(), "exe")); err != nil || executable != binaryPath {
			continue
		}
		if directory, _ := os.Readlink(filepath.Join("/proc", entry.Name(), "cwd")); directory == space.directory {
			arguments, _ := os.ReadFile(filepath.Join("/proc", entry.Name(), "cmdline"))
			processes[pid] = string(bytes.ReplaceAll(arguments, []byte{0}, []byte{' '}))
		}
	}
	return processes
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %v waiting until %s", waitTimeout, description)
		}
	}
}
