package driver

import (
	_ "unsafe" // for go:linkname

	"bilvane.example/evpn/api/fabric"
)

// The time package exposes the monotonic clock only relative to the start of the process. The
// runtime guarantees the signature of nanotime (go.dev/issue/67401).
//
//go:linkname nanotime runtime.nanotime
func nanotime() int64

// Now reads CLOCK_MONOTONIC through the vDSO. Readings are comparable between a host's processes.
func Now() fabric.Instant { return fabric.Instant(nanotime()) }
