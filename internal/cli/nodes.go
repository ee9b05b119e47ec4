package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os/signal"
	"strings"
	"syscall"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/daemon"
	"bilvane.example/evpn/internal/lab/member"
)

// newNodeCommand returns the command that runs one node of role. load gets the value of --config.
func newNodeCommand[Settings any](
	role api.Role,
	load func(path string) (Settings, error),
	run func(context.Context, Settings, *slog.Logger) error,
) *cobra.Command {
	var path string
	var level slog.Level
	command := &cobra.Command{
		Use:     string(role),
		Example: fmt.Sprintf("  evpn %[1]s --config %[1]s.yaml", role),
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := load(path)
			if err != nil {
				return err
			}
			daemon.TuneRuntime(role)
			// By default, a write to a closed pipe on stderr would end the process.
			signal.Ignore(syscall.SIGPIPE)
			logger, flushLog := daemon.OpenLog(command.ErrOrStderr(), func(output io.Writer) slog.Handler {
				if result.IsJSON(command) {
					return slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level})
				}
				return slog.NewTextHandler(output, &slog.HandlerOptions{Level: level})
			})
			defer flushLog()
			if err = run(command.Context(), settings, logger); errors.Is(err, daemon.ErrRestart) && command.Context().Err() == nil {
				logger.Info("restarting", "cause", err)
				flushLog()
				return daemon.Reexecute()
			}
			return err
		},
	}
	command.Flags().StringVar(&path, "config", "", "YAML configuration `file`, described in docs/configuration.md")
	command.Flags().TextVar(&level, "log-level", slog.LevelInfo, "minimum `level` of the log on stderr: debug, info, warn or error")
	return command
}

func newRackCommand() *cobra.Command {
	command := newNodeCommand(api.RoleRack, config.LoadRackHost, daemon.Runner{JoinLab: member.Join}.RunRackHost)
	command.Short = "Run a process that hosts racks and their VMs"
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

func newReflectorCommand() *cobra.Command {
	var settings config.Reflector
	var allowed []string
	var md5KeyFile string
	command := newNodeCommand(api.RoleReflector, func(path string) (config.Reflector, error) {
		if path != "" {
			return config.LoadReflector(path)
		}
		return completeReflectorFlags(settings, allowed, md5KeyFile)
	}, daemon.Runner{JoinLab: member.Join}.RunReflector)
	command.Short = "Run a route reflector"
	command.Example += "\n  evpn reflector --listen 127.0.0.1:1790 --asn 65000 --router-id 10.255.0.1 --allow 127.0.0.0/8 --data-dir data"

	flags := command.Flags()
	flags.TextVar(&settings.Listen, "listen", config.DefaultListen, "`IPv4:port` for BGP; UDP on this port and the next is also used")
	flags.Uint32Var(&settings.ASN, "asn", 0, "AS `number` of the fabric")
	flags.TextVar(&settings.RouterID, "router-id", fabric.RouterID(0), "BGP identifier: an `IPv4` address outside 127.0.0.0/8")
	flags.Lookup("router-id").DefValue = ""
	flags.StringSliceVar(&allowed, "allow", nil, "accept any standard BGP speaker in this `CIDR` prefix; may be repeated")
	flags.StringVar(&settings.DataDir, "data-dir", "", "`directory` of the store")
	flags.StringVar(&settings.Admin, "admin", "", "`path` of a Unix socket to create for evpn show")
	flags.StringVar(&md5KeyFile, "md5-key-file", "", "require TCP-MD5 of the allowed speakers, with the key in this `file`")
	flags.BoolVar(&settings.IsInsecure, "insecure", false, "accept unauthenticated speakers although --listen is not a loopback address")
	for _, name := range []string{"listen", "asn", "router-id", "allow", "data-dir", "admin", "md5-key-file", "insecure"} {
		command.MarkFlagsMutuallyExclusive("config", name)
	}
	return command
}

// completeReflectorFlags validates settings as a file would be, with errors that name the flags.
func completeReflectorFlags(settings config.Reflector, allowed []string, md5KeyFile string) (config.Reflector, error) {
	for _, text := range allowed {
		prefix, err := netip.ParsePrefix(strings.TrimSpace(text))
		if err != nil {
			return settings, fmt.Errorf("--allow: invalid prefix %q: expected address/length, such as 10.0.0.0/8 or 10.0.0.1/32", text)
		}
		settings.Allow = append(settings.Allow, prefix)
		if md5KeyFile != "" {
			settings.MD5Keys = append(settings.MD5Keys, config.MD5Key{Prefix: prefix, KeyFile: md5KeyFile})
		}
	}
	if settings.RouterID == 0 && settings.ASN == 0 {
		return settings, errors.New("expected --config, or --asn, --router-id, --allow and --data-dir; see 'evpn reflector --help'")
	}
	settings.ApplyDefaults()
	return settings, settings.Validate(func(path, format string, arguments ...any) error {
		key, _, _ := strings.Cut(path, "[")
		return fmt.Errorf("--%s: %s", strings.ReplaceAll(key, "_", "-"), fmt.Sprintf(format, arguments...))
	})
}

func newSwitchCommand() *cobra.Command {
	command := newNodeCommand(api.RoleSwitch, config.LoadSwitch, daemon.Runner{JoinLab: member.Join}.RunSwitch)
	command.Short = "Run an edge switch"
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}
