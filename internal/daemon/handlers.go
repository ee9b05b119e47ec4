package daemon

import (
	"context"
	"encoding/json"
	"os"
	"runtime"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/release"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/replication/table"
	"bilvane.example/evpn/internal/sys/driver"
)

// callOnLoop runs function on the event loop, which owns the state machine.
func callOnLoop[Result any](process *process, function func(now fabric.Instant) (Result, error)) (result Result, err error) {
	if stopErr := process.driver.Do(func(now fabric.Instant) { result, err = function(now) }); stopErr != nil {
		return result, stopErr
	}
	return result, err
}

// handleQuery serves operation from the event loop. The response is encoded on another goroutine,
// so it must not share memory with the state machine.
func handleQuery[Request, Response any](process *process, operation api.Operation[Request, Response], query func(fabric.Instant, Request) Response) {
	admin.Handle(process.admin, operation, func(_ context.Context, request Request) (Response, error) {
		return callOnLoop(process, func(now fabric.Instant) (Response, error) { return query(now, request), nil })
	})
}

// handleCommand serves an operation without a response from the event loop.
func handleCommand[Request any](process *process, operation api.Operation[Request, api.Empty], command func(fabric.Instant, Request) error) {
	admin.Handle(process.admin, operation, func(_ context.Context, request Request) (api.Empty, error) {
		return callOnLoop(process, func(now fabric.Instant) (api.Empty, error) { return api.Empty{}, command(now, request) })
	})
}

// handleStatus serves api.GetStatus. getStatus fills in the fields that depend on the role, and
// returns the state machine's own status as detail.
func (process *process) handleStatus(getStatus func(now fabric.Instant) (status api.Status, detail any)) {
	process.admin.HandleHealth("/healthz", func() error { return process.driver.Do(func(fabric.Instant) {}) })
	process.admin.HandleHealth("/readyz", func() error {
		_, err := callOnLoop(process, func(now fabric.Instant) (api.Empty, error) {
			status, _ := getStatus(now)
			return api.Empty{}, status.CheckReadiness(false)
		})
		return err
	})
	admin.Handle(process.admin, api.GetStatus, func(context.Context, api.Empty) (status api.Status, err error) {
		var detail any
		var shedCount uint64
		if err := process.driver.Do(func(now fabric.Instant) {
			if status, detail = getStatus(now); process.tls != nil {
				status.TLS = new(process.tls.GetCounters())
			}
			status.Sealing, shedCount = new(process.sealing.GetStatus()), process.shedding.DropCount
			if process.drain != nil {
				state := process.drain.getState()
				status.TemporaryDrains, status.PermanentDrains = state.Temporary, state.Permanent
			}
		}); err != nil {
			return status, err
		}
		status.Role, status.Name, status.Version, status.PID = process.role, process.name, release.GetVersion(), os.Getpid()
		status.SessionVersion = admin.CurrentSessionVersion
		status.RouterID, status.Site = process.router.RouterID, process.router.Site
		status.UptimeSeconds = driver.Now().Sub(process.startedAt).Round(time.Millisecond).Seconds()
		if process.credentials != nil {
			status.Certificate = new(process.credentials.GetStatus())
		}
		status.Disk = readDiskSpace(process.dataDirectory)
		status.GoroutineCount = runtime.NumGoroutine()
		status.Sockets = process.driver.GetCounters()
		status.Sockets.OverloadDrops = shedCount
		status.Detail, err = json.Marshal(detail)
		return status, err
	})
}

// router is a switch or a reflector.
type router interface {
	node.TableReader
	GetPeers(now fabric.Instant) []api.PeerInfo
	GetEthernetSegments(selected ...fabric.RackID) []api.EthernetSegmentInfo
	GetAddress(key fabric.Key) (api.AddressInfo, bool)
	// GetTable returns the stored records, which a response passes through GetAddressView.
	GetTable(vni fabric.VNI) *table.Segment
	GetAddressView() fabric.AddressView
	GetNetworks() *vrf.Table
	// CheckComplete returns an error that wraps node.ErrNotReady if the table of vni, or with zero the list of tables, may lack records.
	CheckComplete(vni fabric.VNI) error
}

func (process *process) handleInspection(machine router) {
	process.handleTableQueries(machine)
	admin.Handle(process.admin, api.ListAddressPage, func(ctx context.Context, request api.PageRequest) (api.AddressPage, error) {
		return process.readAddressPage(ctx, machine, request)
	})
	process.handleNetworkQueries(machine)
	handleQuery(process, api.GetPeers, func(now fabric.Instant, _ api.Empty) []api.PeerInfo { return machine.GetPeers(now) })
	handleQuery(process, api.GetEthernetSegments, func(_ fabric.Instant, filter api.RackFilter) []api.EthernetSegmentInfo {
		return machine.GetEthernetSegments(filter.Racks...)
	})
	admin.Handle(process.admin, api.GetAddress, func(ctx context.Context, key fabric.Key) (found *api.AddressInfo, err error) {
		err = process.readCompleteTable(ctx, selectKey(machine, api.AddressFilter{VNI: key.VNI, MAC: key.MAC}), key.VNI, func() {
			if info, isKnown := machine.GetAddress(key); isKnown {
				found = &info
			}
		})
		return found, err
	})
	if process.lab != nil {
		process.lab.ServeTables(machine)
	}
}
