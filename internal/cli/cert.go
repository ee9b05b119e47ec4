package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/ops/deploy"
	"bilvane.example/evpn/internal/sys/pki"
)

// certOptions holds the flags of 'evpn cert'.
type certOptions struct {
	directory, inventoryPath     string
	validity                     time.Duration
	shouldRenew, shouldAddSecret bool
	reflectors, switches, racks  []string
	operators, readers, agents   []string
	agentRacks                   []uint
	// currentDirectory is the tls_directory of the inventory, or empty.
	currentDirectory string
}

func newCertCommand() *cobra.Command {
	var options certOptions
	command := &cobra.Command{
		Use:   "cert",
		Short: "Create a certificate authority, and issue certificates for mutual TLS",
		Long: `Issue a certificate to each named node and user. Without --renew, the authority is created if the directory has none.
Each needs ca.crt and its own .pem file, which holds its private key. Keep ca.key and datagram.key off the nodes.
A running node uses a replaced file from its next connection.

A node also needs its .secret file, which seals its datagrams. A new authority comes with secret 1. With --new-secret, each node
in --dir gains another one, which the nodes use once the inventory names it as 'secret'.`,
		Example: "  evpn cert --dir pki --inventory inventory.yaml --operator alice --reader monitoring\n" +
			"  evpn cert --dir pki --agent server-7 --rack 7\n" +
			"  evpn cert --dir pki --reflector 10.255.0.1 --switch 10.0.0.1,10.0.0.2",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.shouldAddSecret {
				return options.addSecret(command)
			}
			return options.issueCertificates(command)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.directory, "dir", "pki", "`directory` of the authority and the certificates")
	flags.StringVarP(&options.inventoryPath, "inventory", "i", "", "each node of this inventory `file` that has no certificate in --dir")
	flags.BoolVar(&options.shouldRenew, "renew", false, "with --inventory, also the nodes that have one")
	flags.StringSliceVar(&options.reflectors, "reflector", nil, "`router IDs` of reflectors")
	flags.StringSliceVar(&options.switches, "switch", nil, "`router IDs` of switches")
	flags.StringSliceVar(&options.racks, "rack-process", nil, "`addresses` at which rack processes listen")
	flags.StringSliceVar(&options.operators, "operator", nil, "`names` of users who may change the fabric")
	flags.StringSliceVar(&options.readers, "reader", nil, "`names` of users who may only query it")
	flags.StringSliceVar(&options.agents, "agent", nil, "`names` of programs that may only manage the VMs of --rack")
	flags.UintSliceVar(&options.agentRacks, "rack", nil, "`IDs` of the racks of --agent")
	command.MarkFlagsRequiredTogether("agent", "rack")
	flags.DurationVar(&options.validity, "validity", pki.DefaultValidity, "lifetime of the certificates; without the flag, that of an operator is "+pki.DefaultOperatorValidity.String())
	flags.BoolVar(&options.shouldAddSecret, "new-secret", false, "add a datagram secret for each node in --dir, and issue nothing")
	for _, name := range []string{"inventory", "renew", "reflector", "switch", "rack-process", "operator", "reader", "agent", "validity"} {
		command.MarkFlagsMutuallyExclusive("new-secret", name)
	}
	return command
}

func (options *certOptions) addSecret(command *cobra.Command) error {
	id, fileCount, err := pki.CreateSecret(options.directory)
	if err != nil {
		return fmt.Errorf("--new-secret: %w", err)
	}
	return result.Write(command, map[string]any{"secret": id, "files": fileCount}, result.FormatLine(
		"added secret %d to %d files. Install each node's .secret file, set 'secret: %d' in the inventory, and run 'evpn config apply'", id, fileCount, id))
}

// listNamedNodes returns the nodes of --reflector, --switch and --rack-process.
func (options *certOptions) listNamedNodes() (identities []node.Identity, err error) {
	for _, flag := range []struct {
		name, role string
		values     []string
	}{
		{"reflector", node.CertifiedReflector, options.reflectors}, {"switch", node.CertifiedSwitch, options.switches},
		{"rack-process", node.CertifiedRack, options.racks},
	} {
		for _, text := range flag.values {
			identity := node.Identity{Role: flag.role}
			if err := identity.RouterID.UnmarshalText([]byte(text)); err != nil {
				return nil, fmt.Errorf("--%s: %w", flag.name, err)
			}
			identities = append(identities, identity)
		}
	}
	return identities, nil
}

