package check

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/report"
)

// outcome is the convergence of one move or failure over the switches checked so far.
type outcome struct {
	// last converged at lastAt, after every other reachable switch. It is nil without a sample.
	last   *router
	lastAt fabric.Instant
	// late missed the deadline at lateAt, no later than the other lateCount-1 switches.
	late      *router
	lateAt    fabric.Instant
	lateCount int
	// exempt is the switch with the longest delay that exemption 5 or 6 covers, or nil.
	exempt      *router
	exemptDelay time.Duration
	// reachedAt is when a move had reached every running switch, with no exemption.
	reachedAt fabric.Instant
	// firstReflectorAt and lastReflectorAt are when a move arrived at the reflectors that it could reach, or 0.
	firstReflectorAt, lastReflectorAt fabric.Instant
}

func (o *outcome) merge(other outcome) {
	if other.last != nil && (o.last == nil || other.lastAt > o.lastAt || other.lastAt == o.lastAt && other.last.index < o.last.index) {
		o.last, o.lastAt = other.last, other.lastAt
	}
	if other.late != nil && (o.late == nil || other.lateAt < o.lateAt || other.lateAt == o.lateAt && other.late.index < o.late.index) {
		o.late, o.lateAt = other.late, other.lateAt
	}
	o.lateCount, o.reachedAt = o.lateCount+other.lateCount, max(o.reachedAt, other.reachedAt)
	if other.firstReflectorAt != 0 {
		o.firstReflectorAt = min(cmp.Or(o.firstReflectorAt, fabric.Never), other.firstReflectorAt)
		o.lastReflectorAt = max(o.lastReflectorAt, other.lastReflectorAt)
	}
	if other.exempt != nil && (o.exempt == nil || other.exemptDelay > o.exemptDelay || other.exemptDelay == o.exemptDelay && other.exempt.index < o.exempt.index) {
		o.exempt, o.exemptDelay = other.exempt, other.exemptDelay
	}
}

// reportMoves turns the merged outcomes into violations and distributions.
func (c *checker) reportMoves(results *findings, output *report.Report) {
	var resyncs []interval
	for _, reflector := range c.reflectors {
		for _, process := range reflector.incarnations[1:] {
			resyncs = append(resyncs, interval{process.start, min(process.getServingStart(), process.end)})
		}
	}
	var samples, exempt moveSamples
	var creations creationSamples
	var stages moveStages
	var outsideBursts []float64
	bySecond := map[int][]float64{}
	for index, result := range results.moveOutcomes {
		vm, position := c.findEventLocationEpoch(index)
		move, location := &vm.locationEpochs[position], finding{vm: int32(c.oracle.Events[index].VM)}
		if result.late != nil {
			location.at, location.router = result.lateAt, result.late
			results.addViolation(report.LateMoves, location, "does not point to rack %d or a later location, %v after the move (late switches: %d)",
				move.rack, result.lateAt.Sub(move.start), result.lateCount)
		}
		if move.rack == fabric.NoRack {
			continue
		}
		if vm.locationEpochs[position-1].rack == fabric.NoRack {
			creations.addOutcome(move, &result)
			continue
		}
		isDuringResync := slices.ContainsFunc(resyncs, func(span interval) bool { return span.contains(move.start) })
		if result.exempt != nil {
			location.at, location.router = move.start.Add(result.exemptDelay), result.exempt
			results.addSlowSample("excused_move_ms", result.exemptDelay, location, "did not point to rack %d for %v", move.rack, result.exemptDelay)
			exempt.add(result.exemptDelay, move.isJoin, isDuringResync)
		}
		if result.last == nil {
			if result.exempt == nil {
				results.exempted[exemptMoveWithoutSample]++
			}
			continue
		}
		latency := result.lastAt.Sub(move.start)
		location.at, location.router = result.lastAt, result.last
		results.addSlowSample("move_ms", latency, location, "was last to point to rack %d, %v after the move (join: %t)", move.rack, latency, move.isJoin)
		samples.add(latency, move.isJoin, isDuringResync)
		if bursting := c.oracle.BurstVNIs; len(bursting) > 0 && !slices.Contains(bursting, c.oracle.VMs[location.vm].Key.VNI) {
			outsideBursts = append(outsideBursts, convertToMilliseconds(latency))
		}
		stages.add(vm, move, &result)
		second := int(c.convertToSeconds(move.start))
		bySecond[second] = append(bySecond[second], convertToMilliseconds(latency))
	}
	output.MoveTimeline, output.MoveStages = report.NewTimeline(bySecond), stages.summarizeSamples()
	output.Move = report.NewFigure(samples.all, exempt.all)
	output.MoveOutsideBursts = report.NewDistribution(outsideBursts)
	output.Create = report.NewFigure(creations.all, creations.exempt)
	output.MoveDuringResync = report.NewFigure(samples.duringResync, exempt.duringResync)
	output.MoveWithJoin = report.NewFigure(samples.withJoin, exempt.withJoin)
}

