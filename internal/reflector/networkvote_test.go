package reflector

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
	"bilvane.example/evpn/internal/replication/voting"
)

var creationCall = vrf.Call{Operation: vrf.CreateNetwork, Network: "green", VNI: 9003}

// votingPeer is a reflector with an empty table that grants every request of the vote.
type votingPeer struct {
	*peeringtest.Peer
	// ackID is the last request for a wire.NetworkAck. records holds those that preceded the last message of the vote or ackID.
	ackID             uint64
	records, received []*vrf.Record
}

func (f *fixture) connectVoter(identity config.Peer) *votingPeer {
	p := &votingPeer{Peer: f.OpenConnection(identity, wire.RoleReflector)}
	answerKinds := map[voting.Kind]voting.Kind{voting.KindQuery: voting.KindState, voting.KindPrepare: voting.KindPromise, voting.KindAccept: voting.KindAccepted}
	p.OnMessage = func(message wire.Message) {
		switch message := message.(type) {
		case *wire.NetworkDigests:
			p.Send(&wire.NetworkDigests{})
			p.Send(&wire.NetworkRecords{IsFinal: true})
			p.Send(peeringtest.NewIntroduction())
		case *wire.NetworkRecords:
			if p.received = append(p.received, message.Records...); message.AckID != 0 {
				p.ackID, p.records = message.AckID, p.received
			}
		case *wire.NetworkVote:
			request, _ := voting.DecodeMessage(message.Data)
			if p.records = p.received; answerKinds[request.Kind] != 0 {
				p.sendVote(&voting.Message{Kind: answerKinds[request.Kind], Members: request.Members, Ballot: request.Ballot})
			}
		}
	}
	f.RunFor(time.Second)
	return p
}

func (p *votingPeer) sendVote(message *voting.Message) {
	p.Send(&wire.NetworkVote{IsFinal: true, Data: message.Encode()})
}

func (f *fixture) hasNetwork(name string) bool {
	_, err := f.reflector.GetNetworks().FindNetwork(name)
	return err == nil
}

func TestCallNeedsEveryMemberOnceAndThenAQuorum(t *testing.T) {
	f := newReleaseFixture(meshPeer)
	for _, expected := range []string{"every reflector must store the same mesh", "needs a quorum"} {
		change := f.reflector.NewNetworkChange(creationCall, true)
		if err := f.pollCall(change.Advance); !errors.Is(err, node.ErrNotReady) || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), meshPeer.RouterID.String()) {
			t.Errorf("the forced call returned %v, expected not_ready with %q and the absent reflector", err, expected)
		}
		change.Cancel()
		f.Disconnect(f.connectVoter(meshPeer).Peer)
	}
	if f.hasNetwork("green") {
		t.Error("a call without a quorum has taken effect")
	}
}

func TestCallSucceedsOnceTwoTablesAreStored(t *testing.T) {
	f := newReleaseFixture(meshPeer)
	p := f.connectVoter(meshPeer)
	for _, call := range []vrf.Call{creationCall, creationCall, {Operation: vrf.DeleteNetwork, Network: "unknown"}} {
		change := f.reflector.NewNetworkChange(call, false)
		if err := f.pollCall(change.Advance); !errors.Is(err, node.ErrNotReady) || !f.hasNetwork("green") {
			t.Fatalf("%+v returned %v before the acknowledgement, expected not_ready and the network", call, err)
		}
		if !slices.ContainsFunc(p.records, func(record *vrf.Record) bool {
			return vrf.IsEqual(record.Value, &vrf.Network{Name: "green", VNI: 9003})
		}) {
			t.Fatal("the request for the acknowledgement preceded the record")
		}
		if f.send(p.Peer, &wire.NetworkAck{ID: p.ackID}); change.Advance(f.Now) != nil {
			t.Fatalf("%+v returned %v after the acknowledgement", call, change.Advance(f.Now))
		}
	}
	if err := f.applyChange(false, vrf.Call{Operation: vrf.CreateNetwork, Network: "yellow", VNI: 9003}); api.GetErrorCode(err) != api.CodeConflict {
		t.Errorf("a second claim returned %v, expected a conflict", err)
	}
}

