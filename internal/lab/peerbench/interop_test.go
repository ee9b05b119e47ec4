package peerbench

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/testtier"
)

func requirePrograms(t *testing.T, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") == "" {
			t.Skipf("%s is not installed", program)
		}
	}
}

// speaker is a third-party BGP daemon, and the command line prefix of its control program.
type speaker struct {
	process *Reflector
	control []string
}

func startSpeaker(t *testing.T, directory, configText, program string, arguments, control []string) *speaker {
	t.Helper()
	process := &Reflector{directory: directory, exited: make(chan struct{})}
	if err := process.startProcess(configText, program, arguments); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if log, _ := os.ReadFile(filepath.Join(directory, "log")); t.Failed() {
			t.Logf("%s logged:\n%s", program, log)
		}
		if err := process.Stop(); err != nil {
			t.Error(err)
		}
	})
	return &speaker{process: process, control: control}
}

// waitForOutput repeats a control command until it succeeds and prints every text of present and
// none of absent.
func (daemon *speaker) waitForOutput(t *testing.T, command string, present []string, absent ...string) {
	t.Helper()
	arguments := strings.Fields(command)
	if daemon.control[0] == "vtysh" {
		arguments = []string{command}
	}
	waitUntil(t, fmt.Sprintf("%q prints %q and not %q", command, present, absent), func() (string, bool) {
		output, err := exec.CommandContext(t.Context(), daemon.control[0], slices.Concat(daemon.control[1:], arguments)...).CombinedOutput()
		isPrinted := func(text string) bool { return strings.Contains(string(output), text) }
		isMissing := func(text string) bool { return !isPrinted(text) }
		return string(output), err == nil && !slices.ContainsFunc(present, isMissing) && !slices.ContainsFunc(absent, isPrinted)
	})
}

func startFRRClient(t *testing.T, reflector *Reflector, neighborSettings string) *speaker {
	directory := t.TempDir()
	configText := fmt.Sprintf(`router bgp 65000
 bgp router-id 10.2.0.1
 no bgp default ipv4-unicast
 no bgp network import-check
 bgp graceful-restart
 neighbor 127.0.0.1 remote-as 65000
 neighbor 127.0.0.1 port %d
 neighbor 127.0.0.1 update-source 127.2.0.1
 neighbor 127.0.0.1 timers connect 1
 %s
 address-family l2vpn evpn
  neighbor 127.0.0.1 activate
  network 10.64.0.0/24 rd 10.2.0.1:1 ethtag 0 label 100 esi 00:00:00:00:00:00:00:00:00:00 gwip 10.64.0.1 routermac 02:00:00:00:00:77
 exit-address-family
`, reflector.Address.Port(), neighborSettings)
	return startSpeaker(t, directory, configText, bgpdPath, listFRRArguments(directory, "127.2.0.1", 0),
		[]string{"vtysh", "--vty_socket", directory, "--config_dir", directory, "--daemon", "bgpd", "--command"})
}

// The neighbor settings of a GoBGP client.
const (
	withRestart = `
    graceful-restart: {config: {enabled: true, restart-time: 120}}
    afi-safis:
      - {config: {afi-safi-name: l2vpn-evpn}, mp-graceful-restart: {config: {enabled: true}}}`
	withConstraint = withRestart + `
      - {config: {afi-safi-name: rtc}}`
	withLongLivedRestart = `
    graceful-restart: {config: {enabled: true, restart-time: 1, long-lived-enabled: true}}
    afi-safis:
      - config: {afi-safi-name: l2vpn-evpn}
        mp-graceful-restart: {config: {enabled: true}}
        long-lived-graceful-restart: {config: {enabled: true, restart-time: 5}}`
)

func startGoBGPClient(t *testing.T, reflector *Reflector, index int, settings string) *speaker {
	directory := t.TempDir()
	configText := fmt.Sprintf(`global:
  config: {as: 65000, router-id: 10.2.0.%[1]d, port: -1}
neighbors:
  - config: {neighbor-address: 127.0.0.1, peer-as: 65000}
    transport: {config: {local-address: 127.2.0.%[1]d, remote-port: %[2]d}}
    timers: {config: {connect-retry: 1}}%[3]s
`, index, reflector.Address.Port(), settings)
	return startSpeaker(t, directory, configText, "gobgpd", listGoBGPArguments(directory),
		[]string{"gobgp", "--target", "unix://" + filepath.Join(directory, "api")})
}

