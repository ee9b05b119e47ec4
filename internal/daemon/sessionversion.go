package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
)

// parentStatusTimeout bounds the query of CheckParent, whose node may be paused.
const parentStatusTimeout = time.Second

// ReadSessionVersion runs the evpn binary at path. The result is zero for a release that reports none.
func ReadSessionVersion(ctx context.Context, path string) (api.SessionVersion, error) {
	var reported struct {
		SessionVersion api.SessionVersion `json:"session_version,string"`
	}
	output, err := exec.CommandContext(ctx, path, "version", "--json").Output()
	if err != nil {
		return 0, err
	}
	if err := json.Unmarshal(output, &reported); err != nil {
		return 0, fmt.Errorf("%s is not an evpn binary: %w", path, err)
	}
	return reported.SessionVersion, nil
}

// checkNextSessionVersion refuses a return to a release without CheckParent, or one that would misread the VM store.
func (process *process) checkNextSessionVersion(ctx context.Context) error {
	next, err := ReadSessionVersion(ctx, os.Args[0])
	switch {
	case err != nil:
		return err
	case process.role == api.RoleRack && next < admin.CurrentSessionVersion:
		return errors.New("it is an earlier release, which would not restore every VM of the VM store")
	case process.role == api.RoleRack:
		return nil
	}
	return admin.CurrentSessionVersion.CheckRestart("the running "+string(process.role), next)
}

// CheckParent returns an error if the parent process is the switch or reflector of settings, and has another session version.
// A node of every release has the installed binary validate its file before it executes that, so this stops its restart.
func CheckParent(ctx context.Context, settings any) error {
	var socketPath string
	switch settings := settings.(type) {
	case config.Reflector:
		socketPath = settings.Admin
	case config.Switch:
		socketPath = settings.Admin
	}
	if socketPath == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, parentStatusTimeout)
	defer cancel()
	if status, err := client.NewUnix(socketPath).GetStatus(ctx); err == nil && status.PID == os.Getppid() {
		return status.SessionVersion.CheckRestart("the running "+string(status.Role), admin.CurrentSessionVersion)
	}
	return nil
}
