package edge

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/learning"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/replication/replica"
	"bilvane.example/evpn/internal/replication/table"
)

func getLookupPolicy(settings *config.Switch) wire.LookupPolicy {
	if settings.Import == config.ImportAll {
		return wire.LookupPolicy{}
	}
	return wire.LookupPolicy{Threshold: uint32(settings.LookupThreshold), IsOnDemand: settings.Import == config.ImportOnDemand}
}

// partialHost implements replica.PartialHost.
type partialHost struct{ *Switch }

func (host partialHost) InstallPartialTable(now fabric.Instant, imported *replica.Import, droppedCount int) {
	// A routed flow needs the lookup of its destination from here on.
	host.router.ClearFlows()
	host.tenants.RecordDropped(droppedCount)
	host.tenants.StartPartial(now, host.tenants.Find(imported.VNI()))
	host.ResumeLookups(now, imported)
}

func (host partialHost) RecordAbsence(now fabric.Instant, key fabric.Key) {
	host.device.Observer.ObserveAddress(now, key, fabric.NoRack)
}

func (host partialHost) ResumeLookups(now fabric.Instant, imported *replica.Import) {
	host.learner.Joins.ResumeJoinTasks(now, host.tenants.Find(imported.VNI()))
	host.forwarder.NoteJoinEnd()
}

func (host partialHost) InstallFill(now fabric.Instant, imported *replica.Import, resolved *table.Segment, racks []fabric.RackID) {
	host.logSuccessors(&imported.Segment)
	host.tenants.CompleteFill(now, host.tenants.Find(imported.VNI()), resolved, racks, host.learner.RestartExpiry)
	host.ResumeLookups(now, imported)
}

// CheckResolved is CheckComplete for the record of mac and the owners of ip, either of which may be zero. It starts their lookups.
func (s *Switch) CheckResolved(now fabric.Instant, vni fabric.VNI, mac fabric.MAC, ip fabric.IP) error {
	tenant := s.tenants.Find(vni)
	if !s.device.HasTable || tenant == nil || !tenant.IsPartial() || tenant.IsProvisional() {
		return s.CheckComplete(vni)
	}
	isMACResolved, isIPResolved := mac == 0 || s.tenants.LookUpAddress(now, tenant, mac), s.tenants.LookUpIP(now, tenant, ip)
	if !isMACResolved || !isIPResolved {
		return fmt.Errorf("%w: the switch has no answer to its lookup in tenant segment %d", node.ErrNotReady, vni)
	}
	return nil
}

// A frame that claims or asks for an IP waits for the lookup of that IP. Otherwise it could take the IP from an owner that
// a partial table lacks, or be flooded to every rack of a large tenant segment.

// ipQueueCapacity bounds the frames of one tenant segment that wait for an IP. Further ones are dropped.
const ipQueueCapacity = 1024

// ipQueue holds those frames, in the order of their arrival.
type ipQueue struct {
	frames       []awaitingFrame
	tenantCounts map[fabric.VNI]int
}

type awaitingFrame struct {
	link   *links.Link
	packet packet.Packet
	heldAt fabric.Instant
}

// lookUpIPs reports whether the table has the owners of the IPs that frame claims and asks for, and otherwise asks for them.
func (s *Switch) lookUpIPs(now fabric.Instant, tenant *tenants.Segment, frame []byte) bool {
	arp, _ := packet.DecodeARP(frame)
	target := arp.TargetIP.ToIP()
	if nd, isND := packet.DecodeND(frame); isND {
		target = nd.TargetIP
	}
	isClaimResolved := s.tenants.LookUpIP(now, tenant, packet.DecodeIPClaim(frame).IP)
	isTargetResolved := !packet.GetDestination(frame).IsMulticast() || s.tenants.LookUpIP(now, tenant, target)
	return isClaimResolved && isTargetResolved
}

// holdForIPs reports whether p, ARP or neighbor discovery from the rack of l, must wait for a lookup. It then keeps a copy, or drops p.
func (s *Switch) holdForIPs(now fabric.Instant, l *links.Link, p *packet.Packet) bool {
	queue, tenant := &s.awaitingIPs, s.tenants.Find(p.VNI)
	if tenant == nil || !tenant.IsPartial() || !s.device.IsOnline || !learning.DependsOnIPOwner(tenant, p) || s.lookUpIPs(now, tenant, p.Frame) {
		return false
	}
	if queue.tenantCounts[p.VNI] == ipQueueCapacity {
		s.device.Drops[node.DropRateLimit]++
		return true
	}
	if queue.tenantCounts == nil {
		queue.tenantCounts = map[fabric.VNI]int{}
	}
	// The lookup of the sender shares the round trip.
	s.tenants.LookUpAddress(now, tenant, packet.GetSource(p.Frame))
	held := awaitingFrame{link: l, packet: *p, heldAt: now}
	held.packet.Frame = slices.Clone(p.Frame)
	queue.frames = append(queue.frames, held)
	queue.tenantCounts[p.VNI]++
	return true
}

// receiveRelayedFrame handles a frame that the rack of l has sent to a sibling.
func (s *Switch) receiveRelayedFrame(now fabric.Instant, l *links.Link, p *packet.Packet) {
	if !packet.HasValidSource(p.VNI, p.Frame) || !learning.IsAddressResolution(p.Frame) || !s.holdForIPs(now, l, p) {
		s.learner.Siblings.ReceiveRelayedFrame(now, l, p)
	}
}

// releaseAwaitingFrames handles the frames whose lookups have ended. After paths.MaxHoldTime, or without a reflector, it handles
// them with the records that the table has, as during a join.
func (s *Switch) releaseAwaitingFrames(now fabric.Instant) {
	queue := &s.awaitingIPs
	if len(queue.frames) == 0 {
		return
	}
	queue.frames = slices.DeleteFunc(queue.frames, func(held awaitingFrame) bool {
		p, tenant := &held.packet, s.tenants.Find(held.packet.VNI)
		if tenant != nil && s.device.IsOnline && now.Sub(held.heldAt) < paths.MaxHoldTime && !s.lookUpIPs(now, tenant, p.Frame) {
			return false
		}
		switch {
		case s.links.Find(held.link.Rack) != held.link:
		case p.Kind == packet.KindProbeRelay:
			s.learner.Siblings.ReceiveRelayedFrame(now, held.link, p)
		default:
			s.handleFrame(now, held.link, p)
		}
		queue.tenantCounts[p.VNI]--
		return true
	})
	if len(queue.frames) == 0 {
		*queue = ipQueue{}
	}
}
