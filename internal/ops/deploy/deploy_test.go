package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

const testInventory = `asn: 65000
tls_directory: /etc/evpn/pki
reflectors:
  - {name: rr-1, router_id: 10.255.0.1, listen: "192.0.2.1:179", site: 0}
  - {name: rr-2, router_id: 10.255.0.2, listen: "192.0.2.2:179", site: 1}
  - {name: rr-3, router_id: 10.255.0.3, listen: "192.0.2.3:179", site: 1}
rack_processes:
  - name: racks-1
    listen: 192.0.2.11:4800
    racks:
      - {id: 1, switches: [leaf-1, leaf-2], segments: [100-199], static_segments: [100]}
      - {id: 2, switches: [leaf-2], vms: [{vni: 100, mac: "02:00:00:00:00:0a", ip: 10.1.0.1}]}
switches:
  - {name: leaf-1, router_id: 10.0.0.1, listen: "192.0.2.11:4789", site: 1}
  - {name: leaf-2, router_id: 10.0.0.2, listen: "192.0.2.12:4789", reflectors: [rr-3]}
`

func renderText(t *testing.T, directory, text string) (string, error) {
	path := filepath.Join(t.TempDir(), "inventory.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	changes, err := Render(path, directory)
	return strings.ReplaceAll(fmt.Sprint(changes), directory+"/", ""), err
}

func renderFiles(path string, data []byte) (map[string][]byte, error) {
	source, err := parseInventory(path, data)
	if err != nil {
		return nil, err
	}
	return source.renderFiles()
}

func TestRenderedFilesLoadAndAgree(t *testing.T) {
	directory := t.TempDir()
	if _, err := renderText(t, directory, testInventory); err != nil {
		t.Fatal(err)
	}
	edge, err := config.LoadSwitch(filepath.Join(directory, "192.0.2.11/leaf-1.yaml"))
	if err != nil || len(edge.Reflectors) != 3 || edge.Reflectors[2].RouterID.String() != "10.255.0.1" ||
		fmt.Sprint(edge.Links) != "[{1 192.0.2.11:4800 [{100 199}] [{100 100}]}]" || edge.TLS.Certificate != "/etc/evpn/pki/switch-10.0.0.1.pem" {
		t.Errorf("error %v, switch %+v", err, edge)
	}
	reflector, err := config.LoadReflector(filepath.Join(directory, "192.0.2.3/rr-3.yaml"))
	if err != nil || len(reflector.Mesh) != 2 || len(reflector.Switches) != 2 || fmt.Sprint(reflector.Switches[1].Racks) != "[1 2]" {
		t.Errorf("error %v, reflector %+v", err, reflector)
	}
	host, err := config.LoadRackHost(filepath.Join(directory, "192.0.2.11/racks-1.yaml"))
	if err != nil || len(host.Racks[0].Switches) != 2 || len(host.Racks[1].VMs) != 1 {
		t.Errorf("error %v, rack process %+v", err, host)
	}
	unit, _ := os.ReadFile(filepath.Join(directory, "192.0.2.11/evpn-leaf-1.service"))
	if !strings.Contains(string(unit), "ExecStart=/usr/local/bin/evpn switch --config /etc/evpn/leaf-1.yaml\n") || !strings.Contains(string(unit), edge.Admin) {
		t.Errorf("unexpected unit:\n%s", unit)
	}
}

func TestRenderChangesOnlyAffectedAndGeneratedFiles(t *testing.T) {
	directory := t.TempDir()
	extended := testInventory + `  - {name: leaf-3, router_id: 10.0.0.3, listen: "192.0.2.13:4789", reflectors: [rr-2]}`
	for index, step := range [][2]string{
		{testInventory, ""}, {testInventory, "[]"},
		{extended, "[{created 192.0.2.13/evpn-leaf-3.service} {created 192.0.2.13/leaf-3.yaml} {updated 192.0.2.2/rr-2.yaml}]"},
		{testInventory, "[{updated 192.0.2.2/rr-2.yaml} {removed 192.0.2.13/evpn-leaf-3.service} {removed 192.0.2.13/leaf-3.yaml}]"},
	} {
		if changes, err := renderText(t, directory, step[0]); err != nil || index > 0 && changes != step[1] {
			t.Errorf("step %d: error %v, changes %s, expected %s", index, err, changes, step[1])
		}
	}
	if err := os.WriteFile(filepath.Join(directory, "192.0.2.13/leaf-3.yaml"), []byte("asn: 1"), 0o600); err != nil {
		t.Fatal(err)
	}
	for original, duplicate := range map[string]string{"rr-2.yaml": "rr-2-edited.yaml", "evpn-rr-2.service": "evpn-edited.service"} {
		if err := os.Link(filepath.Join(directory, "192.0.2.2", original), filepath.Join(directory, "192.0.2.2", duplicate)); err != nil {
			t.Fatal(err)
		}
	}
	for _, duplicate := range []string{"192.0.2.2-edited", "192.0.2.99"} {
		if err := os.CopyFS(filepath.Join(directory, duplicate), os.DirFS(filepath.Join(directory, "192.0.2.2"))); err != nil {
			t.Fatal(err)
		}
	}
	if changes, err := renderText(t, directory, testInventory); err != nil || changes != "[]" {
		t.Errorf("error %v, changes %s: expected the user's file to stay", err, changes)
	}
	if changes, err := renderText(t, directory, extended); err == nil || changes != "[]" {
		t.Errorf("error %v, changes %s: expected a refusal to replace the user's file", err, changes)
	}
}

func TestInvalidInventoryNamesLineAndKey(t *testing.T) {
	for _, test := range [][3]string{
		{"asn: 65000", "asn: 23456", ":1: asn: AS number 23456 is reserved"},
		{"asn: 65000", "underlay_mtu: 9217\nasn: 65000", ":1: underlay_mtu: 9217 is out of range: expected 1390 to 9216"},
		{"asn: 65000", "bfd_interval: 0s", ":1: bfd_interval:"},
		{"asn: 65000", "recovery_timeout: 0s", ":1: recovery_timeout:"},
		{"tls_directory: /etc/evpn/pki", "user: evpn", "tls_directory: expected either"},
		{"tls_directory", "binary: /opt/a b\ntls_directory", ":2: binary:"},
		{"name: rr-2", "name: rr-1", ":5: reflectors[1].name: rr-1 is already used by reflectors[0].name"},
		{"name: rr-2", "name: ../rr", ":5: reflectors[1].name:"},
		{"10.255.0.3", "127.0.0.1", ":6: reflectors[2].router_id: 127.0.0.1 is not a valid router ID"},
		{"11:4800", "11:4790", ":9: rack_processes[0].listen: 192.0.2.11:4790 is already used by switches[0].listen"},
		{"[leaf-2]", "[leaf-9]", `:12: rack_processes[0].racks[1].switches[0]: no switch is named "leaf-9"`},
		{"[leaf-2]", "[]", ":12: rack_processes[0].racks[1].switches: expected 1 to"},
		{"id: 2", "id: 1", ":12: rack_processes[0].racks[1].id: 1 is already used"},
		{"id: 2", "id: 0", ":12: rack_processes[0].racks[1].id: rack ID 0"},
		{"segments: [100-199]", "segments: ", ":11: rack_processes[0].racks[0].segments: empty list"},
		{"100-199", "100-199, 5", ":11: rack_processes[0].racks[0].segments[1]: expected disjoint"},
		{"id: 2,", "id: 2, segments: [200],", ":12: rack_processes[0].racks[1].vms[0].vni: VNI 100 is not in the segments of rack 2"},
		{"vni: 100", "vni: 0", ":12: rack_processes[0].racks[1].vms[0].vni:"},
		{"10.0.0.1,", "10.0.0.1, region: 2,", ":14: switches[0].region: expected 0, the region of the earlier nodes of site 1, got 2"},
		{"10.0.0.2,", "10.255.0.1,", ":15: switches[1].router_id: 10.255.0.1 is already used"},
		{"site: 0", "zone: 0", ":4: reflectors[0].zone: unknown key"},
	} {
		if _, err := renderFiles("inventory.yaml", []byte(strings.Replace(testInventory, test[0], test[1], 1))); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("%s: error is %v, expected %q", test[1], err, test[2])
		}
	}
}

