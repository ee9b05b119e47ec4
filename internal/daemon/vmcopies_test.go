package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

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
