package linkstate

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

func TestUpdate(t *testing.T) {
	type ids = []fabric.RouterID
	for name, test := range map[string]struct {
		adjacencies          []wire.Adjacency
		component, reachable ids
		isPartial            bool
	}{
		"one-way adjacency": {
			[]wire.Adjacency{{Reflector: 1, Reflectors: ids{2}, Switches: ids{10}}, {Reflector: 2, Switches: ids{20}}},
			ids{1}, ids{10}, false,
		},
		"chain": {
			[]wire.Adjacency{{Reflector: 1, Reflectors: ids{2}}, {Reflector: 2, Reflectors: ids{1, 3}}, {Reflector: 3, Reflectors: ids{2}, Switches: ids{30}}},
			ids{1, 2, 3}, ids{30}, true,
		},
		"missing switch behind a lagging session": {
			[]wire.Adjacency{{Reflector: 1, Reflectors: ids{2}, Lagging: ids{2}, Missing: ids{20}}, {Reflector: 2, Reflectors: ids{1}, Switches: ids{20, 21}}},
			ids{1, 2}, ids{21}, false,
		},
	} {
		database := NewDatabase(1)
		for index := range test.adjacencies {
			database.SetAdjacency(&test.adjacencies[index])
		}
		if database.Update(); !slices.Equal(database.Component, test.component) || !slices.Equal(database.Reachable, test.reachable) || database.IsPartial != test.isPartial {
			t.Errorf("%s: %+v, expected the component %v, the switches %v and partial %t", name, database.View, test.component, test.reachable, test.isPartial)
		}
	}
}

func TestEachReflectorHasItsCountOfNearestPeers(t *testing.T) {
	const reflectorCount, nearestCount = 20, 4
	for target, expected := range map[fabric.RouterID][]fabric.RouterID{1: {2, 3, 19, 20}, 10: {8, 9, 11, 12}, 20: {1, 2, 18, 19}} {
		record := &wire.Adjacency{Reflector: target}
		for id := fabric.RouterID(1); id <= reflectorCount; id++ {
			if id != target {
				record.Reflectors = append(record.Reflectors, id)
			}
		}
		nearest := slices.DeleteFunc(slices.Clone(record.Reflectors), func(id fabric.RouterID) bool {
			database := NewDatabase(id)
			database.SetAdjacency(record)
			return !database.IsNearestPeer(target, nearestCount)
		})
		if !slices.Equal(nearest, expected) {
			t.Errorf("the nearest peers of %d are %v, expected %v", target, nearest, expected)
		}
	}
}

func TestOnlyTwoReflectorsRelayBetweenAPairWithoutASession(t *testing.T) {
	type ids = []fabric.RouterID
	all := ids{1, 2, 3, 4, 5, 6}
	// 1 and 4 have no session, and that of 5 with 1 lags.
	lacking, lagging := map[fabric.RouterID]fabric.RouterID{1: 4, 4: 1}, map[fabric.RouterID]ids{5: {1}}
	var relayers ids
	for _, self := range all {
		database := NewDatabase(self)
		for _, id := range all {
			heard := slices.DeleteFunc(slices.Clone(all), func(other fabric.RouterID) bool { return other == id || other == lacking[id] })
			database.SetAdjacency(&wire.Adjacency{Reflector: id, Reflectors: heard, Lagging: lagging[id]})
		}
		database.Update()
		if origins := database.ListRelayedOrigins(3, 2); len(origins) > 0 {
			t.Errorf("%v relays %v to a reflector that hears every other", self, origins)
		}
		if self != 4 && slices.Equal(database.ListRelayedOrigins(4, 2), ids{1}) {
			relayers = append(relayers, self)
		}
	}
	if expected := (ids{2, 5, 6}); !slices.Equal(relayers, expected) {
		t.Errorf("the relayers from 1 to 4 are %v, expected %v: those up to the second prompt one after 4", relayers, expected)
	}
}
