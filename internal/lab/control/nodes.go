package control

import (
	"context"
	"fmt"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/lab/workload"
)

// LoadRequest starts the lab's load.
type LoadRequest struct {
	// At is the instant that the plan's times count from. It may be in the future.
	At fabric.Instant `json:"at"`
	// WallClock is the wall-clock time of At. It must be equal for every rack process.
	WallClock fabric.Timestamp `json:"wall_clock"`
	// ClockError bounds the error of At on any host of a lab that spans several.
	ClockError time.Duration `json:"clock_error_ns,omitempty"`
}

// Placement is a VM and a rack.
type Placement struct {
	VM   topology.VMID `json:"vm"`
	Rack fabric.RackID `json:"rack"`
}

// EchoRequest sends one echo request between two VMs.
type EchoRequest struct {
	Source      topology.VMID `json:"source"`
	Destination topology.VMID `json:"destination"`
	Timeout     time.Duration `json:"timeout_ns"`
}

// SnapshotRequest copies a running reflector's store.
type SnapshotRequest struct {
	// Directory must not exist. It becomes a valid data_dir.
	Directory string `json:"directory"`
}

// The operations that exist only in nodes that a lab started.
const (
	WriteCheckpoint api.Operation[api.Empty, api.Empty]             = "/v1/lab/checkpoint"
	StartAnnouncing api.Operation[api.Empty, api.Empty]             = "/v1/lab/start-announcing"
	StartLoad       api.Operation[LoadRequest, api.Empty]           = "/v1/lab/start-load"
	SnapshotStore   api.Operation[SnapshotRequest, api.Empty]       = "/v1/lab/snapshot"
	MoveVM          api.Operation[Placement, api.Empty]             = "/v1/lab/move"
	Ping            api.Operation[EchoRequest, workload.PingResult] = "/v1/lab/ping"
)

// NodeClient calls a node that a lab started.
type NodeClient struct{ *client.Client }

// WriteCheckpoint makes a lab node write a checkpoint of its tables to its history, and log every
// later change.
func (client NodeClient) WriteCheckpoint(ctx context.Context) error {
	_, err := WriteCheckpoint.Call(ctx, client.Client, api.Empty{})
	return err
}

// StartAnnouncing makes a lab's rack process announce its initial VMs.
func (client NodeClient) StartAnnouncing(ctx context.Context) error {
	_, err := StartAnnouncing.Call(ctx, client.Client, api.Empty{})
	return err
}

// StartLoad makes a lab's rack process run the plan, with its times counted from at.
// Every rack process must get the same wallClock, the wall-clock time of at.
func (client NodeClient) StartLoad(ctx context.Context, request LoadRequest) error {
	_, err := StartLoad.Call(ctx, client.Client, request)
	return err
}

// MoveVM makes a lab's rack process do its part of a migration. Call it on the process that hosts
// vm, and then on the one that hosts destination.
func (client NodeClient) MoveVM(ctx context.Context, vm topology.VMID, destination fabric.RackID) error {
	_, err := MoveVM.Call(ctx, client.Client, Placement{VM: vm, Rack: destination})
	return err
}

// Ping makes the rack process that hosts source send one echo request, and waits up to timeout for
// the reply. A timeout is not an error: IsAnswered is then false.
func (client NodeClient) Ping(ctx context.Context, source, destination topology.VMID, timeout time.Duration) (workload.PingResult, error) {
	return Ping.Call(ctx, client.Client, EchoRequest{Source: source, Destination: destination, Timeout: timeout})
}

// GetCPUProfile profiles a lab node for duration, in whole seconds, and returns the pprof file.
func (client NodeClient) GetCPUProfile(ctx context.Context, duration time.Duration) ([]byte, error) {
	return client.Post(ctx, fmt.Sprintf("/debug/pprof/profile?seconds=%d", max(duration/time.Second, 1)), api.Empty{})
}

// SnapshotStore makes a lab's reflector copy its store to directory, which must not exist.
func (client NodeClient) SnapshotStore(ctx context.Context, directory string) error {
	_, err := SnapshotStore.Call(ctx, client.Client, SnapshotRequest{Directory: directory})
	return err
}
