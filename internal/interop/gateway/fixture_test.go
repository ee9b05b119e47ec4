package gateway

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/interop/rib"
	"bilvane.example/evpn/internal/replication/table"
)

const (
	testASN                           = 65000
	testVNI           fabric.VNI      = 100
	testMAC           fabric.MAC      = 0x0200_0000_0001
	lowVTEP, highVTEP fabric.RouterID = 0x09000001, 0x0b000001
	// The fabric's switches are between the two VTEPs, so that either side can win a tie.
	firstSwitch, secondSwitch            fabric.RouterID = 0x0a000001, 0x0a000002
	lowRack, highRack, sharedSegmentRack fabric.RackID   = 901, 902, 910
)

var (
	testESI = fabric.ESI{9: 1}
	testKey = fabric.Key{VNI: testVNI, MAC: testMAC}
)

type failer interface {
	Fatalf(format string, arguments ...any)
}

// fixture is a table that its reflectors share, as if their mesh had no delay.
type fixture struct {
	test          failer
	now           fabric.Instant
	segments      map[fabric.VNI]*table.Segment
	attachments   map[fabric.RackID][]fabric.Attachment
	expired       fabric.ExpiredRacks
	failed        map[fabric.RouterID]bool
	reflectors    []*testReflector
	writeCount    int
	isPartitioned bool
	networks      vrf.Table
	// relays is the result of ListRelays. onPathRequest must be set if it is not empty.
	relays        []fabric.Endpoint
	onPathRequest func(relay fabric.Endpoint, rack fabric.RackID)
}

// testReflector is a gateway and its RIB, whose output is discarded.
type testReflector struct {
	node.Network
	*fixture
	gateway *Gateway
	rib     *rib.RIB
	heard   []fabric.RouterID
	// exported describes each of the gateway's routes, by its key, unless it is nil.
	exported map[string]string
	dueAt    fabric.Instant
	// isCutOff means that no speaker acknowledges its output.
	isCutOff bool
	// onExport, unless it is nil, gets each change of the gateway's routes.
	onExport func(change *rib.PathChange)
}

// newFixture attaches racks 1 and 2 to both switches.
func newFixture(test failer, reflectorCount int) *fixture {
	f := &fixture{
		test: test, now: fabric.Instant(time.Second), reflectors: make([]*testReflector, reflectorCount),
		segments: map[fabric.VNI]*table.Segment{}, attachments: map[fabric.RackID][]fabric.Attachment{}, failed: map[fabric.RouterID]bool{},
	}
	for index := range f.reflectors {
		f.startReflector(index)
	}
	for _, rack := range []fabric.RackID{1, 2} {
		f.setLink(rack, firstSwitch, fabric.LinkUp)
		f.setLink(rack, secondSwitch, fabric.LinkUp)
	}
	return f
}

// startReflector replaces a reflector by one without sessions that has restored the table.
func (f *fixture) startReflector(index int) {
	settings := config.Reflector{Router: config.Router{RouterID: 0x0aff0001 + fabric.RouterID(index), ASN: testASN}, Gateway: &config.Gateway{
		Segments:         config.VNIRanges{{First: testVNI, Last: 400}},
		VTEPs:            []config.VTEP{{Address: lowVTEP, Rack: lowRack}, {Address: highVTEP, Rack: highRack, Segments: config.VNIRanges{{First: testVNI, Last: 300}}}},
		EthernetSegments: []config.EthernetSegment{{ESI: testESI, Rack: sharedSegmentRack, VTEPs: []fabric.RouterID{lowVTEP, highVTEP}}},
	}}
	r := &testReflector{fixture: f, exported: map[string]string{}}
	r.rib = rib.New(rib.Config{RouterID: settings.RouterID, ClosePeer: func(fabric.Instant, node.ConnectionID, *bgp.Notification) {}, OnPathChange: func(best rib.PathChange) {
		switch {
		case r.exported == nil || best.Source != settings.RouterID:
		case best.IsWithdrawn:
			delete(r.exported, string(best.NLRI.AppendKey(nil)))
		default:
			r.exported[string(best.NLRI.AppendKey(nil))] = describeRoute(&best)
		}
		if r.onExport != nil && best.Source == settings.RouterID {
			r.onExport(&best)
		}
		r.gateway.HandlePathChange(best)
	}}, r)
	r.gateway, f.reflectors[index] = New(&settings, r, r.rib, slog.New(slog.DiscardHandler)), r
	for vni, segment := range f.segments {
		segment.VisitLive(func(mac fabric.MAC, rack fabric.RackID) {
			r.gateway.NoteAddress(f.now, fabric.Key{VNI: vni, MAC: mac}, fabric.NoRack, rack)
		})
	}
	for record := range f.networks.All() {
		r.gateway.NoteNetworkRecord(nil, record)
	}
	f.noteTopology()
}

