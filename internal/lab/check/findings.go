package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/report"
)

const (
	maxExamples    = 20
	maxSlowSamples = 5
	noVM           = -1
)

// finding is a violation or a slow sample, with what its timeline should show.
type finding struct {
	at fabric.Instant
	// rank orders findings: the lowest are kept.
	rank    int64
	summary string
	// router, vm and links are the subjects. Each is optional.
	router *router
	vm     int32
	links  []*link
	gap    *gap
}

// findings accumulates the results of one worker, and finally of all.
type findings struct {
	counts   map[report.Violation]int
	examples map[report.Violation][]finding
	slowest  map[string][]finding
	exempted map[string]int
	exempt   map[report.Violation]int
	// exemptGaps holds the gaps that exemption 5 or 6 covers, in milliseconds, by the key of their figure.
	exemptGaps map[string][]float64
	// moveOutcomes is indexed by event, failureOutcomes by failure, and the gaps by fault.
	moveOutcomes, failureOutcomes []outcome
	unicastGaps, broadcastGaps    []gap
	packetCounts                  report.Packets
	// addressCounts holds the size of each reflector's initial table.
	addressCounts []int
}

func (c *checker) newFindings() *findings {
	return &findings{
		counts: map[report.Violation]int{}, examples: map[report.Violation][]finding{},
		slowest: map[string][]finding{}, exempted: map[string]int{}, exempt: map[report.Violation]int{}, exemptGaps: map[string][]float64{},
		moveOutcomes: make([]outcome, len(c.oracle.Events)), failureOutcomes: make([]outcome, len(c.failures)),
		unicastGaps: make([]gap, len(c.faults)), broadcastGaps: make([]gap, len(c.faults)),
	}
}

func (c *routerCheck) newFinding(at fabric.Instant) finding {
	return finding{at: at, router: c.router, vm: noVM}
}

func (c *routerCheck) newAddressFinding(at fabric.Instant) finding {
	return finding{at: at, router: c.router, vm: c.vmIndex}
}

func (c *routerCheck) newLinkFinding(at fabric.Instant, l *link) finding {
	return finding{at: at, router: c.router, vm: noVM, links: []*link{l}}
}

func (c *checker) newGapFinding(current gap, at fabric.Instant) finding {
	return finding{at: at, vm: noVM, gap: &current, links: slices.Concat(c.racks[current.flow.first.source].links, c.racks[current.destination].links)}
}

func (f *findings) addViolation(violation report.Violation, location finding, format string, arguments ...any) {
	f.counts[violation]++
	location.rank = int64(location.at)
	if kept := f.examples[violation]; len(kept) < maxExamples || location.rank <= kept[len(kept)-1].rank {
		location.summary = fmt.Sprintf(format, arguments...)
		f.examples[violation] = keepLowest(append(kept, location), maxExamples)
	}
}

func (f *findings) addSlowSample(key string, duration time.Duration, location finding, format string, arguments ...any) {
	location.rank = -int64(duration)
	if kept := f.slowest[key]; len(kept) < maxSlowSamples || location.rank <= kept[len(kept)-1].rank {
		location.summary = fmt.Sprintf(format, arguments...)
		f.slowest[key] = keepLowest(append(kept, location), maxSlowSamples)
	}
}

func keepLowest(candidates []finding, limit int) []finding {
	slices.SortStableFunc(candidates, func(a, b finding) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.summary, b.summary),
			cmp.Compare(encodeRouter(a.router), encodeRouter(b.router)), cmp.Compare(a.vm, b.vm), cmp.Compare(a.at, b.at))
	})
	return candidates[:min(len(candidates), limit)]
}

// merge adds the results of a worker.
func (f *findings) merge(other *findings) {
	for violation, count := range other.counts {
		f.counts[violation] += count
		f.examples[violation] = keepLowest(append(f.examples[violation], other.examples[violation]...), maxExamples)
	}
	for key, samples := range other.slowest {
		f.slowest[key] = keepLowest(append(f.slowest[key], samples...), maxSlowSamples)
	}
	for key, samples := range other.exemptGaps {
		f.exemptGaps[key] = append(f.exemptGaps[key], samples...)
	}
	for violation, count := range other.exempt {
		f.exempt[violation] += count
	}
	for reason, count := range other.exempted {
		f.exempted[reason] += count
	}
	for index := range f.moveOutcomes {
		f.moveOutcomes[index].merge(other.moveOutcomes[index])
	}
	for index := range f.failureOutcomes {
		f.failureOutcomes[index].merge(other.failureOutcomes[index])
	}
	for index := range f.unicastGaps {
		f.unicastGaps[index].merge(other.unicastGaps[index])
		f.broadcastGaps[index].merge(other.broadcastGaps[index])
	}
	f.packetCounts.BroadcastExpected += other.packetCounts.BroadcastExpected
	f.packetCounts.BroadcastDelivered += other.packetCounts.BroadcastDelivered
	f.addressCounts = append(f.addressCounts, other.addressCounts...)
}
