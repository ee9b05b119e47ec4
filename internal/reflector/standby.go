package reflector

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// A standby feed's batch has up to seconds of changes. One attachment or status makes those of the whole fabric due at once, and the
// active feeds would then wait for the reflectors' loops and the switches' cores. So the batches are spread (journal/feed-interval.md).
const (
	// After standbyBurst batches of at least minLargeBatchCount changes, a reflector sends them at a rate that serves
	// all its switches within one LazyInterval. A waiting one is tried again after standbyRetryDelay.
	standbyBurst, minLargeBatchCount = 16, 64
	standbyRetryDelay                = 10 * time.Millisecond
)

// admitStandbyBatch reports whether p, whose flush is due, may be sent it now.
func (f *feed) admitStandbyBatch(now fabric.Instant, p *peer) bool {
	r := f.reflector
	if p.isActive || p.neighbor != nil || !p.hasSentHello || p.IsSilent() || r.server.CountChanges()-p.queue.changeCount < minLargeBatchCount {
		return true
	}
	rate := max(1, int(time.Duration(len(r.clients))*time.Second/r.parameters.LazyInterval))
	remainder, hasToken := f.standbyBatches.Take(now, rate, standbyBurst)
	if hasToken {
		f.standbyBatches = remainder
	}
	return hasToken
}

// getStandbyPhase returns by how much the periodic batch of p precedes dueAt, so that each feed has its own part of interval.
func (f *feed) getStandbyPhase(p *peer, dueAt fabric.Instant, interval time.Duration) time.Duration {
	if len(f.reflector.clients) <= standbyBurst {
		return 0
	}
	offset := packet.Mix(uint64(p.id)<<32 | uint64(f.reflector.config.RouterID))
	return time.Duration((uint64(dueAt) + offset%uint64(interval)) % uint64(interval))
}
