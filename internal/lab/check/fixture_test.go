package check

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// The test fabric. Rack 1 is on switches 1 and 2, rack 2 on switches 3 and 4, rack 3 on switch 5.
const (
	switch1, switch2, switch3, switch4, switch5 fabric.RouterID = 1, 2, 3, 4, 5
	reflector1, reflector2, rackProcess         fabric.RouterID = 101, 102, 200
	testVNI, otherVNI                           fabric.VNI      = 7, 8
	settledAt                                                   = 30_000
)

// switch6 has no rack. Only some scripts add it.
const switch6 fabric.RouterID = 6

// Indexes into Oracle.VMs.
const (
	vmInRack1 = iota
	vmInRack2
	managedVM
	unmanagedVM
	otherTenantVM
)

var (
	importers   = []fabric.RouterID{switch1, switch2, switch3, switch4}
	allSwitches = []fabric.RouterID{switch1, switch2, switch3, switch4, switch5}
	reflectors  = []fabric.RouterID{reflector1, reflector2}
	holders     = slices.Concat(importers, reflectors)
)

// milliseconds counts from the start of the load.
type milliseconds float64

func (at milliseconds) toDuration() time.Duration { return time.Duration(float64(at) * 1e6) }

func (at milliseconds) toInstant() fabric.Instant {
	return fabric.Instant(time.Minute).Add(at.toDuration())
}

// fakeNode is a table that records its own changes.
type fakeNode struct {
	*history.Recorder
	segments map[fabric.VNI]map[fabric.MAC]fabric.RackID
	nextHops map[history.Link]bool
}

func (n *fakeNode) VisitSegments(visit func(fabric.VNI, node.SegmentState)) {
	for _, vni := range slices.Sorted(maps.Keys(n.segments)) {
		visit(vni, node.SegmentComplete)
	}
}

func (n *fakeNode) VisitAddresses(vni fabric.VNI, visit func(fabric.MAC, fabric.RackID)) {
	for mac, rack := range n.segments[vni] {
		if rack != fabric.NoRack {
			visit(mac, rack)
		}
	}
}

func (n *fakeNode) VisitNextHops(visit func(fabric.RackID, fabric.RouterID)) {
	for l, isUsed := range n.nextHops {
		if isUsed {
			visit(l.Rack, l.Switch)
		}
	}
}

func (n *fakeNode) setAddress(now fabric.Instant, key fabric.Key, rack fabric.RackID) {
	if n.segments[key.VNI] == nil {
		n.segments[key.VNI] = map[fabric.MAC]fabric.RackID{}
	}
	n.segments[key.VNI][key.MAC] = rack
	n.ObserveAddress(now, key, rack)
}

func (n *fakeNode) setNextHop(now fabric.Instant, l history.Link, isUsed bool) {
	n.nextHops[l] = isUsed
	n.ObserveNextHop(now, l.Rack, l.Switch, isUsed)
}

type step struct {
	at     milliseconds
	target fabric.RouterID
	apply  func(n *fakeNode, now fabric.Instant)
}

// location is an address in a rack, or withdrawn if rack is NoRack.
type location struct {
	key  fabric.Key
	rack fabric.RackID
}

type sentRoute struct {
	route  *fabric.Address
	sender fabric.RouterID
}

// script builds a history from steps given in any order.
type script struct {
	oracle    Oracle
	run       history.Run
	steps     []step
	recorders []*history.Recorder
	flowCount uint32
	// lastRoutes follows the steps as they are applied.
	lastRoutes map[location]sentRoute
	// getIngress returns the switch that rack 1 sends to.
	getIngress func(at milliseconds) fabric.RouterID
}

func newScript() *script {
	s := &script{
		oracle: Oracle{
			Reflectors: []Node{{ID: reflector1, Name: "reflector-1"}, {ID: reflector2, Name: "reflector-2"}},
			Racks:      []Rack{{1, importers[:2]}, {2, importers[2:]}, {3, []fabric.RouterID{switch5}}},
			VMs: []VM{
				{fabric.Key{VNI: testVNI, MAC: 1}, 1, true}, {fabric.Key{VNI: testVNI, MAC: 2}, 2, true},
				{fabric.Key{VNI: testVNI, MAC: 3}, 1, true}, {fabric.Key{VNI: testVNI, MAC: 4}, 1, false},
				{fabric.Key{VNI: otherVNI, MAC: 5}, 3, true},
			},
			AddressTimeout: 300 * time.Second, TombstoneRetention: 10 * time.Minute, RecoveryTimeout: 300 * time.Millisecond,
		},
		run: history.Run{
			LoadStart: milliseconds(0).toInstant(), SettledAt: milliseconds(settledAt).toInstant(),
			Processes: history.ProcessCounts{Rack: 1},
		},
		lastRoutes: map[location]sentRoute{},
		getIngress: func(milliseconds) fabric.RouterID { return switch1 },
	}
	for _, id := range allSwitches {
		s.oracle.Switches = append(s.oracle.Switches, Node{ID: id, Name: "switch-" + id.String(), Reflectors: reflectors})
	}
	return s
}

