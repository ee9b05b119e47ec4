// Package peerbench drives any BGP route reflector on loopback with plain iBGP EVPN clients, times
// it, and verifies every client's table after each of three phases:
//
//   - load: the clients advertise type 2 routes until each holds all the others' routes;
//   - moves: Zipf-distributed VMs move between clients, each timed to its last receiver;
//   - storm: moves and per-ES withdrawals, while a quarter of the clients restart gracefully.
package peerbench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/internal/codec/bgp"
)

// Options describes a workload.
type Options struct {
	ClientCount int `json:"client_count"`
	RouteCount  int `json:"route_count"`
	// TargetCount is the number of route targets. An UPDATE holds routes of only one.
	TargetCount int `json:"target_count"`
	// MoveRate is in moves per second.
	MoveRate int `json:"move_rate"`
	// Duration is the length of the moves phase, and of the storm.
	Duration time.Duration `json:"duration_ns"`
	// Timeout bounds each wait for sessions or for correct tables.
	Timeout time.Duration `json:"timeout_ns"`
	Seed    uint64        `json:"seed"`
}

// Validate reports the first option that is out of range.
func (options Options) Validate() error {
	switch {
	case options.ClientCount < 4 || options.ClientCount > 250:
		return fmt.Errorf("client count is %d, expected 4 to 250", options.ClientCount)
	case options.RouteCount < 100*options.ClientCount || options.RouteCount > 100_000_000:
		return fmt.Errorf("route count is %d, expected 100 per client to 100,000,000", options.RouteCount)
	case options.TargetCount < 1 || options.TargetCount > math.MaxUint16:
		return fmt.Errorf("route target count is %d, expected 1 to 65,535", options.TargetCount)
	case options.MoveRate < 10 || options.MoveRate > 100_000:
		return fmt.Errorf("move rate is %d, expected 10 to 100,000", options.MoveRate)
	case options.Duration < withdrawalInterval || options.Duration > time.Hour || options.Timeout <= 0:
		return fmt.Errorf("duration is %s and timeout %s, expected 100ms to 1h and a positive timeout", options.Duration, options.Timeout)
	}
	return nil
}

// Latency summarizes the times from events to their last receiver.
type Latency struct {
	Median time.Duration `json:"p50_ns"`
	P99    time.Duration `json:"p99_ns"`
	Max    time.Duration `json:"max_ns"`
	// MissingCount is the number of events that some receiver never saw. Each counts with the
	// time from the event to the end of its phase.
	MissingCount int `json:"missing_count"`
}

// Result holds the figures of one run. Those of phases that were not reached are zero.
type Result struct {
	Reflector       string        `json:"reflector"`
	Options         Options       `json:"options"`
	LoadTime        time.Duration `json:"load_ns"`
	Moves           Latency       `json:"moves"`
	StormMoves      Latency       `json:"storm_moves"`
	StormWithdrawal Latency       `json:"storm_withdrawals"`
	// ResyncTime is from the start of the storm to the last restarted client's End-of-RIB.
	ResyncTime time.Duration `json:"resync_ns"`
	LoadCPU    time.Duration `json:"load_cpu_ns"`
	MovesCPU   time.Duration `json:"moves_cpu_ns"`
	StormCPU   time.Duration `json:"storm_cpu_ns"`
	PeakRSS    uint64        `json:"peak_rss_bytes"`
	// Failure is empty if every table was correct after every phase.
	Failure string `json:"failure,omitempty"`
}

type run struct {
	plan    *workload
	clients []*client
	result  Result
	// movedAt and withdrawnAt are the times at which the events were issued.
	movedAt, withdrawnAt []time.Time
}

