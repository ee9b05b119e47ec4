package peerbench

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"time"

	"bilvane.example/evpn/internal/codec/bgp"
)

type bitSet []uint64

func (set bitSet) assign(index int, isSet bool) (hasChanged bool) {
	word, bit := &set[index>>6], uint64(1)<<(index&63)
	if hasChanged = (*word&bit != 0) != isSet; hasChanged {
		*word ^= bit
	}
	return hasChanged
}

// routeKey is a type 2 route with the RD of owner, or the per-ES route of a segment.
type routeKey struct {
	index, owner int
	isSegment    bool
}

// table is the routes that a client holds. A route at its home client takes one bit, so that
// hundreds of clients can each hold millions.
type table struct {
	homeRoutes     bitSet
	homeRouteCount int
	// otherRoutes maps to the MAC Mobility sequence number.
	otherRoutes map[routeKey]uint32
}

func newTable(routeCount int) table {
	return table{homeRoutes: make(bitSet, (routeCount+63)/64), otherRoutes: map[routeKey]uint32{}}
}

func (routes *table) getCount() int { return routes.homeRouteCount + len(routes.otherRoutes) }

func (routes *table) assignHome(vm int, isPresent bool) {
	if routes.homeRoutes.assign(vm, isPresent) {
		if routes.homeRouteCount--; isPresent {
			routes.homeRouteCount += 2
		}
	}
}

func (routes *table) clone() *table {
	return &table{homeRoutes: slices.Clone(routes.homeRoutes), homeRouteCount: routes.homeRouteCount, otherRoutes: maps.Clone(routes.otherRoutes)}
}

func (routes *table) isEqual(other *table) bool {
	return routes.homeRouteCount == other.homeRouteCount && maps.Equal(routes.otherRoutes, other.otherRoutes) &&
		slices.Equal(routes.homeRoutes, other.homeRoutes)
}

// buildExpectedTable returns what a client must hold after moveCount moves.
func (plan *workload) buildExpectedTable(self, moveCount int, hasSegments bool) *table {
	expected := newTable(plan.RouteCount)
	for index := range expected.homeRoutes {
		expected.homeRoutes[index] = ^uint64(0) >> max(0, 64*(index+1)-plan.RouteCount)
	}
	expected.homeRouteCount = plan.RouteCount
	for vm := self; vm < plan.RouteCount; vm += plan.ClientCount {
		expected.assignHome(vm, false)
	}
	for _, step := range plan.moves[:moveCount] {
		expected.assignHome(step.vm, false)
		if delete(expected.otherRoutes, routeKey{index: step.vm, owner: step.from}); step.to != self {
			expected.otherRoutes[routeKey{index: step.vm, owner: step.to}] = step.sequence
		}
	}
	for segment := range plan.segmentCount {
		if owner := plan.getSegmentOwner(segment); hasSegments && owner != self {
			expected.otherRoutes[routeKey{index: segment, owner: owner, isSegment: true}] = 0
		}
	}
	return &expected
}

// receiver applies UPDATEs to one client's table, checks them and records arrival times.
type receiver struct {
	plan   *workload
	self   int
	update bgp.Update
	held   table
	// stale holds the routes of the previous session that the current one has not repeated.
	stale *table
	// movedAt is when the client learned of each move, or of a later move of the same VM.
	// withdrawnAt is when it removed each per-ES route.
	movedAt, withdrawnAt []time.Time
	// changedAt is the time of the last change of the table's size.
	changedAt, resynchronizedAt time.Time
}

func (state *receiver) applyUpdate(now time.Time, body []byte) error {
	update := &state.update
	if err := update.Parse(body); err != nil {
		return err
	}
	if update.IsEndOfRIB() {
		state.deleteStaleRoutes(now)
		return nil
	}
	previousCount := state.held.getCount()
	for index, data := range [...][]byte{update.Unreach, update.Reach} {
		for len(data) > 0 {
			nlri, rest, err := bgp.SplitNLRI(data)
			if err == nil {
				err = state.applyRoute(now, nlri, index == 1)
			}
			if data = rest; err != nil {
				return err
			}
		}
	}
	if state.held.getCount() != previousCount {
		state.changedAt = now
	}
	return nil
}

