package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

// routePeer is a reflector that keeps what it is sent of the networks.
type routePeer struct {
	*peeringtest.Peer
	id                               fabric.RouterID
	records                          []*vrf.Record
	offered, requested               []vrf.Version
	receipts                         []wire.BucketDigest
	receiptRequestCount, answerCount int
}

type routeFixture struct {
	*fixture
	peers    []*routePeer
	sequence fabric.Sequence
}

// newRouteFixture returns a reflector in a full mesh with peerCount others, whose router IDs follow its own.
func newRouteFixture(peerCount int) *routeFixture {
	var mesh []config.Peer
	for index := range peerCount {
		mesh = append(mesh, peeringtest.NewIdentity(uint8(10+index)))
	}
	f := &routeFixture{fixture: newFixtureWithMesh(mesh)}
	f.reflector.Advance(f.Now)
	for _, identity := range mesh {
		p := &routePeer{Peer: f.Connect(identity, wire.RoleReflector), id: identity.RouterID}
		p.OnMessage, f.peers = p.keepMessage, append(f.peers, p)
	}
	for _, p := range f.peers {
		f.sendAdjacency(p)
	}
	f.RunFor(time.Second)
	return f
}

func (p *routePeer) keepMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.NetworkRecords:
		if p.records = append(p.records, message.Records...); message.EndsRequest {
			p.answerCount++
		}
	case *wire.NetworkOffer:
		if message.IsRequest {
			p.requested = append(p.requested, message.Versions...)
		} else {
			p.offered = append(p.offered, message.Versions...)
		}
	case *wire.NetworkReceipt:
		p.receipts = append(p.receipts, message.Digests...)
	case *wire.NetworkReceiptRequest:
		p.receiptRequestCount++
	}
}

// sendAdjacency makes p state that it hears every reflector but those in missing.
func (f *routeFixture) sendAdjacency(p *routePeer, missing ...*routePeer) {
	f.sequence++
	adjacency := &wire.Adjacency{Reflector: p.id, Sequence: f.sequence, Reflectors: []fabric.RouterID{self.RouterID}}
	for _, other := range f.peers {
		if other != p && !slices.Contains(missing, other) {
			adjacency.Reflectors = append(adjacency.Reflectors, other.id)
		}
	}
	f.send(p.Peer, adjacency)
}

func listVersions(records []*vrf.Record) (versions []vrf.Version) {
	for _, record := range records {
		versions = append(versions, record.ComputeVersion())
	}
	return versions
}

func TestBurstOfPrefixesIsOfferedOnlyToTheNearestReflectors(t *testing.T) {
	f, records := newRouteFixture(20), slices.Collect(makeDeclarations(41).All())
	origin, nearest := f.peers[10], f.peers[0]
	f.send(origin.Peer, &wire.NetworkRecords{Records: records[:1]})
	f.send(origin.Peer, &wire.NetworkRecords{Records: records[1:]})
	var recordCount, offerCount int
	for _, p := range f.peers {
		recordCount, offerCount = recordCount+len(p.records), offerCount+len(p.offered)
	}
	if recordCount != 19 || offerCount != 40*promptRelayerCount {
		t.Fatalf("%d records and %d offers were sent, expected the single record 19 times, and the other 40 as %d offers each", recordCount, offerCount, promptRelayerCount)
	}
	f.send(nearest.Peer, &wire.NetworkOffer{IsRequest: true, Versions: nearest.offered[:3]})
	if !slices.Equal(listVersions(nearest.records), listVersions(records[:4])) || nearest.answerCount != 1 {
		t.Errorf("the requester has %d records and %d answers, expected 4 and 1", len(nearest.records), nearest.answerCount)
	}
}

func TestBurstOfPrefixesIsRelayedWholeAcrossAFailedSession(t *testing.T) {
	f, records := newRouteFixture(2), slices.Collect(makeDeclarations(40).All())
	origin, target := f.peers[0], f.peers[1]
	f.sendAdjacency(origin, target)
	f.sendAdjacency(target, origin)
	if f.send(origin.Peer, &wire.NetworkRecords{Records: records}); len(target.records) != len(records) {
		t.Errorf("the target has %d records, expected %d without a request", len(target.records), len(records))
	}
}

