// Package daemon runs one node as an operating system process: it connects the node's state machine
// to sockets, its store and the admin API.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/shedding"
	"bilvane.example/evpn/internal/sys/driver"
	"bilvane.example/evpn/internal/sys/mtls"
	"bilvane.example/evpn/internal/sys/pki"
	"bilvane.example/evpn/internal/sys/seal"
)

// process holds what every role needs.
type process struct {
	// dataDirectory is empty for a node without a store.
	dataDirectory string

	settings    config.Process
	role        api.Role
	router      config.Router
	name        string
	startedAt   fabric.Instant
	driver      *driver.Driver
	admin       *admin.Server
	environment node.Environment
	// lab is nil outside a lab.
	lab Lab
	// drain is nil in a rack process.
	drain *drainFile
	// md5Keys are those that the listener got at the start.
	md5Keys []driver.MD5Key
	// checkNextStart is nil in the rack process of a lab.
	checkNextStart func() error
	// beginHandover precedes the stop for a restart. It is nil unless the process has VM ports.
	beginHandover func(context.Context)
	// tls and credentials are nil without TLS. A rack process has only credentials.
	tls         *mtls.Layer
	credentials *pki.Credentials
	sealing     sealing
	shedding    shedding.Layer
}

// openProcess binds the node's sockets. router is empty for a rack process.
func (runner Runner) openProcess(settings config.Process, role api.Role, router config.Router, logger *slog.Logger, md5Keys ...driver.MD5Key) (*process, error) {
	if settings.Lab != nil && runner.JoinLab == nil {
		return nil, errors.New("the lab setting is not supported by this program")
	}
	routerID := router.RouterID
	name := routerID.String()
	if settings.Lab != nil {
		name = settings.Lab.Name
	} else if routerID == 0 {
		name = settings.Listen.String()
	}
	logger = logger.With("node", name)
	sockets, err := driver.Open(driver.Options{Listen: settings.Listen, HasListener: role == api.RoleReflector, MD5Keys: md5Keys, HasPacing: role == api.RoleSwitch})
	if err != nil {
		return nil, err
	}
	opened := &process{
		settings: settings, role: role, router: router, name: name, startedAt: driver.Now(), md5Keys: md5Keys, driver: sockets, admin: admin.NewServer(logger),
		environment: node.Environment{Observer: node.NopObserver{}, Logger: logger, Seed: rand.Uint64()},
	}
	opened.sealing.Layer = seal.New(settings.Listen, sockets, driver.Now)
	opened.environment.Network, opened.environment.Sealing = opened.sealing.Layer, opened.sealing.Layer
	if settings.Lab != nil {
		self := Node{Settings: settings, Role: role, RouterID: routerID, StartedAt: opened.startedAt, Admin: opened.admin, process: opened}
		if opened.lab, err = runner.JoinLab(self, &opened.environment); err != nil {
			sockets.Release()
			return nil, fmt.Errorf("join lab %s: %w", settings.Lab.Directory, err)
		}
		// A lab reads the datagrams to apply its faults, so it is above the sealing. Its delays apply to the handshakes too.
		opened.sealing.HandshakeNetwork = opened.environment.Network
	}
	return opened, nil
}

// getEnvironment reads the clocks, for the construction of the state machine.
func (process *process) getEnvironment() node.Environment {
	environment := process.environment
	environment.Host, environment.Arrivals = process.driver, process.driver
	environment.Now, environment.WallClock = driver.Now(), fabric.Timestamp(time.Now().UnixNano())
	if process.lab != nil {
		environment.WallClock = environment.WallClock.Add(process.lab.GetClockOffset())
	}
	return environment
}

// runMachine serves the admin API and drives machine until ctx is canceled.
func (process *process) runMachine(ctx context.Context, machine node.Machine, inputs LocalInputs) (err error) {
	process.driver.Prefetcher, _ = machine.(node.DatagramPrefetcher)
	process.driver.Batcher, _ = machine.(node.InputBatcher)
	if process.tls != nil {
		defer process.tls.Release()
		process.tls.Machine, machine = machine, process.tls
	}
	if process.lab != nil {
		machine = process.lab.WrapMachine(machine, inputs)
	}
	process.shedding = shedding.Layer{Machine: machine, GetInputDelay: process.driver.GetInputDelay, GetBufferUsage: process.driver.GetBufferUsage}
	process.sealing.Machine, machine = &process.shedding, process.sealing.Layer
	ctx, stopMachine := context.WithCancelCause(ctx)
	defer stopMachine(nil)
	process.handleRestart(stopMachine)
	if process.settings.Admin != "" {
		if err := process.admin.Start(process.settings.Admin); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, process.admin.Close()) }()
	}
	if process.settings.HasAdminListen() {
		stop, startErr := process.admin.StartNetwork(process.settings.AdminListen, process.credentials)
		if startErr != nil {
			return startErr
		}
		defer func() { err = errors.Join(err, stop()) }()
	}
	process.environment.Logger.Info("started", "role", process.role, "listen", process.settings.Listen, "admin", process.settings.Admin)
	defer process.environment.Logger.Info("stopped")
	// The requests in progress need the loop.
	loopCtx, stopLoop := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, func() {
		process.admin.FinishRequests()
		stopLoop()
	})()
	defer stopLoop()
	if err := process.driver.Run(loopCtx, machine); err != nil || !errors.Is(context.Cause(ctx), ErrRestart) {
		return err
	}
	return ErrRestart
}

func (process *process) close() error {
	process.driver.Release()
	if process.lab == nil {
		return nil
	}
	return process.lab.Close()
}