// creationSamples holds the samples of create_ms.
type creationSamples struct{ all, exempt []float64 }

func (samples *creationSamples) addOutcome(creation *locationEpoch, result *outcome) {
	if result.exempt != nil {
		samples.exempt = append(samples.exempt, convertToMilliseconds(result.exemptDelay))
	}
	if result.last != nil {
		samples.all = append(samples.all, convertToMilliseconds(result.lastAt.Sub(creation.start)))
	}
}

// moveSamples holds the samples of each figure of moves, in milliseconds.
type moveSamples struct{ all, duringResync, withJoin []float64 }

func (samples *moveSamples) add(latency time.Duration, isJoin, isDuringResync bool) {
	samples.all = append(samples.all, convertToMilliseconds(latency))
	if isJoin {
		samples.withJoin = append(samples.withJoin, convertToMilliseconds(latency))
	}
	if isDuringResync {
		samples.duringResync = append(samples.duringResync, convertToMilliseconds(latency))
	}
}

func (c *checker) reportFailures(results *findings, output *report.Report) {
	var samples, exempt []float64
	for index, result := range results.failureOutcomes {
		current, subject := c.failures[index], c.failures[index].owner.Name
		if !current.isSwitch {
			subject = formatLink(current.links[0])
		}
		location, figures := finding{vm: noVM, links: current.links}, &output.Faults[current.fault.index]
		if result.late != nil {
			location.at, location.router = result.lateAt, result.late
			results.addViolation(report.LateWithdrawals, location, "still uses %s, %v after its %s (late switches: %d)",
				subject, result.lateAt.Sub(current.fault.StartedAt), current.fault.Action, result.lateCount)
		}
		if result.exempt != nil {
			location.at, location.router = current.getOverdueInterval().start.Add(result.exemptDelay-failoverDeadline), result.exempt
			results.addSlowSample("excused_withdrawal_ms", result.exemptDelay, location, "used %s for %v after the first detection", subject, result.exemptDelay)
			exempt = append(exempt, convertToMilliseconds(result.exemptDelay))
			raiseFigure(&figures.ExemptWithdrawal, convertToMilliseconds(result.exemptDelay))
		}
		if current.detectedAt == fabric.Never {
			results.exempted[exemptFailureUndetected]++
			continue
		}
		raiseFigure(&figures.Detection, convertToMilliseconds(current.detectedAt.Sub(current.fault.StartedAt)))
		// The link's own switch needs no message, so alone it says nothing about a withdrawal that the others got late.
		if result.last != nil && (result.exempt == nil || result.last != current.owner || result.late != nil) {
			latency := max(0, result.lastAt.Sub(current.detectedAt))
			location.at, location.router = result.lastAt, result.last
			results.addSlowSample("withdrawal_ms", latency, location, "was last to stop using %s, %v after the first detection", subject, latency)
			samples = append(samples, convertToMilliseconds(latency))
			raiseFigure(&figures.Withdrawal, convertToMilliseconds(latency))
		}
	}
	output.Withdrawal = report.NewFigure(samples, exempt)
}

func raiseFigure(figure **float64, value float64) {
	if *figure == nil || value > **figure {
		*figure = &value
	}
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
