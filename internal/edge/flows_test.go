package edge

import (
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

// drawChange returns a record that replaces an earlier one, for 2 tenant segments with the same 3 MACs and for 2 remote racks.
func drawChange(t *rapid.T, sequence fabric.Sequence) wire.Message {
	if rapid.Bool().Draw(t, "is attachment") {
		peer := rapid.SampledFrom([]config.Peer{remoteSwitch, stranger}).Draw(t, "switch")
		record := fabric.Attachment{
			Rack: rapid.SampledFrom([]fabric.RackID{remoteRack, otherRack}).Draw(t, "rack"), Switch: peer.RouterID, Endpoint: peer.Address, Sequence: sequence,
			State: rapid.SampledFrom([]fabric.LinkState{fabric.LinkUp, fabric.LinkStandby, fabric.LinkDown}).Draw(t, "state"),
		}
		record.IsRemoved = record.State == fabric.LinkDown && rapid.Bool().Draw(t, "is removed")
		return &wire.Attachments{Records: []fabric.Attachment{record}}
	}
	record := fabric.Address{Key: drawKey(t), Rack: fabric.RackID(rapid.IntRange(1, 3).Draw(t, "rack")), Sequence: sequence, IP: 1}
	if rapid.IntRange(0, 3).Draw(t, "kind") == 3 {
		record.IP, record.WithdrawnAt = 0, 1
	}
	return &wire.Addresses{Records: []fabric.Address{record}}
}

func drawKey(t *rapid.T) fabric.Key {
	return fabric.Key{VNI: testVNI + fabric.VNI(rapid.IntRange(0, 1).Draw(t, "vni")), MAC: localMAC + fabric.MAC(rapid.IntRange(0, 2).Draw(t, "mac"))}
}

// sendAllFlows sends frames between every pair of drawKey's MACs, with a few source ports, from the rack and through a tunnel.
// It prefetches them if isCached and portCount is odd.
func (f *fixture) sendAllFlows(vni fabric.VNI, portCount uint16, isCached bool) {
	for pair := range fabric.MAC(9) {
		var payloads [][]byte
		for port := range portCount {
			frame := packet.AppendUDP(nil, &packet.UDP{SourceMAC: localMAC + pair/3, DestinationMAC: localMAC + pair%3, SourceIP: 1, SourcePort: port})
			payloads = append(payloads, packet.Append(nil, &packet.Packet{Kind: packet.KindLinkFrame, Rack: localRack, VNI: vni, Frame: frame}), packet.Append(nil, &packet.Packet{
				Kind: packet.KindUnicast, VNI: vni, Ingress: remoteSwitch.RouterID, Sender: remoteSwitch.RouterID, SourceRack: remoteRack,
				Rack: localRack, Sequence: fabric.Sequence(3 * pair), Frame: frame,
			}))
		}
		if isCached && portCount%2 == 1 {
			f.edge.PrefetchDatagrams(f.Now, node.DataChannel, payloads)
		}
		for index, payload := range payloads {
			if !isCached {
				f.edge.forwarder.ClearFlows()
			}
			f.edge.HandleDatagram(f.Now, node.DataChannel, [...]fabric.Endpoint{rackHost.Address, remoteSwitch.Address}[index%2], payload)
		}
	}
}

func TestFlowCacheChangesNoOutput(t *testing.T) {
	secondAttachment := remoteAttachment
	secondAttachment.Switch, secondAttachment.Endpoint = stranger.RouterID, stranger.Address
	messages := append(listRemoteRoutes(), &wire.Attachments{Records: []fabric.Attachment{secondAttachment}}, &wire.Reachability{Added: []fabric.RouterID{stranger.RouterID}})
	rapid.Check(t, func(drawn *rapid.T) {
		cached, uncached := newFixture(t, messages...), newFixture(t, messages...)
		for step := range fabric.Sequence(20) {
			change, vni, portCount := drawChange(drawn, step+2), drawKey(drawn).VNI, rapid.Uint16Range(1, 3).Draw(drawn, "port count")
			for _, f := range []*fixture{cached, uncached} {
				f.output = nil
				f.sendAllFlows(vni, portCount, f == cached)
				f.reflector.Send(change)
				f.RunFor(20 * time.Millisecond)
				f.sendAllFlows(vni, portCount, f == cached)
				f.RunFor(time.Millisecond)
			}
			if !reflect.DeepEqual(cached.output, uncached.output) || cached.edge.device.Counters != uncached.edge.device.Counters || cached.edge.device.Drops != uncached.edge.device.Drops {
				drawn.Fatalf("step %d: the cache changed the output from %v to %v, or a counter", step, uncached.output, cached.output)
			}
		}
	})
}

func TestRepeatedFlowIsInsertedOnce(t *testing.T) {
	f := newConvergedFixture(t)
	if f.sendOutboundFrames(5); f.edge.forwarder.CountFlowInsertions() != 1 || f.edge.device.Counters.Tunneled != 5 {
		t.Errorf("5 frames caused %d insertions and %d tunneled frames, expected 1 and 5", f.edge.forwarder.CountFlowInsertions(), f.edge.device.Counters.Tunneled)
	}
}