func (options *certOptions) listUsers() (users []pki.User, err error) {
	for _, name := range options.operators {
		users = append(users, pki.User{Access: pki.AccessOperator, Name: name})
	}
	for _, name := range options.readers {
		users = append(users, pki.User{Access: pki.AccessReader, Name: name})
	}
	var racks []fabric.RackID
	for _, id := range options.agentRacks {
		if id == 0 || id > uint(fabric.MaxRackID) {
			return nil, fmt.Errorf("--rack has %d, expected rack IDs from 1 to %d", id, fabric.MaxRackID)
		}
		racks = append(racks, fabric.RackID(id))
	}
	for _, name := range options.agents {
		users = append(users, pki.User{Access: pki.AccessAgent, Name: name, Racks: racks})
	}
	for _, user := range users {
		if err := user.Validate(); err != nil {
			return nil, fmt.Errorf("--%s: %w", user.Access, err)
		}
	}
	return users, nil
}

func (options *certOptions) listInventoryMembers() ([]deploy.Member, error) {
	switch {
	case options.inventoryPath == "" && options.shouldRenew:
		return nil, errors.New("--renew needs --inventory")
	case options.inventoryPath == "":
		return nil, nil
	}
	inventory, err := deploy.LoadInventory(options.inventoryPath)
	if err != nil {
		return nil, fmt.Errorf("--inventory: %w", err)
	}
	if options.currentDirectory = inventory.TLSDirectory; inventory.TLSDirectory != "" && !filepath.IsAbs(inventory.TLSDirectory) {
		options.currentDirectory = filepath.Join(inventory.ConfigDirectory, inventory.TLSDirectory)
	}
	return inventory.ListMembers(), nil
}

// openAuthority creates none for a renewal, because no node would accept its certificates.
func (options *certOptions) openAuthority() (*pki.Authority, error) {
	if !options.shouldRenew {
		return pki.OpenNextAuthority(options.directory, options.currentDirectory)
	}
	authority, err := pki.LoadAuthority(options.directory)
	if err != nil {
		return nil, fmt.Errorf("--renew needs the fabric's authority in --dir: %w", err)
	}
	return authority, nil
}

func (options *certOptions) issueCertificates(command *cobra.Command) error {
	if options.validity <= 0 {
		return fmt.Errorf("--validity must be positive, got %v", options.validity)
	}
	identities, nodeErr := options.listNamedNodes()
	users, userErr := options.listUsers()
	members, inventoryErr := options.listInventoryMembers()
	if err := errors.Join(nodeErr, userErr, inventoryErr); err != nil {
		return err
	}
	authority, err := options.openAuthority()
	if err != nil {
		return err
	}
	for _, member := range members {
		if identity := member.GetIdentity(); (options.shouldRenew || !authority.IsIssued(identity)) && !slices.Contains(identities, identity) {
			identities = append(identities, identity)
		}
	}
	var lines []string
	nodePaths, userPaths := map[string]string{}, map[string]string{}
	if len(identities)+len(users) == 0 {
		lines = append(lines, "authority: "+authority.GetCertificatePath())
	}
	for _, identity := range identities {
		path, err := authority.Issue(identity, options.validity)
		if err != nil {
			return err
		}
		nodePaths[identity.RouterID.String()] = path
		lines = append(lines, fmt.Sprintf("%v: tls: {ca: %s, certificate: %s}", identity, authority.GetCertificatePath(), path))
	}
	for _, user := range users {
		validity := options.validity
		if user.Access == pki.AccessOperator && !command.Flags().Changed("validity") {
			validity = pki.DefaultOperatorValidity
		}
		if userPaths[user.String()], err = authority.IssueUser(user, validity); err != nil {
			return err
		}
		lines = append(lines, fmt.Sprintf("%v: --certificate %s", user, userPaths[user.String()]))
	}
	issued := map[string]any{"ca": authority.GetCertificatePath(), "certificates": nodePaths, "users": userPaths}
	return result.Write(command, issued, result.FormatLine("%s", strings.Join(lines, "\n")))
}
