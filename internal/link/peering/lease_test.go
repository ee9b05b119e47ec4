package peering

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/link/bfd"
)

const leaseTestInterval = 50 * time.Millisecond

func convertMilliseconds(count int) fabric.Instant {
	return fabric.Instant(time.Second).Add(time.Duration(count) * time.Millisecond)
}

// receiveEcho gives lease a packet at receivedAt that echoes its stamp of stampedAt, both in milliseconds.
func receiveEcho(lease *Lease, receivedAt, stampedAt int, epoch uint32) {
	lease.ReceiveFields(convertMilliseconds(receivedAt), LeaseFields{Stamp: 1, Echo: makeStamp(convertMilliseconds(stampedAt)), Epoch: epoch})
}

func TestNoExchangeSpansAnInterruption(t *testing.T) {
	for name, test := range map[string]struct {
		resumedAt    int
		hasBFDFailed bool
	}{"silence": {360, false}, "failure of BFD": {300, true}} {
		t.Run(name, func(t *testing.T) {
			lease := NewLease(leaseTestInterval)
			receiveEcho(&lease, 1, 0, 0)
			if test.hasBFDFailed {
				lease.Interrupt()
			}
			if receiveEcho(&lease, test.resumedAt, 250, 0); lease.HasRecentExchange(convertMilliseconds(test.resumedAt)) {
				t.Error("the echo of a stamp from before the end of the interruption counts as an exchange")
			}
			if receiveEcho(&lease, test.resumedAt+1, test.resumedAt, 0); !lease.HasRecentExchange(convertMilliseconds(test.resumedAt + 1)) {
				t.Error("the echo of a stamp from the end of the interruption does not count as an exchange")
			}
		})
	}
}

func TestReflectorRefusesAYoungTokenOfAnInterruptedSwitch(t *testing.T) {
	for name, test := range map[string]struct {
		receivePackets func(*Lease)
		isValid        bool
	}{
		"no interruption":            {func(lease *Lease) { receiveEcho(lease, 200, 0, 0) }, true},
		"silence":                    {func(*Lease) {}, false},
		"old echo after the silence": {func(lease *Lease) { receiveEcho(lease, 390, 0, 0) }, false},
		"renewal after the silence":  {func(lease *Lease) { receiveEcho(lease, 390, 0, 0); receiveEcho(lease, 395, 390, 0) }, true},
		"later epoch":                {func(lease *Lease) { receiveEcho(lease, 200, 0, 1) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			lease, now := NewLease(leaseTestInterval), convertMilliseconds(400)
			receiveEcho(&lease, 1, 0, 0)
			test.receivePackets(&lease)
			lease.ReceiveMessage(now, &wire.Lease{Token: uint32(makeStamp(convertMilliseconds(1)))})
			if isValid := lease.IsValid(now, time.Minute); isValid != test.isValid {
				t.Errorf("IsValid is %v, expected %v", isValid, test.isValid)
			}
		})
	}
}

func TestLeaseFollowsTheLongerIntervalOfTheTwoEnds(t *testing.T) {
	t.Parallel()
	const peerInterval = 2 * time.Second
	p, now := Peering{}, fabric.Instant(time.Hour)
	p.Start(now, fabric.Endpoint{}, testInterval, 1)
	p.ReceiveBFD(now, &bfd.Packet{State: bfd.Down, MyDiscriminator: 2, DetectMultiplier: bfd.DetectMultiplier, DesiredMinTX: peerInterval, RequiredMinRX: peerInterval}, nil)
	if !p.Lease.IsRecent(now.Add(2*peerInterval), now) || p.Lease.IsRecent(now.Add(leaseIntervals*peerInterval), now) {
		t.Errorf("the lease lasts %v, expected %d intervals of %v", p.Lease.duration, leaseIntervals, peerInterval)
	}
}
