package explore

import (
	"iter"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/recovery"
	"bilvane.example/evpn/internal/replication/replica"
	"bilvane.example/evpn/internal/replication/table"
)

// switchHost mirrors replica.go, feed.go, lease.go and advertise.go of package edge.
type switchHost struct {
	*process
	client   *replica.Client
	feeds    [nodeCount]*replica.Feed
	racks    table.RackSet
	imported *replica.Import
	// isInstalled means that imported is complete, isComplete that the client is, and hasTable that it has been.
	isInstalled, isComplete, hasTable bool
	// watermark is the highest that any reflector has stated.
	watermark fabric.Timestamp
	// route is the unacknowledged advertisement, if its version is not zero. sentTo has its receivers.
	route  locationEpoch
	sentTo [nodeCount]routeState
	// answeredAt is the last tick at which the switch, in its first life, had a reflector and no unacknowledged route.
	answeredAt   fabric.Timestamp
	hasRestarted bool
}

type routeState uint8

const (
	routeUnsent routeState = iota
	routeSentAsStandby
	routeSentWithBarrier
)

func newSwitchHost(p *process, seed uint64) *switchHost {
	h, importsAll := &switchHost{process: p, hasRestarted: seed != firstStartCount}, p.cache.configuration.importsAll(p.self)
	h.racks.Add(p.self.getRack())
	h.client = replica.NewClient(replica.ClientConfig{Racks: &h.racks, ImportsAll: importsAll, Seed: seed, Parameters: &p.parameters}, h)
	for _, peer := range p.cache.configuration.peers[p.self] {
		h.feeds[peer] = h.client.AddFeed(p.now, peer.getRouterID())
	}
	if !p.cache.configuration.ImportsOnDemand && !importsAll {
		h.JoinSegment(p.now, addressKey.VNI)
	}
	return h
}

func (h *switchHost) FindImport(fabric.VNI) *replica.Import { return h.imported }

func (*switchHost) PrefetchImports([]fabric.Address) {}

func (h *switchHost) ListImports() iter.Seq[*replica.Import] {
	return func(yield func(*replica.Import) bool) {
		if h.imported != nil {
			yield(h.imported)
		}
	}
}

func (h *switchHost) JoinSegment(_ fabric.Instant, vni fabric.VNI) *replica.Import {
	if h.imported == nil {
		h.imported = &replica.Import{}
		h.client.Join(h.imported, vni)
	}
	return h.imported
}

func (h *switchHost) InstallTable(fabric.Instant, *replica.Import) {
	h.isInstalled = true
	h.recordLocation()
}

func (*switchHost) ConfirmTable(fabric.Instant, *replica.Import) {}

func (h *switchHost) MergeAddress(_ fabric.Instant, imported *replica.Import, record *fabric.Address, _ bool) bool {
	_, isApplied := imported.Merge(record)
	if isApplied {
		h.recordLocation()
	}
	if isApplied && getVersion(record) > h.route.version {
		h.setRoute(locationEpoch{})
	}
	return isApplied
}

func (*switchHost) MergeBinding(fabric.Instant, *replica.Import, *fabric.Binding, bool) bool {
	return false
}

// VerifyAddress does nothing. A new advertisement would be a move, and would hide the loss of the record.
func (*switchHost) VerifyAddress(fabric.Instant, *replica.Import, *fabric.Address) {}

// GetRackAnswerTime is zero after a restart, because the model's rack announces no VM again.
func (h *switchHost) GetRackAnswerTime(*fabric.Address) fabric.Timestamp { return h.answeredAt }

func (h *switchHost) ReadClock(fabric.Instant) fabric.Timestamp { return getFabricTime(h.tick) }

func (*switchHost) VerifyJoinRoutes(fabric.Instant) {}

func (*switchHost) PollRacks(_, _ fabric.Instant) bool { return true }

func (h *switchHost) RecordDeletion(fabric.Instant, *replica.Import, *fabric.Address) {
	h.recordLocation()
}

func (h *switchHost) getRecord() (record fabric.Address) {
	if h.imported != nil {
		record, _ = h.imported.Get(addressKey.MAC)
	}
	return record
}

func (h *switchHost) recordLocation() {
	h.effects.locations = append(h.effects.locations, getVersion(new(h.getRecord())))
}

func (h *switchHost) openSession(peer nodeIndex) {
	h.feeds[peer].OpenSession(h.now, transport{h.process, peer})
}

func (h *switchHost) closeSession(peer nodeIndex) {
	h.feeds[peer].CloseSession()
	h.sentTo[peer] = routeUnsent
}

func (h *switchHost) setSuspended(peer nodeIndex, isSuspended bool) {
	h.feeds[peer].SetSuspended(isSuspended)
}

