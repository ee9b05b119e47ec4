package reflector

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

func TestOnlyTheRemovalOfAnExpiredRackWithdrawsItsAddresses(t *testing.T) {
	f, record := newFixture(t), newAddress(100, 1, 1, 5)
	f.send(f.first, newUpdate(record))
	for index, step := range []struct {
		link                     fabric.Attachment
		isPresented, isWithdrawn bool
	}{
		{fabric.Attachment{IsExpired: true}, false, false},
		{fabric.Attachment{State: fabric.LinkUp}, true, false},
		{fabric.Attachment{IsRemoved: true}, true, false},
		{fabric.Attachment{IsExpired: true}, false, false},
		{fabric.Attachment{IsRemoved: true}, false, true},
	} {
		link := step.link
		link.Rack, link.Switch, link.Endpoint, link.Sequence = 1, firstSwitch.RouterID, firstSwitch.Address, fabric.Sequence(f.GetFabricTime())
		f.send(f.first, &wire.Attachments{Records: []fabric.Attachment{link}})
		f.RunFor(10 * time.Second)
		info, _ := f.reflector.GetAddress(record.Key)
		stored, _ := f.reflector.server.GetAddress(record.Key)
		count := f.reflector.GetStatus(f.Now).AddressCount
		if (info.Location() == 1) != step.isPresented || (count == 1) != step.isPresented || stored.IsWithdrawn() != step.isWithdrawn {
			t.Errorf("step %d: presented %+v, stored %+v and counted %d, expected %+v", index, info.Address, stored, count, step)
		}
	}
}

func TestSwitchRestoresOnlyTheExpiryOfALinkWithoutARecord(t *testing.T) {
	for name, step := range map[string]struct {
		linkSwitch         fabric.RouterID
		isKnown, isExpired bool
	}{
		"no record":      {linkSwitch: firstSwitch.RouterID, isExpired: true},
		"earlier record": {linkSwitch: firstSwitch.RouterID, isKnown: true},
		"unknown switch": {linkSwitch: firstSwitch.RouterID + 100},
	} {
		f := newFixture(t)
		link := fabric.Attachment{Rack: 1, Switch: step.linkSwitch, Endpoint: firstSwitch.Address, Sequence: fabric.Sequence(f.GetFabricTime())}
		if step.isKnown {
			f.send(f.first, &wire.Attachments{Records: []fabric.Attachment{link}})
		}
		link.Sequence, link.IsExpired = link.Sequence+1, true
		f.send(f.second, &wire.Attachments{Records: []fabric.Attachment{link}})
		if isExpired := f.reflector.GetAddressView().Expired.Contains(1); isExpired != step.isExpired {
			t.Errorf("%s: rack 1 is expired: %t, expected %t", name, isExpired, step.isExpired)
		}
	}
}
