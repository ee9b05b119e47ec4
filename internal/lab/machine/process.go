// Package machine holds what a lab takes from the operating system: child processes, ports and
// directories. None of them outlives the lab, even if it is killed.
package machine

import (
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// ForkThreadCount bounds the parallel forks. A fork blocks its thread until the child's exec.
const ForkThreadCount = 8

// Process is one child. Until it is reaped its PID cannot be reused, so it is safe to signal.
type Process struct {
	PID int
	// Exited is closed once the child is reaped. status and CPUTime are valid from then on.
	Exited  chan struct{}
	status  syscall.WaitStatus
	CPUTime time.Duration
	// onCrash is called if the child exits without a SIGKILL from its launcher.
	onCrash func(*Process)
	// isKilled is guarded by Launcher.mutex.
	isKilled bool
}

// HasExited reports whether the child is reaped.
func (child *Process) HasExited() bool {
	select {
	case <-child.Exited:
		return true
	default:
		return false
	}
}

// DescribeExit returns the exit code or signal of a reaped child.
func (child *Process) DescribeExit() string {
	if child.status.Signaled() {
		return "signal: " + child.status.Signal().String()
	}
	return fmt.Sprint("exit code ", child.status.ExitStatus())
}

// Launcher starts children that cannot outlive this process, and reaps them from one goroutine.
// os/exec would hold a descriptor or a thread for each.
type Launcher struct {
	// forks run on locked threads that live until Close: the kernel sends Pdeathsig when the
	// thread that forked exits, not the process.
	forks    chan func()
	sigchld  chan os.Signal
	mutex    sync.Mutex
	children map[int]*Process
}

// NewLauncher returns a launcher that the caller must close.
func NewLauncher() *Launcher {
	starter := &Launcher{forks: make(chan func()), sigchld: make(chan os.Signal, 1), children: map[int]*Process{}}
	signal.Notify(starter.sigchld, syscall.SIGCHLD)
	go func() {
		for range starter.sigchld {
			starter.reapChildren()
		}
	}()
	for range ForkThreadCount {
		go func() {
			runtime.LockOSThread()
			for fork := range starter.forks {
				fork()
			}
		}()
	}
	return starter
}

// Start runs the program at path with arguments, with its output appended to logPath. The child gets its own process group,
// so that Ctrl-C reaches only the lab.
func (starter *Launcher) Start(path string, arguments []string, isBatch bool, logPath string, onCrash func(*Process)) (*Process, error) {
	input, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	child := &Process{Exited: make(chan struct{}), onCrash: onCrash}
	result := make(chan error)
	starter.forks <- func() {
		setBatchScheduling(isBatch)
		var err error
		child.PID, err = syscall.ForkExec(path, arguments, &syscall.ProcAttr{
			Env: os.Environ(), Files: []uintptr{input.Fd(), log.Fd(), log.Fd()},
			Sys: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true},
		})
		result <- err
	}
	if err := <-result; err != nil {
		return nil, fmt.Errorf("start %v: %w", arguments, err)
	}
	if isBatch {
		child.lowerPriority()
	}
	starter.mutex.Lock()
	defer starter.mutex.Unlock()
	starter.children[child.PID] = child
	// Its SIGCHLD may have been handled before it was in children.
	starter.reapLocked(child)
	return child, nil
}

func (starter *Launcher) reapChildren() {
	starter.mutex.Lock()
	defer starter.mutex.Unlock()
	for _, child := range starter.children {
		starter.reapLocked(child)
	}
}

func (starter *Launcher) reapLocked(child *Process) {
	var usage syscall.Rusage
	if pid, _ := syscall.Wait4(child.PID, &child.status, syscall.WNOHANG, &usage); pid != child.PID {
		return
	}
	child.CPUTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	delete(starter.children, child.PID)
	// A node that crashed just before the SIGKILL has another status.
	if !child.isKilled || child.status.Signal() != syscall.SIGKILL {
		child.onCrash(child)
	}
	close(child.Exited)
}

// SendSignal does nothing to a child that has exited.
func (starter *Launcher) SendSignal(child *Process, number syscall.Signal) {
	starter.mutex.Lock()
	defer starter.mutex.Unlock()
	starter.signalLocked(child, number)
}

func (starter *Launcher) signalLocked(child *Process, number syscall.Signal) {
	if !child.HasExited() {
		child.isKilled = child.isKilled || number == syscall.SIGKILL
		// kill(2) cannot fail for a child of the same user that is not reaped.
		_ = syscall.Kill(child.PID, number)
	}
}

// Close kills every child and waits for it. No call of Start may be in progress.
func (starter *Launcher) Close() {
	starter.mutex.Lock()
	var children []*Process
	for _, child := range starter.children {
		starter.signalLocked(child, syscall.SIGKILL)
		children = append(children, child)
	}
	starter.mutex.Unlock()
	for _, child := range children {
		<-child.Exited
	}
	signal.Stop(starter.sigchld)
	close(starter.sigchld)
	close(starter.forks)
}
