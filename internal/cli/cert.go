package cli

import (
	"fmt"
	"strings"
	"time"

	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/pki"
)

func newCertCommand() *cobra.Command {
	var directory string
	var validity time.Duration
	var reflectors, switches []string
	command := &cobra.Command{
		Use:   "cert",
		Short: "Create a certificate authority, and issue certificates for mutual TLS",
		Long: `Issue a certificate to each named node. The authority is created if the directory has none.
Each node needs ca.crt and its own .pem file, which holds its private key. Keep ca.key off the nodes.`,
		Example: "  evpn cert --dir pki --reflector 10.255.0.1 --switch 10.0.0.1,10.0.0.2",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if validity <= 0 {
				return fmt.Errorf("--validity must be positive, got %v", validity)
			}
			identities, err := appendIdentities(nil, node.CertifiedReflector, reflectors)
			if err != nil {
				return err
			}
			if identities, err = appendIdentities(identities, node.CertifiedSwitch, switches); err != nil {
				return err
			}
			authority, err := pki.OpenAuthority(directory)
			if err != nil {
				return err
			}
			var lines []string
			paths := map[string]string{}
			if len(identities) == 0 {
				lines = append(lines, "authority: "+authority.GetCertificatePath())
			}
			for _, identity := range identities {
				path, err := authority.Issue(identity, validity)
				if err != nil {
					return err
				}
				paths[identity.RouterID.String()] = path
				lines = append(lines, fmt.Sprintf("%v: tls: {ca: %s, certificate: %s}", identity, authority.GetCertificatePath(), path))
			}
			return result.Write(command, map[string]any{"ca": authority.GetCertificatePath(), "certificates": paths}, result.FormatLine("%s", strings.Join(lines, "\n")))
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "dir", "pki", "`directory` of the authority and the certificates")
	flags.StringSliceVar(&reflectors, "reflector", nil, "`router IDs` of reflectors")
	flags.StringSliceVar(&switches, "switch", nil, "`router IDs` of switches")
	flags.DurationVar(&validity, "validity", pki.DefaultValidity, "lifetime of the certificates")
	return command
}

func appendIdentities(identities []node.Identity, role string, routerIDs []string) ([]node.Identity, error) {
	for _, text := range routerIDs {
		identity := node.Identity{Role: role}
		if err := identity.RouterID.UnmarshalText([]byte(text)); err != nil {
			return nil, fmt.Errorf("--%s: %w", role, err)
		}
		identities = append(identities, identity)
	}
	return identities, nil
}
