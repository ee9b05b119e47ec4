package test

import (
	"context"
	"fmt"
	"regexp"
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
	t.Parallel()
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
	t.Parallel()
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

func TestReflectorLogsRefusedOpen(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startNode("reflector", "reflector", reflectorConfig)
	nodes.startNode("switch", "switch", strings.Replace(formatSwitchConfig(1), "65000", "65001", 1))
	nodes.waitForLog("reflector", "65001")
	if output, _ := nodes.runCommand("show status --admin reflector.sock"); !regexp.MustCompile(`refused_connections: [1-9]`).MatchString(output) {
		t.Errorf("the refusal is not counted:\n%s", output)
	}
}

func TestSwitchRefusesReflectorOfAnotherRouterID(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.expectCommand("cert --reflector 10.255.0.2 --switch 10.0.0.1", 0, "")
	nodes.startNode("reflector", "reflector", strings.ReplaceAll(reflectorConfig+reflectorTLS, "10.255.0.1", "10.255.0.2"))
	nodes.startNode("switch", "switch", formatSwitchConfig(1)+"tls: {ca: pki/ca.crt, certificate: pki/switch-10.0.0.1.pem}")
	nodes.waitForLog("switch", "expected reflector 10.255.0.1")
}

func TestReflectorClosesSessionOfSwitchThatOverfillsRack(t *testing.T) {
	t.Parallel()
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

func TestTenantPastLimitsSparesOthersInItsRack(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "arping")
	client, server, flooder := newGuest(t, 1), newGuest(t, 2), newGuest(t, 3)
	nodes := newTestFabric(t)
	nodes.startTwoRacksWith(bothLinks + "\nlimits: {addresses_per_rack: 16, broadcast_rate: 50}")
	nodes.attachGuest(client, 1, "--vni 100 --ip 192.168.0.1")
	nodes.attachGuest(server, 2, "--vni 100 --ip 192.168.0.2")
	nodes.attachGuest(flooder, 1, "--vni 101 --ip 192.168.0.3")
	server.expectSuccess("sysctl net.ipv4.icmp_echo_ignore_broadcasts=0")
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
	hasLogged := func(text string) bool {
		return strings.Contains(string(nodes.readFile("switch1.log"))+string(nodes.readFile("switch2.log")), text)
	}
	index := 1000
	waitUntil(t, "rack 1 is full", func() bool {
		index++
		err := nodes.tryAttachEmulatedVM(1, 101, index)
		if err != nil && !strings.Contains(err.Error(), "limits.addresses_per_rack") {
			t.Fatal(err)
		}
		return err != nil && hasLogged("limits.addresses_per_rack")
	})
	startProcess(t, flooder.newCommand("ping -q -b -i 0.002 192.168.0.255"))
	waitUntil(t, "broadcasts are refused", func() bool { return hasLogged("limits.broadcast_rate") })

	client.expectSuccess("ping -b -c 5 -i 0.1 -w 10 192.168.0.255")
	nodes.migrateGuest(2, 2, 1)
	nodes.attachEmulatedVM(1, 100, 4)
	nodes.waitForLocation(getGuestMAC(4), 1)
	if hasLogged("vni=100") {
		t.Error("a switch refused input of the tenant segment that is within its limits")
	}
}

func TestRackCannotUseForbiddenSegment(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	client, server := newGuest(t, 1), newGuest(t, 2)
	nodes := newTestFabric(t)
	// The rack would refuse to attach the VM, so it is attached first. Only the switches can then keep it out.
	nodes.startTwoRacksWith(bothLinks)
	nodes.attachGuest(server, 2, "--vni 100 --ip 192.168.0.2")
	nodes.attachGuest(client, 1, "--vni 100 --ip 192.168.0.1 --managed")
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
	nodes.killNode("switch1")
	nodes.killNode("switch2")
	for index := 1; index <= 2; index++ {
		nodes.startSwitch(index, strings.Replace(bothLinks, "rack: 1,", "rack: 1, segments: [200-299],", 1))
	}
	nodes.waitUntilSettled("switch1", "switch2", "rack2")
	nodes.waitForLog("switch1", "not in the link's segments")
	if client.newCommand("ping -c 1 -W 1 192.168.0.2").Run() == nil {
		t.Error("a host reached a tenant segment that its rack may not use")
	}
	nodes.migrateGuest(1, 1, 2)
	client.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
}

func TestWebBeyondLoopbackNeedsToken(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "curl")
	host, nodes := newNamespace(t), newTestFabric(t)
	host.expectSuccess("ip address add 192.0.2.1/32 dev lo")
	nodes.underlay = host
	nodes.startNode("reflector", "reflector", reflectorConfig)
	// evpn web exits if no node answers.
	nodes.waitForOutput("show status --admin reflector.sock", "role: reflector")
	const serve, token = "web --admin reflector.sock --listen 192.0.2.1:8179", "0123456789abcdef"
	nodes.writeFile("token", token+"\n")
	nodes.writeFile("short-token", "x")
	for flags, expectedText := range map[string]string{"": "set --token-file", "--token-file short-token": "expected at least 16"} {
		command := nodes.newCommand(t.Context(), serve+" "+flags)
		host.wrapCommand(command)
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), expectedText) {
			t.Errorf("%s: %v, expected %q in: %s", flags, err, expectedText, output)
		}
	}
	server := nodes.newCommand(context.Background(), serve+" --token-file token")
	host.wrapCommand(server)
	startProcess(t, server)
	const request = "curl --silent --noproxy * --output /dev/null --write-out %{http_code} http://192.0.2.1:8179/healthz "
	host.waitForSuccess(request)
	for credentials, expected := range map[string]string{"": "401", "--oauth2-bearer other": "401", "--oauth2-bearer " + token: "200", "--user any:" + token: "200"} {
		if status := host.expectSuccess(request + credentials); status != expected {
			t.Errorf("credentials %q got HTTP %s, expected %s", credentials, status, expected)
		}
	}
}
