package operatorcmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/ops/operator"
	"bilvane.example/evpn/internal/sys/atomicfile"
	"bilvane.example/evpn/internal/sys/backup"
	"bilvane.example/evpn/internal/sys/store"
)

var errOutput = errors.New("--output")

// writeBackup leaves the file at path as it was unless it succeeds.
func writeBackup(ctx context.Context, nodes *operator.Fabric, source *operator.Node, request api.BackupRequest, path string) error {
	if source.Role != api.RoleReflector {
		return fmt.Errorf("%s is not a reflector that answers", source.Name)
	}
	output, err := atomicfile.Create(path, 0o600)
	if err != nil {
		return fmt.Errorf("%w: %w", errOutput, err)
	}
	defer output.Discard()
	if err := nodes.CopyBackup(ctx, source, request, output); err != nil {
		return err
	}
	if err := output.Commit(); err != nil {
		return fmt.Errorf("%w: %w", errOutput, err)
	}
	return nil
}

func newBackupCommand() *cobra.Command {
	var request api.BackupRequest
	var options queryOptions
	var path string
	command := options.withFabric(&cobra.Command{
		Use:   "backup [REFLECTOR] --output FILE",
		Short: "Copy the store of a running reflector to a file",
		Long: `Copy the store of REFLECTOR, or of any serving reflector, to FILE. It holds every address that was
durable when the command began. An existing FILE is replaced only by a complete backup.`,
		Example:           "  evpn backup --inventory inventory.yaml --output fabric.tar.gz",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: options.completeNodes(api.RoleReflector),
	}, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
		options.nodeNames = arguments
		sources, err := options.selectTargets(nodes, api.RoleReflector)
		if len(arguments) == 0 && len(nodes.Nodes) > 1 {
			sources, err = nodes.ListBackupSources(command.Context())
		}
		for _, source := range sources {
			sourceErr := writeBackup(command.Context(), nodes, source, request, path)
			if sourceErr == nil {
				if err != nil {
					command.PrintErrln("evpn: warning:", err)
				}
				return result.Write(command, map[string]string{"node": source.Name, "path": path}, result.FormatLine("Wrote the store of %s to %s.", source.Name, path))
			}
			if err = errors.Join(err, sourceErr); errors.Is(err, errOutput) || command.Context().Err() != nil {
				break
			}
		}
		return err
	})
	options.register(command)
	command.Flags().StringVar(&path, "output", "", "write the backup to `FILE`")
	command.Flags().BoolVar(&request.IsForced, "force", false, "copy the store even if nodes that are out of reach may have further addresses")
	requireFlags(command, "output")
	return command
}

func newRestoreCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "restore FILE --config FILE",
		Short: "Create the store of a stopped reflector from a backup",
		Long: `Check a file of 'evpn backup', and make it the store of the reflector that --config describes.
Run it on the reflector's machine, as its user. It never replaces an existing store.`,
		Example: "  evpn restore fabric.tar.gz --config /etc/evpn/rr-1.yaml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			settings, err := config.LoadReflector(configPath)
			if err != nil {
				return fmt.Errorf("--config: %w", err)
			}
			input, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer input.Close()
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
			addressCount, err := backup.Restore(input, settings.DataDir, store.Options{Identity: store.NewIdentity(&settings), Logger: logger})
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			return result.Write(command, map[string]int{"addresses": addressCount}, result.FormatLine("Restored %d addresses to %s.", addressCount, settings.DataDir))
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the reflector's configuration `file`")
	requireFlags(command, "config")
	return command
}