// identifyRoute returns the key of a route of the plan. If the route is advertised, it also checks
// every field, the next hop, the originator and the route target.
func (state *receiver) identifyRoute(nlri bgp.NLRI, isAdvertised bool) (key routeKey, isValid bool) {
	plan, update, vni := state.plan, &state.update, uint32(1)
	switch {
	case nlri.Type() == bgp.RouteMACIP && len(nlri) >= offsetIP:
		key = routeKey{index: int(binary.BigEndian.Uint32(nlri[offsetVM:]))}
		key.owner, vni = int(binary.BigEndian.Uint32(nlri[offsetOwner:])-firstRouterID), plan.getVNI(key.index)
		expected := makeMACRoute(key.index, key.owner, vni)
		isValid = key.index < plan.RouteCount && (!isAdvertised || bytes.Equal(nlri, expected[:]))
	case nlri.Type() == bgp.RouteAutoDiscovery:
		key = routeKey{index: int(binary.BigEndian.Uint32(nlri[offsetESIOwner:]) - 1), isSegment: true}
		key.owner = plan.getSegmentOwner(key.index)
		isValid = key.index < plan.segmentCount && bytes.Equal(nlri.AppendKey(nil), plan.makeSegmentRoute(key.index))
	}
	if !isValid || !isAdvertised {
		return key, isValid
	}
	target, _ := update.ExtendedCommunities.Find(bgp.KindTargetTwoOctetAS)
	ownerID := uint32(firstRouterID + key.owner)
	return key, target == bgp.NewRouteTarget(asn, vni) && update.OriginatorID == ownerID && binary.BigEndian.Uint32(update.NextHop) == ownerID
}

func (state *receiver) applyRoute(now time.Time, nlri bgp.NLRI, isAdvertised bool) error {
	key, isValid := state.identifyRoute(nlri, isAdvertised)
	switch {
	case !isValid:
		return fmt.Errorf("route %x with next hop %x and extended communities %x was never advertised",
			[]byte(nlri), state.update.NextHop, []byte(state.update.ExtendedCommunities))
	case key.owner == state.self: // A reflector may echo a client's routes.
	case !key.isSegment && key.owner == state.plan.getHome(key.index):
		if state.held.assignHome(key.index, isAdvertised); state.stale != nil {
			state.stale.assignHome(key.index, false)
		}
	default:
		if state.stale != nil {
			delete(state.stale.otherRoutes, key)
		}
		if isAdvertised {
			sequence, _ := state.update.ExtendedCommunities.GetMobility()
			state.held.otherRoutes[key] = sequence
			state.recordMove(now, key.index, sequence)
		} else {
			state.deleteOtherRoute(now, key)
		}
	}
	return nil
}

func (state *receiver) recordMove(now time.Time, vm int, sequence uint32) {
	history := state.plan.movesByVM[vm]
	for count := min(int(sequence), len(history)); count > 0 && state.movedAt[history[count-1]].IsZero(); count-- {
		state.movedAt[history[count-1]] = now
	}
}

func (state *receiver) deleteOtherRoute(now time.Time, key routeKey) {
	if _, isHeld := state.held.otherRoutes[key]; isHeld && key.isSegment {
		state.withdrawnAt[key.index] = now
	}
	delete(state.held.otherRoutes, key)
}

func (state *receiver) deleteStaleRoutes(now time.Time) {
	if state.stale == nil {
		return
	}
	for index, word := range state.stale.homeRoutes {
		state.held.homeRoutes[index] &^= word
		state.held.homeRouteCount -= bits.OnesCount64(word)
	}
	for key := range state.stale.otherRoutes {
		state.deleteOtherRoute(now, key)
	}
	state.stale, state.resynchronizedAt = nil, now
}
