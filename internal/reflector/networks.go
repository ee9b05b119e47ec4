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
	// The switches get changes, and the mesh the definitions in relayed, at flushAt.
	originated, changes, relayed []*vrf.Record
	flushAt                      fabric.Instant
	routes                       routeRelays
	// lastAckID is that of the last request for a wire.NetworkAck, which each reflector gets. isAckNeeded makes another.
	lastAckID   uint64
	isAckNeeded bool
	// hasPeerWork means that some peer may have unsent buckets, an unsent AckID or an unanswered one.
	hasPeerWork bool
	load        networkLoad
	// budget is the weight of the records that the present Advance may still take from the table.
	budget   int
	vote     networkVote
	markers  markerExchange
	removals removalTracker
	// unloggedUntil is the latest node.StoreMetadata.UnloggedUntil of this reflector and those that it has heard.
	unloggedUntil fabric.Timestamp
}

// networkPeer is the part of a networkService that belongs to one session.
type networkPeer struct {
	vrfsync.Peer
	// requestedID is the last AckID that the peer was sent, and acknowledgedID its last wire.NetworkAck.
	requestedID, acknowledgedID uint64
	// relayedCount is the number of networkService.relayed that the peer was sent ahead of the flush.
	relayedCount int
	// voteFragments is the start of a voting.Message.
	voteFragments []byte
	// requests holds the peer's AckIDs that wait for the disk, in ascending order.
	requests []ackRequest
	marker   markerPeer
	relay    relayPeer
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
		service.receiveDigests(now, p, message)
	case *wire.NetworkAck:
		p.networks.acknowledgedID = message.ID
	case *wire.NetworkRecords:
		service.receiveRecords(now, p, message)
	case *wire.NetworkOffer:
		if p.neighbor != nil {
			service.routes.receiveOffer(p, message)
		}
	case *wire.NetworkReceiptRequest:
		p.Send(vrfsync.MakeCompleteReceipt(&service.table))
	case *wire.NetworkReceipt:
		p.networks.ReceiveReceipt(&service.table, message)
		service.hasPeerWork = true
	case *wire.NetworkVote:
		if p.neighbor != nil {
			service.vote.receiveFragment(now, p, message)
		}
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

// receiveRecords takes any record of a switch as a copy at the start of its session, and while the mesh is incomplete.
// Otherwise it takes only the declarations of its racks, and the revocation of a subnet.
func (service *networkService) receiveRecords(now fabric.Instant, p *peer, message *wire.NetworkRecords) {
	r := service.reflector
	acceptsAll := p.neighbor == nil && !r.feed.isMeshComplete()
	records := message.Records
	if p == service.load.source && p.networks.IsAnswerAwaited() {
		service.applyLoaded(now, records)
		records = nil
	}
	for _, record := range records {
		if p.neighbor != nil || p.networks.IsAnswerAwaited() {
			service.applyRelayed(p, record)
		} else if acceptsAll {
			service.applyRecord(record)
		} else if record.Kind == vrf.KindDeclaration && p.replica.Racks.Contains(fabric.RackID(record.Owner)) {
			// Each switch of the rack writes its own version of one content, until the first has returned.
			if current := service.table.Get(record.Key); current == nil || !vrf.IsEqual(record.Value, current.Value) {
				service.applyRecord(record)
			}
		} else if current := service.table.Get(record.Key); record.Kind == vrf.KindSubnet && record.IsWithdrawn() && current != nil && current.Sequence >= record.Sequence {
			if record.Supersedes(current) {
				r.logger.Warn("removed a subnet that a rack knows to have left its network", "vni", record.Index, "network", vrf.NetworkID(record.Owner), "switch", p.id)
			}
			service.applyRecord(record)
		} else {
			r.counters.RefusedRoutes++
		}
	}
	service.routes.noteRecords(now, p, message)
	if p.networks.NoteRecords(message); message.AckID != 0 {
		state := &p.networks
		state.requests = state.requests[:min(len(state.requests), maxAckRequests-1)]
		state.requests = append(state.requests, ackRequest{message.AckID, r.disk.GetNetworkPosition()})
		service.hasPeerWork = true
		r.disk.AwaitNetworks()
	}
}

// openMeshSession follows the start of a session with a reflector.
func (service *networkService) openMeshSession(p *peer) {
	service.vote.member.OpenSession(p.id)
	service.hasPeerWork = true
}

// requestAck returns the ID of a wire.NetworkAck by which a reflector says that its disk has the present definitions.
func (service *networkService) requestAck() uint64 {
	service.reflector.disk.AwaitNetworks()
	service.isAckNeeded = true
	return service.lastAckID + 1
}

// applyRecord merges a record that the other reflectors get from this one.
func (service *networkService) applyRecord(record *vrf.Record) {
	if service.mergeRecord(record) {
		service.changes, service.originated = append(service.changes, record), append(service.originated, record)
	}
}

// applyRelayed merges a record from source that the other reflectors most likely have.
func (service *networkService) applyRelayed(source *peer, record *vrf.Record) {
	if !service.mergeRecord(record) {
		return
	}
	if service.changes = append(service.changes, record); record.IsDefinition() {
		service.relayed = append(service.relayed, record)
	} else {
		service.routes.addRecord(source, record)
	}
}

// mergeRecord is applyRecord without the output to the peers.
func (service *networkService) mergeRecord(record *vrf.Record) (isApplied bool) {
	r, previous := service.reflector, service.table.Get(record.Key)
	if !service.table.Merge(record) {
		return false
	}
	r.disk.RecordNetworkChange(record)
	service.removals.noteRecord(record)
	r.gateway.noteNetworkRecord(previous, record)
	return true
}

// advance sends what is due, and returns the next deadline.
func (service *networkService) advance(now fabric.Instant) fabric.Instant {
	r := service.reflector
	service.budget = r.parameters.BulkBudget
	service.advanceLoad(now)
	deadline := service.vote.advance(now)
	service.removals.advance(now)
	if service.flushOriginated(); service.isAckNeeded {
		service.lastAckID, service.isAckNeeded, service.hasPeerWork = service.lastAckID+1, false, true
	}
	if isDue := len(service.changes) > 0 || service.markers.isDue; isDue && now >= service.flushAt {
		service.sendChanges(r.clients, &wire.NetworkRecords{Records: service.changes})
		for index, p := range r.mesh {
			service.sendChanges(r.mesh[index:index+1], &wire.NetworkRecords{Records: service.relayed[p.networks.relayedCount:]})
			p.networks.relayedCount = 0
		}
		service.routes.flushBatches(now)
		service.sendReceipts(service.changes)
		service.changes, service.relayed = nil, nil
		service.markers.noteFlush()
		service.flushAt = now.Add(min(time.Duration(len(r.connections))*wakeUpCost, maxNetworkPause))
	} else if isDue {
		deadline = min(deadline, service.flushAt)
	}
	if service.hasPeerWork {
		service.servePeers()
	}
	if service.markers.advance(now); service.routes.advance(now) || service.budget <= 0 || service.removals.hasNews && len(service.removals.pending) > 0 {
		return now
	}
	return deadline
}

func (service *networkService) flushOriginated() {
	if len(service.originated) > 0 {
		service.sendChanges(service.reflector.mesh, &wire.NetworkRecords{Records: service.originated})
		service.originated = nil
	}
}

// sendReceipts follows the merge of records.
func (service *networkService) sendReceipts(records []*vrf.Record) {
	r, receipt := service.reflector, vrfsync.MakeReceipt(&service.table, records)
	for _, p := range r.connections {
		if !p.isClosed {
			p.networks.SendReceipt(p, receipt, r.parameters.ChangeWindow)
		}
	}
}

// sendDefinitions reports whether p, a reflector, has been sent every definition of the table, and has room for another message.
// Its window exceeds that of changes, so that no flood of prefixes starves the calls.
func (service *networkService) sendDefinitions(p *peer) (isComplete bool) {
	state, window := &p.networks, 2*service.reflector.parameters.ChangeWindow
	service.flushOriginated()
	if relayed := service.relayed[state.relayedCount:]; len(relayed) > 0 {
		state.SendChanges(p, &wire.NetworkRecords{Records: relayed}, window)
		service.hasPeerWork = service.hasPeerWork || state.HasUnsent()
	}
	state.relayedCount = len(service.relayed)
	service.budget = state.SendDefinitions(&service.table, p, window, service.budget)
	return state.HasSentDefinitions() && p.GetBacklog() < window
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
func (service *networkService) servePeers() {
	r := service.reflector
	service.hasPeerWork = false
	for _, p := range r.connections {
		state := &p.networks
		isAckDue := p.neighbor != nil && p.IsStarted() && state.requestedID < service.lastAckID
		if p.isClosed || !state.HasUnsent() && len(state.requests) == 0 && !isAckDue {
			continue
		}
		if isAckDue && service.sendDefinitions(p) {
			state.requestedID, isAckDue = service.lastAckID, false
			p.Send(&wire.NetworkRecords{AckID: service.lastAckID})
		}
		if service.budget > 0 {
			service.budget = state.SendBuckets(&service.table, p, r.parameters.BulkWindow, service.budget)
		}
		for ; len(state.requests) > 0 && r.disk.AreNetworksStored(state.requests[0].position); state.requests = state.requests[1:] {
			p.Send(&wire.NetworkAck{ID: state.requests[0].id})
		}
		service.hasPeerWork = service.hasPeerWork || state.HasUnsent() || len(state.requests) > 0 || isAckDue
	}
}

// isSynchronized reports whether the table has the records of every connected reflector.
func (service *networkService) isSynchronized() bool {
	return !slices.ContainsFunc(service.reflector.mesh, func(p *peer) bool { return !p.isClosed && !p.isAbsent && p.networks.IsAnswerAwaited() })
}
