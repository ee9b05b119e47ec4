package rack

import "bilvane.example/evpn/api/fabric"

// An inactive or failed port does not use its own MAC, so another port that lists it may. A rack has one entry per address.
// That entry is then lent: it is an unmanaged VM whose frames go to attachedPort.backup, and the port keeps the former one
// as lentVM. Each operation on the port's VM first ends the loan (journal/lent-macs.md).

// lendEntry does nothing unless entry, that of owner, is inactive or failed.
func (owner *attachedPort) lendEntry(now fabric.Instant, entry *vm) {
	if entry.activity == activityPrepared || entry.activity.isFailed() {
		owner.lentVM = new(*entry)
		*entry = vm{key: entry.key, presentAt: now, state: slotHosted, vmSettings: vmSettings{hasPort: true}, generation: entry.generation}
	}
}

// endLoan does nothing unless the entry with key is lent.
func (rack *rack) endLoan(key fabric.Key) {
	owner := rack.ports.byKey[key]
	if owner == nil || owner.key != key || owner.lentVM == nil {
		return
	}
	_, entry := rack.vms.findHosted(key)
	rack.deactivate(entry, owner.lentVM.activity)
	owner.lentVM.generation = entry.generation
	*entry, owner.lentVM = *owner.lentVM, nil
}

// findOwnVM is vmTable.findHosted for the state that the orchestrator sees, which a loan does not change.
func (rack *rack) findOwnVM(key fabric.Key) *vm {
	if owner := rack.ports.byKey[key]; owner != nil && owner.key == key && owner.lentVM != nil {
		return owner.lentVM
	}
	_, entry := rack.vms.findHosted(key)
	return entry
}

// endBackups ends the use by port of each other port's own MAC for which isEnded holds.
func (rack *rack) endBackups(port *attachedPort, isEnded func(fabric.MAC) bool) {
	for _, mac := range port.listedMACs {
		if owner := rack.ports.byKey[fabric.Key{VNI: port.key.VNI, MAC: mac}]; owner != nil && owner.backup == port && isEnded(mac) {
			owner.backup = nil
			rack.endLoan(owner.key)
		}
	}
}

// isPortActive reports whether the guest of port itself sends and receives.
func (rack *rack) isPortActive(port *attachedPort) bool {
	return port.lentVM == nil && rack.vms.findActive(port.key) != nil
}

// admitLenderFrame ends the loan of port if frame activates that. It returns false if the loan continues, so that frame is dropped.
func (rack *rack) admitLenderFrame(port *attachedPort, frame []byte) bool {
	if port.lentVM != nil && port.lentVM.activity == activityPrepared && port.lentVM.isActivatedBy(frame) {
		rack.endLoan(port.key)
	}
	return port.lentVM == nil
}
