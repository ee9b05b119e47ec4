package vmstore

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

// A thread that waits for a stalled disk cannot be killed, so its process can neither exit nor call execve. Therefore a child
// process does the reads and writes.

const (
	// writerName is argument 0 of the child process, which runs the parent's executable.
	writerName = "evpn-vm-store"
	// writerExitTimeout bounds the wait for a killed child, which is a zombie if its parent calls execve first.
	writerExitTimeout = 100 * time.Millisecond
)

func init() {
	if len(os.Args) == 1 && os.Args[0] == writerName {
		// A signal to the process group must leave the parent time for its last write.
		signal.Ignore(unix.SIGINT, unix.SIGTERM, unix.SIGHUP)
		serveOperations(os.Stdin, os.Stdout)
		syscall.Exit(0)
	}
}

// operationResult answers the fileOperation with ID.
type operationResult struct {
	ID      uint64
	Content []byte
	// Message is empty after a success. Causes has the index of each of relayedErrors that the error matches.
	Message string
	Causes  []int
}

// relayedErrors keep their identity in the parent.
var relayedErrors = []error{ErrChanged, ErrUnmounted, unix.EIO, unix.EROFS}

// childError is the error of an operationResult.
type childError struct{ result operationResult }

func (failure childError) Error() string { return failure.result.Message }

func (failure childError) Is(target error) bool {
	return slices.Contains(failure.result.Causes, slices.Index(relayedErrors, target))
}

// serveOperations answers each fileOperation, and returns at the end of input, also during an operation.
func serveOperations(input io.Reader, output io.Writer) {
	decoder, encoder := gob.NewDecoder(input), gob.NewEncoder(output)
	for {
		var operation fileOperation
		if decoder.Decode(&operation) != nil {
			return
		}
		go func() {
			content, err := operation.run()
			result := operationResult{ID: operation.ID, Content: content}
			if err != nil {
				result.Message = err.Error()
			}
			for index, cause := range relayedErrors {
				if errors.Is(err, cause) {
					result.Causes = append(result.Causes, index)
				}
			}
			_ = encoder.Encode(result) // The parent has ended.
		}()
	}
}

// writerProcess starts the child process on demand. The zero value has none.
type writerProcess struct {
	mutex     sync.Mutex
	child     *childProcess
	isStopped bool
}

type childProcess struct {
	command *exec.Cmd
	encoder *gob.Encoder
	lastID  atomic.Uint64
	// results maps the ID of each running operation to its chan operationResult.
	results sync.Map
	exited  chan struct{}
}

func startChild() (*childProcess, error) {
	command := &exec.Cmd{Path: "/proc/self/exe", Args: []string{writerName}, Dir: "/"}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, fmt.Errorf("start %s: %w", writerName, err)
	}
	child := &childProcess{command: command, encoder: gob.NewEncoder(input), exited: make(chan struct{})}
	go child.receiveResults(gob.NewDecoder(output))
	return child, nil
}

func (child *childProcess) receiveResults(decoder *gob.Decoder) {
	for {
		var result operationResult
		if decoder.Decode(&result) != nil {
			break
		}
		waiting, _ := child.results.LoadAndDelete(result.ID)
		if receiver, isWaiting := waiting.(chan operationResult); isWaiting {
			receiver <- result
		}
	}
	// runOperation reports the exit.
	_, _ = child.command.Process.Kill(), child.command.Wait()
	close(child.exited)
}

func (writer *writerProcess) getChild() (_ *childProcess, err error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.isStopped {
		return nil, ErrClosed
	}
	if writer.child == nil || isClosed(writer.child.exited) {
		writer.child, err = startChild()
	}
	return writer.child, err
}

func (writer *writerProcess) runOperation(operation fileOperation) ([]byte, error) {
	child, err := writer.getChild()
	if err != nil {
		return nil, err
	}
	receiver := make(chan operationResult, 1)
	operation.ID = child.lastID.Add(1)
	child.results.Store(operation.ID, receiver)
	if err := child.encoder.Encode(operation); err != nil {
		child.kill()
		return nil, fmt.Errorf("%s has ended: %w", writerName, err)
	}
	select {
	case result := <-receiver:
		if result.Message != "" {
			return nil, childError{result}
		}
		return result.Content, nil
	case <-child.exited:
		return nil, fmt.Errorf("%s has ended", writerName)
	}
}

func (child *childProcess) kill() {
	_ = child.command.Process.Kill() // It may have ended.
	select {
	case <-child.exited:
	case <-time.After(writerExitTimeout):
	}
}

func (writer *writerProcess) stop() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.isStopped = true; writer.child != nil {
		writer.child.kill()
	}
}
