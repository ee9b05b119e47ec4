package edge

import (
	"fmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/replication/table"
)

// Status summarizes a switch.
type Status struct {
	RouterID  fabric.RouterID `json:"router_id"`
	IsServing bool            `json:"serving"`
	// IsSettled means that Reasons is empty. admin.Status carries them in the API.
	IsSettled          bool              `json:"settled"`
	Reasons            api.Reasons       `json:"-"`
	IsDrained          bool              `json:"drained"`
	IsIsolated         bool              `json:"isolated"`
	FabricTime         fabric.Timestamp  `json:"fabric_time"`
	AddressCount       int               `json:"addresses"`
	CachedAddressCount int               `json:"cached_addresses"`
	SegmentCount       int               `json:"tenant_segments"`
	TaskCount          int               `json:"pending_addresses"`
	DuplicateCount     int               `json:"duplicate_addresses"`
	Counters           device.Counters   `json:"counters"`
	Drops              map[string]uint64 `json:"drops"`
	FrozenCount        int               `json:"frozen_addresses"`
	HeldCount          int               `json:"held_packets"`
	Routing            vrf.Status        `json:"routing"`
	// The latencies run from the time in a record's sequence number to its arrival at this switch.
	AddressLatency    node.LatencyHistogram `json:"address_latency"`
	WithdrawalLatency node.LatencyHistogram `json:"withdrawal_latency"`
}

// GetStatus returns the summary. Its cost does not depend on the size of the table.
func (s *Switch) GetStatus(now fabric.Instant) Status {
	status := Status{
		RouterID: s.device.Config.RouterID, IsServing: s.device.IsServing, IsDrained: s.links.IsDrained(), IsIsolated: s.paths.GetReach().IsIsolated(),
		FabricTime: s.device.Clock.Read(now), AddressCount: s.tenants.CountLive(), SegmentCount: s.tenants.Count(),
		TaskCount: s.learner.CountTasks(), Counters: s.device.Counters, Drops: map[string]uint64{},
		HeldCount: s.forwarder.CountHeld() + s.router.CountHeld(), Routing: s.device.Networks.GetStatus(), AddressLatency: s.device.AddressLatency, WithdrawalLatency: s.device.WithdrawalLatency,
		Reasons: s.listReasons(now),
	}
	status.CachedAddressCount = s.tenants.CountCached()
	status.IsSettled = len(status.Reasons) == 0
	for reason, count := range s.device.Drops {
		status.Drops[node.DropReason(reason).String()] = count
	}
	status.DuplicateCount, status.FrozenCount = s.learner.Duplicates.CountDuplicates()
	status.Counters.MalformedMessages += s.feeds.CountMalformed()
	return status
}

// listReasons returns why the switch is not settled.
func (s *Switch) listReasons(now fabric.Instant) (reasons api.Reasons) {
	s.feeds.AddServiceReasons(&reasons)
	reasons.AddIf(s.links.IsDrained(), api.Reason{Kind: api.ReasonDrained})
	// Other switches do not know one without links, so they never answer its isolation check.
	reasons.AddIf(s.paths.GetReach().IsMinority() && len(s.links.List()) > 0, api.Reason{Kind: api.ReasonIsolated})
	s.feeds.AddSessionReasons(&reasons)
	for _, l := range s.links.List() {
		kind := s.links.GetReason(l)
		reasons.AddIf(kind != "", api.Reason{Kind: kind, Rack: l.Rack})
	}
	reasons = s.paths.AppendReturnReasons(reasons)
	s.router.AddLostSubnetReasons(now, &reasons)
	s.feeds.AddRouteReasons(&reasons)
	return reasons
}

