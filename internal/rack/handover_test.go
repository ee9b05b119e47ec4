package rack

import (
	"encoding/json"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/codec/packet"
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
