package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestLoadChecksGateway(t *testing.T) {
	const valid = `router_id: 10.255.0.1
asn: 65000
data_dir: data
allow: [127.0.0.0/8]
switches: [{router_id: 10.0.0.1, address: "127.0.0.1:1800", racks: [1]}]
gateway:
  segments: [100, 70000]
  vteps:
    - {address: 192.0.2.21, rack: 901, segments: [100]}
    - {address: 192.0.2.22, rack: 902, speakers: [192.0.2.21]}
  ethernet_segments:
    - {esi: "00:11:22:33:44:55:66:77:88:99", rack: 910, vteps: [192.0.2.21]}
`
	for _, test := range []struct{ old, replacement, expected string }{
		{"", "", ""},
		{"allow: [127.0.0.0/8]", "", "allow: required with gateway"},
		{"  segments: [100, 70000]\n", "", "gateway.segments: required"},
		{"70000", "65636", ":7: gateway.segments: VNIs 100 and 65636 are equal modulo 65536"},
		{"65000", "4200000000", "VNI 70000 does not fit a route target"},
		{"rack: 901", "rack: 1", ":9: gateway.vteps[0].rack: 1 is already used by switches[0].racks"},
		{"address: 192.0.2.22", "address: 10.0.0.1", "10.0.0.1 is already used by switches[0].router_id"},
		{"rack: 910", "rack: 902", "902 is already used by gateway.vteps[1].rack"},
		{"speakers: [192.0.2.21]", "speakers: []", "speakers: empty list"},
		{":88:99", "", "invalid ESI"},
		{"00:11:22:33:44:55:66:77:88:99", "03:02:45:56:00:00:01:00:00:01", "is not the ESI of a third-party Ethernet segment"},
		{"00:11:22:33:44:55:66:77:88:99", "ff:ff:ff:ff:ff:ff:ff:ff:ff:ff", "is not the ESI of a third-party Ethernet segment"},
		{"vteps: [192.0.2.21]", "vteps: [192.0.2.23]", "192.0.2.23 is not in gateway.vteps"},
	} {
		path := filepath.Join(t.TempDir(), "reflector.yaml")
		if err := os.WriteFile(path, []byte(strings.Replace(valid, test.old, test.replacement, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadReflector(path); (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q for %q the error is %v, expected %q", test.replacement, test.old, err, test.expected)
		}
	}
}
