package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/core/node"
)

var testIdentity = node.Identity{Role: node.CertifiedSwitch, RouterID: 0x0a000001}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createTestAuthority returns a self-signed authority if issuer is nil.
func createTestAuthority(t *testing.T, name string, issuer *tls.Certificate) (authority *Authority, certificate []byte) {
	certificate, key, err := createKeyPair(&x509.Certificate{
		Subject: pkix.Name{CommonName: name}, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
	}, time.Hour, issuer)
	requireNoError(t, err)
	keyPair, err := tls.X509KeyPair(certificate, key)
	requireNoError(t, err)
	return &Authority{directory: t.TempDir(), keyPair: keyPair}, certificate
}

func TestCertificateOfIntermediateAuthorityIsLoaded(t *testing.T) {
	root, rootCertificate := createTestAuthority(t, "root", nil)
	intermediate, intermediateCertificate := createTestAuthority(t, "intermediate", &root.keyPair)
	path, err := intermediate.Issue(testIdentity, time.Hour)
	requireNoError(t, err)
	leaf, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, slices.Concat(leaf, intermediateCertificate), 0o600))
	requireNoError(t, os.WriteFile(root.GetCertificatePath(), rootCertificate, 0o600))
	_, err = LoadConfig(root.GetCertificatePath(), path, testIdentity)
	requireNoError(t, err)
}

func TestEveryTruncationOfSecondAuthorityIsRefused(t *testing.T) {
	_, first := createTestAuthority(t, "first", nil)
	_, second := createTestAuthority(t, "second", nil)
	path := filepath.Join(t.TempDir(), "ca.crt")
	for length := range len(second) + 1 {
		text := slices.Concat([]byte("\ufeff# first\n"), bytes.ReplaceAll(first, []byte("\n"), []byte("\r\n")), second[:length])
		requireNoError(t, os.WriteFile(path, text, 0o600))
		// The last newline is optional.
		isValid := length == 0 || length >= len(second)-1
		if _, err := loadRoots(path); isValid != (err == nil) {
			t.Errorf("with %d of %d bytes: %v", length, len(second), err)
		}
	}
}

func TestCertificateWithByteOrderMarkIsLoaded(t *testing.T) {
	authority, _ := createTestAuthority(t, "root", nil)
	path, err := authority.Issue(testIdentity, time.Hour)
	requireNoError(t, err)
	text, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, append([]byte("\ufeff"), text...), 0o600))
	_, err = loadKeyPair(path, path)
	requireNoError(t, err)
}

func TestRenewalReplacesFileAndHidesKey(t *testing.T) {
	authority, _ := createTestAuthority(t, "root", nil)
	path, err := authority.Issue(testIdentity, time.Hour)
	requireNoError(t, err)
	requireNoError(t, os.Chmod(path, 0o644))
	before, err := os.Stat(path)
	requireNoError(t, err)
	_, err = authority.Issue(testIdentity, time.Hour)
	requireNoError(t, err)
	after, err := os.Stat(path)
	requireNoError(t, err)
	if os.SameFile(before, after) || after.Mode().Perm() != 0o640 {
		t.Errorf("the file has mode %v and is overwritten in place: %v; expected a new file with mode 0640", after.Mode(), os.SameFile(before, after))
	}
}

func FuzzDecodePEM(f *testing.F) {
	f.Add([]byte("-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n-----BEG"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if blocks, err := decodePEM(text); err == nil && len(blocks) < bytes.Count(text, []byte("-----BEGIN")) {
			t.Errorf("%d blocks, and no error for the others", len(blocks))
		}
	})
}
