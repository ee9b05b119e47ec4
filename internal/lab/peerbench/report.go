package peerbench

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
)

// WriteTable writes one row per result.
func WriteTable(output io.Writer, results []Result) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "reflector\tload s\tmove p50/p99/max ms\tstorm move ms\tstorm withdrawal ms\tresync s\tCPU load/moves/storm s\tpeak RSS MiB\ttables")
	for _, result := range results {
		fmt.Fprintf(table, "%s\t%.2f\t%s\t%s\t%s\t%.2f\t%.2f/%.2f/%.2f\t%d\t%s\n",
			result.Reflector, result.LoadTime.Seconds(), result.Moves, result.StormMoves, result.StormWithdrawal,
			result.ResyncTime.Seconds(), result.LoadCPU.Seconds(), result.MovesCPU.Seconds(), result.StormCPU.Seconds(),
			result.PeakRSS>>20, strings.ReplaceAll(cmp.Or(result.Failure, "correct"), "\n", "; "))
	}
	return table.Flush()
}

// String formats the median, p99 and maximum in milliseconds.
func (latency Latency) String() string {
	const unit = float64(time.Millisecond)
	text := fmt.Sprintf("%.1f/%.1f/%.1f", float64(latency.Median)/unit, float64(latency.P99)/unit, float64(latency.Max)/unit)
	if latency.MissingCount > 0 {
		text += fmt.Sprintf(" (%d missing)", latency.MissingCount)
	}
	return text
}
