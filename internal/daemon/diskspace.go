package daemon

import (
	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api"
)

// readDiskSpace describes the file system of directory. It returns nil if directory is empty or missing.
func readDiskSpace(directory string) *api.DiskSpace {
	var info unix.Statfs_t
	if directory == "" || unix.Statfs(directory, &info) != nil {
		return nil
	}
	return &api.DiskSpace{AvailableBytes: info.Bavail * uint64(info.Bsize), SizeBytes: info.Blocks * uint64(info.Bsize)}
}
