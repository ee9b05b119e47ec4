package deploy

import (
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

func TestRemoveRecordsRetirementForRackProcess(t *testing.T) {
	const named, unnamed = "{id: 2, time: '2027-01-10T18:00:00Z', listen: '192.0.2.11:4800'}", "{id: 9, time: '2027-01-10T18:00:00Z', listen: '*'}"
	for _, suffix := range []string{"", "retired_racks:\n", "retired_racks: []\n", "retired_racks:\n  - {id: 7, time: 2026-01-01T00:00:00Z, listen: '192.0.2.77:1'}\n"} {
		for _, hasRecords := range []bool{false, true} {
			source, err := parseInventory("inventory.yaml", []byte(testInventory+suffix))
			if err != nil {
				t.Fatal(err)
			}
			remaining, err := source.Remove(Removal{Racks: []fabric.RackID{2, 9}, RetiredAt: time.Date(2027, 1, 10, 18, 0, 0, 5, time.UTC), HasRecords: hasRecords})
			if err != nil {
				t.Fatal(err)
			}
			text := string(remaining.text)
			if !strings.Contains(text, named) || strings.Contains(text, unnamed) != hasRecords || strings.Contains(text, "192.0.2.77") != strings.Contains(suffix, "192.0.2.77") {
				t.Errorf("with %q and HasRecords %v, the inventory is\n%s", suffix, hasRecords, text)
			}
			files, err := remaining.RenderConfigs()
			if err != nil {
				t.Fatal(err)
			}
			_, retired, _ := strings.Cut(files["racks-1"].Content, "retired_racks:")
			if !strings.Contains(retired, "id: 2") || strings.Contains(retired, "id: 9") != hasRecords || strings.Contains(retired, "id: 7") {
				t.Errorf("with %q and HasRecords %v, racks-1 has retired_racks:%s", suffix, hasRecords, retired)
			}
		}
	}
}

func TestRetirementFollowsReusedID(t *testing.T) {
	source, err := parseInventory("inventory.yaml", []byte(testInventory+"retired_racks: [{id: 2, time: 2026-01-01T00:00:00Z, listen: '192.0.2.77:1'}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	if files, err := source.RenderConfigs(); err != nil || !strings.Contains(files["racks-1"].Content, "retired_racks:") {
		t.Errorf("the process of the new rack 2 has the file\n%s\nand the error is %v", files["racks-1"].Content, err)
	}
}
