package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// maxSocketPathLength is the size of sockaddr_un.sun_path without its terminator.
const maxSocketPathLength = 107

// withShortPath calls use with a name for path that fits in a socket address. A longer path is
// reached through a descriptor of its directory.
func withShortPath[Result any](path string, use func(shortPath string) (Result, error)) (Result, error) {
	if len(path) <= maxSocketPathLength {
		return use(path)
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		var none Result
		return none, err
	}
	defer directory.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(path)))
}

func dialSocket(ctx context.Context, path string) (net.Conn, error) {
	return withShortPath(path, func(shortPath string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", shortPath)
	})
}

// listenSocket creates a socket that only its owner can use. The caller removes path.
func listenSocket(path string) (net.Listener, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	if err := removeStaleSocket(path); err != nil {
		return nil, err
	}
	// Linux creates the file with the mode of the unbound socket, so it is never open to others.
	listenConfig := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var chmodErr error
		err := socket.Control(func(descriptor uintptr) { chmodErr = syscall.Fchmod(int(descriptor), 0o600) })
		return errors.Join(err, chmodErr)
	}}
	listener, err := withShortPath(path, func(shortPath string) (net.Listener, error) {
		return listenConfig.Listen(context.Background(), "unix", shortPath)
	})
	if err != nil {
		return nil, err
	}
	listener.(*net.UnixListener).SetUnlinkOnClose(false)
	return listener, nil
}

// removeStaleSocket removes the socket of a killed process, and nothing else.
func removeStaleSocket(path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if info.Mode().Type() != fs.ModeSocket {
		return errors.New("the path exists and is not a socket")
	}
	connection, err := dialSocket(context.Background(), path)
	if err == nil {
		connection.Close()
		return errors.New("another process is listening on it")
	}
	if !errors.Is(err, syscall.ECONNREFUSED) {
		return err
	}
	return os.Remove(path)
}
