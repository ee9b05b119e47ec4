package explore

import (
	"iter"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/durability"
	"bilvane.example/evpn/internal/replication/recovery"
	"bilvane.example/evpn/internal/replication/replica"
	"bilvane.example/evpn/internal/replication/table"
)

// The first life of a node has this start count, and its table this incarnation.
const firstStartCount, firstIncarnation = 1, 1<<16 | 1

// reflectorHost mirrors addresses.go, recovery.go and peers.go of package reflector. It commits
// each change at once, because a crash with an old disk covers the loss of the latest ones.
type reflectorHost struct {
	*process
	server *replica.Server
	peers  [nodeCount]*replica.Peer
	// switchStartedAt is the true start of each switch, the earliest instant that its Uptime can yield.
	switchStartedAt [nodeCount]fabric.Instant
	// open holds the open sessions. The ID of a switch's Barrier is the version of its route.
	open     [nodeCount]*reflectorSession
	barriers *durability.Barriers[*reflectorSession]
	// incarnations holds the last of each reflector. lostAt is the latest restart that this one knows of.
	incarnations [S1]wire.Incarnation
	lostAt       fabric.Timestamp
	// unread is the disk of the start, until its record is restored.
	stored, unread disk
	loading        loading
	// requiresMesh is set only with Configuration.RequiresMesh.
	requiresMesh bool
}

// instantDisk implements durability.Disk.
type instantDisk struct{}

func (instantDisk) AddBarrier() durability.Position   { return 0 }
func (instantDisk) IsStored(durability.Position) bool { return true }

func newReflectorHost(p *process, seed uint64, stored disk) *reflectorHost {
	h := &reflectorHost{process: p, stored: stored, loading: loading{isActive: p.cache.configuration.HasLargeTable}}
	h.server = replica.NewServer(p.now, replica.ServerConfig{RouterID: p.self.getRouterID(), TombstoneRetention: tickDuration, Seed: seed, Parameters: &p.parameters}, h)
	for _, peer := range p.cache.configuration.peers[p.self] {
		h.peers[peer], h.switchStartedAt[peer] = h.server.AddPeer(p.now, peer.getRouterID(), peer.isReflector()), 1
	}
	h.barriers = durability.NewBarriers[*reflectorSession](durability.BarrierConfig{Disk: instantDisk{}, Observer: node.NopObserver{}, Parameters: &p.parameters})
	if h.lostAt = startTime - 1; seed != firstStartCount {
		h.recordLoss()
	}
	h.requiresMesh = p.cache.configuration.RequiresMesh && stored == disk{}
	h.server.BeginRestore(node.StoreMetadata{Retention: stored.retention})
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

// recordLoss dates a restart after every claim of this tick.
func (h *reflectorHost) recordLoss() { h.lostAt = getFabricTime(h.tick).Add(time.Second) }

// ReadClock takes a past instant for that of the latest restart. A fingerprint keeps only the order of instants.
func (h *reflectorHost) ReadClock(at fabric.Instant) fabric.Timestamp {
	if at < h.now {
		return h.lostAt
	}
	return getFabricTime(h.tick)
}

// ListLinkedRacks yields none. An announcement would be a move, and a denial would hide that evidence is lacking.
func (*reflectorHost) ListLinkedRacks() iter.Seq[fabric.RackID] {
	return slices.Values([]fabric.RackID(nil))
}

func (*reflectorHost) GetLinkVersion() uint64 { return 0 }

func (*reflectorHost) IsRackRetired(fabric.RackID) bool { return false }

func (*reflectorHost) RecordAddress(fabric.Instant, *table.Segment, *fabric.Address, fabric.RackID, bool) {
}
func (*reflectorHost) RecordDeletion(fabric.Instant, *fabric.Address, bool) {}
func (*reflectorHost) RecordBinding(_, _ *fabric.Binding)                   {}

func (h *reflectorHost) CloseSessions(fabric.Instant) {
	h.recordLoss()
	for peer := range nodeCount {
		if h.sessions[peer].isOpen {
			h.process.closeSession(peer)
		}
	}
}

func (h *reflectorHost) openSession(peer nodeIndex) {
	if !peer.isReflector() {
		h.peers[peer].SetRacks(peer.getRack())
		h.peers[peer].SetImportsAll(h.cache.configuration.importsAll(peer))
	}
	h.open[peer] = &reflectorSession{transport: transport{h.process, peer}, host: h}
	h.peers[peer].OpenSession(h.open[peer])
}

func (h *reflectorHost) closeSession(peer nodeIndex) {
	h.peers[peer].CloseSession(h.now)
	h.open[peer], h.loading.isRequested[peer] = nil, false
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
		} else if message.Incarnation != h.incarnations[peer] {
			if h.incarnations[peer] = message.Incarnation; message.Incarnation != firstIncarnation {
				h.recordLoss()
			}
		}
	case *wire.MarkerAck:
		if err := h.offerLargeSegment(peer); err != nil {
			return err
		}
	case *wire.Lease:
		// It stands for a route whose lease has expired.
		h.open[peer].barrierState.RefuseRoutes()
	case *wire.Barrier:
		h.barriers.ReceiveBarrier(h.open[peer], message.ID)
	case *wire.BarrierAck:
		h.barriers.ReceiveAcknowledgement(h.now, h.open[peer], message)
	}
	_, err := h.peers[peer].HandleMessage(h.now, message)
	return err
}