func TestFRRWithTCPMD5(t *testing.T) {
	testtier.SkipIfShort(t)
	requirePrograms(t, bgpdPath, "vtysh")
	keyPath := filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(keyPath, []byte("test-key\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	reflector := startOwnReflector(t, config.Reflector{MD5Keys: []config.MD5Key{{Prefix: netip.MustParsePrefix("127.2.0.0/24"), KeyFile: keyPath}}})
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 2, 0, 9)}, Timeout: 500 * time.Millisecond}
	if connection, err := dialer.Dial("tcp4", reflector.Address.String()); err == nil {
		connection.Close()
		t.Error("a connection without a signature was accepted")
	}
	frr := startFRRClient(t, reflector, "neighbor 127.0.0.1 password test-key")
	frr.waitForOutput(t, "show bgp neighbors 127.0.0.1", []string{"BGP state = Established"})
}

const showFRR, showGoBGP = "show bgp l2vpn evpn", "global rib -a evpn"

func TestFRRAndGoBGPAsClients(t *testing.T) {
	testtier.SkipIfShort(t)
	requirePrograms(t, bgpdPath, "vtysh", "gobgpd", "gobgp")
	const (
		esi, suffix        = " esi ARBITRARY 00:00:00:00:00:00:00:00:09 ", " rd 10.2.0.2:1 encap vxlan nexthop 10.2.0.2 rt 65000:"
		firstMAC, otherMAC = "02:00:00:00:00:01", "02:00:00:00:00:02"
	)
	reflector := startOwnReflector(t, config.Reflector{})
	frr, origin, constrained := startFRRClient(t, reflector, ""), startGoBGPClient(t, reflector, 2, withRestart), startGoBGPClient(t, reflector, 3, withConstraint)
	routes := []string{
		"a-d" + esi + "etag 4294967295 label 0" + suffix + "1",
		"macadv " + firstMAC + " 10.5.0.1 etag 0 label 1" + suffix + "1",
		"macadv " + otherMAC + " 2001:db8::2 etag 0 label 2" + suffix + "2",
		"multicast 10.2.0.2 etag 0 pmsi ingress-repl 1 10.2.0.2" + suffix + "1",
		"esi 10.2.0.2" + esi + suffix + "1",
		"prefix 10.6.0.0/24 gw 10.5.0.1 etag 0 label 1" + suffix + "1",
	}
	for _, route := range routes {
		origin.waitForOutput(t, showGoBGP+" add "+route, nil)
	}
	frr.waitForOutput(t, showFRR, []string{"[1]:[", firstMAC, otherMAC, "[3]:[0]:[32]:[10.2.0.2]", "[4]:[00:", "[5]:[0]:[24]:[10.6.0.0]"})
	origin.waitForOutput(t, showGoBGP, []string{"10.64.0.0/24", "Originator: 10.2.0.1", "ClusterList: [10.0.0.1]"})

	constrained.waitForOutput(t, "vrf add tenant rd 10.2.0.3:1 rt import 65000:2", nil)
	constrained.waitForOutput(t, showGoBGP, []string{otherMAC}, firstMAC)

	origin.waitForOutput(t, showGoBGP+" del "+routes[2], nil)
	frr.waitForOutput(t, showFRR, []string{firstMAC}, otherMAC)
	constrained.waitForOutput(t, showGoBGP, nil, otherMAC)

	// The routes of a killed client are retained until it has restarted and sent End-of-RIB.
	if err := origin.process.command.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	<-origin.process.exited
	constrained.waitForOutput(t, "vrf add other rd 10.2.0.3:2 rt import 65000:1", nil)
	constrained.waitForOutput(t, showGoBGP, []string{firstMAC})
	startGoBGPClient(t, reflector, 2, withRestart)
	frr.waitForOutput(t, showFRR, []string{"10.64.0.0"}, firstMAC)
}

