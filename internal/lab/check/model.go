package check

import (
	"slices"
	"sort"
	"sync"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
)

// model is Oracle, indexed, with times converted to instants.
type model struct {
	oracle *Oracle
	// routers holds the reflectors, then the switches.
	routers, reflectors, switches []*router
	routersByID                   map[fabric.RouterID]*router
	// racks is indexed by rack ID. An unused ID has no links.
	racks         []rack
	links         []*link
	segments      []*segment
	segmentsByVNI map[fabric.VNI]*segment
	vms           []vm
	summaries     []vmSummary
	// allNextHops is the digest of every attachment.
	allNextHops history.Digest
}

// router is a switch or a reflector.
type router struct {
	Node
	index       int
	isReflector bool
	isMissing   bool
	// reflectors lists a switch's configured sessions. For a reflector it is the reflector itself.
	reflectors []*router
	links      []*link

	incarnations []*incarnation
	ipQueries    []*ipQuery
	// isolations lists the intervals in which a running switch was certainly cut off.
	isolations []isolation
	// loadTable parses the table history once. Most routers never need to keep theirs. A rule calls getTable.
	loadTable func() *table
	// requests is nil unless another host checks this router.
	requests tableRequests
}

type link struct {
	index    int
	rack     fabric.RackID
	owner    *router
	failures []*failure
}

type rack struct {
	links    []*link
	hostings []hosting
	// faults lists the link and switch faults that affect an attachment of the rack.
	faults   []*fault
	receipts []receipt
	// getDetachments returns the intervals in which the rack had no working attachment.
	getDetachments func() []interval
	receiptMutex   sync.Mutex
	isMissing      bool
}

// hosting is an interval in which a rack hosts at least one VM of a tenant segment.
type hosting struct {
	interval
	segment *segment
	// initialUntil is when the last VM that the rack had before the load leaves, or 0.
	initialUntil fabric.Instant
	// arrival is the location epoch that starts the interval, or nil if it starts before the load.
	arrival *locationEpoch
}

type segment struct {
	index int
	vni   fabric.VNI
	// vms and mobileVMs, which have events, are in ascending order.
	vms, mobileVMs []int32
	events         []int
	initialDigest  history.Digest
	// broadcasts holds packet indexes in order of time.
	broadcasts     []int32
	broadcastFlows []*flow
	residents      rackResidents
	reusedIPCount  int
}

// vmSummary is all that a table change needs of a vm. It is small because a history has 200 million such changes.
type vmSummary struct {
	vni fabric.VNI
	// position is the VM's index in segment.vms.
	position    int32
	initialRack fabric.RackID
	isMobile    bool
}

type vm struct {
	segment *segment
	// position is the VM's index in segment.vms.
	position int32
	// locationEpochs lists the true locations in order. The first starts at 0.
	locationEpochs []locationEpoch
	// advertisements holds the routes that switches sent for their own racks.
	advertisements []routeMessage
	// acknowledgements holds those during the load, in any order.
	acknowledgements []routeMessage
}

// routeMessage is an advertisement or an acknowledgement.
type routeMessage struct {
	*routeRecord
	sender *router
}

// locationEpoch is one true location of a VM. Its rack is NoRack while the VM does not exist.
type locationEpoch struct {
	start fabric.Instant
	// acknowledgedAt is the first acknowledgement by a reflector, or Never.
	acknowledgedAt fabric.Instant
	rack           fabric.RackID
	// event is an index into Oracle.Events. It is unused in the first location epoch.
	event int32
	// isJoin tells whether the rack lacked the tenant segment.
	isJoin bool
}

func newModel(oracle *Oracle, loadStart fabric.Instant) *model {
	m := &model{oracle: oracle, routersByID: map[fabric.RouterID]*router{}, segmentsByVNI: map[fabric.VNI]*segment{}}
	m.indexTopology()
	m.indexVMs(loadStart)
	scratch := make([]rackOccupancy, len(m.racks))
	for _, segment := range m.segments {
		m.indexHostings(segment, loadStart, scratch)
	}
	return m
}

func (m *model) indexTopology() {
	for index, source := range slices.Concat(m.oracle.Reflectors, m.oracle.Switches) {
		current := &router{Node: source, index: index, isReflector: index < len(m.oracle.Reflectors)}
		if current.isReflector {
			current.reflectors = []*router{current}
		}
		for _, id := range source.Reflectors {
			current.reflectors = append(current.reflectors, m.routersByID[id])
		}
		m.routers = append(m.routers, current)
		m.routersByID[source.ID] = current
	}
	m.reflectors, m.switches = m.routers[:len(m.oracle.Reflectors)], m.routers[len(m.oracle.Reflectors):]
	lastID := fabric.NoRack
	for _, source := range m.oracle.Racks {
		lastID = max(lastID, source.ID)
	}
	m.racks = make([]rack, lastID+1)
	for _, source := range m.oracle.Racks {
		for _, id := range source.Switches {
			current := &link{index: len(m.links), rack: source.ID, owner: m.routersByID[id]}
			m.links = append(m.links, current)
			m.racks[source.ID].links = append(m.racks[source.ID].links, current)
			current.owner.links = append(current.owner.links, current)
			m.allNextHops.Add(uint64(id), source.ID)
		}
	}
}

