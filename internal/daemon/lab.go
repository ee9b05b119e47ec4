package daemon

import (
	"errors"
	"path/filepath"
	"syscall"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/conditions"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/store"
)

// labHooks exists only in a node that a lab started.
type labHooks struct {
	subscriber *conditions.Subscriber
	emulator   *conditions.Emulator
	recorder   *history.Recorder
}

// joinLab puts the fault hooks and the history between the state machine and the driver.
func (process *process) joinLab(routerID fabric.RouterID) error {
	lab, environment := process.settings.Lab, &process.environment
	subscriber, err := conditions.Subscribe(lab.Directory, process.settings.Listen)
	if err != nil {
		return err
	}
	role := map[admin.Role]history.Role{
		admin.RoleSwitch: history.RoleSwitch, admin.RoleReflector: history.RoleReflector, admin.RoleRack: history.RoleRack,
	}[process.role]
	if role == history.RoleRack {
		// A rack process has no router ID, and its history needs only a unique number.
		routerID = fabric.RouterID(process.settings.Listen.Port)
	}
	recorder, err := history.CreateRecorder(filepath.Join(lab.Directory, "history"), lab.Name, role, routerID, process.startedAt)
	if err != nil {
		return errors.Join(err, subscriber.Close())
	}
	emulator := conditions.NewEmulator(conditions.Options{
		Directory: subscriber.GetDirectory(), Source: subscriber, Self: process.settings.Listen,
		Network: process.driver, Seed: environment.Seed, Logger: environment.Logger,
	})
	process.lab = &labHooks{subscriber: subscriber, emulator: emulator, recorder: recorder}
	environment.Network, environment.Observer = emulator, recorder
	process.admin.EnableProfiling()
	return nil
}

// openStore is store.Open, under the disk faults of a lab if there is one.
func (process *process) openStore(directory string, options store.Options) (disk *store.Store, contents store.Contents, err error) {
	if process.lab == nil {
		return store.Open(directory, options)
	}
	options.BeforeSync = process.lab.applyStorageFault
	process.lab.emulator.RunWithoutInput(func() { disk, contents, err = store.Open(directory, options) })
	return disk, contents, err
}

// applyStorageFault emulates a slow or full disk.
func (lab *labHooks) applyStorageFault() error {
	fault := lab.emulator.GetStorageFault()
	time.Sleep(fault.Delay)
	if fault.IsFull {
		return syscall.ENOSPC
	}
	return nil
}
