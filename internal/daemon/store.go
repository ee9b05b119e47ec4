package daemon

import (
	"errors"
	"slices"
	"sync"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/sys/driver"
	"bilvane.example/evpn/internal/sys/store"
)

// loopStore is the node.Store of a reflector: it reports the store's results on the event loop.
type loopStore struct {
	*store.Store
	// handleResult must be set before the loop runs.
	handleResult func(now fabric.Instant, result error)
	isCommitting bool
	// loaded is closed once Load has returned, with loadErr.
	loaded  chan struct{}
	loadErr error
}

func (process *process) openStore(settings *config.Reflector) (disk *loopStore, err error) {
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
	disk.Store, err = store.Lock(settings.DataDir, options)
	return disk, err
}

// startLoad returns once machine has the store's metadata and networks, and gives it the other records while the loop runs. If the
// store cannot be read, it returns false or later calls stop, and Close returns the error.
func (disk *loopStore) startLoad(loop *driver.Driver, machine *reflector.Reflector, stop func()) (isReadable bool) {
	firstPart := make(chan store.Contents, 1)
	disk.loaded = make(chan struct{})
	go func() {
		defer close(disk.loaded)
		var once sync.Once
		isIntact, err := disk.Load(func(part store.Contents) {
			once.Do(func() { firstPart <- part })
			_ = loop.Do(func(fabric.Instant) { machine.Restore(part.Tables, part.Bindings) })
		})
		if disk.loadErr = err; err != nil {
			close(firstPart)
			stop()
			return
		}
		once.Do(func() { firstPart <- store.Contents{} })
		_ = loop.Do(func(fabric.Instant) { machine.FinishRestore(isIntact) })
	}()
	stored, isOpen := <-firstPart
	machine.BeginRestore(stored.Metadata)
	machine.RestoreNetworks(stored.Networks)
	machine.RestoreVotes(stored.Votes)
	return isOpen
}

// Snapshot waits for the load.
func (disk *loopStore) Snapshot(directory string) error {
	if <-disk.loaded; disk.loadErr != nil {
		return disk.loadErr
	}
	return disk.Store.Snapshot(directory)
}

// Close waits for the load, and includes its error.
func (disk *loopStore) Close() error {
	<-disk.loaded
	return errors.Join(disk.loadErr, disk.Store.Close())
}

// Commit implements node.Store.
func (disk *loopStore) Commit(batch *node.StoreBatch) {
	disk.isCommitting = true
	disk.Store.Commit(batch)
}

// addFailure adds to the state machine's reasons a failure that no commit has reported to it.
func (disk *loopStore) addFailure(reasons api.Reasons) api.Reasons {
	failing := api.Reason{Kind: api.ReasonDiskFailing}
	reasons.AddIf(disk.GetFailure() != nil && !slices.Contains(reasons, failing), failing)
	return reasons
}
