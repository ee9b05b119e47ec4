package reflector

import (
	"testing"

	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/replication/voting"
)

func TestOnlyReflectorWithoutOwnStoreRecoversNetworks(t *testing.T) {
	definition := vrf.Definition{
		Network: &vrf.Record{Key: vrf.GetNetworkKey(7), Sequence: 1, Value: &vrf.Network{Name: "green", VNI: 9007}},
		Subnet:  &vrf.Record{Key: vrf.GetSubnetKey(7, 107), Sequence: 2, Value: reassignedSubnet},
	}
	for name, test := range map[string]struct {
		prepare  func(f *fixture)
		expected bool
	}{
		"empty disk":       {func(f *fixture) { f.reflector.RestoreVotes(nil) }, true},
		"own store":        {func(f *fixture) { f.reflector.RestoreVotes(new(voting.State).Encode()) }, false},
		"after the period": {func(f *fixture) { f.reflector.recovery.startedAt = f.Now.Add(-networkRecoveryPeriod) }, false},
	} {
		f := newReleaseFixture()
		test.prepare(f)
		if f.send(f.first, &wire.RackDefinition{Definition: definition}); (f.reflector.GetNetworks().FindSubnet(107) != nil) != test.expected {
			t.Errorf("%s: the subnet is routed: %v, expected %v", name, !test.expected, test.expected)
		}
	}
}
