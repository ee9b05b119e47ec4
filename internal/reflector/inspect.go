package reflector

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/interop/gateway"
	"bilvane.example/evpn/internal/interop/rib"
	"bilvane.example/evpn/internal/replication/table"
)

const (
	// maxSettledUnsavedCount is the backlog of the disk from which a reflector is not settled.
	maxSettledUnsavedCount = 1 << 13
	maxListedChanges       = 16
)

// Counters counts events since the start of the process.
type Counters struct {
	RefusedConnections uint64 `json:"refused_connections"`
	// RefusedRoutes counts routes that a switch advertised for a rack that is not its own, or is full.
	RefusedRoutes uint64 `json:"refused_routes"`
	// ExpiredLeases counts the messages with routes that were refused because their switch may have been cut off.
	ExpiredLeases       uint64 `json:"expired_leases"`
	MalformedMessages   uint64 `json:"malformed_messages"`
	IgnoredDatagrams    uint64 `json:"ignored_datagrams"`
	QueueOverflows      uint64 `json:"queue_overflows"`
	Resyncs             uint64 `json:"resyncs"`
	BulkRecordsSent     uint64 `json:"bulk_records_sent"`
	BulkRecordsReceived uint64 `json:"bulk_records_received"`
	Lookups             uint64 `json:"lookups"`
	Suspensions         uint64 `json:"suspensions"`
	ClockSteps          uint64 `json:"clock_steps"`
	Commits             uint64 `json:"commits"`
	CommitFailures      uint64 `json:"commit_failures"`
	StoreRewrites       uint64 `json:"store_rewrites"`
}

// Status summarizes a reflector.
type Status struct {
	RouterID  fabric.RouterID `json:"router_id"`
	IsServing bool            `json:"serving"`
	// IsSettled means that Reasons is empty. admin.Status carries them in the API.
	IsSettled           bool             `json:"settled"`
	Reasons             api.Reasons      `json:"-"`
	IsDrained           bool             `json:"drained"`
	FabricTime          fabric.Timestamp `json:"fabric_time"`
	Watermark           fabric.Timestamp `json:"collection_horizon"`
	AddressCount        int              `json:"addresses"`
	TombstoneCount      int              `json:"tombstones"`
	ReflectorCount      int              `json:"reachable_reflectors"`
	SwitchCount         int              `json:"reachable_switches"`
	UnsavedCount        int              `json:"unsaved_addresses"`
	PendingBarrierCount int              `json:"pending_barriers"`
	Counters            Counters         `json:"counters"`
	Standard            rib.Status       `json:"standard"`
	Routing             vrf.Status       `json:"routing"`
	Gateway             *gateway.Status  `json:"gateway,omitempty"`
	// CollectionLagSeconds is the age of Watermark. It stays below twice RetentionSeconds while tombstones are collected.
	CollectionLagSeconds float64 `json:"collection_lag_s"`
	RetentionSeconds     float64 `json:"tombstone_retention_s"`
}

// GetStatus returns the summary. Its cost does not depend on the number of addresses.
func (r *Reflector) GetStatus(now fabric.Instant) Status {
	switchCount, _ := slices.BinarySearch(r.topology.Reachable, fabric.FirstSpeakerMarker)
	status := Status{
		RouterID: r.config.RouterID, IsServing: r.recovery.isServing, FabricTime: r.clock.Read(now), Watermark: r.server.GetRetention().Watermark,
		AddressCount: r.addresses.countPresented(), ReflectorCount: len(r.topology.Component), SwitchCount: switchCount,
		UnsavedCount: r.disk.CountUnsaved(), PendingBarrierCount: r.barriers.CountPending(), Counters: r.counters,
		IsDrained: r.isDrained, Standard: r.standard.GetStatus(), Routing: r.networks.table.GetStatus(), Reasons: r.listReasons(),
	}
	// A new process raises the watermark only after a whole retention period.
	lag := min(time.Duration(status.FabricTime-status.Watermark), now.Sub(r.recovery.startedAt)+r.config.TombstoneRetention)
	status.CollectionLagSeconds, status.RetentionSeconds = lag.Seconds(), r.config.TombstoneRetention.Seconds()
	replicated := r.server.Counters
	status.Counters.Lookups = replicated.Lookups
	status.Counters.QueueOverflows, status.Counters.Resyncs, status.Counters.BulkRecordsSent = replicated.Overflows, replicated.Reconciliations, replicated.BulkRecordsSent
	status.Counters.BulkRecordsReceived = replicated.BulkRecordsReceived
	status.TombstoneCount = r.server.CountTombstones()
	if r.gateway != nil {
		status.Gateway = new(r.gateway.GetStatus())
	}
	status.IsSettled = len(status.Reasons) == 0
	for _, p := range r.byConnection {
		status.Counters.MalformedMessages += p.Counters().Malformed
	}
	return status
}

