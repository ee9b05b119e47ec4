package reflector

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
	"bilvane.example/evpn/internal/replication/table"
)

// The first switch has rack 1, and the second rack 2.
var (
	meshPeer     = peeringtest.NewIdentity(1)
	self         = peeringtest.NewIdentity(2)
	firstSwitch  = peeringtest.NewIdentity(3)
	secondSwitch = peeringtest.NewIdentity(4)
	stranger     = peeringtest.NewIdentity(5)
)

// fixture is a serving reflector with both switches connected, which has skipped meshPeer. It is also the reflector's store.
type fixture struct {
	*peeringtest.Harness
	host          variableHost
	reflector     *Reflector
	first, second *peeringtest.Peer
	// pending is the commit in progress. It succeeds at the next step unless isDiskHeld is set.
	pending    *node.StoreBatch
	isDiskHeld bool
}

func (f *fixture) Commit(batch *node.StoreBatch) { f.pending = batch }

func (f *fixture) finishCommit(err error) {
	f.pending = nil
	f.reflector.HandleCommit(f.Now, err)
}

// newStartingFixture returns a reflector with an empty disk and no peer.
func newStartingFixture() *fixture { return newFixtureWithMesh([]config.Peer{meshPeer}) }

func newFixtureWithMesh(mesh []config.Peer, furtherSwitches ...config.Client) *fixture {
	settings := config.Reflector{
		Process: config.Process{Listen: self.Address}, Router: config.Router{RouterID: self.RouterID, ASN: peeringtest.ASN},
		Mesh:     mesh,
		Switches: []config.Client{{Peer: firstSwitch, Racks: []fabric.RackID{1}}, {Peer: secondSwitch, Racks: []fabric.RackID{2}}},
	}
	settings.Switches = append(settings.Switches, furtherSwitches...)
	settings.ApplyDefaults()
	harness, environment := peeringtest.NewHarness()
	f := &fixture{Harness: harness}
	environment.Host = &f.host
	f.reflector = New(settings, environment, f)
	f.Machine, f.BeforeStep = f.reflector, func() {
		if f.pending != nil && !f.isDiskHeld {
			f.finishCommit(nil)
		}
	}
	return f
}

// newFirstStartFixture is newStartingFixture in a fabric that has never run.
func newFirstStartFixture() *fixture {
	f := newStartingFixture()
	f.IsFirstStart = true
	return f
}

// newRestartedFixture returns a reflector without a peer, whose disk has the empty table of one that has recovered.
func newRestartedFixture() *fixture {
	f := newStartingFixture()
	f.reflector.BeginRestore(node.StoreMetadata{SavedAt: f.GetFabricTime()})
	f.reflector.FinishRestore(true)
	f.reflector.Advance(f.Now)
	return f
}

func newFixture(tb testing.TB) *fixture {
	tb.Helper()
	f := newRestartedFixture()
	f.first, f.second = f.connectSwitch(firstSwitch, 1), f.connectSwitch(secondSwitch, 2)
	if f.RunFor(config.DefaultRecoveryTimeout); !f.reflector.GetStatus(f.Now).IsServing {
		tb.Fatalf("the reflector does not serve: %+v", f.reflector.GetPeers(f.Now))
	}
	return f
}

func (f *fixture) connectSwitch(identity config.Peer, rack fabric.RackID) *peeringtest.Peer {
	p := f.OpenSession(identity, wire.RoleSwitch)
	f.introduceSwitch(p, rack, peeringtest.NewIntroduction())
	return p
}

func (f *fixture) introduceSwitch(p *peeringtest.Peer, rack fabric.RackID, introduction *wire.Introduction) {
	f.send(p, &wire.Hello{Racks: []fabric.RackID{rack}}, introduction, &wire.FeedMode{IsActive: true}, &wire.Signal{Kind: wire.Ready})
}

// raiseWatermark connects meshPeer, which proves that the table has every tombstone below watermark, states watermark and disconnects.
func (f *fixture) raiseWatermark(watermark fabric.Timestamp) {
	p := f.Connect(meshPeer, wire.RoleReflector)
	f.send(p, &wire.Progress{VerifiedAt: watermark})
	f.send(p, &wire.Progress{VerifiedAt: watermark, Watermark: watermark})
	f.Disconnect(p)
}

// recordRequests returns the list to which p appends the tenant segments of each Subscribe.
func recordRequests(p *peeringtest.Peer) *[]fabric.VNI {
	var vnis []fabric.VNI
	p.OnMessage = func(message wire.Message) {
		if request, isSubscribe := message.(*wire.Subscribe); isSubscribe {
			for _, subscription := range request.Subscriptions {
				vnis = append(vnis, subscription.VNI)
			}
		}
	}
	return &vnis
}

func (f *fixture) isServing() bool { return f.reflector.GetStatus(f.Now).IsServing }

// send also waits for the messages' effects.
func (f *fixture) send(p *peeringtest.Peer, messages ...wire.Message) {
	for _, message := range messages {
		p.Send(message)
	}
	f.RunFor(200 * time.Millisecond)
}

func (f *fixture) getCounters() Counters { return f.reflector.GetStatus(f.Now).Counters }

func newAddress(vni fabric.VNI, index int, rack fabric.RackID, sequence fabric.Sequence) fabric.Address {
	return fabric.Address{Key: fabric.Key{VNI: vni, MAC: 0x0200_0000_0000 + fabric.MAC(index)}, Rack: rack, Sequence: sequence}
}

func newUpdate(records ...fabric.Address) *wire.Addresses { return &wire.Addresses{Records: records} }

func newCopy(records ...fabric.Address) *wire.Addresses {
	return &wire.Addresses{IsBulk: true, Records: records}
}

// newJoin returns a request without digests.
func newJoin(vnis ...fabric.VNI) *wire.Subscribe {
	request := &wire.Subscribe{}
	for _, vni := range vnis {
		request.Subscriptions = append(request.Subscriptions, wire.Subscription{VNI: vni})
	}
	return request
}

// newOffer describes the tenant segment that consists of records.
func newOffer(records ...fabric.Address) *wire.Offer {
	s := table.NewSegment(records[0].VNI)
	for index := range records {
		s.Merge(&records[index])
	}
	return &wire.Offer{Segments: []wire.SegmentDigest{{VNI: s.VNI(), RecordCount: uint32(s.CountRecords()), Digest: s.GetRootDigest()}}}
}

// answerRequest sends records as the whole answer to a request for their tenant segment.
func (f *fixture) answerRequest(p *peeringtest.Peer, records ...fabric.Address) {
	f.send(p, newCopy(records...), (*wire.SegmentsComplete)(newOffer(records...)))
}

func listVNIs(count int) []fabric.VNI {
	vnis := make([]fabric.VNI, count)
	for index := range vnis {
		vnis[index] = fabric.VNI(index + 1)
	}
	return vnis
}

// variableHost has a run queue of depth threads per core.
type variableHost struct{ depth int }

func (host *variableHost) GetRunQueueDepth(fabric.Instant) int { return host.depth }
func (*variableHost) HasUnreadInput() bool                     { return false }
