// Package device holds what the components of one edge switch share: its settings, its interfaces to the
// outside, its counters, and its standing with the reflectors. It has no protocol logic of its own.
package device

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/clock"
)

// Device is shared by pointer.
type Device struct {
	Config     config.Switch
	Parameters *tuning.Parameters
	Network    node.Network
	Observer   node.Observer
	Logger     *slog.Logger
	Random     *rand.Rand
	// Sealing may be nil.
	Sealing node.Sealing
	// Arrivals may be nil. InputDelay is the least time for which the datagram being handled has waited in its socket.
	Arrivals   node.ArrivalClock
	InputDelay time.Duration
	// RecordLog may be nil.
	RecordLog RecordLog
	// Phase is a constant in [0, 1), which spreads the periodic work of different switches.
	Phase float64
	Clock clock.Clock
	Stall bfd.StallDetector
	Service
	// Networks has the records of every network. Only the feeds change it.
	Networks vrf.Table
	// IsTracing means that the frame being forwarded is an operator's trace, which must change no state.
	IsTracing bool

	Counters Counters
	Drops    [node.DropReasonCount]uint64
	// The latencies run from the time in a record's sequence number to its arrival.
	AddressLatency, WithdrawalLatency node.LatencyHistogram

	hostOverload hostOverload
}

// Service is what the switch has from its reflectors. Only the feeds change it.
type Service struct {
	// HasTable is set by the first complete synchronization.
	HasTable bool
	// HasFilledTable is set once no table is being filled. Until then racks prefer any sibling, which needs no reflector for an idle destination.
	HasFilledTable bool
	// IsLearning is set with HasTable, or earlier for reflectors that can recover only from the racks.
	IsLearning bool
	// AreLinksEnabled is set with IsLearning, or earlier for a rack that has no other switch.
	AreLinksEnabled bool
	// IsServing means that some feed is synchronized.
	IsServing bool
	// IsOnline means IsLearning, and that there is a lease for new routes.
	IsOnline bool
	// FollowsCompleteMesh means that the reflector of some synchronized feed reaches every other.
	FollowsCompleteMesh bool
	// IsClockStale means that a reflector's clock has taken a large step since the last sample.
	IsClockStale bool
	// IsLostTimeUnreported means that the reflectors have yet to be sent the result of Clock.ReadLostTime.
	IsLostTimeUnreported bool
	// IsAnswered means that some reflector answers the switch, though possibly too late for IsOnline.
	IsAnswered bool
	// ExchangedAt precedes the current isolation, if there is one: a reflector answered a packet that was sent then.
	ExchangedAt fabric.Instant
	// DefaultRoundTrip is that of the most distant site. It is assumed for a switch that has not answered yet.
	DefaultRoundTrip time.Duration
}

// MayGetRecords reports whether a frame should wait for a join or a lookup. The detection of an isolation can be false, so that ends only after tuning.PathHoldDown.
func (s *Service) MayGetRecords(now fabric.Instant) bool {
	return s.IsOnline || !s.IsLearning || now.Sub(s.ExchangedAt) < tuning.PathHoldDown
}

// IsMeshComplete reports whether the switch exchanges changes with every reflector of the fabric.
func (s *Service) IsMeshComplete() bool { return s.IsOnline && s.FollowsCompleteMesh }

// Make returns the device of a switch that has just started.
func Make(settings config.Switch, environment node.Environment) Device {
	random := rand.New(rand.NewPCG(environment.Seed, uint64(settings.RouterID)))
	return Device{
		Config:     settings,
		Parameters: cmp.Or(environment.Tuning, tuning.GetDefaults()),
		Network:    environment.Network,
		Observer:   environment.Observer,
		Logger:     environment.Logger,
		Random:     random,
		Arrivals:   environment.Arrivals,
		Phase:      random.Float64(),
		Clock:      clock.New(environment.Now, environment.WallClock),
		Stall:      bfd.StallDetector{Host: environment.Host},
		Sealing:    environment.Sealing,
	}
}

// SendPacket encodes p and sends it as one datagram.
func (d *Device) SendPacket(channel node.Channel, to fabric.Endpoint, p *packet.Packet) {
	d.Network.Send(channel, to, packet.Append(d.Network.GetSendBuffer(), p))
}

// GetSendTime returns the date of a multicast frame that enters the fabric now, or zero without fabric time.
func (d *Device) GetSendTime(now fabric.Instant) packet.SendTime {
	if d.Clock.IsProvisional() {
		return 0
	}
	return packet.NewSendTime(d.Clock.Read(now))
}

// GetAge returns the fabric time that has passed since sequence.
func (d *Device) GetAge(now fabric.Instant, sequence fabric.Sequence) time.Duration {
	return time.Duration(d.Clock.Read(now) - fabric.Timestamp(sequence))
}

// CheckLostTime postpones claims if fabric time has jumped back, until the reflectors have had the chance to restore it.
func (d *Device) CheckLostTime(now fabric.Instant) {
	if d.Clock.ReadLostTime(now) != 0 {
		d.IsClockStale, d.IsLostTimeUnreported = true, true
	}
}