// listReasons returns why the reflector is not settled.
func (r *Reflector) listReasons() (reasons api.Reasons) {
	reasons.AddIf(!r.recovery.isServing, api.Reason{Kind: api.ReasonCatchingUp})
	reasons.AddIf(r.isDrained, api.Reason{Kind: api.ReasonDrained})
	reasons.AddIf(r.disk.HasFailed(), api.Reason{Kind: api.ReasonDiskFailing})
	reasons = append(reasons, listQuarantineReasons(r.server)...)
	unsavedCount := r.disk.CountUnsaved()
	reasons.AddIf(unsavedCount >= maxSettledUnsavedCount, api.Reason{Kind: api.ReasonDiskBacklog, Count: unsavedCount})
	awaited, skipped := r.server.Tracker.ListUncovered()
	if r.recovery.areSwitchesAwaited {
		awaited, skipped = append(awaited, skipped...), nil
	}
	for _, rack := range r.server.ListAwaitedRacks() {
		reasons = append(reasons, api.Reason{Kind: api.ReasonRackAwaited, Rack: rack})
	}
	for _, id := range awaited {
		reasons = append(reasons, api.Reason{Kind: api.ReasonSourceAwaited, Peer: id})
	}
	for _, id := range skipped {
		reasons = append(reasons, api.Reason{Kind: api.ReasonSourceSkipped, Peer: id})
	}
	isConnected := map[fabric.RouterID]bool{}
	for _, p := range r.byEndpoint {
		isConnected[p.id] = true
	}
	for _, configured := range r.config.Mesh {
		reasons.AddIf(!isConnected[configured.RouterID], api.Reason{Kind: api.ReasonSessionDown, Peer: configured.RouterID})
	}
	for _, id := range r.networks.vote.member.ListUnconfirmed() {
		reasons.AddIf(id != r.config.RouterID, api.Reason{Kind: api.ReasonMeshUnconfirmed, Peer: id})
	}
	for _, configured := range r.config.Switches {
		reasons.AddIf(!isConnected[configured.RouterID], api.Reason{Kind: api.ReasonSessionDown, Peer: configured.RouterID})
	}
	for _, p := range r.connections {
		if !p.isClosed && p.IsStarted() {
			reasons.AddSession(p.id, p.describeState())
		}
	}
	return reasons
}

func (p *peer) describeState() string {
	switch {
	case p.isAbsent:
		return "suspended"
	case p.neighbor != nil && !p.status.IsServing:
		return "catching-up"
	case p.neighbor != nil && !p.HasClockSamples(), p.neighbor == nil && (!p.isReady || !p.replica.IsServed()),
		p.neighbor != nil && !p.replica.HasBeenFlushed(), !p.replica.IsReconciled(), !p.replica.IsStreamCurrent():
		return "syncing"
	}
	return "synchronized"
}

