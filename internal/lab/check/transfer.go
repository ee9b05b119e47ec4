package check

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/report"
)

// This file converts the findings of routers to values without pointers, which another host can decode. Only the racks' rules find gaps.

// routerNumber is a router's index plus one, or 0 for none.
type routerNumber int32

type encodedFindings struct {
	Counts, Exempt                map[report.Violation]int
	Exempted                      map[string]int
	Examples                      map[report.Violation][]encodedFinding
	Slowest                       map[string][]encodedFinding
	ExemptGaps                    map[string][]float64
	MoveOutcomes, FailureOutcomes []encodedOutcome
	AddressCounts                 []int
}

type encodedFinding struct {
	At      fabric.Instant
	Rank    int64
	Summary string
	Router  routerNumber
	VM      int32
	Links   []int
}

type encodedOutcome struct {
	Last, Late, Exempt                                           routerNumber
	LastAt, LateAt, ReachedAt, FirstReflectorAt, LastReflectorAt fabric.Instant
	LateCount                                                    int
	ExemptDelay                                                  time.Duration
}

func encodeRouter(r *router) routerNumber {
	if r == nil {
		return 0
	}
	return routerNumber(r.index + 1)
}

func (m *model) decodeRouter(number routerNumber) *router {
	if number == 0 {
		return nil
	}
	return m.routers[number-1]
}

func convertSlice[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}

func convertGroups[Key comparable, From, To any](groups map[Key][]From, convert func(From) To) map[Key][]To {
	converted := make(map[Key][]To, len(groups))
	for key, values := range groups {
		converted[key] = convertSlice(values, convert)
	}
	return converted
}

func encodeFindings(source *findings) encodedFindings {
	encodeFinding := func(f finding) encodedFinding {
		return encodedFinding{f.at, f.rank, f.summary, encodeRouter(f.router), f.vm, convertSlice(f.links, func(l *link) int { return l.index })}
	}
	encodeOutcome := func(o outcome) encodedOutcome {
		return encodedOutcome{
			encodeRouter(o.last), encodeRouter(o.late), encodeRouter(o.exempt),
			o.lastAt, o.lateAt, o.reachedAt, o.firstReflectorAt, o.lastReflectorAt, o.lateCount, o.exemptDelay,
		}
	}
	return encodedFindings{
		source.counts, source.exempt, source.exempted, convertGroups(source.examples, encodeFinding), convertGroups(source.slowest, encodeFinding),
		source.exemptGaps, convertSlice(source.moveOutcomes, encodeOutcome), convertSlice(source.failureOutcomes, encodeOutcome), source.addressCounts,
	}
}

// decodeFindings lists the fields of outcome without names, so that a new one does not compile until it is transferred.
func (reader *logReader) decodeFindings(source *encodedFindings) *findings {
	c := reader.checker
	decodeFinding := func(f encodedFinding) finding {
		links := convertSlice(f.Links, func(index int) *link { return c.links[index] })
		return finding{at: f.At, rank: f.Rank, summary: f.Summary, router: c.decodeRouter(f.Router), vm: f.VM, links: links}
	}
	decodeOutcome := func(o encodedOutcome) outcome {
		return outcome{
			c.decodeRouter(o.Last), o.LastAt, c.decodeRouter(o.Late), o.LateAt, o.LateCount, c.decodeRouter(o.Exempt), o.ExemptDelay,
			o.ReachedAt, o.FirstReflectorAt, o.LastReflectorAt,
		}
	}
	return &findings{
		counts: source.Counts, exempt: source.Exempt, exempted: source.Exempted, exemptGaps: source.ExemptGaps, addressCounts: source.AddressCounts,
		examples: convertGroups(source.Examples, decodeFinding), slowest: convertGroups(source.Slowest, decodeFinding),
		moveOutcomes: convertSlice(source.MoveOutcomes, decodeOutcome), failureOutcomes: convertSlice(source.FailureOutcomes, decodeOutcome),
		unicastGaps: make([]gap, len(c.faults)), broadcastGaps: make([]gap, len(c.faults)),
	}
}
