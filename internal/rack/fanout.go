package rack

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// A multicast frame costs one write per port of its tenant segment, so a permitted burst can take seconds. Between two
// calls of Advance the host starts fan-outs only for fanOutBudget writes. The other frames wait, and the tenant
// segments take turns, so BFD, unicast and the multicast of other tenant segments, and the control protocols, continue meanwhile.

const (
	fanOutBudget = 512
	// fanOutCapacity lets one tenant segment queue a default burst from each of the four switches of a rack.
	fanOutCapacity = 16384
)

// fanOut is a multicast frame for the ports of one rack.
type fanOut struct {
	rack fabric.RackID
	vni  fabric.VNI
	// ingress is nil for a frame from a link.
	ingress *attachedPort
	// sentAt is when the frame entered the fabric, or this rack if that is unknown.
	sentAt fabric.Instant
	frame  []byte
}

type fanOutQueue struct {
	pending fabric.FairQueue[packet.QueueClass, fanOut]
	// writeCount counts the writes to ports since the last Advance.
	writeCount int
}

// startFanOut runs or queues next, whose frame is valid only during the call.
func (bridge *bridge) startFanOut(now fabric.Instant, rack *rack, next fanOut) {
	switch queue, class := &bridge.fanOuts, packet.GetQueueClass(next.vni, next.frame); {
	case len(rack.ports.byVNI[next.vni]) == 0 || queue.writeCount < fanOutBudget && !queue.pending.HasKey(class):
		bridge.runFanOut(now, rack, &next)
	case queue.pending.HasRoom(class, fanOutCapacity):
		next.frame = slices.Clone(next.frame)
		queue.pending.Push(class, next)
	default:
		bridge.host.counters.FanOutQueue++
	}
}

// continueFanOuts renews the budget, runs the next queued fan-outs, and returns the next deadline.
func (bridge *bridge) continueFanOuts(now fabric.Instant) fabric.Instant {
	queue := &bridge.fanOuts
	for queue.writeCount = 0; queue.pending.Count() > 0 && queue.writeCount < fanOutBudget; {
		next := queue.pending.Pop()
		if rack := bridge.host.racksByID[next.rack]; rack != nil {
			bridge.runFanOut(now, rack, &next)
		}
	}
	if queue.writeCount = 0; queue.pending.Count() > 0 {
		return now
	}
	return fabric.Never
}

func (bridge *bridge) runFanOut(now fabric.Instant, rack *rack, current *fanOut) {
	// A third-party switch may have flooded it.
	if packet.IsLinkConstrained(packet.GetDestination(current.frame)) {
		return
	}
	source := packet.GetSource(current.frame)
	if packet.IsProbe(current.frame) && current.ingress == nil {
		if request, _ := packet.DecodeARP(current.frame); request.Operation == packet.ARPRequest {
			bridge.host.prober.searchIP(now, rack, current.vni, &request)
			return
		}
	}
	claim := packet.DecodeIPClaim(current.frame)
	// A port that has a virtual MAC must get the frames that another rack sends from it: they end its role as VRRP master.
	for _, port := range rack.ports.byVNI[current.vni] {
		owner := rack.vms.findActive(port.key)
		// A guest that has migrated here since sentAt may have had the frame in its previous rack. A new one may be the next tenant.
		isForOwner := owner != nil && port.key.MAC != source && port.migratedAt <= current.sentAt
		if port != current.ingress && port.lentVM == nil && (isForOwner || owner == nil && rack.hasLiveVirtualMAC(port)) {
			if bridge.writeToPort(port, current.frame); isForOwner && claim.Kind == packet.ClaimByAnnouncement {
				bridge.host.prober.defendDeclaration(rack, port, owner, claim.IP)
			}
		}
	}
}
