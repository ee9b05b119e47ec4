package cli

import (
	"crypto/tls"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestRenewalCreatesNoAuthority(t *testing.T) {
	options := certOptions{directory: t.TempDir(), shouldRenew: true}
	if _, err := options.openAuthority(); err == nil {
		t.Error("--renew has opened an authority in an empty directory, expected an error")
	}
}

func TestOnlyOperatorCertificateIsShortByDefault(t *testing.T) {
	const day = 24 * time.Hour
	for flags, expected := range map[string][2]time.Duration{"": {30 * day, 365 * day}, "--validity 8760h": {365 * day, 365 * day}} {
		directory, command := t.TempDir(), newCertCommand()
		command.SetOut(io.Discard)
		command.SetArgs(append(strings.Fields(flags), "--dir", directory, "--operator", "alice", "--reader", "alice"))
		if err := command.Execute(); err != nil {
			t.Fatal(err)
		}
		for index, name := range []string{"operator-alice.pem", "reader-alice.pem"} {
			path := filepath.Join(directory, name)
			pair, err := tls.LoadX509KeyPair(path, path)
			if err != nil {
				t.Fatal(err)
			}
			if validity := time.Until(pair.Leaf.NotAfter).Round(day); validity != expected[index] {
				t.Errorf("with %q, %s is valid for %v, expected %v", flags, name, validity, expected[index])
			}
		}
	}
}
