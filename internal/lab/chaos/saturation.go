package chaos

import (
	"time"

	"bilvane.example/evpn/internal/lab/scenario"
)

func (source *generator) adjustForSaturation(drawn *scenario.Scenario) {
	drawn.Topology.UnmanagedVMs = drawChoice(source, 0.5, 1)
	drawn.Load.MovesPerSecond *= drawChoice(source, 1, 4.0)
	drawn.Load.ChurnPerSecond *= drawChoice(source, 1, 8.0)
	// A period that delays processes ends with the load, because convergence has a deadline too.
	for range source.drawInt(1, 2) {
		at := time.Duration(source.Int64N(int64(source.duration / 2))).Truncate(time.Millisecond)
		depth := drawChoice(source, 4, 6, 10, 20, 40)
		drawn.Saturation = append(drawn.Saturation, scenario.Saturation{
			At: at, For: source.drawDuration(source.duration/4, source.duration-at), RunQueue: depth,
			MaxDelay:   time.Duration(depth*drawChoice(source, 1, 3, 10)) * time.Millisecond,
			MaxInputs:  drawChoice(source, 0, 0, 32, 8),
			MaxMeshLag: drawChoice(source, 0, 0, time.Second, 3*time.Second),
		})
	}
	// Other work on the host lengthens its run queue, also while the nodes' own cores are free.
	if source.drawBool(0.3) {
		drawn.Saturation = append(drawn.Saturation, scenario.Saturation{RunQueue: drawChoice(source, 4, 6, 10)})
	}
}
