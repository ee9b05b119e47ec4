package gateway

import "bilvane.example/evpn/api/fabric"

// Two live addresses can have the same Address.IP without a binding, and their records do not tell which guest has it.
// A speaker would choose by MAC Mobility, which is unrelated. So neither is exported with that IP, and requests for it are flooded.

type claimKey struct {
	vni fabric.VNI
	ip  fabric.IPv4
}

// ipClaims summarizes the exported addresses that have one Address.IP.
type ipClaims struct {
	count int
	// macXOR is the XOR of their MACs, which is the only claimant if count is 1.
	macXOR fabric.MAC
}

// countClaim adds (delta 1) or removes (delta -1) the claim of key to ip, which may be zero. It queues
// the other address that thereby stops being, or becomes, the only claimant.
func (e *exporter) countClaim(key fabric.Key, ip fabric.IPv4, delta int) {
	if ip == 0 {
		return
	}
	claimed := claimKey{key.VNI, ip}
	previous := e.claims[claimed]
	current := ipClaims{previous.count + delta, previous.macXOR ^ key.MAC}
	if e.claims[claimed] = current; current.count == 0 {
		delete(e.claims, claimed)
	}
	for _, claims := range [...]ipClaims{previous, current} {
		if claims.count == 1 && claims.macXOR != key.MAC {
			e.addresses.add(fabric.Key{VNI: key.VNI, MAC: claims.macXOR})
		}
	}
}
