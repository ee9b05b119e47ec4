package daemon

import "testing"

func TestSwitchGCPercentKeepsTheHeadroomWithinItsBounds(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: defaultGCPercent, 1 << 20: defaultGCPercent, 8 << 20: 25, 1 << 30: 10} {
		if actual := switchHeadroom.computePercent(liveBytes, 0); actual != expected {
			t.Errorf("switchHeadroom.computePercent(%d) = %d, expected %d", liveBytes, actual, expected)
		}
	}
	if actual := switchHeadroom.computePercent(100<<20, 60<<20); actual != 30 {
		t.Errorf("with 60%% of the heap to scan the percentage is %d, expected 30", actual)
	}
}
