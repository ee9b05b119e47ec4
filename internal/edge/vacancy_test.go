package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

func TestOnlyCurrentTableWithoutLocationAnswersVacancyQuery(t *testing.T) {
	f, tombstone := newConvergedFixture(t), remoteAddress
	expectVacancy := func(situation string, expected bool) {
		t.Helper()
		query := packet.Packet{Kind: packet.KindAnnouncements, Rack: localRack, Announcements: []packet.Announcement{packet.NewVacancyQuery(tombstone.Key)}}
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &query))
		isAnswered := slices.ContainsFunc(f.listSentPackets(packet.KindAcks), func(sent packet.Packet) bool {
			return slices.Contains(sent.Acks, packet.NewVacancy(tombstone.Key))
		})
		if isAnswered != expected {
			t.Errorf("%s: isAnswered is %t, expected %t", situation, isAnswered, expected)
		}
	}
	expectVacancy("in another rack", false)
	tombstone.Withdraw(f.edge.device.Clock.Read(f.Now), false)
	f.send(&wire.Addresses{Records: []fabric.Address{tombstone}})
	expectVacancy("withdrawn", true)
	tombstone.MAC++
	expectVacancy("without a record", false)
	tombstone.MAC--
	f.reflector.IsClosed = true
	f.RunFor(time.Second)
	expectVacancy("cut off", false)
}
