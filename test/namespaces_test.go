package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// skipOutsideCI fails the test in CI, which has every prerequisite.
func skipOutsideCI(t *testing.T, reason string) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatal(reason)
	}
	t.Skip(reason)
}

func requirePrograms(t *testing.T, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			skipOutsideCI(t, program+" is not installed")
		}
	}
}

// namespace is a network namespace that exists until the end of its test.
type namespace struct {
	t    *testing.T
	name string
}

func newNamespace(t *testing.T) *namespace {
	t.Helper()
	if os.Geteuid() != 0 {
		skipOutsideCI(t, "network namespaces need root")
	}
	requirePrograms(t, "ip")
	created := &namespace{t, fmt.Sprintf("evpn-test-%08x", rand.Uint32())}
	if output, err := exec.Command("ip", "netns", "add", created.name).CombinedOutput(); err != nil {
		skipOutsideCI(t, fmt.Sprintf("cannot create a network namespace: %s", output))
	}
	t.Cleanup(func() {
		if output, err := exec.Command("ip", "netns", "delete", created.name).CombinedOutput(); err != nil {
			t.Errorf("delete network namespace %s: %s", created.name, output)
		}
	})
	created.expectSuccess("ip link set lo up")
	return created
}

func (space *namespace) newCommand(commandLine string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	space.t.Cleanup(cancel)
	return exec.CommandContext(ctx, "ip", append([]string{"netns", "exec", space.name}, strings.Fields(commandLine)...)...)
}

// wrapCommand makes command run in the namespace.
func (space *namespace) wrapCommand(command *exec.Cmd) {
	prefix := space.newCommand("")
	command.Path, command.Args = prefix.Path, append(prefix.Args, command.Args...)
}

func (space *namespace) expectSuccess(commandLine string) string {
	space.t.Helper()
	output, err := space.newCommand(commandLine).CombinedOutput()
	if err != nil {
		space.t.Fatalf("%s: %v\n%s", commandLine, err, output)
	}
	return string(output)
}

func (space *namespace) waitForSuccess(commandLine string) {
	space.t.Helper()
	waitUntil(space.t, commandLine+" succeeds", func() bool { return space.newCommand(commandLine).Run() == nil })
}

// runInside calls action on a thread in the namespace. The sockets that it opens stay there.
func (space *namespace) runInside(action func() error) error {
	result := make(chan error)
	go func() {
		// The thread stays locked, so it ends with the goroutine.
		runtime.LockOSThread()
		file, err := os.Open("/run/netns/" + space.name)
		if err == nil {
			defer file.Close()
			err = unix.Setns(int(file.Fd()), unix.CLONE_NEWNET)
		}
		if err == nil {
			err = action()
		}
		result <- err
	}()
	return <-result
}
