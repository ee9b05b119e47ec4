package gateway

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/interop/rib"
)

// hostModel has hosts that move as RFC 7432 section 15 describes. The first reflector's sessions always work, and
// those of the second stall, reset and restart. So every record must be right at every instant.
type hostModel struct {
	*model
	locations   map[fabric.Key]fabric.RackID
	hostRoutes  map[fabric.Key]testRoute
	isStalled   map[modelSession]bool
	hasLinkTo   map[fabric.RouterID]bool
	bindingTime fabric.Sequence
}

func (m *hostModel) deliverAll() {
	for _, vtep := range modelVTEPs {
		for index := range m.reflectors {
			if session := (modelSession{index, vtep}); !m.isStalled[session] {
				m.deliverMessages(session, len(m.streams[session]))
			}
		}
	}
}

// moveHost deletes the host if destination is fabric.NoRack.
func (m *hostModel) moveHost(t *rapid.T, key fabric.Key, destination fabric.RackID) {
	record := m.getRecord(key)
	if destination == m.locations[key] {
		return
	}
	previous, hadRoute := m.hostRoutes[key]
	delete(m.hostRoutes, key)
	if hadRoute {
		m.setRoute(previous, false)
	}
	switch m.locations[key] = destination; destination {
	case 1, 2:
		m.claimAddress(key, destination, 1)
	case fabric.NoRack:
		if record.Rack < lowRack {
			record.Withdraw(m.GetFabricTime(m.now), false)
			_ = m.WriteAddress(m.now, &record) // It never fails.
		}
	default:
		vtep, esi := map[fabric.RackID]fabric.RouterID{lowRack: lowVTEP, highRack: highVTEP}[destination], fabric.ESI{}
		if destination == sharedSegmentRack {
			vtep, esi = drawOne(t, modelVTEPs...), testESI
		}
		m.hostRoutes[key] = newMACRoute(vtep, key, esi, bgp.NewMobility(record.Mobility+1))
		m.setRoute(m.hostRoutes[key], true)
	}
}

// collectSegment deletes the table of vni if no address is live, as a reflector does.
func (m *hostModel) collectSegment(vni fabric.VNI) {
	if segment := m.segments[vni]; segment != nil && segment.CountLive() == 0 {
		for _, binding := range segment.Bindings.List() {
			m.visitGateways(func(g *Gateway) { g.NoteBinding(&binding) })
		}
		delete(m.segments, vni)
	}
}

func (m *hostModel) runStep(t *rapid.T) {
	vtep, key := drawOne(t, modelVTEPs...), drawOne(t, modelKeys...)
	session := modelSession{1, vtep}
	switch drawOne(t, "move", "move", "move", "link", "stall", "resume", "close", "open", "reset", "restart", "bind", "collect") {
	case "move":
		m.moveHost(t, key, drawOne(t, fabric.NoRack, 1, 2, lowRack, highRack, sharedSegmentRack))
	case "link":
		m.hasLinkTo[vtep] = !m.hasLinkTo[vtep]
		m.setRoute(newSegmentRoute(vtep, 0), m.hasLinkTo[vtep])
	case "stall":
		m.isStalled[session] = true
	case "resume":
		m.isStalled[session] = false
	case "close":
		m.closeSession(session)
	case "open":
		if _, isOpen := m.streams[session]; !isOpen {
			m.openSession(session)
			m.isStalled[session] = false
		}
	case "reset":
		// The speaker returns without its forwarding state, and repeats its table a little later.
		m.closeSession(session)
		m.openSession(session)
		if err := m.reflectors[1].rib.AddPeer(m.now, rib.Peer{Connection: node.ConnectionID(vtep), RouterID: vtep}); err != nil {
			t.Fatal(err)
		}
		m.isStalled[session] = false
		m.runFor(100 * time.Millisecond)
		m.checkRecords(t)
	case "restart":
		maps.DeleteFunc(m.streams, func(other modelSession, _ [][]byte) bool { return other.reflectorIndex == 1 })
		m.startReflector(1)
	case "bind":
		if m.bindingTime++; m.segments[key.VNI] != nil {
			binding := fabric.Binding{BindingKey: fabric.BindingKey{VNI: key.VNI, IP: fabric.IPv4(9).ToIP()}, MAC: key.MAC, Sequence: m.bindingTime}
			m.segments[key.VNI].MergeBinding(&binding)
			m.visitGateways(func(g *Gateway) { g.NoteBinding(&binding) })
		}
	case "collect":
		m.collectSegment(key.VNI)
	}
	m.deliverAll()
	// A KEEPALIVE that was sent before the change does not arrive at the same instant.
	m.runFor(time.Millisecond)
	for range drawOne(t, 1, 1, 2, 8, 80) {
		m.checkRecords(t)
		m.runWithKeepalives(500 * time.Millisecond)
	}
}

func (m *hostModel) checkRecords(t *rapid.T) {
	for _, key := range modelKeys {
		if record := m.getRecord(key); record.Location() != m.locations[key] {
			t.Fatalf("the record is %+v, expected rack %d", record, m.locations[key])
		}
	}
	for _, vtep := range modelVTEPs {
		if isUsed := slices.Contains(m.listSwitches(sharedSegmentRack, fabric.LinkUp), vtep); isUsed != m.hasLinkTo[vtep] {
			t.Fatalf("the Ethernet segment uses %v: %t, expected %t", vtep, isUsed, m.hasLinkTo[vtep])
		}
	}
}

func TestGatewayWithFaultySessionsUndoesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &hostModel{
			model:     &model{fixture: newFixture(t, 2), routes: map[string]testRoute{}, streams: map[modelSession][][]byte{}},
			locations: map[fabric.Key]fabric.RackID{}, hostRoutes: map[fabric.Key]testRoute{},
			isStalled: map[modelSession]bool{}, hasLinkTo: map[fabric.RouterID]bool{},
		}
		for _, vtep := range modelVTEPs {
			m.setRoute(newMulticastRoute(vtep), true)
			m.openSession(modelSession{0, vtep})
			m.openSession(modelSession{1, vtep})
		}
		m.deliverAll()
		m.runWithKeepalives(time.Minute)
		for range rapid.IntRange(10, 60).Draw(t, "stepCount") {
			m.runStep(t)
		}
	})
}
