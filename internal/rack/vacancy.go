package rack

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// The guest of a superseded port may run again, as after a migration that has failed in its last step. If it is idle, only a probe
// shows that. The rack probes it only while no rack has the address, or an idle duplicate would take that again and again.
// The detach of an unmanaged VM leaves no vacancy, so its guest is always probed. The switches back off from its duplicates.

// watchVacancy schedules the next query for the VM at index, if that is a superseded port.
func (rack *rack) watchVacancy(now fabric.Instant, index slot) {
	if entry := &rack.vms.entries[index]; entry.activity == activitySuperseded && entry.hasPort && !rack.isVirtual(entry.key) {
		rack.scheduleUnseenProbe(now, index)
	}
}

func (announcer *announcer) queryVacancy(now fabric.Instant, rack *rack, index slot) {
	if entry := &rack.vms.entries[index]; entry.isManaged {
		announcer.sendQueries(now, rack, packet.NewVacancyQuery(entry.key), nil)
	} else {
		announcer.host.prober.handleVacancy(now, rack, entry.key)
	}
	rack.watchVacancy(now, index)
}

// handleVacancy follows a switch's word that no rack has the address with key.
func (prober *prober) handleVacancy(now fabric.Instant, rack *rack, key fabric.Key) {
	if _, entry := rack.vms.findHosted(key); entry != nil && entry.activity == activitySuperseded && entry.hasPort {
		prober.probeOwner(now, rack.ports.byKey[key], entry)
	}
}
