package rack

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/rack/racktest"
)

const (
	testRack  fabric.RackID = 1
	testVNI   fabric.VNI    = 7
	linkCount               = 3
)

func makeVM(index int, isManaged bool) config.VM {
	return config.VM{VNI: testVNI, MAC: 0x02<<40 + fabric.MAC(index), IP: 10<<24 + fabric.IPv4(index), IsManaged: isManaged}
}

func getKey(vm config.VM) fabric.Key { return fabric.Key{VNI: vm.VNI, MAC: vm.MAC} }

// fixture is a held host whose links are all up.
type fixture struct {
	*racktest.Harness
	t    testing.TB
	host *Host
}

// newFixture creates one rack for each list of VMs, numbered from testRack.
func newFixture(t testing.TB, racks ...[]config.VM) *fixture {
	settings := config.RackHost{Process: config.Process{BFDInterval: config.DefaultBFDInterval}}
	for index, vms := range racks {
		rack := config.Rack{ID: testRack + fabric.RackID(index), VMs: vms}
		for link := range uint16(linkCount) {
			rack.Switches = append(rack.Switches, config.Peer{RouterID: fabric.RouterID(100 + link), Address: fabric.Endpoint{IP: 1, Port: 2 * link}})
		}
		settings.Racks = append(settings.Racks, rack)
	}
	f := &fixture{Harness: racktest.NewHarness(t, settings), t: t}
	f.host = New(settings, f.GetEnvironment())
	f.host.HoldAnnouncements()
	f.Machine = f.host
	f.RunFor(0)
	for _, link := range f.Links {
		f.Deliver(link, packet.Packet{Kind: packet.KindPathRequest, RequestedAt: f.Now, LastSeen: packet.LastSeen{Epoch: 1}})
	}
	f.TakeOutputs()
	if status := f.getStatus(); !status.IsSettled || !status.IsServing {
		t.Fatalf("status after the handshake: %+v", status)
	}
	return f
}

func (f *fixture) getStatus() Status { return f.host.GetStatus(f.Now) }

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) deliverFrame(linkIndex int, vni fabric.VNI, frame []byte) {
	f.Deliver(f.Links[linkIndex], packet.Packet{Kind: packet.KindLinkFrame, VNI: vni, Frame: frame})
}

// sendFlows returns the switch of each of 300 flows from source, and the distinct switches.
func (f *fixture) sendFlows(source config.VM) (byFlow, distinct []fabric.RouterID) {
	seen := make(map[fabric.RouterID]bool)
	for port := range uint16(300) {
		id, err := f.host.SendFrame(f.Now, testRack, testVNI, packet.AppendUDP(nil, &packet.UDP{SourceMAC: source.MAC, SourcePort: port}))
		f.requireNoError(err)
		byFlow, seen[id] = append(byFlow, id), true
	}
	return byFlow, slices.Sorted(maps.Keys(seen))
}

func TestLinkLossMovesOnlyItsFlows(t *testing.T) {
	source := makeVM(1, true)
	f := newFixture(t, []config.VM{source})
	before, distinct := f.sendFlows(source)
	if len(distinct) != linkCount || !f.TakeOutputs()[0].IsManaged {
		t.Fatalf("flows use %v, expected all links and the managed flag", distinct)
	}
	f.host.SetCarrier(f.Now, testRack, 101, false)
	after, _ := f.sendFlows(source)
	for flow := range after {
		if after[flow] == 101 || before[flow] != 101 && after[flow] != before[flow] {
			t.Fatalf("flow %d moved from %v to %v", flow, before[flow], after[flow])
		}
	}
	f.RunFor(time.Second)
	if f.Links[1].Session.IsUp() || f.host.GetLinks()[1].HasCarrier {
		t.Error("a link without carrier is up")
	}
	f.host.SetCarrier(f.Now, testRack, 101, true)
	f.RunFor(config.DefaultBFDInterval)
	if restored, _ := f.sendFlows(source); !slices.Equal(restored, before) {
		t.Error("the flows did not return to the repaired link")
	}
}

func TestStandbyLinksAreUsedOnlyWithoutAnActiveOne(t *testing.T) {
	source := makeVM(1, false)
	f := newFixture(t, []config.VM{source})
	f.Links[0].Session.SetDiagnostic(bfd.ConcatenatedPathDown)
	f.Links[1].Session.SetDiagnostic(bfd.ConcatenatedPathDown)
	for step, expected := range [][]fabric.RouterID{{102}, {100, 101}, {100}} {
		f.RunFor(0)
		if _, actual := f.sendFlows(source); !slices.Equal(actual, expected) {
			t.Errorf("step %d: flows use %v, expected %v", step, actual, expected)
		}
		f.Links[2-step].Session.SetAdminDown(true)
	}
	f.RunFor(time.Second)
	if _, err := f.host.SendFrame(f.Now, testRack, testVNI, packet.AppendRARP(nil, source.MAC)); !errors.Is(err, ErrNoLink) || f.getStatus().IsServing {
		t.Errorf("got %v, expected %v and a host that is not serving", err, ErrNoLink)
	}
	if len(f.Detections) != 0 {
		t.Errorf("AdminDown was reported as %+v", f.Detections)
	}
}

