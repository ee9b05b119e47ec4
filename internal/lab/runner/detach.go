package runner

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/scenario"
)

const (
	// progressDescriptor is the supervisor's end of the pipe to 'evpn lab up'. It is not standard
	// output, on which a write after that command has ended would raise SIGPIPE.
	progressDescriptor = 3
	readyLine          = "ready"
)

// StartSupervisor runs this binary with arguments in a new session, and returns once its call of
// SuperviseDetached reports a converged fabric. The supervisor's log is next to the link to the lab.
func StartSupervisor(ctx context.Context, source *scenario.Scenario, arguments []string, progress io.Writer) error {
	if _, err := control.FindCurrent(); err == nil {
		return errAlreadyRunning
	}
	linkPath, err := control.GetCurrentLinkPath()
	if err != nil {
		return err
	}
	data, err := source.Marshal()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(linkPath+".log", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	supervisor := &exec.Cmd{
		Path: ownBinaryPath, Args: append([]string{os.Args[0]}, arguments...),
		Stdin: strings.NewReader(string(data)), Stderr: log, ExtraFiles: []*os.File{writer},
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err := errors.Join(supervisor.Start(), writer.Close()); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = supervisor.Process.Signal(syscall.SIGTERM) })()
	for lines := bufio.NewScanner(reader); lines.Scan(); {
		if lines.Text() == readyLine {
			return nil
		}
		fmt.Fprintln(progress, lines.Text())
	}
	waitErr := supervisor.Wait()
	message, err := os.ReadFile(log.Name())
	if err != nil || len(message) == 0 {
		return errors.Join(errors.New("the supervisor ended before the fabric converged"), waitErr)
	}
	return errors.New(strings.TrimPrefix(strings.TrimSpace(string(message)), "evpn: "))
}

// SuperviseDetached is the process that StartSupervisor starts. It reads the scenario from input.
func SuperviseDetached(ctx context.Context, input io.Reader, options Options) error {
	data, err := io.ReadAll(input)
	if err != nil {
		return err
	}
	source, err := scenario.Parse("standard input", data)
	if err != nil {
		return err
	}
	syscall.CloseOnExec(progressDescriptor)
	pipe := os.NewFile(progressDescriptor, "progress")
	defer pipe.Close()
	options.Progress = &fallbackWriter{primary: pipe, fallback: os.Stderr}
	return supervise(ctx, source, options, func() {
		fmt.Fprintln(pipe, readyLine)
		pipe.Close()
	})
}

// fallbackWriter writes to fallback whatever primary does not take.
type fallbackWriter struct{ primary, fallback io.Writer }

func (writer *fallbackWriter) Write(data []byte) (int, error) {
	if count, err := writer.primary.Write(data); err == nil {
		return count, nil
	}
	return writer.fallback.Write(data)
}
