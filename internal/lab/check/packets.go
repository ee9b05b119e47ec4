package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// flightGracePeriod is how long a packet may be in flight, apart from the delay between sites.
const flightGracePeriod = 200 * time.Millisecond

// packet is a test packet as its rack sent it.
type packet struct {
	id          history.PacketID
	sentAt      fabric.Instant
	destination fabric.Key
	source      fabric.RackID
	ingress     fabric.RouterID
	isProbe     bool
	// isRouted means that the sender is in another subnet of the network of destination. Its ingress originates a new frame.
	isRouted bool
}

// receipt is the arrival of a packet at a rack.
type receipt struct {
	at     fabric.Instant
	packet int32
	// link is an index into rack.links, or -1 for a packet that never left its rack.
	link        int8
	isDelivered bool
}

func newPacket(record *history.Record) packet {
	return packet{record.Packet, record.Time, record.Key, record.Rack, record.Node, record.Flag&history.FlagProbe != 0, record.Flag&history.FlagRouted != 0}
}

func (p *packet) isBroadcast() bool { return p.destination.MAC.IsMulticast() }

func (p *packet) format() string { return formatPacket(p.id, p.destination, p.source) }

func comparePacketIDs(a, b history.PacketID) int {
	return cmp.Compare(uint64(a.Flow)<<32|uint64(a.Index), uint64(b.Flow)<<32|uint64(b.Index))
}

// indexPackets orders the sent packets by ID, so that each flow is contiguous.
func (c *checker) indexPackets(output *report.Packets) error {
	for _, process := range c.rackProcesses {
		c.packets, process.sent = append(c.packets, process.sent...), nil
	}
	slices.SortFunc(c.packets, func(a, b packet) int { return comparePacketIDs(a.id, b.id) })
	c.deliveries = make([]atomic.Int64, len(c.packets))
	var current *flow
	for index := range c.packets {
		sent := &c.packets[index]
		segment := c.segmentsByVNI[sent.destination.VNI]
		if segment == nil || int(sent.source) >= len(c.racks) || index > 0 && c.packets[index-1].id == sent.id {
			return fmt.Errorf("history has %s twice, or with an unknown tenant segment or rack", sent.format())
		}
		if sent.isBroadcast() {
			output.BroadcastSent++
			segment.broadcasts = append(segment.broadcasts, int32(index))
		}
		if !sent.isProbe {
			continue
		}
		if current == nil || current.first.id.Flow != sent.id.Flow {
			current = &flow{first: sent, firstIndex: int32(index), interval: interval{start: sent.sentAt}}
			if sent.isBroadcast() {
				segment.broadcastFlows = append(segment.broadcastFlows, current)
			} else {
				c.unicastFlows = append(c.unicastFlows, current)
			}
		}
		current.lastIndex, current.end = int32(index), sent.sentAt
	}
	for _, segment := range c.segments {
		slices.SortStableFunc(segment.broadcasts, func(a, b int32) int { return cmp.Compare(c.packets[a].sentAt, c.packets[b].sentAt) })
	}
	return nil
}

// findPacket returns an index into packets, or -1.
func (c *checker) findPacket(id history.PacketID) int32 {
	index := sort.Search(len(c.packets), func(index int) bool { return comparePacketIDs(c.packets[index].id, id) >= 0 })
	if index == len(c.packets) || c.packets[index].id != id {
		return -1
	}
	return int32(index)
}

// collectReceipts files a rack process's receipts by rack, and finds echoes and tenant leaks.
func (w *worker) collectReceipts(process *incarnation) (err error) {
	_ = process.log.Visit(func(record *history.Record) { // scanLogs has validated the log.
		if record.Kind != history.KindReceived {
			return
		}
		index := w.findPacket(record.Packet)
		if index < 0 || int(record.Rack) >= len(w.racks) {
			if record.Time <= w.end && err == nil && !w.isRackMissing(record.SourceRack) {
				err = fmt.Errorf("history log %s: rack %d received %s, which no log shows as sent",
					process.log.Name, record.Rack, formatPacket(record.Packet, record.Key, record.SourceRack))
			}
			return
		}
		sent, target := &w.packets[index], &w.racks[record.Rack]
		isDelivered, location := record.Flag&history.FlagDelivered != 0, finding{at: record.Time, vm: noVM, links: target.links}
		if record.Rack == sent.source && record.Node != 0 && !sent.isRouted {
			w.addViolation(report.Echoes, location, "%s delivered %s into the rack that sent it", w.formatRouter(record.Node), sent.format())
		}
		if isDelivered && record.Key.VNI != sent.destination.VNI {
			w.addViolation(report.TenantLeaks, location, "%s delivered %s to a VM of tenant segment %d in rack %d",
				w.formatRouter(record.Node), sent.format(), record.Key.VNI, record.Rack)
			isDelivered = false
		}
		position := slices.IndexFunc(target.links, func(l *link) bool { return l.owner.ID == record.Node })
		target.receiptMutex.Lock()
		target.receipts = append(target.receipts, receipt{record.Time, index, int8(position), isDelivered})
		target.receiptMutex.Unlock()
	})
	return err
}

func (r *rack) sortReceipts() {
	slices.SortFunc(r.receipts, func(a, b receipt) int {
		return cmp.Or(cmp.Compare(a.packet, b.packet), cmp.Compare(a.at, b.at), cmp.Compare(a.link, b.link))
	})
}

// findReceipts returns the rack's receipts of the packets first to last.
func (r *rack) findReceipts(first, last int32) []receipt {
	receipts := r.receipts[sort.Search(len(r.receipts), func(index int) bool { return r.receipts[index].packet >= first }):]
	return receipts[:sort.Search(len(receipts), func(index int) bool { return receipts[index].packet > last })]
}

func (r *rack) formatReceiptLink(arrival receipt) string {
	if arrival.link < 0 {
		return "no link"
	}
	return r.links[arrival.link].owner.Name
}

// checkRack finds a rack's duplicates and missing broadcasts.
func (w *worker) checkRack(id fabric.RackID) {
	target := &w.racks[id]
	if target.isMissing {
		return
	}
	var broadcastArrivals []fabric.Instant
	for index, current := range target.receipts {
		sent := &w.packets[current.packet]
		switch {
		case index > 0 && target.receipts[index-1].packet == current.packet:
			first := target.receipts[index-1]
			w.addViolation(report.Duplicates, finding{at: current.at, vm: noVM, links: target.links}, "rack %d received %s from %s, and %v later from %s",
				id, sent.format(), target.formatReceiptLink(first), current.at.Sub(first.at), target.formatReceiptLink(current))
		case sent.isBroadcast():
			broadcastArrivals = append(broadcastArrivals, current.at)
		case current.isDelivered:
			if other := fabric.Instant(w.deliveries[current.packet].Swap(int64(current.at))); other != 0 {
				w.addViolation(report.Duplicates, finding{at: max(current.at, other), vm: noVM}, "a VM received %s in two racks, %v apart", sent.format(), current.at.Sub(other).Abs())
			}
		}
	}
	var losses []broadcastLoss
	for index := range target.hostings {
		current := &target.hostings[index]
		losses = w.checkBroadcasts(id, current, losses)
		for _, probes := range current.segment.broadcastFlows {
			w.checkBroadcastFlow(probes, id, current)
		}
	}
	w.checkBroadcastLosses(id, losses, broadcastArrivals)
}
