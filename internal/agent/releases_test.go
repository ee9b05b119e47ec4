package agent_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent"
	"bilvane.example/evpn/internal/agent/agenttest"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/rack/racktest"
	"bilvane.example/evpn/internal/sys/driver"
	"bilvane.example/evpn/internal/sys/tap"
)

// recordedDevices has every device that a record names.
type recordedDevices struct{ agenttest.Devices }

func (devices *recordedDevices) Reopen(location tap.Location, _ tap.Identity) (agent.Device, error) {
	return devices.CreateDevice(location.NamespacePath+location.Name, func([]byte) {}), nil
}

// mutexLoop runs each function on its caller's goroutine.
type mutexLoop struct {
	sync.Mutex
	isStopped bool
}

func (loop *mutexLoop) stop() {
	loop.Lock()
	defer loop.Unlock()
	loop.isStopped = true
}

func (loop *mutexLoop) Do(function func(fabric.Instant)) error {
	loop.Lock()
	defer loop.Unlock()
	if loop.isStopped {
		return driver.ErrStopped
	}
	function(racktest.Start)
	return nil
}

// test/testdata/record_stores.py has recorded the store after SIGKILL, and the list of VMs before it.
func TestStoreOfReleaseOpensWhole(t *testing.T) {
	const releaseDirectory = "testdata/releases/2e9e2cc1/"
	machine := newMachine(t)
	settings := machine.settings
	settings.DataDir = t.TempDir()
	for _, index := range []fabric.MAC{30, 31, 32} {
		settings.Racks[0].VMs = append(settings.Racks[0].VMs, config.VM{VNI: 100, MAC: 2<<40 | index, IP: 10<<24 | fabric.IPv4(index), IsManaged: index != 32})
	}
	machine.requireNoError(os.CopyFS(settings.DataDir, os.DirFS(releaseDirectory+"store")))
	listing, err := os.ReadFile(releaseDirectory + "vms.jsonl")
	machine.requireNoError(err)
	// No switch answers here.
	expected := strings.Split(strings.TrimSpace(strings.ReplaceAll(string(listing), `"durable"`, `"pending"`)), "\n")
	// The second start reads what the first has stored.
	for range 2 {
		loop := &mutexLoop{}
		loop.Lock()
		started, err := agent.Start(agent.Options{
			Host: rack.New(settings, racktest.NewHarness(t, settings).GetEnvironment()), Settings: settings, Loop: loop,
			GetNow: func() fabric.Instant { return racktest.Start }, Devices: &recordedDevices{}, Logger: slog.New(slog.DiscardHandler),
		})
		loop.Unlock()
		machine.requireNoError(err)
		vms, err := started.ListVMs(context.Background(), api.VMFilter{})
		machine.requireNoError(err)
		loop.stop()
		started.Close()
		var actual []string
		for _, vm := range vms {
			// The devices are not in this host.
			vm.IsDown = false
			line, err := json.Marshal(vm)
			machine.requireNoError(err)
			actual = append(actual, string(line))
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("the VMs are\n%s\nexpected\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
		}
	}
}
