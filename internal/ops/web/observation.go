package web

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/ops/operator"
)

const (
	// An observation is shared for at least minLifetime, and two start at least intervalPerNode per node
	// apart. This bounds the load on the nodes, however many clients there are.
	minLifetime, intervalPerNode = 500 * time.Millisecond, time.Millisecond
)

// observedNode is a node with its status, or else with failure, the error of the query.
type observedNode struct {
	*operator.Node
	status  api.Status
	failure string
	// lastingReasons is status.Reasons without work in progress.
	lastingReasons api.Reasons
}

func (member *observedNode) hasAnswered() bool { return member.failure == "" }

// observation is the state of the fabric at one time, from which both the page and the metrics derive. Only traffic is filled later.
type observation struct {
	startedAt time.Time
	// revision is that of the Source from which fabric was read.
	revision string
	fabric   *operator.Fabric
	nodes    []observedNode
	routers  map[fabric.RouterID]*observedNode
	mesh     mesh
	racks    rackTable
	// missingLinks has the links of racks that their switch does not have.
	missingLinks map[api.LinkID]bool
	// hasDeadProcess has the racks whose process is down.
	hasDeadProcess map[fabric.RackID]bool
	latencies      latencies
	faults         []control.ActiveFault
	errors         []error
	traffic        trafficCache
}

// getName is operator.Fabric.GetName in constant time.
func (o *observation) getName(id fabric.RouterID) string {
	if member := o.routers[id]; member != nil {
		return member.Name
	}
	return id.String()
}

// isHeard reports whether a reflector has a working session with router id.
func (o *observation) isHeard(id fabric.RouterID) bool {
	return o.mesh.isConnected[id] || o.racks.isReachable[id]
}

// observer asks the nodes, for one caller at a time.
type observer struct {
	mutex     sync.Mutex
	members   *Members
	latest    atomic.Pointer[observation]
	expiresAt time.Time
	totals    latencyTotals
	reasons   reasonTracker
}

func (observer *observer) getObservation(ctx context.Context) *observation {
	observer.mutex.Lock()
	defer observer.mutex.Unlock()
	if time.Now().After(observer.expiresAt) {
		// Other callers get the result too, so this one's disconnection must not cancel it.
		o := observer.observeFabric(context.WithoutCancel(ctx))
		observer.latest.Store(o)
		observer.expiresAt = time.Now().Add(max(minLifetime, time.Duration(len(o.nodes))*intervalPerNode-time.Since(o.startedAt)))
	}
	return observer.latest.Load()
}

// getFabric returns the present nodes. It waits for an observation only if the list has changed, or a role is unknown.
func (observer *observer) getFabric(ctx context.Context) *operator.Fabric {
	if latest := observer.latest.Load(); latest != nil && len(latest.fabric.ListNodes("")) == 0 && latest.revision == observer.members.source.ReadRevision() {
		return latest.fabric
	}
	return observer.getObservation(ctx).fabric
}

func (observer *observer) observeFabric(ctx context.Context) *observation {
	o := &observation{startedAt: time.Now(), fabric: observer.members.listNodes(), routers: map[fabric.RouterID]*observedNode{}}
	o.revision = observer.members.revision
	nodes := o.fabric
	// These queries run together, so that a node that does not answer costs one timeout.
	var group sync.WaitGroup
	var sessions []operator.Answer[[]api.PeerInfo]
	var faultsError error
	reflectors := nodes.ListNodes(api.RoleReflector, "")
	group.Go(func() { sessions, _ = operator.AskNodes(ctx, nodes, reflectors, (*client.Client).GetPeers) })
	group.Go(func() { queryHostedRacks(ctx, nodes) })
	if nodes.Lab != nil && observer.members.openError == nil {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, nodes.Timeout)
			defer cancel()
			o.faults, faultsError = nodes.Lab.ListFaults(ctx)
		})
	}
	statuses, _ := operator.AskNodes(ctx, nodes, nodes.Nodes, (*client.Client).GetStatus)
	group.Wait()

	o.nodes = observer.members.applyAnswers(nodes, statuses)
	o.hasDeadProcess = map[fabric.RackID]bool{}
	for index := range o.nodes {
		if member := &o.nodes[index]; member.RouterID != 0 {
			o.routers[member.RouterID] = member
		} else if !member.hasAnswered() {
			for _, rack := range member.Racks {
				o.hasDeadProcess[rack] = true
			}
		}
	}
	observer.reasons.markLastingReasons(o.startedAt, o.nodes)
	o.latencies = observer.totals.addNodes(o.nodes)
	o.mesh = buildMesh(o.routers, reflectors, sessions)
	var previous []api.EthernetSegmentInfo
	if latest := observer.latest.Load(); latest != nil {
		previous = latest.racks.segments
	}
	var racksError error
	o.racks, racksError = o.queryRacks(ctx, previous)
	o.missingLinks = o.findMissingLinks(ctx)
	o.errors = slices.DeleteFunc([]error{observer.members.openError, faultsError, racksError}, func(err error) bool { return err == nil })
	return o
}
