package reflector

import (
	"slices"

	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
)

// Every peer has the whole table of networks. So a reflector that lacks much of it loads it from one, and holds the comparisons
// with the others until then. They would send the same records, and be sent each of them (journal/bugs/empty-reflector-with-many-prefixes.md).

// openComparison follows the start of a session.
func (service *networkService) openComparison(p *peer) {
	if service.source == nil {
		p.networks.Open(&service.table, p)
	} else {
		p.networks.Hold(nil)
	}
}

// receiveDigests makes p the source if its table is larger by more than one step's budget, and p has not been asked yet.
func (service *networkService) receiveDigests(p *peer, message *wire.NetworkDigests) {
	r := service.reflector
	if service.source != nil && p.networks.Hold(message) {
		return
	}
	if !p.networks.HasSentDigests() && message.Weight > service.table.GetWeight()+r.parameters.BulkBudget {
		service.source = p
		for _, other := range r.connections {
			if other != p && other.IsStarted() {
				other.networks.Hold(nil)
			}
		}
	}
	p.networks.ReceiveDigests(&service.table, p, message)
	service.hasPeerWork = true
}

// applyLoaded merges records of the source. The held comparisons cover them, so only the other peers are sent them.
func (service *networkService) applyLoaded(records []*vrf.Record) {
	r := service.reflector
	var applied wire.NetworkRecords
	for _, record := range records {
		if service.mergeRecord(record) {
			applied.Records = append(applied.Records, record)
		}
	}
	// A switch expects the echo of its own records.
	service.sendChanges(slices.DeleteFunc(slices.Concat(r.clients, r.mesh), func(p *peer) bool {
		return p.networks.IsHeld() || p == service.source && p.neighbor != nil
	}), &applied)
}

// advanceLoad starts the held comparisons once the source has answered, or is away. The first with a much larger table is the next source.
func (service *networkService) advanceLoad() {
	if source := service.source; source == nil || !source.isClosed && !source.isAbsent && source.networks.IsAnswerAwaited() {
		return
	}
	service.source = nil
	held := slices.DeleteFunc(slices.Clone(service.reflector.connections), func(p *peer) bool { return p.isClosed || !p.networks.IsHeld() })
	slices.SortStableFunc(held, func(left, right *peer) int { return right.getHeldWeight() - left.getHeldWeight() })
	for _, p := range held {
		if service.source != nil {
			break
		}
		if digests := p.networks.Release(); digests != nil {
			service.receiveDigests(p, digests)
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
