package daemon

import (
	"errors"
	"io/fs"
	"net"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

// resources is what a node takes from its host at its start. A zero field is unused.
type resources struct {
	// datagram has the endpoints of the UDP sockets, and stream those of the TCP listeners.
	datagram, stream []fabric.Endpoint
	directories      []string
}

// listResources takes a config.Reflector, config.Switch or config.RackHost.
func listResources(settings any) (used resources) {
	var process config.Process
	switch settings := settings.(type) {
	case config.Reflector:
		process, used.stream, used.directories = settings.Process, []fabric.Endpoint{settings.Listen}, []string{settings.DataDir}
	case config.Switch:
		if process = settings.Process; settings.HasVXLAN {
			used.datagram = append(used.datagram, fabric.Endpoint{IP: fabric.IPv4(settings.RouterID), Port: fabric.VXLANPort})
		}
	case config.RackHost:
		if process = settings.Process; settings.DataDir != "" {
			used.directories = []string{settings.DataDir}
		}
	}
	used.datagram = append(used.datagram, process.Listen, fabric.Endpoint{IP: process.Listen.IP, Port: process.Listen.Port + 1})
	if process.HasAdminListen() {
		used.stream = append(used.stream, process.AdminListen)
	}
	if process.Admin != "" {
		used.directories = append(used.directories, filepath.Dir(process.Admin))
	}
	return used
}

// checkAvailable tries what next needs, as far as the running process does not hold it.
func (running resources) checkAvailable(next resources) (err error) {
	for _, endpoint := range next.datagram {
		socket, bindErr := net.ListenPacket("udp4", selectTestEndpoint(endpoint, running.datagram).String())
		if err = errors.Join(err, bindErr); bindErr == nil {
			socket.Close()
		}
	}
	for _, endpoint := range next.stream {
		listener, bindErr := net.Listen("tcp4", selectTestEndpoint(endpoint, running.stream).String())
		if err = errors.Join(err, bindErr); bindErr == nil {
			listener.Close()
		}
	}
	for _, directory := range next.directories {
		// A node also starts on a disk that has become read-only.
		if !slices.Contains(running.directories, directory) {
			err = errors.Join(err, checkWritable(directory))
		}
	}
	return err
}

// selectTestEndpoint returns endpoint, but with any port if it conflicts with one of held.
func selectTestEndpoint(endpoint fabric.Endpoint, held []fabric.Endpoint) fabric.Endpoint {
	for _, other := range held {
		if other.Port == endpoint.Port && (other.IP == endpoint.IP || other.IP == 0 || endpoint.IP == 0) {
			return fabric.Endpoint{IP: endpoint.IP}
		}
	}
	return endpoint
}

// checkWritable also accepts a directory that this process could create.
func checkWritable(directory string) error {
	err := unix.Access(directory+"/.", unix.W_OK|unix.X_OK)
	if parent := filepath.Dir(directory); errors.Is(err, fs.ErrNotExist) && parent != directory {
		return checkWritable(parent)
	} else if err != nil {
		return &fs.PathError{Op: "write to", Path: directory, Err: err}
	}
	return nil
}
