package check

import (
	"cmp"
	"fmt"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
)

// fault is a history.Fault with its targets looked up.
type fault struct {
	*history.Fault
	index int
	// possible covers every instant at which the fault may have had an effect, and certain those
	// at which all of it had.
	possible, certain interval
	routers           []*router
	links             []*link
	// recoveredAt is when the last delayed move arrived, or the last restarted switch forwarded. The report sets it.
	recoveredAt fabric.Instant
	// isTarget and isFrom are indexed by router.
	isTarget, isFrom []bool
}

func (m *model) resolveFault(index int, source *history.Fault) (*fault, error) {
	undoneAt := cmp.Or(source.UndoneAt, fabric.Never)
	resolved := &fault{
		Fault: source, index: index,
		possible: interval{source.StartedAt, max(undoneAt, source.RestoredAt)},
		certain:  interval{max(source.StartedAt, source.AppliedAt), undoneAt.Add(-source.UndoMargin)},
		isTarget: make([]bool, len(m.routers)), isFrom: make([]bool, len(m.routers)),
	}
	for position, id := range slices.Concat(source.Nodes, source.From) {
		target := m.routersByID[id]
		switch {
		case target == nil:
			return nil, fmt.Errorf("fault %d names unknown node %v", index, id)
		case position < len(source.Nodes):
			resolved.routers = append(resolved.routers, target)
			resolved.isTarget[target.index] = true
		default:
			resolved.isFrom[target.index] = true
		}
	}
	if len(source.From) == 0 {
		for position, isTarget := range resolved.isTarget {
			resolved.isFrom[position] = !isTarget
		}
	}
	for _, name := range source.Links {
		target := m.findLink(name.Rack, name.Switch)
		if target == nil {
			return nil, fmt.Errorf("fault %d names unknown link from rack %d to %v", index, name.Rack, name.Switch)
		}
		resolved.links = append(resolved.links, target)
	}
	m.addFaultToRacks(resolved)
	return resolved, nil
}

func (m *model) addFaultToRacks(current *fault) {
	if !current.affectsForwarding() {
		return
	}
	links := slices.Clone(current.links)
	for _, target := range current.routers {
		links = append(links, target.links...)
	}
	for _, affected := range links {
		if target := &m.racks[affected.rack]; !slices.Contains(target.faults, current) {
			target.faults = append(target.faults, current)
		}
	}
}

func (f *fault) affectsForwarding() bool {
	return f.stopsLinks() || f.stopsRouters() ||
		f.Action == history.ActionPartition || f.Action == history.ActionImpair || f.Action == history.ActionDrain
}

func (f *fault) stopsLinks() bool {
	return f.Action == history.ActionLinkDown || f.Action == history.ActionLinkBlackhole
}

func (f *fault) stopsRouters() bool {
	return f.Action == history.ActionKill || f.Action == history.ActionPause
}

// separates reports whether the partition f drops traffic between a and b, in either direction.
func (f *fault) separates(a, b *router) bool {
	isControl := a.isReflector || b.isReflector
	if isControl && f.Plane == "data" || !isControl && f.Plane == "control" {
		return false
	}
	return f.isTarget[a.index] && f.isFrom[b.index] || f.isTarget[b.index] && f.isFrom[a.index]
}
