package vmstore

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A thread that waits for a stalled disk cannot be killed, so its process can neither exit nor call execve. Therefore a child
// process does the writes.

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

// fileOperation is Disk.ExtendFile if Size is not zero, and otherwise Disk.WriteFile.
type fileOperation struct {
	Path         string
	Size, Offset int
	Content      []byte
}

// serveOperations answers each fileOperation with its error text, and returns at the end of input, also during an operation.
func serveOperations(input io.Reader, output io.Writer) {
	decoder, encoder := gob.NewDecoder(input), gob.NewEncoder(output)
	for {
		var operation fileOperation
		if decoder.Decode(&operation) != nil {
			return
		}
		// The parent waits for each response before its next request.
		go func() {
			message := ""
			if err := operation.run(); err != nil {
				message = err.Error()
			}
			_ = encoder.Encode(message) // The parent has ended.
		}()
	}
}

// run opens the file each time, so that it notices a deletion, and does not keep the file system from becoming read-only.
func (operation *fileOperation) run() (err error) {
	flags, directory := os.O_WRONLY, filepath.Dir(operation.Path)
	if operation.Size > 0 {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return err
		}
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(operation.Path, flags, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	// The child of the previous rack process may still be in a write.
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return os.NewSyscallError("flock", err)
	}
	if operation.Size > 0 {
		return errors.Join(extendFile(file, int64(operation.Size)), syncDirectory(directory), syncDirectory(filepath.Dir(directory)))
	}
	if _, err := file.WriteAt(operation.Content, int64(operation.Offset)); err != nil {
		return err
	}
	return os.NewSyscallError("fdatasync "+operation.Path, unix.Fdatasync(int(file.Fd())))
}

// extendFile keeps no partial extension, whose space the other file may need.
func extendFile(file *os.File, size int64) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() < size {
		err := os.NewSyscallError("fallocate "+file.Name(), unix.Fallocate(int(file.Fd()), 0, info.Size(), size-info.Size()))
		if errors.Is(err, errors.ErrUnsupported) {
			_, err = file.WriteAt(make([]byte, size-info.Size()), info.Size())
		}
		if err != nil {
			return errors.Join(err, file.Truncate(info.Size()))
		}
	}
	return file.Sync()
}

// syncDirectory skips a directory that this user may not read, or whose file system is read-only or has no sync.
func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, unix.EROFS) || errors.Is(err, unix.EINVAL) {
		return nil
	}
	return err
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
	decoder *gob.Decoder
	exited  chan struct{}
}

func startChild() (*childProcess, error) {
	command := &exec.Cmd{Path: "/proc/self/exe", Args: []string{writerName}, Dir: "/"}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, fmt.Errorf("start %s: %w", writerName, err)
	}
	child := &childProcess{command: command, encoder: gob.NewEncoder(input), decoder: gob.NewDecoder(output), exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // runOperation reports the closed pipe.
		close(child.exited)
	}()
	return child, nil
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

func (writer *writerProcess) runOperation(operation fileOperation) error {
	child, err := writer.getChild()
	if err != nil {
		return err
	}
	var message string
	if err = child.encoder.Encode(operation); err == nil {
		err = child.decoder.Decode(&message)
	}
	if err != nil {
		child.kill()
		return fmt.Errorf("%s has ended: %w", writerName, err)
	} else if message != "" {
		return errors.New(message)
	}
	return nil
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