func TestEachLinkFailureIsReportedOnce(t *testing.T) {
	f := newFixture(t, nil)
	f.host.SetCarrier(f.Now, testRack, 100, false)
	f.Links[1].Session.Reset()
	f.Links[2].IsMuted = true
	f.RunFor(3 * config.DefaultBFDInterval)
	var expected []node.Detection
	for _, link := range f.Links {
		expected = append(expected, node.Detection{Kind: node.LinkFailure, Peer: link.RouterID, Rack: testRack})
	}
	if f.RunFor(time.Second); !slices.Equal(f.Detections, expected) {
		t.Errorf("got %+v, expected %+v", f.Detections, expected)
	}
}

func TestStalledHostDeclaresNoFailure(t *testing.T) {
	f := newFixture(t, nil)
	if f.host.Advance(f.Now.Add(time.Second)); len(f.Detections) != 0 {
		t.Errorf("got %+v, expected no detection", f.Detections)
	}
}

func TestReceiverSeesEveryFrameUnfiltered(t *testing.T) {
	local := makeVM(1, false)
	f := newFixture(t, []config.VM{local})
	f.Links[1].Session.SetAdminDown(true)
	f.RunFor(0)
	var taken []bool
	f.host.SetReceiver(func(_ fabric.Instant, delivery Delivery) {
		if taken = append(taken, delivery.IsTaken); delivery.Rack != testRack || delivery.Switch != 101 {
			t.Errorf("delivery %+v, expected rack 1 and switch 101", delivery)
		}
	})
	for _, key := range []fabric.Key{
		getKey(local), getKey(local), {VNI: testVNI, MAC: fabric.BroadcastMAC},
		{VNI: testVNI + 1, MAC: local.MAC}, {VNI: testVNI, MAC: local.MAC + 1}, {VNI: testVNI + 1, MAC: fabric.BroadcastMAC},
	} {
		f.deliverFrame(1, key.VNI, packet.AppendUDP(nil, &packet.UDP{DestinationMAC: key.MAC}))
	}
	if expected := []bool{true, true, true, false, false, false}; !slices.Equal(taken, expected) {
		t.Errorf("IsTaken %v, expected %v", taken, expected)
	}
}

func TestInvalidInputIsCounted(t *testing.T) {
	f := newFixture(t, nil)
	frame := packet.Packet{Kind: packet.KindLinkFrame, VNI: testVNI, Frame: packet.AppendRARP(nil, 2)}
	f.Deliver(&racktest.Link{Rack: testRack, Peer: config.Peer{Address: fabric.Endpoint{IP: 2}}}, frame)
	f.Deliver(&racktest.Link{Rack: testRack + 1, Peer: f.Links[0].Peer}, frame)
	f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindEchoRequest})
	f.host.HandleDatagram(f.Now, node.DataChannel, f.Links[0].Address, nil)
	f.host.HandleDatagram(f.Now, node.LivenessChannel, f.Links[0].Address, nil)
	f.host.SetCarrier(f.Now, testRack, 100, false)
	f.Deliver(f.Links[0], frame)
	if actual, expected := f.getStatus().Counters, (Counters{UnknownSource: 2, Malformed: 3, NoCarrier: 1, LinkFailures: 1}); actual != expected {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
}

func TestInvalidCallsReturnErrors(t *testing.T) {
	local, absent := makeVM(1, true), makeVM(2, true)
	f := newFixture(t, []config.VM{local})
	sendFrame := func(frame []byte) error {
		_, err := f.host.SendFrame(f.Now, testRack, testVNI, frame)
		return err
	}
	for index, test := range []struct{ actual, expected error }{
		{f.host.AddVM(f.Now, testRack+1, Arrival{VM: absent}), ErrUnknownRack},
		{f.host.AddVM(f.Now, testRack, Arrival{VM: local}), ErrDuplicateVM},
		{f.host.AddVM(f.Now, testRack, Arrival{VM: config.VM{VNI: testVNI, MAC: fabric.BroadcastMAC}}), ErrInvalidVM},
		{f.host.DeleteVM(f.Now, testRack, getKey(absent)), ErrUnknownVM},
		{sendFrame(packet.AppendRARP(nil, absent.MAC)), ErrUnknownVM},
		{sendFrame(nil), ErrFrameSize},
		{sendFrame(make([]byte, packet.DefaultMaxFrameSize+1)), ErrFrameSize},
	} {
		if !errors.Is(test.actual, test.expected) {
			t.Errorf("call %d: got %v, expected %v", index, test.actual, test.expected)
		}
	}
}
