package driver

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/node/nodetest"
)

// BenchmarkRelay circulates 64 datagrams through one relay: an operation is one receive and one send.
func BenchmarkRelay(b *testing.B) {
	driver := openDriver(b)
	driver.machine = nodetest.NewRelay(driver, driver.local)
	for range 64 {
		driver.Send(node.DataChannel, driver.local, make([]byte, 128))
	}
	b.ResetTimer()
	for driver.counters.datagramsReceived.Load() < uint64(b.N) {
		requireNoError(b, driver.runIteration(Now()))
	}
}

// BenchmarkFanOut writes each shared 64 KB chunk to 125 drivers, and reports the mean round trip of
// a small message on another connection meanwhile.
func BenchmarkFanOut(b *testing.B) {
	const clientCount, chunkSize = 125, 64 << 10
	server, shared := openDriver(b), make([]byte, chunkSize)
	remaining := map[node.ConnectionID]int{}
	finished := make(chan struct{}, clientCount)
	for range clientCount {
		client, byteCount := openDriver(b), 0
		remaining[server.Dial(client.local)] = b.N
		startDriver(b, client, &scriptedMachine{onStream: func(_ node.ConnectionID, data []byte) {
			if byteCount += len(data); byteCount == b.N*chunkSize {
				finished <- struct{}{}
			}
		}})
	}
	b.SetBytes(clientCount * chunkSize)
	b.ResetTimer()
	startDriver(b, server, &scriptedMachine{onStream: server.Write, onAdvance: func(fabric.Instant) fabric.Instant {
		for id := range remaining {
			for ; remaining[id] > 0 && server.GetBacklog(id) < 256<<10; remaining[id]-- {
				server.WriteShared(id, shared)
			}
		}
		return fabric.Never
	}})
	neighborCache, probe := dialDriver(b, server), make([]byte, 1)
	var total time.Duration
	probeCount := 0
	for ; probeCount == 0 || len(finished) < clientCount; probeCount++ {
		start := time.Now()
		_, err := neighborCache.Write(probe)
		requireNoError(b, err)
		_, err = neighborCache.Read(probe)
		requireNoError(b, err)
		total += time.Since(start)
		time.Sleep(time.Millisecond)
	}
	b.ReportMetric(float64(total.Microseconds())/float64(probeCount), "probe-µs")
	b.StopTimer()
}