func TestVoteFollowsRelayedRecords(t *testing.T) {
	otherPeer := peeringtest.NewIdentity(0)
	f := newReleaseFixture(meshPeer, otherPeer)
	origin, asker := f.connectVoter(meshPeer), f.connectVoter(otherPeer)
	f.reflector.networks.flushAt = fabric.Never
	record := &vrf.Record{Key: vrf.GetNetworkKey(7), Sequence: 1}
	f.send(origin.Peer, &wire.NetworkRecords{Records: []*vrf.Record{record}})
	asker.sendVote(&voting.Message{Kind: voting.KindPrepare, Members: f.reflector.networks.vote.member.GetState().Members, Ballot: voting.Ballot{Number: 9, Proposer: otherPeer.RouterID}})
	if f.RunFor(time.Second); !slices.ContainsFunc(asker.records, func(sent *vrf.Record) bool { return sent.Key == record.Key }) {
		t.Error("the promise did not follow a record whose relay was paused")
	}
}

func TestBackupNamesTheReflectorsThatDoNotVote(t *testing.T) {
	otherPeer := peeringtest.NewIdentity(0)
	f := newReleaseFixture(meshPeer, otherPeer)
	if reason := (api.Reason{Kind: api.ReasonMeshUnconfirmed, Peer: meshPeer.RouterID}); !slices.Contains(f.reflector.GetStatus(f.Now).Reasons, reason) {
		t.Errorf("the reasons of a reflector that does not vote lack %+v", reason)
	}
	emptied, dead := f.connectVoter(meshPeer), f.connectVoter(otherPeer)
	emptied.OnMessage = nil
	f.Disconnect(dead.Peer)
	checkpoint := f.reflector.StartCheckpoint(f.Now, false, nil)
	if f.RunFor(networkReadTimeout / 2); checkpoint.checkQuorum() != nil {
		t.Errorf("the checkpoint has failed before its round has had its time: %v", checkpoint.checkQuorum())
	}
	f.RunFor(networkReadTimeout/2 + 100*time.Millisecond)
	if err := checkpoint.checkQuorum(); err == nil || !strings.Contains(err.Error(), "reflector "+meshPeer.RouterID.String()+" has not voted") {
		t.Errorf("the checkpoint returned %v, expected an error that names the reflector without a vote", err)
	}
}

func TestBackupNamesFailingDisks(t *testing.T) {
	otherPeer := peeringtest.NewIdentity(0)
	f := newReleaseFixture(meshPeer, otherPeer)
	for _, p := range []*votingPeer{f.connectVoter(meshPeer), f.connectVoter(otherPeer)} {
		p.OnMessage = nil
		f.send(p.Peer, &wire.Status{IsDiskFailing: true})
	}
	checkpoint := f.reflector.StartCheckpoint(f.Now, false, nil)
	f.RunFor(networkReadTimeout + time.Second)
	if err := checkpoint.checkQuorum(); err == nil || !strings.Contains(err.Error(), "the disk of reflector "+meshPeer.RouterID.String()) || !strings.Contains(err.Error(), "--force") {
		t.Errorf("the checkpoint returned %v, expected an error that names the disk and --force", err)
	}
}

// The first commit ends node.StoreMetadata.IsBackup, which hides the votes of a restored backup.
func TestFirstCommitReplacesTheVotesOfABackup(t *testing.T) {
	f := newStartingFixture()
	f.reflector.BeginRestore(node.StoreMetadata{SavedAt: f.GetFabricTime(), IsBackup: true})
	f.reflector.RestoreVotes(nil)
	f.reflector.FinishRestore(true)
	f.isDiskHeld = true
	if f.RunFor(time.Second); f.pending == nil {
		t.Fatal("the reflector has started no commit")
	}
	if state, err := voting.DecodeState(f.pending.Votes); err != nil || state.IsVoter {
		t.Errorf("the first commit has the votes %+v, with %v, expected those of a reflector that does not vote", state, err)
	}
}

// BenchmarkPlanRound plans the calls of a full round, which is one step of the event loop, beside 25,000 networks.
func BenchmarkPlanRound(b *testing.B) {
	f := newReleaseFixture()
	for index := range 25_000 {
		f.reflector.networks.table.Merge(&vrf.Record{Key: vrf.GetNetworkKey(vrf.NetworkID(10 + index)), Sequence: 1, Value: &vrf.Network{Name: fmt.Sprint("tenant-", index), VNI: fabric.VNI(10_000 + index)}})
	}
	var requests [][]byte
	for index := range 256 {
		requests = append(requests, encodeJSON(networkRequest{Call: vrf.Call{Operation: vrf.AddSubnet, Network: fmt.Sprint("tenant-", index), VNI: fabric.VNI(1000 + index), Subnet: *reassignedSubnet}}))
	}
	for b.Loop() {
		if records, _ := f.reflector.networks.vote.Plan(f.Now, nil, requests); len(records) != len(requests) {
			b.Fatalf("%d records were planned, expected %d", len(records), len(requests))
		}
	}
}
