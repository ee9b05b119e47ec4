package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// Watcher 0 starts before the load, and the others at equal intervals during it.
const watcherCount = 3

// WatchLine is one line of "evpn watch --list --json".
type WatchLine struct {
	At                         time.Duration
	Watcher, VNI, Number, Rack int
	Sequence                   uint64
	IsWithdrawn                bool
}

// WatchExit is the end of a watcher that had printed a line.
type WatchExit struct {
	At            time.Duration
	Watcher, Code int
}

// runWatcher records the output of a watcher of all reflectors until the harness exits.
// It starts the command again after an exit without output, which docs/integrations.md permits while no reflector serves.
func (run *harness) runWatcher(watcher int) {
	record, tasks := run.record, createNamespace()
	log := requireValue(os.Create(filepath.Join(record.Options.OutputDirectory, fmt.Sprintf("watch%d.log", watcher))))
	sleepUntil(record.LoadStart - 500*time.Millisecond + record.Options.Duration*time.Duration(watcher)/watcherCount)
	for hasOutput := false; !hasOutput; time.Sleep(pollInterval) {
		command := exec.Command(record.Options.Binary, "watch", "--list", "--json")
		for _, node := range run.processes[:firstSwitch] {
			command.Args = append(command.Args, "--admin", node.getPath("admin.sock"))
		}
		command.Stderr, command.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		lines := bufio.NewScanner(requireValue(command.StdoutPipe()))
		tasks.runTask(func() { requireSuccess(command.Start()) })
		for ; lines.Scan(); hasOutput = true {
			var line struct {
				MAC       string
				VNI, Rack int
				Sequence  uint64
				Withdrawn bool
			}
			requireSuccess(json.Unmarshal(lines.Bytes(), &line))
			number := decodeUint24(requireValue(net.ParseMAC(line.MAC))[3:])
			appendLocked(run, &record.WatchLines, WatchLine{getElapsed(), watcher, line.VNI, number, line.Rack, line.Sequence, line.Withdrawn})
		}
		if _ = command.Wait(); hasOutput {
			appendLocked(run, &record.WatchExits, WatchExit{getElapsed(), watcher, command.ProcessState.ExitCode()})
		}
	}
}
