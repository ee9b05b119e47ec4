package test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
)

func TestRenderedFabricBecomesReadyAndGrows(t *testing.T) {
	space := newWorkspace(t)
	address := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(250), rand.IntN(250))
	inventory := strings.ReplaceAll(`asn: 65000
tls_directory: ../../pki
reflectors: [{name: rr, router_id: 10.255.0.1, listen: "ADDRESS:9300"}]
rack_processes: [{name: racks, listen: "ADDRESS:9304", racks: [{id: 1, switches: [leaf]}]}]
switches:
  - {name: leaf, router_id: 10.0.0.1, listen: "ADDRESS:9302"}
`, "ADDRESS", address)
	space.writeFile("inventory.yaml", inventory)
	space.expectCommand("cert --dir pki --reflector 10.255.0.1 --switch 10.0.0.1,10.0.0.2", 0, "")
	space.expectCommand("deploy render inventory.yaml --output out", 0, "created out/"+address+"/evpn-rr.service")
	// The test may not write to the system's directories.
	relocateConfig := func(name string) string {
		path := fmt.Sprintf("out/%s/%s.yaml", address, name)
		space.writeFile(path, strings.NewReplacer("/run/evpn", "../../run", "/var/lib/evpn", "../../data").Replace(string(space.readFile(path))))
		return filepath.Join(space.directory, path)
	}
	startNode := func(role, name string) {
		command := space.newCommand(t.Context(), role+" --config "+relocateConfig(name))
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = command.Wait() })
	}
	space.expectCommand("deploy ready --admin run/leaf/admin.sock --timeout 100ms", 1, "is not ready after 100ms")
	startNode("switch", "leaf")
	waitUntil(t, "the switch answers", func() bool {
		output, code := space.runCommand("deploy ready --admin run/leaf/admin.sock --timeout 200ms")
		return code == 1 && strings.Contains(output, "not serving")
	})
	startNode("reflector", "rr")
	startNode("rack", "racks")
	for _, name := range []string{"rr", "leaf", "racks"} {
		space.expectCommand("deploy ready --settled --admin run/"+name+"/admin.sock", 0, "")
	}

	space.writeFile("inventory.yaml", inventory+fmt.Sprintf(`  - {name: added, router_id: 10.0.0.2, listen: "%s:9306"}`, address))
	space.expectCommand("deploy render inventory.yaml --output out", 0, "updated out/"+address+"/rr.yaml")
	space.expectCommand("config apply 10.255.0.1 "+relocateConfig("rr")+" --admin run/rr/admin.sock", 0, "")
	startNode("switch", "added")
	space.expectCommand("deploy ready --settled --admin run/added/admin.sock", 0, "")
}
