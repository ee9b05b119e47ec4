package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestLoadAppliesDefaultsAndResolvesPaths(t *testing.T) {
	directory, _ := filepath.Abs("testdata")
	reflector, err := LoadReflector("testdata/reflector.yaml")
	if err != nil || reflector.DataDir != directory+"/reflector-data" || reflector.Admin != directory+"/reflector.sock" ||
		reflector.BFDInterval != DefaultBFDInterval || reflector.TombstoneRetention != 15*time.Minute {
		t.Errorf("LoadReflector = %+v, %v", reflector, err)
	}
	edge, err := LoadSwitch("testdata/switch.yaml")
	if err != nil || edge.Admin != "" || edge.Import != ImportAll || edge.SegmentHoldDown != DefaultSegmentHoldDown || edge.RecoveryTimeout != 3*time.Second {
		t.Errorf("LoadSwitch = %+v, %v", edge, err)
	}
	host, err := LoadRackHost("testdata/rack.yaml")
	if err != nil || host.Racks[1].Switches[0].Address != edge.Listen || !host.Racks[0].VMs[0].IsManaged {
		t.Errorf("LoadRackHost = %+v, %v", host, err)
	}
	var process Process
	if process.ApplyDefaults(); !process.Listen.IP.Addr().IsLoopback() {
		t.Errorf("default listen address is %v, expected loopback", process.Listen)
	}
}

func TestLoadRejectsImpossibleValues(t *testing.T) {
	for _, test := range []struct{ role, old, replacement, expected string }{
		{"reflector", "10.255.0.1", "127.0.0.1", ":3: router_id: 127.0.0.1 is not a valid router ID"},
		{"reflector", "asn: 65000", "", ":1: asn: required"},
		{"reflector", "65000", "23456", ":4: asn: AS number 23456 is reserved"},
		{"reflector", "data_dir: reflector-data", "", ":1: data_dir: required"},
		{"reflector", "10.255.0.2", "10.255.0.1", ":9: mesh[0].router_id: 10.255.0.1 is already used by router_id"},
		{"reflector", ":1800", ":1792", ":11: switches[0].address: 127.0.0.1:1792 is already used by mesh[0].address"},
		{"reflector", "[1, 2]", "[1, 0]", ":11: switches[0].racks[1]: rack ID 0 is out of range"},
		{"reflector", "127.0.0.0/8", "'::1/128'", ":12: allow[0]: ::1/128 is not an IPv4 prefix"},
		{"reflector", ":1790", ":65535", ":1: listen: port 65535 is out of range"},
		{"reflector", `"65000:100"`, "", ":14: filters[0].route_targets: required"},
		{"reflector", "127.0.0.1:1790", "192.0.2.1:1790", ":1: listen: 192.0.2.1 is not a loopback address"},
		{"reflector", "127.0.0.1:1790", "0.0.0.0:1790\ntls: {ca: a, certificate: b}\nsealing: off", ":14: allow[0]: 0.0.0.0 is not a loopback address"},
		{"switch", "127.0.0.1:1800", "192.0.2.1:1800\ntls: {ca: a, certificate: b}", ":1: listen: 192.0.2.1 is not a loopback address, so datagrams"},
		{"rack", "127.0.0.1:1900", "192.0.2.1:1900", ":1: listen: 192.0.2.1 is not a loopback address, so datagrams"},
		{"reflector", "asn:", "tcp_md5: [{prefix: 127.0.0.0/8, key_file: key}]\nasn:", ":4: tcp_md5[0].prefix: 127.0.0.0/8 contains an address of mesh"},
		{"switch", "127.0.0.1:1800", "192.0.2.1:1800", ":1: listen: 192.0.2.1 is not a loopback address"},
		{"switch", "listen:", "tls: {ca: a}\nlisten:", ":1: tls.certificate: required"},
		{"switch", "listen:", "limits: {learning_rate: 0}\nlisten:", ":1: limits.learning_rate: 0 is out of range"},
		{"switch", "rack: 2", "rack: 2, segments: []", ":11: links[1].segments: empty list"},
		{"switch", "rack: 2", "rack: 2, segments: [5-9, 7]", ":11: links[1].segments[1]: expected disjoint ranges"},
		{"switch", "rack: 2", "rack: 2, segments: [9-5]", ":11: links[1].segments[0]: invalid VNI range"},
		{"switch", "listen:", "recovery_timeout: 0s\nlisten:", ":1: recovery_timeout: 0s is out of range"},
		{"reflector", "listen:", "recovery_timeout: -1s\nlisten:", ":1: recovery_timeout: -1s is out of range"},
		{"switch", "90s", "0s", ":6: address_timeout: 0s is out of range"},
		{"switch", "127.0.0.1:1800", "0.0.0.0:1800", ":1: listen: 0.0.0.0 is not a tunnel endpoint"},
		{"switch", "127.0.0.1:1790", "localhost:1790", ":8: reflectors[0].address: invalid endpoint"},
		{"switch", "rack: 2", "rack: 1", ":11: links[1].rack: 1 is already used by links[0].rack"},
		{"rack", "*switches", "*switch", ":9: invalid YAML: unknown anchor 'switch'"},
		{"switch", `rack: 2, address: "127.0.0.1:1900"`, `rack: 2, address: "127.0.0.1:1800"`, ":11: links[1].address: 127.0.0.1:1800 is this switch's listen"},
		{"rack", "*switches", "[]", ":9: racks[1].switches: expected 1 to 8 switches, got 0"},
		{"rack", "vni: 100", "vni: 16777216", ":7: racks[0].vms[0].vni: VNI 16777216 is out of range"},
		{"rack", "02:00", "01:00", ":7: racks[0].vms[0].mac: expected a unicast MAC address"},
		{"rack", ":0b", ":0A", ":11: racks[1].vms[0].mac: 02:00:00:00:00:0a is already used by racks[0].vms[0].mac"},
	} {
		valid, err := os.ReadFile(filepath.Join("testdata", test.role+".yaml"))
		if err != nil {
			t.Fatal(err)
		}
		path := filepath.Join(t.TempDir(), "node.yaml")
		if err := os.WriteFile(path, []byte(strings.Replace(string(valid), test.old, test.replacement, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		target := map[string]nodeConfig{"reflector": new(Reflector), "switch": new(Switch), "rack": new(RackHost)}[test.role]
		if err := loadFile(path, target, func() []*string { return nil }); err == nil || !strings.HasPrefix(err.Error(), path+test.expected) {
			t.Errorf("%s with %q: got %v, expected %s", test.role, test.replacement, err, test.expected)
		}
	}
}
