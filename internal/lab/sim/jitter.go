package sim

import (
	"math/rand/v2"
	"time"
)

// jitter is the behavior of the simulated hosts that no fault of the scenario describes. The checker
// does not know of it, so it stays far below every deadline and failure detection time.
type jitter struct {
	*rand.Rand
	// One packet or wake-up in outlierPeriod is delayed by up to maxOutlierDelay more.
	maxNetworkDelay, maxSchedulingDelay, maxOutlierDelay time.Duration
	maxCommitDelay                                       time.Duration
	// lossPeriod is the mean number of datagrams per lost one, or 0 for no loss.
	lossPeriod int
	// streamBufferSize bounds the bytes of one direction of a connection that are sent and unread.
	streamBufferSize int
	// socketCapacity bounds the unread datagrams of one socket.
	socketCapacity int
}

const (
	minDelay      = 10 * time.Microsecond
	outlierPeriod = 128
	// jitterStream separates the simulator's random numbers from those of the scenario.
	jitterStream = 300
)

func newJitter(seed uint64) *jitter {
	random := rand.New(rand.NewPCG(seed, jitterStream))
	return &jitter{
		Rand:               random,
		maxNetworkDelay:    time.Duration(drawChoice(random, 20, 100, 400)) * time.Microsecond,
		maxSchedulingDelay: time.Duration(drawChoice(random, 20, 100, 400)) * time.Microsecond,
		maxOutlierDelay:    time.Duration(drawChoice(random, 1, 3, 10)) * time.Millisecond,
		maxCommitDelay:     time.Duration(drawChoice(random, 1, 10, 50)) * time.Millisecond,
		lossPeriod:         drawChoice(random, 0, 0, 1000),
		streamBufferSize:   drawChoice(random, 1<<10, 16<<10, 384<<10),
		socketCapacity:     drawChoice(random, 1<<10, 1<<13),
	}
}

// selectStream replaces the later draws, and keeps the parameters of the host. Stream 0 is that of the seed.
func (n *jitter) selectStream(seed uint64, stream TimingStream) {
	if stream != 0 {
		n.Rand = rand.New(rand.NewPCG(seed, jitterStream+1000*uint64(stream)))
	}
}

func drawChoice[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

// drawDuration returns a value from 0 to below limit, which is at most 4 s.
func (n *jitter) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(uint64(n.Uint32()) * uint64(limit) >> 32)
}

func (n *jitter) drawDelay(limit time.Duration) time.Duration {
	bits := n.Uint64()
	if bits%outlierPeriod == 0 {
		limit += n.maxOutlierDelay
	}
	return minDelay + time.Duration(bits>>32*uint64(limit)>>32)
}

func (n *jitter) drawNetworkDelay() time.Duration    { return n.drawDelay(n.maxNetworkDelay) }
func (n *jitter) drawSchedulingDelay() time.Duration { return n.drawDelay(n.maxSchedulingDelay) }
func (n *jitter) drawLoss() bool                     { return n.lossPeriod > 0 && n.IntN(n.lossPeriod) == 0 }
func (n *jitter) drawBool() bool                     { return n.Uint64()&1 == 0 }