// Run drives reflector through the three phases. options must be valid.
func Run(parent context.Context, reflector *Reflector, options Options) Result {
	ctx, failRun := context.WithCancelCause(parent)
	defer failRun(nil)
	state := newRun(newWorkload(options), reflector, failRun)
	state.result = Result{Reflector: reflector.Name, Options: options}
	defer func() {
		for _, speaker := range state.clients {
			speaker.disconnect()
		}
	}()
	for _, phase := range []struct {
		name    string
		execute func(context.Context) error
		cpuTime *time.Duration
	}{
		{"connect", state.connectClients, new(time.Duration)},
		{"load", state.runLoad, &state.result.LoadCPU},
		{"moves", state.runMoves, &state.result.MovesCPU},
		{"storm", state.runStorm, &state.result.StormCPU},
	} {
		before := reflector.readUsage()
		err := phase.execute(ctx)
		after := reflector.readUsage()
		*phase.cpuTime, state.result.PeakRSS = max(0, after.cpuTime-before.cpuTime), max(before.peakRSS, after.peakRSS)
		if err != nil {
			state.result.Failure = fmt.Sprintf("%s: %v%s", phase.name, err, reflector.describeExit())
			break
		}
	}
	return state.result
}

func newRun(plan *workload, reflector *Reflector, failRun context.CancelCauseFunc) *run {
	state := &run{plan: plan, movedAt: make([]time.Time, len(plan.moves)), withdrawnAt: make([]time.Time, plan.segmentCount)}
	for index := range plan.ClientCount {
		state.clients = append(state.clients, &client{
			reflector: reflector.Address, holdSeconds: reflector.holdSeconds, failRun: failRun, disconnect: func() {},
			output: make(chan []byte, len(plan.moves)+plan.segmentCount+2),
			receiver: receiver{
				plan: plan, self: index, held: newTable(plan.RouteCount),
				movedAt: make([]time.Time, len(plan.moves)), withdrawnAt: make([]time.Time, plan.segmentCount),
			},
		})
	}
	return state
}

func (state *run) connectClients(parent context.Context) error {
	ctx, cancel := context.WithTimeout(parent, state.plan.Timeout)
	defer cancel()
	var group errgroup.Group
	for index, speaker := range state.clients {
		group.Go(func() error {
			speaker.initialTable = state.plan.encodeTable(index)
			return speaker.connect(ctx, false)
		})
	}
	return group.Wait()
}

func (state *run) runLoad(ctx context.Context) error {
	startedAt := time.Now()
	for _, speaker := range state.clients {
		speaker.output <- speaker.initialTable
	}
	if err := state.waitForTables(ctx, 0, true); err != nil {
		return err
	}
	for _, speaker := range state.clients {
		speaker.mutex.Lock()
		state.result.LoadTime = max(state.result.LoadTime, speaker.changedAt.Sub(startedAt))
		speaker.mutex.Unlock()
	}
	return nil
}

func (state *run) runMoves(ctx context.Context) error {
	plan := state.plan
	err := runSchedule(ctx, plan.stormStart, plan.Duration, state.issueMove)
	if err == nil {
		err = state.waitForTables(ctx, plan.stormStart, true)
	}
	state.result.Moves = measureLatency(state.clients, state.movedAt[:plan.stormStart],
		func(speaker *client) []time.Time { return speaker.movedAt })
	return err
}

func (state *run) runStorm(parent context.Context) error {
	plan, startedAt := state.plan, time.Now()
	steady, restarting := state.clients[:plan.steadyCount], state.clients[plan.steadyCount:]
	ctx, cancel := context.WithTimeout(parent, plan.Duration+plan.Timeout)
	defer cancel()
	var group errgroup.Group
	for _, speaker := range restarting {
		group.Go(func() error { return speaker.restart(ctx) })
	}
	group.Go(func() error { return runSchedule(ctx, plan.segmentCount, plan.Duration, state.issueWithdrawal) })
	group.Go(func() error {
		return runSchedule(ctx, plan.stormStart, plan.Duration, func(index int) { state.issueMove(plan.stormStart + index) })
	})
	err := group.Wait()
	if err == nil {
		err = state.waitForTables(parent, len(plan.moves), false)
	}
	state.result.StormMoves = measureLatency(steady, state.movedAt[plan.stormStart:],
		func(speaker *client) []time.Time { return speaker.movedAt[plan.stormStart:] })
	state.result.StormWithdrawal = measureLatency(restarting, state.withdrawnAt,
		func(speaker *client) []time.Time { return speaker.withdrawnAt })
	state.result.ResyncTime = measureLatency(restarting, []time.Time{startedAt},
		func(speaker *client) []time.Time { return []time.Time{speaker.resynchronizedAt} }).Max
	return err
}

