package fabric

import (
	"testing"
	"time"
)

func TestLaterClaimWinsHoweverManyPrecedeIt(t *testing.T) {
	const start = Timestamp(1 << 60)
	claim := func(previous Address, delay time.Duration) (next Address) {
		next.Sequence, next.Revision = previous.GetSuccessor(start.Add(delay))
		if !next.Supersedes(&previous) || next.Sequence > MaxSequence {
			t.Errorf("the successor of %+v is %+v, expected a higher valid version", previous, next)
		}
		return next
	}
	for _, first := range []Address{
		{Sequence: 5, Revision: start}, {Sequence: Sequence(start.Add(time.Hour)), Revision: start}, {Sequence: 1 << 62, Revision: start}, {Sequence: 1 << 62},
	} {
		common := claim(first, time.Second)
		earlier := common
		for index := range 100 {
			earlier = claim(earlier, 2*time.Second+time.Duration(index)*time.Millisecond)
		}
		if later := claim(common, 2100*time.Millisecond); !later.Supersedes(&earlier) {
			t.Errorf("after %+v, the later claim %+v is below %+v", first, later, earlier)
		}
	}
}
