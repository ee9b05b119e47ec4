package daemon

import (
	"context"
	"fmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/replication/table"
	"bilvane.example/evpn/internal/sys/driver"
)

func (process *process) handleSwitchOperations(machine *edge.Switch) {
	handleQuery(process, api.ListBFDSessions, func(now fabric.Instant, _ api.Empty) []api.BFDSessionInfo {
		return append(listPeerSessions(machine.GetPeers(now)), machine.GetLinkSessions()...)
	})
	handleQuery(process, api.ListDuplicates, func(fabric.Instant, api.Empty) []api.Duplicate { return machine.GetDuplicates() })
	handleQuery(process, api.ListDepartures, func(now fabric.Instant, _ api.Empty) []api.Departure { return machine.ListDepartures(now) })
	handleCommand(process, api.FreezeAddress, func(now fabric.Instant, request api.FreezeRequest) error {
		if request.VNI > fabric.MaxVNI || !packet.IsValidKey(request.Key) {
			return fmt.Errorf("vni %d and mac %v are not the address of a VM", request.VNI, request.MAC)
		}
		process.environment.Logger.Info("freeze request", "vni", request.VNI, "mac", request.MAC, "kept_rack", request.KeptRack)
		return machine.FreezeAddress(now, request.Key, request.Racks, request.KeptRack)
	})
	admin.Handle(process.admin, api.TracePacket, func(_ context.Context, request api.TraceRequest) (api.TraceStep, error) {
		return callOnLoop(process, func(now fabric.Instant) (api.TraceStep, error) { return machine.Trace(now, request.Datagram) })
	})
	admin.Handle(process.admin, api.ProbeSize, func(_ context.Context, request api.SizeProbeRequest) (api.SizeProbeResult, error) {
		return process.probeSize(&machine.SizeProber, request)
	})
	admin.Handle(process.admin, api.ReadCapture, func(_ context.Context, request api.CaptureRequest) (api.Capture, error) {
		return callOnLoop(process, func(fabric.Instant) (api.Capture, error) {
			if request.ShouldEnd {
				machine.EndCapture(request.ReaderID, request.Rack)
				return api.Capture{}, nil
			}
			return machine.ReadCapture(driver.Now, request.ReaderID, request.Rack, request.VNI)
		})
	})
	admin.Handle(process.admin, api.ListElections, func(ctx context.Context, filter api.ElectionFilter) (elections []api.Election, err error) {
		err = process.scanTables(ctx, machine, filter.VNI, func(segment *table.Segment) bool {
			if segment.ContainsFunc(func(record *fabric.Address) bool { return record.Location() == filter.Rack }) {
				elections = append(elections, machine.ExplainElection(filter.Rack, segment.VNI()))
			}
			return true
		})
		return elections, err
	})
}
