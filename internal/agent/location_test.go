package agent

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/agent/vmstore"
	"bilvane.example/evpn/internal/config"
)

const testKey = "1-100-020000000001"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newSettings returns those of rack 1, with the file and the admin socket in a new directory each.
func newSettings(t *testing.T) (settings config.RackHost) {
	t.Setenv("STATE_DIRECTORY", "")
	settings.Path, settings.Admin = filepath.Join(t.TempDir(), "rack.yaml"), filepath.Join(t.TempDir(), "rack.sock")
	settings.Listen.Port, settings.Racks = 1900, []config.Rack{{ID: 1}}
	return settings
}

// swapRecord opens the store, requires that testKey has the value expected, and replaces that by next.
func swapRecord(t *testing.T, settings config.RackHost, expected, next string) {
	t.Helper()
	store, records, err := openStore(Options{Settings: settings, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	defer store.Close()
	if string(records[testKey]) != expected {
		t.Fatalf("the record is %q, expected %q", records[testKey], expected)
	}
	requireNoError(t, store.Commit(testKey, []byte(next)))
}

func TestStoreFollowsEachSingleEdit(t *testing.T) {
	for name, edit := range map[string]func(*config.RackHost){
		"admin and file":      func(settings *config.RackHost) { settings.Admin += "2"; settings.Path += "2" },
		"listen and admin":    func(settings *config.RackHost) { settings.Listen.Port++; settings.Admin += "2" },
		"data_dir and file":   func(settings *config.RackHost) { settings.DataDir = t.TempDir(); settings.Path += "2" },
		"only rack ID":        func(settings *config.RackHost) { settings.Racks = []config.Rack{{ID: 11}} },
		"directory of a file": func(settings *config.RackHost) { settings.Path = filepath.Join(t.TempDir(), "rack.yaml") },
	} {
		t.Run(name, func(t *testing.T) {
			original := newSettings(t)
			edited := original
			edit(&edited)
			swapRecord(t, original, "", "1")
			swapRecord(t, edited, "1", "2")
			swapRecord(t, original, "2", "3")
		})
	}
}

func TestStoreOfAnotherProcessIsNotMoved(t *testing.T) {
	original := newSettings(t)
	swapRecord(t, original, "", "1")
	copied := newSettings(t)
	requireNoError(t, os.CopyFS(copied.Path+".vms", os.DirFS(original.Path+".vms")))
	swapRecord(t, copied, "", "2")
	otherRack := original
	otherRack.DataDir, otherRack.Racks = t.TempDir(), []config.Rack{{ID: 2}}
	swapRecord(t, otherRack, "", "3")
	swapRecord(t, original, "1", "4")
}

func TestDefaultDirectoryFollowsRacksWithoutLocationFiles(t *testing.T) {
	original := newSettings(t)
	withRacks := func(suffix string, racks ...config.Rack) config.RackHost {
		settings := original
		settings.Racks, settings.Admin, settings.Path = racks, original.Admin+suffix, original.Path+suffix
		return settings
	}
	commitRecord := func(settings config.RackHost, key string) (previous []byte) {
		store, records, err := openStore(Options{Settings: settings, Logger: slog.New(slog.DiscardHandler)})
		requireNoError(t, err)
		defer store.Close()
		requireNoError(t, store.Commit(key, []byte("1")))
		return records[key]
	}
	const keyOfRack5 = "5-100-020000000001"
	commitRecord(withRacks("a", config.Rack{ID: 5}), keyOfRack5)
	swapRecord(t, original, "", "1")
	if commitRecord(withRacks("b", config.Rack{ID: 5}, config.Rack{ID: 4}), keyOfRack5) == nil {
		t.Error("the record of rack 5 is lost after the addition of rack 4")
	}
	swapRecord(t, original, "1", "2")
}

func TestAbandonedDefaultStoreIsNotOpened(t *testing.T) {
	original := newSettings(t)
	swapRecord(t, original, "", "abandoned")
	replaced := original
	replaced.Racks = []config.Rack{{ID: 2}}
	// An explicit data_dir creates a second store, as 0.4 does with the default.
	replaced.DataDir = formatDefaultPath(replaced, 2)
	swapRecord(t, replaced, "", "1")
	original.Racks = []config.Rack{{ID: 1}, {ID: 2}}
	swapRecord(t, original, "1", "2")
	swapRecord(t, original, "2", "3")
}

func TestDefaultDirectory(t *testing.T) {
	settings, stateDirectory := newSettings(t), t.TempDir()
	t.Setenv("STATE_DIRECTORY", stateDirectory+":/unused")
	if swapRecord(t, settings, "", "1"); !vmstore.HasFiles(filepath.Join(stateDirectory, "rack1-0.0.0.0-1900.data")) {
		t.Errorf("%s has no store", stateDirectory)
	}
	// No directory can be created below a regular file.
	settings = newSettings(t)
	requireNoError(t, os.WriteFile(settings.Path, nil, 0o600))
	settings.Path = filepath.Join(settings.Path, "rack.yaml")
	swapRecord(t, settings, "", "1")
	swapRecord(t, settings, "1", "2")
	settings.Admin = ""
	store, _, err := openStore(Options{Settings: settings, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	defer store.Close()
	if store.Commit(testKey, []byte("1")) == nil {
		t.Error("Commit succeeded without a directory")
	}
}

func TestOutdatedCopyIsNeverUsed(t *testing.T) {
	first := newSettings(t)
	second, copyPath := first, t.TempDir()
	first.DataDir, second.DataDir = t.TempDir(), t.TempDir()
	swapRecord(t, first, "", "1")
	requireNoError(t, os.CopyFS(copyPath, os.DirFS(first.DataDir)))
	swapRecord(t, second, "1", "2")
	// A read-only disk keeps the files of the first directory.
	requireNoError(t, os.CopyFS(first.DataDir, os.DirFS(copyPath)))
	requireNoError(t, os.Rename(second.DataDir, second.DataDir+".away"))
	expectRefusal(t, first, "outdated copy")
	requireNoError(t, os.Rename(second.DataDir+".away", second.DataDir))
	swapRecord(t, first, "2", "3")
}

func expectRefusal(t *testing.T, settings config.RackHost, expected string) {
	t.Helper()
	if _, _, err := openStore(Options{Settings: settings, Logger: slog.New(slog.DiscardHandler)}); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("openStore returned %v, expected %q", err, expected)
	}
}

func TestEmptiedOrUnmountedStoreIsNotTakenForNew(t *testing.T) {
	settings := newSettings(t)
	settings.DataDir = t.TempDir()
	swapRecord(t, settings, "", "1")
	for _, name := range []string{"vms-1.log", "vms-2.log"} {
		requireNoError(t, os.Truncate(filepath.Join(settings.DataDir, name), 0))
	}
	expectRefusal(t, settings, "both are empty")
	requireNoError(t, vmstore.RemoveStore(settings.DataDir))
	swapRecord(t, settings, "", "hidden")
	// Only a bind mount has ended if the directory is the same.
	writeLocations(newReleasedFiles(settings), storeLocation{path: settings.DataDir, mountPoint: settings.DataDir, inode: describeInode(settings.DataDir)})
	swapRecord(t, settings, "hidden", "hidden")
	writeLocations(newReleasedFiles(settings), storeLocation{path: settings.DataDir, mountPoint: settings.DataDir})
	expectRefusal(t, settings, "not mounted")
	requireNoError(t, vmstore.RemoveStore(settings.DataDir))
	writeLocations(newReleasedFiles(settings), storeLocation{path: settings.DataDir, mountPoint: settings.DataDir})
	expectRefusal(t, settings, "not mounted")
	requireNoError(t, errors.Join(os.RemoveAll(settings.Path+".vms"), os.RemoveAll(settings.Admin+".vms")))
	swapRecord(t, settings, "", "2")
}

func TestReleasedFilesAreImportedOnlyIntoNewStore(t *testing.T) {
	settings := newSettings(t)
	for _, expected := range []int{1, 0} {
		requireNoError(t, errors.Join(os.RemoveAll(settings.Admin+".vms"), os.Mkdir(settings.Admin+".vms", 0o700)))
		requireNoError(t, os.WriteFile(filepath.Join(settings.Admin+".vms", testKey+releasedMarkerSuffix), nil, 0o600))
		store, records, err := openStore(Options{Settings: settings, Logger: slog.New(slog.DiscardHandler)})
		requireNoError(t, err)
		requireNoError(t, store.Commit(testKey, nil))
		if store.Close(); len(records) != expected {
			t.Errorf("the store has %d records, expected %d", len(records), expected)
		}
	}
}

func TestSharedDirectoryIsRefused(t *testing.T) {
	options := Options{Settings: newSettings(t), Logger: slog.New(slog.DiscardHandler)}
	store, _, err := openStore(options)
	requireNoError(t, err)
	defer store.Close()
	if _, _, err := openStore(options); !errors.Is(err, vmstore.ErrLocked) {
		t.Errorf("openStore returned %v, expected %v", err, vmstore.ErrLocked)
	}
}
