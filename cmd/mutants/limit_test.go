package main

import (
	"errors"
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"
)

var allocationMiB = flag.Int("allocate", 0, "the MiB that TestMemoryLimit allocates as a child process")

func TestMemoryLimit(t *testing.T) {
	if *allocationMiB > 0 {
		runtime.KeepAlive(make([]byte, *allocationMiB<<20))
		return
	}
	if isRaceDetectorEnabled() {
		t.Skip("the race detector's shadow memory exceeds the limit")
	}
	r := runner{memoryLimitMiB: 1024}
	for size, expected := range map[int]error{16: nil, 2048: errOutOfMemory} {
		if _, errorOutput, err := r.runLimited(t.Context(), os.Args[0], "-test.run=^TestMemoryLimit$", "-allocate="+strconv.Itoa(size)); !errors.Is(err, expected) {
			t.Errorf("allocating %d MiB returned %v, expected %v\n%s", size, err, expected, errorOutput)
		}
	}
}

func isRaceDetectorEnabled() bool {
	info, hasInfo := debug.ReadBuildInfo()
	return hasInfo && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
