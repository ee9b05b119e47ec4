package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

func TestReflectorThatLostItsTableSkipsNoReflector(t *testing.T) {
	absentPeer := peeringtest.NewIdentity(6)
	for name, end := range map[string]func(*testing.T, *fixture){
		"the absent reflectors are retired": func(t *testing.T, f *fixture) {
			settings := f.reflector.config
			settings.Mesh = nil
			if err := f.reflector.Reconfigure(f.Now, settings); err != nil {
				t.Fatal(err)
			}
		},
		"one with an intact table returns": func(_ *testing.T, f *fixture) {
			f.send(f.Connect(meshPeer, wire.RoleReflector), &wire.Status{IsServing: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithMesh([]config.Peer{meshPeer, absentPeer})
			f.connectSwitch(firstSwitch, 1)
			f.RunFor(time.Minute)
			status := f.reflector.GetStatus(f.Now)
			if status.IsServing || !slices.Contains(status.Reasons, api.Reason{Kind: api.ReasonSourceAwaited, Peer: meshPeer.RouterID}) {
				t.Fatalf("serving is %t with the reasons %q, expected a wait for %v", status.IsServing, status.Reasons, meshPeer.RouterID)
			}
			end(t, f)
			if f.RunFor(time.Second); !f.isServing() {
				t.Errorf("the reflector still waits: %q", f.reflector.GetStatus(f.Now).Reasons)
			}
		})
	}
}

func TestFirstStartSkipsAnAbsentReflectorAndRecordsItsRecovery(t *testing.T) {
	f := newFirstStartFixture()
	f.connectSwitch(firstSwitch, 1)
	if f.RunFor(config.DefaultRecoveryTimeout + time.Second); !f.isServing() || f.reflector.disk.GetSavedAt() == 0 {
		t.Errorf("serving is %t and the disk was saved at %d, expected a recovery that a restart finds", f.isServing(), f.reflector.disk.GetSavedAt())
	}
}

func TestDiskThatHasServedAtTheWatermarkSkipsAnAbsentReflector(t *testing.T) {
	for _, hasServed := range []bool{false, true} {
		f := newStartingFixture()
		watermark := f.GetFabricTime().Add(-time.Minute)
		metadata := node.StoreMetadata{Retention: node.Retention{VerifiedAt: watermark, Watermark: watermark}, SavedAt: watermark.Add(-time.Second)}
		if hasServed {
			metadata.SavedAt = f.GetFabricTime()
		}
		f.reflector.BeginRestore(metadata)
		f.reflector.FinishRestore(true)
		f.connectSwitch(firstSwitch, 1)
		f.connectSwitch(secondSwitch, 2)
		if f.RunFor(2 * config.DefaultRecoveryTimeout); f.isServing() != hasServed {
			t.Errorf("serving is %t, with a disk that has served at the watermark: %t", f.isServing(), hasServed)
		}
	}
}

// No node knows a watermark, and the switches have restarted: only the time that their racks hold shows that the fabric has run.
func TestReflectorAsksForRoutesOnceEveryTableIsLost(t *testing.T) {
	for _, hasFabricRun := range []bool{false, true} {
		f := newFixtureWithMesh(nil)
		f.IsFirstStart = true
		// connectSwitch returns whether a marker has asked for routes, while the reflector served and before.
		connectSwitch := func(identity config.Peer, rack fabric.RackID) map[bool]bool {
			p, needsRoutes := f.OpenSession(identity, wire.RoleSwitch), map[bool]bool{}
			p.OnMessage = func(message wire.Message) {
				if marker, isMarker := message.(*wire.Marker); isMarker && marker.NeedsRoutes {
					needsRoutes[f.isServing()] = true
				}
			}
			if hasFabricRun {
				p.Send(&wire.ClockReply{SentAt: fabric.Never, Time: f.GetFabricTime()})
			}
			f.introduceSwitch(p, rack, peeringtest.NewIntroduction())
			f.RunFor(2 * config.DefaultRecoveryTimeout)
			return needsRoutes
		}
		if needsRoutes := connectSwitch(firstSwitch, 1); !f.isServing() || needsRoutes[false] != hasFabricRun {
			t.Errorf("hasFabricRun=%t: serving is %t, and a marker of the recovery needs routes: %t", hasFabricRun, f.isServing(), needsRoutes[false])
		}
		if needsRoutes := connectSwitch(secondSwitch, 2); needsRoutes[true] != hasFabricRun {
			t.Errorf("hasFabricRun=%t: a marker to the skipped switch needs routes: %t", hasFabricRun, needsRoutes[true])
		}
	}
}
