package daemon

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"bilvane.example/evpn/api"
)

const (
	defaultGCPercent = 50
	// A reflector's heap is mostly tables without pointers, so a quarter of headroom costs it little CPU time.
	reflectorGCPercent = 25
	// Tables hold no pointers, so a collection costs little however large they are. A switch collects
	// after switchGCHeadroom bytes of allocations, but between minSwitchGCPercent and defaultGCPercent of its live heap.
	switchGCHeadroom   = 2 << 20
	minSwitchGCPercent = 10
	// releaseDelay is the minimum time without a collection after which a bulk transfer has ended.
	releaseDelay = time.Second
	// releaseJitter spreads the releases of the processes of one host.
	releaseJitter = 3 * time.Second
	// releaseThreshold is the growth in bytes that makes a release worthwhile.
	releaseThreshold = 4 << 20
)

// TuneRuntime configures the Go runtime for a process that runs one node of role. The GOMAXPROCS
// and GOGC environment variables take precedence.
func TuneRuntime(role api.Role) {
	threadCount, gcPercent := runtime.GOMAXPROCS(0), defaultGCPercent
	switch role {
	case api.RoleSwitch:
		threadCount = 1
	case api.RoleRack:
		threadCount = min(threadCount, 2)
	case api.RoleReflector:
		// The loop, the store and two writers. Each collection would wake a thread per core, and wait for all of them.
		threadCount, gcPercent = min(threadCount, 4), reflectorGCPercent
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(threadCount)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
		if role == api.RoleSwitch {
			keepHeadroomConstant()
		}
	}
	releaseMemoryAfterGrowth()
}

func keepHeadroomConstant() {
	current, previousBytes := defaultGCPercent, uint64(0)
	notifyAfterEachCollection(func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(live)
		liveBytes := live[0].Value.Uint64()
		percent := computeSwitchGCPercent(liveBytes)
		if liveBytes > previousBytes+switchGCHeadroom/2 {
			// A table is arriving, so a collection would find little garbage.
			percent = defaultGCPercent
		}
		if previousBytes = liveBytes; percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	})
}

func computeSwitchGCPercent(liveBytes uint64) int {
	return int(min(max(100*switchGCHeadroom/max(liveBytes, 1), minSwitchGCPercent), defaultGCPercent))
}

// releaseMemoryAfterGrowth returns the garbage of each bulk transfer to the operating system. The
// runtime would keep it until the next collection, which an idle node starts two minutes later.
// Collections arm a one-shot timer, so an idle node has none.
func releaseMemoryAfterGrowth() {
	var retainedAfterRelease atomic.Uint64
	timer := time.AfterFunc(releaseDelay+rand.N(releaseJitter), func() {
		debug.FreeOSMemory()
		retainedAfterRelease.Store(getRetainedBytes())
	})
	notifyAfterEachCollection(func() {
		if getRetainedBytes() > retainedAfterRelease.Load()+releaseThreshold {
			timer.Reset(releaseDelay + rand.N(releaseJitter))
		}
	})
}

func notifyAfterEachCollection(notify func()) {
	// The sentinel holds a pointer, so the allocator does not pack it with other tiny objects.
	runtime.AddCleanup(new(*byte), func(notify func()) {
		notify()
		notifyAfterEachCollection(notify)
	}, notify)
}

func getRetainedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}
