package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/rack/racktest"
)

// addMove makes the managed VM with index arrive in the rack with rackIndex by a migration.
func (f *fixture) addMove(rackIndex int, vni fabric.VNI, index int) fabric.Key {
	vm := makeVM(index, true)
	vm.VNI = vni
	f.requireNoError(f.host.AddVM(f.Now, f.host.racks[rackIndex].id, Arrival{VM: vm, IsMigration: true}))
	return getKey(vm)
}

// 2,000 moves a second meet a fabric that carries 400. A fifth of them are of one tenant segment, and a third go to one rack.
func TestOverloadDelaysMovesInOrder(t *testing.T) {
	const rackCount, step, surgeStepCount, movesPerStep, returnsPerStep = 50, 25 * time.Millisecond, 400, 50, 10
	// The last move waits for 40 s. The windows of the racks still differ.
	const maxReordering = 8 * time.Second
	f := newQueuedFabric(t, rackCount, 100)
	var moves []fabric.Key
	for stepIndex := 0; stepIndex < surgeStepCount || len(f.returnedAt) < len(moves); stepIndex++ {
		for count := 0; stepIndex < surgeStepCount && count < movesPerStep; count++ {
			index := len(moves)
			rackIndex, vni := index%rackCount, fabric.VNI(2+index%997)
			if index%3 == 0 {
				rackIndex = 0
			}
			if index%5 == 0 {
				vni = 1
			}
			moves = append(moves, f.addMove(rackIndex, vni, index))
		}
		if f.runStep(step, returnsPerStep); stepIndex > 100*surgeStepCount {
			t.Fatalf("%d of %d moves have returned", len(f.returnedAt), len(moves))
		}
	}
	// The window of the busy rack limits its rate, so only the others are compared.
	var latestAt fabric.Instant
	for index, key := range moves {
		if index%3 == 0 || index%rackCount == 0 {
			continue
		}
		if latestAt = max(latestAt, f.returnedAt[key]); latestAt.Sub(f.returnedAt[key]) > maxReordering {
			t.Fatalf("move %d returned %v before an earlier one, expected at most %v", index, latestAt.Sub(f.returnedAt[key]), maxReordering)
		}
	}
	if count := f.host.announcer.waitingMoves.total; count != 0 {
		t.Errorf("%d moves are counted after the backlog, expected 0", count)
	}
}

func TestMoveOvertakesTheCreationsOfItsTenant(t *testing.T) {
	f := newQueuedFabric(t, 1, 100)
	f.addManagedVMs(testRack, burstVNI, 0, 2000)
	f.runStep(20*time.Millisecond, 0)
	move := f.addMove(0, burstVNI, 2000)
	f.runStep(time.Millisecond, 2)
	if f.runStep(time.Millisecond, 0); !f.isQueued[move] {
		t.Error("the move waits behind the creations")
	}
}

func TestBurstOfMovesDoesNotDelayAnotherTenant(t *testing.T) {
	const step, returnsPerStep, maxStepCount = 25 * time.Millisecond, 10, 4 * (minShareLimit + maxOrderedMoves) / 10
	f := newQueuedFabric(t, 1, 100)
	for index := range 2000 {
		f.addMove(0, burstVNI, index)
	}
	f.runStep(step, 0)
	move := f.addMove(0, quietVNI, 0)
	for range maxStepCount {
		f.runStep(step, returnsPerStep)
	}
	if _, hasReturned := f.returnedAt[move]; !hasReturned {
		t.Errorf("the move has not returned after %d other changes", len(f.returnedAt))
	}
}

