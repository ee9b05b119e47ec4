package reflector

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

const (
	// interruptionIntervals is the silence, in BFD intervals, after which a switch may have been cut off. It leaves
	// 200 ms of the shortest isolation for the late reading of the input before it.
	interruptionIntervals = 6
	// promptSuspensionIntervals is the longest silence before a suspension that no saturation has postponed.
	promptSuspensionIntervals = 5
	maxUntestedInput          = 1 << 20
)

// interruption follows a silence of a switch during which a saturated host did not suspend the session in time.
// Closing every such session would add to the load. So the stream waits for the next BFD datagram, whose
// number tells a partition from a switch that had no core.
type interruption struct {
	isUntested bool
	// arrivedCount and lostCount are the session's counts of datagrams at the end of the silence.
	arrivedCount, lostCount uint64
	untestedInput           []byte
	// wasCutOff makes every route stale until the session has resumed.
	wasCutOff bool
}

// noteInput precedes the handling of any input from p.
func (r *Reflector) noteInput(now fabric.Instant, p *peer) {
	i, silence, interval := &p.interruption, p.GetSilence(now), r.config.BFDInterval
	if i.isUntested {
		r.timersDueAt = 0
		return
	}
	if silence < interruptionIntervals*interval || p.neighbor != nil || !p.HasBeenUp() {
		return
	}
	isPrompt := p.IsSuspended() && silence-now.Sub(p.GetSuspendedAt(now)) <= promptSuspensionIntervals*interval
	if !isPrompt || node.IsSaturated(r.stall.Host, now) {
		i.arrivedCount, i.lostCount = p.CountDatagrams()
		i.isUntested, r.timersDueAt = true, 0
	}
}

func (r *Reflector) receiveStream(now fabric.Instant, p *peer, data []byte) {
	r.noteInput(now, p)
	if i := &p.interruption; !i.isUntested {
		r.checkError(now, p, p.ReceiveStream(now, data, p))
	} else if i.untestedInput = append(i.untestedInput, data...); len(i.untestedInput) > maxUntestedInput {
		r.endInterruption(now, p)
	}
}

// testInterruption runs in Advance, when every datagram that has arrived has been read.
func (r *Reflector) testInterruption(now fabric.Instant, p *peer) {
	if arrivedCount, _ := p.CountDatagrams(); p.interruption.isUntested && arrivedCount > p.interruption.arrivedCount {
		r.endInterruption(now, p)
	}
}

func (r *Reflector) endInterruption(now fabric.Instant, p *peer) {
	i := &p.interruption
	if _, lostCount := p.CountDatagrams(); lostCount > i.lostCount {
		i.wasCutOff = true
		p.Suspend(now)
	}
	input := i.untestedInput
	if i.isUntested, i.untestedInput = false, nil; len(input) > 0 {
		r.checkError(now, p, p.ReceiveStream(now, input, p))
	}
}
