package tap

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestUplinkIsRecoveredOnlyIfItHasBeenOpen(t *testing.T) {
	// The thread stays locked, so it ends with the test, and its namespace with it.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("a network namespace needs root: %v", err)
	}
	runIP := func(arguments ...string) {
		if output, err := exec.Command("ip", arguments...).CombinedOutput(); err != nil {
			t.Fatalf("ip %v: %v: %s", arguments, err, output)
		}
	}
	const guestMAC = 0x0200_0000_0001
	location := Location{Name: "uplink", NamespacePath: fmt.Sprintf("/proc/self/task/%d/ns/net", unix.Gettid())}
	expectError := func(step string, expected error) {
		if _, err := RecoverIdentity(location, guestMAC); !errors.Is(err, expected) {
			t.Errorf("%s: error is %v, expected %v", step, err, expected)
		}
	}
	runIP("tuntap", "add", location.Name, "mode", "tap")
	runIP("link", "set", location.Name, "up")
	expectError("new device", ErrOtherDevice)
	descriptor, err := attachDescriptor(location.Name)
	if err != nil {
		t.Fatal(err)
	}
	unix.Close(descriptor)
	expectError("used device", nil)
	runIP("address", "add", "192.0.2.1/24", "dev", location.Name)
	expectError("device of another guest", ErrOtherDevice)
}
