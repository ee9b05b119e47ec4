package explore

import (
	"flag"
	"testing"
	"time"

	"bilvane.example/evpn/internal/core/testtier"
)

var (
	isLarge   = flag.Bool("large", false, "also search the large bounds, which take minutes")
	walkCount = flag.Uint64("walks", 50, "the number of random walks per configuration")
	firstSeed = flag.Uint64("walk-seed", 0, "the seed of the first random walk")
)

const maxStateCount = 100_000_000

// The names count reflectors and switches. In a line, each switch has only one of the reflectors.
var (
	oneReflector = [][2]nodeIndex{{S1, R1}, {S2, R1}}
	oneSwitch    = [][2]nodeIndex{{R1, R2}, {S1, R1}, {S1, R2}}
	twoInLine    = [][2]nodeIndex{{R1, R2}, {S1, R1}, {S2, R2}}
	twoInPart    = [][2]nodeIndex{{R1, R2}, {S1, R1}, {S2, R2}, {S2, R1}}
	twoBridged   = [][2]nodeIndex{{R1, R2}, {S1, R1}, {S1, R2}, {S2, R2}}
	twoInFull    = [][2]nodeIndex{{R1, R2}, {S1, R1}, {S1, R2}, {S2, R2}, {S2, R1}}
	threeInLine  = [][2]nodeIndex{{R1, R2}, {R2, R3}, {R1, R3}, {S1, R1}, {S2, R3}}
	threeInPart  = [][2]nodeIndex{{R1, R2}, {R2, R3}, {R1, R3}, {S1, R1}, {S1, R2}, {S2, R3}, {S2, R2}}
)

// allowEachKind returns bounds of count events of each kind.
func allowEachKind(count, totalCount, preemptionCount uint8) Bounds {
	bounds := Bounds{Events: totalCount, Preemptions: preemptionCount}
	for kind := stepMove; kind <= stepExpire; kind++ {
		*bounds.getCounter(kind) = count
	}
	return bounds
}

func startFabric(t *testing.T, configuration Configuration) *Fabric {
	t.Helper()
	f, err := NewFabric(configuration)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func searchModel[State, Step comparable](t *testing.T, model Model[State, Step]) {
	t.Helper()
	statistics, err := Search(model, maxStateCount)
	if t.Logf("%+v", statistics); err != nil {
		t.Fatal(err)
	}
}

func searchFabrics(t *testing.T, configurations map[string]Configuration) {
	t.Helper()
	for name, configuration := range configurations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFabric(t, configuration)
			searchModel(t, f)
			stateCount, transitionCount := f.CountProcessStates()
			t.Logf("%d states and %d transitions of single processes", stateCount, transitionCount)
		})
	}
}

func TestSmall(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	withoutPauses := allowEachKind(2, 2, 0)
	withoutPauses.Pauses = 0
	searchFabrics(t, map[string]Configuration{
		"moves":             {Sessions: twoInFull, Bounds: Bounds{Moves: 2, Preemptions: Unbounded}},
		"switch-restart":    {Sessions: oneSwitch, Bounds: Bounds{Deletions: 1, SwitchCrashes: 1, Preemptions: Unbounded}},
		"reflector-restart": {Sessions: twoInLine, Bounds: Bounds{ReflectorCrashes: 1, Preemptions: Unbounded}},
		"only-reflector":    {Sessions: oneReflector, Bounds: Bounds{Moves: 1, ReflectorCrashes: 1, Preemptions: Unbounded}},
		"reset":             {Sessions: twoInLine, Bounds: Bounds{Moves: 1, Resets: 1, Preemptions: Unbounded}},
		"any-two-events":    {Sessions: oneSwitch, Bounds: withoutPauses},
		"crashes":           {Sessions: oneSwitch, Bounds: Bounds{ReflectorCrashes: 2, SwitchCrashes: 1}},
		"forwarded-markers": {Sessions: twoInLine, Bounds: Bounds{Events: 3, Moves: 1, ReflectorCrashes: 2, SwitchCrashes: 1}},
		"chain":             {Sessions: threeInLine, Bounds: Bounds{Partitions: 1, ReflectorCrashes: 1}},
		"collection":        {Sessions: oneReflector, Bounds: Bounds{Deletions: 1, Ticks: 2, Isolations: 1, ReflectorCrashes: 1}},
		"leave":             {Sessions: twoInPart, Bounds: Bounds{Events: 4, Moves: 2, Joins: 1, Leaves: 1, Partitions: 1, Pauses: 1}, ImportsOnDemand: true},
		"receipts":          {Sessions: threeInLine, Bounds: Bounds{Events: 3, Moves: 2, Partitions: 1, ReflectorCrashes: 1}, AsksForReceipts: true},
		"restore":           {Sessions: oneSwitch, Bounds: Bounds{Events: 3, Deletions: 1, Ticks: 2, ReflectorCrashes: 1, SwitchCrashes: 1}, RestoresOnTimers: true},
		"overflow": {
			Sessions: twoInLine, Bounds: Bounds{Events: 3, Moves: 2, Deletions: 1, Pauses: 1, Resets: 1, ReflectorCrashes: 1},
			HasMinimalBounds: true, AreCreationsUnlogged: true,
		},
	})
}

