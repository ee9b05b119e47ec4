package reflector

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// A record costs less in a large batch, whose cache misses and system calls it shares. So a reflector trades latency for
// capacity as the rate of changes rises (journal/input-batching.md).
const (
	// Above batchedChangeRate changes a second, input may wait for inputDelay, and the feeds' pauses grow with the rate.
	batchedChangeRate = 1500
	inputDelay        = 5 * time.Millisecond
	// maxPauseFactor bounds that growth. The longest pause is then a sixth of the deadline of a move.
	maxPauseFactor = 4
)

// GetInputDelay implements node.InputBatcher.
func (r *Reflector) GetInputDelay(now fabric.Instant) node.InputDelay {
	// In a larger mesh each change wakes more reflectors.
	if r.server.GetChangeRate(now)*r.getMeshScale() < batchedChangeRate {
		return node.InputDelay{}
	}
	return node.InputDelay{Duration: inputDelay, IsTotal: true}
}

// extendPause returns what changeRate changes a second add to the pause of a feed.
func extendPause(pause time.Duration, changeRate int) time.Duration {
	return pause * time.Duration(min(max(changeRate, batchedChangeRate), maxPauseFactor*batchedChangeRate)-batchedChangeRate) / batchedChangeRate
}

// getMeshScale returns the size of the mesh in units of pacedReflectorCount, and at least 1.
func (r *Reflector) getMeshScale() int { return max(1, (len(r.neighbors)+1)/pacedReflectorCount) }
