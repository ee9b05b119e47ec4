package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/peering/peeringtest"
	"bilvane.example/evpn/internal/wire"
)

func TestBurstIsNotStreamedAndDelaysOnlyTheJoinsOfItsSource(t *testing.T) {
	const batchSize, batchCount, burstSize = 100, 10, 30
	f := newFixture(t)
	parameters := f.reflector.parameters
	parameters.CreationRate, parameters.RackCreationRate, parameters.CreationBurstTime = burstSize, 1, time.Second
	f.send(f.second, newJoin(1))
	for batchIndex := range batchCount {
		update := newUpdate()
		for index := range batchSize {
			update.Records = append(update.Records, newAddress(1, batchIndex*batchSize+index, 1, 1))
		}
		if f.send(f.first, update); batchIndex == 0 {
			f.first.Send(newJoin(1))
			f.second.Send(newJoin(2))
		}
	}
	if count := len(f.second.Addresses); count > burstSize+1 {
		t.Errorf("a subscriber was streamed %d addresses of the burst, expected at most %d", count, burstSize+1)
	}
	source, other := f.reflector.clients[0].replica, f.reflector.clients[1].replica
	if !source.HasRequests() || other.HasRequests() {
		t.Errorf("during the burst its source's join is pending: %t, and another switch's: %t; expected only the source's", source.HasRequests(), other.HasRequests())
	}
	if f.RunFor(2 * parameters.OfferQuietTime); source.HasRequests() {
		t.Error("the source's join is pending after the burst")
	}
}

func TestOfferOfMergedTableNeedsNoRequest(t *testing.T) {
	for name, isPartial := range map[string]bool{"whole answer": false, "partial answer": true} {
		t.Run(name, func(t *testing.T) {
			f, record := newFixture(t), newAddress(1, 1, 1, 1)
			requests, end := recordRequests(f.second), (*wire.SegmentsComplete)(newOffer(record))
			if isPartial {
				end.Segments[0] = wire.SegmentDigest{VNI: record.VNI}
			}
			f.send(f.first, newOffer(record))
			// The route comes first, so that this table never equals the offered one.
			f.send(f.first, newUpdate(newAddress(1, 2, 1, 1)), newCopy(record), end)
			if f.send(f.second, newOffer(record)); len(*requests) > 0 != isPartial {
				t.Errorf("the second switch got the requests %v, expected one: %t", *requests, isPartial)
			}
		})
	}
}

func TestRecoveryAsksSwitchesAfterTheMesh(t *testing.T) {
	f, record := newStartingFixture(), newAddress(1, 1, 1, 1)
	mesh, client := f.OpenSession(meshPeer, wire.RoleReflector), f.OpenSession(firstSwitch, wire.RoleSwitch)
	var events []string
	client.OnMessage = func(message wire.Message) {
		switch message := message.(type) {
		case *wire.RackSegments:
			if slices.Contains(message.VNIs, record.VNI) {
				events = append(events, "rack segments")
			}
		case *wire.Marker:
			events = append(events, "marker")
		case *wire.Addresses:
			events = append(events, "addresses")
		}
	}
	mesh.Send(peeringtest.NewIntroduction())
	mesh.Send(newOffer(record))
	f.introduceSwitch(client, 1, peeringtest.NewIntroduction())
	if f.RunFor(config.DefaultRecoveryTimeout); len(events) > 0 {
		t.Fatalf("during the pull from the mesh the switch received %v, expected nothing", events)
	}
	if f.answerRequest(mesh, record); !slices.Equal(events, []string{"marker", "rack segments"}) {
		t.Errorf("after the pull from the mesh the switch received %v, expected a marker, its rack's tenant segment, and no copy of the pulled table", events)
	}
}
