package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFileHasEveryPublicKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report.json")
	if err := New().WriteFile(path); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(path)
	var decoded map[string]any
	if err != nil || json.Unmarshal(data, &decoded) != nil {
		t.Fatalf("report %q is unreadable: %v", data, err)
	}
	const distribution = "count p50 p99 max"
	for key, members := range map[string]string{
		"processes": "switch reflector rack", "addresses": "", "startup_s": "", "faults": "", "exempted": "",
		"move_ms": distribution, "move_during_resync_ms": distribution, "move_with_join_ms": distribution, "create_ms": distribution,
		"withdrawal_ms": distribution, "outage_ms": distribution, "broadcast_gap_ms": distribution, "resync_s": distribution,
		"switch_rss_mb": distribution, "reflector_rss_mb": distribution, "cpu_cores": "", "false_detections": "",
		"packets": "unicast_sent unicast_delivered unicast_reordered broadcast_sent broadcast_expected broadcast_delivered",
		"violations": "loops duplicates echoes late_withdrawals late_failovers late_broadcasts late_moves stale_overrides " +
			"lost_addresses isolated_advertisements isolated_drops tenant_leaks wrong_owners final_mismatches",
	} {
		object, _ := decoded[key].(map[string]any)
		if decoded[key] == nil || len(object) != len(strings.Fields(members)) {
			t.Errorf("%s is %v, expected the members %q", key, decoded[key], members)
		}
		for _, member := range strings.Fields(members) {
			if object[member] == nil {
				t.Errorf("%s.%s is missing", key, member)
			}
		}
	}
}

func TestDistributionUsesNearestRank(t *testing.T) {
	var samples []float64
	for value := 200.0; value > 0; value-- {
		samples = append(samples, value)
	}
	if actual, expected := NewDistribution(samples), (Distribution{Count: 200, P50: 100, P99: 198, Max: 200}); actual != expected {
		t.Errorf("distribution is %+v, expected %+v", actual, expected)
	}
}

func TestVerdictNamesTheViolatedPromise(t *testing.T) {
	report := New()
	if verdict := report.FormatVerdict(); !strings.Contains(verdict, "PASS") || strings.Contains(verdict, "VIOLATED") {
		t.Errorf("verdict without violations:\n%s", verdict)
	}
	report.Violations[LostAddresses] = 2
	report.Examples[LostAddresses] = []Example{{Summary: "example summary", Timeline: []string{"timeline line"}}}
	verdict := strings.Join(strings.Fields(report.FormatVerdict()), " ")
	for _, expected := range []string{"4. Durability VIOLATED lost_addresses 2", "5. Isolation kept", "example summary timeline line", "FAIL"} {
		if !strings.Contains(verdict, expected) {
			t.Errorf("verdict lacks %q: %s", expected, verdict)
		}
	}
}
