package test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestRenderedFabricBecomesReady(t *testing.T) {
	space := newWorkspace(t)
	address := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(250), rand.IntN(250))
	space.writeFile("inventory.yaml", strings.ReplaceAll(`asn: 65000
tls_directory: ../../pki
reflectors: [{name: rr, router_id: 10.255.0.1, listen: "ADDRESS:9300"}]
switches: [{name: leaf, router_id: 10.0.0.1, listen: "ADDRESS:9302"}]
rack_processes: [{name: racks, listen: "ADDRESS:9304", racks: [{id: 1, switches: [leaf]}]}]`, "ADDRESS", address))
	space.expectCommand("cert --dir pki --reflector 10.255.0.1 --switch 10.0.0.1", 0, "")
	space.expectCommand("deploy render inventory.yaml --output out", 0, "created out/"+address+"/evpn-rr.service")
	startNode := func(role, name string) {
		// The test may not write to the system's directories.
		path := fmt.Sprintf("out/%s/%s.yaml", address, name)
		space.writeFile(path, strings.NewReplacer("/run/evpn", "../../run", "/var/lib/evpn", "../../data").Replace(string(space.readFile(path))))
		command := space.newCommand(t.Context(), role+" --config "+path)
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
}