// Both processes see the same congestion.
func TestThrottlesOfTwoProcessesConverge(t *testing.T) {
	const capacity = 2000
	limiters, host, now := [2]throttle{{rate: 200}, {rate: 1800}}, &variableHost{collapsedDepth - 1}, fabric.Instant(time.Minute)
	for range 100 {
		returnTime := time.Duration((limiters[0].rate + limiters[1].rate) / capacity * float64(throttledReturnTime))
		now = now.Add(4 * throttleInterval)
		for index := range limiters {
			limiter := &limiters[index]
			limiter.limitedAt = now
			limiter.recordReturn(now, returnTime)
			limiter.reviewRate(now, int(limiter.rate), host)
		}
	}
	if slower, faster := limiters[0].rate, limiters[1].rate; faster > 1.2*slower {
		t.Errorf("the rates are %.0f and %.0f, expected them within 20%%", slower, faster)
	}
}

func TestFirstFrameOfAnUnmanagedVMWaitsOnlyAtAHighRateOnASaturatedHost(t *testing.T) {
	for rate, expected := range map[int]time.Duration{0: 0, 10 * batchedChangeRate: datingDelay} {
		f := newFixture(t, nil)
		f.host.environment.Host = saturatedHost{}
		f.host.announcer.admissionRate.Add(f.Now, rate)
		f.RunFor(200 * time.Millisecond)
		f.TakeOutputs()
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: makeVM(0, false), IsMigration: true}))
		f.RunFor(2 * datingDelay)
		if outputs := f.TakeOutputs(); len(outputs) != 1 || outputs[0].LastSeen.LocationEpoch != expected {
			t.Errorf("after %d changes the rack sent %+v, expected one frame %v after the arrival", rate, outputs, expected)
		}
	}
}

// Each change returns at once, as from a reflector that is behind the mesh.
func TestLateAcceptancesThrottleOnlyOnASaturatedHost(t *testing.T) {
	const step, stepCount = 5 * time.Millisecond, 400
	for name, test := range map[string]struct {
		depth, delayStepCount int
		isThrottled           bool
	}{"late": {8, 160, true}, "in time": {8, 40, false}, "slow disks on an idle host": {0, 160, false}} {
		f := newFixture(t, nil)
		f.host.environment.Host = &variableHost{test.depth}
		var outputs [][]racktest.Output
		for index := range stepCount {
			f.addMove(0, fabric.VNI(1+index), index)
			f.RunFor(step)
			if outputs = append(outputs, f.returnOutputs()); index < test.delayStepCount {
				continue
			}
			for _, output := range outputs[index-test.delayStepCount] {
				for _, entry := range output.Announcements {
					ack := packet.Ack{Key: entry.Key, Sequence: entry.Sequence, Revision: entry.Revision, WinningSequence: entry.Sequence, IsAccepted: true}
					f.Deliver(output.Link, packet.Packet{Kind: packet.KindAcks, Acks: []packet.Ack{ack}})
				}
			}
		}
		if isThrottled := f.host.announcer.throttle.isActive(); isThrottled != test.isThrottled {
			t.Errorf("%s: the process is throttled: %t, expected %t", name, isThrottled, test.isThrottled)
		}
	}
}

func TestLastingRunQueueThrottlesUnlessReturnsAreQuick(t *testing.T) {
	for name, test := range map[string]struct {
		depths      []int
		returnTime  time.Duration
		isThrottled bool
	}{
		"lasting":       {[]int{collapsedDepth}, 2 * collapsedReturnTime, true},
		"in bursts":     {[]int{100, 100, 8}, 2 * collapsedReturnTime, false},
		"of other work": {[]int{100}, collapsedReturnTime / 2, false},
	} {
		var limiter throttle
		for index, now := 0, fabric.Instant(time.Minute); index < 10; index, now = index+1, now.Add(throttleInterval) {
			limiter.recordReturn(now, test.returnTime)
			limiter.reviewRate(now, 1000, &variableHost{test.depths[index%len(test.depths)]})
		}
		if limiter.isActive() != test.isThrottled {
			t.Errorf("%s: the rate is limited to %.0f, expected a limit: %t", name, limiter.rate, test.isThrottled)
		}
	}
}
