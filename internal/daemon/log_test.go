package daemon

import (
	"bufio"
	"encoding/json"
	"io"
	"log/slog"
	"testing"
)

func TestBlockedLogDropsAndCountsRecords(t *testing.T) {
	const recordCount = 50_000
	reader, writer := io.Pipe()
	logger, _ := OpenLog(writer, func(output io.Writer) slog.Handler { return slog.NewJSONHandler(output, nil) })
	for index := range recordCount {
		logger.Info("event", "index", index)
	}
	lastIndex, writtenCount, droppedCount := -1, 0, 0
	for lines := bufio.NewScanner(reader); writtenCount+droppedCount < recordCount && lines.Scan(); {
		var record struct{ Index, Count int }
		if err := json.Unmarshal(lines.Bytes(), &record); err != nil {
			t.Fatal(err)
		}
		if droppedCount += record.Count; record.Count == 0 {
			if record.Index <= lastIndex {
				t.Fatalf("record %d follows record %d", record.Index, lastIndex)
			}
			lastIndex, writtenCount = record.Index, writtenCount+1
		}
	}
	if droppedCount == 0 || writtenCount+droppedCount != recordCount {
		t.Errorf("%d records were written and %d dropped, expected %d in all", writtenCount, droppedCount, recordCount)
	}
}
