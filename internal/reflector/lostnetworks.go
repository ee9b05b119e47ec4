package reflector

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

// networkRecoveryPeriod is how long a reflector that has started without a store of its own takes definitions from racks.
const networkRecoveryPeriod = time.Hour

// recoverDefinition takes what the table lacks of definition, which a rack of the switch p has. It needs no quorum, because those records were chosen once.
func (service *networkService) recoverDefinition(now fabric.Instant, p *peer, definition vrf.Definition) {
	r := service.reflector
	latest := fabric.Sequence(r.clock.Read(now.Add(networkRecoveryPeriod)))
	if service.vote.hasOwnStore || !service.vote.hasCaughtUp || now.Sub(r.recovery.startedAt) > networkRecoveryPeriod || max(definition.Network.Sequence, definition.Subnet.Sequence) > latest {
		return
	}
	records := service.table.ListRecoverable(definition)
	for _, record := range records {
		service.applyRecord(record)
	}
	if len(records) > 0 {
		r.logger.Warn("recovered a lost subnet from a rack", "vni", definition.GetVNI(), "network", vrf.NetworkID(definition.Network.Owner), "switch", p.id)
	}
}
