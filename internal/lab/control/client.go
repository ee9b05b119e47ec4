package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// AllFaults selects every active fault. Fault IDs count from 1.
const AllFaults = 0

// ActiveFault is a fault that was injected by hand.
type ActiveFault struct {
	ID          int    `json:"id"`
	Description string `json:"description"`
}

// Move is one migration. Racks count from 0, as in a scenario.
type Move struct {
	VM   topology.VMID `json:"vm"`
	VNI  fabric.VNI    `json:"vni"`
	From int           `json:"from_rack"`
	To   int           `json:"to_rack"`
}

// Restart replaces the process of a node.
type Restart struct {
	Node string `json:"node"`
	// Binary, unless it is empty, is the absolute path of the program that the node runs from now on.
	Binary string `json:"binary,omitempty"`
}

// PingRequest is one echo request.
type PingRequest struct {
	Source topology.VMID `json:"source"`
	// Destination defaults to a VM of the source's tenant segment in another rack.
	Destination *topology.VMID `json:"destination,omitempty"`
	Timeout     time.Duration  `json:"timeout_ns"`
}

// PingResult is the outcome of a PingRequest. Racks count from 0, and paths name switches.
type PingResult struct {
	Source          topology.VMID `json:"source"`
	SourceVNI       fabric.VNI    `json:"source_vni"`
	SourceRack      int           `json:"source_rack"`
	Destination     topology.VMID `json:"destination"`
	DestinationVNI  fabric.VNI    `json:"destination_vni"`
	DestinationRack int           `json:"destination_rack"`
	IsAnswered      bool          `json:"answered"`
	RoundTripMillis float64       `json:"round_trip_ms"`
	Path            []string      `json:"path"`
	ReturnPath      []string      `json:"return_path"`
}

// Request is one command to the supervisor, as one JSON value per connection. One field is set.
type Request struct {
	Stop       bool            `json:"stop,omitempty"`
	Inject     *scenario.Fault `json:"inject,omitempty"`
	Undo       *int            `json:"undo,omitempty"`
	ListFaults bool            `json:"list_faults,omitempty"`
	Move       *Move           `json:"move,omitempty"`
	Restart    *Restart        `json:"restart,omitempty"`
	Ping       *PingRequest    `json:"ping,omitempty"`
}

// Response answers a Request.
type Response struct {
	Error  string        `json:"error,omitempty"`
	Faults []ActiveFault `json:"faults,omitempty"`
	Move   Move          `json:"move"`
	Ping   PingResult    `json:"ping"`
}

// GetControlPath returns the supervisor's socket.
func (directory *Directory) GetControlPath() string {
	return filepath.Join(directory.Path, "supervisor")
}

func (directory *Directory) sendRequest(ctx context.Context, command Request) (Response, error) {
	var reply Response
	connection, err := new(net.Dialer).DialContext(ctx, "unix", directory.GetControlPath())
	if err != nil {
		return reply, fmt.Errorf("connect to the lab's supervisor: %w", err)
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if err := json.NewEncoder(connection).Encode(command); err != nil {
		return reply, fmt.Errorf("write to the lab's supervisor: %w", err)
	}
	if err := json.NewDecoder(connection).Decode(&reply); err != nil {
		return reply, fmt.Errorf("read from the lab's supervisor: %w", err)
	}
	if reply.Error != "" {
		return reply, errors.New(reply.Error)
	}
	return reply, nil
}

// Stop returns once every process of the lab has ended.
func (directory *Directory) Stop(ctx context.Context) error {
	if _, err := directory.sendRequest(ctx, Request{Stop: true}); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// InjectFault applies fault now. The supervisor undoes it after fault.For, if that is not zero.
func (directory *Directory) InjectFault(ctx context.Context, fault scenario.Fault) ([]ActiveFault, error) {
	reply, err := directory.sendRequest(ctx, Request{Inject: &fault})
	return reply.Faults, err
}

// UndoFaults undoes the fault id, or every fault if id is AllFaults, and returns those undone.
func (directory *Directory) UndoFaults(ctx context.Context, id int) ([]ActiveFault, error) {
	reply, err := directory.sendRequest(ctx, Request{Undo: &id})
	return reply.Faults, err
}

// ListFaults returns the active faults.
func (directory *Directory) ListFaults(ctx context.Context) ([]ActiveFault, error) {
	reply, err := directory.sendRequest(ctx, Request{ListFaults: true})
	return reply.Faults, err
}

// MoveVM migrates vm to rack, which counts from 0.
func (directory *Directory) MoveVM(ctx context.Context, vm topology.VMID, rack int) (Move, error) {
	reply, err := directory.sendRequest(ctx, Request{Move: &Move{VM: vm, To: rack}})
	return reply.Move, err
}

// PingVM sends one echo request between two VMs.
func (directory *Directory) PingVM(ctx context.Context, ping PingRequest) (PingResult, error) {
	reply, err := directory.sendRequest(ctx, Request{Ping: &ping})
	return reply.Ping, err
}

// RestartNode kills a switch or reflector and starts it again with its disk.
func (directory *Directory) RestartNode(ctx context.Context, restart Restart) error {
	_, err := directory.sendRequest(ctx, Request{Restart: &restart})
	return err
}
