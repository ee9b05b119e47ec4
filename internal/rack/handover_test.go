package rack

import (
	"encoding/json"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
)

// handOver returns a fixture that has restored arrival, and has the queued frames of f.
func (f *fixture) handOver(t *testing.T, arrival Arrival) *fixture {
	encoded, err := json.Marshal(f.host.ExportHandover(f.Now))
	f.requireNoError(err)
	var handover Handover
	f.requireNoError(json.Unmarshal(encoded, &handover))
	arrival.IsRestored = true
	next, _ := newPortFixture(t, arrival)
	// The links of a fixture are up already.
	handover.Racks[0].Links = nil
	next.host.ResumeHandover(next.Now, handover)
	return next
}

func TestFramesForArrivingGuestOutlastPlannedRestart(t *testing.T) {
	vm := makeVM(1, true)
	arrival := Arrival{VM: vm, Sequence: 10, State: api.VMInactive}
	f, _ := newPortFixture(t, arrival)
	f.deliverFrame(0, testVNI, packet.AppendUDP(nil, &packet.UDP{SourceMAC: makeVM(2, true).MAC, DestinationMAC: vm.MAC}))
	next, port := f.handOver(t, arrival), new(recordingPort)
	next.host.ReplacePort(testRack, getKey(vm), port)
	if next.requireNoError(next.host.ActivateVM(next.Now, testRack, getKey(vm))); len(port.frames) != 1 {
		t.Errorf("the guest got %d frames, expected 1", len(port.frames))
	}
}

func TestLinksOutlastPlannedRestartInAnotherOrder(t *testing.T) {
	f := newFixture(t, nil)
	handover := f.host.ExportHandover(f.Now)
	kept, added := handover.Racks[0].Links[1].Peer, config.Peer{RouterID: 99}
	next := New(config.RackHost{
		Process: config.Process{BFDInterval: config.DefaultBFDInterval}, Racks: []config.Rack{{ID: testRack, Switches: []config.Peer{kept, added}}},
	}, f.GetEnvironment())
	next.ResumeHandover(f.Now, handover)
	links := next.racks[0].links
	if !links[0].session.IsUp() || links[1].session.IsUp() {
		t.Errorf("the kept link is %v and the added one %v, expected only the first to be up", links[0].session.GetState(), links[1].session.GetState())
	}
	if first, second := links[0].session.GetHandover(), links[1].session.GetHandover(); first.Discriminator == second.Discriminator {
		t.Errorf("both links have the discriminator %v", first.Discriminator)
	}
}
