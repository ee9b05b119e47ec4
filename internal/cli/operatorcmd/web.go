package operatorcmd

import (
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/ops/operator"
	"bilvane.example/evpn/internal/ops/web"
)

func newWebCommand() *cobra.Command {
	var options queryOptions
	var address, tokenPath, token string
	var isInsecure bool
	var traffic api.TrafficRequest
	command := &cobra.Command{
		Use:   "web",
		Short: "Serve a live page of the fabric, and its Prometheus metrics",
		Long: `Serve a live page of the fabric at /, and its Prometheus metrics at /metrics, until Ctrl-C.
--listen beyond loopback needs --token-file or --insecure, and the page then cannot inject faults.`,
		Example: "  evpn web\n  evpn web --inventory inventory.yaml --certificate pki/reader-monitoring.pem\n  evpn web --listen 127.0.0.1:9179 --admin /run/evpn/switch.sock",
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			resolved, err := net.ResolveTCPAddr("tcp", address)
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			if tokenPath != "" {
				if token, err = web.ReadToken(tokenPath); err != nil {
					return fmt.Errorf("--token-file: %w", err)
				}
			} else if !resolved.IP.IsLoopback() && !isInsecure {
				return fmt.Errorf("--listen: %s is not a loopback address, so clients must be authenticated: set --token-file, or add --insecure", address)
			}
			return nil
		},
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		members, err := web.OpenMembers(web.Source{
			ReadRevision: options.readRevision,
			Open:         func() (*operator.Fabric, error) { return options.openFabric(command) },
		})
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer listener.Close()
		url := fmt.Sprintf("http://%v/", listener.Addr())
		if err := result.Write(command, map[string]string{"url": url}, result.FormatLine("Serving %s", url)); err != nil {
			return err
		}
		return web.Serve(command.Context(), listener, members, token, traffic)
	}
	options.register(command)
	command.Flags().StringVar(&address, "listen", "127.0.0.1:8179", "`host:port` to serve on")
	command.Flags().StringVar(&tokenPath, "token-file", "", "require the token in `FILE` of every request, as a bearer token or a password")
	// It gives billing and top talkers. It is off because the series grow with racks times tenant segments (journal/port-diagnostics.md).
	command.Flags().BoolVar(&traffic.HasTenantSegments, "tenant-metrics", false, "add four series per tenant segment and rack, for billing or to find the largest senders")
	command.Flags().BoolVar(&isInsecure, "insecure", false, "serve without authentication although --listen is not a loopback address")
	return command
}

// readRevision returns a text that changes whenever the nodes of openFabric may have.
func (options *queryOptions) readRevision() string {
	if options.inventoryPath != "" {
		info, err := os.Stat(options.inventoryPath)
		if err != nil {
			return err.Error()
		}
		return fmt.Sprint(info.ModTime(), info.Size())
	}
	if len(options.socketPaths) > 0 {
		return fmt.Sprint(operator.ExpandDirectories(options.socketPaths))
	}
	return fmt.Sprint(control.FindCurrent())
}
