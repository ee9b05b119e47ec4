package rack

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

const firstVirtualMAC fabric.MAC = 0x00005e000100

// attachVRRPMaster attaches a guest that has sent from macCount virtual MACs.
func (f *fixture) attachVRRPMaster(macCount fabric.MAC) *recordingPort {
	port, master := new(recordingPort), makeVM(1, false)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: master, Port: port}))
	for offset := range macCount {
		f.sendFromPort(master, packet.AppendUDP(nil, &packet.UDP{SourceMAC: firstVirtualMAC + offset, DestinationMAC: fabric.BroadcastMAC}))
	}
	port.frames = nil
	return port
}

func TestSearchCostsOneFrameForAllVirtualMACs(t *testing.T) {
	f := newFixture(t, nil)
	port := f.attachVRRPMaster(512)
	search, _ := packet.DecodeProbeMAC(packet.GetRackMAC(fabric.NoRack))
	f.deliverFrame(0, testVNI, packet.AppendIPProbe(nil, search, fabric.BroadcastMAC, fabric.IPv4(0x0a0000fe).ToIP()))
	var destinations []fabric.MAC
	for _, frame := range port.frames {
		destinations = append(destinations, packet.GetDestination(frame))
	}
	if expected := []fabric.MAC{makeVM(1, false).MAC, fabric.BroadcastMAC}; !slices.Equal(destinations, expected) {
		t.Errorf("the port got %d probes, expected two, for %v", len(destinations), expected)
	}
}

func TestAnnouncementForLocalVirtualMACReachesOnlyOtherPorts(t *testing.T) {
	f, neighbor := newFixture(t, nil), new(recordingPort)
	master := f.attachVRRPMaster(1)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: makeVM(2, false), Port: neighbor}))
	rack := f.host.racksByID[testRack]
	f.host.bridge.handleFrame(f.Now, rack, &rack.links[0], &packet.Packet{VNI: testVNI, IsFromPort: true, Frame: packet.AppendGratuitousARP(nil, firstVirtualMAC, 0x0a0000fe)})
	if isActive := f.host.HasVM(testRack, fabric.Key{VNI: testVNI, MAC: firstVirtualMAC}); !isActive || len(master.frames) != 0 || len(neighbor.frames) != 1 {
		t.Errorf("the master got %d frames and its neighbor %d, expected 0 and 1; the virtual MAC is active: %t", len(master.frames), len(neighbor.frames), isActive)
	}
}
