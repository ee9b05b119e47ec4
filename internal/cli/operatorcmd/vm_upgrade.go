package operatorcmd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/driver"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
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

// isSettingsConflict reports whether err is the refusal of an attach because the VM has a port with other settings.
func isSettingsConflict(err error) bool {
	return admin.IsRefusal(err) && strings.Contains(err.Error(), "with other settings")
}

// attachOverPlaceholder is admin.AttachVM, and replaces a port of admin.NewPlaceholder that makes the rack refuse vm.
func attachOverPlaceholder(ctx context.Context, client *admin.Client, vm admin.VM) (admin.VM, error) {
	attached, err := client.AttachVM(ctx, vm)
	if !isSettingsConflict(err) {
		return attached, err
	}
	port, findErr := findVM(ctx, client, vm.GetName())
	switch {
	case findErr != nil || port != nil && !port.IsPlaceholder():
		return attached, err
	case port == nil:
		return client.AttachVM(ctx, vm)
	}
	// The restart may detach it first. If it remains, the attach fails.
	_, _ = client.DetachVM(ctx, admin.DetachRequest{VMName: vm.GetName(), IsMigration: true})
	if attached, err = client.AttachVM(ctx, vm); err != nil {
		// An outdated process still needs the placeholder. An upgraded one refuses it, as does one that has attached vm.
		_, _ = callUninterrupted(ctx, admin.AttachVM, client, admin.NewPlaceholder(vm.GetName()))
	}
	return attached, err
}

// attachOffer is attachOverPlaceholder, and ignores the end of ctx as callUninterrupted does.
func (destination *vmDestination) attachOffer(ctx context.Context, offer admin.VM) (admin.VM, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), vmCallTimeout)
	defer cancel()
	return attachOverPlaceholder(ctx, destination.client, offer)
}

// restartPollInterval is the pause between the calls to a rack process that restarts.
const restartPollInterval = 20 * time.Millisecond

// isFinalResult reports whether err is nil or a refusal, but not that of a process that is stopping.
func isFinalResult(err error) bool {
	return err == nil || admin.IsRefusal(err) && !strings.Contains(err.Error(), driver.ErrStopped.Error()) && !strings.Contains(err.Error(), context.Canceled.Error())
}

// callAcrossRestart is callUninterrupted for an idempotent operation, which it repeats until the process answers or
// vmCallTimeout has passed. It returns a dial error only if no request was sent.
func callAcrossRestart[Request, Response any](
	ctx context.Context, operation admin.Operation[Request, Response], client *admin.Client, request Request,
) (response Response, lastErr error) {
	for deadline := time.Now().Add(vmCallTimeout); time.Now().Before(deadline); time.Sleep(restartPollInterval) {
		var err error
		if response, err = callUninterrupted(ctx, operation, client, request); isFinalResult(err) {
			return response, err
		}
		if lastErr == nil || !isDialError(err) {
			lastErr = err
		}
	}
	return response, lastErr
}

// detachFromOutdatedRack returns the request that attaches the VM elsewhere, also if source restarts before it responds.
func detachFromOutdatedRack(ctx context.Context, source *admin.Client, name admin.VMName) (admin.VM, error) {
	current, err := findVM(ctx, source, name)
	if err != nil {
		return admin.VM{}, err
	} else if current != nil && !current.State.IsActive() {
		return admin.VM{}, fmt.Errorf("the VM is %s in rack %d, expected one that runs there", current.State, name.Rack)
	}
	offer, err := callUninterrupted(ctx, admin.DetachVM, source, admin.DetachRequest{VMName: name, IsMigration: true})
	if err == nil || current == nil || isDialError(err) {
		return offer, err
	}
	if offer, offer.IsMigration = current.VM, true; offer.Sequence != 0 {
		// An outdated process responds with this number.
		offer.Sequence = min(max(offer.Sequence+1, fabric.Sequence(time.Now().UnixNano())), fabric.MaxSequence)
	}
	switch remaining, listErr := callAcrossRestart(ctx, admin.ListVMs, source, admin.VMFilter(name)); {
	case listErr != nil:
		return offer, fmt.Errorf("the VM may have left rack %d; if so, attach it again with %s: %w", name.Rack, formatAttachRequest(&offer), errors.Join(err, listErr))
	case len(remaining) > 0:
		return offer, fmt.Errorf("the VM stays in rack %d: %w", name.Rack, err)
	case isFinalResult(err):
		// Another caller has detached it.
		return offer, err
	}
	return offer, nil
}

func formatAttachRequest(vm *admin.VM) []byte {
	text, _ := json.Marshal(vm) // Each field has an encoding.
	return text
}

