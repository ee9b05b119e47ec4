package daemon

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
)

// handleReload serves admin.LoadConfig. The file is read off the event loop, and apply runs on it.
func handleReload[Settings config.Reloadable[Settings]](process *process, running Settings, load func(string) (Settings, error), apply func(Settings)) {
	var mutex sync.Mutex
	admin.LoadConfig.Handle(process.admin, func(_ context.Context, request admin.ConfigRequest) (result admin.ConfigResult, err error) {
		// Opening a FIFO would block with the mutex held.
		if info, err := os.Stat(request.Path); !filepath.IsAbs(request.Path) || err == nil && !info.Mode().IsRegular() {
			return result, fmt.Errorf("path %q: expected the absolute path of a regular file", request.Path)
		}
		mutex.Lock()
		defer mutex.Unlock()
		next, err := load(request.Path)
		if err == nil {
			result.Changes, err = config.ListChanges(running, next)
		}
		if err != nil || !request.ShouldApply || slices.ContainsFunc(result.Changes, func(change config.Change) bool { return change.NeedsRestart }) {
			return result, err
		}
		running, result.IsApplied = running.MergeReloadable(next), true
		process.environment.Logger.Info("configuration applied", "path", request.Path, "changes", len(result.Changes))
		return result, process.driver.Do(func(fabric.Instant) { apply(running) })
	})
}
