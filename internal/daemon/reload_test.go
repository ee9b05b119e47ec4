package daemon

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/sys/driver"
)

func TestNewContentOfKeyFileNeedsRestart(t *testing.T) {
	path, prefix := filepath.Join(t.TempDir(), "key"), netip.MustParsePrefix("192.0.2.0/24")
	settings := config.Reflector{MD5Keys: []config.MD5Key{{Prefix: prefix, KeyFile: path}}}
	service := reloader[config.Reflector]{process: &process{md5Keys: []driver.MD5Key{{Prefix: prefix, Key: []byte("old")}}}, running: settings}
	for content, expectedCount := range map[string]int{"old\n": 0, "new\n": 1} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if changes, err := service.listChanges(settings); err != nil || len(changes) != expectedCount || expectedCount > 0 && !changes[0].NeedsRestart {
			t.Errorf("with the key %q: %+v, %v; expected %d changes that need a restart", content, changes, err, expectedCount)
		}
	}
}

func TestNewPrefixWaitsForReplacedKey(t *testing.T) {
	path, prefix := filepath.Join(t.TempDir(), "key"), netip.MustParsePrefix("192.0.2.0/24")
	settings := config.Reflector{MD5Keys: []config.MD5Key{{Prefix: prefix, KeyFile: path}}}
	service := reloader[config.Reflector]{process: &process{md5Keys: []driver.MD5Key{{Prefix: prefix, Key: []byte("old")}}}, running: settings}
	settings.Allow = []netip.Prefix{prefix}
	for content, expectedCount := range map[string]int{"old\n": 1, "new\n": 0} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if merged := service.mergeReloadable(settings); len(merged.Allow) != expectedCount {
			t.Errorf("with the key %q, allow is %v; expected %d prefixes", content, merged.Allow, expectedCount)
		}
	}
}

func TestCheckFilesRefusesInvalidDrainFile(t *testing.T) {
	settings := config.Switch{Process: config.Process{Path: filepath.Join(t.TempDir(), "switch.yaml")}}
	for content, isValid := range map[string]bool{`{"drained": true}`: true, `{"drained": tr`: false} {
		if err := os.WriteFile(settings.Path+drainSuffix, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := CheckFiles(settings); isValid != (err == nil) {
			t.Errorf("with the drain file %s: %v", content, err)
		}
	}
}

func TestFileForNextStartNeedsItsResourcesAndStore(t *testing.T) {
	directory := t.TempDir()
	running := config.Reflector{DataDir: filepath.Join(directory, "data")}
	running.Listen = fabric.Endpoint{IP: 127<<24 | 1, Port: 4789}
	filePath, linkPath := filepath.Join(directory, "file"), filepath.Join(directory, "link")
	if err := errors.Join(os.Mkdir(running.DataDir, 0o700), os.Symlink(running.DataDir, linkPath), os.WriteFile(filePath, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	service := reloader[config.Reflector]{running: running, checkSuccessor: func(_, _ config.Reflector) error { return nil }}
	for name, testCase := range map[string]struct {
		edit    func(*config.Reflector)
		isValid bool
	}{
		"a link to data_dir":         {func(next *config.Reflector) { next.DataDir = linkPath }, true},
		"another data_dir":           {func(next *config.Reflector) { next.DataDir += "-new" }, false},
		"another admin":              {func(next *config.Reflector) { next.Admin = filepath.Join(directory, "run", "admin.sock") }, true},
		"an admin below a file":      {func(next *config.Reflector) { next.Admin = filepath.Join(filePath, "admin.sock") }, false},
		"an address of no interface": {func(next *config.Reflector) { next.Listen.IP = 192<<24 | 2<<8 | 77 }, false},
	} {
		next := running
		testCase.edit(&next)
		if err := service.checkUnattendedStart(next); testCase.isValid != (err == nil) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
