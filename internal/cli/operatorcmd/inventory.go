package operatorcmd

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/ops/deploy"
	"bilvane.example/evpn/internal/ops/operator"
	"bilvane.example/evpn/internal/sys/pki"
)

const certificateVariable = "EVPN_CERTIFICATE"

// inventoryOptions holds the flags that reach nodes over the network.
type inventoryOptions struct {
	inventoryPath, certificatePath string
	// isPartial lets openInventory leave out the rack processes, which the command finds by rack, if at all.
	isPartial bool
}

// registerInventory must follow the registration of --admin.
func (options *inventoryOptions) registerInventory(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringVarP(&options.inventoryPath, "inventory", "i", "", "reach the nodes of this inventory `file` over mutual TLS")
	flags.StringVar(&options.certificatePath, "certificate", "", "operator, reader or agent certificate `file` for --inventory, beside its ca.crt (default $"+certificateVariable+")")
	command.MarkFlagsMutuallyExclusive("admin", "inventory")
}

func (options *inventoryOptions) openInventory(timeouts operator.Timeouts) (*operator.Fabric, error) {
	load := deploy.LoadInventory
	if options.isPartial {
		load = deploy.LoadRouters
	}
	inventory, err := load(options.inventoryPath)
	if err != nil {
		return nil, fmt.Errorf("--inventory: %w", err)
	}
	if inventory.IsInsecure {
		return nil, errors.New("--inventory: with insecure: true the nodes serve the admin API only on their sockets; set tls_directory, or use --admin")
	}
	certificatePath := cmp.Or(options.certificatePath, os.Getenv(certificateVariable))
	if certificatePath == "" {
		return nil, fmt.Errorf("--inventory needs --certificate or %s: a file from 'evpn cert --operator NAME' or 'evpn cert --reader NAME'", certificateVariable)
	}
	credentials, err := pki.OpenUserCredentials(certificatePath)
	if err != nil {
		return nil, fmt.Errorf("--certificate: %w", err)
	}
	return operator.OpenInventory(inventory, credentials, timeouts), nil
}
