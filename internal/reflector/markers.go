package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/durability"
)

const (
	// markerTimeout is how long the answer to a marker waits for a switch with a session.
	markerTimeout = time.Second
	// maxMarkerQueries bounds markerExchange.queries. The sender of a dropped marker repeats it.
	maxMarkerQueries = 4096
)

// markerExchange finds the nodes that have this reflector's table of networks. A wire.NetworkMarker follows every definition
// that its sender had. A switch answers at once, and a reflector once its disk has the records and its own switches have answered.
type markerExchange struct {
	reflector *Reflector
	// lastID is that of the last marker, which follows every change before it. isDue makes the next flush of changes add one.
	lastID uint64
	isDue  bool
	// meshID is the last marker that is for the mesh too.
	meshID uint64
	// queries holds the markers that this reflector has not answered, in the order of their arrival.
	queries []markerQuery
}

// markerQuery is the marker id of sender, or of this reflector if sender is nil. The switches must answer localID.
type markerQuery struct {
	sender      *peer
	id, localID uint64
	position    durability.Position
	expiresAt   fabric.Instant
}

// markerPeer is the part of a markerExchange that belongs to one session.
type markerPeer struct{ sentID, answeredID uint64 }

// getNextID returns the ID of the first marker that follows the present table.
func (exchange *markerExchange) getNextID() uint64 { return exchange.lastID + 1 }

// startRound asks every node, and returns the ID of the marker.
func (exchange *markerExchange) startRound(now fabric.Instant) uint64 {
	exchange.meshID = exchange.getNextID()
	exchange.addQuery(now, nil, exchange.meshID)
	return exchange.meshID
}

func (exchange *markerExchange) addQuery(now fabric.Instant, sender *peer, id uint64) {
	if disk := exchange.reflector.disk; len(exchange.queries) < maxMarkerQueries {
		disk.AwaitNetworks()
		exchange.isDue = true
		exchange.queries = append(exchange.queries, markerQuery{sender, id, exchange.getNextID(), disk.GetNetworkPosition(), now.Add(markerTimeout)})
	}
}

// noteFlush follows a flush of every change to the peers.
func (exchange *markerExchange) noteFlush() {
	if exchange.isDue {
		exchange.lastID, exchange.isDue = exchange.getNextID(), false
	}
}

func (exchange *markerExchange) receiveReport(p *peer, report *wire.NetworkReport) {
	if report.ID > p.networks.marker.sentID {
		return
	}
	if p.networks.marker.answeredID = report.ID; p.neighbor != nil {
		exchange.reflector.networks.removals.receiveReport(p.id, report)
	}
}

// advance reports no deadline, because BFD wakes the reflector often enough for markerTimeout.
func (exchange *markerExchange) advance(now fabric.Instant) {
	r := exchange.reflector
	if len(exchange.queries) == 0 {
		return
	}
	sendMarker(r.clients, exchange.lastID)
	if exchange.meshID <= exchange.lastID {
		sendMarker(r.mesh, exchange.meshID)
	}
	for ; len(exchange.queries) > 0; exchange.queries = exchange.queries[1:] {
		query := &exchange.queries[0]
		isAwaited := func(p *peer) bool { return !p.isClosed && !p.isAbsent && p.networks.marker.answeredID < query.localID }
		if query.localID > exchange.lastID || !r.disk.AreNetworksStored(query.position) || now < query.expiresAt && slices.ContainsFunc(r.clients, isAwaited) {
			return
		}
		if query.sender == nil {
			r.networks.removals.receiveReport(r.config.RouterID, exchange.makeReport(query))
		} else if !query.sender.isClosed {
			query.sender.Send(exchange.makeReport(query))
		}
	}
}

// sendMarker skips a peer that may lack a record.
func sendMarker(peers []*peer, id uint64) {
	for _, p := range peers {
		if state := &p.networks; !p.isClosed && state.marker.sentID < id && state.HasSentTable() {
			state.marker.sentID = id
			p.Send(&wire.NetworkMarker{ID: id})
		}
	}
}

func (exchange *markerExchange) makeReport(query *markerQuery) *wire.NetworkReport {
	r, report := exchange.reflector, &wire.NetworkReport{ID: query.id}
	for _, client := range r.config.Switches {
		if p := r.byEndpoint[client.Address]; p != nil && p.networks.marker.answeredID >= query.localID {
			report.Answered = append(report.Answered, client.RouterID)
		} else if len(client.Racks) > 0 {
			report.Unanswered = append(report.Unanswered, client.RouterID)
		}
	}
	return report
}
