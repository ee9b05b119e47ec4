package explore

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/readiness"
	"bilvane.example/evpn/internal/replica"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

// reflectorHost mirrors addresses.go, recovery.go, peers.go and barriers.go of package reflector. It commits
// each change at once, because a crash with an old disk covers the loss of the latest ones.
type reflectorHost struct {
	*process
	server *replica.Server
	peers  [nodeCount]*replica.Peer
	// switchStartedAt is the true start of each switch, the earliest instant that its Uptime can yield.
	switchStartedAt [nodeCount]fabric.Instant
	// hasRefusedRoutes means that the lease of a route since the last Barrier had expired.
	hasRefusedRoutes [nodeCount]bool
	// barriers holds the unanswered ones of switches. The ID of a Barrier is the version of its route.
	barriers []barrier
	// unread is the disk of the start, until its record is restored.
	stored, unread disk
	loading        loading
	// requiresMesh is set only with Configuration.RequiresMesh.
	requiresMesh bool
}

type barrier struct {
	peer, replica         nodeIndex
	id                    uint64
	isAsked, isReplicated bool
}

func newReflectorHost(p *process, seed uint64, stored disk) *reflectorHost {
	h := &reflectorHost{process: p, stored: stored, loading: loading{isActive: p.cache.configuration.HasLargeTable}}
	h.server = replica.NewServer(p.now, replica.ServerConfig{RouterID: p.self.getRouterID(), TombstoneRetention: tickDuration, Seed: seed, Parameters: &p.parameters}, h)
	for _, peer := range p.cache.configuration.peers[p.self] {
		h.peers[peer], h.switchStartedAt[peer] = h.server.AddPeer(p.now, peer.getRouterID(), peer.isReflector()), 1
	}
	h.requiresMesh = p.cache.configuration.RequiresMesh && stored == disk{}
	h.server.BeginRestore(stored.retention)
	for h.unread = stored; h.server.IsRestoring() && !p.cache.configuration.RestoresOnTimers; {
		h.advanceRestore()
	}
	return h
}

// advanceRestore reads the disk's record, or else finishes the restore.
func (h *reflectorHost) advanceRestore() {
	if getVersion(&h.unread.record) == 0 {
		h.server.FinishRestore(h.now, true)
	} else {
		loaded := table.NewSegment(addressKey.VNI)
		loaded.Merge(&h.unread.record)
		h.server.RestoreTable(loaded)
	}
	h.unread = disk{}
}

func (h *reflectorHost) ReadClock(fabric.Instant) fabric.Timestamp { return getFabricTime(h.tick) }

func (*reflectorHost) RecordAddress(fabric.Instant, *table.Segment, *fabric.Address, fabric.RackID, bool) {
}
func (*reflectorHost) RecordDeletion(fabric.Instant, *fabric.Address, bool) {}
func (*reflectorHost) RecordBinding(_, _ *fabric.Binding)                   {}

func (h *reflectorHost) CloseSessions(fabric.Instant) {
	for peer := range nodeCount {
		if h.sessions[peer].isOpen {
			h.process.closeSession(peer)
		}
		h.sessions[peer].isSilent = false
	}
}

func (h *reflectorHost) openSession(peer nodeIndex) {
	if !peer.isReflector() {
		h.peers[peer].Racks.Add(peer.getRack())
		h.peers[peer].ImportsAll = h.cache.configuration.importsAll(peer)
	}
	h.peers[peer].OpenSession(reflectorSession{transport{h.process, peer}, h})
}

func (h *reflectorHost) closeSession(peer nodeIndex) {
	h.peers[peer].CloseSession(h.now)
	h.hasRefusedRoutes[peer], h.loading.isRequested[peer] = false, false
	h.barriers = slices.DeleteFunc(h.barriers, func(b barrier) bool { return b.peer == peer })
	for index := range h.barriers {
		if b := &h.barriers[index]; b.replica == peer {
			b.isAsked = false
		}
	}
}

func (h *reflectorHost) setSuspended(peer nodeIndex, isSuspended bool) {
	h.peers[peer].SetSuspended(h.now, isSuspended)
}

func (h *reflectorHost) handleInput(in input) {
	if in.kind == inputPeerStart {
		h.switchStartedAt[in.peer] = h.now
	}
	if in.kind == inputTimer && h.server.IsRestoring() {
		h.advanceRestore()
	} else if in.kind == inputTimer {
		h.loading.isActive = false
	}
}

func (h *reflectorHost) handleMessage(peer nodeIndex, message wire.Message) error {
	switch message := message.(type) {
	case *wire.Introduction:
		if !peer.isReflector() {
			message.Uptime = h.now.Sub(h.switchStartedAt[peer])
		}
	case *wire.MarkerAck:
		if err := h.offerLargeSegment(peer); err != nil {
			return err
		}
	case *wire.Lease:
		// It stands for a route whose lease has expired.
		h.hasRefusedRoutes[peer] = true
	case *wire.Barrier:
		h.receiveBarrier(peer, message.ID)
	case *wire.BarrierAck:
		for index := range h.barriers {
			if b := &h.barriers[index]; b.isAsked && b.replica == peer && b.id == message.ID {
				b.isAsked, b.isReplicated = false, !message.IsRefused
			}
		}
	}
	_, err := h.peers[peer].HandleMessage(h.now, message)
	return err
}

