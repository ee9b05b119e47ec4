package report

import (
	"slices"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/lab/history"
)

func TestTrendsSeparateGrowthFromPlateau(t *testing.T) {
	samples := make([]history.ResourceSample, minTrendSamples)
	for index := range samples {
		samples[index].Switch.RSS = float64(min(index, 20))
		samples[index].Reflector.StoreSize = float64(index + 3)
	}
	samples[len(samples)-1].Switch.RSS = 1000
	expected := []Trend{{"switch", "rss_mb", [4]float64{7, 20, 20, 20}, 0}, {"reflector", "store_mb", [4]float64{10, 25, 40, 55}, 37.5}}
	result := New()
	if result.ResourceTrends = NewTrends(samples); !slices.Equal(result.ResourceTrends, expected) {
		t.Errorf("trends are %v, expected %v", result.ResourceTrends, expected)
	}
	if verdict := result.FormatVerdict(); !strings.Contains(verdict, "+37.5%") {
		t.Errorf("verdict lacks the growth of store_mb:\n%s", verdict)
	}
	if trends := NewTrends(samples[1:]); trends != nil {
		t.Errorf("%d samples have the trends %v, expected none", len(samples)-1, trends)
	}
}

func TestOtherRSSLeavesOutTheGrowthOfTables(t *testing.T) {
	samples := make([]history.ResourceSample, minTrendSamples)
	for index := range samples {
		samples[index].Switch = history.RoleUsage{RSS: float64(30 + 24*index), Addresses: index << 20}
	}
	if trends, expected := NewTrends(samples), (Trend{"switch", "other_rss_mb", [4]float64{30, 30, 30, 30}, 0}); !slices.Contains(trends, expected) {
		t.Errorf("trends are %v, expected them to contain %v", trends, expected)
	}
}
