package cli

import "testing"

func TestRenewalCreatesNoAuthority(t *testing.T) {
	options := certOptions{directory: t.TempDir(), shouldRenew: true}
	if _, err := options.openAuthority(); err == nil {
		t.Error("--renew has opened an authority in an empty directory, expected an error")
	}
}
