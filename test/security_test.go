package test

import (
	"fmt"
	"strings"
	"testing"
)

const (
	reflectorConfig = `
listen: HOST:1790
router_id: 10.255.0.1
asn: 65000
data_dir: data
switches:
  - {router_id: 10.0.0.1, address: "HOST:1800", racks: [1, 2]}
  - {router_id: 10.0.0.2, address: "HOST:1802", racks: [1, 2]}
`
	reflectorTLS = "tls: {ca: pki/ca.crt, certificate: pki/reflector-10.255.0.1.pem}\n"
)

// formatSwitchConfig returns the configuration of switch 1 or 2, without links.
func formatSwitchConfig(index int) string {
	return fmt.Sprintf(`
listen: HOST:%d
router_id: 10.0.0.%d
asn: 65000
reflectors: [{router_id: 10.255.0.1, address: "HOST:1790"}]
`, 1798+2*index, index)
}

func TestRunWithTLSKeepsPromises(t *testing.T) {
	space := newWorkspace(t)
	space.writeFile("scenario.yaml", strings.Replace(smallTopology, "sites:", "tls: true, sites:", 1)+`
load: {duration: 4s, moves_per_second: 20, cross_site_moves: 0.3, unicast_pps: 50, broadcast_pps: 5}
faults:
  - {at: 500ms, action: kill, target: {role: reflector, index: 0}, for: 500ms, disk: empty}`)
	space.expectCommand("lab run scenario.yaml", 0, "PASS")
	t.Cleanup(func() { space.runCommand("lab down") })
	space.expectCommand("lab up scenario.yaml", 0, "The lab is up")
	space.expectCommand("show status --node switch-0", 0, "handshakes")
}

func TestReflectorRefusesSwitchWithoutCertificate(t *testing.T) {
	nodes := newTestFabric(t)
	nodes.expectCommand("cert --reflector 10.255.0.1", 0, "pki/reflector-10.255.0.1.pem")
	nodes.expectCommand("cert --switch 10.0.0.1", 0, "pki/switch-10.0.0.1.pem")
	const switchTLS = "tls: {ca: pki/ca.crt, certificate: pki/switch-10.0.0.1.pem}\n"
	nodes.startNode("reflector", "reflector", reflectorConfig+reflectorTLS)
	nodes.startNode("switch", "certified", formatSwitchConfig(1)+switchTLS)
	nodes.startNode("switch", "plain", formatSwitchConfig(2))
	nodes.waitForOutput("show peers --admin certified.sock", "synchronized")
	nodes.waitForLog("reflector", "switch 10.0.0.2 connected without TLS")
	nodes.expectCommand("show peers --admin plain.sock", 0, "connecting")

	nodes.startNode("switch", "mismatched", strings.Replace(formatSwitchConfig(2), "1802", "1804", 1)+switchTLS)
	nodes.waitForLog("mismatched", "it is of switch 10.0.0.1, expected switch 10.0.0.2")
}

func TestSwitchRefusesReflectorOfAnotherRouterID(t *testing.T) {
	nodes := newTestFabric(t)
	nodes.expectCommand("cert --reflector 10.255.0.2 --switch 10.0.0.1", 0, "")
	nodes.startNode("reflector", "reflector", strings.ReplaceAll(reflectorConfig+reflectorTLS, "10.255.0.1", "10.255.0.2"))
	nodes.startNode("switch", "switch", formatSwitchConfig(1)+"tls: {ca: pki/ca.crt, certificate: pki/switch-10.0.0.1.pem}")
	nodes.waitForLog("switch", "expected reflector 10.255.0.1")
}

func TestReflectorClosesSessionOfSwitchThatOverfillsRack(t *testing.T) {
	nodes := newTestFabric(t)
	nodes.startNode("reflector", "reflector", reflectorConfig+"limits: {addresses_per_rack: 1}")
	nodes.startNode("switch", "switch", formatSwitchConfig(1)+`links: [{rack: 1, address: "HOST:1900"}]`)
	nodes.startNode("rack", "rack", `
listen: HOST:1900
racks:
  - id: 1
    switches: [{router_id: 10.0.0.1, address: "HOST:1800"}]
    vms:
      - {vni: 100, mac: "02:00:00:00:00:01", ip: 192.168.0.1, managed: true}
      - {vni: 100, mac: "02:00:00:00:00:02", ip: 192.168.0.2, managed: true}`)
	nodes.waitForLog("reflector", "rack 1 is at limits.addresses_per_rack (1)")
	nodes.expectCommand("show status --admin reflector.sock", 0, "\naddresses: 1\n")
}
