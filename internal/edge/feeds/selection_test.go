package feeds

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/link/peering"
)

func TestFeedPreferenceIsStrictOrder(t *testing.T) {
	serving := wire.Status{IsServing: true}
	// Each feed is preferred to all later ones, although their configured order is the reverse.
	ranked := []feedSession{
		{stage: stageSynchronized, status: serving},
		{stage: stageSynchronized, status: serving},
		{stage: stageSynchronized, status: wire.Status{IsServing: true, IsDrained: true}},
		{stage: stageSynchronized, status: wire.Status{IsServing: true, IsDiskFailing: true}},
		{stage: stageSynchronized, status: serving, lag: peering.CurrentLag, isActive: true},
		{stage: stageSynchronized, status: serving, lag: peering.CurrentLag},
		{stage: stageIntroduced, status: serving},
		{stage: stageIntroduced},
	}
	list := make([]*feed, len(ranked))
	for rank, state := range ranked {
		list[rank] = &feed{index: len(ranked) - rank, feedSession: state}
	}
	// Only the configured order separates the first two.
	list[0].index, list[1].index = list[1].index, list[0].index
	for rank, f := range list {
		for otherRank, other := range list {
			if actual := f.isPreferredTo(other); actual != (rank < otherRank) {
				t.Errorf("rank %d is preferred to rank %d: %t", rank, otherRank, actual)
			}
		}
	}
}

func TestSiblingMustBeHeardByEveryServingActiveFeed(t *testing.T) {
	const sibling = 9
	hearing := feedSession{isActive: true, status: wire.Status{IsServing: true}, heard: []fabric.RouterID{sibling}}
	for name, test := range map[string]struct {
		first, second feedSession
		isExpected    bool
	}{
		"both sides hear it":            {hearing, hearing, true},
		"the other side does not":       {hearing, feedSession{isActive: true, status: wire.Status{IsServing: true}}, false},
		"the other side is catching up": {hearing, feedSession{isActive: true}, true},
		"a standby feed does not":       {hearing, feedSession{status: wire.Status{IsServing: true}}, true},
		"only a standby feed hears it":  {feedSession{heard: hearing.heard}, feedSession{isActive: true}, false},
	} {
		s := Set{list: []*feed{{feedSession: test.first}, {feedSession: test.second}}}
		if actual := s.IsHeardOnEverySide(sibling); actual != test.isExpected {
			t.Errorf("%s: IsHeardOnEverySide returned %t", name, actual)
		}
	}
}
