package operator

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
)

var errNoServingReflector = errors.New("no reflector is serving; see 'evpn show status'")

// SelectSource returns a node whose table stands for the fabric's. That is the first serving reflector to
// answer that has addresses and has sessions with most reflectors. So a paused one costs no timeout,
// and one that is new or cut off is avoided. Failing that, it is the result of selectBestTable.
func (f *Fabric) SelectSource(ctx context.Context) (*Node, error) {
	candidates := f.listSourceCandidates()
	candidates = candidates[:min(len(candidates), maxConcurrentQueries)]
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var source atomic.Pointer[Node]
	answers, _ := askEach(ctx, f, candidates, func(index int) Query[api.Status] {
		return func(client *client.Client, ctx context.Context) (api.Status, error) {
			status, err := client.GetStatus(ctx)
			isEligible := err == nil && status.IsServing && status.AddressCount > 0
			if isEligible && hasMajority(status.Reasons, candidates) && source.CompareAndSwap(nil, candidates[index]) {
				cancel()
			}
			return status, err
		}
	})
	if source.Load() != nil {
		return source.Load(), nil
	}
	return selectBestTable(candidates, answers)
}

// listSourceCandidates returns the reflectors. A fabric that lists none uses its switches, whose tables may be partial.
func (f *Fabric) listSourceCandidates() []*Node {
	if reflectors := f.ListNodes(api.RoleReflector); len(reflectors) > 0 {
		return reflectors
	}
	return f.ListNodes(api.RoleSwitch)
}

// hasMajority reports whether the one of members that has reasons forms a majority with its connected peers.
func hasMajority(reasons api.Reasons, members []*Node) bool {
	lostCount := 0
	for _, member := range members {
		if slices.ContainsFunc(reasons, func(reason api.Reason) bool { return isLostSession(reason) && reason.Peer == member.RouterID }) {
			lostCount++
		}
	}
	return 2*lostCount < len(members)
}

// selectBestTable takes one answer per candidate, and returns the serving one that hears the most switches, and then has
// the most addresses. The switches of one that has no address do not count.
func selectBestTable(candidates []*Node, answers []Answer[api.Status]) (*Node, error) {
	var best *Node
	var bestRank []int
	for index, answer := range answers {
		switchCount := -1
		if answer.Result.AddressCount > 0 {
			switchCount = answer.Result.CountReachableSwitches()
		}
		if rank := []int{switchCount, answer.Result.AddressCount}; answer.Result.IsServing && slices.Compare(rank, bestRank) > 0 {
			best, bestRank = candidates[index], rank
		}
	}
	if best == nil {
		return nil, errors.Join(errNoServingReflector, DescribeUnanswered(answers))
	}
	return best, nil
}
