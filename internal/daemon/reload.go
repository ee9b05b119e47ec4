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
func handleReload[Settings config.Reloadable[Settings]](
	process *process, running Settings, load func(string) (Settings, error), apply func(fabric.Instant, Settings) error,
) {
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
		if err != nil || !request.ShouldApply {
			return result, err
		}
		if index := slices.IndexFunc(result.Changes, func(change config.Change) bool { return change.NeedsRestart }); index >= 0 {
			result.Refusal = "the change of " + result.Changes[index].Key + " needs a restart"
			return result, nil
		}
		return callOnLoop(process, func(now fabric.Instant) (admin.ConfigResult, error) {
			merged := running.MergeReloadable(next)
			if refusal := apply(now, merged); refusal != nil {
				result.Refusal = refusal.Error()
			} else {
				running, result.IsApplied = merged, true
				process.environment.Logger.Info("configuration applied", "path", request.Path, "changes", len(result.Changes))
			}
			return result, nil
		})
	})
}
