package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNodeRunsWithBlockedOrClosedStderr(t *testing.T) {
	t.Parallel()
	for name, breakPipe := range map[string]func(reader, writer *os.File) error{
		"closed": func(reader, _ *os.File) error { return reader.Close() },
		"full": func(_, writer *os.File) error {
			size, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
			if err == nil {
				_, err = writer.Write(make([]byte, size))
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			reader, writer, err := os.Pipe()
			requireNoError(t, err)
			defer reader.Close()
			defer writer.Close()
			requireNoError(t, breakPipe(reader, writer))
			space := newWorkspace(t)
			reflector := space.newCommand(t.Context(), fmt.Sprintf(
				"reflector --listen 127.%d.%d.1:1790 --asn 65000 --router-id 10.255.0.1 --allow 127.0.0.0/8 --data-dir data --admin admin.sock", 1+rand.N(254), rand.N(256)))
			reflector.Stderr = writer
			requireNoError(t, reflector.Start())
			space.expectCommand("deploy ready --admin admin.sock --timeout 20s", 0, "")
			requireNoError(t, reflector.Process.Signal(syscall.SIGTERM))
			requireNoError(t, reflector.Wait())
		})
	}
}
