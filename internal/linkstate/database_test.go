package linkstate

import (
	"slices"
	"testing"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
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
