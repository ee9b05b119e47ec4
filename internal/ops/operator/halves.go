package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// half is one side of an upgrade between session versions. The halves exchange no records.
type half struct {
	name string
	// hasRouter has its switches and reflectors, and hasRack the racks with a working link to one of those.
	hasRouter map[fabric.RouterID]bool
	hasRack   map[fabric.RackID]bool
	// bestGateways has the standard speakers of its gateways, each with its gateway of the lowest router ID.
	bestGateways map[fabric.RouterID]*Node
	// maxVTEPCount is the most that one of its gateways hears.
	maxVTEPCount int
}

// CheckHalves returns ErrRefused unless firstHalf, and the other switches and reflectors, could each carry all traffic
// alone, and can be upgraded in that order. It changes nothing, and uses only operations that earlier releases have.
func (f *Fabric) CheckHalves(ctx context.Context, firstHalf []*Node) error {
	f = f.withTimeout(f.Timeout)
	routers := f.ListNodes(api.RoleSwitch, api.RoleReflector, "")
	statuses, statusErr := AskNodes(ctx, f, routers, (*client.Client).GetStatus)
	if statusErr != nil {
		return DescribeUnanswered(statuses)
	}
	sessions, sessionErr := AskNodes(ctx, f, routers, (*client.Client).GetPeers)
	links, linkErr := f.listLinks(ctx, routers)
	vtepCount, vtepErr := f.countHeardVTEPs(ctx)
	hasNetworks, networkErr := f.hasNetworks(ctx)
	if err := errors.Join(sessionErr, linkErr, vtepErr, networkErr); err != nil {
		return err
	}
	first, second := newHalf("first"), newHalf("second")
	selectHalf := func(member *Node) *half {
		if slices.Contains(firstHalf, member) {
			return first
		}
		return second
	}
	for index, member := range routers {
		selectHalf(member).addRouter(member, &statuses[index].Result, sessions[index].Result)
	}
	for _, link := range links {
		if link.isWorking {
			selectHalf(link.reporter).hasRack[link.Rack] = true
		}
	}
	var problems []string
	for index, member := range routers {
		own := selectHalf(member)
		if member.Role == api.RoleSwitch && !slices.ContainsFunc(sessions[index].Result, func(peer api.PeerInfo) bool { return peer.IsConnected() && own.hasRouter[peer.RouterID] }) {
			problems = append(problems, fmt.Sprintf("%s has no reflector in the %s half", member.Name, own.name))
		}
	}
	if hasNetworks {
		problems = append(problems, first.listPreferredGateways(second)...)
	}
	if problems = slices.Concat(problems, first.listMissing(second, vtepCount), second.listMissing(first, vtepCount)); len(problems) > 0 {
		return fmt.Errorf("%w: the upgrade would interrupt traffic: %s", ErrRefused, JoinNames(problems))
	}
	return nil
}

func (f *Fabric) countHeardVTEPs(ctx context.Context) (int, error) {
	source, err := f.SelectSource(ctx)
	if err != nil {
		return 0, err
	}
	segments, err := AskNode(ctx, f, source, client.ListRacks())
	isHeard := map[fabric.RouterID]bool{}
	for _, segment := range segments {
		for _, member := range segment.Members {
			if member.IsThirdParty && member.IsReachable {
				isHeard[member.Switch] = true
			}
		}
	}
	return len(isHeard), err
}

func (f *Fabric) hasNetworks(ctx context.Context) (bool, error) {
	source, err := f.SelectSource(ctx)
	if err != nil {
		return false, err
	}
	networks, err := AskNode(ctx, f, source, client.Bind(api.ListNetworks, api.NetworkFilter{Limit: 1}))
	return len(networks) > 0, err
}

func newHalf(name string) *half {
	return &half{name: name, hasRouter: map[fabric.RouterID]bool{}, hasRack: map[fabric.RackID]bool{}, bestGateways: map[fabric.RouterID]*Node{}}
}

func (side *half) addRouter(member *Node, status *api.Status, peers []api.PeerInfo) {
	side.hasRouter[member.RouterID] = true
	var detail struct {
		Gateway struct {
			HeardVTEPCount int `json:"heard_vteps"`
		} `json:"gateway"`
	}
	// A node that is no gateway counts as one that hears no VTEP.
	if json.Unmarshal(status.Detail, &detail) != nil || detail.Gateway.HeardVTEPCount == 0 {
		return
	}
	side.maxVTEPCount = max(side.maxVTEPCount, detail.Gateway.HeardVTEPCount)
	for _, peer := range peers {
		if best := side.bestGateways[peer.RouterID]; peer.Role == api.StandardRole && peer.IsConnected() && (best == nil || member.RouterID < best.RouterID) {
			side.bestGateways[peer.RouterID] = member
		}
	}
}

// listMissing describes what only other reaches. No operation names the VTEPs that a gateway hears. So unless one hears
// all vtepCount of them, their speakers stand for them.
func (side *half) listMissing(other *half, vtepCount int) (problems []string) {
	for _, id := range slices.Sorted(maps.Keys(other.bestGateways)) {
		if side.maxVTEPCount < vtepCount && side.bestGateways[id] == nil {
			problems = append(problems, fmt.Sprintf("third-party speaker %v has no gateway in the %s half", id, side.name))
		}
	}
	for _, rack := range slices.Sorted(maps.Keys(other.hasRack)) {
		if !side.hasRack[rack] {
			problems = append(problems, fmt.Sprintf("rack %d has no working link in the %s half", rack, side.name))
		}
	}
	return problems
}

// listPreferredGateways describes each gateway of the first half whose routes a speaker prefers to those of second (RFC 4271 section 9.1.2.2).
// Gateways of 0.4 export no anchors, so its restart would make FRR delete the Router's MACs of second (journal/frr-anchor-routes.md).
func (side *half) listPreferredGateways(second *half) (problems []string) {
	for _, id := range slices.Sorted(maps.Keys(side.bestGateways)) {
		if own, other := side.bestGateways[id], second.bestGateways[id]; other != nil && own.RouterID < other.RouterID {
			problems = append(problems, fmt.Sprintf("%s must be in the second half, because third-party speaker %v prefers its routes", own.Name, id))
		}
	}
	return problems
}
