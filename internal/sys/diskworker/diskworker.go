// Package diskworker runs file operations in a child process. A thread that waits for a stalled disk cannot be killed, so its
// own process can neither exit nor call execve.
package diskworker

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// exitTimeout bounds the wait for a killed child, which is a zombie if its parent calls execve first.
const exitTimeout = 100 * time.Millisecond

// ErrStopped is the error of an operation after Process.Stop.
var ErrStopped = errors.New("the disk worker has been stopped")

// Worker describes a kind of child process. encoding/gob must accept Operation and Result.
type Worker[Operation, Result any] struct {
	// Name is argument 0 of the child process, which runs the parent's executable.
	Name string
	// Run is called in the child, in one goroutine per operation.
	Run func(*Operation) (Result, error)
	// RelayedErrors keep their identity in the parent.
	RelayedErrors []error
}

type request[Operation any] struct {
	ID        uint64
	Operation Operation
}

// response answers the request with ID.
type response[Result any] struct {
	ID     uint64
	Result Result
	// Message is empty after a success. Causes has the index of each of Worker.RelayedErrors that the error matches.
	Message string
	Causes  []int
}

// childError is the error of a response.
type childError struct {
	message string
	causes  []error
}

func (failure *childError) Error() string { return failure.message }

func (failure *childError) Is(target error) bool { return slices.Contains(failure.causes, target) }

// ServeIfChild belongs in an init function. It does not return in a child process of worker.
func (worker *Worker[Operation, Result]) ServeIfChild() {
	if len(os.Args) == 1 && os.Args[0] == worker.Name {
		// A signal to the process group must leave the parent time for its last write.
		signal.Ignore(unix.SIGINT, unix.SIGTERM, unix.SIGHUP)
		worker.serveRequests(os.Stdin, os.Stdout)
		syscall.Exit(0)
	}
}

// serveRequests returns at the end of input, also during an operation.
func (worker *Worker[Operation, Result]) serveRequests(input io.Reader, output io.Writer) {
	decoder, encoder := gob.NewDecoder(input), gob.NewEncoder(output)
	for {
		var received request[Operation]
		if decoder.Decode(&received) != nil {
			return
		}
		go func() {
			result, err := worker.Run(&received.Operation)
			answer := response[Result]{ID: received.ID, Result: result}
			if err != nil {
				answer.Message = err.Error()
			}
			for index, cause := range worker.RelayedErrors {
				if errors.Is(err, cause) {
					answer.Causes = append(answer.Causes, index)
				}
			}
			_ = encoder.Encode(answer) // The parent has ended.
		}()
	}
}

// Process starts a child process of Worker on demand, and again after that has ended.
type Process[Operation, Result any] struct {
	Worker    *Worker[Operation, Result]
	mutex     sync.Mutex
	child     *childProcess[Result]
	isStopped bool
}

type childProcess[Result any] struct {
	command *exec.Cmd
	encoder *gob.Encoder
	lastID  atomic.Uint64
	// responses maps the ID of each running operation to its chan response[Result].
	responses sync.Map
	exited    chan struct{}
}

func startChild[Result any](name string) (*childProcess[Result], error) {
	command := &exec.Cmd{Path: "/proc/self/exe", Args: []string{name}, Dir: "/"}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	child := &childProcess[Result]{command: command, encoder: gob.NewEncoder(input), exited: make(chan struct{})}
	go child.receiveResponses(gob.NewDecoder(output))
	return child, nil
}

func (child *childProcess[Result]) receiveResponses(decoder *gob.Decoder) {
	for {
		var answer response[Result]
		if decoder.Decode(&answer) != nil {
			break
		}
		waiting, _ := child.responses.LoadAndDelete(answer.ID)
		if receiver, isWaiting := waiting.(chan response[Result]); isWaiting {
			receiver <- answer
		}
	}
	// RunOperation reports the exit.
	_, _ = child.command.Process.Kill(), child.command.Wait()
	close(child.exited)
}

func (child *childProcess[Result]) hasExited() bool {
	select {
	case <-child.exited:
		return true
	default:
		return false
	}
}

func (child *childProcess[Result]) kill() {
	_ = child.command.Process.Kill() // It may have ended.
	select {
	case <-child.exited:
	case <-time.After(exitTimeout):
	}
}

func (process *Process[Operation, Result]) getChild() (_ *childProcess[Result], err error) {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	if process.isStopped {
		return nil, ErrStopped
	}
	if process.child == nil || process.child.hasExited() {
		process.child, err = startChild[Result](process.Worker.Name)
	}
	return process.child, err
}

// RunOperation waits for the child without a timeout. Each path in operation must be absolute.
func (process *Process[Operation, Result]) RunOperation(operation Operation) (result Result, _ error) {
	child, err := process.getChild()
	if err != nil {
		return result, err
	}
	id, receiver := child.lastID.Add(1), make(chan response[Result], 1)
	child.responses.Store(id, receiver)
	if err := child.encoder.Encode(request[Operation]{id, operation}); err != nil {
		child.kill()
		return result, fmt.Errorf("%s has ended: %w", process.Worker.Name, err)
	}
	select {
	case answer := <-receiver:
		if answer.Message == "" {
			return answer.Result, nil
		}
		failure := &childError{message: answer.Message}
		for _, index := range answer.Causes {
			failure.causes = append(failure.causes, process.Worker.RelayedErrors[index])
		}
		return result, failure
	case <-child.exited:
		return result, fmt.Errorf("%s has ended", process.Worker.Name)
	}
}

// Stop kills the child process.
func (process *Process[Operation, Result]) Stop() {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	if process.isStopped = true; process.child != nil {
		process.child.kill()
	}
}