// CheckComplete returns an error that wraps node.ErrNotReady before the switch has its table, and while it joins vni.
// A vni of zero stands for every tenant segment, and needs the fills of the switch's start.
func (s *Switch) CheckComplete(vni fabric.VNI) error {
	if !s.device.HasTable {
		return fmt.Errorf("%w: the switch has no table yet (%v)", node.ErrNotReady, s.listServiceReasons())
	}
	if vni == 0 && !s.device.HasFilledTable {
		return fmt.Errorf("%w: the switch is filling its first table", node.ErrNotReady)
	}
	if tenant := s.tenants.Find(vni); tenant != nil && (tenant.IsProvisional() || !tenant.IsComplete() && tenant.GetState() != node.SegmentOnDemand) {
		return fmt.Errorf("%w: the switch is joining tenant segment %d", node.ErrNotReady, vni)
	}
	return nil
}

func (s *Switch) listServiceReasons() (reasons api.Reasons) {
	s.feeds.AddServiceReasons(&reasons)
	return reasons
}

// GetAddressView returns how the switch presents its records.
func (s *Switch) GetAddressView() fabric.AddressView { return s.tenants.GetAddressView() }

// GetAddress returns the record of key in GetAddressView, which may be a tombstone.
func (s *Switch) GetAddress(key fabric.Key) (info api.AddressInfo, isKnown bool) {
	if tenant := s.tenants.Find(key.VNI); tenant != nil {
		info.Address, isKnown = s.GetAddressView().Present(tenant.Get(key.MAC))
	}
	s.paths.DescribeLocation(key.VNI, &info)
	return info, isKnown
}

// MayReachRack is the test by which routing selects among the VMs of a prefix.
func (s *Switch) MayReachRack(now fabric.Instant, id fabric.RackID) bool {
	return s.forwarder.MayReachRack(now, id)
}

// VisitSegments implements node.TableReader.
func (s *Switch) VisitSegments(visit func(fabric.VNI, node.SegmentState)) {
	for _, tenant := range s.tenants.List(nil) {
		visit(tenant.VNI(), tenant.GetObservedState())
	}
}

// VisitAddresses implements node.TableReader.
func (s *Switch) VisitAddresses(vni fabric.VNI, visit func(fabric.MAC, fabric.RackID)) {
	if tenant := s.tenants.Find(vni); tenant != nil {
		tenant.VisitLive(visit)
	}
}

// GetEthernetSegments describes the racks in selected, or else every rack, in ascending order.
func (s *Switch) GetEthernetSegments(selected ...fabric.RackID) []api.EthernetSegmentInfo {
	return s.paths.DescribeRacks(selected...)
}

// ExplainElection returns the designated forwarder of vni on rack, with the inputs of its election.
func (s *Switch) ExplainElection(rack fabric.RackID, vni fabric.VNI) api.Election {
	return s.paths.ExplainElection(rack, vni)
}

// ListLastLinks returns the racks whose link to this switch works, and that have no other that is up.
func (s *Switch) ListLastLinks() []fabric.RackID { return s.paths.ListLastLinks() }

// VisitNextHops implements node.TableReader.
func (s *Switch) VisitNextHops(visit func(fabric.RackID, fabric.RouterID)) {
	s.paths.VisitNextHops(visit)
}

// GetPeers describes the configured reflectors.
func (s *Switch) GetPeers(now fabric.Instant) []api.PeerInfo { return s.feeds.DescribePeers(now) }

// GetTable returns the records of vni for reading until the next input, or nil.
func (s *Switch) GetTable(vni fabric.VNI) *table.Segment {
	if tenant := s.tenants.Find(vni); tenant != nil {
		return &tenant.Segment
	}
	return nil
}

// GetDuplicates returns the addresses that are duplicate or frozen, in ascending order.
func (s *Switch) GetDuplicates() []api.Duplicate { return s.learner.Duplicates.ListDuplicates() }

// ListDepartures returns the prepared migrations from this switch's racks, in no order.
func (s *Switch) ListDepartures(now fabric.Instant) []api.Departure {
	return s.forwarder.ListDepartures(now)
}
