package deploy

import (
	"fmt"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/fabric"
)

func TestRemoveDeletesEntriesAndReferences(t *testing.T) {
	withAnchors := strings.NewReplacer("segments: [100-199]", "segments: &tenants [100-199]", "[leaf-2],", "[leaf-2], segments: *tenants,").Replace(testInventory)
	for _, test := range []struct {
		text     string
		removal  Removal
		expected string
	}{
		{testInventory, Removal{Names: []string{"rr-3", "leaf-1"}}, "[rr-1[] rr-2[] leaf-2[1 2] racks-1[1 2]]"},
		{testInventory, Removal{Racks: []fabric.RackID{1, 2}}, "[rr-1[] rr-2[] rr-3[] leaf-1[] leaf-2[]]"},
		{testInventory, Removal{Names: []string{"leaf-2"}, Racks: []fabric.RackID{2}}, "[rr-1[] rr-2[] rr-3[] leaf-1[1] racks-1[1]]"},
		{withAnchors, Removal{Racks: []fabric.RackID{1}}, "[rr-1[] rr-2[] rr-3[] leaf-1[] leaf-2[2] racks-1[2]]"},
		{testInventory, Removal{Names: []string{"leaf-2"}}, "rack 2 would have no switch"},
		{testInventory, Removal{Names: []string{"rr-1", "rr-2", "rr-3"}}, "expected at least one reflector"},
	} {
		source, err := parseInventory("inventory.yaml", []byte(test.text))
		if err != nil {
			t.Fatal(err)
		}
		var members []string
		remaining, err := source.Remove(test.removal)
		if err == nil {
			for _, member := range remaining.ListMembers() {
				members = append(members, fmt.Sprintf("%s%v", member.Name, member.Racks))
			}
		}
		if result := fmt.Sprint(members, err); !strings.Contains(result, test.expected) {
			t.Errorf("without %+v: %s, expected %s", test.removal, result, test.expected)
		}
	}
}
