package admin

import (
	"context"

	"bilvane.example/evpn/internal/fabric"
)

// VM is a virtual machine in a rack.
type VM struct {
	Rack fabric.RackID `json:"rack"`
	VNI  fabric.VNI    `json:"vni"`
	// MAC defaults to the address of the TAP device.
	MAC fabric.MAC  `json:"mac,omitempty"`
	IP  fabric.IPv4 `json:"ip,omitempty"`
	// TAP is an existing TAP device, in the network namespace whose file is Namespace.
	TAP       string `json:"tap,omitempty"`
	Namespace string `json:"netns,omitempty"`
	IsManaged bool   `json:"managed,omitempty"`
	// Sequence orders the locations of a managed VM. It is a string, because many JSON parsers round
	// integers above 2^53. Zero takes the wall clock.
	Sequence fabric.Sequence `json:"sequence,string,omitempty"`
	// IsMigration distinguishes a live migration from a boot.
	IsMigration bool `json:"migration,omitempty"`
}

// DetachRequest ends the hosting of a VM.
type DetachRequest struct {
	Rack fabric.RackID `json:"rack"`
	VNI  fabric.VNI    `json:"vni"`
	MAC  fabric.MAC    `json:"mac"`
	// IsMigration keeps the address from being withdrawn, and makes the response the AttachVM request
	// for the destination, but for its rack.
	IsMigration bool `json:"migration,omitempty"`
}

// The operations of a rack process outside a lab.
const (
	AttachVM Operation[VM, VM]            = "/v1/vm/attach"
	DetachVM Operation[DetachRequest, VM] = "/v1/vm/detach"
)

// AttachVM makes a rack host and announce vm, and returns it with its MAC address.
func (client *Client) AttachVM(ctx context.Context, vm VM) (VM, error) {
	return AttachVM.Call(ctx, client, vm)
}

// DetachVM removes a VM from a rack, and returns it.
func (client *Client) DetachVM(ctx context.Context, request DetachRequest) (VM, error) {
	return DetachVM.Call(ctx, client, request)
}