// GetPeers describes the configured peers, then the others that are connected.
func (r *Reflector) GetPeers(now fabric.Instant) (peers []api.PeerInfo) {
	for _, configured := range r.config.Mesh {
		peers = append(peers, api.PeerInfo{RouterID: configured.RouterID, Address: configured.Address, Role: "reflector", State: "connecting"})
	}
	for _, configured := range r.config.Switches {
		peers = append(peers, api.PeerInfo{RouterID: configured.RouterID, Address: configured.Address, Role: "switch", State: "connecting"})
	}
	for _, p := range r.connections {
		if p.isClosed || !p.IsStarted() {
			continue
		}
		index := slices.IndexFunc(peers, func(info api.PeerInfo) bool { return info.RouterID == p.id })
		if index < 0 {
			index, peers = len(peers), append(peers, api.PeerInfo{Role: "switch"})
		}
		p.Describe(now, &peers[index])
		peers[index].State, peers[index].IsActive = p.describeState(), p.isActive || p.neighbor != nil
	}
	return r.appendStandardPeers(now, peers)
}

func (r *Reflector) describeMembers(rack fabric.RackID) (members []api.MemberInfo) {
	for _, attachment := range r.attachments.byRack[rack] {
		if attachment.IsRemoved {
			continue
		}
		_, isReachable := slices.BinarySearch(r.topology.Reachable, attachment.Switch)
		members = append(members, api.MemberInfo{
			Switch: attachment.Switch, State: attachment.State.String(), Sequence: attachment.Sequence, IsReachable: isReachable,
			IsThirdParty: attachment.Endpoint.IsThirdParty(),
		})
	}
	return members
}

// GetEthernetSegments describes the racks in selected, or else every rack, in ascending order.
func (r *Reflector) GetEthernetSegments(selected ...fabric.RackID) (racks []api.EthernetSegmentInfo) {
	for _, rack := range node.SelectRacks(slices.Sorted(maps.Keys(r.attachments.byRack)), selected) {
		if members := r.describeMembers(rack); len(members) > 0 {
			racks = append(racks, api.EthernetSegmentInfo{Rack: rack, ESI: r.formatESI(rack), Members: members})
		}
	}
	return racks
}

// CheckComplete returns an error that wraps node.ErrNotReady until the reflector has recovered, and while it quarantines
// vni, or with zero any tenant segment.
func (r *Reflector) CheckComplete(vni fabric.VNI) error {
	if !r.recovery.isServing {
		return fmt.Errorf("%w: the reflector is catching up", node.ErrNotReady)
	}
	return r.checkQuarantine(vni)
}

// GetAddress returns the record of key in GetAddressView, which may be a tombstone.
func (r *Reflector) GetAddress(key fabric.Key) (info api.AddressInfo, isKnown bool) {
	info.Address, isKnown = r.GetAddressView().Present(r.server.GetAddress(key))
	info.ESI, info.Members = r.formatESI(info.Rack), r.describeMembers(info.Rack)
	return info, isKnown
}

// VisitSegments implements node.TableReader.
func (r *Reflector) VisitSegments(visit func(fabric.VNI, node.SegmentState)) {
	for _, vni := range r.server.ListVNIs() {
		visit(vni, node.SegmentComplete)
	}
}

// VisitAddresses implements node.TableReader.
func (r *Reflector) VisitAddresses(vni fabric.VNI, visit func(fabric.MAC, fabric.RackID)) {
	if s := r.server.GetTable(vni); s != nil {
		s.VisitLive(visit)
	}
}

// VisitNextHops implements node.TableReader.
func (r *Reflector) VisitNextHops(func(fabric.RackID, fabric.RouterID)) {}

// GetChanges returns the latest changes of key that are still in the change log, newest first.
func (r *Reflector) GetChanges(key fabric.Key) (changes []api.AddressChange) {
	for record, appliedAt := range r.server.ListChanges(key) {
		if changes = append(changes, api.AddressChange{Address: record, AppliedAt: appliedAt}); len(changes) == maxListedChanges {
			break
		}
	}
	return changes
}

// GetTable returns the records of vni for reading until the next input, or nil.
func (r *Reflector) GetTable(vni fabric.VNI) *table.Segment { return r.server.GetTable(vni) }
