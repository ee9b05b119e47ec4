package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/node"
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
		err = checkOwnCertificate(keyPair.Leaf, roots, self)
	}
	if err != nil {
		return nil, fmt.Errorf("tls.certificate: %s: %w", certificatePath, err)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{keyPair}, RootCAs: roots, ClientCAs: roots,
		ClientAuth: tls.RequireAndVerifyClientCert, ServerName: ServerName, MinVersion: tls.VersionTLS13,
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
	return tls.X509KeyPair(certificate, key)
}

func loadRoots(authorityPath string) (*x509.CertPool, error) {
	text, err := config.ReadInputFile(authorityPath)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityPath)
	}
	return roots, nil
}

func checkOwnCertificate(certificate *x509.Certificate, roots *x509.CertPool, self node.Identity) error {
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: roots, DNSName: ServerName}); err != nil {
		return err
	}
	identity, err := ParseIdentity(certificate)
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