// runSchedule issues count events evenly over duration, each in the middle of its interval.
func runSchedule(ctx context.Context, count int, duration time.Duration, issueEvent func(index int)) error {
	startedAt, interval := time.Now(), duration/time.Duration(count)
	for index := range count {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(time.Until(startedAt.Add(interval/2 + interval*time.Duration(index)))):
			issueEvent(index)
		}
	}
	return nil
}

func (state *run) issueMove(index int) {
	step := state.plan.moves[index]
	vni, destination := state.plan.getVNI(step.vm), state.clients[step.to]
	added, removed := makeMACRoute(step.vm, step.to, vni), makeMACRoute(step.vm, step.from, vni)
	state.movedAt[index] = time.Now()
	destination.output <- appendAdvertisement(nil, step.to, vni, added[:], bgp.NewMobility(step.sequence))
	state.clients[step.from].output <- encodeWithdrawal(removed[:])
	destination.mutex.Lock()
	defer destination.mutex.Unlock()
	destination.recordMove(state.movedAt[index], step.vm, step.sequence)
}

func (state *run) issueWithdrawal(segment int) {
	state.withdrawnAt[segment] = time.Now()
	state.clients[state.plan.getSegmentOwner(segment)].output <- encodeWithdrawal(state.plan.makeSegmentRoute(segment))
}

// waitForTables returns once all clients hold exactly their expected tables in one poll.
func (state *run) waitForTables(parent context.Context, moveCount int, hasSegments bool) error {
	const pollInterval = 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(parent, state.plan.Timeout)
	defer cancel()
	expected := make([]*table, len(state.clients))
	for index := range expected {
		expected[index] = state.plan.buildExpectedTable(index, moveCount, hasSegments)
	}
	for {
		var wrongCount, unsynchronizedCount, heldCount, expectedCount int
		for index, speaker := range state.clients {
			speaker.mutex.Lock()
			heldCount, expectedCount = heldCount+speaker.held.getCount(), expectedCount+expected[index].getCount()
			if !speaker.held.isEqual(expected[index]) {
				wrongCount++
			}
			if speaker.stale != nil {
				unsynchronizedCount++
			}
			speaker.mutex.Unlock()
		}
		if wrongCount+unsynchronizedCount == 0 {
			return context.Cause(parent)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%d clients have a wrong table and %d lack End-of-RIB (%d routes held, %d expected): %w",
				wrongCount, unsynchronizedCount, heldCount, expectedCount, context.Cause(ctx))
		case <-time.After(pollInterval):
		}
	}
}

func measureLatency(receivers []*client, issuedAt []time.Time, getArrivals func(*client) []time.Time) (latency Latency) {
	now := time.Now()
	delays, isMissing := make([]time.Duration, len(issuedAt)), make([]bool, len(issuedAt))
	for _, speaker := range receivers {
		speaker.mutex.Lock()
		for index, arrivedAt := range getArrivals(speaker)[:len(issuedAt)] {
			if arrivedAt.IsZero() {
				if arrivedAt = now; !isMissing[index] {
					isMissing[index] = true
					latency.MissingCount++
				}
			}
			if !issuedAt[index].IsZero() {
				delays[index] = max(delays[index], arrivedAt.Sub(issuedAt[index]))
			}
		}
		speaker.mutex.Unlock()
	}
	slices.Sort(delays)
	latency.Median, latency.P99, latency.Max = delays[len(delays)/2], delays[len(delays)*99/100], delays[len(delays)-1]
	return latency
}
