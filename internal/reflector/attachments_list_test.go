package reflector

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func TestChangedAttachmentUpdatesTheListInPlace(t *testing.T) {
	table := &newFixtureWithMesh(nil).reflector.attachments
	var expected []fabric.Attachment
	for index := range 6 {
		expected = append(expected, fabric.Attachment{Rack: fabric.RackID(1 + index/2), Switch: fabric.RouterID(1 + index%2), Sequence: 1})
		table.mergeAttachment(&expected[index])
	}
	list := table.listAttachments()
	expected[3].Sequence++
	if table.mergeAttachment(&expected[3]); !slices.Equal(list, expected) || &table.listAttachments()[0] != &list[0] {
		t.Errorf("the list is %v or was built again, expected %v", list, expected)
	}
}
