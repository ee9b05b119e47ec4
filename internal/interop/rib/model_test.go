package rib

import (
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

type modelPath struct {
	target   int
	mobility uint32
}

// modelSpeaker is the obvious implementation of one client's state.
type modelSpeaker struct {
	*client
	paths, stalePaths map[int]modelPath
	// memberships is nil without RT constraint.
	memberships map[int]bool
}

func makeModelRoute(index int) bgp.NLRI {
	if index%5 == 0 {
		return makeSegmentRoute(index)
	}
	return makeMACRoute(index)
}

func connectSpeaker(setup *harness, index int, previous *modelSpeaker) *modelSpeaker {
	speaker := &modelSpeaker{paths: map[int]modelPath{}}
	description := Peer{RouterID: fabric.RouterID(index + 1)}
	if index%2 == 0 {
		if description.Capabilities = makeRestartCapabilities(0); previous != nil {
			speaker.stalePaths = previous.paths
		}
	}
	if index >= 2 {
		description.Capabilities.Families, speaker.memberships = []bgp.Family{bgp.FamilyConstraint}, map[int]bool{}
	}
	if index == 3 {
		description.RouteTargets = []bgp.ExtendedCommunity{makeTarget(0), makeTarget(1)}
	}
	speaker.client = setup.connect(description)
	return speaker
}

func runModelAction(t *rapid.T, setup *harness, speakers []*modelSpeaker) {
	index := rapid.IntRange(0, len(speakers)-1).Draw(t, "speaker")
	speaker, target := speakers[index], rapid.IntRange(0, 2).Draw(t, "target")
	first, count := rapid.IntRange(0, 8).Draw(t, "first"), rapid.SampledFrom([]int{1, 1, 1, 3, 700, 1600}).Draw(t, "count")
	var nlri []byte
	switch kind := rapid.IntRange(0, 11).Draw(t, "kind"); kind {
	case 0, 1, 2, 3, 4:
		stored := modelPath{target: target, mobility: rapid.Uint32Range(0, 2).Draw(t, "mobility")}
		for route := first; route < first+count; route++ {
			nlri = append(nlri, makeModelRoute(route)...)
			delete(speaker.stalePaths, route)
			if delete(speaker.paths, route); kind < 3 {
				speaker.paths[route] = stored
			}
		}
		if kind < 3 {
			setup.send(speaker.client, makeAdvertisement(nlri, target, stored.mobility))
		} else {
			setup.send(speaker.client, makeWithdrawal(nlri))
		}
	case 5, 6:
		if speaker.memberships != nil {
			speaker.memberships[target] = !speaker.memberships[target]
			setup.send(speaker.client, makeMembership(target, speaker.memberships[target]))
			setup.send(speaker.client, bgp.AppendEndOfRIB(nil, bgp.FamilyConstraint))
		}
	case 7:
		speaker.isPaused = !speaker.isPaused
	case 8:
		setup.rib.RemovePeer(setup.now, speaker.Connection, nil)
		speakers[index] = connectSpeaker(setup, index, speaker)
	case 9:
		speaker.stalePaths = nil
		setup.send(speaker.client, bgp.AppendEndOfRIB(nil, bgp.FamilyEVPN))
	case 10:
		setup.send(speaker.client, bgp.RouteRefresh{Family: bgp.FamilyEVPN}.AppendTo(nil))
	case 11:
		setup.now = setup.now.Add(time.Second)
	}
	if rapid.Bool().Draw(t, "advance") {
		setup.step()
	}
}

func checkModelTables(t *rapid.T, speakers []*modelSpeaker) {
	type winner struct {
		modelPath
		source fabric.RouterID
	}
	winners := map[int]winner{}
	for _, speaker := range speakers {
		for _, paths := range []map[int]modelPath{speaker.paths, speaker.stalePaths} {
			for route, stored := range paths {
				if best, isPresent := winners[route]; !isPresent || makeModelRoute(route).Type() == bgp.RouteMACIP && stored.mobility > best.mobility {
					winners[route] = winner{stored, speaker.RouterID}
				}
			}
		}
	}
	for _, speaker := range speakers {
		expected, actual := map[string]winner{}, map[string]winner{}
		for route, best := range winners {
			if best.source != speaker.RouterID && (speaker.memberships == nil || speaker.memberships[best.target]) &&
				(speaker.RouteTargets == nil || slices.Contains(speaker.RouteTargets, makeTarget(best.target))) {
				expected[string(makeModelRoute(route))] = best
			}
		}
		for _, held := range speaker.table {
			mobility, _ := held.update.ExtendedCommunities.GetMobility()
			actual[held.nlri] = winner{modelPath{int(uint32(held.update.ExtendedCommunities.At(0))), mobility}, fabric.RouterID(held.update.OriginatorID)}
		}
		if !maps.Equal(expected, actual) || speaker.endCount != 1 {
			t.Fatalf("client %s has %d routes and %d End-of-RIB markers, expected %d routes, or their paths differ",
				speaker.RouterID, len(actual), speaker.endCount, len(expected))
		}
	}
}

func TestClientsConvergeToModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		setup := newHarness(t, Config{maxRetainedTombstones: 1500})
		speakers := make([]*modelSpeaker, 4)
		for index := range speakers {
			speakers[index] = connectSpeaker(setup, index, nil)
		}
		for range rapid.IntRange(1, 60).Draw(t, "actions") {
			runModelAction(t, setup, speakers)
		}
		for _, speaker := range speakers {
			if speaker.isPaused = false; speaker.closedBy != nil {
				t.Skip("a paused client exceeded the tombstone limit")
			}
		}
		setup.settle(membershipTimeout)
		checkModelTables(t, speakers)

		for _, speaker := range speakers {
			setup.rib.RemovePeer(setup.now, speaker.Connection, &bgp.Notification{Code: bgp.CeaseShutdown})
		}
		setup.settle(0)
		setup.settle(tombstoneRetention)
		rib := setup.rib
		if leaked := [...]int{rib.routeCount, rib.routes.getCount(), rib.paths.getCount(), rib.attributeSets.getCount()}; leaked != [4]int{} {
			t.Fatalf("live routes, routes, paths and attribute sets after the last peer: %v", leaked)
		}
		for priority, log := range rib.logs {
			if len(log.pages) > 2 {
				t.Fatalf("empty log %d has %d pages", priority, len(log.pages))
			}
		}
	})
}
