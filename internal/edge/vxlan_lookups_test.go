package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/links"
)

// newPartialVXLANFixture has a VTEP whose type 3 route only a lookup returns, if hasRoute is true.
func newPartialVXLANFixture(hasRoute bool) *fixture {
	f := newJoiningFixture(config.ImportOnDemand, &wire.HostingRacks{VNI: testVNI, Racks: []fabric.RackID{localRack, vtepRack}})
	f.edge.device.Config.HasVXLAN = true
	attachment := fabric.Attachment{Rack: vtepRack, Switch: vtepID, Sequence: 1, Endpoint: fabric.NewThirdPartyEndpoint(vtepID), State: fabric.LinkUp}
	f.send(&wire.Attachments{Records: []fabric.Attachment{attachment}}, &wire.Reachability{Added: []fabric.RouterID{vtepID}})
	f.RunFor(2 * links.FloodGuardInterval)
	f.reflector.OnMessage = func(message wire.Message) {
		if request, isLookup := message.(*wire.Lookup); isLookup {
			if key := (fabric.Key{VNI: testVNI, MAC: packet.GetRackMAC(vtepRack)}); hasRoute && slices.Contains(request.MACs, key.MAC) {
				f.reflector.Send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{{Key: key, Rack: vtepRack, Sequence: 1}}})
			}
			f.reflector.Send(&wire.LookupComplete{Keys: request.Keys})
		}
	}
	return f
}

func TestVXLANWaitsForLookupOfItsSender(t *testing.T) {
	for _, destination := range []fabric.MAC{localMAC, broadcastMAC} {
		for _, hasRoute := range []bool{true, false} {
			f := newPartialVXLANFixture(hasRoute)
			destinations := f.injectDatagram(node.VXLANChannel, vtepEndpoint, encodeVXLAN(destination))
			if drops := f.edge.device.Drops[node.DropSegmentDenied]; slices.Equal(destinations, []fabric.Endpoint{rackHost.Address}) != hasRoute || (drops == 0) != hasRoute {
				t.Errorf("with a type 3 route (%t), a frame for %v went to %v, and segment_denied is %d", hasRoute, destination, destinations, drops)
			}
		}
	}
}

// listVTEPAnnouncements returns the sender MACs of the ARP packets for serviceIPv4 that the VTEP has got.
func (f *fixture) listVTEPAnnouncements() (macs []fabric.MAC) {
	for _, datagram := range f.output {
		if _, frame, err := packet.DecodeVXLAN(datagram.Payload); datagram.To == vtepEndpoint && err == nil {
			if arp, _ := packet.DecodeARP(frame); arp.SenderIP == serviceIPv4 {
				macs = append(macs, arp.SenderMAC)
			}
		}
	}
	return macs
}

func TestNewManagedVMIsAnnouncedOnlyToThirdParties(t *testing.T) {
	for age, expected := range map[time.Duration][]fabric.MAC{0: {otherMAC}, time.Minute: nil} {
		f := newPartialVXLANFixture(true)
		f.RunFor(time.Minute)
		route := fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: otherMAC}, Rack: localRack, Sequence: fabric.Sequence(f.GetFabricTime().Add(-age)), IP: serviceIPv4}
		answerLookup := f.reflector.OnMessage
		f.reflector.OnMessage = func(message wire.Message) {
			answerLookup(message)
			switch message := message.(type) {
			case *wire.Addresses:
				f.reflector.Send(message)
			case *wire.Barrier:
				f.reflector.Send(&wire.BarrierAck{ID: message.ID})
			}
		}
		f.announceRoute(&route)
		if f.RunFor(time.Second); !slices.Equal(f.listVTEPAnnouncements(), expected) || f.listAnnouncedMACs() != nil {
			t.Errorf("for a claim of the age %v the VTEP got %v, expected %v, and nothing for the rack", age, f.listVTEPAnnouncements(), expected)
		}
	}
}

func TestOnlySwitchOfNewOwnerAnnouncesItToThirdParties(t *testing.T) {
	for rack, expected := range map[fabric.RackID][]fabric.MAC{localRack: {otherMAC}, remoteRack: nil} {
		f, successor := newVXLANFixture(t), newAddressUpdate(otherMAC, serviceIPv4, 7)
		successor.Records[0].Rack = rack
		f.send(newAddressUpdate(remoteMAC, serviceIPv4, 5), newAddressUpdate(remoteMAC, 0, 6), successor)
		if macs := f.listVTEPAnnouncements(); !slices.Equal(macs, expected) {
			t.Errorf("for an owner in rack %d the VTEP got %v, expected %v", rack, macs, expected)
		}
	}
}
