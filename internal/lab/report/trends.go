package report

import (
	"fmt"
	"math"

	"bilvane.example/evpn/internal/lab/history"
)

const (
	// minTrendSamples omits the trends of a run that is too short to have a steady state.
	minTrendSamples = 60
	quarterCount    = 4
	// tableEntrySize is the size of an address record in a node, in bytes.
	tableEntrySize = 24
)

// Trend shows whether one measure of one role levels off.
type Trend struct {
	Role    string `json:"role"`
	Measure string `json:"measure"`
	// Medians has one value per quarter of the load. A median ignores restarts and compactions.
	Medians [quarterCount]float64 `json:"quarter_medians"`
	// Growth is the change from the third quarter to the last.
	Growth float64 `json:"growth_percent"`
}

// NewTrends returns a Trend of each measure that is not zero in the third quarter of samples.
func NewTrends(samples []history.ResourceSample) (trends []Trend) {
	if len(samples) < minTrendSamples {
		return nil
	}
	measures := [...]string{"rss_mb", "goroutines", "threads", "store_mb", "addresses_k", "other_rss_mb"}
	for roleIndex, role := range []string{"switch", "reflector", "rack"} {
		var values [len(measures)][quarterCount][]float64
		for index, sample := range samples {
			usage, quarter := [...]history.RoleUsage{sample.Switch, sample.Reflector, sample.Rack}[roleIndex], index*quarterCount/len(samples)
			for measure, value := range [len(measures)]float64{
				usage.RSS, float64(usage.Goroutines), float64(usage.Threads), usage.StoreSize, float64(usage.Addresses) / 1000, computeOtherRSS(usage),
			} {
				values[measure][quarter] = append(values[measure][quarter], value)
			}
		}
		for measure, name := range measures {
			trend := Trend{Role: role, Measure: name}
			for quarter := range quarterCount {
				trend.Medians[quarter] = NewDistribution(values[measure][quarter]).P50
			}
			if third, last := trend.Medians[2], trend.Medians[3]; third > 0 {
				trend.Growth = math.Round((last-third)/third*1000) / 10
				trends = append(trends, trend)
			}
		}
	}
	return trends
}

// computeOtherRSS returns the RSS in MiB that the table entries themselves do not take, or zero without a table.
// Moves spread tenant segments over more racks, so the switches' tables grow for as long as a load lasts.
func computeOtherRSS(usage history.RoleUsage) float64 {
	if usage.Addresses == 0 {
		return 0
	}
	return usage.RSS - float64(usage.Addresses)*tableEntrySize/(1<<20)
}

func formatTrends(trends []Trend) (lines []string) {
	if len(trends) > 0 {
		lines = append(lines, "", fmt.Sprintf("%-22s %8d %9d %9d %9d %9s", "median of quarter", 1, 2, 3, 4, "3 to 4"))
	}
	for _, trend := range trends {
		lines = append(lines, fmt.Sprintf("%-22s %8.0f %9.0f %9.0f %9.0f %+8.1f%%",
			trend.Role+" "+trend.Measure, trend.Medians[0], trend.Medians[1], trend.Medians[2], trend.Medians[3], trend.Growth))
	}
	return lines
}
