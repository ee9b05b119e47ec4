package daemon

import (
	"slices"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/store"
)

// loopStore is the node.Store of a reflector: it reports the store's results on the event loop.
type loopStore struct {
	*store.Store
	// handleResult must be set before the loop runs.
	handleResult func(now fabric.Instant, result error)
	isCommitting bool
}

func (process *process) openStore(settings *config.Reflector) (disk *loopStore, contents store.Contents, err error) {
	disk, process.dataDirectory = &loopStore{}, settings.DataDir
	// Do fails only during shutdown, when nothing is acknowledged any more.
	options := store.Options{
		Identity: store.NewIdentity(settings), Logger: process.environment.Logger,
		OnCommit: func(result error) {
			_ = process.driver.Do(func(now fabric.Instant) {
				disk.isCommitting = false
				disk.handleResult(now, result)
			})
		},
		OnLoss: func(loss error) {
			_ = process.driver.Do(func(now fabric.Instant) {
				// A commit that has started meanwhile gets the same error.
				if !disk.isCommitting {
					disk.handleResult(now, loss)
				}
			})
		},
	}
	if process.lab != nil {
		options.BeforeSync = process.lab.BeforeSync
	}
	disk.Store, contents, err = store.Open(settings.DataDir, options)
	return disk, contents, err
}

// Commit implements node.Store.
func (disk *loopStore) Commit(batch *node.StoreBatch) {
	disk.isCommitting = true
	disk.Store.Commit(batch)
}

// addFailure adds to the state machine's reasons a failure that no commit has reported to it.
func (disk *loopStore) addFailure(reasons node.Reasons) node.Reasons {
	failing := node.Reason{Kind: node.ReasonDiskFailing}
	reasons.AddIf(disk.GetFailure() != nil && !slices.Contains(reasons, failing), failing)
	return reasons
}
