package daemon

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"bilvane.example/evpn/internal/admin"
)

const (
	// Tables hold no pointers, so a collection costs little however large they are.
	switchGCPercent  = 20
	defaultGCPercent = 50
	// releaseDelay is the minimum time without a collection after which a bulk transfer has ended.
	releaseDelay = time.Second
	// releaseJitter spreads the releases of the processes of one host.
	releaseJitter = 3 * time.Second
	// releaseThreshold is the growth in bytes that makes a release worthwhile.
	releaseThreshold = 4 << 20
)

// TuneRuntime configures the Go runtime for a process that runs one node of role. The GOMAXPROCS
// and GOGC environment variables take precedence.
func TuneRuntime(role admin.Role) {
	threadCount, gcPercent := runtime.GOMAXPROCS(0), defaultGCPercent
	switch role {
	case admin.RoleSwitch:
		threadCount, gcPercent = 1, switchGCPercent
	case admin.RoleRack:
		threadCount = min(threadCount, 2)
	case admin.RoleReflector:
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(threadCount)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	releaseMemoryAfterGrowth()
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
