package reflector

import (
	"math/rand/v2"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/core/vrf"
)

// Every peer has the whole table of networks. So a reflector that lacks much of it loads it from one, and holds the comparisons
// with the others until then. They would send the same records, and be sent each of them (journal/bugs/empty-reflector-with-many-prefixes.md).

// A source that delivers less than one step's budget in loadTimeout is replaced.
const loadTimeout = tuning.MaxRoundTrip + 50*time.Millisecond

// networkLoad is the transfer of much of the table from one peer.
type networkLoad struct {
	// source is nil without a load.
	source *peer
	// weight is that of the records that have arrived since renewedAt.
	weight    int
	renewedAt fabric.Instant
}

// openComparison follows the start of a session.
func (service *networkService) openComparison(p *peer, isSwitch bool) {
	p.networks.Order = uint16(rand.NewPCG(uint64(service.reflector.config.RouterID), uint64(p.id)).Uint64())
	if p.networks.UnloggedUntil = service.unloggedUntil; service.load.source == nil {
		p.networks.Open(&service.table, p)
	} else {
		holdComparison(p, isSwitch)
	}
}

// holdComparison tells a switch to await the answer, because one with an empty table would otherwise count as synchronized.
func holdComparison(p *peer, isSwitch bool) {
	if !p.networks.IsHeld() && p.networks.Hold(nil) && isSwitch {
		p.Send(&wire.NetworkDigests{IsPostponed: true, UnloggedUntil: p.networks.UnloggedUntil})
	}
}

// receiveDigests makes p the source if its table is larger by more than one step's budget, and p has not been asked yet.
func (service *networkService) receiveDigests(now fabric.Instant, p *peer, message *wire.NetworkDigests) {
	r := service.reflector
	if p.neighbor != nil {
		service.unloggedUntil = max(service.unloggedUntil, message.UnloggedUntil)
	}
	if message.IsPostponed || service.load.source != nil && p.networks.Hold(message) {
		return
	}
	if !p.networks.HasSentDigests() && message.Weight > service.table.GetWeight()+r.parameters.BulkBudget {
		service.load = networkLoad{source: p, renewedAt: now}
		for _, other := range r.connections {
			if other != p && other.IsStarted() {
				holdComparison(other, other.neighbor == nil)
			}
		}
	}
	p.networks.ReceiveDigests(&service.table, p, message)
	service.hasPeerWork = true
}

// applyLoaded merges records of the source. The held comparisons cover them, so only the other peers are sent them.
func (service *networkService) applyLoaded(now fabric.Instant, records []*vrf.Record) {
	r, source := service.reflector, service.load.source
	var applied []*vrf.Record
	for _, record := range records {
		if service.load.weight += record.GetWeight(); service.mergeRecord(record) {
			applied = append(applied, record)
		}
	}
	isHeld := func(p *peer) bool { return p.networks.IsHeld() }
	// A switch expects the echo of its own records.
	service.sendChanges(slices.DeleteFunc(slices.Clone(r.clients), isHeld), &wire.NetworkRecords{Records: applied})
	service.sendReceipts(applied)
	mesh := slices.DeleteFunc(slices.Clone(r.mesh), func(p *peer) bool { return isHeld(p) || p == source })
	service.sendChanges(mesh, &wire.NetworkRecords{Records: vrf.SelectDefinitions(applied)})
	if routes := slices.DeleteFunc(applied, (*vrf.Record).IsDefinition); len(routes) > 0 {
		service.routes.sendBatch(now, mesh, relayBatch{source, routes})
	}
}

// advanceLoad starts the held comparisons once the source has answered, or is away or slow. The first with a much larger table is the next source.
func (service *networkService) advanceLoad(now fabric.Instant) {
	load := &service.load
	if load.source == nil {
		return
	}
	if load.weight >= service.reflector.parameters.BulkBudget {
		load.weight, load.renewedAt = 0, now
	}
	if source := load.source; !source.isClosed && !source.isAbsent && source.networks.IsAnswerAwaited() && now.Sub(load.renewedAt) < loadTimeout {
		return
	}
	*load = networkLoad{}
	held := slices.DeleteFunc(slices.Clone(service.reflector.connections), func(p *peer) bool { return p.isClosed || !p.networks.IsHeld() })
	slices.SortStableFunc(held, func(left, right *peer) int { return right.getHeldWeight() - left.getHeldWeight() })
	for _, p := range held {
		if load.source != nil {
			break
		}
		if digests := p.networks.Release(); digests != nil {
			service.receiveDigests(now, p, digests)
		} else {
			p.networks.Open(&service.table, p)
		}
	}
}

// getHeldWeight returns the weight of the table that p has announced, or zero if p is away.
func (p *peer) getHeldWeight() int {
	if digests := p.networks.GetHeldDigests(); digests != nil && !p.isAbsent {
		return digests.Weight
	}
	return 0
}
