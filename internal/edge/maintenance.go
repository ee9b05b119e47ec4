package edge

import (
	"cmp"
	"fmt"
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/table"
)

const maxFrozenAddresses = 4096

// frozenAddress is a duplicate that this switch does not advertise. ip is for the probe after a clear.
type frozenAddress struct {
	keptRack fabric.RackID
	ip       fabric.IPv4
}

func (s *Switch) getLink(rack fabric.RackID) (*link, error) {
	if l := s.findLink(rack); l != nil {
		return l, nil
	}
	return nil, fmt.Errorf("switch %v has no link to rack %d; its racks are %v", s.device.Config.RouterID, rack, s.localRacks.List())
}

// ListLastLinks returns the racks whose link to this switch works, and that have no attachment that
// is up on another reachable switch.
func (s *Switch) ListLastLinks() (racks []fabric.RackID) {
	for _, l := range s.links {
		if l.isWorking() && !slices.ContainsFunc(l.rack.members, func(m member) bool { return m.id != s.device.Config.RouterID && m.getRank() == rankUp }) {
			racks = append(racks, l.Rack)
		}
	}
	return racks
}

// SetLinkDrained is SetDrained for the link to rack alone.
func (s *Switch) SetLinkDrained(rack fabric.RackID, isDrained bool) error {
	l, err := s.getLink(rack)
	if err != nil {
		return err
	}
	if l.isDrained && !isDrained {
		l.damping.clear()
	}
	l.isDrained = isDrained
	return nil
}

// ListDrainedLinks returns the racks whose link SetLinkDrained has drained.
func (s *Switch) ListDrainedLinks() (racks []fabric.RackID) {
	for _, l := range s.links {
		if l.isDrained {
			racks = append(racks, l.Rack)
		}
	}
	return racks
}

// selectDrainBypass returns the sibling that takes a frame from another local rack instead of the drained
// link of rack, which may be unplugged at any time. At any doubt about that sibling it returns nil.
func (s *Switch) selectDrainBypass(rack *ethernetSegment, p *packet.Packet) *remote {
	if !s.isDrained && !rack.link.isDrained || p.Ingress != s.device.Config.RouterID || !s.device.IsServing || s.paths.searches[rack.id] != nil {
		return nil
	}
	if sibling := s.selectNextHop(rack, p.Ingress, packet.HashFlow(p.Frame)); s.isTrusted(rack, sibling) && rack.findMember(sibling).getUnicastRank() == rankUp {
		return sibling
	}
	return nil
}

// GetLinkSessions describes the BFD session of each rack link.
func (s *Switch) GetLinkSessions() (sessions []node.BFDSessionInfo) {
	for _, l := range s.links {
		sessions = append(sessions, node.BFDSessionInfo{
			Peer: fmt.Sprint("rack ", l.Rack), Address: l.Address, State: l.bfd.GetState().String(),
			Attachment: l.attachment.State.String(), IsDrained: s.isDrained || l.isDrained,
		})
	}
	return sessions
}

// GetTable returns the records of vni for reading until the next input, or nil.
func (s *Switch) GetTable(vni fabric.VNI) *table.Segment {
	if tenant := s.addresses.segments.Get(vni); tenant != nil {
		return &tenant.Segment
	}
	return nil
}

func (r rank) String() string { return [...]string{"down", "unreachable", "standby", "up"}[r] }

// ExplainElection returns the designated forwarder of vni on rack id, with the inputs of its election.
func (s *Switch) ExplainElection(id fabric.RackID, vni fabric.VNI) node.Election {
	election := node.Election{VNI: vni, Reason: "no attachment is usable"}
	rack := s.topology.racks.Get(id)
	if rack == nil {
		return election
	}
	var rankCounts [rankUp + 1]int
	for _, m := range rack.members {
		rankCounts[m.getRank()]++
		election.Candidates = append(election.Candidates, node.Candidate{
			Switch: m.id, Rank: m.getRank().String(), Weight: fabric.ComputeElectionDigest(vni, id.ESI()).ComputeWeight(m.id),
		})
	}
	if winner := rack.elect(vni, 0); winner != nil {
		best := rack.findMember(winner).getRank()
		election.Forwarder, election.Reason = winner.id, fmt.Sprintf("only %v attachment", best)
		if rankCounts[best] > 1 {
			election.Reason = fmt.Sprintf("highest HRW weight of %d %v attachments", rankCounts[best], best)
		}
	}
	return election
}

// GetDuplicates returns the addresses that are duplicate or frozen, in ascending order.
func (s *Switch) GetDuplicates() (duplicates []node.Duplicate) {
	for key, c := range s.learner.conflicts {
		if _, isFrozen := s.frozen[key]; c.isDuplicate() && !isFrozen {
			duplicates = append(duplicates, node.Duplicate{Key: key.Key, Rack: key.rack, OtherRack: c.otherRack, ReclaimCount: c.count})
		}
	}
	for key, frozen := range s.frozen {
		duplicates = append(duplicates, node.Duplicate{Key: key.Key, Rack: key.rack, OtherRack: frozen.keptRack, IsFrozen: true})
	}
	slices.SortFunc(duplicates, func(left, right node.Duplicate) int {
		return cmp.Or(left.Compare(right.Key), cmp.Compare(left.Rack, right.Rack))
	})
	return duplicates
}

// FreezeAddress stops advertising key for each rack of this switch other than keptRack. A keptRack
// of fabric.NoRack ends that. Either way the backoff ends, and each rack that may advertise is probed.
func (s *Switch) FreezeAddress(now fabric.Instant, key fabric.Key, racks []fabric.RackID, keptRack fabric.RackID) error {
	if keptRack != fabric.NoRack && len(s.frozen)+len(racks) > maxFrozenAddresses {
		return fmt.Errorf("switch %v is at its limit of %d frozen addresses", s.device.Config.RouterID, maxFrozenAddresses)
	}
	tenant := s.addresses.segments.Get(key.VNI)
	var record fabric.Address
	if tenant != nil {
		record, _ = tenant.Get(key.MAC)
	}
	for _, l := range s.links {
		if !slices.Contains(racks, l.Rack) {
			continue
		}
		local := localKey{key, l.Rack}
		ip := cmp.Or(s.frozen[local].ip, record.IP)
		if t := s.learner.tasks[local]; t != nil {
			ip = cmp.Or(t.ip, ip)
		}
		delete(s.learner.conflicts, local)
		delete(s.frozen, local)
		if keptRack != fabric.NoRack && keptRack != l.Rack {
			if s.frozen == nil {
				s.frozen = map[localKey]frozenAddress{}
			}
			s.frozen[local] = frozenAddress{keptRack, ip}
		} else if record.Location() != l.Rack {
			s.startReclaim(now, l, s.join(now, key.VNI), key, ip)
		}
	}
	return nil
}

// describeSettings returns the settings that must be equal on every switch of the rack of l, or
// nothing if l is nil.
func (s *Switch) describeSettings(l *link) string {
	if l == nil {
		return ""
	}
	segments := ""
	for _, span := range l.Segments {
		segments += fmt.Sprintf(" %d-%d", span.First, span.Last)
	}
	return fmt.Sprintf("address_timeout %v, bfd_interval %v, segments%s", s.device.Config.AddressTimeout, s.device.Config.BFDInterval, cmp.Or(segments, " all"))
}
