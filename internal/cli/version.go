package cli

import (
	"runtime"

	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/release"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Show the version of this binary", Example: "  evpn version --json", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		version, platform := release.GetVersion(), runtime.GOOS+"/"+runtime.GOARCH
		return result.Write(command, map[string]string{"version": version, "go": runtime.Version(), "platform": platform},
			result.FormatLine("evpn %s %s %s", version, runtime.Version(), platform))
	}
	return command
}
