package daemon

import "testing"

func TestSwitchGCPercentKeepsTheHeadroomWithinItsBounds(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: defaultGCPercent, 1 << 20: defaultGCPercent, 8 << 20: 25, 1 << 30: 10} {
		if actual := switchHeadroom.computePercent(liveBytes); actual != expected {
			t.Errorf("switchHeadroom.computePercent(%d) = %d, expected %d", liveBytes, actual, expected)
		}
	}
}
