// Package unixsocket reaches Unix sockets whose paths are longer than a socket address.
package unixsocket

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
)

// maxSocketPathLength is the size of sockaddr_un.sun_path without its terminator.
const maxSocketPathLength = 107

// WithShortPath calls use with a name for path that fits in a socket address. A longer path is
// reached through a descriptor of its directory.
func WithShortPath[Result any](path string, use func(shortPath string) (Result, error)) (Result, error) {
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

// Dial connects to the stream socket at path.
func Dial(ctx context.Context, path string) (net.Conn, error) {
	return WithShortPath(path, func(shortPath string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", shortPath)
	})
}
