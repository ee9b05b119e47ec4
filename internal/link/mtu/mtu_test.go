package mtu

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

func TestErrorsAndLogLinesAreLimitedPerSender(t *testing.T) {
	var reporter Reporter
	var log strings.Builder
	logger := slog.New(slog.NewTextHandler(&log, nil))
	expectReports := func(now time.Duration, source fabric.MAC, expectedLineCount int) {
		t.Helper()
		frame, errorCount := packet.AppendUDP(nil, &packet.UDP{SourceMAC: source, SourceIP: 10 << 24, DestinationIP: 11 << 24, Payload: make([]byte, 1472)}), 0
		log.Reset()
		for range 2 * errorRate {
			errorCount += min(1, len(reporter.ReportOversize(fabric.Instant(now), logger, 1500, 7, frame)))
		}
		if lineCount := strings.Count(log.String(), "frame_size=1514 max_guest_mtu=1390"); errorCount != errorRate || lineCount != expectedLineCount {
			t.Errorf("%v at %v got %d errors and %d log lines, expected %d and %d", source, now, errorCount, lineCount, errorRate, expectedLineCount)
		}
	}
	expectReports(0, 1, 1)
	expectReports(0, 2, 1)
	expectReports(time.Second, 1, 0)
	expectReports(logInterval, 1, 1)
}