func FuzzRender(f *testing.F) {
	f.Add(testInventory)
	f.Fuzz(func(t *testing.T, text string) {
		files, _ := renderFiles("inventory.yaml", []byte(text))
		for name := range files {
			if parts := strings.Split(name, "/"); len(parts) != 2 || slices.Contains(parts, "..") {
				t.Errorf("%q is not in the directory of a machine", name)
			}
		}
	})
}

func TestGatewayAndVXLANReachTheirNodes(t *testing.T) {
	text := strings.NewReplacer("site: 0}", "site: 0, speakers: true}", `"192.0.2.12:4789",`, `"192.0.2.12:4789", vxlan: true,`).Replace(testInventory) + `allow: [192.0.2.16/28]
tcp_md5: [{prefix: 192.0.2.16/28, key_file: /etc/evpn/speakers.key}]
filters: [{router_id: 192.0.2.22, route_targets: ["65000:101"]}]
gateway:
  segments: [100]
  vteps: [{address: 192.0.2.20, rack: 900, sources: [192.0.2.21/32]}]
  ethernet_segments: [{esi: "00:11:22:33:44:55:66:77:88:99", rack: 910, vteps: [192.0.2.20]}]
`
	directory := t.TempDir()
	if _, err := renderText(t, directory, text); err != nil {
		t.Fatal(err)
	}
	gateway, err := config.LoadReflector(filepath.Join(directory, "192.0.2.1/rr-1.yaml"))
	if err != nil || len(gateway.MD5Keys) != 1 || len(gateway.Filters) != 1 || len(gateway.Gateway.VTEPs[0].Sources) != 1 || gateway.Gateway.EthernetSegments[0].ESI[9] != 0x99 {
		t.Errorf("error %v, reflector %+v", err, gateway)
	}
	if other, err := config.LoadReflector(filepath.Join(directory, "192.0.2.2/rr-2.yaml")); err != nil || other.Gateway != nil || other.Allow != nil {
		t.Errorf("error %v, reflector without speakers %+v", err, other)
	}
	if edge, err := config.LoadSwitch(filepath.Join(directory, "192.0.2.12/leaf-2.yaml")); err != nil || !edge.HasVXLAN {
		t.Errorf("error %v, switch %+v", err, edge)
	}
	for _, test := range [][3]string{
		{", speakers: true", "", "reflectors: allow, tcp_md5, filters and gateway need"},
		{"rack: 900", "rack: 2", ":21: gateway.vteps[0].rack: 2 is already used by rack_processes[0].racks[1].id"},
		{"vteps: [192.0.2.20]", "vteps: [192.0.2.9]", ":22: gateway.ethernet_segments[0].vteps[0]: 192.0.2.9 is not in"},
		{"allow: [192.0.2.16/28]", "allow: [192.0.2.32/28]", ":16: allow[0]:"},
		{"/etc/evpn/speakers.key", "speakers.key", ":17: tcp_md5[0].key_file: expected an absolute path"},
	} {
		if _, err := renderFiles("inventory.yaml", []byte(strings.Replace(text, test[0], test[1], 1))); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("%s: error is %v, expected %q", test[1], err, test[2])
		}
	}
}

