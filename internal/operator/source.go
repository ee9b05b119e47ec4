package operator

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/node"
)

var errNoServingReflector = errors.New("no reflector is serving; see 'evpn show status'")

// SelectSource returns a node whose table stands for the fabric's. That is the first serving reflector to
// answer that has addresses, and sessions with most reflectors. So a paused one costs no timeout, and one
// that is new or cut off is avoided. Failing that, it is the one with the most addresses.
func (f *Fabric) SelectSource(ctx context.Context) (*Node, error) {
	candidates := f.listSourceCandidates()
	candidates = candidates[:min(len(candidates), maxConcurrentQueries)]
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var source atomic.Pointer[Node]
	answers, _ := askEach(ctx, f, candidates, func(index int) Query[admin.Status] {
		return func(client *admin.Client, ctx context.Context) (admin.Status, error) {
			status, err := client.GetStatus(ctx)
			if err == nil && status.IsServing && status.AddressCount > 0 && hasMajority(status.Reasons, candidates) && source.CompareAndSwap(nil, candidates[index]) {
				cancel()
			}
			return status, err
		}
	})
	if source.Load() != nil {
		return source.Load(), nil
	}
	return selectLargestTable(candidates, answers)
}

// listSourceCandidates returns the reflectors. A fabric that lists none uses its switches, whose tables may be partial.
func (f *Fabric) listSourceCandidates() []*Node {
	if reflectors := f.ListNodes(admin.RoleReflector); len(reflectors) > 0 {
		return reflectors
	}
	return f.ListNodes(admin.RoleSwitch)
}

// hasMajority reports whether the one of members that has reasons forms a majority with its connected peers.
func hasMajority(reasons node.Reasons, members []*Node) bool {
	lostCount := 0
	for _, member := range members {
		if slices.ContainsFunc(reasons, func(reason node.Reason) bool { return isLostSession(reason) && reason.Peer == member.RouterID }) {
			lostCount++
		}
	}
	return 2*lostCount < len(members)
}

// selectLargestTable takes one answer per candidate.
func selectLargestTable(candidates []*Node, answers []Answer[admin.Status]) (*Node, error) {
	best := -1
	for index, answer := range answers {
		if answer.Result.IsServing && (best < 0 || answer.Result.AddressCount > answers[best].Result.AddressCount) {
			best = index
		}
	}
	if best < 0 {
		return nil, errors.Join(errNoServingReflector, DescribeUnanswered(answers))
	}
	return candidates[best], nil
}