func crashReflector(node nodeIndex, diskIndex uint16) Step {
	return Step{kind: stepCrashReflector, node: node, argument: diskIndex}
}

func blockOutput(node, peer nodeIndex) Step {
	return Step{kind: stepPause, node: node, peer: peer, argument: uint16(pacingBlocked)}
}

// Each setup leads close to a counterexample that needs more events than a search from the start can afford.
func TestAfterSetup(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	const emptyDisk, firstDisk, collectedDisk = 0, 1, 5
	crashS1, crashS2 := Step{kind: stepCrashSwitch, node: S1}, Step{kind: stepCrashSwitch, node: S2}
	restartR1, restartR2, restartS1 := Step{kind: stepRestart, node: R1}, Step{kind: stepRestart, node: R2}, Step{kind: stepRestart, node: S1}
	tick := Step{kind: stepTick}
	searchFabrics(t, map[string]Configuration{
		"interrupted-round": {
			Sessions: twoInLine, Bounds: Bounds{Resets: 1},
			Setup: []Step{crashS1, blockOutput(S2, S2), crashReflector(R1, emptyDisk), crashReflector(R2, emptyDisk), restartR1, restartR2, restartS1},
		},
		"returning-reflector": {
			Sessions: twoInPart, Bounds: Bounds{Partitions: 1},
			Setup: []Step{crashS2, blockOutput(S1, S1), crashReflector(R1, emptyDisk), crashReflector(R2, emptyDisk), restartR1, restartR2},
		},
		// The preemption delays the Revocation, which would also repeat the round.
		"switch-skipped-in-turn": {
			Sessions: twoInPart, Bounds: Bounds{Partitions: 1, Preemptions: 1},
			Setup: []Step{
				crashS1, blockOutput(S2, S2), {kind: stepPartition, node: R2, peer: S2}, crashReflector(R1, emptyDisk), crashReflector(R2, emptyDisk),
				restartR1, restartR2, restartS1,
			},
		},
		"outdated-answer": {
			Sessions: oneSwitch, Bounds: Bounds{Partitions: 1},
			Setup: []Step{{kind: stepDelete}, crashS1, crashReflector(R2, firstDisk), {kind: stepPartition, node: R1, peer: R2}, blockOutput(R1, R1), restartR2, restartS1},
		},
		// R1 answers without the address. Its later copy from R2 is only offered, so no change corrects the staged answer.
		"outdated-empty-answer": {
			Sessions: oneSwitch, Bounds: Bounds{Partitions: 1, Preemptions: 1}, AreCreationsUnlogged: true,
			Setup: []Step{crashS1, {kind: stepPartition, node: R1, peer: R2}, crashReflector(R1, emptyDisk), restartR1, blockOutput(R2, S1), restartS1},
		},
		"left-table": {
			Sessions: twoInFull, Bounds: Bounds{Partitions: 1, Joins: 1},
			Setup: []Step{
				{kind: stepMove, node: S2}, {kind: stepLeave, node: S1}, crashS2, {kind: stepPartition, node: R1, peer: R2},
				crashReflector(R1, firstDisk), blockOutput(R2, S1),
			},
		},
		// S1 defers its request for an offer of R1, and then gets the offered record with its acknowledgement.
		"offer-before-restart": {
			Sessions: twoInLine, Bounds: Bounds{Moves: 1, ReflectorCrashes: 2}, HasMinimalBounds: true, AreCreationsUnlogged: true,
			Setup: []Step{{kind: stepMove, node: S2}, {kind: stepDelete}, {kind: stepPause, node: S1, peer: R1, argument: uint16(pacingLazy)}},
		},
		// While R2 is stopped, the watermark of R1 rises as far as its verified time allows. R1 then restarts with the disk of that collection.
		"sweep-without-a-reflector": {
			Sessions: twoInPart,
			Setup: []Step{
				{kind: stepIsolate, node: S2}, {kind: stepDelete}, tick, crashReflector(R2, emptyDisk), tick, crashReflector(R1, collectedDisk),
			},
		},
		// R1 restarts with any disk. If it served one without the deletion, S2 would keep the address until R2 returns.
		"sweep-after-lost-table": {
			Sessions: twoInPart, Bounds: Bounds{ReflectorCrashes: 1}, RequiresMesh: true,
			Setup: []Step{{kind: stepIsolate, node: S2}, {kind: stepDelete}, tick, crashReflector(R2, emptyDisk), tick},
		},
		"slow-subscription": {
			Sessions: oneReflector, Bounds: Bounds{Moves: 2, Deletions: 1, Ticks: 2, Preemptions: 1}, ImportsOnDemand: true,
			Setup: []Step{{kind: stepMove, node: S2}, crashS1, restartS1},
		},
		"repeated-deletion": {
			Sessions: oneSwitch, Bounds: Bounds{Moves: 1, Deletions: 1, Ticks: 2, Repeats: 1, Preemptions: 1},
			Setup: []Step{{kind: stepDelete}},
		},
		"slow-join": {
			Sessions: oneReflector, Bounds: Bounds{Moves: 1, Deletions: 1, Ticks: 2, Preemptions: 1}, ImportsOnDemand: true,
			Setup: []Step{{kind: stepJoin, node: S2}, crashS1, crashReflector(R1, emptyDisk), restartS1},
		},
	})
}

