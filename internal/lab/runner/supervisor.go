package runner

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/scenario"
)

const (
	maxRequestBytes = 1 << 20
	requestTimeout  = 10 * time.Second
)

var errAlreadyRunning = errors.New("a lab is already running; stop it with 'evpn lab down', or set " + control.CurrentLabVariable + " to another path")

// supervise starts the fabric of source without its load and faults, calls onReady once it has
// converged, and serves the manual commands until ctx is canceled, Stop is called or a node exits.
func supervise(ctx context.Context, source *scenario.Scenario, options Options, onReady func()) (err error) {
	linkPath, err := control.GetCurrentLinkPath()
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
	listener, err := net.Listen("unix", instance.GetControlPath())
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
	server := newController(instance)
	server.mutex.Lock()
	go server.acceptConnections(ctx, listener)
	if err := instance.converge(ctx); err != nil {
		return explainFailure(ctx, err)
	}
	if err := instance.snapshotStores(ctx, listIDs(instance.Topology.Reflectors)); err != nil {
		return explainFailure(ctx, err)
	}
	server.mutex.Unlock()
	onReady()
	<-ctx.Done()
	// No command may start a process while the lab closes.
	server.mutex.Lock()
	if cause := context.Cause(ctx); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return nil
}

func (server *controller) acceptConnections(ctx context.Context, listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go server.serveConnection(ctx, connection)
	}
}

func (server *controller) serveConnection(ctx context.Context, connection net.Conn) {
	defer connection.Close()
	var command control.Request
	var reply control.Response
	err := connection.SetReadDeadline(time.Now().Add(requestTimeout))
	if err == nil {
		err = json.NewDecoder(io.LimitReader(connection, maxRequestBytes)).Decode(&command)
	}
	switch {
	case err != nil:
	case command.Stop:
		server.lab.fail(context.Canceled)
		// The connection ends with this process, which tells the client that everything has stopped.
		select {}
	case server.isChecked && (command.Move != nil || command.Ping != nil || command.Inject != nil && command.Inject.Action == scenario.ActionEvacuate):
		err = errors.New("during 'evpn lab run', only the scenario moves VMs and sends packets")
	case command.Restart != nil:
		err = server.restartNode(ctx, *command.Restart)
	case command.Inject != nil:
		reply.Faults, err = server.injectFault(ctx, *command.Inject)
	case command.Undo != nil:
		reply.Faults, err = server.undoFaults(ctx, *command.Undo)
	case command.ListFaults:
		reply.Faults = server.listFaults()
	case command.Move != nil:
		reply.Move, err = server.moveVM(ctx, command.Move.VM, command.Move.To)
	case command.Ping != nil:
		reply.Ping, err = server.pingVM(ctx, *command.Ping)
	default:
		err = errors.New("empty request")
	}
	if err != nil {
		reply.Error = err.Error()
	}
	// A client that has gone needs no reply.
	_ = json.NewEncoder(connection).Encode(reply)
}
