package edge

import (
	"testing"

	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

func TestPreparedMigrationsReserveAddressesUpToLimit(t *testing.T) {
	fixture := newLimitFixture(t, config.SwitchLimits{AddressesPerRack: 2})
	for _, index := range []int{1, 2, 1, 3} {
		fixture.receivePacket(packet.Packet{Kind: packet.KindMigration, Key: makeKey(10, index), Target: 1})
	}
	fixture.announceVMs(10, 3, 2)
	fixture.expectState(0, node.DropAddressLimit, 2)
	fixture.announceVMs(10, 1, 2)
	fixture.expectState(2, node.DropAddressLimit, 2)

	fixture.now = fixture.now.Add(2 * packet.MaxDowntime)
	fixture.forwarder.ExpireMigrations(fixture.now)
	fixture.announceVMs(10, 3, 1)
	fixture.expectState(3, node.DropAddressLimit, 2)
}