// attachAcrossRestart repeats only a request that may have arrived. After a dial error, the VM returns to its source at once.
func (destination *vmDestination) attachAcrossRestart(ctx context.Context, offer admin.VM) (admin.VM, error) {
	vm, err := destination.attachOffer(ctx, offer)
	if isFinalResult(err) || isDialError(err) || errors.Is(err, context.DeadlineExceeded) {
		return vm, err
	}
	if vm, repeatErr := callAcrossRestart(ctx, admin.AttachVM, destination.client, offer); !isDialError(repeatErr) {
		if isSettingsConflict(repeatErr) {
			return destination.attachOffer(ctx, offer)
		}
		return vm, repeatErr
	}
	return vm, err
}

// isConfigured reports whether there is an inventory, and it lists the VM under the vms of its rack.
func (options *vmOptions) isConfigured() bool {
	if options.nodes == nil {
		return false
	}
	configured := options.nodes.Inventory.ListConfiguredVMs(options.nodes.ListRackProcesses(options.vm.Rack)[0].Name)
	return slices.ContainsFunc(configured, func(vm admin.VM) bool { return vm.GetName() == options.vm.GetName() })
}

// attachPlaceholder follows the departure of a configured VM from the outdated source, whose next start would host it again.
func attachPlaceholder(ctx context.Context, source *admin.Client, name admin.VMName) error {
	_, err := callAcrossRestart(ctx, admin.AttachVM, source, admin.NewPlaceholder(name))
	if admin.IsRefusal(err) {
		// A process that has been upgraded meanwhile refuses a placeholder, and needs none unless it hosts the VM.
		if remaining, listErr := callAcrossRestart(ctx, admin.ListVMs, source, admin.VMFilter(name)); listErr == nil && len(remaining) == 0 {
			return nil
		}
	}
	return err
}

// detachConfiguredVM leaves a placeholder in an outdated process, unless it detaches one. A deleted managed VM gets none
// either, because that process would discard its pending withdrawal.
func detachConfiguredVM(ctx context.Context, client *admin.Client, request admin.DetachRequest) (admin.VM, error) {
	var port *admin.VMStatus
	isProcessOutdated, err := isOutdated(ctx, client)
	if isProcessOutdated {
		port, err = findVM(ctx, client, request.VMName)
	}
	if err != nil {
		return admin.VM{}, err
	}
	vm, err := client.DetachVM(ctx, request)
	if err != nil || port == nil || port.IsPlaceholder() {
		return vm, err
	}
	if port.IsManaged && !request.IsMigration && port.State != node.VMInactive && port.State != node.VMSuperseded {
		return vm, nil
	}
	if err := attachPlaceholder(ctx, client, request.VMName); err != nil {
		return vm, fmt.Errorf("the VM is detached, but rack %d did not save that, so repeat the command if it lists the VM again: %w", request.Rack, err)
	}
	return vm, nil
}

// saveAbsence is attachPlaceholder for a VM that has migrated to destination, if it needs one.
func (destination *vmDestination) saveAbsence(ctx context.Context, source *admin.Client, name admin.VMName) error {
	if !destination.isConfiguredInSource || destination.rack == name.Rack {
		return nil
	}
	if err := attachPlaceholder(ctx, source, name); err != nil {
		return fmt.Errorf("the VM is in rack %d, but rack %d did not save its departure, so run 'evpn vm detach --migration' there if it lists the VM: %w", destination.rack, name.Rack, err)
	}
	return nil
}

// migrateFromOutdatedRack is migrateVM for a source without admin.BeginMigration, which keeps nothing of a VM that has left.
// This command then has the only copy of the VM's settings, so it outlasts a restart of either process.
func (destination *vmDestination) migrateFromOutdatedRack(ctx context.Context, source *admin.Client, name admin.VMName, previous *admin.VMStatus) (admin.VM, error) {
	offer, err := detachFromOutdatedRack(ctx, source, name)
	if err != nil {
		return offer, err
	}
	offer.Rack = destination.rack
	vm, err := destination.attachAcrossRestart(ctx, offer)
	switch {
	case err == nil:
		return vm, errors.Join(destination.activateRepeatedVM(ctx, &vm, previous), destination.saveAbsence(ctx, source, name))
	case !canReturnToSource(&offer, err):
		return vm, fmt.Errorf("the VM has left rack %d, and rack %d did not confirm it, so attach it there with %s: %w",
			name.Rack, destination.rack, formatAttachRequest(&offer), err)
	}
	// The destination may have announced the number of offer.
	if offer.Rack = name.Rack; offer.Sequence != 0 {
		offer.Sequence = min(offer.Sequence+1, fabric.MaxSequence)
	}
	if _, returnErr := callAcrossRestart(ctx, admin.AttachVM, source, offer); returnErr != nil {
		return vm, fmt.Errorf("rack %d did not confirm the VM, and it did not return to rack %d, so attach it again with %s: %w",
			destination.rack, name.Rack, formatAttachRequest(&offer), errors.Join(err, returnErr))
	}
	return vm, fmt.Errorf("the VM stays in rack %d: %w", name.Rack, err)
}
