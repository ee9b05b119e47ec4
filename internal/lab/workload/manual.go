package workload

import (
	"errors"
	"fmt"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/rack"
)

// The flow of a ping is pingFlow and the source rack. That of its reply adds pingReplyFlow.
const (
	pingFlow      = 1 << 31
	pingReplyFlow = 1 << 30
	// maxPings is the number of recent pings whose results are kept.
	maxPings      = 256
	firstPingPort = 49152
	pingPortCount = 1 << 14
)

// ErrNotLocal means that the VM is not in a rack of this process.
var ErrNotLocal = errors.New("the VM is not in a rack of this process")

// PingID identifies a ping among those of one process. It is never zero.
type PingID uint32

// PingResult is the state of one ping.
type PingResult struct {
	ID         PingID        `json:"id"`
	IsAnswered bool          `json:"is_answered"`
	RoundTrip  time.Duration `json:"round_trip_ns"`
	SourceRack fabric.RackID `json:"source_rack"`
	// The remaining fields are set with IsAnswered. The paths are empty inside one rack.
	DestinationRack fabric.RackID     `json:"destination_rack"`
	Path            []fabric.RouterID `json:"path"`
	ReturnPath      []fabric.RouterID `json:"return_path"`

	sentAt fabric.Instant
}

type pingTable struct {
	lastID  PingID
	results [maxPings]PingResult
}

// find returns the result of id, or nil if it is unknown or was overwritten.
func (table *pingTable) find(id PingID) *PingResult {
	if result := &table.results[id%maxPings]; id != 0 && result.ID == id {
		return result
	}
	return nil
}

// LocateVM returns the local rack that hosts the VM id, or NoRack.
func (workload *Workload) LocateVM(now fabric.Instant, id topology.VMID) fabric.RackID {
	workload.runEvents(now)
	return workload.locations[id]
}

// MoveVM performs this process's part of a migration that is not in the plan: the VM id leaves its
// local rack, if any, and arrives in destination if that is local. The caller addresses the process
// that hosts the VM first, then that of destination. A managed VM is numbered by the wall clock.
func (workload *Workload) MoveVM(now fabric.Instant, id topology.VMID, destination fabric.RackID) error {
	if err := workload.validateVM(id); err != nil {
		return err
	}
	if rackCount := len(workload.plan.Topology.Racks); destination == fabric.NoRack || int(destination) > rackCount {
		return fmt.Errorf("rack ID %d does not exist: expected 1 to %d", destination, rackCount)
	}
	if workload.LocateVM(now, id) == destination {
		return nil
	}
	// From only marks the event as a migration.
	return workload.relocateVM(now, plan.Event{VM: id, From: destination, To: destination}, 0)
}

func (workload *Workload) validateVM(id topology.VMID) error {
	if count := workload.plan.CountVMs(); int(id) >= count {
		return fmt.Errorf("VM %d does not exist: expected 0 to %d", id, count-1)
	}
	return nil
}

// StartPing sends a UDP echo request from the local VM source to destination, in the tenant segment
// or the network of source. It returns ErrNotLocal if another process hosts source.
func (workload *Workload) StartPing(now fabric.Instant, source, destination topology.VMID) (PingID, error) {
	if err := errors.Join(workload.validateVM(source), workload.validateVM(destination)); err != nil {
		return 0, err
	}
	sourceRack, vni := workload.LocateVM(now, source), workload.plan.GetVM(source).VNI
	if sourceRack == fabric.NoRack {
		return 0, fmt.Errorf("VM %d: %w", source, ErrNotLocal)
	}
	workload.pings.lastID++
	id := workload.pings.lastID
	result := &workload.pings.results[id%maxPings]
	*result = PingResult{ID: id, SourceRack: sourceRack, sentAt: now}
	if workload.HasVM(sourceRack, fabric.Key{VNI: vni, MAC: destination.MAC()}) {
		result.IsAnswered, result.DestinationRack = true, sourceRack
		return id, nil
	}
	udp := workload.plan.AddressUDP(source, destination, firstPingPort+uint16(id%pingPortCount), echoPort)
	return id, workload.sendTestPacket(now, udp, history.Packet{
		ID: history.PacketID{Flow: pingFlow | uint32(sourceRack), Index: uint32(id)}, SourceRack: sourceRack, VNI: vni,
	})
}

// GetPingResult returns the state of a ping. It reports false unless id is one of the last 256.
func (workload *Workload) GetPingResult(id PingID) (PingResult, bool) {
	if result := workload.pings.find(id); result != nil {
		return *result, true
	}
	return PingResult{}, false
}

// receivePing answers a request, or records a reply. A reply's payload starts with the request's,
// which holds the outbound path.
func (workload *Workload) receivePing(now fabric.Instant, delivery rack.Delivery, content history.Packet) {
	udp, isUDP := packet.DecodeUDP(delivery.Frame)
	if !isUDP || len(udp.Payload) < history.PayloadSize {
		return
	}
	request := udp.Payload[:history.PayloadSize]
	if content.ID.Flow&pingReplyFlow == 0 {
		reply := packet.UDP{
			SourceMAC: udp.DestinationMAC, SourceIP: udp.DestinationIP, SourcePort: udp.DestinationPort,
			DestinationMAC: udp.SourceMAC, DestinationIP: udp.SourceIP, DestinationPort: udp.SourcePort,
			Payload: request,
		}
		content.ID.Flow, content.SourceRack = content.ID.Flow|pingReplyFlow, delivery.Rack
		if err := workload.sendTestPacket(now, reply, content); err != nil {
			workload.environment.Logger.Warn("cannot answer a ping", "rack", delivery.Rack, "error", err)
		}
		return
	}
	result := workload.pings.find(PingID(content.ID.Index))
	if result != nil && !result.IsAnswered && fabric.RackID(content.ID.Flow)&fabric.MaxRackID == result.SourceRack {
		result.IsAnswered, result.RoundTrip, result.DestinationRack = true, now.Sub(result.sentAt), content.SourceRack
		result.Path, result.ReturnPath = history.ParsePath(request), history.ParsePath(delivery.Frame)
	}
}
