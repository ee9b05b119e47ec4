package runner

import (
	"errors"
	"os"
	"path/filepath"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/pki"
)

// issueCertificate gives a node a certificate, and seals its datagrams, if the scenario has TLS. The authority is that of all
// hosts, or on a single machine the run directory's own.
func (instance *lab) issueCertificate(process *config.Process, files *config.TLS, identity node.Identity) error {
	if !instance.Topology.Scenario.Topology.HasTLS {
		return nil
	}
	directory := filepath.Join(instance.Path, "pki")
	var authority *pki.Authority
	var err error
	if instance.share == nil {
		authority, err = pki.OpenAuthority(directory)
	} else {
		authority, err = instance.share.authority, os.MkdirAll(directory, 0o700)
	}
	if err != nil {
		return err
	}
	files.CA, process.Sealing.Mode = authority.GetCertificatePath(), config.SealingAuto
	files.Certificate, err = authority.IssueInto(directory, identity, pki.DefaultValidity)
	return err
}

// loadAuthority returns the authority's certificate, which must be equal on all hosts, or nil without TLS.
func (host *share) loadAuthority(hasTLS bool) ([]byte, error) {
	switch {
	case hasTLS && host.AuthorityDirectory == "":
		return nil, errors.New("topology.tls with --hosts requires --pki: run 'evpn cert --dir DIR' once, and copy DIR to every host")
	case !hasTLS && host.AuthorityDirectory != "":
		return nil, errors.New("--pki requires topology.tls in the scenario")
	case !hasTLS:
		return nil, nil
	}
	// The nodes read the certificate from another working directory.
	directory, err := filepath.Abs(host.AuthorityDirectory)
	if err != nil {
		return nil, err
	}
	if host.authority, err = pki.LoadAuthority(directory); err != nil {
		return nil, err
	}
	return host.authority.GetCertificate(), nil
}
