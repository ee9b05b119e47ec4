package deploy

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

const partialTestRouters = `asn: 65000
tls_directory: /etc/pki
# rack_processes:
#   - in a comment
reflectors: [{name: rr, router_id: 10.255.0.1, listen: "10.0.0.1:1790"}]
switches: [{name: leaf, router_id: 10.0.0.1, listen: "10.0.0.1:1800"}]
`

func formatRackProcesses(format, separator string, count int) string {
	entries := make([]string, count)
	for index := range entries {
		id := index + 1
		entries[index] = strings.NewReplacer("ID", fmt.Sprint(id), "IP", fabric.IPv4(11<<24|id).String()).Replace(format)
	}
	return strings.Join(entries, separator)
}

func TestPartialInventoryEqualsFullOne(t *testing.T) {
	const flowEntry = `{"name": "server-ID", "listen": "IP:1900", "racks": [{"id": ID, "switches": ["leaf"]}]}`
	block := formatRackProcesses("  - name: server-ID\n\n# id: 12\n    listen: IP:1900\n    racks:\n    - id: ID\n      switches: [leaf]\n", "", 30)
	for name, test := range map[string]struct {
		text        string
		isShortened bool
	}{
		"block":        {partialTestRouters + "rack_processes: # all\n" + block, true},
		"CRLF and BOM": {"\ufeff" + strings.ReplaceAll("rack_processes:\n"+block+partialTestRouters, "\n", "\r\n"), true},
		"unindented":   {"rack_processes:\n" + formatRackProcesses("- "+flowEntry, "\n", 30) + "\n" + partialTestRouters, true},
		"flow":         {"\"rack_processes\": [\n" + formatRackProcesses(flowEntry, ", # ], {\n", 30) + "]\n" + partialTestRouters, true},
		"alias":        {partialTestRouters + "rack_processes:\n" + strings.Replace(strings.ReplaceAll(block, "[leaf]", "*both"), "*both", "&both [leaf]", 1), false},
		"ID on a line": {partialTestRouters + "rack_processes:\n" + strings.ReplaceAll(block, "- id: ", "- id:\n        "), false},
	} {
		full, err := parseInventory("inventory.yaml", []byte(test.text))
		routers := parseRouters("inventory.yaml", []byte(test.text))
		if err != nil || routers == nil {
			t.Fatalf("%s: the error is %v, and the partial inventory %v", name, err, routers)
		}
		selected, err := routers.SelectRacks(30, 2)
		expected := full.RackProcesses
		if test.isShortened {
			expected = []rackProcess{expected[1], expected[29]}
		}
		if err != nil || !reflect.DeepEqual(selected.RackProcesses, expected) || !reflect.DeepEqual(selected.Switches, full.Switches) {
			t.Errorf("%s: the selection is %+v with the error %v, expected %+v", name, selected, err, expected)
		}
	}
}

func TestPartialInventoryReportsErrorOfSelectedRackWithItsLine(t *testing.T) {
	entries := formatRackProcesses("- {name: server-ID, listen: 'IP:1900', racks: [{id: ID, switches: [leaf]}]}\n", "", 9)
	routers := parseRouters("inventory.yaml", []byte(partialTestRouters+"rack_processes:\n"+strings.Replace(entries, "id: 9", "id: 5", 1)))
	const expected = "inventory.yaml:16: rack_processes[8].racks[0].id: 5 is already used"
	if _, err := routers.SelectRacks(5); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected %q", err, expected)
	}
}

func FuzzRackProcessList(f *testing.F) {
	f.Add([]byte("rack_processes:\n- id: 1\n- id: 2\nasn: 1"))
	f.Add([]byte(`{"rack_processes": [{"id": 1}, {"id": 2}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		list := findRackProcesses(text)
		if list == nil {
			return
		}
		indexes := make([]int, len(list.offsets)-1)
		for index := range indexes {
			indexes[index] = index
		}
		if list.appendEntries(nil, list.findEntries(map[fabric.RackID]bool{1: true})); list.offsets[0] == 0 || !bytes.HasPrefix(text[list.offsets[0]:], list.appendEntries(nil, indexes)) {
			t.Errorf("the entries at %v are not a part of %q behind the key", list.offsets, text)
		}
	})
}

func BenchmarkSelectRackOf120000(b *testing.B) {
	text := []byte(partialTestRouters + "rack_processes:\n" + formatRackProcesses("- {name: server-ID, listen: 'IP:1900', racks: [{id: ID, switches: [leaf]}]}\n", "", 120_000))
	for b.Loop() {
		if _, err := parseRouters("inventory.yaml", text).SelectRacks(1); err != nil {
			b.Fatal(err)
		}
	}
}
