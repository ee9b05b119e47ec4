package sim

import (
	"fmt"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/testtier"
)

// streamCounter counts the reads and bytes of its machine's streams.
type streamCounter struct {
	node.Machine
	input *streamInput
}

type streamInput struct{ readCount, byteCount int }

func (c streamCounter) HandleStream(now fabric.Instant, id node.ConnectionID, data []byte) {
	c.input.readCount++
	c.input.byteCount += len(data)
	c.Machine.HandleStream(now, id, data)
}

// measureMesh returns the mean input of a reflector in 2 s of 10 moves/s, and in the 2 s after another one is killed.
func measureMesh(t *testing.T, siteCount int) (steady, failure streamInput) {
	s := startScenarioScript(t, fmt.Appendf(nil, `{seed: 1, topology: {sites: %d, reflectors_per_site: 2, switches: 32, racks: 16,
		links_per_rack: [2, 2], segments: 2, vms: 48, site_rtt: 20ms}, load: {duration: 10s, moves_per_second: 10}}`, siteCount))
	var total streamInput
	for _, target := range s.layout.Reflectors {
		running := s.hosts[target.ID].process
		running.machine = streamCounter{running.machine, &total}
	}
	measure := func() streamInput {
		total = streamInput{}
		s.runFor(2 * time.Second)
		return streamInput{total.readCount / len(s.layout.Reflectors), total.byteCount / len(s.layout.Reflectors)}
	}
	s.startLoad()
	s.runFor(4 * time.Second)
	steady = measure()
	s.killNodes(s.layout.Reflectors[0])
	return steady, measure()
}

func TestMeshCostPerReflectorGrowsSlowly(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	const siteCount, factor = 8, 2
	smallSteady, smallFailure := measureMesh(t, siteCount)
	largeSteady, largeFailure := measureMesh(t, factor*siteCount)
	t.Logf("steady: %+v and %+v; failure: %+v and %+v", smallSteady, largeSteady, smallFailure, largeFailure)
	if limit := smallSteady.readCount * 3 / 2; largeSteady.readCount > limit {
		t.Errorf("with %d times the sites a reflector read %d times, expected at most %d", factor, largeSteady.readCount, limit)
	}
	if limit := smallFailure.byteCount * factor * 3 / 2; largeFailure.byteCount > limit {
		t.Errorf("with %d times the sites a failure sent a reflector %d bytes, expected at most %d", factor, largeFailure.byteCount, limit)
	}
}
