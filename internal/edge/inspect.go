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
		RouterID: s.device.Config.RouterID, IsServing: s.device.IsServing, IsDrained: s.links.IsDrained(), IsIsolated: s.paths.GetReach().IsIsolated(),
		FabricTime: s.device.Clock.Read(now), AddressCount: s.tenants.CountLive(), SegmentCount: s.tenants.Count(),
		TaskCount: len(s.learner.tasks), Counters: s.device.Counters, Drops: map[string]uint64{},
		FrozenCount: len(s.frozen), HeldCount: s.forwarder.CountHeld(), AddressLatency: s.device.AddressLatency, WithdrawalLatency: s.device.WithdrawalLatency,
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
	reasons.AddIf(s.links.IsDrained(), node.Reason{Kind: node.ReasonDrained})
	// Other switches do not know one without links, so they never answer its survey.
	reasons.AddIf(s.paths.GetReach().IsMinority() && len(s.links.List()) > 0, node.Reason{Kind: node.ReasonIsolated})
	for _, f := range s.feeds {
		reasons.AddSession(f.RouterID, f.describeState())
	}
	for _, l := range s.links.List() {
		kind := s.links.GetReason(l)
		reasons.AddIf(kind != "", node.Reason{Kind: kind, Rack: l.Rack})
	}
	reasons = s.paths.AppendReturnReasons(reasons)
	routeCount := len(s.advertiser.open)
	for _, sent := range s.advertiser.batches {
		routeCount += len(sent.tasks)
	}
	reasons.AddIf(len(s.advertiser.open)+len(s.advertiser.batches) > 0, node.Reason{Kind: node.ReasonRoutesUnacknowledged, Count: routeCount})
	return reasons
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

// GetAddress returns the record of key, which may be a tombstone.
func (s *Switch) GetAddress(key fabric.Key) (info node.AddressInfo, isKnown bool) {
	if tenant := s.tenants.Find(key.VNI); tenant != nil {
		info.Address, isKnown = tenant.Get(key.MAC)
	}
	s.paths.DescribeLocation(key.VNI, &info)
	return info, isKnown
}

// VisitSegments implements node.TableReader.
func (s *Switch) VisitSegments(visit func(fabric.VNI, node.SegmentState)) {
	for _, tenant := range s.tenants.List(nil) {
		visit(tenant.VNI(), tenant.GetState())
	}
}

// VisitAddresses implements node.TableReader.
func (s *Switch) VisitAddresses(vni fabric.VNI, visit func(fabric.MAC, fabric.RackID)) {
	if tenant := s.tenants.Find(vni); tenant != nil {
		tenant.VisitLive(visit)
	}
}

// GetEthernetSegments describes the racks in selected, or else every rack, in ascending order.
func (s *Switch) GetEthernetSegments(selected ...fabric.RackID) []node.EthernetSegmentInfo {
	return s.paths.DescribeRacks(selected...)
}

// ExplainElection returns the designated forwarder of vni on rack, with the inputs of its election.
func (s *Switch) ExplainElection(rack fabric.RackID, vni fabric.VNI) node.Election {
	return s.paths.ExplainElection(rack, vni)
}

// ListLastLinks returns the racks whose link to this switch works, and that have no other that is up.
func (s *Switch) ListLastLinks() []fabric.RackID { return s.paths.ListLastLinks() }

// VisitNextHops implements node.TableReader.
func (s *Switch) VisitNextHops(visit func(fabric.RackID, fabric.RouterID)) {
	s.paths.VisitNextHops(visit)
}
