package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/driver"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/conditions"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/store"
)

// RunReflector runs a route reflector until ctx is canceled.
func RunReflector(ctx context.Context, settings config.Reflector, logger *slog.Logger) (err error) {
	md5Keys, err := readMD5Keys(settings.MD5Keys)
	if err != nil {
		return err
	}
	process, err := openProcess(settings.Process, admin.RoleReflector, settings.Router, logger, md5Keys...)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, process.close()) }()
	if err := process.enableTLS(settings.Router, node.CertifiedReflector); err != nil {
		return err
	}

	var machine *reflector.Reflector
	options := store.Options{Logger: process.environment.Logger, OnCommit: func(result error) {
		// Do fails only during shutdown, when nothing is acknowledged any more.
		_ = process.driver.Do(func(now fabric.Instant) { machine.HandleCommit(now, result) })
	}}
	disk, contents, err := process.openStore(settings.DataDir, options)
	if err != nil {
		return err
	}
	defer func() {
		// The driver stops first, so that OnCommit cannot wait for it.
		process.driver.Release()
		err = errors.Join(err, disk.Close())
	}()
	machine = reflector.New(settings, process.getEnvironment(), disk)
	machine.Restore(driver.Now(), contents.Tables)
	machine.RestoreBindings(contents.Bindings)
	machine.RestoreMetadata(contents.Metadata)

	process.handleStatus(func(now fabric.Instant) (admin.Status, any) {
		detail := machine.GetStatus(now)
		return admin.Status{IsServing: detail.IsServing, IsSettled: detail.IsSettled, Reasons: detail.Reasons, AddressCount: detail.AddressCount}, detail
	})
	process.handleInspection(machine)
	handleReload(process, settings, config.LoadReflector, machine.Reconfigure)
	handleCommand(process, admin.SetDrain, func(_ fabric.Instant, request admin.DrainRequest) error {
		if request.Rack != fabric.NoRack {
			return fmt.Errorf("rack is %d, but a reflector has no links", request.Rack)
		}
		process.environment.Logger.Info("drain request", "drained", request.IsDrained)
		machine.SetDrained(request.IsDrained)
		return nil
	})
	handleQuery(process, admin.ListChanges, func(_ fabric.Instant, key fabric.Key) []node.AddressChange { return machine.GetChanges(key) })
	handleQuery(process, admin.ListBFDSessions, func(now fabric.Instant, _ admin.Empty) []node.BFDSessionInfo {
		return listPeerSessions(machine.GetPeers(now))
	})
	if process.lab != nil {
		control.SnapshotStore.Handle(process.admin, func(_ context.Context, request control.SnapshotRequest) (admin.Empty, error) {
			return admin.Empty{}, disk.Snapshot(request.Directory)
		})
	}
	return process.runMachine(ctx, machine, conditions.Callbacks{})
}
