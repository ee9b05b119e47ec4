package irb

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
)

// The prefix tree of a large network is built in steps after its first frame, so that only that network waits for it.

// buildInterval separates the steps.
const buildInterval = 500 * time.Microsecond

type routeBuild struct {
	network vrf.NetworkID
	frames  []request
}

// routeBuilds holds the unfinished builds, in the order of their next step.
type routeBuilds struct {
	queue      []*routeBuild
	frameCount int
	stepAt     fabric.Instant
}

// holdForRoutes queues q until the routes of its network are ready.
func (r *Router) holdForRoutes(now fabric.Instant, q *request) {
	builds := &r.builds
	index := slices.IndexFunc(builds.queue, func(build *routeBuild) bool { return build.network == q.network })
	if index < 0 {
		index, builds.queue = len(builds.queue), append(builds.queue, &routeBuild{network: q.network})
	}
	switch build := builds.queue[index]; {
	case r.IsTracing:
		r.Forwarder.NoteTraceHeld()
	case builds.frameCount >= maxFrames || len(build.frames) >= maxFramesPerNetwork:
		r.dropFrame(now, q.frame, node.DropUnknownAddress)
	default:
		build.frames, builds.frameCount = append(build.frames, q.clone()), builds.frameCount+1
	}
}

// advanceBuilds runs one step, and returns the next deadline.
func (r *Router) advanceBuilds(now fabric.Instant) fabric.Instant {
	builds := &r.builds
	if len(builds.queue) == 0 {
		return fabric.Never
	}
	if now < builds.stepAt {
		return builds.stepAt
	}
	build := builds.queue[0]
	builds.queue, builds.stepAt = builds.queue[1:], now.Add(buildInterval)
	if !r.Networks.ContinueRoutes(build.network) {
		builds.queue = append(builds.queue, build)
		return builds.stepAt
	}
	builds.frameCount -= len(build.frames)
	for index := range build.frames {
		switch q := &build.frames[index]; {
		case r.findNetwork(q.origin) != q.network:
			r.dropFrame(now, q.frame, node.DropWrongNetwork)
		case now.Sub(q.arrivedAt) >= searchTimeout:
			r.dropFrame(now, q.frame, node.DropUnknownAddress)
		default:
			r.route(now, q)
		}
	}
	return builds.stepAt
}
