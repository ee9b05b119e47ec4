package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

const (
	controlSocketName = "lab.sock"
	maxRequestBytes   = 1 << 20
	requestTimeout    = 10 * time.Second
)

// request is one command to the supervisor, as one JSON value per connection. One field is set.
type request struct {
	Stop       bool            `json:"stop,omitempty"`
	Inject     *scenario.Fault `json:"inject,omitempty"`
	Undo       *int            `json:"undo,omitempty"`
	ListFaults bool            `json:"list_faults,omitempty"`
	Move       *Move           `json:"move,omitempty"`
	Ping       *PingRequest    `json:"ping,omitempty"`
}

type response struct {
	Error  string        `json:"error,omitempty"`
	Faults []ActiveFault `json:"faults,omitempty"`
	Move   Move          `json:"move"`
	Ping   PingResult    `json:"ping"`
}

// supervise starts the fabric of source without its load and faults, calls onReady once it has
// converged, and serves the manual commands until ctx is canceled, Stop is called or a node exits.
func supervise(ctx context.Context, source *scenario.Scenario, options Options, onReady func()) (err error) {
	linkPath, err := getCurrentLinkPath()
	if err != nil {
		return err
	}
	lock, err := os.OpenFile(linkPath+".lock", os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer lock.Close()
	if syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return errAlreadyRunning
	}
	instance, ctx, err := newLab(ctx, source, options, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, instance.close()) }()
	listener, err := net.Listen("unix", filepath.Join(instance.Path, controlSocketName))
	if err != nil {
		return err
	}
	defer listener.Close()
	if _, err := os.Readlink(linkPath); err == nil {
		if err := os.Remove(linkPath); err != nil {
			return err
		}
	}
	if err := os.Symlink(instance.Path, linkPath); err != nil {
		return err
	}
	defer os.Remove(linkPath)

	// Commands other than Stop wait for the mutex until the fabric has converged.
	control := newController(instance)
	control.mutex.Lock()
	go control.acceptConnections(ctx, listener)
	if err := instance.converge(ctx); err != nil {
		return explainFailure(ctx, err)
	}
	if err := instance.snapshotStores(ctx, listIDs(instance.Topology.Reflectors)); err != nil {
		return explainFailure(ctx, err)
	}
	control.mutex.Unlock()
	onReady()
	<-ctx.Done()
	// No command may start a process while the lab closes.
	control.mutex.Lock()
	if cause := context.Cause(ctx); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return nil
}

func (control *controller) acceptConnections(ctx context.Context, listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go control.serveConnection(ctx, connection)
	}
}

func (control *controller) serveConnection(ctx context.Context, connection net.Conn) {
	defer connection.Close()
	var command request
	var reply response
	err := connection.SetReadDeadline(time.Now().Add(requestTimeout))
	if err == nil {
		err = json.NewDecoder(io.LimitReader(connection, maxRequestBytes)).Decode(&command)
	}
	switch {
	case err != nil:
	case command.Stop:
		control.lab.fail(context.Canceled)
		// The connection ends with this process, which tells the client that everything has stopped.
		select {}
	case command.Inject != nil:
		reply.Faults, err = control.injectFault(ctx, *command.Inject)
	case command.Undo != nil:
		reply.Faults, err = control.undoFaults(ctx, *command.Undo)
	case command.ListFaults:
		reply.Faults = control.listFaults()
	case command.Move != nil:
		reply.Move, err = control.moveVM(ctx, command.Move.VM, command.Move.To)
	case command.Ping != nil:
		reply.Ping, err = control.pingVM(ctx, *command.Ping)
	default:
		err = errors.New("empty request")
	}
	if err != nil {
		reply.Error = err.Error()
	}
	// A client that has gone needs no reply.
	_ = json.NewEncoder(connection).Encode(reply)
}

func (directory *Directory) sendRequest(ctx context.Context, command request) (response, error) {
	var reply response
	connection, err := new(net.Dialer).DialContext(ctx, "unix", filepath.Join(directory.Path, controlSocketName))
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
	if _, err := directory.sendRequest(ctx, request{Stop: true}); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// InjectFault applies fault now. The supervisor undoes it after fault.For, if that is not zero.
func (directory *Directory) InjectFault(ctx context.Context, fault scenario.Fault) ([]ActiveFault, error) {
	reply, err := directory.sendRequest(ctx, request{Inject: &fault})
	return reply.Faults, err
}

// UndoFaults undoes the fault id, or every fault if id is AllFaults, and returns those undone.
func (directory *Directory) UndoFaults(ctx context.Context, id int) ([]ActiveFault, error) {
	reply, err := directory.sendRequest(ctx, request{Undo: &id})
	return reply.Faults, err
}

// ListFaults returns the active faults.
func (directory *Directory) ListFaults(ctx context.Context) ([]ActiveFault, error) {
	reply, err := directory.sendRequest(ctx, request{ListFaults: true})
	return reply.Faults, err
}

// MoveVM migrates vm to rack, which counts from 0.
func (directory *Directory) MoveVM(ctx context.Context, vm topology.VMID, rack int) (Move, error) {
	reply, err := directory.sendRequest(ctx, request{Move: &Move{VM: vm, To: rack}})
	return reply.Move, err
}

// PingVM sends one echo request between two VMs.
func (directory *Directory) PingVM(ctx context.Context, ping PingRequest) (PingResult, error) {
	reply, err := directory.sendRequest(ctx, request{Ping: &ping})
	return reply.Ping, err
}
