package reflector

import (
	"testing"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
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