func (h *reflectorHost) receiveBarrier(peer nodeIndex, id uint64) {
	isRefused := h.peers[peer].TakeDropped() || h.hasRefusedRoutes[peer]
	switch h.hasRefusedRoutes[peer] = false; {
	case isRefused:
		h.send(peer, &wire.BarrierAck{ID: id, IsRefused: true})
	case peer.isReflector():
		h.acknowledge(peer, id)
	default:
		h.barriers = append(h.barriers, barrier{peer: peer, id: id})
	}
}

func (h *reflectorHost) acknowledge(peer nodeIndex, id uint64) {
	h.effects.acknowledged = max(h.effects.acknowledged, version(id))
	h.send(peer, &wire.BarrierAck{ID: id})
}

func (h *reflectorHost) answerBarriers() {
	hasMesh := slices.ContainsFunc(h.sessions[:S1], func(s sessionState) bool { return s.isOpen })
	for index := range h.barriers {
		b := &h.barriers[index]
		for peer := range S1 {
			if !b.isReplicated && (!b.isAsked || h.sessions[b.replica].isSuspended) && h.sessions[peer].isWorking() && h.peers[peer].IsIntroduced() {
				b.isAsked, b.replica = true, peer
				h.peers[peer].SendRecords([]fabric.Key{addressKey})
				h.send(peer, &wire.Barrier{ID: b.id})
			}
		}
	}
	h.barriers = slices.DeleteFunc(h.barriers, func(b barrier) bool {
		isDue := (b.isReplicated || !hasMesh) && h.server.Tracker.HasRecovered()
		if isDue {
			h.peers[b.peer].SendRecords([]fabric.Key{addressKey})
			h.acknowledge(b.peer, b.id)
		}
		return isDue
	})
}

func (h *reflectorHost) advance() (hasWork bool) {
	peers := h.cache.configuration.peers[h.self]
	mayRecover := h.server.Tracker.HasRecovered() || slices.ContainsFunc(h.sessions[:], func(s sessionState) bool { return s.isWorking() })
	for _, peer := range peers {
		h.peers[peer].SetAbsence(h.now, readiness.Absence{IsSilent: mayRecover && h.sessions[peer].isSilent})
	}
	h.requiresMesh = (h.requiresMesh || h.cache.configuration.RequiresMesh && h.server.HasLostRecords()) && !h.server.Tracker.HasRecovered()
	h.server.Tracker.RequireMesh(h.requiresMesh)
	hasAnswered := h.answerLargeSegment()
	hasWork = h.server.Advance(h.now) || hasAnswered
	h.answerBarriers()
	for _, peer := range peers {
		h.flushPeer(peer)
	}
	current := h.getTable()
	hasWork, h.stored = hasWork || current != h.stored, current
	if !h.server.IsRestoring() {
		h.server.RecordStored(current.retention)
	}
	return hasWork
}

func (h *reflectorHost) getTable() disk {
	record, _ := h.server.GetAddress(addressKey)
	retention, unread := h.server.GetRetention(), &h.unread
	isBehind := retention.Horizon > max(unread.retention.VerifiedAt, unread.retention.Horizon)
	isDiscarded := isBehind && !unread.record.IsWithdrawn() && unread.record.GetClaimTime() < retention.Horizon
	if !isDiscarded && unread.record.Supersedes(&record) {
		record = unread.record
	}
	return disk{record, retention}
}

func (h *reflectorHost) flushPeer(peer nodeIndex) {
	session, p := &h.sessions[peer], h.peers[peer]
	if !session.isOpen || session.pacing == pacingBlocked || session.isSuspended && !peer.isReflector() {
		return
	}
	var offerDelay time.Duration
	if session.pacing == pacingLazy {
		offerDelay = time.Hour
	}
	h.parameters.OfferQuietTime, h.parameters.MaxOfferDelay = offerDelay, offerDelay
	p.SendChanges(h.now, session.pacing != pacingLazy, false)
	if p.CountRequests(h.now) > 0 && !session.isSuspended {
		p.SendAnswers()
	}
}

func (h *reflectorHost) fillView(v *view) {
	awaited, _ := h.server.Tracker.ListUncovered()
	v.table, v.hasTable = h.getTable(), h.server.Tracker.HasRecovered()
	v.requiresMesh = h.requiresMesh && !v.hasTable
	v.isComplete, v.hasTimer = v.hasTable && len(awaited) == 0, h.loading.isActive || h.server.IsRestoring()
}

// reflectorSession implements replica.Session.
type reflectorSession struct {
	transport
	host *reflectorHost
}

func (s reflectorSession) AdmitAddress(now fabric.Instant, record *fabric.Address, isRoute bool) bool {
	server := s.host.server
	if !isRoute {
		return record.Rack == s.peer.getRack() || s.host.peers[s.peer].AcceptsCopies(record.VNI)
	}
	if record.IsWithdrawn() {
		record.Withdraw(server.GetWithdrawalTime(now), record.IsTimeout())
	}
	current, isKnown := server.GetAddress(record.Key)
	return !isKnown || record.Supersedes(&current)
}

func (reflectorSession) AdmitBinding(*fabric.Binding, bool) bool { return false }

func (s reflectorSession) SendRackSegments() {
	if record, _ := s.host.server.GetAddress(addressKey); record.Location() == s.peer.getRack() ||
		s.host.peers[s.peer].ImportsAll && getVersion(&record).isLive() {
		s.Send(&wire.RackSegments{VNIs: []fabric.VNI{addressKey.VNI}})
	}
}
