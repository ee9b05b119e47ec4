package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/replication/voting"
)

var errNoServingReflector = errors.New("no reflector is serving; see 'evpn show status'")

// SelectSource returns a node whose table stands for the fabric's. That is the first serving reflector to
// answer that has addresses and has sessions with most reflectors. So a paused one costs no timeout,
// and one that is new, cut off or has a quarantine is avoided. Failing that, it is the result of selectBestTable.
func (f *Fabric) SelectSource(ctx context.Context) (*Node, error) {
	return f.selectReflector(ctx, func(status api.Status, candidates []*Node) bool {
		return status.AddressCount > 0 && hasMajority(status.Reasons, candidates) &&
			!slices.ContainsFunc(status.Reasons, func(reason api.Reason) bool { return reason.Kind == api.ReasonSegmentQuarantined })
	})
}

// SelectVoter returns the first serving reflector to answer that votes on network calls, and has sessions with a quorum.
// Failing that, it is the result of selectBestTable, whose answer to a call names the obstacle.
func (f *Fabric) SelectVoter(ctx context.Context) (*Node, error) {
	return f.selectReflector(ctx, func(status api.Status, candidates []*Node) bool {
		var members []fabric.RouterID
		for _, candidate := range candidates {
			members = append(members, candidate.RouterID)
		}
		slices.Sort(members)
		isObstacle := func(reason api.Reason) bool {
			return reason.Kind == api.ReasonDiskFailing || reason.Kind == api.ReasonMeshUnconfirmed
		}
		return !slices.ContainsFunc(status.Reasons, isObstacle) && voting.IsQuorum(members, func(id fabric.RouterID) bool { return !hasLostSession(status.Reasons, id) })
	})
}

func (f *Fabric) selectReflector(ctx context.Context, isEligible func(status api.Status, candidates []*Node) bool) (*Node, error) {
	candidates := f.listSourceCandidates()
	candidates = candidates[:min(len(candidates), maxConcurrentQueries)]
	queryCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var source atomic.Pointer[Node]
	answers, _ := askEach(queryCtx, f, candidates, func(index int) Query[api.Status] {
		return func(client *client.Client, ctx context.Context) (api.Status, error) {
			status, err := client.GetStatus(ctx)
			if err == nil && status.IsServing && isEligible(status, candidates) && source.CompareAndSwap(nil, candidates[index]) {
				cancel()
			}
			return status, err
		}
	})
	selected, err := source.Load(), error(nil)
	if selected == nil {
		if selected, err = selectBestTable(candidates, answers); err != nil {
			return nil, err
		}
	}
	if f.Inventory != nil && answers[slices.Index(candidates, selected)].Result.CountReachableSwitches() == 0 {
		err = f.requireListedReflectors(ctx)
	}
	return selected, err
}

// requireListedReflectors fails if a switch has sessions only with reflectors that the inventory lacks. Those that
// replace them there form a fabric of their own, with an empty table.
func (f *Fabric) requireListedReflectors(ctx context.Context) error {
	switches := f.ListNodes(api.RoleSwitch)
	answers, _ := AskNodes(ctx, f, switches[:min(len(switches), maxConcurrentQueries)], (*client.Client).GetPeers)
	for _, answer := range answers {
		peers := slices.DeleteFunc(answer.Result, func(peer api.PeerInfo) bool { return !peer.IsConnected() })
		if len(peers) > 0 && !slices.ContainsFunc(peers, func(peer api.PeerInfo) bool { return f.FindRouter(peer.RouterID) != nil }) {
			return fmt.Errorf("the reflectors of the inventory hear no switch, and %s uses reflector %v, which the inventory lacks; add that again", answer.Node, peers[0].RouterID)
		}
	}
	return nil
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
		if hasLostSession(reasons, member.RouterID) {
			lostCount++
		}
	}
	return 2*lostCount < len(members)
}

func hasLostSession(reasons api.Reasons, id fabric.RouterID) bool {
	return slices.ContainsFunc(reasons, func(reason api.Reason) bool { return isLostSession(reason) && reason.Peer == id })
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
