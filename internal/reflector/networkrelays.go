package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
)

// Most reflectors have a declaration or an external route from its origin before any relay of it arrives. So beyond a low rate a
// reflector only offers the versions, and only to its nearest peers (journal/bugs/relays-of-prefixes-grow-quadratically.md).

const (
	// maxUnofferedWeight is the weight of the records per second that are relayed whole to every reflector.
	maxUnofferedWeight = 256
	// maxRequestedCount bounds the records of one request.
	maxRequestedCount = 1024
)

// routeRelays passes on the records that are no vrf.Key.IsDefinition, and that this reflector has not originated.
type routeRelays struct {
	reflector *Reflector
	// batches waits for the next flush.
	batches []relayBatch
	// weight is that of the relays of the second that ends at weightExpiresAt.
	weight          int
	weightExpiresAt fabric.Instant
	// supplier is the peer whose answer the next request awaits, or nil. renewedAt is that request, or its latest records.
	supplier  *peer
	renewedAt fabric.Instant
	// nextIndex is where in the mesh the search for the next supplier starts.
	nextIndex int
	// hasOffers and hasRequests mean that some relayPeer may have offered or requested versions.
	hasOffers, hasRequests bool
}

type relayBatch struct {
	source  *peer
	records []*vrf.Record
}

// relayPeer is the part of routeRelays that belongs to one session.
type relayPeer struct {
	// urgentOrigins is the result of linkstate.Database.ListRelayedOrigins.
	urgentOrigins []fabric.RouterID
	// offered holds the peer's offers that are neither requested nor known to be in the table, and requested the unanswered rest of its request.
	offered, requested []vrf.Version
	isAnswerAwaited    bool
}

func (relays *routeRelays) addRecord(source *peer, record *vrf.Record) {
	if len(relays.batches) == 0 || relays.batches[len(relays.batches)-1].source != source {
		relays.batches = append(relays.batches, relayBatch{source: source})
	}
	batch := &relays.batches[len(relays.batches)-1]
	batch.records = append(batch.records, record)
}

// flushBatches sends the batches to the mesh.
func (relays *routeRelays) flushBatches(now fabric.Instant) {
	for _, batch := range relays.batches {
		relays.sendBatch(now, relays.reflector.mesh, batch)
	}
	relays.batches = nil
}

func (relays *routeRelays) sendBatch(now fabric.Instant, peers []*peer, batch relayBatch) {
	r := relays.reflector
	if now >= relays.weightExpiresAt {
		relays.weight, relays.weightExpiresAt = 0, now.Add(time.Second)
	}
	for _, record := range batch.records {
		relays.weight += record.GetWeight()
	}
	var offer wire.NetworkOffer
	for index, p := range peers {
		switch {
		case p.isClosed || p == batch.source:
		case relays.weight <= maxUnofferedWeight || slices.Contains(p.networks.relay.urgentOrigins, batch.source.id):
			r.networks.sendChanges(peers[index:index+1], &wire.NetworkRecords{Records: batch.records})
		case !r.topology.isAttachmentRelayer(batch.source, p):
			p.networks.SkipRecords(batch.records)
		case p.GetBacklog() >= r.parameters.ChangeWindow:
			// The records' buckets follow the backlog.
			r.networks.sendChanges(peers[index:index+1], &wire.NetworkRecords{Records: batch.records})
		default:
			for _, record := range batch.records[len(offer.Versions):] {
				offer.Versions = append(offer.Versions, record.ComputeVersion())
			}
			p.Send(&offer)
		}
	}
}

// setUrgentOrigins follows an update of the topology, after which p may depend on this reflector for records that it has skipped.
func (relays *routeRelays) setUrgentOrigins(p *peer, origins []fabric.RouterID) {
	state := &p.networks.relay
	if len(fabric.SubtractSorted(origins, state.urgentOrigins)) > 0 || relays.reflector.topology.IsNearestPeer(p.id, promptRelayerCount) {
		p.networks.RepairSkipped(p)
	}
	state.urgentOrigins = origins
}

func (relays *routeRelays) receiveOffer(p *peer, offer *wire.NetworkOffer) {
	if state := &p.networks.relay; offer.IsRequest {
		state.requested, relays.hasRequests = offer.Versions, true
	} else {
		state.offered, relays.hasOffers = append(state.offered, offer.Versions...), true
	}
}

// noteRecords follows the arrival of message.
func (relays *routeRelays) noteRecords(now fabric.Instant, p *peer, message *wire.NetworkRecords) {
	if p == relays.supplier {
		relays.renewedAt = now
	}
	p.networks.relay.isAnswerAwaited = p.networks.relay.isAnswerAwaited && !message.EndsRequest
}

// advance reports whether more work is due at once. It needs no other deadline, because BFD wakes the reflector often enough for loadTimeout.
func (relays *routeRelays) advance(now fabric.Instant) (isWorkDue bool) {
	if p := relays.supplier; p != nil && (p.isClosed || p.isAbsent || !p.networks.relay.isAnswerAwaited || now.Sub(relays.renewedAt) >= loadTimeout) {
		relays.supplier = nil
	}
	budget := relays.reflector.parameters.BulkBudget
	if relays.hasRequests {
		budget = relays.answerRequests(budget)
	}
	if relays.hasOffers {
		budget = relays.requestOffers(now, budget)
	}
	return budget <= 0
}

// answerRequests returns the remaining budget.
func (relays *routeRelays) answerRequests(budget int) int {
	r := relays.reflector
	relays.hasRequests = false
	for _, p := range r.mesh {
		state := &p.networks.relay
		if p.isClosed || len(state.requested) == 0 {
			continue
		}
		if budget > 0 && p.GetBacklog() < r.parameters.ChangeWindow {
			var answer wire.NetworkRecords
			for ; len(state.requested) > 0 && budget > 0; state.requested = state.requested[1:] {
				if record := r.networks.table.Get(state.requested[0].Key); record != nil {
					answer.Records, budget = append(answer.Records, record), budget-record.GetWeight()
				}
			}
			answer.EndsRequest = len(state.requested) == 0
			p.Send(&answer)
		}
		relays.hasRequests = relays.hasRequests || len(state.requested) > 0
	}
	return budget
}

// requestOffers drops the offers that the table has, and requests others from one peer at a time. It returns the remaining budget.
func (relays *routeRelays) requestOffers(now fabric.Instant, budget int) int {
	r, firstIndex := relays.reflector, relays.nextIndex
	relays.hasOffers = false
	for offset := range r.mesh {
		index := (firstIndex + offset) % len(r.mesh)
		p, request := r.mesh[index], wire.NetworkOffer{IsRequest: true}
		state := &p.networks.relay
		canSupply := relays.supplier == nil && !p.isAbsent && !state.isAnswerAwaited
		for ; !p.isClosed && len(state.offered) > 0 && budget > 0 && len(request.Versions) < maxRequestedCount; state.offered = state.offered[1:] {
			version := state.offered[0]
			if current := r.networks.table.Get(version.Key); !current.MayBeSupersededBy(version) {
				budget -= current.GetWeight()
			} else if canSupply {
				request.Versions = append(request.Versions, version)
			} else {
				break
			}
		}
		if len(request.Versions) > 0 {
			relays.supplier, relays.renewedAt, relays.nextIndex, state.isAnswerAwaited = p, now, index+1, true
			p.Send(&request)
		}
		if p.isClosed || len(state.offered) == 0 {
			state.offered = nil
		} else {
			relays.hasOffers = true
		}
	}
	return budget
}
