package daemon

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"bilvane.example/evpn/api"
)

const (
	defaultGCPercent = 50
	// releaseDelay is the minimum time without a collection after which a bulk transfer has ended.
	releaseDelay = time.Second
	// releaseJitter spreads the releases of the processes of one host.
	releaseJitter = 3 * time.Second
	// firstReleaseDelay is added to the first timer. A starting node waits for its sessions before its table arrives, and a release
	// would end gcHeadroom.firstBytes meanwhile.
	firstReleaseDelay = 5 * time.Second
	// initialHeapGoal is the size in bytes at which the runtime first collects, with a GC percentage of 100.
	initialHeapGoal = 4 << 20
	// releaseThreshold is the growth in bytes that makes a release worthwhile.
	releaseThreshold = 4 << 20
)

// gcHeadroom makes a node collect after bytes of allocations, but between minPercent and defaultGCPercent of its live heap.
// Tables hold no pointers, so a collection costs little however large they are. The headroom is at least half of the bytes that do,
// as those of many tenant segments: otherwise one allocation on the loop must pay for a large part of a collection.
// The first collection follows firstBytes instead, which a restarted node fills with its table (journal/restart-of-a-site.md).
type gcHeadroom struct{ bytes, firstBytes, minPercent uint64 }

var (
	switchHeadroom = gcHeadroom{bytes: 2 << 20, firstBytes: 32 << 20, minPercent: 10}
	// A reflector's allocations follow the rate of changes, and not the size of its table (journal/regressions-of-0.4.md).
	reflectorHeadroom = gcHeadroom{bytes: 32 << 20, firstBytes: 128 << 20, minPercent: 25}
)

// TuneRuntime configures the Go runtime for a process that runs one node of role. The GOMAXPROCS
// and GOGC environment variables take precedence.
func TuneRuntime(role api.Role) {
	threadCount, headroom := runtime.GOMAXPROCS(0), gcHeadroom{}
	switch role {
	case api.RoleSwitch:
		threadCount, headroom = 1, switchHeadroom
	case api.RoleRack:
		threadCount = min(threadCount, 2)
	case api.RoleReflector:
		// The loop, the store and two writers. Each collection would wake a thread per core, and wait for all of them.
		threadCount, headroom = min(threadCount, 4), reflectorHeadroom
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(threadCount)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(defaultGCPercent)
		if headroom.bytes != 0 {
			headroom.keepConstant()
		}
	}
	releaseMemoryAfterGrowth()
}

func (headroom gcHeadroom) keepConstant() {
	// Each collection stops the loop until all threads have run, which is slow on a crowded host.
	current, previousBytes := int(100*headroom.firstBytes/initialHeapGoal), uint64(0)
	debug.SetGCPercent(current)
	notifyAfterEachCollection(func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
		metrics.Read(live)
		liveBytes := live[0].Value.Uint64()
		percent := headroom.computePercent(liveBytes, live[1].Value.Uint64())
		if liveBytes > previousBytes+headroom.bytes/2 {
			// A table may be arriving, so the headroom covers as much growth again.
			percent = max(percent, min(defaultGCPercent, int(100*(liveBytes-previousBytes)/liveBytes)))
		}
		if previousBytes = liveBytes; percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
	})
}

func (headroom gcHeadroom) computePercent(liveBytes, scannedBytes uint64) int {
	return int(min(max(100*max(headroom.bytes, scannedBytes/2)/max(liveBytes, 1), headroom.minPercent), defaultGCPercent))
}

// releaseMemoryAfterGrowth returns the garbage of each bulk transfer to the operating system. The
// runtime would keep it until the next collection, which an idle node starts two minutes later.
// Collections arm a one-shot timer, so an idle node has none.
func releaseMemoryAfterGrowth() {
	releaser := newMemoryReleaser(readMemoryUsage, debug.FreeOSMemory)
	notifyAfterEachCollection(releaser.armTimer)
}

// memoryUsage has the bytes that the process holds, and the bytes of all allocations since its start.
type memoryUsage struct{ retainedBytes, allocatedBytes uint64 }

// memoryReleaser calls release once the process has grown by releaseThreshold, and then allocates less than that during one timer.
// A release is a whole collection, and a node under load would fault the same pages in again (journal/reflector-at-the-target.md).
type memoryReleaser struct {
	readUsage func() memoryUsage
	release   func()
	timer     *time.Timer
	// mutex keeps the collection of a release from arming timer.
	mutex                  sync.Mutex
	afterRelease, atArming memoryUsage
}

func newMemoryReleaser(readUsage func() memoryUsage, release func()) *memoryReleaser {
	releaser := &memoryReleaser{readUsage: readUsage, release: release, atArming: readUsage()}
	releaser.mutex.Lock()
	defer releaser.mutex.Unlock()
	releaser.timer = time.AfterFunc(firstReleaseDelay+drawReleaseDelay(), releaser.handleTimeout)
	return releaser
}

func drawReleaseDelay() time.Duration { return releaseDelay + rand.N(releaseJitter) }

// armTimer does nothing unless the process has grown since the last release.
func (releaser *memoryReleaser) armTimer() {
	releaser.mutex.Lock()
	defer releaser.mutex.Unlock()
	if usage := releaser.readUsage(); usage.retainedBytes > releaser.afterRelease.retainedBytes+releaseThreshold {
		releaser.atArming = usage
		releaser.timer.Reset(drawReleaseDelay())
	}
}

func (releaser *memoryReleaser) handleTimeout() {
	releaser.mutex.Lock()
	defer releaser.mutex.Unlock()
	if usage := releaser.readUsage(); usage.allocatedBytes > releaser.atArming.allocatedBytes+releaseThreshold {
		releaser.atArming = usage
		releaser.timer.Reset(drawReleaseDelay())
		return
	}
	releaser.release()
	releaser.afterRelease = releaser.readUsage()
}

func notifyAfterEachCollection(notify func()) {
	// The sentinel holds a pointer, so the allocator does not pack it with other tiny objects.
	runtime.AddCleanup(new(*byte), func(notify func()) {
		notify()
		notifyAfterEachCollection(notify)
	}, notify)
}

func readMemoryUsage() memoryUsage {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return memoryUsage{retainedBytes: samples[0].Value.Uint64() - samples[1].Value.Uint64(), allocatedBytes: samples[2].Value.Uint64()}
}
