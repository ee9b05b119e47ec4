package irb

import (
	"cmp"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/links"
)

const (
	// pollInterval is how often a switch asks a rack that has not reported.
	pollInterval = 500 * time.Millisecond
	// One report starts the requests of up to maxPagesPerReport. maxPageRequests bounds their burst: each further one follows an answer.
	maxPageRequests, maxPagesPerReport = 4, 32
	// maxFeedLag is how long a record may take to reach a switch that exchanges changes with a complete mesh.
	maxFeedLag = 5 * time.Second
)

// rackExchange is the state of the exchange of vrf.LinkEntry with this switch's racks.
type rackExchange struct {
	// contradicted has the version of each VNI for which a rack has learned, from another switch, that its network has changed.
	contradicted map[fabric.VNI]fabric.Sequence
	// lost has an entry for each rack that has ever reported such a subnet.
	lost map[fabric.RackID]lostSubnet
	// nextPages holds the differing pages of each rack's last report that have not been requested yet.
	nextPages map[fabric.RackID][]int
	// hasReported holds the racks that have sent their digests since the last poll.
	hasReported map[fabric.RackID]bool
	pollAt      fabric.Instant
}

func (r *Router) isContradicted(vni fabric.VNI) bool {
	version, isListed := r.racks.contradicted[vni]
	if isListed && r.Networks.GetSubnetState(vni).Version >= version {
		delete(r.racks.contradicted, vni)
		return false
	}
	return isListed
}

// ReceiveReport handles a packet.KindRouting from the rack of l.
func (r *Router) ReceiveReport(now fabric.Instant, l *links.Link, p *packet.Packet) {
	entries, err := vrf.DecodeLinkEntries(p.Body)
	if err != nil {
		r.Drops[node.DropMalformed]++
		return
	}
	var answers, requests []vrf.LinkEntry
	var records []*vrf.Record
	for _, entry := range entries {
		switch entry := entry.(type) {
		case vrf.SubnetState:
			answers = r.compareSubnet(l, &entry, answers)
			records = r.withdrawOutdatedSubnet(l, &entry, records)
			requests = r.requestLostSubnet(now, l, &entry, requests)
		case vrf.DefinitionRequest:
			answers = r.answerDefinitionRequest(l, entry.VNI, answers)
		case vrf.Definition:
			r.receiveDefinition(l, entry)
		case vrf.SlotDigests:
			answers = r.compareDigests(l, entry, answers)
		case vrf.Slot:
			if records = r.compareSlot(now, l, entry, records); (entry.Index+1)%vrf.SlotsPerPage == 0 {
				answers = r.racks.requestPages(l.Rack, 1, answers)
			}
		}
	}
	if len(records) > 0 {
		r.SendRecords(records)
	}
	r.sendEntries(l, answers)
	r.sendEntries(l, requests)
}

func (r *Router) compareSubnet(l *links.Link, reported *vrf.SubnetState, answers []vrf.LinkEntry) []vrf.LinkEntry {
	if !l.IsPermitted(reported.VNI) {
		return answers
	}
	own := r.Networks.GetSubnetState(reported.VNI)
	own.IsCurrent = r.HasTable && r.IsMeshComplete()
	if reported.Contradicts(&own) && reported.Version > r.racks.contradicted[own.VNI] {
		if r.racks.contradicted == nil {
			r.racks.contradicted = map[fabric.VNI]fabric.Sequence{}
		}
		r.racks.contradicted[own.VNI] = reported.Version
		r.ClearFlows()
	}
	if own.IsEqual(reported) || !own.Replaces(reported) || r.Networks.LacksSubnet(reported) {
		return answers
	}
	return append(answers, own)
}

