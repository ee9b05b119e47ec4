package scenario

import (
	"reflect"
	"strings"
	"testing"
)

func TestInvalidScenarioNamesFileLineAndKey(t *testing.T) {
	const fault = "seed: 1\nfaults:\n  - "
	for text, expected := range map[string]string{
		"# Only a comment.":                                               "s.yaml:1: the file is empty",
		"topology:\n  site: 2":                                            "s.yaml:2: topology.site: unknown key",
		"topology:\n  sites: 0":                                           "s.yaml:2: topology.sites: 0 is out of range",
		"topology:\n  sites: 4\n  switches: 3":                            "s.yaml:3: topology.switches",
		"topology:\n  links_per_rack: [4, 2]":                             "s.yaml:2: topology.links_per_rack[1]",
		"topology:\n  links_per_rack: [2]":                                "s.yaml:2: topology.links_per_rack",
		"topology:\n  sites: 2\n  switches: 2\n  links_per_rack: [2, 2]":  "s.yaml:4: topology.links_per_rack",
		"topology:\n  vms: 10\n  large_racks: {count: 2, vms: 6}":         "s.yaml:3: topology.large_racks.vms",
		"topology:\n  sites: 2\n  regions: 3":                             "s.yaml:3: topology.regions",
		"topology:\n  region_rtt: 1ms":                                    "s.yaml:2: topology.region_rtt",
		fault + "{action: pause, target: {region: 1}}":                    "s.yaml:3: faults[0].target.region",
		"load:\n  racing_moves: 1.5":                                      "s.yaml:2: load.racing_moves",
		"load:\n  duration: 60":                                           "s.yaml:2: load.duration",
		"load: {duration: 1s}\nfaults:\n  - {at: 2s, action: pause}":      "s.yaml:3: faults[0].at",
		fault + "{at: 1s}":                                                "s.yaml:3: faults[0].action",
		fault + "{action: explode}":                                       "s.yaml:3: faults[0].action",
		fault + "{action: kill, target: {role: link}}":                    "s.yaml:3: faults[0].target.role",
		fault + "{action: pause, disk: empty}":                            "s.yaml:3: faults[0].disk",
		fault + "{action: pause, repeat: 2}":                              "s.yaml:3: faults[0].every",
		fault + "{action: pause, target: {rack: 999}}":                    "s.yaml:3: faults[0].target.rack",
		fault + "{action: pause, target: {rack: 1, site: 0}}":             "s.yaml:3: faults[0].target.rack",
		fault + "{action: pause, target: {index: 1.5}}":                   "s.yaml:3: faults[0].target.index",
		fault + "{action: pause, target: {count: 0}}":                     "s.yaml:3: faults[0].target.count",
		fault + "{action: kill, target: {role: reflector, df: true}}":     "s.yaml:3: faults[0].target.df",
		fault + "{action: partition, from: {role: switch, index: [999]}}": "s.yaml:3: faults[0].from.index",
	} {
		if _, err := Parse("s.yaml", []byte(text)); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("Parse(%q) = %v, expected the prefix %q", text, err, expected)
		}
	}
}

func TestEachTopologyKeyIsValidAlone(t *testing.T) {
	for _, entry := range []string{
		"", "sites: 12", "switches: 1", "switches: 3", "racks: 1", "links_per_rack: [8, 8]",
		"segments: 9000", "vms: 1", "large_racks: {count: 30, vms: 20000}",
	} {
		if _, err := Parse("s.yaml", []byte("topology: {"+entry+"}")); err != nil {
			t.Errorf("topology {%s}: %v", entry, err)
		}
	}
}

func TestFaultDefaults(t *testing.T) {
	parsed, err := Parse("s.yaml", []byte("faults: [{at: 30s, action: kill, target: {index: 1}, for: 5s}]"))
	if err != nil {
		t.Fatal(err)
	}
	fault := parsed.Faults[0]
	if fault.Disk != DiskKeep || fault.Target.Role != RoleAny || !reflect.DeepEqual(fault.Target.Index, Indexes{1}) {
		t.Errorf("fault = %+v, expected disk keep, role any and index [1]", fault)
	}
	if parsed.Load.Duration <= fault.At+fault.For {
		t.Errorf("default duration %v does not cover the fault", parsed.Load.Duration)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(BuiltIn)
	f.Add([]byte("faults: [{action: partition, target: {site: 0, index: [0, 2]}, from: {role: reflector}, one_way: true}]"))
	f.Add([]byte("faults: [{action: clock_skew, offset: -2s, repeat: 2, every: 1s}]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := Parse("s.yaml", data)
		if err != nil {
			return
		}
		marshaled, err := parsed.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		reparsed, err := Parse("s.yaml", marshaled)
		if len(parsed.Faults) == 0 {
			parsed.Faults = nil
		}
		if err != nil || !reflect.DeepEqual(parsed, reparsed) {
			t.Fatalf("round trip of %+v gave %+v, %v", parsed, reparsed, err)
		}
	})
}
