package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"regexp"
	"time"
)

// Access is what a user's certificate permits on the admin API. It is the organizational unit.
type Access string

// The kinds of Access.
const (
	AccessReader   Access = "reader"
	AccessOperator Access = "operator"
)

// User is a person or a program that calls the admin API. Name is the certificate's common name.
type User struct {
	Access Access
	Name   string
}

func (user User) String() string { return string(user.Access) + " " + user.Name }

// Validate checks Name, which becomes part of a file name.
func (user User) Validate() error {
	if !regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`).MatchString(user.Name) {
		return fmt.Errorf("invalid name %q: expected up to 64 letters, digits, '.', '_', '@' and '-'", user.Name)
	}
	return nil
}

// ParseUser returns the user that certificate names. It fails for the certificate of a node.
func ParseUser(certificate *x509.Certificate) (User, error) {
	units := certificate.Subject.OrganizationalUnit
	if len(units) != 1 || Access(units[0]) != AccessReader && Access(units[0]) != AccessOperator {
		return User{}, fmt.Errorf("invalid certificate subject %q: expected OU=%s or OU=%s", certificate.Subject, AccessOperator, AccessReader)
	}
	return User{Access: Access(units[0]), Name: certificate.Subject.CommonName}, nil
}

// IssueUser is Issue for a user, whose certificate cannot authenticate a server.
func (authority *Authority) IssueUser(user User, validity time.Duration) (string, error) {
	if err := user.Validate(); err != nil {
		return "", err
	}
	return authority.writeKeyPair(authority.directory, &x509.Certificate{
		Subject:  pkix.Name{CommonName: user.Name, OrganizationalUnit: []string{string(user.Access)}},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, validity)
}

func loadUserConfig(authorityPath, certificatePath string) (*tls.Config, error) {
	roots, err := loadRoots(authorityPath)
	if err != nil {
		return nil, err
	}
	keyPair, err := loadKeyPair(certificatePath, certificatePath)
	if err == nil {
		_, err = verifyChain(keyPair, roots, "", x509.ExtKeyUsageClientAuth)
	}
	if err == nil {
		_, err = ParseUser(keyPair.Leaf)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", certificatePath, err)
	}
	return &tls.Config{Certificates: []tls.Certificate{keyPair}, RootCAs: roots, ServerName: ServerName, MinVersion: tls.VersionTLS13}, nil
}
