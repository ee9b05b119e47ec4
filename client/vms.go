package client

import (
	"context"

	"bilvane.example/evpn/api"
)

// AttachVM makes a rack host and announce vm, and returns it with its MAC address. It may be repeated.
func (client *Client) AttachVM(ctx context.Context, vm api.VM) (api.VM, error) {
	return api.AttachVM.Call(ctx, client, vm)
}

// DetachVM removes a VM from a rack, and returns it.
func (client *Client) DetachVM(ctx context.Context, request api.DetachRequest) (api.VM, error) {
	return api.DetachVM.Call(ctx, client, request)
}

// ListVMs returns the VMs of the process that match filter.
func (client *Client) ListVMs(ctx context.Context, filter api.VMFilter) ([]api.VMStatus, error) {
	return api.ListVMs.Call(ctx, client, filter)
}

// ListPorts is ListVMs with the carrier and the counters of each port.
func (client *Client) ListPorts(ctx context.Context, filter api.VMFilter) ([]api.VMStatus, error) {
	return api.ListPorts.Call(ctx, client, filter)
}

// FindVM returns nil if the rack does not host the VM.
func (client *Client) FindVM(ctx context.Context, name api.VMName) (*api.VMStatus, error) {
	list, err := client.ListVMs(ctx, name.GetFilter())
	// A zero in name selects more.
	if err != nil || len(list) != 1 || list[0].GetName() != name {
		return nil, err
	}
	return &list[0], nil
}

// WaitUntilDurable returns once the address of the VM is durable in its rack. It fails if the VM is refused or has failed, or when ctx ends.
func (client *Client) WaitUntilDurable(ctx context.Context, name api.VMName) (api.VMStatus, error) {
	for {
		status, err := api.WaitForVM.Call(ctx, client, api.WaitRequest{VMName: name, TimeoutSeconds: api.MaxWaitSeconds})
		switch {
		case err != nil || status.State == api.VMDurable && status.NextDevice == nil:
			return status, err
		case status.State == api.VMRefused:
			return status, api.Errorf(api.CodeNotAdmitted, "VM %v is refused: %s", name.MAC, status.Cause)
		case status.State == api.VMFailed:
			return status, api.Errorf(api.CodeBadDevice, "the device of VM %v has failed: %s", name.MAC, status.Cause)
		}
	}
}
