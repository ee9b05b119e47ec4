package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

const burstBatchSize, burstBatchCount, loggedBurstSize = 100, 10, 30

// newBurstFixture returns a reflector that logs loggedBurstSize creations a second. Its first switch also has racks 10 to 19.
func newBurstFixture(t *testing.T) *fixture {
	f, racks := newFixture(t), []fabric.RackID{1, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19}
	parameters := f.reflector.parameters
	parameters.CreationRate, parameters.CreationPeerCount, parameters.RackCreationRate, parameters.CreationBurstTime = loggedBurstSize, 1, 1, time.Second
	if err := f.reconfigureSwitches(config.Client{Peer: firstSwitch, Racks: racks}, config.Client{Peer: secondSwitch, Racks: []fabric.RackID{2}}); err != nil {
		t.Fatal(err)
	}
	f.send(f.first, &wire.Hello{Racks: racks})
	return f
}

// newBurstBatch spreads its addresses over segmentCount tenant segments from firstVNI, and over rackCount racks from 10.
func newBurstBatch(batchIndex int, firstVNI fabric.VNI, segmentCount, rackCount int) *wire.Addresses {
	update := newUpdate()
	for index := range burstBatchSize {
		update.Records = append(update.Records, newAddress(firstVNI+fabric.VNI(index%segmentCount), batchIndex*burstBatchSize+index, fabric.RackID(10+index%rackCount), 1))
	}
	return update
}

func TestFabricWideBurstIsNotStreamedAndDelaysOnlyTheJoinsOfItsSource(t *testing.T) {
	const segmentCount, rackCount = 16, 10
	f := newBurstFixture(t)
	for vni := range fabric.VNI(segmentCount) {
		f.send(f.second, newJoin(1+vni))
	}
	for batchIndex := range burstBatchCount {
		if f.send(f.first, newBurstBatch(batchIndex, 1, segmentCount, rackCount)); batchIndex == 0 {
			f.first.Send(newJoin(1))
			f.second.Send(newJoin(100))
		}
	}
	if count := len(f.second.Addresses); count > loggedBurstSize+rackCount {
		t.Errorf("a subscriber was streamed %d addresses of the burst, expected at most %d", count, loggedBurstSize+rackCount)
	}
	source, other := f.reflector.clients[0].replica, f.reflector.clients[1].replica
	if !source.HasRequests() || other.HasRequests() {
		t.Errorf("during the burst its source's join is pending: %t, and another switch's: %t; expected only the source's", source.HasRequests(), other.HasRequests())
	}
	if f.RunFor(2 * f.reflector.parameters.OfferQuietTime); source.HasRequests() {
		t.Error("the source's join is pending after the burst")
	}
}

func TestBurstOfOneTenantOrRackDelaysNoOther(t *testing.T) {
	const otherVNI = 100
	for name, test := range map[string]struct {
		segmentCount, rackCount int
		otherRack               fabric.RackID
		runQueueDepth           int
		minCount, maxCount      int
	}{
		// With spare capacity a tenant segment has its share, and seven times the burst, and half of the common one.
		"one tenant segment on an idle host":   {1, 10, 10, 0, 7 * loggedBurstSize, 9 * loggedBurstSize},
		"one tenant segment on a crowded host": {1, 10, 10, 12, 1, loggedBurstSize / 8},
		"one rack":                             {50, 1, 11, 0, 0, loggedBurstSize + 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newBurstFixture(t)
			f.send(f.second, newJoin(1, otherVNI))
			f.host.depth = test.runQueueDepth
			for batchIndex := range burstBatchCount {
				f.send(f.first, newBurstBatch(batchIndex, 1, test.segmentCount, test.rackCount))
			}
			burstCount := len(f.second.Addresses)
			if burstCount < test.minCount || burstCount > test.maxCount {
				t.Errorf("a subscriber was streamed %d addresses of the burst, expected %d to %d", burstCount, test.minCount, test.maxCount)
			}
			f.send(f.first, newUpdate(newAddress(otherVNI, 1, test.otherRack, 1), newAddress(otherVNI, 2, test.otherRack, 1), newAddress(otherVNI, 3, test.otherRack, 1)), newJoin(otherVNI))
			if count := len(f.second.Addresses) - burstCount; count != 3 {
				t.Errorf("a subscriber was streamed %d addresses of another tenant segment, expected 3", count)
			}
			if f.reflector.clients[0].replica.HasRequests() {
				t.Error("the source's join of another tenant segment is pending")
			}
		})
	}
}

func TestEndedBurstIsOfferedDuringAnother(t *testing.T) {
	const longVNI, shortVNI, batchInterval = 1, 2, 100 * time.Millisecond
	f := newBurstFixture(t)
	f.send(f.second, newJoin(longVNI, shortVNI))
	var offered []fabric.VNI
	f.second.OnMessage = func(message wire.Message) {
		if offer, isOffer := message.(*wire.Offer); isOffer {
			for _, segment := range offer.Segments {
				offered = append(offered, segment.VNI)
			}
		}
	}
	f.send(f.first, newBurstBatch(0, shortVNI, 1, 1), newBurstBatch(1, shortVNI, 1, 1), newBurstBatch(2, shortVNI, 1, 1))
	for batchIndex := range burstBatchCount {
		f.send(f.first, newBurstBatch(batchIndex, longVNI, 1, 1))
		f.RunFor(batchInterval)
	}
	if !slices.Equal(offered, []fabric.VNI{shortVNI}) {
		t.Errorf("during the burst of VNI %d the offers were %v, expected only VNI %d", longVNI, offered, shortVNI)
	}
	if f.RunFor(time.Second); !slices.Equal(offered, []fabric.VNI{shortVNI, longVNI}) {
		t.Errorf("after both bursts the offers were %v, expected one of each", offered)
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
	f, record := newStartingFixture(), newAddress(1, 1, 1, fabric.Sequence(peeringtest.WallClock))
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

func TestTenantBurstHoldsNoJoinAfterABurstOfTheFabric(t *testing.T) {
	const segmentCount, rackCount, burstVNI, otherVNI = 16, 10, 50, 100
	f := newBurstFixture(t)
	for batchIndex := range burstBatchCount {
		f.send(f.first, newBurstBatch(batchIndex, 1, segmentCount, rackCount))
	}
	// The burst of the fabric ends, but the debt of its racks does not.
	f.RunFor(2 * f.reflector.parameters.CreationBurstTime)
	f.host.depth = 12
	f.send(f.first, newBurstBatch(0, burstVNI, 1, rackCount))
	f.send(f.first, newBurstBatch(1, burstVNI, 1, rackCount), newJoin(otherVNI))
	if f.reflector.clients[0].replica.HasRequests() {
		t.Error("the join of another tenant segment waits for the end of the burst")
	}
}

func TestCrowdedHostStreamsLessThanTheShareOfATenant(t *testing.T) {
	const share = 160
	for runQueueDepth, expected := range map[int]int{0: burstBatchSize, 12: share / 4} {
		f := newBurstFixture(t)
		f.reflector.parameters.CreationRate = 8 * share
		f.send(f.second, newJoin(1))
		f.host.depth = runQueueDepth
		if f.send(f.first, newBurstBatch(0, 1, 1, 10)); len(f.second.Addresses) != expected {
			t.Errorf("with a run queue of %d a subscriber was streamed %d addresses, expected %d", runQueueDepth, len(f.second.Addresses), expected)
		}
	}
}
