package plan

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

const (
	maxRaceGap = 50 * time.Millisecond
	// recreationShare is the share of creations that bring a deleted VM back.
	recreationShare = 0.1
)

// task is a scheduled step of the event generator.
type task struct {
	at    time.Duration
	order int
	run   func()
}

type taskQueue []task

func (queue taskQueue) Len() int      { return len(queue) }
func (queue taskQueue) Swap(i, j int) { queue[i], queue[j] = queue[j], queue[i] }
func (queue taskQueue) Less(i, j int) bool {
	return queue[i].at < queue[j].at || queue[i].at == queue[j].at && queue[i].order < queue[j].order
}
func (queue *taskQueue) Push(next any) { *queue = append(*queue, next.(task)) }
func (queue *taskQueue) Pop() any {
	last := (*queue)[len(*queue)-1]
	*queue = (*queue)[:len(*queue)-1]
	return last
}

// eventGenerator runs the load's VM events in time order, so that each sees the earlier ones.
type eventGenerator struct {
	plan      *Plan
	resolver  *Resolver
	random    *rand.Rand
	movers    zipfSampler
	queue     taskQueue
	taskCount int
	now       time.Duration
	pinned    map[topology.VMID]bool
	// locations holds the current rack of each VM that an event has changed.
	locations map[topology.VMID]fabric.RackID
	// deletions holds the last event of each VM that is currently deleted.
	deletions []Event
	// closedUntil holds the end of the evacuation of each rack, before which no VM enters it.
	closedUntil map[fabric.RackID]time.Duration
}

// addEvents returns the final rack of each VM that an event changes. Only an evacuation moves a
// VM in pinned.
func (plan *Plan) addEvents(resolver *Resolver, pinned map[topology.VMID]bool) map[topology.VMID]fabric.RackID {
	source := plan.Topology.Scenario
	generator := &eventGenerator{
		plan: plan, resolver: resolver, random: newRandom(source, eventStream), pinned: pinned,
		locations: map[topology.VMID]fabric.RackID{}, closedUntil: map[fabric.RackID]time.Duration{},
	}
	generator.movers = newZipfSampler(generator.random, len(plan.Topology.VMs), source.Load.MoveZipf)
	plan.traffic.deleted = map[topology.VMID]bool{}
	generator.scheduleRepeatedly(0, plan.LoadEnd, computeInterval(source.Load.MovesPerSecond), generator.addMove)
	generator.scheduleRepeatedly(0, plan.LoadEnd, computeInterval(source.Load.ChurnPerSecond), generator.addCreation)
	generator.scheduleRepeatedly(0, plan.LoadEnd, computeInterval(source.Load.ChurnPerSecond), generator.addDeletion)
	if surge := source.Load.Surge; surge.MovesPerSecond > 0 {
		generator.scheduleRepeatedly(surge.At, surge.At+surge.For, computeInterval(surge.MovesPerSecond), generator.addMove)
	}
	if rate := source.Load.IPReusesPerSecond; rate > 0 {
		plan.reusedByVM = map[topology.VMID]*ReusedIP{}
		generator.scheduleRepeatedly(0, plan.LoadEnd, computeInterval(rate), generator.addIPReuse)
	}
	for index := range plan.Faults {
		fault := &plan.Faults[index]
		if fault.Action == scenario.ActionEvacuate {
			generator.schedule(fault.Start, func() { generator.startEvacuation(fault) })
		}
		if fault.Action == scenario.ActionBurst {
			generator.scheduleRepeatedly(fault.Start, fault.End, computeInterval(fault.CreationsPerSecond), func() { generator.addBurstCreation(fault) })
		}
	}
	for len(generator.queue) > 0 {
		next := heap.Pop(&generator.queue).(task)
		generator.now = next.at
		next.run()
	}
	return generator.locations
}

// schedule drops a task that is due after the load.
func (generator *eventGenerator) schedule(at time.Duration, run func()) {
	if at < generator.plan.LoadEnd {
		generator.taskCount++
		heap.Push(&generator.queue, task{at: at, order: generator.taskCount, run: run})
	}
}

// scheduleRepeatedly calls run at a uniformly random time within each interval from start to end. The
// rate is then exact, and the events do not fall into step with any timer of the nodes.
func (generator *eventGenerator) scheduleRepeatedly(start, end, interval time.Duration, run func()) {
	if at := start + time.Duration(generator.random.Int64N(int64(interval))); at < end {
		generator.schedule(at, func() {
			run()
			generator.scheduleRepeatedly(start+interval, end, interval, run)
		})
	}
}

func (generator *eventGenerator) getLocation(id topology.VMID) fabric.RackID {
	if rack, isChanged := generator.locations[id]; isChanged {
		return rack
	}
	return generator.plan.GetVM(id).Rack
}

func (generator *eventGenerator) appendEvent(id topology.VMID, to fabric.RackID) Event {
	event := Event{At: generator.now, VM: id, From: generator.getLocation(id), To: to}
	if events := generator.plan.Events; len(events) > 0 {
		event.At = max(event.At, events[len(events)-1].At+1)
	}
	generator.plan.Events = append(generator.plan.Events, event)
	generator.locations[id] = to
	return event
}

// drawVM returns a VM that exists, is not pinned, and has had no ReusedIP.
func (generator *eventGenerator) drawVM(drawIndex func() int) (topology.VMID, bool) {
	for range maxDraws {
		if id := topology.VMID(drawIndex()); !generator.pinned[id] && generator.plan.reusedByVM[id] == nil && generator.getLocation(id) != fabric.NoRack {
			return id, true
		}
	}
	return 0, false
}