// withdrawOutdatedSubnet tells the reflectors of a subnet that the rack of l knows to have left its network. They lack that change after a restore.
// Otherwise their later record supersedes the tombstone.
func (r *Router) withdrawOutdatedSubnet(l *links.Link, reported *vrf.SubnetState, records []*vrf.Record) []*vrf.Record {
	own := r.Networks.GetSubnetState(reported.VNI)
	if !r.IsOnline || !l.IsPermitted(own.VNI) || !reported.Contradicts(&own) {
		return records
	}
	return append(records, r.Networks.Get(vrf.GetSubnetKey(own.Network, own.VNI)).MakeRevocation())
}

func (r *Router) compareDigests(l *links.Link, reported vrf.SlotDigests, answers []vrf.LinkEntry) []vrf.LinkEntry {
	own := r.Networks.GetSlotDigests(l.Rack)
	if r.racks.hasReported != nil {
		r.racks.hasReported[l.Rack] = true
	}
	pageCount := max(len(own), len(reported))
	if !r.IsOnline || pageCount == 0 {
		return answers
	}
	// A page that stays different, for a refused declaration, must not hide the others.
	var pages []int
	for offset, first := 0, r.Random.IntN(pageCount); offset < pageCount && len(pages) < maxPagesPerReport; offset++ {
		if page := (first + offset) % pageCount; own.Get(page) != reported.Get(page) {
			pages = append(pages, page)
		}
	}
	if r.racks.nextPages == nil {
		r.racks.nextPages = map[fabric.RackID][]int{}
	}
	r.racks.nextPages[l.Rack] = pages
	return r.racks.requestPages(l.Rack, maxPageRequests, answers)
}

// requestPages appends the requests for up to pageCount of the next pages of rack.
func (exchange *rackExchange) requestPages(rack fabric.RackID, pageCount int, answers []vrf.LinkEntry) []vrf.LinkEntry {
	pages := exchange.nextPages[rack]
	for ; len(pages) > 0 && pageCount > 0; pages, pageCount = pages[1:], pageCount-1 {
		answers = append(answers, vrf.PageRequest{Page: pages[0]})
	}
	if len(pages) == 0 {
		delete(exchange.nextPages, rack)
	} else {
		exchange.nextPages[rack] = pages
	}
	return answers
}

// compareSlot changes no table. The record takes effect when a reflector returns it.
func (r *Router) compareSlot(now fabric.Instant, l *links.Link, slot vrf.Slot, records []*vrf.Record) []*vrf.Record {
	var value vrf.Value
	if slot.Declaration != nil && l.IsPermitted(slot.Declaration.VM.VNI) {
		value = slot.Declaration
	}
	key, clock := vrf.GetDeclarationKey(l.Rack, slot.Index), r.Clock.Read(now)
	readAt, current := cmp.Or(slot.ReadAt, clock), r.Networks.Get(key)
	// A sibling has then written a later content. A record from the future says nothing about that.
	isOutdated := current != nil && current.Sequence >= fabric.Sequence(readAt) && current.Sequence <= fabric.Sequence(clock)
	if r.IsOnline && !isOutdated && !vrf.IsEqual(value, r.Networks.GetValue(key)) {
		return append(records, r.Networks.MakeSuccessor(readAt, key, value))
	}
	return records
}

// pollRacks starts the reports of a rack process that has restarted, or that has had no port.
func (r *Router) pollRacks(now fabric.Instant) {
	if now < r.racks.pollAt {
		return
	}
	for _, l := range r.Links.List() {
		if !r.racks.hasReported[l.Rack] && l.IsWorking() {
			r.sendEntries(l, []vrf.LinkEntry{vrf.ReportRequest{}})
		}
	}
	r.racks.hasReported, r.racks.pollAt = map[fabric.RackID]bool{}, now.Add(pollInterval)
}

func (r *Router) sendEntries(l *links.Link, entries []vrf.LinkEntry) {
	for _, body := range vrf.EncodeLinkEntries(entries) {
		r.SendPacket(node.DataChannel, l.Address, &packet.Packet{Kind: packet.KindRouting, Rack: l.Rack, Body: body})
	}
}
