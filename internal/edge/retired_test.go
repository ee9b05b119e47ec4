package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

func TestRetiredSwitchesAreNoWitnesses(t *testing.T) {
	for name, f := range map[string]*fixture{"one other switch remains": newConvergedFixture(t), "none remains": newFixture(t)} {
		var links, removals []fabric.Attachment
		for _, dead := range []config.Peer{peeringtest.NewIdentity(6), peeringtest.NewIdentity(7), peeringtest.NewIdentity(8)} {
			link := fabric.Attachment{Rack: otherRack, Switch: dead.RouterID, Sequence: 1, Endpoint: dead.Address, State: fabric.LinkUp}
			links = append(links, link)
			link.Sequence, link.State, link.IsRemoved = 2, fabric.LinkDown, true
			removals = append(removals, link)
		}
		f.send(&wire.Attachments{Records: links})
		f.edge.paths.ReceiveControl(f.Now, nil, &packet.Packet{Kind: packet.KindEchoRequest, IsAlert: true})
		if f.RunFor(time.Second); !f.edge.paths.GetReach().IsMinority() {
			t.Fatalf("%s: three silent switches left the switch in the majority", name)
		}
		f.send(&wire.Attachments{Records: removals})
		if f.RunFor(time.Second); f.edge.paths.GetReach().IsMinority() {
			t.Errorf("%s: the switch is in the minority after the silent switches were retired", name)
		}
	}
}
