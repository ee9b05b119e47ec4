package durability

import (
	"reflect"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/replication/replica"
)

const testRecoveryTimeout = 3 * time.Second

type fakeDisk struct{ isStored bool }

func (*fakeDisk) AddBarrier() Position        { return 1 }
func (disk *fakeDisk) IsStored(Position) bool { return disk.isStored }

// fakeSession records the Barrier and BarrierAck messages that it is sent.
type fakeSession struct {
	replica.Session
	peer       *replica.Peer
	state      BarrierState
	status     SessionStatus
	barrierIDs []uint64
	acks       []wire.BarrierAck
}

func (session *fakeSession) GetBarrierState() *BarrierState  { return &session.state }
func (session *fakeSession) GetReplica() *replica.Peer       { return session.peer }
func (session *fakeSession) GetSessionStatus() SessionStatus { return session.status }

func (session *fakeSession) Send(message wire.Message) {
	switch message := message.(type) {
	case *wire.Barrier:
		session.barrierIDs = append(session.barrierIDs, message.ID)
	case *wire.BarrierAck:
		session.acks = append(session.acks, *message)
	}
}

// barrierFixture is a serving reflector with one switch, and with one reflector of its own site and one of another.
type barrierFixture struct {
	*Barriers[*fakeSession]
	t                     *testing.T
	now                   fabric.Instant
	disk                  fakeDisk
	client, local, remote *fakeSession
}

func newBarrierFixture(t *testing.T) *barrierFixture {
	f := &barrierFixture{t: t, now: fabric.Instant(time.Hour)}
	f.Barriers = NewBarriers[*fakeSession](BarrierConfig{Disk: &f.disk, Observer: node.NopObserver{}, Parameters: tuning.GetDefaults()})
	server := replica.NewServer(f.now, replica.ServerConfig{RouterID: 1, SkipTimeout: testRecoveryTimeout, Parameters: tuning.GetDefaults()}, nil)
	openSession := func(id fabric.RouterID, status SessionStatus) *fakeSession {
		session := &fakeSession{peer: server.AddPeer(f.now, id, status.IsReflector), status: status}
		session.peer.OpenSession(session)
		if _, err := session.peer.HandleMessage(f.now, &wire.Introduction{Incarnation: wire.Incarnation(id)}); err != nil {
			t.Fatal(err)
		}
		return session
	}
	f.client = openSession(2, SessionStatus{})
	f.local = openSession(3, SessionStatus{IsReflector: true, IsLocal: true})
	f.remote = openSession(4, SessionStatus{IsReflector: true})
	return f
}

func (f *barrierFixture) expectAcks(step string, expected ...wire.BarrierAck) {
	f.t.Helper()
	f.Answer(f.now, []*fakeSession{f.local, f.remote}, true, testRecoveryTimeout)
	if !reflect.DeepEqual(f.client.acks, expected) {
		f.t.Fatalf("%s: the switch got %+v, expected %+v", step, f.client.acks, expected)
	}
}

func (f *barrierFixture) confirmBarrier(session *fakeSession) {
	f.t.Helper()
	if len(session.barrierIDs) != 1 {
		f.t.Fatalf("the reflector %+v got the barriers %v, expected one", session.status, session.barrierIDs)
	}
	f.ReceiveAcknowledgement(f.now, session, &wire.BarrierAck{ID: session.barrierIDs[0]})
}

func TestAcknowledgementWaitsForOwnDisk(t *testing.T) {
	f := newBarrierFixture(t)
	f.ReceiveBarrier(f.client, 5)
	f.expectAcks("without a disk")
	f.confirmBarrier(f.remote)
	f.expectAcks("with the remote disk only")
	f.disk.isStored = true
	f.expectAcks("with both disks", wire.BarrierAck{ID: 5})
}

