package node

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// LatencyBounds holds the inclusive upper bound of each bucket of a LatencyHistogram but the last.
var LatencyBounds = [...]time.Duration{
	5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
	250 * time.Millisecond, 500 * time.Millisecond, time.Second, 2500 * time.Millisecond, 10 * time.Second,
}

// LatencyHistogram counts samples per bucket. The counts are not cumulative.
type LatencyHistogram struct {
	Counts     [len(LatencyBounds) + 1]uint64 `json:"counts"`
	SumSeconds float64                        `json:"sum_s"`
}

// AddSample counts the age of a record at fabric time now. It ignores a sequence number that is more
// than a minute from now, which is an old record or a counter rather than the time of a change.
func (histogram *LatencyHistogram) AddSample(now fabric.Timestamp, sequence fabric.Sequence) {
	latency := time.Duration(now - fabric.Timestamp(sequence))
	if latency.Abs() > time.Minute {
		return
	}
	index := 0
	for index < len(LatencyBounds) && latency > LatencyBounds[index] {
		index++
	}
	histogram.Counts[index]++
	histogram.SumSeconds += max(latency, 0).Seconds()
}

// AddReplacement is AddSample for a record that replaces one with the sequence number previous. A node
// without fabric time, such as a starting switch, increments previous, which is the time of the change before.
// No two changes with a time of their own are within a microsecond.
func (histogram *LatencyHistogram) AddReplacement(now fabric.Timestamp, previous, sequence fabric.Sequence) {
	if sequence >= previous+fabric.Sequence(time.Microsecond) {
		histogram.AddSample(now, sequence)
	}
}
