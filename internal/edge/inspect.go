package edge

import (
	"slices"

	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

// Status summarizes a switch.
type Status struct {
	RouterID  fabric.RouterID `json:"router_id"`
	IsServing bool            `json:"serving"`
	// IsSettled means that Reasons is empty. admin.Status carries them in the API.
	IsSettled      bool              `json:"settled"`
	Reasons        node.Reasons      `json:"-"`
	IsDrained      bool              `json:"drained"`
	IsIsolated     bool              `json:"isolated"`
	FabricTime     fabric.Timestamp  `json:"fabric_time"`
	AddressCount   int               `json:"addresses"`
	SegmentCount   int               `json:"tenant_segments"`
	TaskCount      int               `json:"pending_addresses"`
	DuplicateCount int               `json:"duplicate_addresses"`
	Counters       device.Counters   `json:"counters"`
	Drops          map[string]uint64 `json:"drops"`
	FrozenCount    int               `json:"frozen_addresses"`
	HeldCount      int               `json:"held_packets"`
	// The latencies run from the time in a record's sequence number to its arrival at this switch.
	AddressLatency    node.LatencyHistogram `json:"address_latency"`
	WithdrawalLatency node.LatencyHistogram `json:"withdrawal_latency"`
}

// GetStatus returns the summary. Its cost does not depend on the size of the table.
func (s *Switch) GetStatus(now fabric.Instant) Status {
	status := Status{
		RouterID: s.device.Config.RouterID, IsServing: s.device.IsServing, IsDrained: s.isDrained, IsIsolated: s.survey.isIsolated(),
		FabricTime: s.device.Clock.Read(now), AddressCount: s.addresses.liveCount, SegmentCount: s.addresses.segments.Count(),
		TaskCount: len(s.learner.tasks), Counters: s.device.Counters, Drops: map[string]uint64{},
		FrozenCount: len(s.frozen), HeldCount: len(s.held.packets), AddressLatency: s.device.AddressLatency, WithdrawalLatency: s.device.WithdrawalLatency,
		Reasons: s.listReasons(),
	}
	status.IsSettled = len(status.Reasons) == 0
	for reason, count := range s.device.Drops {
		status.Drops[node.DropReason(reason).String()] = count
	}
	for _, c := range s.learner.conflicts {
		if c.isDuplicate() {
			status.DuplicateCount++
		}
	}
	for _, f := range s.feeds {
		if f.connection != nil {
			status.Counters.MalformedMessages += f.connection.Counters().Malformed
		}
	}
	return status
}

// listReasons returns why the switch is not settled.
func (s *Switch) listReasons() (reasons node.Reasons) {
	isCatchingUp := !s.device.HasTable && slices.ContainsFunc(s.feeds, func(f *feed) bool { return f.hasStatus })
	reasons.AddIf(isCatchingUp, node.Reason{Kind: node.ReasonCatchingUp})
	for _, f := range s.feeds {
		reasons.AddIf(isCatchingUp && !f.hasStatus && !f.replica.IsSkipped(), node.Reason{Kind: node.ReasonSourceAwaited, Peer: f.RouterID})
	}
	reasons.AddIf(!s.device.IsServing && !isCatchingUp, node.Reason{Kind: node.ReasonNoReflector})
	reasons.AddIf(s.isDrained, node.Reason{Kind: node.ReasonDrained})
	// Other switches do not know one without links, so they never answer its survey.
	reasons.AddIf(s.survey.isMinority() && len(s.links) > 0, node.Reason{Kind: node.ReasonIsolated})
	for _, f := range s.feeds {
		reasons.AddSession(f.RouterID, f.describeState())
	}
	for _, l := range s.links {
		kind := s.getLinkReason(l)
		reasons.AddIf(kind != "", node.Reason{Kind: kind, Rack: l.Rack})
	}
	for _, held := range s.topology.returns {
		reasons = append(reasons, node.Reason{Kind: node.ReasonSwitchReturning, Peer: held.remote.id})
	}
	routeCount := len(s.advertiser.open)
	for _, sent := range s.advertiser.batches {
		routeCount += len(sent.tasks)
	}
	reasons.AddIf(len(s.advertiser.open)+len(s.advertiser.batches) > 0, node.Reason{Kind: node.ReasonRoutesUnacknowledged, Count: routeCount})
	return reasons
}

// getLinkReason is empty if l is advertised as up, or is standby only because the whole switch is.
func (s *Switch) getLinkReason(l *link) node.ReasonKind {
	switch state := l.attachment.State; {
	case state == fabric.LinkDown:
		return node.ReasonLinkDown
	case l.isDrained:
		return node.ReasonLinkDrained
	case l.delay.isLate:
		return node.ReasonLinkSlow
	case l.isUnsent:
		return node.ReasonLinkDamped
	case state == fabric.LinkStandby && !s.isStandby():
		return node.ReasonLinkStandby
	}
	return ""
}

func (f *feed) describeState() string {
	switch {
	case f.isAbsent:
		return "suspended"
	case !f.hasStatus:
		return "connecting"
	case !f.status.IsServing:
		return "catching-up"
	case !f.isSynced || !f.replica.IsSynchronized():
		return "syncing"
	}
	return "synchronized"
}

// GetPeers describes the configured reflectors.
func (s *Switch) GetPeers(now fabric.Instant) (peers []node.PeerInfo) {
	for _, f := range s.feeds {
		info := node.PeerInfo{RouterID: f.RouterID, Address: f.Address, Role: "reflector", State: f.describeState(), IsActive: f.isActive}
		if f.hasStatus {
			f.connection.Describe(now, &info)
		}
		peers = append(peers, info)
	}
	return peers
}

func (rack *ethernetSegment) describeMembers() (members []node.MemberInfo) {
	for _, m := range rack.members {
		members = append(members, node.MemberInfo{
			Switch: m.remote.id, State: m.state.String(), Sequence: m.sequence, IsReachable: m.remote.isReachable, IsNextHop: m.isNextHop,
			IsThirdParty: m.remote.endpoint.IsThirdParty(),
		})
	}
	return members
}

// GetEthernetSegments describes the racks in selected, or else every rack, in ascending order.
func (s *Switch) GetEthernetSegments(selected ...fabric.RackID) (racks []node.EthernetSegmentInfo) {
	for _, id := range node.SelectRacks(s.topology.racks.ListKeys(), selected) {
		rack := s.topology.racks.Get(id)
		if len(rack.members) == 0 {
			continue
		}
		racks = append(racks, node.EthernetSegmentInfo{
			Rack: id, ESI: rack.formatESI(), IsLocal: rack.link != nil, Members: rack.describeMembers(), Settings: s.describeSettings(rack.link),
		})
	}
	return racks
}

// GetAddress returns the record of key, which may be a tombstone.
func (s *Switch) GetAddress(key fabric.Key) (info node.AddressInfo, isKnown bool) {
	if tenant := s.addresses.segments.Get(key.VNI); tenant != nil {
		info.Address, isKnown = tenant.Get(key.MAC)
	}
	if rack := s.topology.racks.Get(info.Rack); rack != nil {
		info.ESI, info.Members = rack.formatESI(), rack.describeMembers()
		if forwarder := rack.elect(key.VNI, 0); forwarder != nil && !rack.isThirdParty() {
			info.DesignatedForwarder = forwarder.id
		}
	}
	return info, isKnown
}

// VisitSegments implements node.TableReader.
func (s *Switch) VisitSegments(visit func(fabric.VNI, node.SegmentState)) {
	for _, tenant := range s.addresses.listSegments() {
		visit(tenant.VNI(), tenant.state)
	}
}

// VisitAddresses implements node.TableReader.
func (s *Switch) VisitAddresses(vni fabric.VNI, visit func(fabric.MAC, fabric.RackID)) {
	if tenant := s.addresses.segments.Get(vni); tenant != nil {
		tenant.VisitLive(visit)
	}
}

// VisitNextHops implements node.TableReader.
func (s *Switch) VisitNextHops(visit func(fabric.RackID, fabric.RouterID)) {
	for _, id := range s.topology.racks.ListKeys() {
		for _, m := range s.topology.racks.Get(id).members {
			if m.isNextHop {
				visit(id, m.remote.id)
			}
		}
	}
}
