package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"bilvane.example/evpn/internal/config"
)

func TestMD5KeyIsOneLineOfASCII(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	for text, isValid := range map[string]bool{"a key": true, "a key\r\n": true, "\ufeffa key": false, "a\x00 \x00": false, "a key\nsecond": false} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if keys, err := readMD5Keys([]config.MD5Key{{KeyFile: path}}); (err == nil) != isValid || isValid && string(keys[0].Key) != "a key" {
			t.Errorf("the file %q gave %+v and the error %v", text, keys, err)
		}
	}
}
