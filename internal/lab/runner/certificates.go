package runner

import (
	"path/filepath"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/pki"
)

// issueCertificate gives router a certificate of the run directory's authority, if the scenario has TLS.
func (instance *lab) issueCertificate(router *config.Router, role string) error {
	if !instance.Topology.Scenario.Topology.HasTLS {
		return nil
	}
	authority, err := pki.OpenAuthority(filepath.Join(instance.Path, "pki"))
	if err != nil {
		return err
	}
	router.TLS.CA = authority.GetCertificatePath()
	router.TLS.Certificate, err = authority.Issue(node.Identity{Role: role, RouterID: router.RouterID}, pki.DefaultValidity)
	return err
}
