package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by the linker in scripts/release.
var releaseVersion string

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Show the version of this binary", Example: "  evpn version --json", Args: cobra.NoArgs}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		version, platform := releaseVersion, runtime.GOOS+"/"+runtime.GOARCH
		if info, hasInfo := debug.ReadBuildInfo(); hasInfo {
			version = cmp.Or(version, info.Main.Version)
		}
		if *isJSON {
			return writeJSON(command.OutOrStdout(), map[string]string{"version": version, "go": runtime.Version(), "platform": platform})
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "evpn", version, runtime.Version(), platform)
		return err
	}
	return command
}
