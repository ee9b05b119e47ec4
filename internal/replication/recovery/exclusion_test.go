package recovery

import (
	"testing"
	"time"
)

func TestSessionsOfAnExcludedSourceDelayNoRound(t *testing.T) {
	for _, isReflector := range []bool{false, true} {
		f := newFixture()
		excluded := f.edge
		if isReflector {
			excluded = f.third
		}
		excluded.isBlocked = true
		f.connect(f.first, f.second, f.third, f.edge)
		f.runUntil(5 * time.Second)
		f.SetExcluded(f.now, excluded.source, true)
		f.expectCompletion(t, 5*time.Second+stepDuration)

		f.disconnect(excluded)
		f.connect(excluded)
		if f.runUntil(6 * time.Second); !f.IsComplete(startedAt) || f.GetProgress(excluded.source) != Unanswered {
			t.Fatalf("in a new session of the excluded source, complete is %t and the progress %d", f.IsComplete(startedAt), f.GetProgress(excluded.source))
		}
		excluded.isBlocked = false
		if f.runUntil(7 * time.Second); f.GetProgress(excluded.source) != Delivered {
			t.Fatalf("the progress of the excluded source is %d after its answer, expected Delivered", f.GetProgress(excluded.source))
		}
		f.SetExcluded(f.now, excluded.source, false)
		f.runUntil(8 * time.Second)
		if awaited, skipped := f.ListUncovered(); len(awaited)+len(skipped) > 0 || !f.IsComplete(startedAt) {
			t.Errorf("after the exclusion, %v are awaited and %v skipped, expected a complete table", awaited, skipped)
		}
	}
}

func TestTableIsPartiallyCompleteOnceOnlySilentSourcesRemain(t *testing.T) {
	f := newFixture()
	f.edge.isBlocked = true
	f.connect(f.first, f.edge)
	if f.runUntil(time.Second); f.IsPartiallyComplete(startedAt) {
		t.Fatal("the table is partially complete before the connected switch has answered")
	}
	f.edge.isBlocked = false
	if f.runUntil(2 * time.Second); !f.IsPartiallyComplete(startedAt) || f.IsPartiallyComplete(f.now) || f.HasRecovered() {
		t.Fatal("expected a table that is partially complete, only for the start of its round")
	}
	f.SetAbsence(f.now, f.second.source, Absence{HasReplied: true, Wait: skipTimeout})
	if f.Advance(f.now); f.IsPartiallyComplete(startedAt) {
		t.Error("the table is partially complete although a reflector without a session replies")
	}
}

func TestFlushedSessionThatLeavesAMarkerUnansweredMakesNoProgress(t *testing.T) {
	f := newFixture()
	f.connect(f.first, f.second, f.third, f.edge)
	f.runUntil(time.Second)
	f.edge.isBlocked = true
	f.disconnect(f.third)
	if f.runUntil(2 * time.Second); f.GetProgress(f.edge.source) != Unanswered {
		t.Errorf("the progress is %d, expected Unanswered", f.GetProgress(f.edge.source))
	}
}
