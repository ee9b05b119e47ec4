package cli

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/operator"
	"bilvane.example/evpn/internal/web"
)

func newWebCommand() *cobra.Command {
	var options queryOptions
	var address string
	command := options.withFabric(&cobra.Command{
		Use:   "web",
		Short: "Serve a live page of the fabric, and its Prometheus metrics",
		Long: `Serve a live page of the fabric at /, and its Prometheus metrics at /metrics, until Ctrl-C.
There is no authentication. The page can inject faults into a lab only if --listen is a loopback address.`,
		Example: "  evpn web\n  evpn web --listen 127.0.0.1:9179 --admin /run/evpn/switch.sock",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, nodes *operator.Fabric, _ []string) error {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer listener.Close()
		url := fmt.Sprintf("http://%v/", listener.Addr())
		if err := options.writeResult(command, map[string]string{"url": url}, formatLine("Serving %s", url)); err != nil {
			return err
		}
		return web.Serve(command.Context(), listener, nodes)
	})
	options.register(command)
	command.Flags().StringVar(&address, "listen", "127.0.0.1:8179", "`host:port` to serve on")
	return command
}
