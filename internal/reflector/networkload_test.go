package reflector

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

// networkProbe counts what one peer is sent of the table of networks.
type networkProbe struct {
	*peeringtest.Peer
	digestCount, postponementCount, recordCount int
}

func newNetworkProbe(p *peeringtest.Peer) *networkProbe {
	probe := &networkProbe{Peer: p}
	p.OnMessage = func(message wire.Message) {
		switch message := message.(type) {
		case *wire.NetworkDigests:
			if message.IsPostponed {
				probe.postponementCount++
			} else {
				probe.digestCount++
			}
		case *wire.NetworkRecords:
			probe.recordCount += len(message.Records)
		}
	}
	return probe
}

func makeDeclarations(count int) (table *vrf.Table) {
	table = new(vrf.Table)
	for slot := range count {
		declaration := &vrf.Declaration{VM: fabric.Key{VNI: 1, MAC: 0x0200_0000_0000 + fabric.MAC(slot)}}
		for index := range 64 {
			declaration.Prefixes = append(declaration.Prefixes, netip.PrefixFrom(netip.AddrFrom4([4]byte{20, byte(slot >> 8), byte(slot), byte(index)}), 32))
		}
		table.Merge(&vrf.Record{Key: vrf.GetDeclarationKey(3, slot), Sequence: 1, Value: declaration})
	}
	return table
}

func TestEmptyReflectorLoadsNetworksFromOnePeer(t *testing.T) {
	table := makeDeclarations(400)
	digests, records := &wire.NetworkDigests{Digests: table.GetDigests(), Weight: table.GetWeight()}, slices.Collect(table.All())
	for _, outcome := range []string{"answered", "lost", "slow"} {
		t.Run(outcome, func(t *testing.T) {
			f := newFixture(t)
			source, first, second := newNetworkProbe(f.Connect(meshPeer, wire.RoleReflector)), newNetworkProbe(f.first), newNetworkProbe(f.second)
			for _, probe := range []*networkProbe{source, first, second} {
				probe.Send(digests)
				f.RunFor(10 * time.Millisecond)
			}
			f.send(source.Peer, &wire.NetworkRecords{Records: records[:10]})
			if source.digestCount != 1 || first.digestCount+second.digestCount != 0 {
				t.Fatalf("the peers were asked %d, %d and %d times, expected only the first once", source.digestCount, first.digestCount, second.digestCount)
			}
			if first.postponementCount != 1 || source.postponementCount != 0 {
				t.Errorf("a held switch was told so %d times and the source %d, expected 1 and 0", first.postponementCount, source.postponementCount)
			}
			if outcome != "answered" {
				if outcome == "lost" {
					f.Disconnect(source.Peer)
				} else {
					f.RunFor(loadTimeout / 2)
				}
				if f.send(f.first); first.digestCount != 1 || second.digestCount != 0 {
					t.Fatalf("the switches were asked %d and %d times, expected only the first once", first.digestCount, second.digestCount)
				}
				source = first
			}
			f.send(source.Peer, &wire.NetworkRecords{Records: records, IsFinal: true})
			if second.digestCount != 1 || second.recordCount != 0 || f.reflector.GetNetworks().GetWeight() != table.GetWeight() {
				t.Errorf("a switch with the same table was sent %d digests and %d records, expected 1 and 0", second.digestCount, second.recordCount)
			}
		})
	}
}

func TestHeldSwitchGetsTheLoadedNetworks(t *testing.T) {
	f, table := newFixture(t), makeDeclarations(400)
	source, empty := f.Connect(meshPeer, wire.RoleReflector), newNetworkProbe(f.first)
	f.send(source, &wire.NetworkDigests{Digests: table.GetDigests(), Weight: table.GetWeight()})
	f.send(source, &wire.NetworkRecords{Records: slices.Collect(table.All()), IsFinal: true})
	if f.send(f.first, &wire.NetworkDigests{}); empty.digestCount != 1 || empty.recordCount != 400 {
		t.Errorf("the empty switch was sent %d digests and %d records, expected 1 and 400", empty.digestCount, empty.recordCount)
	}
}

func TestRepeatedDeclarationIsNotDistributed(t *testing.T) {
	f := newFixture(t)
	f.send(f.Connect(meshPeer, wire.RoleReflector), &wire.Status{IsServing: true}, &wire.Adjacency{Reflector: meshPeer.RouterID, Sequence: 1, Reflectors: []fabric.RouterID{self.RouterID}})
	observer, value := newNetworkProbe(f.second), makeDeclarations(1).GetValue(vrf.GetDeclarationKey(3, 0))
	for sequence, content := range []vrf.Value{value, value, nil} {
		f.send(f.first, &wire.NetworkRecords{Records: []*vrf.Record{{Key: vrf.GetDeclarationKey(1, 0), Sequence: fabric.Sequence(1 + sequence), Value: content}}})
	}
	if observer.recordCount != 2 {
		t.Errorf("another switch was sent %d records, expected the declaration and its withdrawal", observer.recordCount)
	}
}

func TestSwitchIsToldTheLastTimeOfAnEarlierRelease(t *testing.T) {
	for expected, peerTime := range map[fabric.Timestamp]fabric.Timestamp{5: 0, 7: 7} {
		f := newStartingFixture()
		f.reflector.BeginRestore(node.StoreMetadata{SavedAt: f.GetFabricTime(), UnloggedUntil: 5})
		f.reflector.FinishRestore(true)
		f.reflector.Advance(f.Now)
		f.send(f.Connect(meshPeer, wire.RoleReflector), &wire.NetworkDigests{UnloggedUntil: peerTime})
		client, stated := f.connectSwitch(firstSwitch, 1), fabric.Timestamp(0)
		client.OnMessage = func(message wire.Message) {
			if digests, isDigests := message.(*wire.NetworkDigests); isDigests {
				stated = digests.UnloggedUntil
			}
		}
		if f.send(client, &wire.NetworkDigests{}); stated != expected {
			t.Errorf("a peer has stated %d: the switch got UnloggedUntil %d, expected %d", peerTime, stated, expected)
		}
	}
}
