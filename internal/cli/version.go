package cli

import (
	"fmt"
	"runtime"

	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/core/release"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Show the version of this binary", Example: "  evpn version --json", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		version, platform := release.GetVersion(), runtime.GOOS+"/"+runtime.GOARCH
		fields := map[string]string{"version": version, "go": runtime.Version(), "platform": platform, "session_version": fmt.Sprint(admin.CurrentSessionVersion)}
		return result.Write(command, fields, result.FormatLine("evpn %s %s %s", version, runtime.Version(), platform))
	}
	return command
}
