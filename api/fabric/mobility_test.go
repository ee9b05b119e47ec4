package fabric

import (
	"math"
	"testing"
)

func TestNoSequenceNumberBecomesSticky(t *testing.T) {
	saturated, sticky := Address{Rack: 1, Mobility: ConvertMobility(math.MaxUint32, false)}, Address{Rack: 1, Mobility: ConvertMobility(0, true)}
	if saturated.IsSticky() || !sticky.IsSticky() {
		t.Errorf("IsSticky is %v for the highest sequence number and %v for a sticky route", saturated.IsSticky(), sticky.IsSticky())
	}
	if afterSaturated, afterSticky := saturated.GetMobilityAt(2), sticky.GetMobilityAt(2); afterSaturated != MaxMobilitySequence || afterSticky != 1 {
		t.Errorf("moves get the numbers %d and %d, expected %d and 1", afterSaturated, afterSticky, MaxMobilitySequence)
	}
}
