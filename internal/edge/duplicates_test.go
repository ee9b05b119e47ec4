package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
)

// duplicateReclaimCount is the number of reclaims that makes an address a duplicate, and starts its backoff.
const duplicateReclaimCount = 3

// reclaimManagedAddress lets remoteRack claim localAddress duplicateReclaimCount times. Each time, localRack announces
// its superseded version after announcementDelay, and goes above the winner once the switch has rejected that.
func (f *fixture) reclaimManagedAddress(t *testing.T, announcementDelay time.Duration) {
	t.Helper()
	own := localAddress
	for index := range duplicateReclaimCount {
		rival := own
		rival.Rack, rival.Sequence = remoteRack, own.Sequence+1
		f.reflector.Send(&wire.Addresses{Records: []fabric.Address{rival}})
		f.ExchangeBytes(f.reflector)
		f.RunFor(announcementDelay)
		f.output = nil
		f.announceRoute(&own)
		f.RunFor(settleTime / 2)
		isRejection := func(ack packet.Ack) bool { return !ack.IsAccepted && ack.WinningSequence == rival.Sequence }
		if !slices.ContainsFunc(f.listSentPackets(packet.KindAcks), func(sent packet.Packet) bool { return slices.ContainsFunc(sent.Acks, isRejection) }) {
			t.Fatalf("reclaim %d: no ack rejects sequence %d in favor of %d", index, own.Sequence, rival.Sequence)
		}
		own.Sequence = rival.Sequence + 1
		f.announceRoute(&own)
		f.RunFor(settleTime)
		if !slices.ContainsFunc(f.reflector.Addresses, func(route fabric.Address) bool { return route.Sequence == own.Sequence }) {
			t.Fatalf("reclaim %d: the routes are %+v, expected sequence %d", index, f.reflector.Addresses, own.Sequence)
		}
	}
}

func TestManagedReclaimsCountAsDuplicateDuringInquiryAndAfterProbes(t *testing.T) {
	for _, delay := range []time.Duration{0, settleTime / 2} {
		f := newConvergedFixture(t)
		f.reclaimManagedAddress(t, delay)
		if duplicates := f.edge.GetDuplicates(); len(duplicates) != 1 || duplicates[0].ReclaimCount != duplicateReclaimCount {
			t.Errorf("after a delay of %v the duplicates are %+v, expected one with %d reclaims", delay, duplicates, duplicateReclaimCount)
		}
	}
}
