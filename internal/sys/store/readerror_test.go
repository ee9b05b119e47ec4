package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

func TestTransientReadErrorAtStartLosesNothing(t *testing.T) {
	const addressCount, savedAt = 100, 6
	directory := t.TempDir()
	writeSegments(t, directory, 1, addressCount-1)
	writer, _ := openStore(t, directory, Options{})
	requireNoError(t, writer.commitAndWait(&node.StoreBatch{
		Addresses: []fabric.Address{{Key: fabric.Key{VNI: 2, MAC: 1}, Rack: 1}}, Metadata: node.StoreMetadata{SavedAt: savedAt},
	}))
	requireNoError(t, writer.MarkBackup(savedAt))
	requireNoError(t, writer.Close())
	var remainingReads atomic.Int64
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead && remainingReads.Add(-1) == 0 {
			return syscall.EIO
		}
		return nil
	}))
	for readNumber := int64(1); remainingReads.Load() <= 0; readNumber++ {
		remainingReads.Store(readNumber)
		store, contents, err := Open(directory, Options{FS: disk, Logger: slog.New(slog.DiscardHandler)})
		if err != nil && remainingReads.Load() <= 0 {
			continue
		}
		requireNoError(t, err)
		requireNoError(t, store.Close())
		if count := len(listAddresses(contents)); count != addressCount || !contents.Metadata.IsBackup {
			t.Fatalf("EIO in read %d: got %d addresses and IsBackup %t, expected %d and true", readNumber, count, contents.Metadata.IsBackup, addressCount)
		}
	}
}

func TestReadErrorAfterLoadKeepsStore(t *testing.T) {
	const addressCount = 10
	directory := t.TempDir()
	writeSegments(t, directory, 1, addressCount)
	var isFailing atomic.Bool
	store, _ := openStore(t, directory, Options{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, markerFileName) {
			return syscall.EIO
		}
		return nil
	}))})
	isFailing.Store(true)
	if err := store.commitAndWait(&node.StoreBatch{}); !errors.Is(err, syscall.EIO) || errors.Is(err, node.ErrStoreLost) {
		t.Fatalf("the commit returned %v, expected EIO without ErrStoreLost", err)
	}
	isFailing.Store(false)
	requireNoError(t, store.commitAndWait(&node.StoreBatch{}))
	requireNoError(t, store.Close())
	store, contents := openStore(t, directory, Options{})
	requireNoError(t, store.Close())
	if count := len(listAddresses(contents)); count != addressCount {
		t.Errorf("got %d addresses, expected %d", count, addressCount)
	}
}

func TestOnlyHeldLockIsAttributedToAnotherReflector(t *testing.T) {
	for cause, isHeld := range map[error]bool{syscall.EAGAIN: true, &fs.PathError{Op: "open", Path: lockFileName, Err: syscall.EROFS}: false} {
		_, err := Lock("data", Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpLock {
				return cause
			}
			return nil
		}))})
		if err == nil || strings.Contains(err.Error(), "another reflector") != isHeld {
			t.Errorf("cause %v: Lock returned %v", cause, err)
		}
	}
}
