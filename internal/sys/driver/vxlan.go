package driver

import (
	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
)

// OpenVXLAN binds the socket of node.VXLANChannel. It may be called once, before Run.
func (driver *Driver) OpenVXLAN(local fabric.Endpoint) (err error) {
	if driver.vxlanFD, err = openDatagramSocket(local); err != nil {
		return err
	}
	driver.vxlanSender, driver.vxlanSockets = &sendBatch{}, newSendSockets(driver.vxlanFD, local)
	return driver.controlPoller(unix.EPOLL_CTL_ADD, driver.vxlanFD, unix.EPOLLIN, vxlanToken)
}
