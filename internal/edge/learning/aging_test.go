package learning

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
)

// The rack IDs of a site are often an arithmetic sequence, and most of its addresses in one tenant segment.
func TestRacksOfASiteSpreadTheirProbesOverThePass(t *testing.T) {
	const rackCount, shiftCount = 250, agingSteps / agingShift
	for _, stride := range []fabric.RackID{1, 8, 48} {
		counts := map[fabric.VNI]int{}
		for index := range fabric.RackID(rackCount) {
			counts[getAgingShift(1+stride*index)]++
		}
		for shift, count := range counts {
			if shift%agingShift != 0 || shift >= agingSteps || count > 2*rackCount/shiftCount {
				t.Errorf("with the stride %d, %d of %d racks have the shift %d", stride, count, rackCount, shift)
			}
		}
	}
}
