package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

func TestFrameLeavesSilentLinkForSibling(t *testing.T) {
	for name, test := range map[string]struct {
		isRackSilent, isRedirected, isBroadcast bool
		ingress                                 fabric.RouterID
		expected                                fabric.Endpoint
	}{
		"working link":           {expected: rackHost.Address},
		"silent link":            {isRackSilent: true, expected: remoteSwitch.Address},
		"broadcast":              {isRackSilent: true, isBroadcast: true, expected: remoteSwitch.Address},
		"redirected":             {isRackSilent: true, isRedirected: true, expected: rackHost.Address},
		"redirected broadcast":   {isRackSilent: true, isRedirected: true, isBroadcast: true, expected: rackHost.Address},
		"the sibling is ingress": {isRackSilent: true, ingress: remoteSwitch.RouterID, expected: rackHost.Address},
	} {
		sibling, sender := remoteAttachment, remoteAttachment
		sibling.Rack, sender.Switch, sender.Endpoint = localRack, stranger.RouterID, stranger.Address
		f := newFixture(t, &wire.Attachments{Records: []fabric.Attachment{sibling, sender}},
			&wire.Reachability{Added: []fabric.RouterID{remoteSwitch.RouterID, stranger.RouterID}})
		f.isRackSilent = test.isRackSilent
		p := packet.Packet{
			Kind: packet.KindUnicast, VNI: testVNI, Sender: stranger.RouterID, Ingress: stranger.RouterID, SourceRack: remoteRack, Rack: localRack,
			Racks: []fabric.RackID{localRack}, Sequence: 1, IsRedirected: test.isRedirected, IsForced: true, Frame: newFrame(remoteMAC, localMAC),
		}
		if test.isBroadcast {
			p.Kind = packet.KindBroadcast
		}
		if test.ingress != 0 {
			p.Ingress = test.ingress
		}
		f.edge.HandleDatagram(f.Now, node.DataChannel, stranger.Address, packet.Append(nil, &p))
		f.RunFor(30 * time.Millisecond)
		if destinations := f.injectDatagram(node.DataChannel, stranger.Address, packet.Append(nil, &p)); !slices.Equal(destinations, []fabric.Endpoint{test.expected}) {
			t.Errorf("%s: sent to %v, expected only %v", name, destinations, test.expected)
		}
		if state := f.edge.links.List()[0].GetAttachment().State; state != fabric.LinkUp {
			t.Errorf("%s: the attachment is %v, expected steering to change no record", name, state)
		}
	}
}

func TestCutOffEgressSteersOnlyToASiblingThatHasAnswered(t *testing.T) {
	sibling, sender := remoteAttachment, remoteAttachment
	sibling.Rack, sender.Switch, sender.Endpoint = localRack, stranger.RouterID, stranger.Address
	f := newFixture(t, &wire.Attachments{Records: []fabric.Attachment{sibling, sender}},
		&wire.Reachability{Added: []fabric.RouterID{remoteSwitch.RouterID, stranger.RouterID}})
	f.reflector.IsClosed = true
	f.RunFor(time.Second)
	f.isRackSilent = true
	frame := packet.Append(nil, &packet.Packet{
		Kind: packet.KindUnicast, VNI: testVNI, Sender: stranger.RouterID, Ingress: stranger.RouterID, SourceRack: remoteRack, Rack: localRack,
		Sequence: 1, Frame: newFrame(remoteMAC, localMAC),
	})
	f.injectDatagram(node.DataChannel, stranger.Address, slices.Clone(frame))
	if destinations := f.injectDatagram(node.DataChannel, stranger.Address, slices.Clone(frame)); !slices.Contains(destinations, rackHost.Address) {
		t.Errorf("before an answer the frame went to %v, expected the own link", destinations)
	}
	reply := packet.Packet{Kind: packet.KindPathReply, Sender: remoteSwitch.RouterID, Ingress: self.RouterID, Rack: localRack, Quality: packet.LinkGood, RequestedAt: f.Now}
	f.injectDatagram(node.DataChannel, remoteSwitch.Address, packet.Append(nil, &reply))
	if destinations := f.injectDatagram(node.DataChannel, stranger.Address, frame); slices.Contains(destinations, rackHost.Address) || len(destinations) == 0 {
		t.Errorf("after the answer the frame went to %v, expected the sibling", destinations)
	}
}
