package rack

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/codec/packet"
)

func TestUnsettledHostNamesItsLinks(t *testing.T) {
	f := newFixture(t, nil)
	var linkReasons api.Reasons
	for _, link := range f.host.GetLinks() {
		f.host.SetCarrier(f.Now, testRack, link.Switch, false)
		linkReasons = append(linkReasons, api.Reason{Kind: api.ReasonLinkDown, Rack: testRack, Peer: link.Switch})
		var expected api.Reasons
		expected.AddIf(len(linkReasons) == linkCount, api.Reason{Kind: api.ReasonRackUnattached, Rack: testRack})
		expected = append(expected, linkReasons...)
		if status := f.getStatus(); status.IsSettled || !slices.Equal(status.Reasons, expected) {
			t.Errorf("settled is %t with the reasons %q, expected %q", status.IsSettled, status.Reasons, expected)
		}
	}
}

func TestBlockedAnnouncementIsNotReportedAsPending(t *testing.T) {
	f, vm := newManagedFixture(t)
	expectReason := func(phase string, expected api.ReasonKind) {
		t.Helper()
		if reasons := f.getStatus().Reasons; len(reasons) == 0 || reasons[len(reasons)-1].Kind != expected || slices.ContainsFunc(reasons[:len(reasons)-1],
			func(reason api.Reason) bool { return reason.Count > 0 }) {
			t.Errorf("%s: the reasons are %q, expected %s as the last", phase, reasons, expected)
		}
	}
	f.deliverAcks(packet.NewDeferral(getKey(vm)))
	f.RunFor(10 * time.Second)
	expectReason("after a deferral", api.ReasonVMsDuplicate)
	f.deliverAck(vm, 10, 10, false)
	expectReason("after another verdict", api.ReasonAnnouncementsPending)
	for _, link := range f.host.GetLinks() {
		f.host.SetCarrier(f.Now, testRack, link.Switch, false)
	}
	expectReason("without a link", api.ReasonLinkDown)
}