// advertiseUnknownAttributes is a client of its own, because neither FRR nor GoBGP originates such attributes.
func advertiseUnknownAttributes(t *testing.T, reflector *Reflector, mac [6]byte) {
	var dialer net.Dialer
	connection, err := dialer.DialTCP(t.Context(), "tcp4", netip.AddrPortFrom(getSourceAddress(0), 0), reflector.Address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	if err := new(client).exchangeOpen(&messageReader{connection: connection, buffer: make([]byte, readBufferLength)}, false); err != nil {
		t.Fatal(err)
	}
	attributes := bgp.AppendExtendedCommunities(bgp.AppendInternalAttributes(nil), bgp.NewRouteTarget(asn, 1), bgp.NewExtendedCommunity(0x8fee, 0x123456))
	attributes = bgp.Attribute{Flags: bgp.FlagOptional | bgp.FlagTransitive, Type: 240, Value: []byte{11, 12}}.AppendTo(attributes)
	attributes = bgp.Attribute{Flags: bgp.FlagOptional, Type: 241, Value: []byte{13}}.AppendTo(attributes)
	route := bgp.Route{Type: bgp.RouteMACIP, RD: bgp.NewASRD(asn, 1), MAC: mac, Label: 1}
	if _, err := connection.Write(bgp.AppendReach(nil, bgp.FamilyEVPN, []byte{10, 2, 0, 9}, route.AppendTo(nil), attributes)); err != nil {
		t.Fatal(err)
	}
}

func TestAttributesRefreshAndLongLivedRestartWithFRRAndGoBGP(t *testing.T) {
	testtier.SkipIfShort(t)
	requirePrograms(t, bgpdPath, "vtysh", "gobgpd", "gobgp")
	const staleMAC, unknownMAC = "02:00:00:00:00:01", "02:00:00:00:00:02"
	reflector := startOwnReflector(t, config.Reflector{})
	frr := startFRRClient(t, reflector, "bgp long-lived-graceful-restart stale-time 60")
	origin, observer := startGoBGPClient(t, reflector, 2, withLongLivedRestart), startGoBGPClient(t, reflector, 3, withRestart)
	advertiseUnknownAttributes(t, reflector, [6]byte{2, 5: 2})
	origin.waitForOutput(t, showGoBGP+" add macadv "+staleMAC+" 10.5.0.1 etag 0 label 1 rd 10.2.0.2:1 rt 65000:1 nexthop 10.2.0.2 community 65000:7 large-community 65000:8:9", nil)
	frr.waitForOutput(t, showFRR+" route detail", []string{unknownMAC, "Community: 65000:7", "Large Community: 65000:8:9"})
	observer.waitForOutput(t, showGoBGP, []string{staleMAC})
	observer.waitForOutput(t, "--json "+showGoBGP, []string{`{"flags":224,"type":240,"value":"Cww="}`, `"type":143,"subtype":238`}, `"type":241`)

	// FRR keeps no copy of a route that its policy denied, so only a route refresh brings that back.
	const configure = "configure terminal\nroute-map none deny 1\nrouter bgp 65000\naddress-family l2vpn evpn\n%s neighbor 127.0.0.1 route-map none in"
	frr.waitForOutput(t, fmt.Sprintf(configure, ""), nil)
	frr.waitForOutput(t, showFRR, nil, staleMAC, unknownMAC)
	frr.waitForOutput(t, fmt.Sprintf(configure, "no"), nil)
	frr.waitForOutput(t, showFRR, []string{staleMAC, unknownMAC})
	frr.waitForOutput(t, "show bgp neighbors 127.0.0.1", []string{"Connections established 1; dropped 0"})

	// After the restart time, only a client with the capability keeps the route, until the stale time ends.
	if err := origin.process.command.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	frr.waitForOutput(t, showFRR+" route detail", []string{staleMAC, "llgr-stale"})
	observer.waitForOutput(t, showGoBGP, []string{unknownMAC}, staleMAC)
	frr.waitForOutput(t, showFRR, []string{unknownMAC}, staleMAC)
}
