package deploy

import (
	"fmt"
	"path/filepath"
	"strings"

	"bilvane.example/evpn/api"
)

// systemd creates a node's subdirectory of these.
const (
	defaultRuntimeDirectory = "/run/evpn"
	defaultStateDirectory   = "/var/lib/evpn"
)

// unitFormat takes the role, name, user, binary, configuration file, admin socket, directory settings,
// capabilities and ProtectHome. A failed readiness check must not stop the node, which may only be waiting for its peers.
const unitFormat = generatedHeader + `[Unit]
Description=EVPN %[1]s %[2]s
Wants=network-online.target
After=network-online.target
StartLimitIntervalSec=0

[Service]
Type=exec
User=%[3]s
ExecStart=%[4]s %[1]s --config %[5]s
ExecStartPost=-%[4]s deploy ready --admin %[6]s --pid ${MAINPID} --timeout 60s
TimeoutStartSec=90
Restart=always
RestartSec=100ms
%[7]s
LimitNOFILE=65536
AmbientCapabilities=%[8]s
CapabilityBoundingSet=%[8]s
NoNewPrivileges=yes
ProtectSystem=strict
ProtectHome=%[9]s

[Install]
WantedBy=multi-user.target
`

func (source *Inventory) renderUnit(member Member) []byte {
	capabilities := "CAP_NET_BIND_SERVICE"
	if member.Role == api.RoleRack {
		// setns needs CAP_SYS_ADMIN, and a TAP device of another owner CAP_NET_ADMIN.
		capabilities += " CAP_NET_ADMIN CAP_SYS_ADMIN"
	}
	return fmt.Appendf(nil, unitFormat, member.Role, member.Name, source.User, source.Binary, filepath.Join(source.ConfigDirectory, member.Name+".yaml"),
		source.getAdminPath(member), strings.Join(source.listDirectorySettings(member), "\n"), capabilities, source.selectHomeProtection())
}

// selectHomeProtection returns the value of ProtectHome. With "yes", no other setting gives access to a path that it hides.
func (source *Inventory) selectHomeProtection() string {
	paths := []string{source.Binary, source.ConfigDirectory, source.TLSDirectory, source.RuntimeDirectory, source.StateDirectory}
	for _, key := range source.MD5Keys {
		paths = append(paths, key.KeyFile)
	}
	for _, path := range paths {
		if !filepath.IsAbs(path) {
			path = filepath.Join(source.ConfigDirectory, path)
		}
		for _, hidden := range []string{"/home/", "/root/", "/run/user/"} {
			if strings.HasPrefix(filepath.Clean(path)+"/", hidden) {
				return "read-only"
			}
		}
	}
	return "yes"
}

// listDirectorySettings returns the exceptions to ProtectSystem. A node replaces its own configuration file
// when the inventory is applied.
func (source *Inventory) listDirectorySettings(member Member) (lines []string) {
	writable := []string{source.ConfigDirectory}
	for _, directory := range []struct{ setting, path, defaultPath string }{
		{"RuntimeDirectory", source.RuntimeDirectory, defaultRuntimeDirectory}, {"StateDirectory", source.StateDirectory, defaultStateDirectory},
	} {
		if filepath.Clean(directory.path) == directory.defaultPath {
			lines = append(lines, directory.setting+"=evpn/"+member.Name)
		} else {
			writable = append(writable, directory.path)
		}
	}
	if member.Role == api.RoleRack {
		// It holds a location file of the VM store, and the VM files of an earlier release.
		lines = append(lines, "RuntimeDirectoryPreserve=yes")
	}
	lines = append(lines, "ReadWritePaths="+strings.Join(writable, " "))
	if filepath.IsAbs(source.TLSDirectory) && filepath.Clean(source.TLSDirectory) != filepath.Clean(source.ConfigDirectory) {
		lines = append(lines, "ReadOnlyPaths="+source.TLSDirectory)
	}
	return lines
}
