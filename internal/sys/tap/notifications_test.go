package tap

import (
	"fmt"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func runShell(t *testing.T, script string) string {
	t.Helper()
	output, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
	return string(output)
}

func TestOnlyChangedInterfacesAreVerified(t *testing.T) {
	// The thread stays locked, so it ends with the test, and its namespaces with it.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("a network namespace needs root: %v", err)
	}
	// Each request for the interface fails with this handle, whose namespace lacks it.
	failingHandle, err := openHandle()
	if err != nil {
		t.Fatal(err)
	}
	defer failingHandle.Close()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Fatal(err)
	}
	runShell(t, "ip link add host0 index 100 type veth peer name guest0; ip link add other0 type veth peer name other1")
	location := Location{Name: "host0", NamespacePath: fmt.Sprintf("/proc/self/task/%d/ns/net", unix.Gettid()), IsInterface: true}
	description, err := Inspect(location)
	if err != nil {
		t.Fatal(err)
	}
	device, err := Open(location, description.Identity)
	if err != nil {
		t.Fatal(err)
	}
	defer device.Close()
	sendsRequests := func() bool {
		handle := device.redirection.handle
		defer func() { device.redirection.handle = handle }()
		device.redirection.handle = failingHandle
		return device.Verify() != nil
	}
	requireIdle := func(step string) {
		t.Helper()
		// A repair causes notifications, and the kernel reports a new carrier up to a second later.
		for range 10 {
			if err := device.Verify(); err != nil {
				t.Fatalf("%s: %v", step, err)
			}
			if runShell(t, "ip link set other0 up; ip link set other0 down"); !sendsRequests() {
				return
			}
		}
		t.Fatalf("%s: each Verify of the unchanged interface sends requests", step)
	}
	const overflow = "for index in $(seq 1000); do echo link set other0 up; echo link set other0 mtu $((1300 + index)); done | ip -batch -; "
	for _, change := range []string{
		"tc qdisc del dev host0 ingress", "tc filter del dev host0 ingress", "tc qdisc del dev evpn100 ingress", "ip link set evpn100 down", "ip link set host0 group 0",
		overflow + "tc qdisc del dev host0 ingress",
	} {
		requireIdle(change)
		runShell(t, change)
		if err := device.Verify(); err != nil {
			t.Fatalf("%s: %v", change, err)
		}
		state := runShell(t, fmt.Sprintf("tc filter show dev host0 ingress; tc filter show dev evpn100 ingress; ip -oneline link show up group %d", redirectedGroup))
		if strings.Count(state, "mirred") != 2 || strings.Count(state, "link/ether") != 2 {
			t.Fatalf("after %q the state is %s, expected two filters and two devices that are up in the group", change, state)
		}
	}
	requireIdle("before the deletion")
	runShell(t, "ip link del host0")
	for attempt := range 2 {
		if device.Verify() == nil {
			t.Errorf("attempt %d of Verify has succeeded for a deleted interface", attempt)
		}
	}
}
