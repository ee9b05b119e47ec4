package packet

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"bilvane.example/evpn/api/fabric"
)

var (
	sampleKey   = fabric.Key{VNI: fabric.MaxVNI, MAC: 0x02_00_00_00_00_07}
	sampleFrame = AppendRARP(nil, sampleKey.MAC)
)

// makeSamples returns one packet of each kind, indexed by Kind-1, with every batch full. Those with a LastSeen follow.
func makeSamples() []Packet {
	announcement := Announcement{Key: sampleKey, Sequence: fabric.MaxSequence, Revision: 1 << 60, IP: 5, IsDeleted: true, MayHaveExpired: true}
	ack := Ack{Key: sampleKey, Sequence: 6, WinningSequence: 7, Revision: 8, WinningRevision: 9, IsAccepted: true, IsDeleted: true, IsElsewhere: true}
	return []Packet{
		{Kind: KindLinkFrame, Rack: 1, VNI: 2, IsManaged: true, IsRepeat: true, Stamp: 0xfffe, Frame: sampleFrame},
		{Kind: KindUnicast, VNI: 1, Ingress: 2, SourceRack: 3, Rack: 4, Sequence: 5, IsRedirected: true, Sender: 6, EchoToken: 7, Frame: sampleFrame},
		{
			Kind: KindBroadcast, VNI: fabric.MaxVNI, Ingress: 2, SourceRack: 3, Racks: []fabric.RackID{4, 5, 6, 7, 8, 9, 10, fabric.MaxRackID},
			IsRedirected: true, IsForced: true, Sender: 11, EchoToken: 1 << 63, Frame: sampleFrame,
		},
		{Kind: KindEchoRequest, Sender: 1, EchoToken: 2, IsAlert: true},
		{Kind: KindEchoReply, Sender: 3, EchoToken: 4},
		{Kind: KindProbeRelay, IsOptional: true, Sender: 1, Rack: 2, ReceivedAt: 4, VNI: 3, Frame: sampleFrame},
		{Kind: KindAnnouncements, Rack: 1, Announcements: slices.Repeat([]Announcement{announcement}, MaxAnnouncements)},
		{Kind: KindAcks, Rack: 1, Acks: slices.Repeat([]Ack{ack}, MaxAcks)},
		{Kind: KindPathRequest, Sender: 1, Rack: 2, Ingress: 3, RequestedAt: 4, RelayedAt: 5, IsRelayed: true},
		{Kind: KindPathReply, Sender: 1, Rack: 2, Ingress: 3, RequestedAt: 4, RelayedAt: 5, IsRelayed: true, Quality: LinkGood},
		{Kind: KindPathReply, Rack: 2, RequestedAt: 4, AcceptsReceipts: true},
		{Kind: KindPathReply, Rack: 2, RequestedAt: 4, AcceptsSwitchCounts: true},
		{Kind: KindAcks, Rack: 1, Acks: []Ack{{Key: sampleKey, IsReceipt: true}, {Key: sampleKey, Sequence: 1, IsAccepted: true, HeardSwitchCount: 3}}},
		{Kind: KindHoldover, Rack: 2, ReceivedAt: 1 << 60},
		{Kind: KindFloodLease, Rack: 2, RequestedAt: 1 << 60},
		{Kind: KindFailureNotice, Sender: 1, Suspect: 2},
		{Kind: KindRouteRelay, Sender: 1, Rack: 2, Announcements: []Announcement{announcement}},
		{Kind: KindIdleQuery, Rack: 2, RequestedAt: 3, IdleQuery: IdleQuery{Key: sampleKey, Duration: 4, IsConfirmed: true}},
		{Kind: KindIdleQuery, Rack: 2, RequestedAt: 3, IdleQuery: IdleQuery{Key: sampleKey, Duration: 4, IsAbsent: true, LocationEpochEnd: 5}},
		{Kind: KindMigration, Rack: 1, Target: 2, Key: sampleKey},
		{Kind: KindSettings, Sender: 9, Rack: 1, SourceRack: 3, Target: 2, Key: sampleKey, RequestedAt: 7, Body: []byte("part")},
		{Kind: KindNack, Sender: 1, Target: 2, ExcludedRack: 6, CopyID: CopyID{Switch: 3, Rack: 4, Number: 5}},
		{Kind: KindLinkProbe, Rack: 2, Stamp: 3},
		{Kind: KindLinkAck, Rack: 2, Stamp: 0x300},
		{Kind: KindUnicast, VNI: 1, Ingress: 2, SourceRack: 3, Rack: 4, ExcludedRack: 5, Frame: sampleFrame},
		{Kind: KindNack, Rack: 1, Target: 2, ExcludedRack: 1, CopyID: CopyID{Switch: 3}},
		{Kind: KindLinkFrame, Rack: 1, VNI: 2, CopyID: CopyID{Switch: 3, Number: 1 << 63}, Frame: sampleFrame},
		{Kind: KindLinkFrame, Rack: 1, VNI: 2, LastSeen: LastSeen{Epoch: 3}, CopyID: CopyID{Switch: 3, Rack: 1, Number: 4}, Frame: sampleFrame},
		{Kind: KindUnicast, VNI: 1, Ingress: 2, SourceRack: 3, Rack: 4, CopyID: CopyID{Switch: 2, Number: 5}, Frame: sampleFrame},
		{Kind: KindLinkFrame, Rack: 1, VNI: 2, LastSeen: LastSeen{Epoch: 3, SeenAt: 4, LocationEpoch: 5, Announcement: 6}, Frame: sampleFrame},
		{Kind: KindProbeRelay, Sender: 1, Rack: 2, VNI: 3, LastSeen: LastSeen{Epoch: 3, SeenAt: 4}, Frame: sampleFrame},
		{Kind: KindAnnouncements, Rack: 1, LastSeen: LastSeen{Epoch: 3}, Announcements: slices.Repeat([]Announcement{announcement}, MaxAnnouncements)},
		{Kind: KindPathRequest, Rack: 1, RequestedAt: 2, LastSeen: LastSeen{Epoch: 3}},
	}
}