func (h *switchHost) handleInput(in input) {
	switch in.kind {
	case inputTick:
		if _, hasFeed := h.selectFeed(); hasFeed && !h.hasRestarted && h.route.version == 0 {
			h.answeredAt = getFabricTime(h.tick)
		}
		h.setRoute(locationEpoch{})
	case inputLeave:
		if h.client.Leave(h.imported) {
			h.imported, h.isInstalled = nil, false
		}
	case inputAnnounce:
		h.JoinSegment(h.now, addressKey.VNI)
		h.setRoute(in.locationEpoch)
	default:
		h.JoinSegment(h.now, addressKey.VNI)
	}
}

func (h *switchHost) setRoute(route locationEpoch) {
	h.route, h.sentTo = route, [nodeCount]routeState{}
}

func (h *switchHost) handleMessage(peer nodeIndex, message wire.Message) error {
	switch message := message.(type) {
	case *wire.Introduction:
		h.watermark = max(h.watermark, message.Watermark)
	case *wire.Progress:
		h.watermark = max(h.watermark, message.Watermark)
	case *wire.RackSegments:
		h.JoinSegment(h.now, addressKey.VNI)
	case *wire.BarrierAck:
		if version(message.ID) == h.route.version && message.IsRefused {
			h.sentTo[peer] = routeUnsent
		} else if version(message.ID) == h.route.version {
			h.effects.acknowledged = h.route.version
			h.setRoute(locationEpoch{})
		}
	}
	_, err := h.feeds[peer].HandleMessage(h.now, message)
	return err
}

func (h *switchHost) isUsable(peer nodeIndex) bool {
	return h.sessions[peer].isWorking() && h.feeds[peer].IsIntroduced()
}

// selectFeed returns the active feed.
func (h *switchHost) selectFeed() (active nodeIndex, isFound bool) {
	for _, peer := range h.cache.configuration.peers[h.self] {
		if h.isUsable(peer) && (!isFound || h.feeds[peer].IsComplete() && !h.feeds[active].IsComplete()) {
			active, isFound = peer, true
		}
	}
	return active, isFound
}

func (h *switchHost) advance() (hasWork bool) {
	peers := h.cache.configuration.peers[h.self]
	active, hasFeed := h.selectFeed()
	if !hasFeed {
		// The lease epoch ends.
		h.setRoute(locationEpoch{})
	}
	for _, peer := range peers {
		rank := replica.Standby
		if hasFeed && peer == active {
			rank = replica.Active
		}
		h.feeds[peer].SetRank(rank)
		h.feeds[peer].SetAbsence(recovery.Absence{IsSilent: h.sessions[peer].isSilent})
	}
	if h.client.Advance(h.now); h.client.HasTombstonesDue() {
		h.client.CollectTombstones()
	}
	h.isComplete = h.client.IsComplete()
	if h.hasTable = h.hasTable || h.isComplete; h.hasTable && !h.isInstalled && h.cache.configuration.importsAll(h.self) {
		h.InstallTable(h.now, nil)
	}
	for _, peer := range peers {
		if h.isUsable(peer) {
			h.flushFeed(peer, peer == active)
		}
	}
	return h.client.HasTombstonesDue()
}

func (h *switchHost) flushFeed(peer nodeIndex, isActive bool) {
	f, pace, expected := h.feeds[peer], h.sessions[peer].pacing, routeUnsent
	isDue := pace == pacingImmediate || f.HasUrgentOutput()
	if isActive {
		expected = routeSentWithBarrier
	} else if isDue && h.cache.configuration.SendsStandbyRoutes {
		expected = routeSentAsStandby
	}
	if h.route.version != 0 && h.sentTo[peer] < expected {
		h.sentTo[peer] = expected
		if h.send(peer, &wire.Addresses{Records: []fabric.Address{h.route.buildRecord()}}); isActive {
			h.send(peer, &wire.Barrier{ID: uint64(h.route.version)})
		}
	}
	if isDue {
		f.Flush()
	}
	if pace != pacingBlocked && f.HasRequests() {
		f.SendAnswers()
	}
}

func (h *switchHost) fillView(v *view) {
	_, hasFeed := h.selectFeed()
	v.table.record, v.table.retention.Watermark = h.getRecord(), h.watermark
	v.hasTable, v.isImporting, v.isOnline, v.route = h.isInstalled, h.imported != nil, h.hasTable && hasFeed, h.route.version
	v.isComplete = h.isComplete
	for _, peer := range h.cache.configuration.peers[h.self] {
		v.isComplete = v.isComplete && (!h.isUsable(peer) || h.feeds[peer].IsSynchronized())
	}
}
