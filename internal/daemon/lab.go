package daemon

import (
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/rack"
)

// Runner runs nodes. The zero value refuses a node with the lab setting.
type Runner struct {
	// JoinLab is called for a node with the lab setting. It may replace the Network and the Observer of environment.
	JoinLab func(self Node, environment *node.Environment) (Lab, error)
}

// Node describes a starting node to its lab.
type Node struct {
	Settings config.Process
	Role     api.Role
	// RouterID is zero for a rack process.
	RouterID  fabric.RouterID
	StartedAt fabric.Instant
	Admin     *admin.Server
	process   *process
}

// Lab is what a lab puts around a node: its faults, its history and its load.
type Lab interface {
	// GetClockOffset is added to the wall clock.
	GetClockOffset() time.Duration
	// BeforeSync runs before each fsync of the store, on any goroutine, and may delay or fail it.
	BeforeSync() error
	// WrapMachine returns what the driver runs instead of machine.
	WrapMachine(machine node.Machine, inputs LocalInputs) node.Machine
	ServeTables(tables node.TableReader)
	ServeSnapshots(writeSnapshot func(directory string) error)
	// NewRackMachine returns a machine that runs host, with the lab's VMs and traffic.
	NewRackMachine(settings config.RackHost, environment node.Environment) (machine node.Machine, host *rack.Host, inputs LocalInputs, err error)
	Close() error
}

// LocalInputs are the events that a node gets from its hardware or its operator. Either function may be nil.
type LocalInputs struct {
	SetCarrier func(now fabric.Instant, rack fabric.RackID, edge fabric.RouterID, isUp bool)
	SetDrained func(now fabric.Instant, isDrained bool)
}

// CallOnLoop runs function on the event loop of self, which owns the state machine.
func CallOnLoop[Result any](self Node, function func(now fabric.Instant) (Result, error)) (Result, error) {
	return callOnLoop(self.process, function)
}

// HandleCommand serves an operation without a response from the event loop of self.
func HandleCommand[Request any](self Node, operation api.Operation[Request, api.Empty], command func(fabric.Instant, Request) error) {
	handleCommand(self.process, operation, command)
}
