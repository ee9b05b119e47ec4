package reflector

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
)

func TestOnlyUnheardThirdPartyRackIsWithdrawn(t *testing.T) {
	const vtep fabric.RouterID = 0xc0000214
	for name, test := range map[string]struct {
		rack                        fabric.RackID
		isMeshComplete, isWithdrawn bool
	}{"removed VTEP": {900, true, true}, "incomplete mesh": {900, false, false}, "rack of another switch": {2, true, false}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			const addressCount = 2 * orphanBudget
			for index := range addressCount {
				record := newAddress(fabric.VNI(100+index%8), index, test.rack, 5)
				f.reflector.server.MergeAddress(f.Now, &record)
			}
			if test.isMeshComplete {
				settings := f.reflector.config
				settings.Mesh = nil
				if err := f.reflector.Reconfigure(f.Now, settings); err != nil {
					t.Fatal(err)
				}
			}
			f.send(f.first, &wire.Attachments{Records: []fabric.Attachment{
				{Rack: test.rack, Switch: vtep, Sequence: 1, Endpoint: fabric.NewThirdPartyEndpoint(vtep), State: fabric.LinkUp},
			}})
			f.RunFor(2 * orphanDelay)
			if count := f.reflector.GetStatus(f.Now).AddressCount; test.isWithdrawn && count != 0 || !test.isWithdrawn && count != addressCount {
				t.Errorf("%d of %d addresses are live, expected a withdrawal: %t", count, addressCount, test.isWithdrawn)
			}
		})
	}
}

func TestAddressesOfRackWithoutAttachmentTimeOutUnlessItIsConfigured(t *testing.T) {
	const rack fabric.RackID = 900
	for name, test := range map[string]struct{ isConfigured, hasAbsentReflector, isWithdrawn bool }{
		"removed rack": {false, false, true}, "rack of a stopped switch": {true, false, false}, "incomplete mesh": {false, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			record := newAddress(100, 1, rack, 5)
			f.reflector.server.MergeAddress(f.Now, &record)
			settings := f.reflector.config
			if !test.hasAbsentReflector {
				settings.Mesh = nil
			}
			if test.isConfigured {
				stopped := config.Peer{RouterID: 0x0a000063, Address: fabric.Endpoint{IP: 0x7f000063, Port: 1800}}
				settings.Switches = append(slices.Clone(settings.Switches), config.Client{Peer: stopped, Racks: []fabric.RackID{rack}})
			}
			if err := f.reflector.Reconfigure(f.Now, settings); err != nil {
				t.Fatal(err)
			}
			f.RunFor(3 * unattachedDelay)
			current, _ := f.reflector.server.GetAddress(record.Key)
			if current.IsTimeout() != test.isWithdrawn || (len(f.reflector.attachments.byRack[rack]) > 0) != test.isConfigured {
				t.Errorf("the record is %+v and the links are %+v, expected %+v", current, f.reflector.attachments.byRack[rack], test)
			}
		})
	}
}

func TestStaticSegmentIsWithdrawnWithLastLinkOfItsRack(t *testing.T) {
	const rack fabric.RackID = 900
	f := newFixture(t)
	settings := f.reflector.config
	settings.Mesh = nil
	if err := f.reflector.Reconfigure(f.Now, settings); err != nil {
		t.Fatal(err)
	}
	vm, static := newAddress(100, 1, rack, 5), newAddress(100, 2, rack, 5)
	static.MAC = packet.GetRackMAC(rack)
	f.reflector.server.MergeAddress(f.Now, &vm)
	f.reflector.server.MergeAddress(f.Now, &static)
	switches := []config.Peer{firstSwitch, secondSwitch}
	for _, member := range switches {
		f.reflector.attachments.applyAttachment(nil, newPlaceholder(rack, config.Client{Peer: member}))
	}
	for index, member := range switches {
		f.reflector.RemoveAttachment(f.Now, rack, member.RouterID)
		f.RunFor(orphanDelay)
		static, _ = f.reflector.server.GetAddress(static.Key)
		if vm, _ = f.reflector.server.GetAddress(vm.Key); vm.IsWithdrawn() || static.IsWithdrawn() != (index == len(switches)-1) {
			t.Errorf("after %d removals the static entry is %+v, and the VM is %+v", index+1, static, vm)
		}
	}
}

func TestSearchForStaticSegmentsIsBoundedAndEnds(t *testing.T) {
	const firstRack, rackCount, segmentCount = 900, 100, 800
	f := newFixture(t)
	r, settings := f.reflector, f.reflector.config
	settings.Mesh = nil
	if err := r.Reconfigure(f.Now, settings); err != nil {
		t.Fatal(err)
	}
	// Only every second rack has a static entry.
	for rack := fabric.RackID(firstRack); rack < firstRack+rackCount; rack++ {
		for _, vni := range listVNIs(segmentCount) {
			record := newAddress(vni, int(rack), rack, 5)
			if vni == segmentCount && rack%2 == 0 {
				record.MAC = packet.GetRackMAC(rack)
			}
			r.server.MergeAddress(f.Now, &record)
		}
		r.attachments.applyAttachment(nil, newPlaceholder(rack, config.Client{Peer: firstSwitch}))
		r.RemoveAttachment(f.Now, rack, firstSwitch.RouterID)
	}
	previousCount := r.addresses.liveCount
	f.BeforeStep = func() {
		if count, limit := previousCount-r.addresses.liveCount, orphanBudget*lookupsPerWithdrawal/segmentCount+1; count > limit {
			t.Fatalf("one step has searched %d racks, expected at most %d", count, limit)
		}
		previousCount = r.addresses.liveCount
	}
	f.RunFor(orphanDelay)
	if expected := rackCount*segmentCount - rackCount/2; r.addresses.liveCount != expected || r.orphans.unattached.checkAt <= f.Now {
		t.Errorf("%d addresses are live, and the next search is in %v; expected %d and a pause", r.addresses.liveCount, r.orphans.unattached.checkAt.Sub(f.Now), expected)
	}
}
