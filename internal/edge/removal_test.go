package edge

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/link/bfd"
)

func TestRemovalOfWorkingLinkNeedsConsentOfItsRack(t *testing.T) {
	f, sibling := newConvergedFixture(t), remoteAttachment
	settings := f.edge.device.Config
	settings.Links, sibling.Rack = nil, localRack
	if _, err := f.edge.ListLinksToDrain(settings); err == nil {
		t.Error("the last link of a rack with an address may be drained for its removal")
	}
	f.send(&wire.Attachments{Records: []fabric.Attachment{sibling}})
	if racks, err := f.edge.ListLinksToDrain(settings); !slices.Equal(racks, []fabric.RackID{localRack}) {
		t.Errorf("ListLinksToDrain = %v, %v, expected rack %d", racks, err, localRack)
	}
	for _, diagnostic := range []bfd.Diagnostic{bfd.NoDiagnostic, bfd.ConcatenatedPathDown} {
		f.rackBFD.SetDiagnostic(diagnostic)
		f.RunFor(settleTime)
		if err := f.edge.CheckConsent(settings); (err == nil) != (diagnostic != bfd.NoDiagnostic) {
			t.Errorf("with the rack's diagnostic %v, CheckConsent = %v", diagnostic, err)
		}
	}
}

func TestRemovalOfFailedLinkNeedsAnotherThatIsUp(t *testing.T) {
	for _, state := range []fabric.LinkState{fabric.LinkDown, fabric.LinkStandby, fabric.LinkUp} {
		f, sibling := newConvergedFixture(t), remoteAttachment
		settings := f.edge.device.Config
		settings.Links, sibling.Rack, sibling.State = nil, localRack, state
		f.send(&wire.Attachments{Records: []fabric.Attachment{sibling}})
		f.edge.SetCarrier(f.Now, localRack, false)
		if err := f.edge.CheckConsent(settings); (err == nil) != (state == fabric.LinkUp) {
			t.Errorf("beside a link that is %v, CheckConsent = %v", state, err)
		}
	}
}
