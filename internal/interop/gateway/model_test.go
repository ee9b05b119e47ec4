package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/packet"
)

var (
	modelVTEPs = []fabric.RouterID{lowVTEP, highVTEP}
	modelKeys  = []fabric.Key{testKey, {VNI: testVNI, MAC: testMAC + 1}, {VNI: testVNI + 1, MAC: testMAC}, {VNI: 300, MAC: testMAC}}
)

// model is two speakers, whose UPDATEs reach each of two reflectors after any delay.
type model struct {
	*fixture
	// routes is what the speakers advertise, by route key.
	routes map[string]testRoute
	// streams holds the undelivered messages of each open session.
	streams map[modelSession][][]byte
}

type modelSession struct {
	reflectorIndex int
	speaker        fabric.RouterID
}

func (m *model) setRoute(route testRoute, isAdvertised bool) {
	key, message := string(bgp.NLRI(route.AppendTo(nil)).AppendKey(nil)), route.encodeAdvertisement()
	if m.routes[key] = route; !isAdvertised {
		delete(m.routes, key)
		message = route.encodeWithdrawal()
	}
	for session, stream := range m.streams {
		if session.speaker == route.vtep {
			m.streams[session] = append(stream, message)
		}
	}
}

// openSession gives only the low VTEP graceful restart and End-of-RIB.
func (m *model) openSession(session modelSession) {
	if _, isOpen := m.streams[session]; isOpen {
		return
	}
	m.reflectors[session.reflectorIndex].connect(session.speaker, session.speaker == lowVTEP)
	var stream [][]byte
	for _, key := range slices.Sorted(maps.Keys(m.routes)) {
		if m.routes[key].vtep == session.speaker {
			stream = append(stream, m.routes[key].encodeAdvertisement())
		}
	}
	if session.speaker == lowVTEP {
		stream = append(stream, bgp.AppendEndOfRIB(nil, bgp.FamilyEVPN))
	}
	m.streams[session] = stream
}

func (m *model) closeSession(session modelSession) {
	delete(m.streams, session)
	m.reflectors[session.reflectorIndex].disconnect(session.speaker)
}

func (m *model) deliverMessages(session modelSession, limit int) {
	for ; limit > 0 && len(m.streams[session]) > 0; limit-- {
		m.reflectors[session.reflectorIndex].receive(session.speaker, m.streams[session][0])
		m.streams[session] = m.streams[session][1:]
	}
}

// runWithKeepalives sends a KEEPALIVE every 3 s on each session that has no undelivered message.
func (m *model) runWithKeepalives(duration time.Duration) {
	const interval = 3 * time.Second
	for ; duration > 0; duration -= interval {
		for session, stream := range m.streams {
			if len(stream) == 0 {
				m.reflectors[session.reflectorIndex].receiveKeepalive(session.speaker)
			}
		}
		m.runFor(min(interval, duration))
	}
}

func drawOne[Value any](t *rapid.T, values ...Value) Value {
	return rapid.SampledFrom(values).Draw(t, "choice")
}