func (m *model) indexVMs(loadStart fabric.Instant) {
	m.vms, m.summaries = make([]vm, len(m.oracle.VMs)), make([]vmSummary, len(m.oracle.VMs))
	initialLocationEpochs := make([]locationEpoch, len(m.oracle.VMs))
	for index, source := range m.oracle.VMs {
		current := m.segmentsByVNI[source.Key.VNI]
		if current == nil {
			current = &segment{index: len(m.segments), vni: source.Key.VNI}
			m.segments = append(m.segments, current)
			m.segmentsByVNI[current.vni] = current
		}
		current.vms = append(current.vms, int32(index))
		if source.Rack != fabric.NoRack {
			current.initialDigest.Add(uint64(source.Key.MAC), source.Rack)
		}
		initialLocationEpochs[index].rack = source.Rack
		m.vms[index] = vm{segment: current, position: int32(len(current.vms) - 1), locationEpochs: initialLocationEpochs[index : index+1 : index+1]}
		m.summaries[index] = vmSummary{vni: current.vni, position: m.vms[index].position, initialRack: source.Rack}
	}
	for _, tenures := range m.oracle.Tenures {
		m.vms[tenures[0].VM].segment.reusedIPCount++
	}
	for index, event := range m.oracle.Events {
		current := &m.vms[event.VM]
		if len(current.locationEpochs) == 1 {
			current.segment.mobileVMs = append(current.segment.mobileVMs, int32(event.VM))
			m.summaries[event.VM].isMobile = true
		}
		current.segment.events = append(current.segment.events, index)
		current.locationEpochs = append(current.locationEpochs, locationEpoch{
			start: loadStart.Add(event.At), acknowledgedAt: fabric.Never, rack: event.Rack, event: int32(index),
		})
	}
	for _, current := range m.segments {
		slices.Sort(current.mobileVMs)
	}
}

// findVM returns the index of the VM with the given key.
func (m *model) findVM(key fabric.Key) (index int32, isKnown bool) {
	if len(m.summaries) == 0 {
		return 0, false
	}
	offset := key.MAC - m.oracle.VMs[0].Key.MAC
	return int32(offset), offset < fabric.MAC(len(m.summaries)) && m.summaries[offset].vni == key.VNI
}

// rackOccupancy is the number of one tenant segment's VMs in a rack.
type rackOccupancy struct {
	segment *segment
	count   int
}

func (m *model) indexHostings(current *segment, loadStart fabric.Instant, occupancy []rackOccupancy) {
	addVM := func(id fabric.RackID, at fabric.Instant) *hosting {
		target := &m.racks[id]
		if occupancy[id].segment != current || occupancy[id].count == 0 {
			occupancy[id] = rackOccupancy{segment: current}
			target.hostings = append(target.hostings, hosting{interval: interval{at, fabric.Never}, segment: current})
		}
		occupancy[id].count++
		return &target.hostings[len(target.hostings)-1]
	}
	for _, index := range current.vms {
		if vm := &m.vms[index]; vm.locationEpochs[0].rack != fabric.NoRack {
			entry := addVM(vm.locationEpochs[0].rack, 0)
			entry.initialUntil = max(entry.initialUntil, vm.getLocationEpochEnd(0))
		}
	}
	for _, index := range current.events {
		vm, position := m.findEventLocationEpoch(index)
		at, from, to := loadStart.Add(m.oracle.Events[index].At), vm.locationEpochs[position-1].rack, &vm.locationEpochs[position]
		if to.rack != fabric.NoRack {
			entry := addVM(to.rack, at)
			if to.isJoin = occupancy[to.rack].count == 1; to.isJoin {
				entry.arrival = to
			}
		}
		if occupancy[from].count--; from != fabric.NoRack && occupancy[from].count == 0 {
			hostings := m.racks[from].hostings
			hostings[len(hostings)-1].end = at
		}
	}
}

// findEventLocationEpoch returns the VM of an event, and the index of the location epoch that the event starts.
func (m *model) findEventLocationEpoch(event int) (*vm, int) {
	vm := &m.vms[m.oracle.Events[event].VM]
	return vm, 1 + sort.Search(len(vm.locationEpochs)-1, func(index int) bool { return int(vm.locationEpochs[index+1].event) >= event })
}

// findLink returns nil if there is no such attachment.
func (m *model) findLink(id fabric.RackID, switchID fabric.RouterID) *link {
	if int(id) < len(m.racks) {
		for _, candidate := range m.racks[id].links {
			if candidate.owner.ID == switchID {
				return candidate
			}
		}
	}
	return nil
}

// findHostings returns the rack's hostings of s, in order of time.
func (r *rack) findHostings(s *segment) []hosting {
	hostings := r.hostings[sort.Search(len(r.hostings), func(index int) bool { return r.hostings[index].segment.index >= s.index }):]
	return hostings[:sort.Search(len(hostings), func(index int) bool { return hostings[index].segment != s })]
}

func (r *router) hasRack(id fabric.RackID) bool {
	return slices.ContainsFunc(r.links, func(candidate *link) bool { return candidate.rack == id })
}

// findLocationEpoch returns the index of the location epoch that contains at.
func (v *vm) findLocationEpoch(at fabric.Instant) int {
	return sort.Search(len(v.locationEpochs)-1, func(index int) bool { return v.locationEpochs[index+1].start > at })
}

func (v *vm) getRackAt(at fabric.Instant) fabric.RackID {
	return v.locationEpochs[v.findLocationEpoch(at)].rack
}

func (v *vm) getLocationEpochEnd(index int) fabric.Instant {
	if index+1 == len(v.locationEpochs) {
		return fabric.Never
	}
	return v.locationEpochs[index+1].start
}

// findNextLocationEpoch returns the first index from first on of a location epoch in id that starts by at, or -1.
func (v *vm) findNextLocationEpoch(first int, id fabric.RackID, at fabric.Instant) int {
	for index := first; index < len(v.locationEpochs) && v.locationEpochs[index].start <= at; index++ {
		if v.locationEpochs[index].rack == id {
			return index
		}
	}
	return -1
}
