package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/replica"
)

func TestCrashesAreRecordedOnFullDisk(t *testing.T) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=256k"); err != nil && os.Getenv("CI") == "" {
		t.Skip("mount a tmpfs: ", err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) })
	loadCrashFile(directory, logger).reserveSpace()
	if err := os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 1<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("the write of the filler returned %v, expected %v", err, unix.ENOSPC)
	}
	for _, count := range []int{1, maxCrashCount} {
		file := loadCrashFile(directory, logger)
		file.reserveSpace()
		file.crashes = slices.Repeat([]replica.Input{{Peer: 0xffff_ffff, Key: fabric.Key{VNI: fabric.MaxVNI, MAC: 2 << 40}}}, count)
		if err := file.saveCrashes(); err != nil || !slices.Equal(loadCrashFile(directory, logger).crashes, file.crashes) {
			t.Fatalf("the list of %d crashes is not stored: %v", count, err)
		}
	}
}
