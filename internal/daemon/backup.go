package daemon

import (
	"errors"
	"io"
	"sync"

	"bilvane.example/evpn/internal/backup"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/store"
)

func (process *process) handleBackup(machine *reflector.Reflector, disk *store.Store, dataDirectory string) {
	var mutex sync.Mutex
	process.admin.HandleBackup(func(output io.Writer) error {
		if !mutex.TryLock() {
			return errors.New("another backup is in progress")
		}
		defer mutex.Unlock()
		isServing, err := callOnLoop(process, func(now fabric.Instant) (bool, error) { return machine.GetStatus(now).IsServing, nil })
		if err != nil {
			return err
		}
		if !isServing {
			return errors.New("the reflector is catching up, so its store may be incomplete")
		}
		return backup.Write(output, disk, dataDirectory)
	})
}
