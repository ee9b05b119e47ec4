package test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestRestartOfSwitchGivesNoWithdrawalSample(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	url, _ := f.startWebProcess(asReader)
	const series = "evpn_withdrawal_convergence_seconds_count"
	waitForMetric(t, url, series, 0, 0)
	// The samples of leaf-2 show that the server has read every switch since the restart.
	f.expectCommand("drain leaf-2 --rack 2"+asOperator, 0, "")
	waitForMetric(t, url, series, 3, 3)
	f.killNode("leaf-3")
	f.startMember("leaf-3")
	f.expectCommand("deploy ready --settled leaf-3"+asReader, 0, "")
	f.expectCommand("drain leaf-2 --rack 1"+asOperator, 0, "")
	waitForMetric(t, url, `evpn_unsettled_reasons{kind="link_drained",node="leaf-2"}`, 2, 2)
	waitForMetric(t, url, series, 6, 6)
}

func TestStartingSwitchNamesReflectorThatItAwaits(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, "recovery_timeout: 1h\n"+twoSiteNodes)
	f.killNodes("rr-2", "leaf-1")
	f.startMember("leaf-1")
	const expected = "catching up; waiting for the records of rr-2"
	f.waitForCommand("show status"+asReader, 1, expected)
	url, _ := f.startWebProcess(asReader)
	waitForProblem(t, url, expected)
	f.startMember("rr-2")
	f.waitUntilSettled()
}

// waitForProblem waits until some element of the page at url has exactly the problem expected.
func waitForProblem(t *testing.T, url, expected string) {
	t.Helper()
	waitUntil(t, "the overview has the problem "+expected, func() bool {
		_, overview := sendRequest(t, http.DefaultClient, http.MethodGet, url+"api/overview")
		return strings.Contains(overview, `"problem":"`+expected+`"`)
	})
}

func TestRefusedVMIsUnhealthyAndBlocksNoRestart(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	const managed, unmanaged = " --rack 3 --vni 200 --mac 02:00:00:00:00:04", " --rack 3 --vni 200 --mac 02:00:00:00:00:05"
	f.expectCommand("vm attach --ip 10.2.0.4 --managed"+managed+asOperator, 0, "attached")
	f.expectCommand("vm attach --ip 10.2.0.5"+unmanaged+asOperator, 0, "attached")
	f.waitUntilSettled()
	setSegments := func(previous, current, expectedState string) {
		t.Helper()
		f.editInventory("{id: 3,"+previous, "{id: 3,"+current)
		f.expectCommand("config apply"+asOperator, 0, "leaf-3: applied")
		for _, vm := range []string{managed, unmanaged} {
			f.waitForCommand("vm list"+vm+asReader, 0, expectedState)
		}
	}
	const narrow = " segments: [100],"
	setSegments("", narrow, "refused")
	url, _ := f.startWebProcess(asReader)
	waitForProblem(t, url, "VMs in rack 3 that a switch refuses: 2")

	setSegments(narrow, "", "durable")

	t.Log("the switches restart with the VNI permitted again")
	setSegments("", narrow, "refused")
	f.editInventory(narrow, "")
	for _, name := range []string{"leaf-3", "leaf-4"} {
		f.killNode(name)
		f.installNodes(name)
	}
	f.waitUntilSettled()

	setSegments("", narrow, "refused")
	f.expectCommand("restart racks-2 --settle-timeout 10s"+asOperator, 0, "batch 1 of 1: racks-2")
}

func TestQueryWaitsForNoReflectorThatRecoverySkipped(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, "recovery_timeout: 300ms\n"+twoSiteNodes)
	f.signalNodes(syscall.SIGSTOP, "rr-3")
	f.killNode("leaf-1")
	f.startMember("leaf-1")
	for _, name := range []string{"rr-1", "rr-2"} {
		f.waitForCommand("show status --node "+name+asReader, 0, "source_skipped")
	}
	// This outlasts commandTimeout if the command waits for rr-3.
	f.expectCommand("show mac --timeout 1h"+asReader, 0, "10.1.0.1")
}

func TestQueriesAvoidReflectorThatNoPeerAdmits(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, "recovery_timeout: 300ms\n"+twoSiteNodes)
	f.waitForCommand("trace 10.1.0.3"+asReader, 0, "racks reached: 2")
	f.editInventory(
		"reflectors:\n", "reflectors:\n  - {name: rr-0, router_id: 10.254.0.1, listen: \"NET.7:9400\", site: 0}\n",
		"switches:\n", "switches:\n  - {name: leaf-0, router_id: 10.0.0.9, listen: \"NET.7:9410\", site: 0}\n")
	f.installNodes("rr-0", "leaf-0")
	f.expectCommand("deploy ready rr-0"+asReader, 0, "")
	f.expectCommand("deploy ready rr-0 --settled --timeout 200ms"+asReader, 1, "may lack records of 10.255.0.1")
	for range 10 {
		f.expectCommand("show mac"+asReader, 0, "10.1.0.3")
	}
	f.expectCommand("config apply"+asOperator, 0, "")
	f.waitUntilSettled()
	f.expectCommand("show mac --node rr-0"+asReader, 0, "10.1.0.3")
}

func TestExpiryOfAuthorityIsExported(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	authority, err := tls.X509KeyPair(f.readFile("pki/ca.crt"), f.readFile("pki/ca.key"))
	requireNoError(t, err)
	lasting, expiring := string(f.readFile("pki/ca.crt")), *authority.Leaf
	expiring.NotAfter = time.Now().Add(time.Hour)
	encoded, err := x509.CreateCertificate(rand.Reader, &expiring, &expiring, expiring.PublicKey, authority.PrivateKey)
	requireNoError(t, err)
	url, _ := f.startWebProcess(asReader)
	expectExpiry := func(authorities string, expected time.Time) {
		f.writeFile("pki/ca.crt", authorities)
		waitForMetric(t, url, `evpn_authority_expiry_timestamp_seconds{node="leaf-1"}`, float64(expected.Unix()), float64(expected.Unix()))
	}
	text := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
	expectExpiry(text, expiring.NotAfter)
	expectExpiry(text+lasting, authority.Leaf.NotAfter)
}
