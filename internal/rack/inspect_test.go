package rack

import (
	"slices"
	"testing"

	"bilvane.example/evpn/internal/node"
)

func TestUnsettledHostNamesItsLinks(t *testing.T) {
	f := newFixture(t, nil)
	var linkReasons node.Reasons
	for _, link := range f.host.GetLinks() {
		f.host.SetCarrier(f.Now, testRack, link.Switch, false)
		linkReasons = append(linkReasons, node.Reason{Kind: node.ReasonLinkDown, Rack: testRack, Peer: link.Switch})
		var expected node.Reasons
		expected.AddIf(len(linkReasons) == linkCount, node.Reason{Kind: node.ReasonRackUnattached, Rack: testRack})
		expected = append(expected, linkReasons...)
		if status := f.getStatus(); status.IsSettled || !slices.Equal(status.Reasons, expected) {
			t.Errorf("settled is %t with the reasons %q, expected %q", status.IsSettled, status.Reasons, expected)
		}
	}
}