// formatPacket does not distinguish a nil slice from an empty one.
func formatPacket(packet *Packet) string { return fmt.Sprintf("%+v", *packet) }

func TestRoundTripIntoReusedPacket(t *testing.T) {
	var actual Packet
	for _, expected := range slices.Repeat(makeSamples(), 2) {
		payload := Append(nil, &expected)
		if err := Decode(payload, &actual); err != nil || formatPacket(&actual) != formatPacket(&expected) {
			t.Errorf("got %+v, %v; expected %+v", actual, err, expected)
		}
		if len(payload) > MaxDatagramSize {
			t.Errorf("kind %d: %d bytes exceed %d", expected.Kind, len(payload), MaxDatagramSize)
		}
		if count := testing.AllocsPerRun(10, func() { _ = Decode(Append(payload[:0], &expected), &actual) }); count != 0 {
			t.Errorf("kind %d: %v allocations, expected 0", expected.Kind, count)
		}
	}
}

func TestLargestFrameFitsEveryEncapsulation(t *testing.T) {
	for _, sample := range makeSamples() {
		sample.Frame = make([]byte, DefaultMaxFrameSize)
		if size := len(Append(nil, &sample)); size > MaxDatagramSize {
			t.Errorf("kind %d: %d bytes exceed %d", sample.Kind, size, MaxDatagramSize)
		}
	}
}

func TestGopacketDecodesEveryKindAsGeneve(t *testing.T) {
	for _, sample := range makeSamples() {
		var geneve layers.Geneve
		if err := geneve.DecodeFromBytes(Append(nil, &sample), gopacket.NilDecodeFeedback); err != nil || len(geneve.Options) != 1 {
			t.Fatalf("kind %d: error %v, %d options", sample.Kind, err, len(geneve.Options))
		}
		option := geneve.Options[0]
		if geneve.Version != 0 || geneve.VNI != uint32(sample.VNI) || geneve.OAMPacket == sample.Kind.HasFrame() || !geneve.CriticalOption ||
			option.Class < 0xff00 || option.Type != 0x80|uint8(sample.Kind) || option.Data[0] != formatVersion {
			t.Errorf("kind %d: gopacket decoded %+v with option %+v", sample.Kind, geneve, option)
		}
		if sample.Kind.HasFrame() && (geneve.Protocol != layers.EthernetTypeTransparentEthernetBridging || !bytes.Equal(geneve.Payload, sample.Frame)) {
			t.Errorf("kind %d: protocol %v, payload %x; expected the frame", sample.Kind, geneve.Protocol, geneve.Payload)
		}
	}
}

