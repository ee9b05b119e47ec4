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

const feedCount, harnessStep = 64, 10 * time.Millisecond

// feedFixture has feedCount further switches, which import tenant segment 1.
type feedFixture struct {
	*fixture
	// batchTimes and attachmentTimes hold, for each of those switches, when it received such a message.
	batchTimes, attachmentTimes [feedCount][]fabric.Instant
	addressCount                int
}

func newFeedFixture(isActive, sharesHost bool) *feedFixture {
	var clients []config.Client
	for index := range feedCount {
		identity := peeringtest.NewIdentity(uint8(10 + index))
		if sharesHost {
			identity.Address = fabric.Endpoint{IP: self.Address.IP, Port: uint16(5000 + 2*index)}
		}
		clients = append(clients, config.Client{Peer: identity, Racks: []fabric.RackID{fabric.RackID(10 + index)}})
	}
	f := &feedFixture{fixture: newFixtureWithMesh(nil, clients...)}
	f.first, f.second = f.connectSwitch(firstSwitch, 1), f.connectSwitch(secondSwitch, 2)
	var peers []*peeringtest.Peer
	for _, client := range clients {
		peers = append(peers, f.connectSwitch(client.Peer, client.Racks[0]))
	}
	for _, p := range peers {
		p.Send(newJoin(1))
		p.Send(&wire.FeedMode{IsActive: isActive})
	}
	f.RunFor(3 * time.Second)
	for index, p := range peers {
		p.OnMessage = func(message wire.Message) {
			switch message.(type) {
			case *wire.Addresses:
				f.batchTimes[index] = append(f.batchTimes[index], f.Now)
			case *wire.Attachments:
				f.attachmentTimes[index] = append(f.attachmentTimes[index], f.Now)
			}
		}
	}
	return f
}

// runChanges sends changeRate changes a second of 100 addresses, for duration.
func (f *feedFixture) runChanges(changeRate int, duration time.Duration) {
	for range duration / harnessStep {
		update := newUpdate()
		for range changeRate / int(time.Second/harnessStep) {
			f.addressCount++
			update.Records = append(update.Records, newAddress(1, f.addressCount%100, 1, fabric.Sequence(f.addressCount)))
		}
		f.first.Send(update)
		f.RunFor(harnessStep)
	}
}

func TestActiveFeedPausesHalfAsLongWhileWakeUpsAreCheap(t *testing.T) {
	for name, test := range map[string]struct {
		changeRate    int
		sharesHost    bool
		expectedPause time.Duration
	}{
		"few changes":  {400, false, 21 * time.Millisecond},
		"many changes": {1400, false, 42 * time.Millisecond},
		"shared host":  {400, true, 42 * time.Millisecond},
	} {
		f := newFeedFixture(true, test.sharesHost)
		f.runChanges(test.changeRate, 3*time.Second)
		times := f.batchTimes[0][len(f.batchTimes[0])-11:]
		if pause := times[10].Sub(times[0]) / 10; pause < test.expectedPause || pause >= test.expectedPause+harnessStep {
			t.Errorf("%s: mean pause %v, expected %v", name, pause, test.expectedPause)
		}
	}
}

// countDensestWindow returns the most of times that lie within window.
func countDensestWindow(times []fabric.Instant, window time.Duration) (maxCount int) {
	slices.Sort(times)
	for index, start := range times {
		end, _ := slices.BinarySearch(times, start.Add(window))
		maxCount = max(maxCount, end-index)
	}
	return maxCount
}

func TestPeriodicStandbyBatchesAreSpread(t *testing.T) {
	f := newFeedFixture(false, false)
	f.reflector.feed.announceStatus()
	f.runChanges(200, 5*time.Second)
	var lastTimes []fabric.Instant
	for index, times := range f.batchTimes {
		if len(times) < 2 {
			t.Fatalf("feed %d has %d batches in 5 s, expected at least 2", index, len(times))
		}
		lastTimes = append(lastTimes, times[len(times)-1])
	}
	if count := countDensestWindow(lastTimes, 200*time.Millisecond); count > feedCount/3 {
		t.Errorf("%d of %d feeds had their batch within 200 ms, expected at most a third", count, feedCount)
	}
}

func TestAttachmentReachesStandbyFeedsInTurn(t *testing.T) {
	f := newFeedFixture(false, false)
	f.runChanges(1000, time.Second)
	sentAt := f.Now
	f.first.Send(&wire.Attachments{Records: []fabric.Attachment{{Rack: 1, Switch: firstSwitch.RouterID, Endpoint: firstSwitch.Address, Sequence: 1, State: fabric.LinkUp}}})
	f.RunFor(time.Second)
	var arrivalTimes []fabric.Instant
	for index, times := range f.attachmentTimes {
		if len(times) != 1 || times[0].Sub(sentAt) > f.reflector.parameters.LazyInterval+standbyRetryDelay {
			t.Fatalf("feed %d received attachments at %v, expected once within LazyInterval after %v", index, times, sentAt)
		}
		arrivalTimes = append(arrivalTimes, times[0])
	}
	if count := countDensestWindow(arrivalTimes, standbyRetryDelay); count > feedCount/2 {
		t.Errorf("%d of %d feeds were flushed at once, expected at most half", count, feedCount)
	}
}
