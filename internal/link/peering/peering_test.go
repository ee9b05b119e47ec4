package peering

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/link/bfd"
)

func TestHandshakeReplacesTheDiscriminatorOfAnEarlierConnection(t *testing.T) {
	const interval, own, earlier, current = 50 * time.Millisecond, 1, 2, 3
	p, now := Peering{bfd: bfd.NewSession(own, interval), interval: interval}, fabric.Instant(time.Second)
	receive := func(state bfd.State, sender, addressee bfd.Discriminator) {
		p.ReceiveBFD(now, &bfd.Packet{State: state, MyDiscriminator: sender, YourDiscriminator: addressee, DetectMultiplier: bfd.DetectMultiplier}, nil)
	}
	receive(bfd.Init, earlier, own)
	if receive(bfd.Down, current, 0); !p.bfd.IsUp() {
		t.Fatal("a packet with another discriminator has ended a session whose peer is heard")
	}
	now = now.Add(bfd.DetectMultiplier * interval)
	receive(bfd.Down, current, 0)
	receive(bfd.Down, current, 0)
	var sent bfd.Packet
	if err := bfd.Decode(p.bfd.AppendPacket(now, nil), &sent); err != nil || sent.State != bfd.Init || sent.YourDiscriminator != current {
		t.Errorf("the session sends %+v (%v), expected state Init for discriminator %d", sent, err, current)
	}
}
