package test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
)

func TestTraceNamesWhyOneVMIsUnreachable(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping", "nft")
	nodes := newTestFabric(t)
	nodes.underlay = newNamespace(t)
	nodes.startTwoRacks()
	host := nodes.underlay
	source, guest := newGuest(t, 1), newVethGuest(t, host, "vm2", 2)
	nodes.attachGuest(source, 1, "--vni 100 --managed --ip 192.168.0.1")
	nodes.expectCommand("vm attach --admin rack2.sock --rack 2 --vni 100 --mac 02:00:00:00:00:02 --interface vm2 --managed --ip 192.168.0.2", 0, "attached")
	source.waitForSuccess("ping -c 1 -W 1 192.168.0.2")
	expectTrace := func(flags string, expectedCode int, expectedText string) {
		t.Helper()
		var output string
		defer func() {
			if t.Failed() {
				t.Log(output)
			}
		}()
		waitUntil(t, fmt.Sprintf("trace exits with %d and prints %q", expectedCode, expectedText), func() bool {
			var code int
			output, code = nodes.runCommand("trace 192.168.0.1 192.168.0.2 --admin . --timeout 10s " + flags)
			return code == expectedCode && strings.Contains(output, expectedText)
		})
	}
	const dropLarge = "nft add table ip lossy ; add chain ip lossy input { type filter hook input priority 0 ; } ; add rule ip lossy input ip length > 1300 drop"
	for _, test := range []struct {
		owner                        *namespace
		fault, repair, flags, reason string
	}{
		{host, "ip link set vm2 down", "ip link set vm2 up", "", "DROP port_down at 02:00:00:00:00:02 in rack 2: the host's interface is down"},
		{guest, "ip link set eth0 down", "ip link set eth0 up", "", "has no carrier"},
		{source, "ip link set eth0 down", "ip link set eth0 up", "", "DROP port_down at 02:00:00:00:00:01 in rack 1: the guest's link is down"},
		// This is what the host sees of a QEMU guest whose link is down.
		{guest, "ip address flush dev eth0", "ip address add 192.168.0.2/24 dev eth0", "", "DROP guest_silent"},
		{guest, "ip link set eth0 address 02:00:00:00:00:99", "ip link set eth0 address 02:00:00:00:00:02", "", "changed its MAC to 02:00:00:00:00:99"},
		{host, dropLarge, "nft delete table ip lossy", "--size 1390", "DROP underlay_mtu"},
	} {
		test.owner.expectSuccess(test.fault)
		expectTrace(test.flags, 1, test.reason)
		if test.flags != "" {
			expectTrace("--size 1190", 0, "the underlay carries 1300 bytes")
		}
		test.owner.expectSuccess(test.repair)
		expectTrace(test.flags, 0, "racks reached: 1\n")
	}
	expectTrace("--size 1391", 1, "expected 1 to 1390")
	nodes.checkPortCounters(source)
	host.expectSuccess("ip link delete vm2")
	expectTrace("", 1, "DROP port_failed")
}

// checkPortCounters compares the counters of source, the guest in rack 1, with those of its kernel, and with the metrics.
func (nodes *testFabric) checkPortCounters(source *namespace) {
	t, host := nodes.t, client.NewUnix(filepath.Join(nodes.directory, "rack1.sock"))
	source.waitForSuccess("ping -c 20 -i 0.002 -s 1000 192.168.0.2")
	var port api.PortStatus
	waitUntil(t, "the port has the counters of its guest", func() bool {
		list, err := host.ListPorts(t.Context(), api.VMFilter{})
		requireNoError(t, err)
		port = *list[0].Port
		counters := source.expectSuccess("cat /sys/class/net/eth0/statistics/tx_bytes /sys/class/net/eth0/statistics/rx_bytes")
		return counters == fmt.Sprintf("%d\n%d\n", port.BytesSent, port.BytesReceived)
	})
	if port.Carrier != api.CarrierUp || port.LastFrameSeconds == nil || port.BytesSent < 20_000 {
		t.Errorf("the port is %+v, expected carrier and 20 pings", port)
	}
	nodes.expectCommand("vm list --admin rack1.sock", 0, "LAST_FRAME")
	url, _ := nodes.startWebProcess("--admin . --timeout 10s --tenant-metrics")
	_, metrics := sendRequest(t, http.DefaultClient, http.MethodGet, url+"metrics")
	for _, series := range []string{
		`evpn_site_nodes\{role="switch",site="0"\} 2\n`, `evpn_ethernet_segment_vms\{node="[^"]+",rack="1",site="0"\} 1\n`,
		`evpn_link_bytes_total\{direction="sent",node="[^"]+",rack="1",site="0",switch="[^"]+"\} [1-9]\d{4}`,
		`evpn_tenant_segment_bytes_total\{direction="received",node="[^"]+",rack="2",site="0",vni="100"\} [1-9]\d{4}`,
	} {
		if !regexp.MustCompile(series).MatchString(metrics) {
			t.Errorf("no metric matches %s:\n%s", series, metrics)
		}
	}
}
