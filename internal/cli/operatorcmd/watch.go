package operatorcmd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/ops/operator"
)

func newWatchCommand() *cobra.Command {
	var options queryOptions
	var settings client.WatchOptions
	command := options.withRouters(&cobra.Command{
		Use:   "watch",
		Short: "Print each move, creation and withdrawal of an address as it happens",
		Long: `Print one line for each change of an address's rack or IP, and for each withdrawal, until Ctrl-C.
It continues through the loss of any reflectors, and never prints an earlier location after a later one.
Messages about the reflector in use go to stderr.

Exit codes: 0 after Ctrl-C; 2 if no reflector can be watched within --timeout of the start.`,
		Example: "  evpn watch --vni 100\n  evpn watch --list --json -i inventory.yaml --certificate pki/reader-monitoring.pem",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, nodes *operator.Fabric, _ []string) error {
		if command.Flags().Changed("vni") && (settings.VNI == 0 || settings.VNI > fabric.MaxVNI) {
			return fmt.Errorf("--vni is %d, expected 1 to %d", settings.VNI, fabric.MaxVNI)
		}
		// A socket that has not answered has no role, and may be that of a restarting reflector.
		reflectors := nodes.ListNodes(api.RoleReflector, "")
		if len(reflectors) == 0 {
			return errors.New("none of the nodes is a reflector")
		}
		return watchAddresses(command, reflectors, settings, options.timeout)
	})
	options.register(command)
	addVNIFlag(command, &settings.VNI)
	command.Flags().BoolVar(&settings.ShouldList, "list", false, "also print each address that is live at the start")
	return command
}

func watchAddresses(command *cobra.Command, reflectors []*operator.Node, settings client.WatchOptions, startTimeout time.Duration) error {
	var clients []*client.Client
	for _, reflector := range reflectors {
		clients = append(clients, reflector.Client)
	}
	startedAt, hasStarted, isInterrupted := time.Now(), false, false
	settings.OnSynchronized = func(index int) {
		hasStarted, isInterrupted = true, false
		command.PrintErrln("watching", reflectors[index].Name)
	}
	settings.OnIncomplete = func(index int, cause error) {
		if cause == nil {
			command.PrintErrln("synchronized again with", reflectors[index].Name)
		} else {
			command.PrintErrf("not synchronized with the fabric through %s: %v\n", reflectors[index].Name, cause)
		}
	}
	settings.OnError = func(err error) error {
		if !hasStarted && time.Since(startedAt) > startTimeout {
			return err
		}
		if hasStarted && !isInterrupted {
			command.PrintErrln("interrupted, trying again:", err)
		}
		isInterrupted = true
		return nil
	}
	output, isJSON := command.OutOrStdout(), result.IsJSON(command)
	encoder := json.NewEncoder(output)
	err := client.Watch(command.Context(), clients, settings, func(state api.AddressState) error {
		if hasStarted = true; isJSON {
			return encoder.Encode(&state)
		}
		location := "in"
		if state.IsWithdrawn {
			location = "withdrawn from"
		}
		_, err := fmt.Fprintf(output, "%v (IP %s, VNI %d) is %s rack %d\n", state.MAC, formatValue(state.IP), state.VNI, location, state.Rack)
		return err
	})
	if errors.Is(err, context.Cause(command.Context())) {
		return nil
	}
	return err
}
