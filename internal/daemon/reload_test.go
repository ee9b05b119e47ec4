package daemon

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"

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
