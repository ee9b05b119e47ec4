package edge

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

type discardNetwork struct{ node.Network }

var discardedDatagram [packet.MaxDatagramSize]byte

func (discardNetwork) GetSendBuffer() []byte { return discardedDatagram[:0] }

func (discardNetwork) Send(node.Channel, fabric.Endpoint, []byte) {}

// limitFixture is an online switch with one rack, whose time stands still unless a test moves it.
type limitFixture struct {
	*Switch
	t   *testing.T
	now fabric.Instant
	log bytes.Buffer
}

func newLimitFixture(t *testing.T, limits config.SwitchLimits, segments ...config.VNIRange) *limitFixture {
	fixture := &limitFixture{t: t, now: fabric.Instant(time.Hour)}
	settings := config.Switch{Router: config.Router{RouterID: 1}, Limits: limits, Links: []config.Link{{Rack: 1, Segments: segments}}}
	settings.ApplyDefaults()
	fixture.Switch = New(settings, node.Environment{
		Network: discardNetwork{}, Observer: node.NopObserver{}, Logger: slog.New(slog.NewTextHandler(&fixture.log, nil)), Now: fixture.now,
	})
	fixture.device.HasTable, fixture.device.IsLearning, fixture.device.AreLinksEnabled, fixture.device.IsOnline = true, true, true, true
	return fixture
}

func makeKey(vni fabric.VNI, index int) fabric.Key {
	return fabric.Key{VNI: vni, MAC: 2<<40 | fabric.MAC(index)}
}

func (fixture *limitFixture) receivePacket(input packet.Packet) {
	input.Rack = 1
	fixture.HandleDatagram(fixture.now, node.DataChannel, fabric.Endpoint{}, packet.Append(nil, &input))
}

// announceVMs announces the odd indexes as managed VMs, and the even ones by gratuitous ARP.
func (fixture *limitFixture) announceVMs(vni fabric.VNI, first, count int) {
	for index := first; index < first+count; index++ {
		if key := makeKey(vni, index); index%2 == 1 {
			fixture.receivePacket(packet.Packet{Kind: packet.KindAnnouncements, Announcements: []packet.Announcement{{Key: key, Sequence: 5}}})
		} else {
			fixture.receivePacket(packet.Packet{Kind: packet.KindLinkFrame, VNI: vni, IsRepeat: true, Frame: packet.AppendGratuitousARP(nil, key.MAC, 1)})
		}
	}
}

func (fixture *limitFixture) sendBroadcasts(vni fabric.VNI, count int) {
	frame := append(makeKey(vni, 1).MAC.AppendTo(bytes.Repeat([]byte{0xff}, 6)), make([]byte, 48)...)
	for range count {
		fixture.receivePacket(packet.Packet{Kind: packet.KindLinkFrame, VNI: vni, Frame: frame})
	}
}

func (fixture *limitFixture) expectState(taskCount int, reason node.DropReason, dropCount uint64) {
	fixture.t.Helper()
	if fixture.learner.CountTasks() != taskCount || fixture.device.Drops[reason] != dropCount {
		fixture.t.Fatalf("%d tasks and %d drops for %v, expected %d and %d", fixture.learner.CountTasks(), fixture.device.Drops[reason], reason, taskCount, dropCount)
	}
}

func (fixture *limitFixture) expectOneLogLine(text string) {
	fixture.t.Helper()
	if log := fixture.log.String(); strings.Count(log, text) != 1 {
		fixture.t.Errorf("expected %q once in the log:\n%s", text, log)
	}
}

func TestRackUsesOnlyPermittedSegments(t *testing.T) {
	fixture := newLimitFixture(t, config.SwitchLimits{}, config.VNIRange{First: 10, Last: 11}, config.VNIRange{First: 20, Last: 20})
	for _, vni := range []fabric.VNI{9, 10, 11, 12, 19, 20, 21} {
		fixture.announceVMs(vni, 1, 2)
	}
	fixture.expectState(6, node.DropSegmentDenied, 8)
	fixture.links.Deliver(fixture.links.List()[0], 12, make([]byte, 60))
	fixture.expectState(6, node.DropSegmentDenied, 9)
	if count := fixture.tenants.Count(); count != 3 {
		t.Errorf("imported %d tenant segments, expected 3", count)
	}
	fixture.expectOneLogLine("not in the link's segments")
}

func TestDefaultLimitsPassColdStartOfFullRack(t *testing.T) {
	fixture := newLimitFixture(t, config.SwitchLimits{})
	fixture.announceVMs(10, 1, config.DefaultAddressesPerRack)
	fixture.announceVMs(10, 1, config.DefaultAddressesPerRack)
	fixture.expectState(config.DefaultAddressesPerRack, node.DropRateLimit, 0)
}

func TestLearningRateSparesOtherTenants(t *testing.T) {
	fixture := newLimitFixture(t, config.SwitchLimits{AddressesPerRack: 10, LearningRate: 4})
	fixture.announceVMs(10, 1, 100)
	fixture.expectState(10, node.DropRateLimit, 90)
	fixture.announceVMs(11, 1, 10)
	fixture.expectState(20, node.DropRateLimit, 90)
	fixture.announceVMs(12, 1, 1)
	fixture.expectState(20, node.DropRateLimit, 91)
	fixture.now = fixture.now.Add(time.Second)
	fixture.announceVMs(10, 200, 5)
	fixture.expectState(24, node.DropRateLimit, 92)
	fixture.expectOneLogLine("limits.learning_rate")
}

