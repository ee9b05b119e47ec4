package daemon

import (
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api"
)

// diskSpaceTimeout keeps a stalled network file system from delaying a status.
const diskSpaceTimeout = 250 * time.Millisecond

// diskSpaceReads limits the threads that wait for such a file system to one.
var diskSpaceReads singleflight.Group

// readDiskSpace describes the file system of directory. It returns nil if directory is empty, missing or stalled.
func readDiskSpace(directory string) *api.DiskSpace {
	if directory == "" {
		return nil
	}
	select {
	case result := <-diskSpaceReads.DoChan(directory, func() (any, error) {
		var info unix.Statfs_t
		err := unix.Statfs(directory, &info)
		return api.DiskSpace{AvailableBytes: info.Bavail * uint64(info.Bsize), SizeBytes: info.Blocks * uint64(info.Bsize)}, err
	}):
		if space, _ := result.Val.(api.DiskSpace); result.Err == nil {
			return &space
		}
	case <-time.After(diskSpaceTimeout):
	}
	return nil
}