// drawRack returns an open rack other than excluded: in site if isSameSite, otherwise outside it.
// It takes any site when the preferred ones offer none, and returns NoRack when no rack does.
func (generator *eventGenerator) drawRack(site fabric.SiteID, isSameSite bool, excluded fabric.RackID) fabric.RackID {
	layout := generator.plan.Topology
	for attempt := range 2 * maxDraws {
		rack := &layout.Racks[generator.random.IntN(len(layout.Racks))]
		if attempt < maxDraws {
			if racks := layout.SiteRacks[site]; isSameSite {
				rack = layout.GetRack(racks[generator.random.IntN(len(racks))])
			} else if rack.Site == site {
				continue
			}
		}
		if rack.ID != excluded && generator.closedUntil[rack.ID] <= generator.now {
			return rack.ID
		}
	}
	return fabric.NoRack
}

func (generator *eventGenerator) moveVM(id topology.VMID) {
	from := generator.getLocation(id)
	if from == fabric.NoRack {
		return
	}
	layout := generator.plan.Topology
	isSameSite := generator.random.Float64() >= layout.Scenario.Load.CrossSiteMoves
	if to := generator.drawRack(layout.GetRack(from).Site, isSameSite, from); to != fabric.NoRack {
		generator.appendEvent(id, to)
	}
}

func (generator *eventGenerator) addMove() {
	id, isFound := generator.drawVM(func() int { return generator.movers.drawIndex(generator.random) })
	if !isFound {
		return
	}
	generator.moveVM(id)
	if generator.random.Float64() < generator.plan.Topology.Scenario.Load.RacingMoves {
		generator.schedule(generator.now+time.Duration(generator.random.Int64N(int64(maxRaceGap))), func() { generator.moveVM(id) })
	}
}

func (generator *eventGenerator) addDeletion() {
	if id, isFound := generator.drawVM(func() int { return generator.random.IntN(generator.plan.CountVMs()) }); isFound {
		generator.deletions = append(generator.deletions, generator.appendEvent(id, fabric.NoRack))
		generator.plan.traffic.deleted[id] = true
	}
}

// addCreation adds a VM to a tenant segment in proportion to its size, or brings a deleted VM back
// in another rack.
func (generator *eventGenerator) addCreation() {
	plan, random := generator.plan, generator.random
	layout := plan.Topology
	if last := len(generator.deletions) - 1; last >= 0 && random.Float64() < recreationShare {
		index := random.IntN(last + 1)
		deletion := generator.deletions[index]
		if to := generator.drawRack(layout.GetRack(deletion.From).Site, random.IntN(2) == 0, deletion.From); to != fabric.NoRack {
			generator.deletions[index] = generator.deletions[last]
			generator.deletions = generator.deletions[:last]
			generator.appendEvent(deletion.VM, to)
			return
		}
	}
	segment := layout.GetSegment(layout.VMs[random.IntN(len(layout.VMs))].VNI)
	if to := generator.drawRack(segment.HomeSite, random.Float64() < layout.Scenario.Topology.SiteAffinity, fabric.NoRack); to != fabric.NoRack {
		generator.createVM(segment.VNI, to)
	}
}

func (generator *eventGenerator) createVM(vni fabric.VNI, rack fabric.RackID) {
	plan := generator.plan
	isManaged := generator.random.Float64() >= plan.Topology.Scenario.Topology.UnmanagedVMs
	plan.CreatedVMs = append(plan.CreatedVMs, topology.VM{VNI: vni, IsManaged: isManaged})
	generator.appendEvent(topology.VMID(plan.CountVMs()-1), rack)
}

// addBurstCreation adds a VM of the tenant segment of burst to one of its racks that is not being evacuated.
func (generator *eventGenerator) addBurstCreation(burst *Fault) {
	for range maxDraws {
		if rack := burst.Racks[generator.random.IntN(len(burst.Racks))]; generator.closedUntil[rack] <= generator.now {
			generator.createVM(generator.plan.Topology.Segments[burst.Segment].VNI, rack)
			return
		}
	}
}

// startEvacuation moves the VMs of fault's racks in random order, until fault ends.
func (generator *eventGenerator) startEvacuation(fault *Fault) {
	isTarget := map[fabric.RackID]bool{}
	var candidates []topology.VMID
	for _, rack := range fault.Racks {
		isTarget[rack] = true
		generator.closedUntil[rack] = max(generator.closedUntil[rack], fault.End)
		candidates = append(candidates, generator.resolver.rackVMs[rack]...)
	}
	for id, rack := range generator.locations {
		if isTarget[rack] {
			candidates = append(candidates, id)
		}
	}
	slices.Sort(candidates)
	candidates = slices.Compact(candidates)
	generator.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	var interval time.Duration
	if fault.MovesPerSecond > 0 {
		interval = computeInterval(fault.MovesPerSecond)
	}
	var moveNext func()
	moveNext = func() {
		index := slices.IndexFunc(candidates, func(id topology.VMID) bool { return isTarget[generator.getLocation(id)] })
		if index < 0 || generator.now >= fault.End {
			return
		}
		generator.moveVM(candidates[index])
		candidates = candidates[index+1:]
		generator.schedule(generator.now+interval, moveNext)
	}
	moveNext()
}
