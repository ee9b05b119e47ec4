package pressure

import (
	"fmt"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

const hostCPUCount = 32

// firstCPUs is the set of CPUs below its value.
type firstCPUs int

func (count firstCPUs) Count() int { return int(count) }

func (count firstCPUs) IsSet(cpu int) bool { return cpu < int(count) }

// fakeHost has the CPUs from firstBusy up to endBusy saturated, and the others idle.
type fakeHost struct {
	now                               fabric.Instant
	runnableCount, firstBusy, endBusy int
	affinity                          firstCPUs
	isVirtualized, isThrottled        bool
	lateness                          time.Duration
}

func (host *fakeHost) ReadLoad() []byte {
	return fmt.Appendf(nil, "0.20 0.18 0.12 %d/900 11206\n", host.runnableCount)
}

func (host *fakeHost) ReadCPUTimes() []byte {
	text, visibleCount := []byte("cpu  1 2 3 4 5 6 7 8 9 10\n"), hostCPUCount
	if host.isVirtualized {
		visibleCount = 4
	}
	for cpu := range visibleCount {
		busy, idle := 0, int(host.now/fabric.Instant(10*time.Millisecond))
		if cpu >= host.firstBusy && cpu < host.endBusy {
			busy, idle = idle, busy
		}
		text = fmt.Appendf(text, "cpu%d %d 0 0 %d 0 0 0 0 0 0\n", cpu, busy, idle)
	}
	return append(text, "intr 5 0"...)
}

func (host *fakeHost) ReadThrottling() []byte {
	periodCount, throttledCount := int(host.now/fabric.Instant(100*time.Millisecond)), 7
	if host.isThrottled {
		throttledCount = periodCount
	}
	return fmt.Appendf(nil, "usage_usec 5\nnr_periods %d\nnr_throttled %d\n", periodCount, throttledCount)
}

func (host *fakeHost) GetAffinity() CPUSet { return host.affinity }

func TestDepthIsThatOfUsableCPUs(t *testing.T) {
	for name, test := range map[string]struct {
		host     fakeHost
		expected int
	}{
		"whole host":                      {fakeHost{runnableCount: 320, endBusy: 32, affinity: 32}, 10},
		"CPU set overloaded":              {fakeHost{runnableCount: 40, endBusy: 4, affinity: 4}, 10},
		"other CPUs overloaded":           {fakeHost{runnableCount: 280, firstBusy: 4, endBusy: 32, affinity: 4}, 0},
		"every CPU overloaded":            {fakeHost{runnableCount: 320, endBusy: 32, affinity: 4}, 10},
		"CPU set overloaded on busy host": {fakeHost{runnableCount: 68, endBusy: 32, affinity: 4, lateness: 30 * time.Millisecond}, 10},
		"paused on idle CPUs":             {fakeHost{runnableCount: 280, firstBusy: 4, endBusy: 32, affinity: 4, lateness: time.Second}, 0},
		"LXCFS, idle on a busy host":      {fakeHost{runnableCount: 64, affinity: 4, isVirtualized: true}, 0},
		"LXCFS with a quota's CPU count":  {fakeHost{runnableCount: 64, endBusy: 4, affinity: 32, isVirtualized: true}, 2},
		"LXCFS, overloaded":               {fakeHost{runnableCount: 64, endBusy: 4, affinity: 4, isVirtualized: true, lateness: 90 * time.Millisecond}, 16},
		"quota exhausted":                 {fakeHost{runnableCount: 2, affinity: 32, isThrottled: true}, throttledDepth},
	} {
		host := &test.host
		estimator := New(host, Host{CPUCount: hostCPUCount, IsVirtualized: host.isVirtualized})
		for host.now = fabric.Instant(time.Hour); host.now < fabric.Instant(time.Hour+time.Second); host.now = host.now.Add(50 * time.Millisecond) {
			estimator.RecordWakeUp(host.now, host.now.Add(-host.lateness))
		}
		if depth := estimator.GetRunQueueDepth(host.now); depth != test.expected {
			t.Errorf("%s: the depth is %d, expected %d", name, depth, test.expected)
		}
	}
}

func FuzzParseStatistics(f *testing.F) {
	host := &fakeHost{runnableCount: 3}
	for _, text := range [][]byte{host.ReadLoad(), host.ReadCPUTimes(), host.ReadThrottling()} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		parseRunnableCount(text)
		parseThrottling(text)
		times := appendCPUTimes(nil, text)
		if usage := computeUsage(times, times, firstCPUs(4), Host{}); usage.saturatedCount != 0 {
			t.Errorf("equal samples give %+v", usage)
		}
	})
}