func TestSkippedPrefixesFollowAChangeOfTheTopology(t *testing.T) {
	for _, role := range []string{"nearest peer", "only path from the origin"} {
		t.Run(role, func(t *testing.T) {
			f, table := newRouteFixture(20), makeDeclarations(40)
			origin, target, records := f.peers[15], f.peers[8], slices.Collect(table.All())
			if f.send(origin.Peer, &wire.NetworkRecords{Records: records}); len(target.records)+len(target.offered)+target.receiptRequestCount > 0 {
				t.Fatalf("a distant reflector was sent %+v, expected nothing", target)
			}
			if role == "nearest peer" {
				f.sendAdjacency(target, f.peers[:5]...)
			} else {
				f.sendAdjacency(origin, f.peers...)
			}
			if target.receiptRequestCount != 1 {
				t.Fatalf("the target was asked for %d receipts, expected 1", target.receiptRequestCount)
			}
			missingBucket, receipt := records[0].GetBucket(), &wire.NetworkReceipt{IsComplete: true}
			for bucket, digest := range table.GetDigests() {
				receipt.Digests = append(receipt.Digests, wire.BucketDigest{Bucket: uint8(bucket), Digest: digest})
			}
			receipt.Digests[missingBucket].Digest = 0
			if f.send(target.Peer, receipt); !slices.Equal(listVersions(target.records), listVersions(table.ListBucket(missingBucket))) {
				t.Errorf("the target was sent %d records, expected those of the bucket that differs", len(target.records))
			}
		})
	}
}

func TestOfferedPrefixesAreRequestedFromOnePeer(t *testing.T) {
	for _, outcome := range []string{"answered", "lost", "silent"} {
		t.Run(outcome, func(t *testing.T) {
			f, records := newRouteFixture(3), slices.Collect(makeDeclarations(40).All())
			origin, first, second, versions := f.peers[0], f.peers[1], f.peers[2], listVersions(records)
			f.send(origin.Peer, &wire.NetworkRecords{Records: records[:30]})
			// It has the sequence of the table's record, and another value.
			versions[29].Digest++
			first.Send(&wire.NetworkOffer{Versions: versions})
			f.RunFor(10 * time.Millisecond)
			if f.send(second.Peer, &wire.NetworkOffer{Versions: versions[30:]}); !slices.Equal(first.requested, versions[29:]) || len(second.requested) > 0 {
				t.Fatalf("the peers were asked for %d and %d records, expected 11 and 0", len(first.requested), len(second.requested))
			}
			expected := versions[30:]
			switch outcome {
			case "answered":
				f.send(first.Peer, &wire.NetworkRecords{Records: records[29:], EndsRequest: true})
				expected = nil
			case "lost":
				f.Disconnect(first.Peer)
			}
			if f.RunFor(loadTimeout); !slices.Equal(second.requested, expected) {
				t.Errorf("the second peer was asked for %d records, expected %d", len(second.requested), len(expected))
			}
		})
	}
}

func TestAnsweringPeerIsToldWhatOthersHaveSent(t *testing.T) {
	f, table := newRouteFixture(3), makeDeclarations(1)
	first, second, idle := f.peers[0], f.peers[1], f.peers[2]
	f.send(first.Peer, &wire.NetworkDigests{Digests: table.GetDigests()})
	f.send(second.Peer, &wire.NetworkDigests{Digests: table.GetDigests()})
	records := slices.Collect(table.All())
	f.send(first.Peer, &wire.NetworkRecords{Records: records})
	bucket := records[0].GetBucket()
	if expected := []wire.BucketDigest{{Bucket: uint8(bucket), Digest: table.GetDigests()[bucket]}}; !slices.Equal(second.receipts, expected) || len(idle.receipts) > 0 {
		t.Errorf("the receipts are %v, and %v without a comparison; expected %v and none", second.receipts, idle.receipts, expected)
	}
}
