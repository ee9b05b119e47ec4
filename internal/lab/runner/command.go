package runner

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/sys/driver"
)

// commandMargin is the end of the load in which Options.LoadCommand may no longer run. With the 5 s
// after the load, a node that it restarted has its 10 s to catch up.
const commandMargin = 5 * time.Second

// runLoadCommand runs Options.LoadCommand from loadStart, and returns the faults that it injected.
func (instance *lab) runLoadCommand(ctx context.Context, schedule *plan.Plan, loadStart fabric.Instant) ([]history.Fault, error) {
	server := newController(instance)
	if server.isChecked = true; len(schedule.Faults) > 0 {
		server.refusal = errors.New("the scenario has faults of its own, so none can be injected by hand")
	}
	listener, err := net.Listen("unix", instance.GetControlPath())
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	go server.acceptConnections(ctx, listener)
	linkPath := filepath.Join(instance.Path, "current")
	if err := errors.Join(os.Symlink(instance.Path, linkPath), sleepUntil(ctx, loadStart)); err != nil {
		return nil, err
	}

	command := instance.options.LoadCommand
	command.Env = append(command.Environ(), control.CurrentLabVariable+"="+linkPath)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("--during: %w", err)
	}
	// This also ends what the command left in the background.
	killGroup := func() { _ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	commandContext, cancel := context.WithTimeout(ctx, loadStart.Add(schedule.LoadEnd-commandMargin).Sub(driver.Now()))
	defer cancel()
	stopKilling := context.AfterFunc(commandContext, killGroup)
	if err = command.Wait(); !stopKilling() {
		err = fmt.Errorf("the command must end %v before the load does: raise load.duration (%v)", commandMargin, schedule.LoadEnd)
	}
	killGroup()

	server.mutex.Lock()
	server.refusal = errors.New("the command of --during has ended")
	server.mutex.Unlock()
	_, undoErr := server.undoFaults(ctx, control.AllFaults)
	if err = errors.Join(err, undoErr); err != nil {
		return nil, fmt.Errorf("--during: %w", err)
	}
	instance.printProgress("the command of --during has ended")
	return server.records, nil
}
