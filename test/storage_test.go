package test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/replication/table"
	"bilvane.example/evpn/internal/sys/store"
)

// waitForReflector also waits while the process does not answer.
func (space *workspace) waitForReflector(name, description string, isDone func(*reflector.Status) bool) {
	space.t.Helper()
	waitUntil(space.t, name+" "+description, func() bool {
		var answers []struct {
			Result struct{ Detail reflector.Status }
		}
		output, code := space.runCommand("show status --json --node " + name)
		return code == 0 && json.Unmarshal([]byte(output), &answers) == nil && len(answers) == 1 && isDone(&answers[0].Result.Detail)
	})
}

func (space *workspace) findDataDirectory(name string) string {
	space.t.Helper()
	paths, err := filepath.Glob(filepath.Join(space.directory, "*", name, "format-2"))
	if err != nil || len(paths) != 1 {
		space.t.Fatalf("found the stores %v of %s: %v", paths, name, err)
	}
	return filepath.Dir(paths[0])
}

// moveAndPing moves VM 1 to the rack with rackIndex, and waits until VM 0 reaches it there.
func (space *workspace) moveAndPing(rackIndex int) {
	space.t.Helper()
	name := fmt.Sprint("rack-", rackIndex)
	space.expectCommand(fmt.Sprint("lab move 1 ", rackIndex), 0, "to "+name)
	waitUntil(space.t, "VM 0 reaches VM 1 in "+name, func() bool {
		output, code := space.runCommand("lab ping 0 1 --timeout 200ms")
		return code == 0 && strings.Contains(output, name)
	})
}

func TestStorageFaults(t *testing.T) {
	t.Parallel()
	const addressCount = 200
	space := newWorkspace(t)
	space.writeFile("scenario.yaml", smallTopology)
	t.Cleanup(func() { space.runCommand("lab down") })
	space.expectCommand("lab up scenario.yaml", 0, "The lab is up")
	space.expectCommand("lab move 0 0", 0, "to rack-0")
	isSaved := func(status *reflector.Status) bool {
		return status.IsServing && status.AddressCount == addressCount && status.UnsavedCount+status.PendingBarrierCount == 0
	}
	isBlocked := func(status *reflector.Status) bool { return status.UnsavedCount > 0 && status.PendingBarrierCount > 0 }
	space.moveAndPing(1)
	space.waitForReflector("reflector-0", "has saved its table", isSaved)

	space.expectCommand("lab fault slow_disk --role reflector --index 0 --delay 2s", 0, "injected")
	space.moveAndPing(2)
	space.waitForReflector("reflector-0", "withholds an acknowledgement", isBlocked)
	space.expectCommand("lab fault undo", 0, "undone")
	space.waitForReflector("reflector-0", "has saved its table", isSaved)

	// The full disk makes the store reopen its files, and by then they are gone.
	space.expectCommand("lab fault full_disk --role reflector --index 0", 0, "injected")
	space.moveAndPing(3)
	space.waitForReflector("reflector-0", "has failed to commit", func(status *reflector.Status) bool {
		return isBlocked(status) && status.Counters.CommitFailures > 1
	})
	space.expectCommand("deploy ready --timeout 1s --admin current/reflector-0.sock", 1, "cannot acknowledge")
	client := newSocketClient(filepath.Join(space.directory, "current", "reflector-0.sock"))
	if code, body := sendRequest(t, client, http.MethodGet, "http://localhost/readyz"); code != http.StatusServiceUnavailable {
		t.Errorf("/readyz with a full disk: status %d, expected 503: %s", code, body)
	}
	dataDirectory := space.findDataDirectory("reflector-0")
	if err := os.Rename(filepath.Join(dataDirectory, "format-2"), filepath.Join(dataDirectory, "lost")); err != nil {
		t.Fatal(err)
	}
	space.expectCommand("lab fault undo", 0, "undone")
	space.waitForReflector("reflector-0", "has rewritten its store", func(status *reflector.Status) bool {
		return isSaved(status) && status.Counters.StoreRewrites == 1
	})
	space.expectCommand("lab fault kill --role reflector --index 0", 0, "injected")
	addresses := readStore(t, filepath.Join(space.directory, "current", "reflector-0.yaml"))
	const movedRack fabric.RackID = 4
	if len(addresses) != addressCount || !slices.ContainsFunc(addresses, func(address fabric.Address) bool {
		return address.MAC == topology.VMID(1).MAC() && address.Rack == movedRack
	}) {
		t.Errorf("the rewritten store holds %d addresses, expected %d with the last move", len(addresses), addressCount)
	}
	space.expectCommand("lab fault undo", 0, "undone")

	space.expectCommand("lab fault kill --role reflector --index 1 --disk corrupt", 0, "injected")
	space.expectCommand("lab fault undo", 0, "undone")
	space.waitForReflector("reflector-1", "has rebuilt its store", isSaved)
	if _, err := os.Stat(filepath.Join(space.findDataDirectory("reflector-1"), "corrupt")); err != nil {
		t.Errorf("the corrupt store was not set aside: %v", err)
	}
}

// readStore waits until the killed reflector has released the lock of its data directory.
func readStore(t *testing.T, configPath string) (addresses []fabric.Address) {
	t.Helper()
	settings, err := config.LoadReflector(configPath)
	if err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the store opens", func() bool {
		opened, contents, err := store.Open(settings.DataDir, store.Options{Identity: store.NewIdentity(&settings), Logger: slog.New(slog.DiscardHandler)})
		addresses = nil
		for _, loaded := range contents.Tables {
			addresses, _ = new(table.Difference).AppendNext(&loaded, addresses, math.MaxInt)
		}
		return err == nil && opened.Close() == nil
	})
	return addresses
}