func describeRoute(best *rib.PathChange) string {
	route, list := best.NLRI.Decode(), best.ExtendedCommunities
	nextHop, _ := netip.AddrFromSlice(best.NextHop)
	var vnis []uint32
	for index := range list.Len() {
		if list.At(index).IsRouteTarget() {
			vnis = append(vnis, uint32(list.At(index)))
		}
	}
	slices.Sort(vnis)
	rack := fabric.ESI(route.ESI).RackID()
	switch {
	case route.Type == bgp.RouteMulticast:
		return fmt.Sprint("multicast ", vnis, " via ", nextHop)
	case route.Type == bgp.RoutePrefix || route.HasLabel2:
		routerMAC, _ := list.Find(bgp.KindRouterMAC)
		return fmt.Sprint("routed type ", route.Type, " ", vnis, " ", route.IP, "/", route.PrefixLength, " labels ", route.Label, " ", route.Label2, " ", fabric.MAC(routerMAC.Value()), " via ", nextHop)
	case route.Type == bgp.RouteMACIP:
		mobility, _ := list.GetMobility()
		return fmt.Sprint("mac ", vnis, " ", fabric.DecodeMAC(route.MAC[:]), " ", route.IP, " rack ", rack, " mobility ", mobility, " via ", nextHop)
	case route.Tag == bgp.MaxEthernetTag:
		return fmt.Sprint("per-ES ", vnis, " rack ", rack, " via ", nextHop)
	}
	return fmt.Sprint("per-EVI ", vnis, " rack ", rack, " via ", nextHop)
}

func (f *fixture) visitGateways(visit func(*Gateway)) {
	for _, r := range f.reflectors {
		if r != nil {
			visit(r.gateway)
			r.dueAt = 0
		}
	}
}

func (f *fixture) noteTopology() { f.visitGateways((*Gateway).NoteTopology) }

// runFor calls Advance only when the gateway has asked for it, so a missing deadline fails a test.
func (f *fixture) runFor(duration time.Duration) {
	for end := f.now.Add(duration); ; {
		next := fabric.Never
		for _, r := range f.reflectors {
			if r.dueAt <= f.now || r.gateway.HasWork() {
				r.dueAt = min(r.gateway.Advance(f.now), r.rib.Advance(f.now))
			}
		}
		for _, r := range f.reflectors {
			if next = min(next, r.dueAt); r.gateway.HasWork() {
				next = f.now
			}
		}
		if f.now = max(f.now, min(next, end)); next > end {
			return
		}
	}
}

func (f *fixture) getRecord(key fabric.Key) fabric.Address {
	return f.reflectors[0].gateway.getRecord(key)
}

// claimAddress is a switch's advertisement, as a reflector completes it.
func (f *fixture) claimAddress(key fabric.Key, rack fabric.RackID, ip fabric.IPv4) {
	current := f.getRecord(key)
	claim := fabric.Address{Key: key, Rack: rack, IP: ip, Sequence: current.Sequence + 1, Mobility: current.Mobility}
	if current.Rack != rack && current.Rack != fabric.NoRack {
		claim.Mobility++
	}
	_ = f.WriteAddress(f.now, &claim) // It never fails.
}

func (f *fixture) setLink(rack fabric.RackID, switchID fabric.RouterID, state fabric.LinkState) {
	f.WriteAttachment(&fabric.Attachment{Rack: rack, Switch: switchID, State: state, Endpoint: fabric.Endpoint{IP: 1, Port: 1}})
}

func (f *fixture) GetTable(vni fabric.VNI) *table.Segment                { return f.segments[vni] }
func (f *fixture) GetAttachments(rack fabric.RackID) []fabric.Attachment { return f.attachments[rack] }
func (f *fixture) IsMeshComplete() bool                                  { return !f.isPartitioned }
func (f *fixture) GetFabricTime(now fabric.Instant) fabric.Timestamp     { return fabric.Timestamp(now) }

func (f *fixture) ListRelays() []fabric.Endpoint { return f.relays }

func (f *fixture) SendPathRequest(_ fabric.Instant, relay fabric.Endpoint, rack fabric.RackID) {
	f.onPathRequest(relay, rack)
}

func (f *fixture) IsReachable(id fabric.RouterID) bool {
	if id == firstSwitch || id == secondSwitch {
		return !f.failed[id]
	}
	return slices.ContainsFunc(f.reflectors, func(r *testReflector) bool { return slices.Contains(r.heard, id) })
}

func (f *fixture) WriteAddress(now fabric.Instant, record *fabric.Address) error {
	if f.segments[record.VNI] == nil {
		f.segments[record.VNI] = new(table.NewSegment(record.VNI))
	}
	if previous, isApplied := f.segments[record.VNI].Merge(record); isApplied {
		f.writeCount++
		f.visitGateways(func(g *Gateway) { g.NoteAddress(now, record.Key, previous, record.Location()) })
	}
	return nil
}

func (f *fixture) GetNetworks() *vrf.Table { return &f.networks }

func (f *fixture) IsReflectorReachable(id fabric.RouterID) bool { return !f.failed[id] }

func (f *fixture) WriteNetworkRecord(record *vrf.Record) {
	if previous := f.networks.Get(record.Key); f.networks.Merge(record) {
		f.writeCount++
		f.visitGateways(func(g *Gateway) { g.NoteNetworkRecord(previous, record) })
	}
}