func TestSilentReplicaIsReplacedAfterTimeout(t *testing.T) {
	f := newBarrierFixture(t)
	f.disk.isStored = true
	f.ReceiveBarrier(f.client, 5)
	f.expectAcks("with the own disk only")
	if len(f.local.barrierIDs) != 0 {
		t.Fatal("the reflector of the same site was asked before that of another")
	}
	f.now = f.now.Add(f.config.Parameters.ReplicaTimeout)
	f.expectAcks("after ReplicaTimeout")
	f.confirmBarrier(f.local)
	f.expectAcks("with the second replica", wire.BarrierAck{ID: 5})
}

func TestOwnDiskSufficesOnceEveryOtherHasFailedForRecoveryTimeout(t *testing.T) {
	f := newBarrierFixture(t)
	f.disk.isStored, f.local.status.DiskFailedAt, f.remote.status.DiskFailedAt = true, f.now, f.now
	f.ReceiveBarrier(f.client, 5)
	f.now = f.now.Add(testRecoveryTimeout - 1)
	f.expectAcks("before recoveryTimeout")
	f.now++
	f.expectAcks("at recoveryTimeout", wire.BarrierAck{ID: 5})
}

func TestRefusedRoutesAreNeverAcknowledged(t *testing.T) {
	f := newBarrierFixture(t)
	f.disk.isStored = true
	f.client.state.RefuseRoutes()
	f.ReceiveBarrier(f.client, 5)
	f.expectAcks("after the refusal", wire.BarrierAck{ID: 5, IsRefused: true})
	if f.CountPending() != 0 {
		t.Errorf("CountPending returned %d, expected 0", f.CountPending())
	}
}

func TestLateAnswerOfAReplacedReplicaCounts(t *testing.T) {
	f := newBarrierFixture(t)
	f.disk.isStored = true
	f.ReceiveBarrier(f.client, 5)
	f.expectAcks("with the own disk only")
	f.now = f.now.Add(f.config.Parameters.ReplicaTimeout)
	f.expectAcks("after ReplicaTimeout")
	f.ReceiveAcknowledgement(f.now, f.remote, &wire.BarrierAck{ID: f.remote.barrierIDs[0], IsRefused: true})
	f.ReceiveAcknowledgement(f.now, f.local, &wire.BarrierAck{ID: f.remote.barrierIDs[0]})
	f.expectAcks("after a late refusal, and an answer of another reflector")
	f.confirmBarrier(f.remote)
	f.expectAcks("with the first replica", wire.BarrierAck{ID: 5})
}

func TestNearestOtherSiteIsTheReplica(t *testing.T) {
	for seed := range uint64(2) {
		f := newBarrierFixture(t)
		f.config.Seed, f.remote.status.RoundTrip = seed, 150*time.Millisecond
		f.local.status.IsLocal, f.local.status.RoundTrip = false, 2*time.Millisecond
		f.ReceiveBarrier(f.client, 5)
		f.expectAcks("without a disk")
		f.confirmBarrier(f.local)
	}
}

func TestAcknowledgementExcludesWhatEveryReplicaIgnores(t *testing.T) {
	for _, test := range []struct{ remote, local, expected []fabric.VNI }{
		{[]fabric.VNI{1, 2, 9}, []fabric.VNI{2, 3, 9}, []fabric.VNI{2}},
		{[]fabric.VNI{1}, nil, nil},
	} {
		f := newBarrierFixture(t)
		f.disk.isStored = true
		for vni := range fabric.VNI(3) {
			f.client.state.AddClaim(&fabric.Address{Key: fabric.Key{VNI: vni + 1, MAC: 2}})
		}
		f.ReceiveBarrier(f.client, 5)
		f.expectAcks("with the own disk only")
		f.ReceiveAcknowledgement(f.now, f.remote, &wire.BarrierAck{ID: f.remote.barrierIDs[0], ExcludedVNIs: test.remote})
		f.expectAcks("with one partial answer")
		f.ReceiveAcknowledgement(f.now, f.local, &wire.BarrierAck{ID: f.local.barrierIDs[0], ExcludedVNIs: test.local})
		f.expectAcks("with both answers", wire.BarrierAck{ID: 5, ExcludedVNIs: test.expected})
	}
}
