package feeds

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
	"bilvane.example/evpn/internal/replication/replica"
)

// recordingOrigin holds the MACs of the routes that have ended.
type recordingOrigin struct{ acknowledged, abandoned []fabric.MAC }

func (*recordingOrigin) ResumeTasks(fabric.Instant) {}

func (origin *recordingOrigin) HandleAcknowledgement(_ fabric.Instant, record *fabric.Address) {
	origin.acknowledged = append(origin.acknowledged, record.MAC)
}

func (origin *recordingOrigin) HandleAbandonment(_ fabric.Instant, record *fabric.Address) {
	origin.abandoned = append(origin.abandoned, record.MAC)
}

// newTestSet returns a set without feeds, so that no route is answered.
func newTestSet() (*Set, *recordingOrigin, fabric.Instant) {
	_, environment := peeringtest.NewHarness()
	d := device.Make(config.Switch{}, environment)
	s, origin := &Set{}, &recordingOrigin{}
	InitSet(s, &d, environment, Consumers{Origin: origin, Client: replica.NewClient(replica.ClientConfig{Parameters: d.Parameters}, nil)})
	return s, origin, environment.Now
}

func advertiseMAC(s *Set, now fabric.Instant, mac fabric.MAC) *Route {
	route := &Route{Record: fabric.Address{Key: fabric.Key{VNI: 100, MAC: mac}, Rack: 1, Sequence: 1}}
	s.AdvertiseRoute(route)
	return route
}

func TestAcknowledgementEndsOnlyItsBatch(t *testing.T) {
	s, origin, now := newTestSet()
	advertiseMAC(s, now, 1)
	canceled := advertiseMAC(s, now, 2)
	s.FlushAdvertisements(now)
	now = now.Add(s.Parameters.BarrierInterval)
	advertiseMAC(s, now, 3)
	s.FlushAdvertisements(now)
	canceled.Cancel()

	// The refusal and the repetition must have no effect.
	for _, ack := range []wire.BarrierAck{{ID: 2, IsRefused: true}, {ID: 1}, {ID: 1}} {
		s.advertiser.receiveAcknowledgement(now, &feed{bit: 1}, &ack)
	}
	if !slices.Equal(origin.acknowledged, []fabric.MAC{1}) {
		t.Errorf("the acknowledged MACs are %v, expected only MAC 1", origin.acknowledged)
	}
	if awaited := s.ListAwaited(); len(awaited) != 1 || awaited[0].MAC != 3 {
		t.Errorf("ListAwaited returned %v, expected only MAC 3", awaited)
	}
}

func TestEndOfLeaseAbandonsEveryRouteOnce(t *testing.T) {
	s, origin, now := newTestSet()
	s.IsOnline = true
	advertiseMAC(s, now, 1)
	s.FlushAdvertisements(now)
	advertiseMAC(s, now, 2)
	advertiseMAC(s, now, 3).Cancel()

	s.updateOnline(now)
	s.updateOnline(now)
	s.advertiser.receiveAcknowledgement(now, &feed{bit: 1}, &wire.BarrierAck{ID: 1})
	slices.Sort(origin.abandoned)
	if !slices.Equal(origin.abandoned, []fabric.MAC{1, 2}) || len(origin.acknowledged) != 0 || s.leaseEpoch != 1 {
		t.Errorf("the origin has %+v in lease epoch %d, expected MACs 1 and 2 abandoned in epoch 1", *origin, s.leaseEpoch)
	}
}

func TestResendDelayDoublesUpToItsLimit(t *testing.T) {
	s, _, now := newTestSet()
	advertiseMAC(s, now, 1)
	s.FlushAdvertisements(now)
	delay := s.Parameters.ResendDelay
	for range 10 {
		now = now.Add(delay)
		s.FlushAdvertisements(now - 1)
		if s.advertiser.progressAt == now-1 {
			t.Fatalf("the route was resent before the delay of %v", delay)
		}
		s.FlushAdvertisements(now)
		if s.advertiser.progressAt != now || !s.IsAcknowledgementOverdue() {
			t.Fatalf("the route was not resent after the delay of %v", delay)
		}
		delay = min(2*delay, maxResendDelay)
	}
}

func TestQuarantinedRouteStaysInItsBatch(t *testing.T) {
	s, origin, now := newTestSet()
	advertiseMAC(s, now, 1).Record.VNI = 7
	advertiseMAC(s, now, 2)
	s.FlushAdvertisements(now)
	s.advertiser.receiveAcknowledgement(now, &feed{bit: 1}, &wire.BarrierAck{ID: 1, ExcludedVNIs: []fabric.VNI{7}})
	if awaited := s.ListAwaited(); !slices.Equal(origin.acknowledged, []fabric.MAC{2}) || len(awaited) != 1 || awaited[0].MAC != 1 {
		t.Errorf("the acknowledged MACs are %v and ListAwaited returned %v, expected MACs 2 and 1", origin.acknowledged, awaited)
	}
}
