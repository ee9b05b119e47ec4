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
