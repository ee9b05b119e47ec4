package rib

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/core/node"
)

const reflectorID fabric.RouterID = 0x0aff0001

type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// heldRoute is a route as a client received it.
type heldRoute struct {
	nlri    string
	update  bgp.Update
	isStale bool
}

// client keeps the table that results from what the RIB wrote to its connection.
type client struct {
	Peer
	queue    []byte
	isPaused bool
	// hasLargeWindow keeps a paused client's backlog at the length of queue.
	hasLargeWindow bool
	table          map[string]heldRoute
	// received lists the keys of all advertisements and withdrawals, in order.
	received []string
	endCount int
	isClosed bool
	closedBy *bgp.Notification
}

type harness struct {
	node.Network
	test    failer
	rib     *RIB
	now     fabric.Instant
	clients []*client
}

func newHarness(test failer, config Config) *harness {
	setup := &harness{test: test, now: 1}
	config.RouterID = reflectorID
	config.ClosePeer = func(_ fabric.Instant, connection node.ConnectionID, notification *bgp.Notification) {
		setup.clients[connection-1].isClosed, setup.clients[connection-1].closedBy = true, notification
	}
	setup.rib = New(config, setup)
	return setup
}

func (setup *harness) Write(connection node.ConnectionID, data []byte) {
	setup.clients[connection-1].queue = append(setup.clients[connection-1].queue, data...)
}

func (setup *harness) WriteShared(connection node.ConnectionID, data []byte) {
	setup.Write(connection, data)
}

func (setup *harness) IsAcknowledged(connection node.ConnectionID) bool {
	return len(setup.clients[connection-1].queue) == 0
}

// GetBacklog reports a full window for a paused client that has anything queued.
func (setup *harness) GetBacklog(connection node.ConnectionID) int {
	target := setup.clients[connection-1]
	if target.isPaused && !target.hasLargeWindow && len(target.queue) > 0 {
		return segmentWindow
	}
	return len(target.queue)
}

func (setup *harness) connect(description Peer) *client {
	description.Connection = node.ConnectionID(len(setup.clients) + 1)
	added := &client{Peer: description, table: map[string]heldRoute{}}
	setup.clients = append(setup.clients, added)
	if err := setup.rib.AddPeer(setup.now, description); err != nil {
		setup.test.Fatalf("AddPeer: %v", err)
	}
	return added
}

func (setup *harness) send(from *client, message []byte) {
	setup.test.Helper()
	if err := setup.rib.HandleMessage(setup.now, from.Connection, bgp.MessageType(message[18]), message[bgp.HeaderLength:]); err != nil {
		setup.test.Fatalf("HandleMessage: %v", err)
	}
}

// step runs one Advance, lets the clients read, and reports whether anything happened.
func (setup *harness) step() bool {
	isBusy := setup.rib.Advance(setup.now) <= setup.now
	for _, reader := range setup.clients {
		if !reader.isPaused && len(reader.queue) > 0 {
			isBusy = true
			setup.readQueue(reader)
		}
	}
	return isBusy
}

func (setup *harness) settle(elapsed time.Duration) {
	setup.now = setup.now.Add(elapsed)
	for isBusy := true; isBusy; {
		isBusy = setup.step()
	}
}

func (setup *harness) readQueue(reader *client) {
	maxLength := bgp.MaxLength
	if reader.Capabilities.HasExtendedMessage {
		maxLength = bgp.MaxExtendedLength
	}
	for len(reader.queue) > 0 {
		var update bgp.Update
		_, length, err := bgp.ParseHeader(reader.queue, maxLength)
		if err == nil {
			err = update.Parse(reader.queue[bgp.HeaderLength:length])
		}
		if err != nil {
			setup.test.Fatalf("client %s received an invalid message: %v", reader.RouterID, err)
		}
		reader.queue = reader.queue[length:]
		if update.ReachFamily != bgp.FamilyEVPN && update.UnreachFamily != bgp.FamilyEVPN {
			continue
		}
		if update.IsEndOfRIB() {
			reader.endCount++
		}
		for data := slices.Concat(update.Reach, update.Unreach); len(data) > 0; {
			var nlri bgp.NLRI
			if nlri, data, err = bgp.SplitNLRI(data); err != nil {
				setup.test.Fatalf("client %s received an invalid route: %v", reader.RouterID, err)
			}
			key := getKey(nlri)
			reader.received = append(reader.received, key)
			if delete(reader.table, key); update.ReachFamily != 0 {
				reader.table[key] = heldRoute{nlri: string(nlri), update: update, isStale: bgp.ContainsUint32(update.Communities, bgp.CommunityStale)}
			}
		}
	}
}

func getKey(nlri bgp.NLRI) string { return string(nlri.AppendKey(nil)) }

func makeMACRoute(index int) bgp.NLRI {
	route := bgp.Route{Type: bgp.RouteMACIP, RD: 1, ESI: [10]byte{9: 1}, IP: netip.MustParseAddr("10.1.1.1"), Label: 7}
	binary.BigEndian.PutUint32(route.MAC[2:], uint32(index))
	return route.AppendTo(nil)
}

func makeSegmentRoute(index int) bgp.NLRI {
	return (&bgp.Route{Type: bgp.RouteAutoDiscovery, RD: bgp.RD(index), Tag: bgp.MaxEthernetTag}).AppendTo(nil)
}

func makeTarget(number int) bgp.ExtendedCommunity { return bgp.NewRouteTarget(65000, uint32(number)) }

func makeAdvertisement(nlri []byte, target int, mobility uint32, others ...bgp.Attribute) []byte {
	attributes := bgp.AppendExtendedCommunities(bgp.AppendInternalAttributes(nil), makeTarget(target), bgp.NewMobility(mobility))
	for _, attribute := range others {
		attributes = attribute.AppendTo(attributes)
	}
	return bgp.AppendReach(nil, bgp.FamilyEVPN, []byte{10, 0, 0, 1}, nlri, attributes)
}

func makeWithdrawal(nlri []byte) []byte { return bgp.AppendUnreach(nil, bgp.FamilyEVPN, nlri) }

func makeMembership(target int, isAdvertised bool) []byte {
	nlri := bgp.Constraint{Length: bgp.FullConstraintLength, OriginAS: 65000, Target: makeTarget(target)}.AppendTo(nil)
	if isAdvertised {
		return bgp.AppendReach(nil, bgp.FamilyConstraint, []byte{10, 0, 0, 1}, nlri, bgp.AppendInternalAttributes(nil))
	}
	return bgp.AppendUnreach(nil, bgp.FamilyConstraint, nlri)
}

func makeRestartCapabilities(staleSeconds uint32) bgp.Capabilities {
	families := []bgp.RestartFamily{{Family: bgp.FamilyEVPN, IsForwardingKept: true, StaleSeconds: staleSeconds}}
	capabilities := bgp.Capabilities{GracefulRestart: &bgp.GracefulRestart{RestartSeconds: 120, Families: families}}
	if staleSeconds > 0 {
		capabilities.HasLongLived, capabilities.LongLivedFamilies = true, families
	}
	return capabilities
}
