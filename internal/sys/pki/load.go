package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

// LoadConfig returns the TLS settings of node self, for both ends of a connection. It fails unless
// the certificate is valid now, issued by an authority in authorityPath, and of self.
func LoadConfig(authorityPath, certificatePath string, self node.Identity) (*tls.Config, error) {
	roots, err := loadRoots(authorityPath)
	if err != nil {
		return nil, fmt.Errorf("tls.ca: %w", err)
	}
	keyPair, err := loadKeyPair(certificatePath, certificatePath)
	if err == nil {
		err = checkOwnCertificate(keyPair, roots, self)
	}
	if err != nil {
		return nil, fmt.Errorf("tls.certificate: %s: %w", certificatePath, err)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{keyPair}, RootCAs: roots, ClientCAs: roots,
		ClientAuth: tls.RequireAndVerifyClientCert, ServerName: api.ServerName, MinVersion: tls.VersionTLS13,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}, nil
}

func loadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, err := config.ReadInputFile(certificatePath)
	key := certificate
	if err == nil && keyPath != certificatePath {
		key, err = config.ReadInputFile(keyPath)
	}
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(removeByteOrderMarks(certificate), removeByteOrderMarks(key))
}

// removeByteOrderMarks removes every one, because files may have been concatenated.
func removeByteOrderMarks(text []byte) []byte { return bytes.ReplaceAll(text, []byte("\ufeff"), nil) }

func loadRoots(authorityPath string) (*x509.CertPool, error) {
	text, err := config.ReadInputFile(authorityPath)
	if err != nil {
		return nil, err
	}
	blocks, err := decodePEM(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", authorityPath, err)
	}
	blocks = slices.DeleteFunc(blocks, func(block *pem.Block) bool { return block.Type != "CERTIFICATE" })
	if len(blocks) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityPath)
	}
	roots := x509.NewCertPool()
	for index, block := range blocks {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: certificate %d: %w", authorityPath, index+1, err)
		}
		roots.AddCert(certificate)
	}
	return roots, nil
}

// decodePEM refuses the truncated and invalid blocks that pem.Decode skips. Text between the blocks is permitted.
func decodePEM(text []byte) (blocks []*pem.Block, err error) {
	text = removeByteOrderMarks(text)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	lastLine := bytes.TrimSpace(text[bytes.LastIndexByte(text, '\n')+1:])
	header := []byte("-----BEGIN")
	isHeaderCut := len(lastLine) > 0 && bytes.HasPrefix(header, lastLine)
	if isHeaderCut || max(bytes.Count(text, header), bytes.Count(text, []byte("-----END"))) > len(blocks) {
		return nil, fmt.Errorf("a PEM block is truncated or invalid; %d are intact", len(blocks))
	}
	return blocks, nil
}

// verifyChain verifies keyPair as a peer would, with the intermediate certificates that it holds.
func verifyChain(keyPair tls.Certificate, roots *x509.CertPool, name string, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	intermediates := x509.NewCertPool()
	for _, data := range keyPair.Certificate[1:] {
		certificate, err := x509.ParseCertificate(data)
		if err != nil {
			return nil, err
		}
		intermediates.AddCert(certificate)
	}
	return keyPair.Leaf.Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates, DNSName: name, KeyUsages: []x509.ExtKeyUsage{usage}})
}

func checkOwnCertificate(keyPair tls.Certificate, roots *x509.CertPool, self node.Identity) error {
	// One verification would accept either usage.
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		if _, err := verifyChain(keyPair, roots, api.ServerName, usage); err != nil {
			return err
		}
	}
	identity, err := ParseIdentity(keyPair.Leaf)
	if err == nil && identity != self {
		return fmt.Errorf("it is of %v, expected %v", identity, self)
	}
	return err
}

// ParseIdentity returns the node that certificate names.
func ParseIdentity(certificate *x509.Certificate) (identity node.Identity, err error) {
	units := certificate.Subject.OrganizationalUnit
	if len(units) != 1 || identity.RouterID.UnmarshalText([]byte(certificate.Subject.CommonName)) != nil {
		return identity, fmt.Errorf("invalid certificate subject %q: expected CN=ROUTER_ID,OU=ROLE", certificate.Subject)
	}
	identity.Role = units[0]
	return identity, nil
}
