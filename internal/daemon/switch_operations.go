package daemon

import (
	"context"
	"fmt"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/replication/table"
	"bilvane.example/evpn/internal/sys/driver"
)

func (process *process) handleSwitchOperations(machine *edge.Switch) {
	handleQuery(process, admin.ListBFDSessions, func(now fabric.Instant, _ admin.Empty) []node.BFDSessionInfo {
		return append(listPeerSessions(machine.GetPeers(now)), machine.GetLinkSessions()...)
	})
	handleQuery(process, admin.ListDuplicates, func(fabric.Instant, admin.Empty) []node.Duplicate { return machine.GetDuplicates() })
	handleQuery(process, admin.ListDepartures, func(now fabric.Instant, _ admin.Empty) []node.Departure { return machine.ListDepartures(now) })
	handleCommand(process, admin.FreezeAddress, func(now fabric.Instant, request admin.FreezeRequest) error {
		if request.VNI > fabric.MaxVNI || !packet.IsValidKey(request.Key) {
			return fmt.Errorf("vni %d and mac %v are not the address of a VM", request.VNI, request.MAC)
		}
		process.environment.Logger.Info("freeze request", "vni", request.VNI, "mac", request.MAC, "kept_rack", request.KeptRack)
		return machine.FreezeAddress(now, request.Key, request.Racks, request.KeptRack)
	})
	admin.TracePacket.Handle(process.admin, func(_ context.Context, request admin.TraceRequest) (node.TraceStep, error) {
		return callOnLoop(process, func(now fabric.Instant) (node.TraceStep, error) { return machine.Trace(now, request.Datagram) })
	})
	admin.ReadCapture.Handle(process.admin, func(_ context.Context, request admin.CaptureRequest) (node.Capture, error) {
		return callOnLoop(process, func(fabric.Instant) (node.Capture, error) {
			if request.ShouldEnd {
				machine.EndCapture(request.ReaderID, request.Rack)
				return node.Capture{}, nil
			}
			return machine.ReadCapture(driver.Now, request.ReaderID, request.Rack, request.VNI)
		})
	})
	admin.ListElections.Handle(process.admin, func(ctx context.Context, filter admin.ElectionFilter) (elections []node.Election, err error) {
		err = process.scanTables(ctx, machine, filter.VNI, func(segment *table.Segment) bool {
			if segment.ContainsFunc(func(record *fabric.Address) bool { return record.Location() == filter.Rack }) {
				elections = append(elections, machine.ExplainElection(filter.Rack, segment.VNI()))
			}
			return true
		})
		return elections, err
	})
}
