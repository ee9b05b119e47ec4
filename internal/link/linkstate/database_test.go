package linkstate

import (
	"math/rand/v2"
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

// A database that has seen other records before must give the view of a new one.
func TestViewDependsOnlyOnTheLatestRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawIDs := func(first, count int, share float64) (ids []fabric.RouterID) {
		for id := first; id < first+count; id++ {
			if random.Float64() < share {
				ids = append(ids, fabric.RouterID(id))
			}
		}
		return ids
	}
	database := NewDatabase(1)
	for step := range 2000 {
		id, switchCount := fabric.RouterID(1+random.IntN(5)), []int{8, 3 * maxInPlaceChanges}[random.IntN(2)]
		if id != 1 && random.IntN(10) == 0 {
			database.DeleteAdjacency(id)
		} else {
			database.SetAdjacency(&wire.Adjacency{
				Reflector: id, Reflectors: drawIDs(1, 5, 0.6), Switches: drawIDs(10, switchCount, 0.5),
				Lagging: drawIDs(1, switchCount, 0.3), Missing: drawIDs(10, switchCount, 0.3),
			})
		}
		previous, previousCopy := database.Reachable, slices.Clone(database.Reachable)
		database.Update()
		expected := NewDatabase(1)
		for adjacency := range database.ListAdjacencies() {
			expected.SetAdjacency(adjacency)
		}
		expected.Update()
		if !slices.Equal(database.Reachable, expected.Reachable) || !slices.Equal(database.Missing, expected.Missing) || !slices.Equal(previous, previousCopy) {
			t.Fatalf("step %d gives %+v, expected %+v and an unchanged previous list", step, database.View, expected.View)
		}
	}
}

// BenchmarkFlappingSession has the mesh of the target, in which one reflector at a time loses one of its 375 switches.
func BenchmarkFlappingSession(b *testing.B) {
	const reflectorCount, switchCount = 48, 6000
	records := make([]wire.Adjacency, reflectorCount)
	database := NewDatabase(1)
	for index := range records {
		record := &records[index]
		record.Reflector = fabric.RouterID(1 + index)
		for id := range fabric.RouterID(reflectorCount + switchCount) {
			if id < reflectorCount {
				record.Reflectors = append(record.Reflectors, 1+id)
			} else if (int(id)+reflectorCount-index)%reflectorCount < 3 {
				record.Switches = append(record.Switches, 1+id)
			}
		}
		database.SetAdjacency(record)
	}
	b.ReportAllocs()
	for step := 0; b.Loop(); step++ {
		record, lostIndex := records[step%reflectorCount], step%300
		record.Missing, record.Switches = record.Switches[lostIndex:][:1], slices.Delete(slices.Clone(record.Switches), lostIndex, lostIndex+1)
		database.SetAdjacency(&record)
		database.Update()
	}
}
