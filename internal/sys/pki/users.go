package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// Access is what a user's certificate permits on the admin API. It is the organizational unit.
type Access string

// The kinds of Access.
const (
	AccessReader   Access = "reader"
	AccessOperator Access = "operator"
	// AccessAgent permits only the operations on the VMs of User.Racks.
	AccessAgent Access = "agent"
)

// An agent's certificate has each of its racks as a URI, such as urn:evpn:rack:7.
const rackURIScheme, rackURIPrefix = "urn", "evpn:rack:"

// maxAgentRacks keeps a certificate within the 64 KiB that a TLS handshake message may have.
const maxAgentRacks = 2000

// User is a person or a program that calls the admin API. Name is the certificate's common name.
type User struct {
	Access Access
	Name   string
	// Racks is empty unless Access is AccessAgent.
	Racks []fabric.RackID
}

func (user User) String() string { return string(user.Access) + " " + user.Name }

// Validate checks Racks, and Name, which becomes part of a file name.
func (user User) Validate() error {
	if !regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`).MatchString(user.Name) {
		return fmt.Errorf("invalid name %q: expected up to 64 letters, digits, '.', '_', '@' and '-'", user.Name)
	}
	if len(user.Racks) > maxAgentRacks {
		return fmt.Errorf("%v has %d racks, expected at most %d", user, len(user.Racks), maxAgentRacks)
	}
	return nil
}

// ParseUser returns the user that certificate names. It fails for the certificate of a node.
func ParseUser(certificate *x509.Certificate) (User, error) {
	units := certificate.Subject.OrganizationalUnit
	if len(units) != 1 || !slices.Contains([]Access{AccessReader, AccessOperator, AccessAgent}, Access(units[0])) {
		return User{}, fmt.Errorf("invalid certificate subject %q: expected OU=%s or OU=%s or OU=%s", certificate.Subject, AccessOperator, AccessReader, AccessAgent)
	}
	user := User{Access: Access(units[0]), Name: certificate.Subject.CommonName}
	for _, uri := range certificate.URIs {
		text, isRack := strings.CutPrefix(uri.Opaque, rackURIPrefix)
		rack, err := strconv.ParseUint(text, 10, 24)
		if user.Access == AccessAgent && uri.Scheme == rackURIScheme && isRack && err == nil && rack != 0 {
			user.Racks = append(user.Racks, fabric.RackID(rack))
		}
	}
	return user, nil
}

// IssueUser is Issue for a user, whose certificate cannot authenticate a server.
func (authority *Authority) IssueUser(user User, validity time.Duration) (string, error) {
	if err := user.Validate(); err != nil {
		return "", err
	}
	var uris []*url.URL
	for _, rack := range user.Racks {
		uris = append(uris, &url.URL{Scheme: rackURIScheme, Opaque: fmt.Sprint(rackURIPrefix, rack)})
	}
	return authority.writeKeyPair(authority.directory, &x509.Certificate{
		URIs:     uris,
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
	return &tls.Config{Certificates: []tls.Certificate{keyPair}, RootCAs: roots, ServerName: api.ServerName, MinVersion: tls.VersionTLS13}, nil
}
