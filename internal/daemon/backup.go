package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/sys/backup"
	"bilvane.example/evpn/internal/sys/store"
)

const (
	// checkpointTimeout is shorter than a client's wait for the first byte of a backup.
	checkpointTimeout      = 20 * time.Second
	checkpointPollInterval = 10 * time.Millisecond
)

func (process *process) handleBackup(machine *reflector.Reflector, disk *store.Store, dataDirectory string) {
	var mutex sync.Mutex
	process.admin.HandleBackup(func(ctx context.Context, request api.BackupRequest, output io.Writer) error {
		if !mutex.TryLock() {
			return errors.New("another backup is in progress")
		}
		defer mutex.Unlock()
		checkpoint, err := callOnLoop(process, func(now fabric.Instant) (*reflector.Checkpoint, error) {
			return machine.StartCheckpoint(now, request.IsForced, request.Racks), nil
		})
		if err != nil {
			return err
		}
		defer func() { _ = process.driver.Do(func(fabric.Instant) { checkpoint.Cancel() }) }()
		waitUntilStored := func() error { return process.waitForCheckpoint(ctx, machine, checkpoint) }
		if err := waitUntilStored(); err != nil {
			return err
		}
		// The second call finds a loss between the first and the snapshot.
		return backup.Write(output, disk, dataDirectory, waitUntilStored)
	})
}

func (process *process) waitForCheckpoint(ctx context.Context, machine *reflector.Reflector, checkpoint *reflector.Checkpoint) error {
	for deadline := time.Now().Add(checkpointTimeout); ctx.Err() == nil; time.Sleep(checkpointPollInterval) {
		isStored, err := callOnLoop(process, func(now fabric.Instant) (bool, error) {
			isStored, err := checkpoint.CheckStored()
			if !isStored && err == nil && time.Now().After(deadline) {
				err = fmt.Errorf("the store may still lack records after %v: %v", checkpointTimeout, machine.GetStatus(now).Reasons)
			}
			return isStored, err
		})
		if isStored || err != nil {
			return err
		}
	}
	return ctx.Err()
}
