package deploy

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bilvane.example/evpn/api/fabric"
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

func TestRemoveKeepsEntriesThatShareAMapping(t *testing.T) {
	// Without its own list, racks-2 would get that of the merged mapping.
	text := strings.NewReplacer("  - name: racks-1\n", "  - &host\n    name: racks-1\n",
		"\nswitches:\n", "\n  - {<<: *host, name: racks-2, listen: '192.0.2.12:4800', racks: [{id: 3, switches: [leaf-1]}]}\nswitches:\n").Replace(testInventory)
	source, err := parseInventory("inventory.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	for rack, expected := range map[fabric.RackID]string{1: "racks-1[2] racks-2[3] ", 3: "racks-1[1 2] "} {
		remaining, err := source.Remove(Removal{Racks: []fabric.RackID{rack}})
		if err != nil {
			t.Fatal(err)
		}
		hosts := ""
		for _, member := range remaining.ListMembers()[5:] {
			hosts += fmt.Sprintf("%s%v ", member.Name, member.Racks)
		}
		if hosts != expected || strings.Contains(string(remaining.text), "!!merge") {
			t.Errorf("without rack %d: %s, expected %s, in\n%s", rack, hosts, expected, remaining.text)
		}
	}
}

func TestSaveKeepsConcurrentEdit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "inventory.yaml")
	source, err := parseInventory(path, []byte(testInventory))
	if err == nil {
		source, err = source.Remove(Removal{Names: []string{"rr-1"}})
	}
	if err := errors.Join(err, os.WriteFile(path, []byte(testInventory+"address_timeout: 1h\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if source.Save() == nil {
		t.Error("Save replaced a file that was edited after its loading")
	}
}

func TestRemoveKeepsCommentAboveDeletedEntry(t *testing.T) {
	text := strings.NewReplacer("  - {name: rr-1", "  # First row\n  - {name: rr-1", "  - {name: rr-2", "  # New machine\n  - {name: rr-2").Replace(testInventory)
	source, err := parseInventory("inventory.yaml", []byte(text))
	if err == nil {
		source, err = source.Remove(Removal{Names: []string{"rr-1"}})
	}
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(string(source.text), "  # First row\n  # New machine\n") {
		t.Errorf("a comment is lost in\n%s", source.text)
	}
}

// A comment is inserted above each line in turn, with the indentation of that line and of the previous one.
func TestRemoveKeepsEveryCommentLine(t *testing.T) {
	const comment = "# - {name: spare}"
	blockStyle := strings.Replace(testInventory, `{name: leaf-1, router_id: 10.0.0.1, listen: "192.0.2.11:4789", site: 1}`,
		"name: leaf-1\n    router_id: 10.0.0.1\n    listen: 192.0.2.11:4789", 1)
	lines := strings.SplitAfter(blockStyle, "\n")
	for _, removal := range []Removal{
		{Names: []string{"rr-3"}}, {Names: []string{"leaf-1"}}, {Racks: []fabric.RackID{2}}, {Racks: []fabric.RackID{1, 2}},
		{Names: []string{"leaf-2"}, Racks: []fabric.RackID{2}},
	} {
		for index := 1; index < len(lines); index++ {
			for _, model := range lines[index-1 : index+1] {
				indentation := model[:len(model)-len(strings.TrimLeft(model, " "))]
				text := strings.Join(lines[:index], "") + indentation + comment + "\n" + strings.Join(lines[index:], "")
				source, err := parseInventory("inventory.yaml", []byte(text))
				if err == nil {
					source, err = source.Remove(removal)
				}
				if err != nil {
					t.Fatalf("without %+v: %v, for\n%s", removal, err, text)
				}
				if count := strings.Count(string(source.text), comment); count != 1 {
					t.Errorf("without %+v, the comment above line %d occurs %d times in\n%s", removal, index+1, count, source.text)
				}
			}
		}
	}
}
