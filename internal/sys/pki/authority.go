// Package pki creates and loads the certificates of a fabric. A node's certificate has its router ID
// as the common name, its role as the organizational unit, and ServerName as a DNS name.
package pki

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/atomicfile"
	"bilvane.example/evpn/internal/sys/seal"
)

const (
	// DefaultValidity is the lifetime of a node's certificate.
	DefaultValidity = 365 * 24 * time.Hour
	// DefaultOperatorValidity is shorter, because such a certificate can change every node and cannot be revoked.
	DefaultOperatorValidity = 30 * 24 * time.Hour

	certificateFileName, keyFileName = "ca.crt", "ca.key"

	authorityValidity = 20 * DefaultValidity
	// backdating lets a host whose clock is behind accept a new certificate.
	backdating = 24 * time.Hour
)

// Authority is a certificate authority whose files are in one directory.
type Authority struct {
	directory string
	keyPair   tls.Certificate
	secrets   seal.Secrets
}

// OpenAuthority loads the authority in directory, and creates one if directory has neither of its files.
func OpenAuthority(directory string) (*Authority, error) { return OpenNextAuthority(directory, "") }

// OpenNextAuthority is OpenAuthority for a fabric whose nodes may have files in currentDirectory. If those have no secret,
// a new authority gets none either: each node would begin to require it at its own next start.
func OpenNextAuthority(directory, currentDirectory string) (*Authority, error) {
	certificatePath, keyPath := filepath.Join(directory, certificateFileName), filepath.Join(directory, keyFileName)
	if isMissing(certificatePath) && isMissing(keyPath) {
		if err := createAuthority(certificatePath, keyPath, !lacksFirstSecret(currentDirectory)); err != nil {
			return nil, fmt.Errorf("create certificate authority in %s: %w", directory, err)
		}
	}
	return LoadAuthority(directory)
}

// LoadAuthority loads the existing authority in directory.
func LoadAuthority(directory string) (authority *Authority, err error) {
	authority = &Authority{directory: directory}
	if authority.keyPair, err = loadKeyPair(authority.GetCertificatePath(), filepath.Join(directory, keyFileName)); err != nil {
		return nil, fmt.Errorf("load certificate authority in %s: %w", directory, err)
	}
	if authority.secrets, err = loadFabricSecrets(directory); err != nil {
		return nil, err
	}
	return authority, nil
}

func isMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func createAuthority(certificatePath, keyPath string, hasSecret bool) error {
	certificate, key, err := createKeyPair(&x509.Certificate{
		Subject: pkix.Name{CommonName: "evpn fabric CA"}, KeyUsage: x509.KeyUsageCertSign,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, authorityValidity, nil)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(keyPath), 0o700); err != nil {
		return err
	}
	if hasSecret {
		if err := createFirstSecret(filepath.Dir(keyPath)); err != nil {
			return err
		}
	}
	return errors.Join(writeKeyFile(keyPath, key), atomicfile.Write(certificatePath, bytes.NewReader(certificate), 0o644))
}

// writeKeyFile keeps the access of an existing file's owner and group, and gives other users none.
func writeKeyFile(path string, content []byte) error {
	pending, err := atomicfile.Create(path, 0o600)
	if err != nil {
		return err
	}
	defer pending.Discard()
	info, err := pending.Stat()
	if err == nil {
		err = pending.Chmod(info.Mode().Perm() &^ 0o007)
	}
	if err == nil {
		_, err = pending.Write(content)
	}
	if err != nil {
		return err
	}
	return pending.Commit()
}

// GetCertificatePath returns the file that every node needs as tls.ca.
func (authority *Authority) GetCertificatePath() string {
	return filepath.Join(authority.directory, certificateFileName)
}

// GetCertificate returns the authority's certificate in DER.
func (authority *Authority) GetCertificate() []byte { return authority.keyPair.Certificate[0] }

// Issue writes a new key and its certificate to one file, replacing an earlier one, and returns its path.
// It also writes the file of GetSecretsPath, if the fabric has secrets.
func (authority *Authority) Issue(identity node.Identity, validity time.Duration) (string, error) {
	return authority.IssueInto(authority.directory, identity, validity)
}

// IssueInto is Issue with the file in directory.
func (authority *Authority) IssueInto(directory string, identity node.Identity, validity time.Duration) (string, error) {
	if len(authority.secrets) > 0 {
		path := GetSecretsPath(filepath.Join(directory, FormatFileName(identity.Role, identity.RouterID.String())))
		if err := writeKeyFile(path, encodeSecrets(authority.secrets, identity)); err != nil {
			return "", err
		}
	}
	return authority.writeKeyPair(directory, &x509.Certificate{
		Subject:  pkix.Name{CommonName: identity.RouterID.String(), OrganizationalUnit: []string{identity.Role}},
		DNSNames: []string{api.ServerName}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}, validity)
}

// FormatFileName returns the name of the file that holds the key and the certificate of a node or a user.
func FormatFileName(role, name string) string { return role + "-" + name + ".pem" }

// IsIssued reports whether the authority's directory has a file for identity.
func (authority *Authority) IsIssued(identity node.Identity) bool {
	return !isMissing(filepath.Join(authority.directory, FormatFileName(identity.Role, identity.RouterID.String())))
}

func (authority *Authority) writeKeyPair(directory string, template *x509.Certificate, validity time.Duration) (string, error) {
	certificate, key, err := createKeyPair(template, validity, &authority.keyPair)
	if err != nil {
		return "", fmt.Errorf("issue certificate %v: %w", template.Subject, err)
	}
	path := filepath.Join(directory, FormatFileName(template.Subject.OrganizationalUnit[0], template.Subject.CommonName))
	return path, writeKeyFile(path, slices.Concat(certificate, key))
}

// createKeyPair returns both in PEM. A nil issuer makes the certificate self-signed.
func createKeyPair(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) (certificate, key []byte, err error) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(validity)
	if certificate, err = x509.CreateCertificate(rand.Reader, template, issuer.Leaf, privateKey.Public(), issuer.PrivateKey); err != nil {
		return nil, nil, err
	}
	if key, err = x509.MarshalPKCS8PrivateKey(privateKey); err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), nil
}