// S1 has forgotten the move to S2, and joins while the reflectors load their tables.
func TestScopedRounds(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	const emptyDisk = 0
	configure := func(sessions [][2]nodeIndex, bounds Bounds, setup ...Step) Configuration {
		forget := []Step{{kind: stepMove, node: S2}, {kind: stepCrashSwitch, node: S1}, {kind: stepRestart, node: S1}}
		return Configuration{Sessions: sessions, Bounds: bounds, Setup: append(forget, setup...), ImportsOnDemand: true, HasLargeTable: true}
	}
	crashR1, crashR2 := crashReflector(R1, emptyDisk), crashReflector(R2, emptyDisk)
	restartR1, restartR2 := Step{kind: stepRestart, node: R1}, Step{kind: stepRestart, node: R2}
	searchFabrics(t, map[string]Configuration{
		"only-reflector": configure(oneReflector, Bounds{Joins: 1, Resets: 1, Preemptions: 2}, crashR1),
		"forwarded":      configure(twoInLine, Bounds{Joins: 1, Preemptions: 1}, crashR1, crashR2),
		"interrupted":    configure(twoInLine, Bounds{Joins: 1, Resets: 1}, blockOutput(S2, S2), crashR1, crashR2, restartR1, restartR2),
		"skipped":        configure(twoBridged, Bounds{Joins: 1, Partitions: 1}, blockOutput(S2, S2), crashR1, crashR2, restartR1, restartR2),
	})
}

