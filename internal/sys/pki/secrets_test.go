package pki

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/seal"
)

var edgeIdentity, rackIdentity = node.Identity{Role: node.CertifiedSwitch, RouterID: 1}, node.Identity{Role: node.CertifiedRack, RouterID: 2}

// issueSecrets returns those of a new certificate file.
func issueSecrets(t *testing.T, directory string, identity node.Identity) seal.Secrets {
	t.Helper()
	authority, err := OpenAuthority(directory)
	if err == nil {
		_, err = authority.Issue(identity, DefaultValidity)
	}
	if err != nil {
		t.Fatal(err)
	}
	return readNodeSecrets(t, directory, identity)
}

func readNodeSecrets(t *testing.T, directory string, identity node.Identity) seal.Secrets {
	t.Helper()
	path := filepath.Join(directory, FormatFileName(identity.Role, identity.RouterID.String()))
	secrets, err := LoadSecrets(GetSecretsPath(path))
	if err == nil {
		_, err = LoadConfig(filepath.Join(directory, certificateFileName), path, identity)
	}
	if err != nil {
		t.Fatal(err)
	}
	return secrets
}

func TestNewSecretReachesEachFileAndRackGetsItsOwn(t *testing.T) {
	directory := t.TempDir()
	before := issueSecrets(t, directory, edgeIdentity)
	issueSecrets(t, directory, rackIdentity)
	if id, fileCount, err := CreateSecret(directory); id != 2 || fileCount != 2 || err != nil {
		t.Fatalf("got secret %d, %d files, error %v", id, fileCount, err)
	}
	edge, rack := readNodeSecrets(t, directory, edgeIdentity), readNodeSecrets(t, directory, rackIdentity)
	if len(edge) != 2 || edge[1] != before[1] || edge[1] == edge[2] || !maps.Equal(issueSecrets(t, directory, edgeIdentity), edge) {
		t.Errorf("the switch has %x after %x", edge, before)
	}
	for id, secret := range edge {
		if rack[id] != secret.DeriveRackSecret(2) {
			t.Errorf("secret %d of the rack process is not derived for its address", id)
		}
	}
}

func TestAuthorityWithoutSecretsNeverGetsTheFirst(t *testing.T) {
	directory := t.TempDir()
	if _, err := OpenAuthority(directory); err != nil || os.Remove(filepath.Join(directory, secretsFileName)) != nil {
		t.Fatalf("no authority with secrets: %v", err)
	}
	if secrets := issueSecrets(t, directory, edgeIdentity); len(secrets) != 0 {
		t.Errorf("got %d secrets, expected none", len(secrets))
	}
	if id, _, err := CreateSecret(directory); id != 2 || err != nil {
		t.Errorf("got secret %d, error %v; expected 2", id, err)
	}
}

func TestLostSecretsFileChangesNoNodeFile(t *testing.T) {
	directory := t.TempDir()
	before := issueSecrets(t, directory, edgeIdentity)
	if err := os.Remove(filepath.Join(directory, secretsFileName)); err != nil {
		t.Fatal(err)
	}
	_, _, createErr := CreateSecret(directory)
	_, openErr := OpenAuthority(directory)
	for _, err := range []error{createErr, openErr} {
		if err == nil || !strings.Contains(err.Error(), "datagram.key is missing") {
			t.Errorf("got error %v", err)
		}
	}
	if !maps.Equal(readNodeSecrets(t, directory, edgeIdentity), before) {
		t.Error("the switch's secrets have changed")
	}
}
