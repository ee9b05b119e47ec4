package operatorcmd

import (
	"encoding"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/portpolicy"
)

// portFlags holds the address lists of the flags that set what a port may send.
type portFlags struct{ macs, ips []string }

func (port *portFlags) addFlags(command *cobra.Command, vm *admin.VM) {
	flags := command.Flags()
	flags.StringSliceVar(&port.macs, "macs", nil, "further MAC `addresses` that the VM may send from")
	flags.StringSliceVar(&port.ips, "ips", nil, "the only IPv4 and IPv6 `addresses` that the VM may use, besides its link-local one")
	flags.BoolVar(&vm.AllowsDHCPServer, "allow-dhcp-server", false, "let a VM with --ips be a DHCP server or relay")
	flags.BoolVar(&vm.AllowsRouterAdvertisements, "allow-router-advertisements", false, "let a VM with --ips send router advertisements and IPv6 redirects")
}

func (port *portFlags) parseInto(vm *admin.VM) error {
	var macsErr, ipsErr error
	vm.MACs, macsErr = parseAddresses[fabric.MAC]("--macs", port.macs)
	vm.IPs, ipsErr = parseAddresses[fabric.IP]("--ips", port.ips)
	return errors.Join(macsErr, ipsErr)
}

func parseAddresses[Address any, Pointer interface {
	*Address
	encoding.TextUnmarshaler
}](flagName string, texts []string) ([]Address, error) {
	addresses := make([]Address, len(texts))
	for index, text := range texts {
		if err := Pointer(&addresses[index]).UnmarshalText([]byte(text)); err != nil {
			return nil, fmt.Errorf("%s: %w", flagName, err)
		}
	}
	return addresses, nil
}

func formatDrops(drops portpolicy.Drops) string {
	var counts []string
	for _, reason := range slices.Sorted(maps.Keys(drops)) {
		counts = append(counts, fmt.Sprintf("%s=%d", reason, drops[reason]))
	}
	return strings.Join(counts, ",")
}