func TestLarge(t *testing.T) {
	if !*isLarge {
		t.Skip("needs -large")
	}
	searchFabrics(t, map[string]Configuration{
		"restarts":         {Sessions: oneReflector, Bounds: Bounds{Moves: 1, ReflectorCrashes: 1, SwitchCrashes: 1, Preemptions: Unbounded}},
		"lease-expiry":     {Sessions: twoInFull, Bounds: Bounds{Moves: 1, Deletions: 1, Expirations: 1, Preemptions: Unbounded}, SendsStandbyRoutes: true},
		"any-two-events":   {Sessions: twoInFull, Bounds: allowEachKind(2, 2, 0)},
		"any-preemption":   {Sessions: oneSwitch, Bounds: allowEachKind(1, 2, 1)},
		"partitioned-join": {Sessions: oneSwitch, Bounds: Bounds{Deletions: 1, SwitchCrashes: 1, Partitions: 1, Preemptions: 2}},
		"chain":            {Sessions: threeInLine, Bounds: Bounds{Events: 3, Moves: 1, Partitions: 2, ReflectorCrashes: 1, SwitchCrashes: 1}},
		"slow-stream":      {Sessions: twoInPart, Bounds: Bounds{Moves: 1, Deletions: 1, Ticks: 2, Preemptions: 1}},
		"old-disk":         {Sessions: oneSwitch, Bounds: Bounds{Deletions: 1, Ticks: 2, ReflectorCrashes: 1, Preemptions: 1}},
		"collection":       {Sessions: oneSwitch, Bounds: Bounds{Deletions: 1, Ticks: 2, ReflectorCrashes: 2, SwitchCrashes: 1}},
		"imports-all":      {Sessions: twoInLine, Bounds: Bounds{Events: 4, Moves: 1, Deletions: 1, Ticks: 2, ReflectorCrashes: 1, SwitchCrashes: 1, Partitions: 1}, ImportsAll: true},
	})
}

func TestLease(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	models := map[string]Lease{
		"renewal": {TickDuration: 251 * time.Millisecond, Duration: time.Second, DatagramCount: 2},
		"expiry":  {TickDuration: 168 * time.Millisecond, Duration: 1100 * time.Millisecond, DatagramCount: 1},
	}
	if *isLarge {
		models["large"] = Lease{TickDuration: 168 * time.Millisecond, Duration: 1100 * time.Millisecond, DatagramCount: 2}
	}
	for name, model := range models {
		t.Run(name, func(t *testing.T) { searchModel(t, model) })
	}
}

func TestWalks(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	withoutTime, withTime := allowEachKind(3, 0, 8), allowEachKind(3, 0, 6)
	withoutTime.Ticks, withTime.Ticks = 0, 5
	for name, configuration := range map[string]Configuration{
		"recovery":     {Sessions: twoInFull, Bounds: withoutTime, ImportsOnDemand: true, SendsStandbyRoutes: true},
		"chain":        {Sessions: threeInPart, Bounds: withoutTime, HasMinimalBounds: true, AreCreationsUnlogged: true},
		"collection":   {Sessions: twoInPart, Bounds: withTime, ImportsAll: true},
		"scoped":       {Sessions: twoBridged, Bounds: withoutTime, ImportsOnDemand: true, HasLargeTable: true},
		"scoped-chain": {Sessions: threeInPart, Bounds: withTime, ImportsOnDemand: true, HasLargeTable: true},
		"restore":      {Sessions: twoInPart, Bounds: withTime, RestoresOnTimers: true},
		"revisions":    {Sessions: twoInPart, Bounds: withTime, IncrementsSequence: true, RequiresMesh: true},
		"one-switch":   {Sessions: oneSwitch, Bounds: withTime, AreCreationsUnlogged: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var f *Fabric
			for index := range *walkCount {
				if index%1000 == 0 {
					// Random walks share few states, so the cache would only grow.
					f = startFabric(t, configuration)
				}
				if err := f.Walk(*firstSeed + index); err != nil {
					t.Fatalf("-walk-seed %d: %v", *firstSeed+index, err)
				}
			}
		})
	}
}