func TestFullRackRefusesOnlyNewAddresses(t *testing.T) {
	fixture := newLimitFixture(t, config.SwitchLimits{AddressesPerRack: 2})
	tenant := fixture.tenants.Join(fixture.now, 10)
	for index := 1; index <= 2; index++ {
		fixture.mergeRecord(fixture.now, tenant, &fabric.Address{Key: makeKey(10, index), Sequence: 1, Rack: 1, IP: fabric.IPv4(3 - index)})
	}
	fixture.announceVMs(10, 1, 4)
	fixture.expectState(1, node.DropAddressLimit, 2)
	fixture.mergeRecord(fixture.now, tenant, &fabric.Address{Key: makeKey(10, 2), Sequence: 2, Rack: 2, IP: 1})
	fixture.announceVMs(10, 3, 1)
	fixture.expectState(2, node.DropAddressLimit, 2)
	fixture.expectOneLogLine("limits.addresses_per_rack")
}

func TestBroadcastRateSparesOtherTenants(t *testing.T) {
	fixture := newLimitFixture(t, config.SwitchLimits{BroadcastRate: 10})
	fixture.sendBroadcasts(10, 100)
	fixture.sendBroadcasts(11, 10)
	if fixture.expectState(2, node.DropRateLimit, 90); fixture.device.Counters.Flooded != 20 {
		t.Errorf("flooded %d frames, expected 20", fixture.device.Counters.Flooded)
	}
	fixture.expectOneLogLine("limits.broadcast_rate")
}

func TestFullRackAdmitsSmallTenantSegmentsUpToTwiceItsLimit(t *testing.T) {
	fixture := newLimitFixture(t, config.SwitchLimits{AddressesPerRack: 8})
	fillRack := func(vni fabric.VNI, count int) {
		for index := 1; index <= count; index++ {
			fixture.mergeRecord(fixture.now, fixture.tenants.Join(fixture.now, vni), &fabric.Address{Key: makeKey(vni, index), Sequence: 1, Rack: 1, IP: 1})
		}
	}
	fillRack(10, 8)
	fixture.announceVMs(10, 101, 1)
	fixture.announceVMs(11, 101, 1)
	fixture.expectState(1, node.DropAddressLimit, 1)
	fillRack(12, 8)
	fixture.announceVMs(13, 101, 1)
	fixture.expectState(1, node.DropAddressLimit, 2)
}

func TestSeveralTenantsAtTheirRateSpareAnother(t *testing.T) {
	const rate, floodingCount, quietVNI, stepCount = 1600, 8, 99, 1000
	fixture := newLimitFixture(t, config.SwitchLimits{BroadcastRate: rate})
	for step := range stepCount {
		for vni := range fabric.VNI(floodingCount) {
			fixture.sendBroadcasts(1+vni, rate/100)
		}
		dropCount := fixture.device.Drops[node.DropRateLimit]
		if fixture.sendBroadcasts(quietVNI, 1); fixture.device.Drops[node.DropRateLimit] != dropCount {
			t.Fatalf("step %d: a tenant segment is refused at 100 broadcasts per second", step)
		}
		fixture.now = fixture.now.Add(10 * time.Millisecond)
	}
	// The rack's rate for 10 s, and its burst with the reserve.
	if flooded, limit := fixture.device.Counters.Flooded, uint64(2*rate*10+3*rate); flooded > limit {
		t.Errorf("flooded %d frames, expected at most %d", flooded, limit)
	}
}

func (fixture *limitFixture) reloadConfig(change func(*config.Switch)) {
	fixture.t.Helper()
	settings := fixture.device.Config
	change(&settings)
	if err := fixture.Reconfigure(fixture.now, settings); err != nil {
		fixture.t.Fatal(err)
	}
}

func TestRaisedRatesApplyAtOnce(t *testing.T) {
	fixture := newLimitFixture(t, config.SwitchLimits{AddressesPerRack: 10, LearningRate: 1, BroadcastRate: 1})
	fixture.announceVMs(10, 1, 10)
	fixture.sendBroadcasts(10, 1)
	fixture.reloadConfig(func(*config.Switch) {})
	fixture.announceVMs(10, 11, 1)
	fixture.expectState(10, node.DropRateLimit, 1)
	fixture.reloadConfig(func(settings *config.Switch) {
		settings.Limits.LearningRate, settings.Limits.BroadcastRate = 1000, 1000
	})
	fixture.now = fixture.now.Add(10 * time.Millisecond)
	fixture.announceVMs(10, 11, 5)
	fixture.sendBroadcasts(10, 100)
	fixture.expectState(15, node.DropRateLimit, 1)
}

func TestStaticSegmentsCountAsNoAddressOfTheirRack(t *testing.T) {
	fixture := newLimitFixture(t, config.SwitchLimits{AddressesPerRack: 2})
	for vni := fabric.VNI(1); vni <= 4; vni++ {
		record := fabric.Address{Key: fabric.Key{VNI: vni, MAC: packet.GetRackMAC(1)}, Sequence: 1, Rack: 1}
		fixture.mergeRecord(fixture.now, fixture.tenants.Join(fixture.now, vni), &record)
	}
	fixture.announceVMs(1, 1, 1)
	fixture.expectState(1, node.DropAddressLimit, 0)
	fixture.reloadConfig(func(settings *config.Switch) { settings.Links = nil })
}