func TestDecodeRejectsInvalidFields(t *testing.T) {
	for name, test := range map[string]struct {
		kind     Kind
		offset   int
		bytes    []byte
		expected error
	}{
		"Geneve version":       {KindLinkFrame, 0, []byte{0x43}, ErrHeader},
		"protocol":             {KindLinkFrame, 2, []byte{0x08, 0}, ErrHeader},
		"zero VNI":             {KindLinkFrame, 4, []byte{0, 0, 0}, ErrValue},
		"option class":         {KindLinkFrame, 8, []byte{1}, ErrHeader},
		"option type":          {KindLinkFrame, 10, []byte{0xff}, ErrKind},
		"size of another kind": {KindLinkFrame, 10, []byte{0x82}, ErrLength},
		"option length":        {KindLinkFrame, 11, []byte{9}, ErrHeader},
		"format version":       {KindLinkFrame, 12, []byte{1}, ErrVersion},
		"zero rack":            {KindLinkFrame, 19, []byte{0}, ErrValue},
		"rack above 24 bits":   {KindBroadcast, 40, []byte{1}, ErrValue},
		"unicast sequence":     {KindUnicast, 40, []byte{0x80}, ErrValue},
		"link quality":         {KindPathReply, 47, []byte{5}, ErrValue},
		"multicast MAC":        {KindAnnouncements, 24, []byte{1}, ErrValue},
		"probe MAC":            {KindAnnouncements, 24, []byte{probeMACPrefix}, ErrValue},
		"announced sequence":   {KindAnnouncements, 30, []byte{0x80}, ErrValue},
		"winning sequence":     {KindAcks, 38, []byte{0x80}, ErrValue},
	} {
		payload := Append(nil, &makeSamples()[test.kind-1])
		copy(payload[test.offset:], test.bytes)
		if err := Decode(payload, &Packet{}); !errors.Is(err, test.expected) {
			t.Errorf("%s: got %v, expected %v", name, err, test.expected)
		}
	}
}

func TestDecodeRejectsTruncation(t *testing.T) {
	for _, sample := range makeSamples() {
		payload := Append(nil, &sample)
		minimum := headerSizes[sample.Kind] + 4*len(sample.Racks) + min(len(sample.Frame), EthernetHeaderSize)
		for size := range minimum {
			if err := Decode(payload[:size], &Packet{}); !errors.Is(err, ErrLength) {
				t.Errorf("kind %d with %d bytes: got %v, expected %v", sample.Kind, size, err, ErrLength)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, sample := range makeSamples() {
		f.Add(Append(nil, &sample))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var first, second Packet
		vni, sender, frame := PeekFrame(payload)
		if Decode(payload, &first) != nil {
			return
		}
		if vni != first.VNI || !bytes.Equal(frame, first.Frame) || first.Kind == KindUnicast && sender != first.Sender || first.Kind != KindUnicast && sender != 0 {
			t.Fatalf("PeekFrame = %d, %v, %x, expected the fields of %+v", vni, sender, frame, first)
		}
		if sender := PeekEchoReply(payload); first.Kind == KindEchoReply && len(payload) == headerSizes[KindEchoReply] && sender != first.Sender {
			t.Fatalf("PeekEchoReply = %v, expected %v", sender, first.Sender)
		}
		if err := Decode(Append(nil, &first), &second); err != nil || formatPacket(&first) != formatPacket(&second) {
			t.Fatalf("round trip of %+v gave %+v, %v", first, second, err)
		}
	})
}

// BenchmarkReencapsulate measures a switch's codec work for one frame from a link into a tunnel.
func BenchmarkReencapsulate(b *testing.B) {
	for _, size := range []int{minFrameSize, DefaultMaxFrameSize} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			payload := Append(nil, &Packet{Kind: KindLinkFrame, Rack: 1, VNI: 2, Frame: make([]byte, size)})
			var packet Packet
			var buffer []byte
			for b.Loop() {
				if err := Decode(payload, &packet); err != nil {
					b.Fatal(err)
				}
				packet.Kind, packet.SourceRack, packet.Rack = KindUnicast, packet.Rack, 3
				buffer = Append(buffer[:0], &packet)
			}
		})
	}
}