func TestSwitchPrefersTheReflectorsOfItsRegion(t *testing.T) {
	source := Inventory{}
	for site := range 7 {
		// Sites 0 to 2 and 3 to 5 are regions, and site 6 is alone.
		source.Reflectors = append(source.Reflectors, routeReflector{
			Router: router{RouterID: fabric.RouterID(100 + site), Site: fabric.SiteID(site), Region: uint16(site / 3)},
		})
	}
	for site, local := range source.Reflectors {
		selected := source.selectReflectors(edgeSwitch{Router: router{RouterID: 1, Site: local.Router.Site, Region: local.Router.Region}})
		isForeign := func(index int) bool { return index/3 != site/3 }
		if len(selected) != 3 || selected[0] != site || slices.ContainsFunc(selected, isForeign) != (site == 6) {
			t.Errorf("a switch of site %d has the reflectors of sites %v", site, selected)
		}
	}
}

func TestLimitsOfEntryPrecedeInventoryAndNodeFile(t *testing.T) {
	text := "limits: {broadcast_rate: 5, learning_rate: 6}\n" + strings.NewReplacer(
		"name: leaf-2,", "name: leaf-2, limits: {broadcast_rate: 7},", "name: rr-1,", "name: rr-1, limits: {paths_per_speaker: 8},").Replace(testInventory)
	source, err := parseInventory("inventory.yaml", []byte(text))
	if err == nil {
		source, err = source.KeepLimits(map[string][]api.ConfigChange{"leaf-2": {{Key: "limits.learning_rate", From: "1"}, {Key: "limits.addresses_per_rack", From: "9"}}})
	}
	if err != nil {
		t.Fatal(err)
	}
	files, err := source.RenderConfigs()
	for name, expected := range map[string]string{
		"leaf-1": "addresses_per_rack: 65536 learning_rate: 6 broadcast_rate: 5", "leaf-2": "addresses_per_rack: 9 learning_rate: 6 broadcast_rate: 7", "rr-1": "paths_per_speaker: 8",
	} {
		if err != nil || !strings.Contains(strings.Join(strings.Fields(files[name].Content), " "), expected) {
			t.Errorf("%s: got error %v, expected %q in:\n%s", name, err, expected, files[name].Content)
		}
	}
	if _, err := parseInventory("inventory.yaml", []byte("limits: {learning_rate: 0}\n"+testInventory)); err == nil || !strings.Contains(err.Error(), "limits.learning_rate: 0 is out of range") {
		t.Errorf("got error %v for a limit of zero", err)
	}
}

func TestUnitHidesHomeDirectoriesUnlessItNeedsOne(t *testing.T) {
	for setting, expected := range map[string]string{
		"state_directory: /homes/evpn": "yes", "state_directory: /home/evpn": "read-only", "binary: /root/go/bin/evpn": "read-only",
		"runtime_directory: /run/user/990": "read-only", "config_directory: /home": "read-only",
	} {
		source, err := parseInventory("inventory.yaml", []byte(testInventory+setting))
		if err != nil {
			t.Fatal(err)
		}
		if unit := string(source.renderUnit(source.ListMembers()[0])); !strings.Contains(unit, "ProtectHome="+expected+"\n") {
			t.Errorf("with %s, expected ProtectHome=%s in\n%s", setting, expected, unit)
		}
	}
}
