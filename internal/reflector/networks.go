package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/replication/durability"
	"bilvane.example/evpn/internal/replication/vrfsync"
)

// maxNetworkPause bounds the pause between two flushes of the networks' changes, each of which wakes every peer.
const maxNetworkPause = 100 * time.Millisecond

// networkService replicates the vrf.Table: every peer gets every change.
type networkService struct {
	reflector *Reflector
	table     vrf.Table
	// originated holds the changes of operators, of the gateway and of this reflector's switches, which the mesh gets at once.
	// The switches get changes, and the mesh relayed, at flushAt.
	originated, changes, relayed []*vrf.Record
	flushAt                      fabric.Instant
	// lastAckID is that of the last message that asked for a wire.NetworkAck. isAckNeeded makes the next one ask.
	lastAckID   uint64
	isAckNeeded bool
	// hasPeerWork means that some peer may have unsent buckets or an unanswered AckID.
	hasPeerWork bool
	markers     markerExchange
	removals    removalTracker
}

// networkPeer is the part of a networkService that belongs to one session.
type networkPeer struct {
	vrfsync.Peer
	// acknowledgedID is the peer's last wire.NetworkAck.
	acknowledgedID uint64
	// requests holds the peer's AckIDs that wait for the disk, in ascending order.
	requests []ackRequest
	marker   markerPeer
}

type ackRequest struct {
	id       uint64
	position durability.Position
}

// maxAckRequests bounds networkPeer.requests. An acknowledgement covers the earlier IDs.
const maxAckRequests = 16

// GetNetworks returns the table of networks, which the caller must not change.
func (r *Reflector) GetNetworks() *vrf.Table { return &r.networks.table }

// RestoreNetworks takes over the records from the disk. It precedes the first Advance.
func (r *Reflector) RestoreNetworks(records []*vrf.Record) {
	for _, record := range records {
		r.networks.table.Merge(record)
		r.networks.removals.noteRecord(record)
		r.gateway.noteNetworkRecord(nil, record)
	}
}

// handleMessage reports whether message was one of the networks.
func (service *networkService) handleMessage(now fabric.Instant, p *peer, message wire.Message) (isHandled bool) {
	switch message := message.(type) {
	case *wire.NetworkDigests:
		p.networks.ReceiveDigests(&service.table, p, message)
		service.hasPeerWork = true
	case *wire.NetworkAck:
		p.networks.acknowledgedID = message.ID
	case *wire.NetworkRecords:
		service.receiveRecords(p, message)
	case *wire.NetworkMarker:
		if p.neighbor != nil {
			service.markers.addQuery(now, p, message.ID)
		}
	case *wire.NetworkReport:
		service.markers.receiveReport(p, message)
	default:
		return false
	}
	return true
}

// receiveRecords takes any record of a switch as a copy, at the start of its session, and later only the declarations of its racks.
func (service *networkService) receiveRecords(p *peer, message *wire.NetworkRecords) {
	r := service.reflector
	for _, record := range message.Records {
		if p.neighbor != nil || p.networks.IsAnswerAwaited() || record.Kind == vrf.KindDeclaration && p.replica.Racks.Contains(fabric.RackID(record.Owner)) {
			service.applyRecord(record, p.neighbor == nil)
		} else {
			r.counters.RefusedRoutes++
		}
	}
	if p.networks.NoteRecords(message); message.AckID != 0 {
		state := &p.networks
		state.requests = state.requests[:min(len(state.requests), maxAckRequests-1)]
		state.requests = append(state.requests, ackRequest{message.AckID, r.disk.GetNetworkPosition()})
		service.hasPeerWork = true
	}
}

func (service *networkService) applyRecord(record *vrf.Record, isOriginated bool) {
	r, previous := service.reflector, service.table.Get(record.Key)
	if !service.table.Merge(record) {
		return
	}
	r.disk.RecordNetworkChange(record)
	service.removals.noteRecord(record)
	if service.changes = append(service.changes, record); isOriginated {
		service.originated = append(service.originated, record)
	} else {
		service.relayed = append(service.relayed, record)
	}
	r.gateway.noteNetworkRecord(previous, record)
}

// advance sends what is due, and returns the next deadline.
func (service *networkService) advance(now fabric.Instant) fabric.Instant {
	r, deadline := service.reflector, fabric.Never
	service.removals.advance(now)
	if len(service.originated) > 0 {
		message := wire.NetworkRecords{Records: service.originated}
		if service.isAckNeeded {
			service.lastAckID++
			message.AckID = service.lastAckID
		}
		service.sendChanges(r.mesh, &message)
		service.originated, service.isAckNeeded = nil, false
	}
	if isDue := len(service.changes) > 0 || service.markers.isDue; isDue && now >= service.flushAt {
		service.sendChanges(r.clients, &wire.NetworkRecords{Records: service.changes})
		service.sendChanges(r.mesh, &wire.NetworkRecords{Records: service.relayed})
		service.changes, service.relayed = nil, nil
		service.markers.noteFlush()
		service.flushAt = now.Add(min(time.Duration(len(r.connections))*wakeUpCost, maxNetworkPause))
	} else if isDue {
		deadline = service.flushAt
	}
	if service.hasPeerWork {
		deadline = min(deadline, service.servePeers(now))
	}
	if service.markers.advance(now); service.removals.hasNews && len(service.removals.pending) > 0 {
		return now
	}
	return deadline
}

func (service *networkService) sendChanges(peers []*peer, message *wire.NetworkRecords) {
	for _, p := range peers {
		if !p.isClosed && len(message.Records) > 0 {
			p.networks.SendChanges(p, message, service.reflector.parameters.ChangeWindow)
			service.hasPeerWork = service.hasPeerWork || p.networks.HasUnsent()
		}
	}
}

// servePeers needs no deadline for a backlog or a commit, because the driver calls Advance after each.
func (service *networkService) servePeers(now fabric.Instant) fabric.Instant {
	r := service.reflector
	budget := r.parameters.BulkBudget
	service.hasPeerWork = false
	for _, p := range r.connections {
		state := &p.networks
		if p.isClosed || !state.HasUnsent() && len(state.requests) == 0 {
			continue
		}
		if budget > 0 {
			budget = state.SendBuckets(&service.table, p, r.parameters.BulkWindow, budget)
		}
		for ; len(state.requests) > 0 && r.disk.AreNetworksStored(state.requests[0].position); state.requests = state.requests[1:] {
			p.Send(&wire.NetworkAck{ID: state.requests[0].id})
		}
		service.hasPeerWork = service.hasPeerWork || state.HasUnsent() || len(state.requests) > 0
	}
	if budget <= 0 {
		return now
	}
	return fabric.Never
}

// isSynchronized reports whether the table has the records of every connected reflector.
func (service *networkService) isSynchronized() bool {
	return !slices.ContainsFunc(service.reflector.mesh, func(p *peer) bool { return !p.isClosed && !p.isAbsent && p.networks.IsAnswerAwaited() })
}