func (h *reflectorHost) advance() (hasWork bool) {
	peers := h.cache.configuration.peers[h.self]
	mayRecover := h.server.Tracker.HasRecovered() || slices.ContainsFunc(h.sessions[:], func(s sessionState) bool { return s.isWorking() })
	for _, peer := range peers {
		h.peers[peer].SetAbsence(h.now, recovery.Absence{IsSilent: mayRecover && h.sessions[peer].isSilent})
	}
	h.requiresMesh = (h.requiresMesh || h.cache.configuration.RequiresMesh && h.server.HasLostRecords()) && !h.server.Tracker.HasRecovered()
	h.server.Tracker.RequireMesh(h.requiresMesh)
	hasAnswered := h.answerLargeSegment()
	hasWork = h.server.Advance(h.now) || hasAnswered
	mesh := slices.DeleteFunc(slices.Clone(h.open[:S1]), func(s *reflectorSession) bool { return s == nil })
	h.barriers.Answer(h.now, mesh, h.server.IsWhole(), 0)
	for _, peer := range peers {
		h.flushPeer(peer)
	}
	current := h.getTable()
	if h.server.HasUnverifiedRecords() && !h.server.IsWhole() {
		// A restart must find the unverified records on the disk again.
		return hasWork
	}
	hasWork, h.stored = hasWork || current != h.stored, current
	if !h.server.IsRestoring() {
		h.server.RecordStored(current.retention)
	}
	return hasWork
}

func (h *reflectorHost) getTable() disk {
	record, _ := h.server.GetAddress(addressKey)
	retention, unread := h.server.GetRetention(), &h.unread
	isBehind := retention.Watermark > max(unread.retention.VerifiedAt, unread.retention.Watermark)
	isDiscarded := isBehind && !unread.record.IsWithdrawn() && unread.record.GetClaimTime() < retention.Watermark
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
	if p.CountRequests(h.now) > 0 {
		p.SendAnswers()
	}
}

func (h *reflectorHost) fillView(v *view) {
	awaited, _ := h.server.Tracker.ListUncovered()
	v.table, v.hasTable = h.getTable(), h.server.IsWhole()
	if v.stored = v.table; h.server.HasUnverifiedRecords() && !v.hasTable {
		v.stored = h.stored
	}
	v.requiresMesh = h.requiresMesh && !v.hasTable
	v.isComplete, v.hasTimer = v.hasTable && len(awaited) == 0, h.loading.isActive || h.server.IsRestoring() || h.server.HasUnverifiedRecords() && h.server.Tracker.HasFlushedSources()
}

// reflectorSession implements replica.Session and durability.Session.
type reflectorSession struct {
	transport
	host         *reflectorHost
	barrierState durability.BarrierState
}

func (s *reflectorSession) GetBarrierState() *durability.BarrierState { return &s.barrierState }
func (s *reflectorSession) GetReplica() *replica.Peer                 { return s.host.peers[s.peer] }

func (s *reflectorSession) GetSessionStatus() durability.SessionStatus {
	return durability.SessionStatus{IsReflector: s.peer.isReflector(), IsClosed: s.host.open[s.peer] != s, IsSuspended: s.host.sessions[s.peer].isSuspended}
}

func (s *reflectorSession) AdmitAddress(now fabric.Instant, record *fabric.Address, isRoute bool) bool {
	server := s.host.server
	if !isRoute {
		return record.Rack == s.peer.getRack() || s.host.peers[s.peer].AcceptsCopies(record.VNI)
	}
	if s.barrierState.AddClaim(record); record.IsWithdrawn() {
		record.Withdraw(server.GetWithdrawalTime(now), record.IsTimeout())
	}
	current, isKnown := server.GetAddress(record.Key)
	return !isKnown || record.Supersedes(&current)
}

func (*reflectorSession) AdmitBinding(*fabric.Binding, bool) bool { return false }

func (s *reflectorSession) SendRackSegments() {
	if record, _ := s.host.server.GetAddress(addressKey); record.Location() == s.peer.getRack() ||
		s.host.peers[s.peer].ImportsAll && getVersion(&record).isLive() {
		s.Send(&wire.RackSegments{VNIs: []fabric.VNI{addressKey.VNI}})
	}
}
