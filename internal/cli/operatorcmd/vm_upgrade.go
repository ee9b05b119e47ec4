package operatorcmd

import (
	"context"
	"errors"
	"fmt"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
)

// During an upgrade, either rack process of a migration may still run the previous release.

func isOutdated(ctx context.Context, client *admin.Client) (bool, error) {
	status, err := client.GetStatus(ctx)
	return err == nil && status.FeatureLevel < admin.FeatureLevel, err
}

// needsClosedDevice reports whether the VM has an interface, which an outdated destination cannot take over open.
func (destination *vmDestination) needsClosedDevice(ctx context.Context, source *admin.Client, name admin.VMName) (bool, error) {
	if isDestinationOutdated, err := isOutdated(ctx, destination.client); !isDestinationOutdated {
		return false, err
	}
	vm, err := findVM(ctx, source, name)
	return vm != nil && vm.Interface != "", err
}

// getPreparedSequence returns the number of the stay that follows the one with sequence in the rack of source.
func getPreparedSequence(ctx context.Context, source *admin.Client, sequence fabric.Sequence) (fabric.Sequence, error) {
	if sequence == 0 {
		return 0, nil
	}
	isSourceOutdated, err := isOutdated(ctx, source)
	if isSourceOutdated {
		// Its deletion would take the next number.
		sequence++
	}
	return sequence + 1, err
}

// migrateFromOutdatedRack is migrateVM for a source without admin.BeginMigration, which keeps nothing of a VM that has left.
func (destination *vmDestination) migrateFromOutdatedRack(ctx context.Context, source *admin.Client, name admin.VMName, previous *admin.VMStatus) (admin.VM, error) {
	if current, err := findVM(ctx, source, name); err != nil {
		return admin.VM{}, err
	} else if current != nil && !current.State.IsActive() {
		return admin.VM{}, fmt.Errorf("the VM is %s in rack %d, expected one that runs there", current.State, name.Rack)
	}
	offer, err := callUninterrupted(ctx, admin.DetachVM, source, admin.DetachRequest{VMName: name, IsMigration: true})
	if err != nil {
		return offer, err
	}
	offer.Rack = destination.rack
	vm, err := callUninterrupted(ctx, admin.AttachVM, destination.client, offer)
	switch {
	case err == nil:
		return vm, destination.activateRepeatedVM(ctx, &vm, previous)
	case !canReturnToSource(&offer, err):
		return vm, fmt.Errorf("the VM has left rack %d, and rack %d did not confirm it, so attach it there: %w", name.Rack, destination.rack, err)
	}
	// The destination may have announced the number of offer.
	if offer.Rack = name.Rack; offer.Sequence != 0 {
		offer.Sequence = min(offer.Sequence+1, fabric.MaxSequence)
	}
	if _, returnErr := callUninterrupted(ctx, admin.AttachVM, source, offer); returnErr != nil {
		return vm, fmt.Errorf("rack %d did not confirm the VM, and it did not return to rack %d, so attach it again: %w", destination.rack, name.Rack, errors.Join(err, returnErr))
	}
	return vm, fmt.Errorf("the VM stays in rack %d: %w", name.Rack, err)
}
