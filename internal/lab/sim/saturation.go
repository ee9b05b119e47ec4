package sim

import (
	"math"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/scenario"
)

const (
	// One iteration in preemptionPeriod loses its core after it has read the clock.
	preemptionPeriod = 8
	// The reported run queue changes once per runQueueInterval.
	runQueueInterval = 10 * time.Millisecond
	meshLagSteps     = 4
)

// runQueue is the state of scenario.Saturation.
type runQueue struct {
	depth    int
	changeAt fabric.Instant
	// outputDelay is the preemption of the running iteration, which delays its output and its successor.
	outputDelay time.Duration
}

var _ node.Host = (*process)(nil)

// findSaturation returns nil if the host has free cores.
func (w *world) findSaturation() *scenario.Saturation {
	periods := w.layout.Scenario.Saturation
	for index := range periods {
		if w.loadStart != 0 && periods[index].Contains(w.now.Sub(w.loadStart)) {
			return &periods[index]
		}
	}
	return nil
}

// listStarvation returns the periods that withhold CPU time, each until its last wait can have ended. One that
// only lengthens the reported run queue does not.
func (w *world) listStarvation() (periods []history.Period) {
	for _, period := range w.layout.Scenario.Saturation {
		end := fabric.Never
		if period.For > 0 {
			end = w.loadStart.Add(period.At + period.For + max(period.MaxDelay, period.MaxMeshLag))
		}
		if period.MaxDelay > 0 || period.MaxInputs > 0 || period.MaxMeshLag > 0 {
			periods = append(periods, history.Period{Start: w.loadStart.Add(period.At), End: end})
		}
	}
	return periods
}

// drawCoreWait is short for most waits: its median is a quarter of the period's MaxDelay.
func (w *world) drawCoreWait() time.Duration {
	period := w.findSaturation()
	if period == nil || period.MaxDelay == 0 {
		return 0
	}
	share := w.jitter.Float64()
	return time.Duration(share * share * float64(period.MaxDelay))
}

func (w *world) drawPreemption() time.Duration {
	if w.findSaturation() == nil || w.jitter.IntN(preemptionPeriod) != 0 {
		return 0
	}
	return w.drawCoreWait()
}

// getInputLimit returns how many inputs of one kind an iteration handles.
func (w *world) getInputLimit() int {
	if period := w.findSaturation(); period != nil && period.MaxInputs > 0 {
		return period.MaxInputs
	}
	return math.MaxInt
}

// drawArrival returns when output of the running iteration reaches its receiver.
func (w *world) drawArrival() fabric.Instant {
	return w.now.Add(w.runQueue.outputDelay + w.jitter.drawNetworkDelay())
}

// getMeshLag returns how long data for c waits beyond its arrival. Each reflector has its own share of MaxMeshLag.
// A backlog takes time to grow, so the lag is at most the age of the connection.
func (c *connection) getMeshLag() time.Duration {
	w := c.owner.world
	period := w.findSaturation()
	if period == nil || c.owner.store == nil || c.peer.owner.store == nil {
		return 0
	}
	share := packet.Mix(w.layout.Scenario.Seed<<16|uint64(c.owner.node.ID)) % (meshLagSteps + 1)
	return min(period.MaxMeshLag*time.Duration(share)/meshLagSteps, w.now.Sub(c.openedAt))
}

// GetRunQueueDepth implements node.Host. The depth is from 0.5 to 1.5 times the period's RunQueue.
func (p *process) GetRunQueueDepth(fabric.Instant) int {
	w := p.world
	period := w.findSaturation()
	if period == nil {
		return 0
	}
	if queue := &w.runQueue; w.now >= queue.changeAt {
		queue.depth, queue.changeAt = (period.RunQueue+1)/2+w.jitter.IntN(period.RunQueue+1), w.now.Add(runQueueInterval)
	}
	return w.runQueue.depth
}

// HasUnreadInput implements node.Host.
func (p *process) HasUnreadInput() bool { return p.hasUnreadInput || p.world.now < p.laggingUntil }