func (s *script) addStep(at milliseconds, targets []fabric.RouterID, apply func(*fakeNode, fabric.Instant)) {
	for _, target := range targets {
		s.steps = append(s.steps, step{at, target, apply})
	}
}

func list(ids ...fabric.RouterID) []fabric.RouterID { return ids }

func exclude(ids []fabric.RouterID, excluded ...fabric.RouterID) []fabric.RouterID {
	return slices.DeleteFunc(slices.Clone(ids), func(id fabric.RouterID) bool { return slices.Contains(excluded, id) })
}

func (s *script) moveVM(at milliseconds, vm int, rack fabric.RackID) {
	s.oracle.Events = append(s.oracle.Events, Event{At: at.toDuration(), VM: vm, Rack: rack})
}

// setAddress changes the tables of targets. A reflector also logs the acceptance of the last advertisement that explains the change.
func (s *script) setAddress(at milliseconds, targets []fabric.RouterID, vm int, rack fabric.RackID) {
	key := s.oracle.VMs[vm].Key
	s.addStep(at, exclude(targets, allSwitches...), func(n *fakeNode, now fabric.Instant) {
		if sent, isSent := s.lastRoutes[location{key, rack}]; isSent && n.segments[key.VNI][key.MAC] != rack {
			n.ObserveAcceptance(now, sent.route, sent.sender, node.SourceRoute)
		}
	})
	s.changeTables(at, targets, vm, rack)
}

// changeTables is setAddress without an acceptance, as for a record from a disk or the mesh, or a discard.
func (s *script) changeTables(at milliseconds, targets []fabric.RouterID, vm int, rack fabric.RackID) {
	s.addStep(at, targets, func(n *fakeNode, now fabric.Instant) { n.setAddress(now, s.oracle.VMs[vm].Key, rack) })
}

func (s *script) setNextHop(at milliseconds, targets []fabric.RouterID, l history.Link, isUsed bool) {
	s.addStep(at, targets, func(n *fakeNode, now fabric.Instant) { n.setNextHop(now, l, isUsed) })
}

func (s *script) setSegment(at milliseconds, target fabric.RouterID, state node.SegmentState) {
	s.addStep(at, list(target), func(n *fakeNode, now fabric.Instant) {
		if state == node.SegmentLeft {
			delete(n.segments, testVNI)
		}
		n.ObserveSegment(now, testVNI, state)
	})
}

// joinSegment loads testVNI with its initial addresses, except for those in overrides.
func (s *script) joinSegment(at milliseconds, target fabric.RouterID, overrides map[int]fabric.RackID) {
	s.setSegment(at, target, node.SegmentJoining)
	for vm, source := range s.oracle.VMs[:otherTenantVM] {
		rack, isOverridden := overrides[vm]
		if !isOverridden {
			rack = source.Rack
		}
		if rack != fabric.NoRack {
			s.setAddress(at, list(target), vm, rack)
		}
	}
	s.setSegment(at, target, node.SegmentComplete)
}

func (s *script) addFault(start, end milliseconds, fault history.Fault) {
	fault.StartedAt, fault.UndoneAt = start.toInstant(), end.toInstant()
	s.run.Faults = append(s.run.Faults, fault)
}

func (s *script) isolate(start, end milliseconds, targets ...fabric.RouterID) {
	s.addFault(start, end, history.Fault{Action: history.ActionPartition, Plane: "control", Nodes: targets})
}

// failLink takes l down at start, with detection 10 ms later, and restores it everywhere after end.
func (s *script) failLink(start, end milliseconds, l history.Link) {
	s.addFault(start, end, history.Fault{Action: history.ActionLinkDown, Links: []history.Link{l}})
	s.addStep(start+10, list(l.Switch), func(n *fakeNode, now fabric.Instant) {
		n.ObserveDetection(now, node.Detection{Kind: node.LinkFailure, Peer: l.Switch, Rack: l.Rack})
	})
	s.setNextHop(end+10, allSwitches, l, true)
}

