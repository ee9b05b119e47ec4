package test

import (
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// waitForMetric waits until the server at url exports series with a value from low to high, and returns all metrics.
func waitForMetric(t *testing.T, url, series string, low, high float64) (metrics string) {
	t.Helper()
	pattern := regexp.MustCompile(`\n` + regexp.QuoteMeta(series) + ` (\S+)\n`)
	waitUntil(t, series+" is in its expected range", func() bool {
		_, metrics = sendRequest(t, http.DefaultClient, http.MethodGet, url+"metrics")
		match := pattern.FindStringSubmatch(metrics)
		if match == nil {
			return false
		}
		value, err := strconv.ParseFloat(match[1], 64)
		return err == nil && value >= low && value <= high
	})
	return metrics
}

func TestMetricsOfInventoryCoverEveryAlert(t *testing.T) {
	t.Parallel()
	f := startInventoryFabric(t, twoSiteNodes)
	url, _ := f.startWebProcess(asReader)
	getExpiry := func(validity time.Duration) float64 { return float64(time.Now().Add(validity).Unix()) }
	const day = 24 * time.Hour
	waitForMetric(t, url, "evpn_client_certificate_expiry_timestamp_seconds", getExpiry(364*day), getExpiry(365*day))
	waitForMetric(t, url, `evpn_disk_available_bytes{node="rr-1"}`, 1, 1e18)
	waitForMetric(t, url, `evpn_reflector_tombstone_retention_seconds{node="rr-1"}`, 600, 600)
	// The alert's threshold is twice the retention.
	waitForMetric(t, url, `evpn_reflector_collection_lag_seconds{node="rr-1"}`, 0, 1200)
	waitForMetric(t, url, `evpn_reflector_tombstones{node="rr-1"}`, 0, 0)
	f.expectCommand("vm detach --rack 2 --vni 100 --mac 02:00:00:00:00:02 --admin run/racks-1/admin.sock", 0, "")
	waitForMetric(t, url, `evpn_reflector_tombstones{node="rr-1"}`, 1, 1)

	f.expectCommand("cert --dir pki --inventory inventory.yaml --renew --validity 1h", 0, "")
	waitForMetric(t, url, `evpn_certificate_expiry_timestamp_seconds{node="leaf-1"}`, getExpiry(0), getExpiry(time.Hour))
	f.writeFile("pki/switch-10.0.0.1.pem", "not a certificate")
	waitForMetric(t, url, `evpn_certificate_reload_failed{node="leaf-1"}`, 1, 1)
	f.expectCommand("drain leaf-2"+asOperator, 0, "")
	metrics := waitForMetric(t, url, `evpn_unsettled_reasons{kind="drained",node="leaf-2"}`, 1, 1)

	rules, err := os.ReadFile("../deploy/alerts.yaml")
	requireNoError(t, err)
	for _, name := range regexp.MustCompile(`evpn_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(metrics, "\n"+name+"{") && !strings.Contains(metrics, "\n"+name+" ") {
			t.Errorf("an alert uses %s, which is not exported", name)
		}
	}
	runPromtool(t, metrics, "check", "metrics")
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	runPromtool(t, "", "check", "rules", "../deploy/alerts.yaml")
	runPromtool(t, "", "test", "rules", "../deploy/alerts_test.yaml")
}

func TestPageFollowsInventory(t *testing.T) {
	t.Parallel()
	findProgram(t, "chromium")
	f := startInventoryFabric(t, twoSiteNodes)
	page := f.openLivePage(asReader)
	page.waitForText("summary", ": 12"+allHealthy)
	page.searchAddress("10.1.0.1")
	page.waitForText("location", "is in rack 1\nswitches: leaf-1 up, leaf-2 up")

	t.Log("a site does not answer")
	site := []string{"rr-3", "leaf-3", "leaf-4", "racks-2"}
	f.signalNodes(syscall.SIGSTOP, site...)
	page.waitForScript(`overview.unanswered.join() === "` + strings.Join(site, ",") + `"`)
	page.waitForText("unhealthy", "leaf-3, leaf-4: no answer")
	page.waitForText("unhealthy", "rack 3: no usable link")
	page.waitForText("location", "no answer from leaf-3, leaf-4, rr-3")
	f.signalNodes(syscall.SIGCONT, site...)
	page.waitForText("summary", ": 12"+allHealthy)

	t.Log("an invalid inventory leaves the earlier nodes in use")
	f.editInventory("switches:\n", "switches:\n  - {name: leaf-5}\n")
	page.waitForText("notices", "--inventory: ")
	page.waitForText("summary", ": 12"+allHealthy)

	t.Log("a switch and a rack are added, and have never run")
	f.editInventory("{name: leaf-5}", `{name: leaf-5, router_id: 10.0.0.5, listen: "NET.7:9410", site: 1}`, "      - {id: 3,", "      - {id: 4, switches: [leaf-5]}\n      - {id: 3,")
	page.waitForText("unhealthy", "downleaf-5: no answerdownrack 4: no usable link")
	page.waitForScript(`getElement("notices").textContent === ""`)
}
