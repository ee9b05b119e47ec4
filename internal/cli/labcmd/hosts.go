package labcmd

import (
	"errors"
	"slices"
	"time"

	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/lab/runner"
	"bilvane.example/evpn/internal/lab/scenario"
)

// labHostFlags holds the flags of a run that spans several machines.
type labHostFlags struct{ options runner.HostOptions }

func (flags *labHostFlags) registerIdentity(command *cobra.Command, hostsUsage string) {
	command.Flags().StringVar(&flags.options.HostsPath, "hosts", "", hostsUsage)
	command.Flags().StringVar(&flags.options.Name, "host", "", "this machine's `NAME` in the hosts file")
	command.Flags().DurationVar(&flags.options.JoinTimeout, "join-timeout", 10*time.Minute, "how long to wait for the other hosts to start")
}

func (flags *labHostFlags) register(command *cobra.Command) {
	flags.registerIdentity(command, "spread the fabric over the machines in `FILE`")
	command.Flags().StringVar(&flags.options.StateDirectory, "state-dir", "", "keep the host's run directory in `DIR`, so that the same command resumes after a power loss")
	command.Flags().StringVar(&flags.options.DataDirectory, "data-dir", "", "keep the host's reflector stores in `DIR` (default --state-dir, or a temporary directory)")
	command.Flags().StringVar(&flags.options.AuthorityDirectory, "pki", "", "for topology.tls, the `DIR` of 'evpn cert', with the same ca.crt and ca.key on every host")
}

func (flags *labHostFlags) isSet(command *cobra.Command) bool {
	return slices.ContainsFunc([]string{"hosts", "host", "join-timeout", "state-dir", "data-dir", "pki"}, command.Flags().Changed)
}

func (flags *labHostFlags) runHost(command *cobra.Command, source *scenario.Scenario, runFlags *labRunFlags) error {
	switch {
	case flags.options.HostsPath == "" || flags.options.Name == "" || runFlags.options.HistoryDirectory == "":
		return errors.New("a run on several machines requires --hosts, --host and --history")
	case runFlags.reportPath != "":
		return errors.New("--report: one host has only a part of the history; use 'evpn lab check --report' on those of all hosts")
	}
	runFlags.options.Progress = command.ErrOrStderr()
	if err := runner.RunHost(command.Context(), source, runFlags.options, flags.options); err != nil {
		return err
	}
	return result.Write(command, map[string]string{"history": runFlags.options.HistoryDirectory}, result.WriteNothing)
}

func (flags *labHostFlags) checkHost(command *cobra.Command, directories []string, faultsPath, reportPath string) error {
	if flags.options.HostsPath == "" || flags.options.Name == "" || len(directories) != 1 {
		return errors.New("a check on several machines requires --hosts, --host and one DIR")
	}
	verdict, err := runner.CheckHostHistory(command.Context(), directories[0], faultsPath, flags.options)
	switch {
	case err != nil:
		return err
	case verdict != nil:
		return printVerdict(command, verdict, reportPath)
	}
	return result.Write(command, map[string]string{"checked": directories[0]}, result.FormatLine("This host's history is checked. The first host has the verdict."))
}