// restart kills target for 100 ms. The new process serves 200 ms after it starts.
func (s *script) restart(at milliseconds, target fabric.RouterID, overrides map[int]fabric.RackID) {
	s.addFault(at, at+100, history.Fault{Action: history.ActionKill, Nodes: list(target)})
	s.addStep(at+100, list(target), func(n *fakeNode, now fabric.Instant) { *n = *s.startNode(target, 1, now) })
	s.joinSegment(at+200, target, overrides)
	if slices.Contains(reflectors, target) {
		s.setAddress(at+200, list(target), otherTenantVM, 3)
	}
	s.addStep(at+300, list(target), func(n *fakeNode, now fabric.Instant) { n.ObserveServing(now, true) })
}

func (s *script) startNode(id fabric.RouterID, incarnation uint32, now fabric.Instant) *fakeNode {
	role := history.RoleSwitch
	if slices.Contains(reflectors, id) {
		role = history.RoleReflector
	} else if id == rackProcess {
		role = history.RoleRack
	}
	created := &fakeNode{
		Recorder: history.NewMemoryRecorder(history.Header{Role: role, Node: id, Incarnation: incarnation, StartedAt: now}),
		segments: map[fabric.VNI]map[fabric.MAC]fabric.RackID{}, nextHops: map[history.Link]bool{},
	}
	s.recorders = append(s.recorders, created.Recorder)
	for _, rack := range s.oracle.Racks {
		for _, owner := range rack.Switches {
			if role == history.RoleSwitch {
				created.setNextHop(now, history.Link{Rack: rack.ID, Switch: owner}, true)
			}
		}
	}
	return created
}

// changeIngress makes rack 1 send to switch 2 instead of switch 1 from start on.
func (s *script) changeIngress(start milliseconds) {
	s.getIngress = func(at milliseconds) fabric.RouterID { return choose(at < start, switch1, switch2) }
}

// send sends one packet from rack 1, and returns its frame.
func (s *script) send(at milliseconds, destination fabric.MAC) []byte {
	s.flowCount++
	return s.sendPacket(at, history.Packet{ID: history.PacketID{Flow: s.flowCount}, Destination: destination})
}

func (s *script) sendPacket(at milliseconds, sent history.Packet) []byte {
	sent.SourceRack, sent.VNI = 1, testVNI
	frame := sent.AppendPayload(nil)
	s.addStep(at, list(rackProcess), func(n *fakeNode, now fabric.Instant) { n.ObserveSent(now, frame, s.getIngress(at)) })
	return frame
}

func (s *script) receive(at milliseconds, frame []byte, l history.Link, vni fabric.VNI) {
	s.addStep(at, list(rackProcess), func(n *fakeNode, now fabric.Instant) { n.ObserveReceived(now, frame, l.Rack, l.Switch, vni, true) })
}

// addFlow sends probes to rack 2 from 0 to 5 s, and loses those from lossStart to lossEnd.
func (s *script) addFlow(destination fabric.MAC, lossStart, lossEnd milliseconds) {
	s.flowCount++
	for at := milliseconds(0); at < 5000; at += 5 {
		frame := s.sendPacket(at, history.Packet{ID: history.PacketID{Flow: s.flowCount, Index: uint32(at / 5)}, IsProbe: true, Destination: destination})
		if at < lossStart || at >= lossEnd {
			s.receive(at+1, frame, history.Link{Rack: 2, Switch: switch4}, testVNI)
		}
	}
}

func (s *script) buildInput() *Input {
	nodes, routers := map[fabric.RouterID]*fakeNode{}, slices.Clone(reflectors)
	for _, member := range s.oracle.Switches {
		routers = append(routers, member.ID)
	}
	for _, id := range append(routers, rackProcess) {
		nodes[id] = s.startNode(id, 0, 1)
	}
	for vm, source := range s.oracle.VMs[:otherTenantVM] {
		s.setAddress(-3000, holders, vm, source.Rack)
	}
	s.setAddress(-3000, list(switch5, reflector1, reflector2), otherTenantVM, 3)
	s.addStep(-2000, routers, func(n *fakeNode, now fabric.Instant) { n.ObserveServing(now, true) })
	for _, at := range []milliseconds{-1000, settledAt + 1000} {
		s.addStep(at, routers, func(n *fakeNode, now fabric.Instant) { n.Checkpoint(now, n) })
	}
	slices.SortStableFunc(s.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for _, current := range s.steps {
		current.apply(nodes[current.target], current.at.toInstant())
	}
	input := &Input{Oracle: &s.oracle, Run: &s.run}
	for _, recorder := range s.recorders {
		input.Logs = append(input.Logs, recorder.GetLog())
	}
	return input
}

func (s *script) check(t *testing.T) *report.Report {
	t.Helper()
	result, err := Check(s.buildInput())
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// choose returns broken if isBroken, and otherwise clean.
func choose[T any](isBroken bool, broken, clean T) T {
	if isBroken {
		return broken
	}
	return clean
}
