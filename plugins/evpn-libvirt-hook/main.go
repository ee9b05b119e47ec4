// Command evpn-libvirt-hook is a libvirt QEMU hook that attaches a domain's interfaces to their tenant segments, also
// after a live migration. docs/integrations.md describes its configuration.
package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

const (
	defaultSettingsPath = "/etc/evpn/libvirt-hook.json"
	// settingsVariable overrides defaultSettingsPath. libvirt clears the environment, so only a wrapper script can set it.
	settingsVariable = "EVPN_LIBVIRT_HOOK_SETTINGS"
	// hookTimeout bounds the time for which libvirt waits.
	hookTimeout = 20 * time.Second
)

// hook holds the settings of one server.
type hook struct {
	// SocketPath is the admin socket of the server's rack process.
	SocketPath string        `json:"admin"`
	Rack       fabric.RackID `json:"rack"`
	// StateDirectory is that of libvirt's QEMU driver, with the PID files.
	StateDirectory string `json:"libvirt_state_directory"`

	rackProcess *client.Client
}

func main() {
	if len(os.Args) < 3 {
		fmt.Fprintln(os.Stderr, "usage: evpn-libvirt-hook DOMAIN OPERATION ... <DOMAIN_XML\nInstall it in /etc/libvirt/hooks/qemu.d/.")
		os.Exit(2)
	}
	// libvirt takes any output on stdout as the domain's new XML.
	if err := runOperation(os.Args[2], os.Stdin); err != nil {
		fmt.Fprintf(os.Stderr, "evpn-libvirt-hook: %s of domain %q: %v\n", os.Args[2], os.Args[1], err)
		os.Exit(1)
	}
}

// runOperation ignores reconnect, because the rack process has stored the ports, and a failure would make libvirt kill the guest.
func runOperation(operation string, input io.Reader) error {
	run := map[string]func(*hook, context.Context, *domain) error{
		"migrate": (*hook).expectMigration, "started": (*hook).attachPorts, "release": (*hook).detachPorts,
	}[operation]
	if run == nil {
		return nil
	}
	guest, err := parseDomain(input)
	if err != nil || guest.Metadata.Ports == nil {
		return err
	}
	settings, err := loadSettings(cmp.Or(os.Getenv(settingsVariable), defaultSettingsPath))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), hookTimeout)
	defer cancel()
	return run(settings, ctx, guest)
}

func loadSettings(path string) (*hook, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	settings, decoder := &hook{StateDirectory: "/run/libvirt/qemu"}, json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(settings); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if settings.SocketPath == "" || settings.Rack == fabric.NoRack {
		return nil, fmt.Errorf("%s: expected admin, the socket of the rack process, and rack, its ID", path)
	}
	settings.rackProcess = client.NewUnix(settings.SocketPath)
	return settings, nil
}

// getMarkerPath returns the file by which migrate tells started that the guest still runs on another server.
func (h *hook) getMarkerPath(guest *domain) string {
	return filepath.Join(h.StateDirectory, url.PathEscape(guest.UUID)+".evpn-incoming")
}

// expectMigration runs at the destination. Its error refuses the migration before that has begun.
func (h *hook) expectMigration(ctx context.Context, guest *domain) error {
	if _, err := client.CallUntilAnswered(ctx, api.GetStatus, h.rackProcess, api.Empty{}); err != nil {
		return err
	}
	return os.WriteFile(h.getMarkerPath(guest), nil, 0o600)
}

// takeMarker removes the marker of guest, and reports whether there was one.
func (h *hook) takeMarker(guest *domain) (bool, error) {
	err := os.Remove(h.getMarkerPath(guest))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// isIncoming reports whether QEMU waits for a migration. A marker alone may be left by one that has failed before its start.
func (h *hook) isIncoming(guest *domain) (bool, error) {
	if hasMarker, err := h.takeMarker(guest); !hasMarker {
		return false, err
	}
	pid, err := os.ReadFile(filepath.Join(h.StateDirectory, guest.Name+".pid"))
	if err != nil {
		return false, err
	}
	commandLine, err := os.ReadFile(filepath.Join("/proc", strings.TrimSpace(string(pid)), "cmdline"))
	return bytes.Contains(commandLine, []byte("\x00-incoming\x00")), err
}

// attachPorts leaves the address of an incoming guest at its source until its first frame, and gives it the source's settings.
// After an error, libvirt stops the guest and calls release.
func (h *hook) attachPorts(ctx context.Context, guest *domain) error {
	vms, err := guest.listVMs(h.Rack)
	if err != nil {
		return err
	}
	isIncoming, err := h.isIncoming(guest)
	if err != nil {
		return err
	}
	// The rack process may have missed the release of an earlier start.
	if err := h.detachPorts(ctx, guest); err != nil {
		return err
	}
	for _, vm := range vms {
		vm.IsInactive, vm.IsIncoming, vm.EndsWithDevice, vm.ReservedMACs = isIncoming, isIncoming, true, api.SelectVirtualMACs(vm.MACs)
		if _, err := client.CallUntilAnswered(ctx, api.AttachVM, h.rackProcess, vm); err != nil {
			return fmt.Errorf("interface %v: %w", vm.MAC, err)
		}
	}
	return nil
}

// detachPorts also ends a migration. A source withdraws at most its own location, which the destination's outranks, and an inactive port nothing.
func (h *hook) detachPorts(ctx context.Context, guest *domain) error {
	_, markerErr := h.takeMarker(guest)
	list, err := client.CallUntilAnswered(ctx, api.ListVMs, h.rackProcess, api.VMFilter{Rack: h.Rack})
	for _, vm := range list {
		if strings.HasPrefix(string(vm.PortName), guest.getPortPrefix()) {
			_, detachErr := client.CallUntilAnswered(ctx, api.DetachVM, h.rackProcess, api.DetachRequest{VMName: vm.GetName(), PortName: vm.PortName, IsMissingOK: true})
			err = errors.Join(err, detachErr)
		}
	}
	return errors.Join(err, markerErr)
}
