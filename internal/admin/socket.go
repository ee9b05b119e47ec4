package admin

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"bilvane.example/evpn/api/unixsocket"
)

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
	listener, err := unixsocket.WithShortPath(path, func(shortPath string) (net.Listener, error) {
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
	connection, err := unixsocket.Dial(context.Background(), path)
	if err == nil {
		connection.Close()
		return errors.New("another process is listening on it")
	}
	if !errors.Is(err, syscall.ECONNREFUSED) {
		return err
	}
	return os.Remove(path)
}
