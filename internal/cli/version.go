package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/release"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Show the version of this binary", Example: "  evpn version --json", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		version, platform := release.GetVersion(), runtime.GOOS+"/"+runtime.GOARCH
		if *isJSON {
			return writeJSON(command.OutOrStdout(), map[string]string{"version": version, "go": runtime.Version(), "platform": platform})
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "evpn", version, runtime.Version(), platform)
		return err
	}
	return command
}
