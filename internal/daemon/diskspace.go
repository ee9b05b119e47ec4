package daemon

import (
	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/admin"
)

// readDiskSpace describes the file system of directory. It returns nil if directory is empty or missing.
func readDiskSpace(directory string) *admin.DiskSpace {
	var info unix.Statfs_t
	if directory == "" || unix.Statfs(directory, &info) != nil {
		return nil
	}
	return &admin.DiskSpace{AvailableBytes: info.Bavail * uint64(info.Bsize), SizeBytes: info.Blocks * uint64(info.Bsize)}
}
