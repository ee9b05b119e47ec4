package operatorcmd

import (
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

func TestTableGroupsEqualAnswers(t *testing.T) {
	current := []api.AddressInfo{{
		Address: fabric.Address{Key: fabric.Key{VNI: 7}, IP: 10<<24 | 9, Rack: 2, Sequence: 5},
		Members: []api.MemberInfo{{Switch: 10<<24 | 1, State: "up"}},
	}}
	stale := []api.AddressInfo{{Address: fabric.Address{Key: fabric.Key{VNI: 7}, Rack: 1, Sequence: 4, WithdrawnAt: 1}}}
	var output strings.Builder
	err := writeTable(&output, groupRows([]nodeAnswer[[]api.AddressInfo]{
		{Node: "switch-0", Result: current},
		{Node: "switch-1", Result: stale},
		{Node: "switch-2", Result: current},
		{Node: "switch-3"},
		{Node: "switch-4", Result: current},
	}, formatAddress, true))
	const expected = `NODE                   VNI  IP        STATE      RACK  SEQUENCE  DF  ATTACHMENTS
switch-0 and 2 others  7    10.0.0.9  live       2     5         -   10.0.0.1 up (unreachable)
switch-1               7    -         withdrawn  1     4         -   -
`
	if err != nil || output.String() != expected {
		t.Errorf("writeTable returned %v and printed:\n%s", err, &output)
	}
}
