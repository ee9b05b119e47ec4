package runner

import (
	"net"
	"os"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/lab/scenario"
)

func TestPortRangesAreDisjointAndSkipBoundPorts(t *testing.T) {
	const count = 100
	first, err := reservePorts(count)
	if err != nil {
		t.Fatal(err)
	}
	second, err := reservePorts(count)
	if err != nil {
		t.Fatal(err)
	}
	defer second.release()
	if first.base < second.base+count && second.base < first.base+count {
		t.Errorf("the ranges at %d and %d overlap", first.base, second.base)
	}
	boundPort := first.base + 1
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(boundPort)})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	first.release()
	third, err := reservePorts(count)
	if err != nil {
		t.Fatal(err)
	}
	defer third.release()
	if third.base <= boundPort && boundPort < third.base+count {
		t.Errorf("the range at %d holds the bound port %d", third.base, boundPort)
	}
}

func TestOnlyAbandonedDirectoriesAreRemoved(t *testing.T) {
	parent := t.TempDir()
	createDirectory := func(isKept bool) *temporaryDirectory {
		directory, err := createTemporaryDirectory(parent, isKept)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { directory.lock.Close() })
		return directory
	}
	running, kept, abandoned := createDirectory(false), createDirectory(true), createDirectory(false)
	kept.lock.Close()
	abandoned.lock.Close()
	removeStaleDirectories(parent)
	for directory, isExpected := range map[*temporaryDirectory]bool{running: true, kept: true, abandoned: false} {
		if _, err := os.Stat(directory.path); (err == nil) != isExpected {
			t.Errorf("stat of %+v: %v", directory, err)
		}
	}
}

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
