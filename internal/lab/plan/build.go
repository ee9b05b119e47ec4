package plan

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

const (
	settleTime        = 5 * time.Second
	restartSettleTime = 10 * time.Second
)

// Each part has its own random stream, so a change of one rate leaves the other parts as they are.
const (
	faultStream = iota + 100
	probeStream
	eventStream
	trafficStream
	packetStream
	preparationStream
)

func newRandom(source *scenario.Scenario, stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(source.Seed, stream))
}

// Build derives the plan of layout's scenario. It does not depend on layout's base port.
func Build(layout *topology.Topology) *Plan {
	source := layout.Scenario
	plan := &Plan{Topology: layout, LoadEnd: source.Load.Duration}
	plan.traffic.sources = newZipfSampler(newRandom(source, trafficStream), len(layout.VMs), trafficZipf)
	resolver := NewResolver(layout, newRandom(source, faultStream))
	plan.addFaults(resolver)
	plan.addSteps()
	neighborCache := newProber(plan, resolver)
	neighborCache.addFaultFlows()
	changed := plan.addEvents(resolver, neighborCache.pinned)
	plan.markPreparedMoves()
	plan.addIPQueries()
	neighborCache.addFinalFlows(changed)
	neighborCache.addMoveFlows(changed)
	neighborCache.addRestartFlows(changed)
	return plan
}

func (plan *Plan) addFaults(resolver *Resolver) {
	type repetition struct {
		start time.Duration
		index int
	}
	sources := plan.Topology.Scenario.Faults
	var repetitions []repetition
	for index, source := range sources {
		for count := range max(1, source.Repeat) {
			start := source.At + time.Duration(count)*source.Every
			if start >= plan.LoadEnd {
				plan.SkippedFaults = append(plan.SkippedFaults, fmt.Sprintf("%s at %v and later: the load has ended", source.Action, start))
				break
			}
			repetitions = append(repetitions, repetition{start, index})
		}
	}
	slices.SortStableFunc(repetitions, func(a, b repetition) int { return cmp.Compare(a.start, b.start) })
	var active []Fault
	for _, next := range repetitions {
		active = slices.DeleteFunc(active, func(fault Fault) bool { return fault.End <= next.start })
		fault, isResolved := resolver.ResolveFault(sources[next.index], active)
		if !isResolved {
			plan.SkippedFaults = append(plan.SkippedFaults, fmt.Sprintf("%s at %v: its target is already killed or matches nothing", fault.Action, next.start))
			continue
		}
		fault.ID, fault.Start, fault.End = len(plan.Faults), next.start, next.start+fault.For
		if fault.For == 0 {
			fault.End = plan.LoadEnd
		}
		plan.Faults, active = append(plan.Faults, fault), append(active, fault)
	}
}

func (plan *Plan) addSteps() {
	plan.SettledAt = plan.LoadEnd + settleTime
	// Every undo precedes every injection before the stable sort, and so at equal times after it.
	for index := range plan.Faults {
		fault := &plan.Faults[index]
		plan.Steps = append(plan.Steps, Step{At: fault.End, Fault: index, IsUndo: true})
		plan.SettledAt = max(plan.SettledAt, fault.End+settleTime)
		if fault.Action == scenario.ActionKill {
			plan.SettledAt = max(plan.SettledAt, fault.End+restartSettleTime)
		}
	}
	// A scaled timer that was started before the load ended must fire first.
	_, longestTimer := plan.Topology.Scenario.ScaleParameters()
	plan.SettledAt += longestTimer
	for index := range plan.Faults {
		plan.Steps = append(plan.Steps, Step{At: plan.Faults[index].Start, Fault: index})
	}
	slices.SortStableFunc(plan.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
}
