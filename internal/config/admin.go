package config

import "bilvane.example/evpn/api/fabric"

// HasAdminListen reports whether the node serves the admin API over TCP.
func (process *Process) HasAdminListen() bool { return process.AdminListen != fabric.Endpoint{} }

func (check *validator) requireAdminListen(process *Process, files TLS) {
	if process.HasAdminListen() {
		check.require(process.AdminListen.Port != 0, "admin_listen", "port 0 is out of range: expected 1 to 65535")
		check.require(files.CA != "" && files.Certificate != "", "admin_listen", "clients must be authenticated: set tls.ca and tls.certificate (see 'evpn cert --help')")
	}
}
