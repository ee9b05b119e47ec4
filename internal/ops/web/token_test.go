package web

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTokenWithByteOrderMarkOrInUTF16IsRefused(t *testing.T) {
	path, token := filepath.Join(t.TempDir(), "token"), strings.Repeat("a", minTokenLength)
	for text, isValid := range map[string]bool{token + "\r\n": true, "\ufeff" + token: false, "\xff\xfe" + strings.Repeat("a\x00", minTokenLength): false} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, err := ReadToken(path); (err == nil) != isValid || isValid && actual != token {
			t.Errorf("with the text %q: token %q, error %v", text, actual, err)
		}
	}
}