func (m *model) runStep(t *rapid.T) {
	vtep, key := drawOne(t, modelVTEPs...), drawOne(t, modelKeys...)
	session := modelSession{drawOne(t, 0, 1), vtep}
	switch drawOne(t, "mac", "mac", "mac", "segment", "multicast", "deliver", "deliver", "deliver", "open", "open", "close", "restart", "claim", "expire", "link", "switch") {
	case "mac":
		route := newMACRoute(vtep, key, drawOne(t, fabric.ESI{}, testESI), bgp.NewMobility(drawOne[uint32](t, 0, 1, 2, 3)))
		route.IP = drawOne(t, netip.Addr{}, fabric.IPv4(7).Addr())
		m.setRoute(route, drawOne(t, true, true, false))
	case "segment":
		m.setRoute(newSegmentRoute(vtep, 0), drawOne(t, true, false))
	case "multicast":
		m.setRoute(newMulticastRoute(vtep), drawOne(t, true, false))
	case "deliver":
		m.deliverMessages(session, drawOne(t, 1, 100))
	case "open":
		m.openSession(session)
	case "close":
		m.closeSession(session)
	case "restart":
		maps.DeleteFunc(m.streams, func(other modelSession, _ [][]byte) bool { return other.reflectorIndex == session.reflectorIndex })
		m.startReflector(session.reflectorIndex)
	case "claim":
		m.claimAddress(key, drawOne[fabric.RackID](t, 1, 2), drawOne[fabric.IPv4](t, 0, 1, 2))
	case "expire":
		if record := m.getRecord(key); record.Rack == 1 || record.Rack == 2 {
			record.IP, record.WithdrawnAt = 0, 1
			_ = m.WriteAddress(m.now, &record) // It never fails.
		}
	case "link":
		m.setLink(drawOne[fabric.RackID](t, 1, 2), drawOne(t, firstSwitch, secondSwitch), drawOne(t, fabric.LinkDown, fabric.LinkStandby, fabric.LinkUp))
	case "switch":
		m.failed[drawOne(t, firstSwitch, secondSwitch)] = drawOne(t, true, false)
		m.noteTopology()
	}
	m.runFor(drawOne(t, 0, 0, 600*time.Millisecond, 3*time.Second, 40*time.Second))
}

// listSwitches returns the reachable switches of rack whose link has one of states.
func (m *model) listSwitches(rack fabric.RackID, states ...fabric.LinkState) (switches []fabric.RouterID) {
	for _, link := range m.attachments[rack] {
		if slices.Contains(states, link.State) && m.IsReachable(link.Switch) {
			switches = append(switches, link.Switch)
		}
	}
	return switches
}

// findForwarder returns the aliases of rack, and the next hop of its type 2 routes in vni.
func (m *model) findForwarder(rack fabric.RackID, vni fabric.VNI) (aliases []fabric.RouterID, nextHop fabric.RouterID) {
	if aliases = m.listSwitches(rack, fabric.LinkUp); len(aliases) == 0 {
		aliases = m.listSwitches(rack, fabric.LinkStandby)
	}
	if len(aliases) == 1 {
		return aliases, aliases[0]
	}
	if fabric.ComputeElectionDigest(vni, rack.ESI()).Prefers(firstSwitch, secondSwitch) {
		return aliases, firstSwitch
	}
	return aliases, secondSwitch
}

// getExportedIP returns zero if another address of the fabric's racks has the IP of record.
func (m *model) getExportedIP(record *fabric.Address) fabric.IPv4 {
	for _, key := range modelKeys {
		if other := m.getRecord(key); key != record.Key && key.VNI == record.VNI && other.IP == record.IP && (other.Location() == 1 || other.Location() == 2) {
			return 0
		}
	}
	return record.IP
}

func (m *model) listExpectedExports() (routes []string) {
	for _, rack := range []fabric.RackID{1, 2} {
		blocks := map[fabric.VNI][]fabric.VNI{}
		for _, key := range modelKeys {
			record, vnis := m.getRecord(key), []fabric.VNI{key.VNI}
			if record.Location() != rack {
				continue
			}
			blocks[key.VNI/256] = slices.Compact(append(blocks[key.VNI/256], key.VNI))
			aliases, nextHop := m.findForwarder(rack, key.VNI)
			for _, ip := range []netip.Addr{{}, m.getExportedIP(&record).Addr()} {
				if !ip.IsUnspecified() {
					routes = append(routes, fmt.Sprint("mac ", vnis, " ", key.MAC, " ", ip, " rack ", rack, " mobility ", record.Mobility, " via ", nextHop))
				}
			}
			for _, id := range aliases {
				routes = append(routes, fmt.Sprint("per-EVI ", vnis, " rack ", rack, " via ", id))
			}
			for _, id := range m.listSwitches(rack, fabric.LinkUp, fabric.LinkStandby) {
				routes = append(routes, fmt.Sprint("multicast ", vnis, " via ", id))
			}
		}
		aliases, _ := m.findForwarder(rack, testVNI)
		for _, vnis := range blocks {
			for _, id := range aliases {
				routes = append(routes, fmt.Sprint("per-ES ", vnis, " rack ", rack, " via ", id))
			}
		}
	}
	slices.Sort(routes)
	return slices.Compact(routes)
}

