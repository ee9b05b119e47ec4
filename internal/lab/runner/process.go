package runner

import (
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// forkThreadCount bounds the parallel forks. A fork blocks its thread until the child's exec.
const forkThreadCount = 8

// process is one child. Until it is reaped its PID cannot be reused, so it is safe to signal.
type process struct {
	pid int
	// exited is closed once the child is reaped. status and cpuTime are valid from then on.
	exited  chan struct{}
	status  syscall.WaitStatus
	cpuTime time.Duration
	// onCrash is called if the child exits without a SIGKILL from its launcher.
	onCrash func(*process)
	// isKilled is guarded by launcher.mutex.
	isKilled bool
}

func (child *process) hasExited() bool {
	select {
	case <-child.exited:
		return true
	default:
		return false
	}
}

func (child *process) describeExit() string {
	if child.status.Signaled() {
		return "signal: " + child.status.Signal().String()
	}
	return fmt.Sprint("exit code ", child.status.ExitStatus())
}

// launcher starts children that cannot outlive this process, and reaps them from one goroutine.
// os/exec would hold a descriptor or a thread for each.
type launcher struct {
	// forks run on locked threads that live until close: the kernel sends Pdeathsig when the
	// thread that forked exits, not the process.
	forks    chan func()
	sigchld  chan os.Signal
	mutex    sync.Mutex
	children map[int]*process
}

func newLauncher() *launcher {
	starter := &launcher{forks: make(chan func()), sigchld: make(chan os.Signal, 1), children: map[int]*process{}}
	signal.Notify(starter.sigchld, syscall.SIGCHLD)
	go func() {
		for range starter.sigchld {
			starter.reapChildren()
		}
	}()
	for range forkThreadCount {
		go func() {
			runtime.LockOSThread()
			for fork := range starter.forks {
				fork()
			}
		}()
	}
	return starter
}

// start runs arguments with its output appended to logPath. The child gets its own process group,
// so that Ctrl-C reaches only the lab.
func (starter *launcher) start(arguments, environment []string, isBatch bool, logPath string, onCrash func(*process)) (*process, error) {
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
	child := &process{exited: make(chan struct{}), onCrash: onCrash}
	result := make(chan error)
	starter.forks <- func() {
		setBatchScheduling(isBatch)
		var err error
		// /proc/self/exe stays this binary even if a rebuild replaces the file during the run.
		child.pid, err = syscall.ForkExec("/proc/self/exe", arguments, &syscall.ProcAttr{
			Env: append(os.Environ(), environment...), Files: []uintptr{input.Fd(), log.Fd(), log.Fd()},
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
	starter.children[child.pid] = child
	// Its SIGCHLD may have been handled before it was in children.
	starter.reapLocked(child)
	return child, nil
}

func (starter *launcher) reapChildren() {
	starter.mutex.Lock()
	defer starter.mutex.Unlock()
	for _, child := range starter.children {
		starter.reapLocked(child)
	}
}

func (starter *launcher) reapLocked(child *process) {
	var usage syscall.Rusage
	if pid, _ := syscall.Wait4(child.pid, &child.status, syscall.WNOHANG, &usage); pid != child.pid {
		return
	}
	child.cpuTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	delete(starter.children, child.pid)
	// A node that crashed just before the SIGKILL has another status.
	if !child.isKilled || child.status.Signal() != syscall.SIGKILL {
		child.onCrash(child)
	}
	close(child.exited)
}

// sendSignal does nothing to a child that has exited.
func (starter *launcher) sendSignal(child *process, number syscall.Signal) {
	starter.mutex.Lock()
	defer starter.mutex.Unlock()
	starter.signalLocked(child, number)
}

func (starter *launcher) signalLocked(child *process, number syscall.Signal) {
	if !child.hasExited() {
		child.isKilled = child.isKilled || number == syscall.SIGKILL
		// kill(2) cannot fail for a child of the same user that is not reaped.
		_ = syscall.Kill(child.pid, number)
	}
}

// close kills every child and waits for it. No call of start may be in progress.
func (starter *launcher) close() {
	starter.mutex.Lock()
	var children []*process
	for _, child := range starter.children {
		starter.signalLocked(child, syscall.SIGKILL)
		children = append(children, child)
	}
	starter.mutex.Unlock()
	for _, child := range children {
		<-child.exited
	}
	signal.Stop(starter.sigchld)
	close(starter.sigchld)
	close(starter.forks)
}
