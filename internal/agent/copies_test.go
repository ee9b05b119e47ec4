package agent

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
)

func TestRebootKeepsOnlyFilesOfConfiguredVMs(t *testing.T) {
	departed, returned, attached := admin.VMName{MAC: 1}, admin.VMName{MAC: 2}, admin.VMName{MAC: 3}
	configured, directory := map[admin.VMName]config.VM{departed: {}, returned: {}}, t.TempDir()
	openFiles := func() *vmFiles {
		files := newVMFiles(filepath.Join(directory, "run", "admin.sock"))
		if err := files.openCopies(filepath.Join(directory, "rack.yaml"), configured, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		files.copyAll(configured)
		return files
	}
	files, file := openFiles(), &detachedFile{&detachment{}}
	if err := errors.Join(files.write(returned, file), os.Remove(files.getPath(returned))); err != nil {
		t.Fatal(err)
	}
	files = openFiles()
	if err := errors.Join(files.write(departed, file), files.write(attached, file), os.RemoveAll(filepath.Join(directory, "run"))); err != nil {
		t.Fatal(err)
	}
	if paths, err := openFiles().listPaths(); err != nil || !slices.Equal(paths, []string{files.getPath(departed)}) {
		t.Errorf("files are %q with error %v, expected only %s", paths, err, files.getPath(departed))
	}
}

// newCopiedFiles returns files with copies, of which only the VM with name is configured.
func newCopiedFiles(t *testing.T, name admin.VMName) *vmFiles {
	t.Helper()
	files := newVMFiles(filepath.Join(t.TempDir(), "admin.sock"))
	if err := files.openCopies(filepath.Join(t.TempDir(), "rack.yaml"), map[admin.VMName]config.VM{name: {}}, slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	return files
}

func TestSaveUnlinksOnlyCopyOfFormerlyConfiguredVM(t *testing.T) {
	configured, attached := admin.VMName{MAC: 1}, admin.VMName{MAC: 2}
	files := newCopiedFiles(t, configured)
	sentinelPath := files.getCopyPath(files.getPath(attached))
	if err := errors.Join(files.write(configured, &savedVM{}), os.WriteFile(sentinelPath, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	files.copies.configured.Store(&map[admin.VMName]config.VM{})
	if err := errors.Join(files.remove(configured), files.write(attached, &savedVM{})); err != nil {
		t.Fatal(err)
	}
	if paths, _ := filepath.Glob(files.getCopyPath("*")); !slices.Equal(paths, []string{sentinelPath}) {
		t.Errorf("the copies are %q, expected only %s", paths, sentinelPath)
	}
}

// blockCopies makes each copy of largeContent fail until unblock is called, and lets a removal succeed. The limit applies to
// the process, so the test must not be parallel.
func blockCopies(t *testing.T) (unblock func()) {
	t.Helper()
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil {
		t.Fatal(err)
	}
	setLimit := func(size uint64) {
		if err := unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: limit.Max}); err != nil {
			t.Fatal(err)
		}
	}
	setLimit(uint64(len(largeContent) - 1))
	return func() { setLimit(limit.Cur) }
}

// largeContent is JSON that is longer than any other file of the test process.
var largeContent = "[]" + strings.Repeat(" ", 4<<20)

func TestFailedWriteKeepsCopyOfStays(t *testing.T) {
	files := newCopiedFiles(t, admin.VMName{MAC: 1})
	path := files.getStaysPath()
	files.updateCopy(path, func() ([]byte, error) { return []byte("[{}]"), nil })
	unblock := blockCopies(t)
	files.updateCopy(path, func() ([]byte, error) { return []byte(largeContent), nil })
	unblock()
	if stays, err := readStaysFile(files.getCopyPath(path)); err != nil || len(stays) != 1 {
		t.Errorf("the copy has %d stays with error %v, expected 1", len(stays), err)
	}
}

func TestStartUnlinksOnlyListedCopies(t *testing.T) {
	configured, attached := admin.VMName{MAC: 1}, admin.VMName{MAC: 2}
	files := newCopiedFiles(t, configured)
	// copyAll opens this FIFO after it has listed both directories.
	if err := errors.Join(files.write(attached, &savedVM{}), unix.Mkfifo(files.getPath(configured), 0o600), os.Mkdir(files.copies.directory, 0o700)); err != nil {
		t.Fatal(err)
	}
	var workers sync.WaitGroup
	workers.Go(func() { files.copyAll(*files.copies.configured.Load()) })
	fifo, err := os.OpenFile(files.getPath(configured), os.O_WRONLY, 0)
	sentinelPath := files.getCopyPath(files.getPath(attached))
	if err := errors.Join(err, os.WriteFile(sentinelPath, nil, 0o600), fifo.Close()); err != nil {
		t.Fatal(err)
	}
	workers.Wait()
	if _, err := os.Stat(sentinelPath); err != nil {
		t.Errorf("Stat returned %v, expected no unlink of a path that was not listed", err)
	}
}