func (f *fixture) WriteAttachment(record *fabric.Attachment) {
	records := append(slices.DeleteFunc(f.attachments[record.Rack], func(other fabric.Attachment) bool { return other.Switch == record.Switch }), *record)
	slices.SortFunc(records, func(left, right fabric.Attachment) int { return cmp.Compare(left.Switch, right.Switch) })
	f.attachments[record.Rack] = records
	f.writeCount++
	f.visitGateways(func(g *Gateway) { g.NoteAttachment(record.Rack) })
}

func (r *testReflector) SetHeardVTEPs(addresses []fabric.RouterID) {
	if !slices.Equal(addresses, r.heard) {
		r.heard = addresses
		r.noteTopology()
	}
}

func (r *testReflector) Write(node.ConnectionID, []byte)       {}
func (r *testReflector) WriteShared(node.ConnectionID, []byte) {}
func (r *testReflector) IsAcknowledged(node.ConnectionID) bool { return !r.isCutOff }
func (r *testReflector) GetBacklog(node.ConnectionID) int      { return 0 }

// connect opens the session of a speaker, which with hasRestart asks for graceful restart.
func (r *testReflector) connect(speaker fabric.RouterID, hasRestart bool) {
	description := rib.Peer{Connection: node.ConnectionID(speaker), RouterID: speaker}
	if hasRestart {
		description.Capabilities.GracefulRestart = &bgp.GracefulRestart{RestartSeconds: 20, Families: []bgp.RestartFamily{{Family: bgp.FamilyEVPN, IsForwardingKept: true}}}
	}
	if err := r.rib.AddPeer(r.now, description); err != nil {
		r.test.Fatalf("AddPeer: %v", err)
	}
	r.gateway.NoteSession()
}

func (r *testReflector) disconnect(speaker fabric.RouterID) {
	r.rib.RemovePeer(r.now, node.ConnectionID(speaker), nil)
	r.gateway.NoteSession()
}

func (r *testReflector) receive(speaker fabric.RouterID, message []byte) {
	if err := r.rib.HandleMessage(r.now, node.ConnectionID(speaker), bgp.TypeUpdate, message[bgp.HeaderLength:]); err != nil {
		r.test.Fatalf("HandleMessage: %v", err)
	}
	r.dueAt = 0
}

func (r *testReflector) receiveKeepalive(speaker fabric.RouterID) {
	if err := r.rib.HandleMessage(r.now, node.ConnectionID(speaker), bgp.TypeKeepalive, nil); err != nil {
		r.test.Fatalf("HandleMessage: %v", err)
	}
}

// testRoute is a third party's route.
type testRoute struct {
	bgp.Route
	vtep        fabric.RouterID
	communities []bgp.ExtendedCommunity
}

func newRoute(vtep fabric.RouterID, route bgp.Route, vni fabric.VNI, communities ...bgp.ExtendedCommunity) testRoute {
	route.RD, route.Label = bgp.NewIPv4RD(uint32(vtep), uint16(vni)), uint32(vni)
	return testRoute{route, vtep, append([]bgp.ExtendedCommunity{
		bgp.NewRouteTarget(testASN, uint32(vni)), bgp.NewExtendedCommunity(bgp.KindEncapsulation, bgp.EncapsulationVXLAN),
	}, communities...)}
}

func newMACRoute(vtep fabric.RouterID, key fabric.Key, esi fabric.ESI, mobility bgp.ExtendedCommunity) testRoute {
	return newRoute(vtep, bgp.Route{Type: bgp.RouteMACIP, ESI: esi, MAC: [6]byte(key.MAC.AppendTo(nil))}, key.VNI, mobility)
}

func newSegmentRoute(vtep fabric.RouterID, flags uint64) testRoute {
	return newRoute(vtep, bgp.Route{Type: bgp.RouteAutoDiscovery, ESI: testESI, Tag: bgp.MaxEthernetTag}, testVNI, bgp.NewExtendedCommunity(bgp.KindESILabel, flags))
}

func newMulticastRoute(vtep fabric.RouterID) testRoute {
	return newRoute(vtep, bgp.Route{Type: bgp.RouteMulticast, IP: fabric.IPv4(vtep).Addr()}, testVNI)
}

func (route testRoute) encodeAdvertisement() []byte {
	attributes := bgp.AppendExtendedCommunities(bgp.AppendInternalAttributes(nil), route.communities...)
	if route.Type == bgp.RouteMulticast {
		attributes = bgp.PMSI{TunnelType: bgp.TunnelIngressReplication, Label: route.Label, Endpoint: route.IP}.AppendTo(attributes)
	}
	return bgp.AppendReach(nil, bgp.FamilyEVPN, fabric.IPv4(route.vtep).Addr().AsSlice(), route.AppendTo(nil), attributes)
}

func (route testRoute) encodeWithdrawal() []byte {
	return bgp.AppendUnreach(nil, bgp.FamilyEVPN, route.AppendTo(nil))
}

func (f *fixture) GetExpiredRacks() fabric.ExpiredRacks { return f.expired }
