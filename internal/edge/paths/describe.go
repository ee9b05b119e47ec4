package paths

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// formatESI returns nothing for a third-party rack, whose ESI only a gateway knows.
func (rack *Rack) formatESI() string {
	if rack.IsThirdParty() {
		return ""
	}
	return rack.ID.ESI().String()
}

func (rack *Rack) describeMembers() (members []api.MemberInfo) {
	for _, m := range rack.members {
		members = append(members, api.MemberInfo{
			Switch: m.remote.ID, State: m.state.String(), Sequence: m.sequence, IsReachable: m.remote.IsReachable(), IsNextHop: m.isNextHop,
			IsThirdParty: m.remote.Endpoint.IsThirdParty(),
		})
	}
	return members
}

// DescribeRacks describes the racks in selected, or else every rack, in ascending order.
func (s *Selector) DescribeRacks(selected ...fabric.RackID) (racks []api.EthernetSegmentInfo) {
	for _, id := range node.SelectRacks(s.topology.racks.ListKeys(), selected) {
		rack := s.topology.racks.Get(id)
		if len(rack.members) == 0 {
			continue
		}
		racks = append(racks, api.EthernetSegmentInfo{
			Rack: id, ESI: rack.formatESI(), IsLocal: rack.Link != nil, Members: rack.describeMembers(), Settings: s.links.DescribeSettings(rack.Link),
		})
	}
	return racks
}

// VisitNextHops implements node.TableReader.
func (s *Selector) VisitNextHops(visit func(fabric.RackID, fabric.RouterID)) {
	for _, id := range s.topology.racks.ListKeys() {
		for _, m := range s.topology.racks.Get(id).members {
			if m.isNextHop {
				visit(id, m.remote.ID)
			}
		}
	}
}

// ListLastLinks returns the racks whose link to this switch works, and that have no attachment that
// is up on another reachable switch.
func (s *Selector) ListLastLinks() (racks []fabric.RackID) {
	for _, l := range s.links.List() {
		if l.IsWorking() && !s.HasOtherLinkUp(l.Rack) {
			racks = append(racks, l.Rack)
		}
	}
	return racks
}

// HasOtherLinkUp reports whether id, a rack of this switch, has an active link to another switch.
func (s *Selector) HasOtherLinkUp(id fabric.RackID) bool {
	return slices.ContainsFunc(s.topology.racks.Get(id).members, func(m member) bool { return m.id != s.Config.RouterID && m.getRank() == rankUp })
}

func (r rank) String() string { return [...]string{"down", "unreachable", "standby", "up"}[r] }

// ExplainElection returns the designated forwarder of vni on rack id, with the inputs of its election.
func (s *Selector) ExplainElection(id fabric.RackID, vni fabric.VNI) api.Election {
	election := api.Election{VNI: vni, Reason: "no attachment is usable"}
	rack := s.topology.racks.Get(id)
	if rack == nil {
		return election
	}
	var rankCounts [rankUp + 1]int
	for _, m := range rack.members {
		rankCounts[m.getRank()]++
		election.Candidates = append(election.Candidates, api.Candidate{
			Switch: m.id, Rank: m.getRank().String(), Weight: fabric.ComputeElectionDigest(vni, id.ESI()).ComputeWeight(m.id),
		})
	}
	if winner := rack.Elect(vni, 0); winner != nil {
		best := rack.findMember(winner).getRank()
		election.Forwarder, election.Reason = winner.ID, fmt.Sprintf("only %v attachment", best)
		if rankCounts[best] > 1 {
			election.Reason = fmt.Sprintf("highest HRW weight of %d %v attachments", rankCounts[best], best)
		}
	}
	return election
}

// DescribeLocation adds the rack's attachments, and the designated forwarder of vni, to the record in info.
func (s *Selector) DescribeLocation(vni fabric.VNI, info *api.AddressInfo) {
	if rack := s.topology.racks.Get(info.Rack); rack != nil {
		info.ESI, info.Members = rack.formatESI(), rack.describeMembers()
		if forwarder := rack.Elect(vni, 0); forwarder != nil && !rack.IsThirdParty() {
			info.DesignatedForwarder = forwarder.ID
		}
	}
}

// AppendReturnReasons adds a reason for each withdrawn switch that is heard again, and does not count yet.
func (s *Selector) AppendReturnReasons(reasons api.Reasons) api.Reasons {
	for _, held := range s.topology.returns {
		reasons = append(reasons, api.Reason{Kind: api.ReasonSwitchReturning, Peer: held.remote.ID})
	}
	return reasons
}

// FindRouterID returns the switch at endpoint, or zero. A replacement may have the endpoint of a dead switch, so it prefers a reachable one.
func (s *Selector) FindRouterID(endpoint fabric.Endpoint) (id fabric.RouterID) {
	for _, r := range s.topology.remoteList {
		if r.Endpoint == endpoint {
			if id = r.ID; r.IsReachable() {
				break
			}
		}
	}
	return id
}
