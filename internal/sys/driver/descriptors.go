package driver

import (
	"math"

	"golang.org/x/sys/unix"
)

// GetDescriptorLimit returns the number of files that the process may have open. It can change at any time.
func GetDescriptorLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
