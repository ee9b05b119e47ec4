package links

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

func TestFindCoversLinksBeyondTheScannedOnes(t *testing.T) {
	const linkCount, removedRack = 2 * maxScannedLinks, fabric.RackID(3)
	_, environment := peeringtest.NewHarness()
	d := device.Make(config.Switch{}, environment)
	s := MakeSet(&d, environment.WallClock, nil, nil)
	racks := s.GetRacks()
	for rack := fabric.RackID(1); rack <= linkCount; rack++ {
		s.Add(environment.Now, config.Link{Rack: rack}, 0, false)
	}
	// The removal moves one link into the scanned part.
	s.Remove(environment.Now, s.Find(removedRack))
	for rack := range fabric.RackID(linkCount + 2) {
		isExpected := rack >= 1 && rack <= linkCount && rack != removedRack
		if l := s.Find(rack); (l != nil) != isExpected || l != nil && l.Rack != rack || racks.Contains(rack) != isExpected {
			t.Errorf("rack %d: Find returned %+v and Contains %t, expected a link: %t", rack, l, racks.Contains(rack), isExpected)
		}
	}
}
