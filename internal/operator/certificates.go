package operator

import (
	"context"
	"fmt"
	"strings"
	"time"

	"bilvane.example/evpn/internal/admin"
)

// isCertificateInvalid reports whether the node of answer has failed the operator's verification or, on its admin socket, reports an expiry.
func isCertificateInvalid(answer *Answer[admin.Status]) bool {
	if certificate := answer.Result.Certificate; certificate != nil {
		return time.Now().After(certificate.ExpiresAt)
	}
	return strings.Contains(answer.Error, "tls: failed to verify certificate")
}

// requireValidCertificates refuses to end a session of target that could not be opened again.
func (plan *RollingRestart) requireValidCertificates(ctx context.Context, target *Node) error {
	if plan.IsForced || len(plan.survey.hasInvalidCertificate) == 0 {
		return nil
	}
	if target.Role != admin.RoleRack && plan.survey.hasInvalidCertificate[target.RouterID] {
		return fmt.Errorf("%w: %s has an expired or invalid certificate, and could not start again; replace it, or add --force", ErrRefused, target.Name)
	}
	peers, err := AskNode(ctx, plan.nodes, target, (*admin.Client).GetPeers)
	for _, peer := range peers {
		if isConnected(peer) && plan.survey.hasInvalidCertificate[peer.RouterID] {
			return fmt.Errorf("%w: %s has an expired or invalid certificate, and could not connect to %s again; replace it, or add --force",
				ErrRefused, plan.nodes.GetName(peer.RouterID), target.Name)
		}
	}
	return err
}
