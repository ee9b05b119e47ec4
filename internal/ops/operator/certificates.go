package operator

import (
	"context"
	"fmt"
	"strings"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
)

// isCertificateInvalid reports whether the node of answer has failed the operator's verification or, on its admin socket, reports an expiry.
func isCertificateInvalid(answer *Answer[api.Status]) bool {
	if certificate := answer.Result.Certificate; certificate != nil {
		return hasExpired(certificate)
	}
	return strings.Contains(answer.Error, "tls: failed to verify certificate")
}

// hasExpired also holds after the expiry of the issuer, if the node reports that.
func hasExpired(certificate *api.CertificateStatus) bool {
	return time.Now().After(certificate.ExpiresAt) || !certificate.AuthorityExpiresAt.IsZero() && time.Now().After(certificate.AuthorityExpiresAt)
}

// requireValidCertificates refuses to stop a target that could not start again, or could not open one of its sessions again.
func (plan *RollingRestart) requireValidCertificates(ctx context.Context, target *Node) error {
	if plan.IsForced {
		return nil
	}
	status, err := AskNode(ctx, plan.nodes, target, (*client.Client).GetStatus)
	switch certificate := status.Certificate; {
	case err != nil:
		return err
	case certificate != nil && certificate.ReloadError != "":
		return fmt.Errorf("%w: %s could not start again with its present TLS files; replace them, or add --force: %s", ErrRefused, target.Name, certificate.ReloadError)
	case certificate != nil && hasExpired(certificate):
		return fmt.Errorf("%w: %s has an expired or invalid certificate, and could not start again; replace it, or add --force", ErrRefused, target.Name)
	case target.Role == api.RoleRack || len(plan.survey.hasInvalidCertificate) == 0:
		return nil
	}
	peers, err := AskNode(ctx, plan.nodes, target, (*client.Client).GetPeers)
	for _, peer := range peers {
		if isConnected(peer) && plan.survey.hasInvalidCertificate[peer.RouterID] {
			return fmt.Errorf("%w: %s has an expired or invalid certificate, and could not connect to %s again; replace it, or add --force",
				ErrRefused, plan.nodes.GetName(peer.RouterID), target.Name)
		}
	}
	return err
}
