package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

const (
	// selectionDelay is how long the other reflectors may take to answer after the first that is serving. A better one that is
	// farther away is found by waitForBetterReflector.
	selectionDelay = 200 * time.Millisecond
	// reselectionInterval is the shortest time between two searches for a better reflector.
	reselectionInterval = time.Second
	// refusalDuration is how long a reflector is avoided after a stream without any event, as at its limit of streams.
	refusalDuration = 10 * time.Second
)

var errRefusedStream = errors.New("the reflector has refused a stream")

// betterReflectorError ends a stream in favor of the reflector with index.
type betterReflectorError struct{ index int }

func (betterReflectorError) Error() string { return "another reflector has a more complete table" }

// reflectorSelector ranks reflectors for a watch of vni, or of all tenant segments if that is zero.
type reflectorSelector struct {
	reflectors []*Client
	vni        fabric.VNI
	// refusedAt has the time of each reflector's last refusal.
	refusedAt []time.Time
}

// reflectorRank is the answer of one reflector. The counts are valid without err.
type reflectorRank struct {
	index, switchCount, quarantineCount int
	err                                 error
}

// compare is positive if rank is better: it reaches more switches, or else quarantines less.
func (rank *reflectorRank) compare(other *reflectorRank) int {
	return cmp.Or(cmp.Compare(rank.switchCount, other.switchCount), cmp.Compare(other.quarantineCount, rank.quarantineCount))
}

// queryRanks returns a channel that gets one rank for each reflector, within watchIdleTimeout or at the end of ctx.
func (selector reflectorSelector) queryRanks(ctx context.Context) <-chan reflectorRank {
	ranks := make(chan reflectorRank, len(selector.reflectors))
	for index, reflector := range selector.reflectors {
		go func() {
			if time.Since(selector.refusedAt[index]) < refusalDuration {
				ranks <- reflectorRank{index: index, err: errRefusedStream}
				return
			}
			ctx, cancel := context.WithTimeout(ctx, watchIdleTimeout)
			defer cancel()
			status, err := reflector.GetStatus(ctx)
			if err == nil && (status.Role != api.RoleReflector || !status.IsServing) {
				err = fmt.Errorf("%s %s is not a serving reflector", status.Role, status.Name)
			}
			quarantines := slices.DeleteFunc(status.Reasons, func(reason api.Reason) bool {
				return reason.Kind != api.ReasonSegmentQuarantined || selector.vni != 0 && reason.VNI != selector.vni
			})
			ranks <- reflectorRank{index, status.CountReachableSwitches(), len(quarantines), err}
		}()
	}
	return ranks
}

// selectReflector returns the index of the best serving reflector that answers soon. Among equals it is preferred, or else the fastest.
func (selector reflectorSelector) selectReflector(ctx context.Context, preferred int) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ranks := selector.queryRanks(ctx)
	var best *reflectorRank
	var firstErr error
	for range selector.reflectors {
		if next := <-ranks; next.err != nil {
			firstErr = cmp.Or(firstErr, next.err)
		} else if time.AfterFunc(selectionDelay, cancel); best == nil || next.compare(best) > 0 || next.compare(best) == 0 && next.index == preferred {
			best = &next
		}
	}
	if best == nil {
		return 0, fmt.Errorf("no reflector is serving: %w", firstErr)
	}
	return best.index, nil
}

// waitForBetterReflector searches after each of incompleteEvents. It returns a betterReflectorError, or nil when ctx ends.
func (selector reflectorSelector) waitForBetterReflector(ctx context.Context, present int, incompleteEvents <-chan struct{}) error {
	// The searches overlap, so that a silent reflector delays none.
	found := make(chan int)
	for events, pause := incompleteEvents, (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return nil
		case index := <-found:
			return betterReflectorError{index}
		case <-pause:
			events = incompleteEvents
		case <-events:
			events, pause = nil, time.After(reselectionInterval)
			go selector.searchBetterReflector(ctx, present, found)
		}
	}
}

// searchBetterReflector sends the first reflector to found that outranks present. It waits for each, however far away that is.
func (selector reflectorSelector) searchBetterReflector(ctx context.Context, present int, found chan<- int) {
	ranks := selector.queryRanks(ctx)
	var best, current *reflectorRank
	for range selector.reflectors {
		switch next := <-ranks; {
		case next.err != nil:
		case next.index == present:
			current = &next
		case best == nil || next.compare(best) > 0:
			best = &next
		}
		if best != nil && current != nil && best.compare(current) > 0 {
			select {
			case found <- best.index:
			case <-ctx.Done():
			}
			return
		}
	}
}
