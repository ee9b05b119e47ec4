package runner

import (
	"strings"
	"testing"

	"bilvane.example/evpn/internal/lab/scenario"
)

func TestCapacityErrorNamesEachShortage(t *testing.T) {
	source, err := scenario.LoadFile("../../../scenarios/bilvane.yaml")
	if err != nil {
		t.Fatal(err)
	}
	demand := estimateDemand(source, 1_080_000_000)
	available := capacity{memoryBytes: 110 * gibibyte, threads: 32768, processFiles: 1024, systemFiles: 1e6}
	if err := checkCapacity(demand, available); err != nil {
		t.Error(err)
	}
	available.memoryBytes, available.processFiles = 16*gibibyte, 64
	err = checkCapacity(demand, available)
	if err == nil || !strings.Contains(err.Error(), "but 16.0 GiB is available") || !strings.Contains(err.Error(), "the limit is 64") {
		t.Errorf("checkCapacity = %v, expected both shortages", err)
	}
}
