package agent

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
)

func TestStayOfOutdatedFileStartsAtItsModificationTime(t *testing.T) {
	path, writtenAt := filepath.Join(t.TempDir(), "vm.json"), time.Unix(1_700_000_000, 0)
	for content, expected := range map[string]fabric.Timestamp{
		`{"rack": 1}`: fabric.Timestamp(writtenAt.UnixNano()), `{"rack": 1, "managed": true}`: 0, `{"rack": 1, "revision": 5}`: 5,
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := os.Chtimes(path, writtenAt, writtenAt); err != nil {
			t.Fatal(err)
		}
		if file, err := readVMFile(path); err != nil || file.Revision != expected {
			t.Errorf("%s has revision %d with error %v, expected %d", content, file.Revision, err, expected)
		}
	}
}