func (m *model) checkAddress(t *rapid.T, key fabric.Key) {
	type candidate struct {
		mobility uint32
		vtep     fabric.RouterID
		rack     fabric.RackID
	}
	var candidates []candidate
	for _, route := range m.routes {
		if route.Type == bgp.RouteMACIP && route.Label == uint32(key.VNI) && fabric.DecodeMAC(route.MAC[:]) == key.MAC {
			rack := map[fabric.RouterID]fabric.RackID{lowVTEP: lowRack, highVTEP: highRack}[route.vtep]
			if route.ESI == testESI {
				rack = sharedSegmentRack
			}
			candidates = append(candidates, candidate{uint32(route.communities[2]), route.vtep, rack})
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(right.mobility, left.mobility), cmp.Compare(left.vtep, right.vtep), cmp.Compare(left.rack, right.rack))
	})
	record := m.getRecord(key)
	var isCorrect bool
	switch location := record.Location(); {
	case len(candidates) == 0:
		isCorrect = location < lowRack
	case location == 1 || location == 2:
		isCorrect = record.Mobility > candidates[0].mobility || record.Mobility == candidates[0].mobility && candidates[0].vtep == highVTEP
	default:
		isCorrect = location == candidates[0].rack && record.Mobility == candidates[0].mobility
	}
	if !isCorrect {
		t.Fatalf("the record is %+v, but the routes are %+v", record, candidates)
	}
}

func (m *model) checkVTEP(t *rapid.T, vtep fabric.RouterID, rack fabric.RackID) {
	hasRoute := func(routeType bgp.RouteType) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(m.routes)), func(route testRoute) bool { return route.vtep == vtep && route.Type == routeType })
	}
	if isUsed := slices.Contains(m.listSwitches(sharedSegmentRack, fabric.LinkUp), vtep); isUsed != hasRoute(bgp.RouteAutoDiscovery) {
		t.Fatalf("the Ethernet segment uses %v: %t", vtep, isUsed)
	}
	if record := m.getRecord(fabric.Key{VNI: testVNI, MAC: packet.GetRackMAC(rack)}); record.Location() == rack != hasRoute(bgp.RouteMulticast) {
		t.Fatalf("the record of the type 3 route of %v is %+v", vtep, record)
	}
}

func TestTwoGatewaysConvergeToModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{fixture: newFixture(t, 2), routes: map[string]testRoute{}, streams: map[modelSession][][]byte{}}
		for range rapid.IntRange(20, 120).Draw(t, "stepCount") {
			m.runStep(t)
		}
		// Each speaker ends with both reflectors, with one, or with none.
		lastIndex := drawOne(t, 0, 1)
		for _, vtep := range modelVTEPs {
			sessionCount := drawOne(t, 0, 1, 2, 2)
			for offset := range 2 {
				if session := (modelSession{(lastIndex + offset) % 2, vtep}); offset < sessionCount {
					m.openSession(session)
					m.deliverMessages(session, len(m.streams[session]))
				} else {
					m.closeSession(session)
				}
			}
			maps.DeleteFunc(m.routes, func(_ string, route testRoute) bool { return route.vtep == vtep && sessionCount == 0 })
		}
		m.runWithKeepalives(time.Minute)
		writeCount := m.writeCount
		if m.runWithKeepalives(time.Minute); m.writeCount != writeCount {
			t.Fatalf("%d records were written in a steady state with the sessions %v", m.writeCount-writeCount, m.streams)
		}
		for _, key := range modelKeys {
			m.checkAddress(t, key)
		}
		m.checkVTEP(t, lowVTEP, lowRack)
		m.checkVTEP(t, highVTEP, highRack)
		for index, r := range m.reflectors {
			if exported, expected := slices.Sorted(maps.Values(r.exported)), m.listExpectedExports(); !slices.Equal(exported, expected) {
				t.Fatalf("reflector %d exports\n%q, expected\n%q", index, exported, expected)
			}
		}
	})
}
