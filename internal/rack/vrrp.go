package rack

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
)

// A port may also send from a VRRP virtual MAC. The rack then hosts that MAC as an unmanaged VM on the
// same port, until a frame from it arrives on another port or on a link.

// isVirtualMAC reports whether mac is 00:00:5e:00:01:VRID or 00:00:5e:00:02:VRID (RFC 5798 section 7.3).
func isVirtualMAC(mac fabric.MAC) bool {
	return mac>>8 == 0x00_00_5e_00_01 || mac>>8 == 0x00_00_5e_00_02
}

func (attached *attachedPort) hasMAC(mac fabric.MAC) bool {
	return attached.mac == mac || slices.Contains(attached.virtualMACs, mac)
}

// claimVirtualMAC moves virtual to the port of owner, and returns its VM. That is nil if owner has no
// port, or if virtual is the MAC of an attached VM.
func (rack *rack) claimVirtualMAC(now fabric.Instant, owner fabric.Key, virtual fabric.MAC) *vm {
	key, ports := fabric.Key{VNI: owner.VNI, MAC: virtual}, rack.ports[owner.VNI]
	index := slices.IndexFunc(ports, func(attached attachedPort) bool { return attached.mac == owner.MAC })
	if index < 0 {
		return nil
	}
	if !ports[index].hasMAC(virtual) {
		rack.releaseVirtualMAC(key)
		if _, isTaken := rack.vms.byKey[key]; isTaken {
			return nil
		}
		rack.vms.insert(vm{key: key, presentAt: now, state: vmHosted, hasPort: true})
		ports[index].virtualMACs = append(ports[index].virtualMACs, virtual)
	}
	_, entry := rack.vms.findHosted(key)
	return entry
}

// releaseVirtualMAC does nothing unless a port has claimed key.
func (rack *rack) releaseVirtualMAC(key fabric.Key) {
	if !rack.unlistVirtualMAC(key) {
		return
	}
	index, _ := rack.vms.findHosted(key)
	rack.vms.markDeleted(index)
	rack.vms.release(index)
}

// unlistVirtualMAC reports whether a port had key.
func (rack *rack) unlistVirtualMAC(key fabric.Key) bool {
	ports := rack.ports[key.VNI]
	for index := range ports {
		if position := slices.Index(ports[index].virtualMACs, key.MAC); position >= 0 {
			ports[index].virtualMACs = slices.Delete(ports[index].virtualMACs, position, position+1)
			return true
		}
	}
	return false
}
