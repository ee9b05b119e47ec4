package daemon

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/sys/inherit"
)

// ErrRestart is in the result of a node that has stopped for api.RestartProcess. The caller then calls Reexecute.
var ErrRestart = errors.New("restart requested")

// handleRestart serves api.RestartProcess, which calls stop. It refuses while the binary at the process's
// path does not run or rejects the configuration file, or that names what this host lacks, since the node would then stay down.
func (process *process) handleRestart(stop context.CancelCauseFunc) {
	admin.Handle(process.admin, api.RestartProcess, func(ctx context.Context, _ api.Empty) (api.Empty, error) {
		// The validation by the next binary would wait for a stalled disk.
		if err := process.checkDisksAndSettings(); err != nil {
			return api.Empty{}, fmt.Errorf("not restarting with %s: %w", cmp.Or(process.settings.Path, "its flags"), err)
		}
		arguments := []string{"config", "validate", string(process.role), process.settings.Path}
		if process.settings.Path == "" {
			arguments = []string{"version"}
		}
		check := exec.CommandContext(ctx, os.Args[0], arguments...)
		if output, err := check.CombinedOutput(); err != nil {
			return api.Empty{}, fmt.Errorf("not restarting, because %q failed: %w: %s", check, err, bytes.TrimSpace(output))
		}
		if err := process.checkNextSessionVersion(ctx); err != nil {
			return api.Empty{}, fmt.Errorf("not restarting with %s: %w", os.Args[0], err)
		}
		if process.beginHandover != nil {
			process.beginHandover(ctx)
		}
		stop(ErrRestart)
		return api.Empty{}, nil
	})
}

func (process *process) checkDisksAndSettings() error {
	// A write that has failed is only a warning, but one that is stalled blocks execve.
	if process.drain != nil && errors.Is(process.drain.saveState(), errDrainStalled) {
		return errDrainStalled
	}
	if process.checkNextStart == nil {
		return nil
	}
	return process.checkNextStart()
}

// Reexecute replaces the process by the binary that is now at its path, with the same arguments and
// process ID. It returns only on failure.
func Reexecute() error {
	path, err := exec.LookPath(os.Args[0])
	if err == nil {
		err = inherit.Exec(path, os.Args)
	}
	return fmt.Errorf("restart %s: %w", os.Args[0], err)
}
