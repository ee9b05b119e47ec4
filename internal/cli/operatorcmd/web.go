package operatorcmd

import (
	"fmt"
	"net"

	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/operator"
	"bilvane.example/evpn/internal/web"
)

func newWebCommand() *cobra.Command {
	var options queryOptions
	var address, tokenPath, token string
	var isInsecure bool
	command := options.withFabric(&cobra.Command{
		Use:   "web",
		Short: "Serve a live page of the fabric, and its Prometheus metrics",
		Long: `Serve a live page of the fabric at /, and its Prometheus metrics at /metrics, until Ctrl-C.
--listen beyond loopback needs --token-file or --insecure, and the page then cannot inject faults.`,
		Example: "  evpn web\n  evpn web --listen 127.0.0.1:9179 --admin /run/evpn/switch.sock",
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
	}, func(command *cobra.Command, nodes *operator.Fabric, _ []string) error {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer listener.Close()
		url := fmt.Sprintf("http://%v/", listener.Addr())
		if err := result.Write(command, map[string]string{"url": url}, result.FormatLine("Serving %s", url)); err != nil {
			return err
		}
		return web.Serve(command.Context(), listener, nodes, token)
	})
	options.register(command)
	command.Flags().StringVar(&address, "listen", "127.0.0.1:8179", "`host:port` to serve on")
	command.Flags().StringVar(&tokenPath, "token-file", "", "require the token in `FILE` of every request, as a bearer token or a password")
	command.Flags().BoolVar(&isInsecure, "insecure", false, "serve without authentication although --listen is not a loopback address")
	return command
}
