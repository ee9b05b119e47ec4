package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

const (
	// maxRouters keeps the two ports of every node between 1024 and 65535.
	maxRouters = 30_000
	maxRacks   = 100_000
	// maxVMs keeps every VM's address in 10.0.0.0/8.
	maxVMs = 1<<24 - 2
	// maxEvents bounds the memory of a plan, which every rack process holds.
	maxEvents = 50_000_000
	// maxPackets keeps packet sequence numbers within 32 bits.
	maxPackets  = 2_000_000_000
	maxRate     = 1e6
	maxRepeat   = 100_000
	maxDuration = 365 * 24 * time.Hour
)

type actionRule struct {
	// roles lists the roles that the action applies to. The first is the default.
	roles     []Role
	extraKeys []string
}

var (
	linkRoles   = []Role{RoleLink, RoleRack, RoleSwitch}
	routerRoles = []Role{RoleAny, RoleSwitch, RoleReflector}
	actionRules = map[Action]actionRule{
		ActionLinkDown:      {linkRoles, nil},
		ActionLinkBlackhole: {linkRoles, []string{"direction"}},
		ActionKill:          {routerRoles, []string{"disk"}},
		ActionPause:         {routerRoles, nil},
		ActionPartition:     {routerRoles, []string{"from", "plane", "one_way"}},
		ActionImpair:        {[]Role{RoleAny, RoleSwitch, RoleReflector, RoleRack, RoleLink}, []string{"delay", "jitter", "loss", "reorder"}},
		ActionClockSkew:     {[]Role{RoleAny, RoleSwitch, RoleReflector, RoleRack}, []string{"offset"}},
		ActionDrain:         {[]Role{RoleSwitch}, nil},
		ActionEvacuate:      {[]Role{RoleRack}, []string{"moves_per_second"}},
		ActionBurst:         {[]Role{RoleRack}, []string{"creations_per_second", "segment"}},
		ActionSlowDisk:      {[]Role{RoleReflector}, []string{"delay"}},
		ActionFullDisk:      {[]Role{RoleReflector}, nil},
		ActionPoison:        {[]Role{RoleRack}, nil},
	}
)

// validator keeps the first error.
type validator struct {
	scenario *Scenario
	newError config.ErrorFunc
	hasKey   func(path string) bool
	err      error
}

func (check *validator) require(isValid bool, path, format string, arguments ...any) {
	if !isValid && check.err == nil {
		check.err = check.newError(path, format, arguments...)
	}
}

func requireRange[Value cmp.Ordered](check *validator, path string, value, minimum, maximum Value) {
	if cmp.Less(value, minimum) || value > maximum {
		check.require(false, path, "%v is out of range: expected %v to %v", value, minimum, maximum)
	}
}

func (check *validator) checkScenario() error {
	check.checkTopology(&check.scenario.Topology)
	check.checkLoad(&check.scenario.Load)
	check.checkSaturation()
	check.checkTimers()
	for index := range check.scenario.Faults {
		if check.err == nil {
			check.checkFault(fmt.Sprintf("faults[%d].", index), &check.scenario.Faults[index])
		}
	}
	return check.err
}

func (check *validator) checkTopology(size *Topology) {
	requireRange(check, "topology.sites", size.Sites, 1, 1000)
	if size.Regions != 0 || check.hasKey("topology.regions") {
		requireRange(check, "topology.regions", size.Regions, 1, size.Sites)
	}
	requireRange(check, "topology.reflectors_per_site", size.ReflectorsPerSite, 1, 8)
	requireRange(check, "topology.switches", size.Switches, 1, maxRouters-size.Sites*size.ReflectorsPerSite)
	check.require(size.Switches >= size.Sites, "topology.switches", "%d is below the number of sites, %d", size.Switches, size.Sites)
	requireRange(check, "topology.racks", size.Racks, 1, maxRacks)
	check.require(len(size.LinksPerRack) == 2, "topology.links_per_rack", "expected an inclusive range of 2 values, such as [2, 4]")
	if check.err != nil {
		return
	}
	requireRange(check, "topology.links_per_rack[0]", size.LinksPerRack[0], 1, fabric.MaxLinksPerRack)
	requireRange(check, "topology.links_per_rack[1]", size.LinksPerRack[1], size.LinksPerRack[0], fabric.MaxLinksPerRack)
	check.require(size.LinksPerRack[0] <= size.Switches/size.Sites, "topology.links_per_rack",
		"a rack needs at least %d switches in its site, but the smallest site has %d", size.LinksPerRack[0], size.Switches/size.Sites)
	requireRange(check, "topology.segments", size.Segments, 1, int(fabric.MaxVNI))
	requireRange(check, "topology.vms", size.VMs, 1, maxVMs)
	requireRange(check, "topology.segment_size_zipf", size.SegmentSizeZipf, 0, 10)
	check.checkNetworks(size)
	requireRange(check, "topology.site_affinity", size.SiteAffinity, 0, 1)
	requireRange(check, "topology.unmanaged_vms", size.UnmanagedVMs, 0, 1)
	large := size.LargeRacks
	requireRange(check, "topology.large_racks.count", large.Count, 0, size.Racks)
	requireRange(check, "topology.large_racks.vms", large.VMs, 0, size.VMs/max(1, large.Count))
	check.require(large.Count < size.Racks || large.VMs == 0 || large.Count*large.VMs == size.VMs, "topology.large_racks.count",
		"all %d racks are large, which leaves no rack for the other %d VMs", size.Racks, size.VMs-large.Count*large.VMs)
	requireRange(check, "topology.site_rtt", size.SiteRTT, 0, 10*time.Second)
	requireRange(check, "topology.region_rtt", size.RegionRTT, 0, 10*time.Second)
	check.require(size.RegionRTT == 0 || size.Regions > 1, "topology.region_rtt", "needs topology.regions of at least 2")
	requireRange(check, "topology.address_timeout", size.AddressTimeout, 100*time.Millisecond, maxDuration)
	requireRange(check, "topology.tombstone_retention", size.TombstoneRetention, time.Second, maxDuration)
	requireRange(check, "topology.lookup_threshold", size.LookupThreshold, 0, config.MaxLookupThreshold)
	requireRange(check, "topology.segment_hold_down", size.SegmentHoldDown, time.Millisecond, maxDuration)
	requireRange(check, "topology.recovery_timeout", size.RecoveryTimeout, config.MinRecoveryTimeout, maxDuration)
}

func (check *validator) checkNetworks(size *Topology) {
	const path, maxSubnets = "topology.segments_per_network", 64
	if size.SegmentsPerNetwork == nil {
		return
	}
	if check.require(len(size.SegmentsPerNetwork) == 2, path, "expected an inclusive range of 2 values, such as [1, 8]"); check.err == nil {
		requireRange(check, path+"[0]", size.SegmentsPerNetwork[0], 1, maxSubnets)
		requireRange(check, path+"[1]", size.SegmentsPerNetwork[1], size.SegmentsPerNetwork[0], maxSubnets)
		// The L3 VNIs count down from the highest.
		requireRange(check, "topology.segments", size.Segments, 1, int(fabric.MaxVNI)/2)
	}
}

// maxIPReuses bounds load.ip_reuses_per_second over a run.
const maxIPReuses = 100_000

func (check *validator) checkLoad(load *Load) {
	requireRange(check, "load.duration", load.Duration, 0, maxDuration)
	requireRange(check, "load.move_zipf", load.MoveZipf, 0, 10)
	requireRange(check, "load.cross_site_moves", load.CrossSiteMoves, 0, 1)
	requireRange(check, "load.racing_moves", load.RacingMoves, 0, 1)
	requireRange(check, "load.prepared_moves", load.PreparedMoves, 0, 1)
	requireRange(check, "load.routed_unicast", load.RoutedUnicast, 0, 1)
	check.require(load.RoutedUnicast == 0 || check.scenario.Topology.SegmentsPerNetwork != nil, "load.routed_unicast", "needs topology.segments_per_network")
	check.require(load.CrossNetworkPPS == 0 || check.scenario.Topology.SegmentsPerNetwork != nil, "load.cross_network_pps", "needs topology.segments_per_network")
	checkRate := func(path string, rate float64, maxTotal int) {
		requireRange(check, path, rate, 0, maxRate)
		check.require(rate*load.Duration.Seconds() <= float64(maxTotal), path,
			"%v per second for %v exceeds the limit of %d in one run", rate, load.Duration, maxTotal)
	}
	size := &check.scenario.Topology
	checkRate("load.moves_per_second", load.MovesPerSecond, maxEvents)
	checkRate("load.churn_per_second", load.ChurnPerSecond, maxVMs-size.VMs)
	checkRate("load.ip_reuses_per_second", load.IPReusesPerSecond, min(maxIPReuses, maxVMs-size.VMs))
	checkRate("load.unicast_pps", load.UnicastPPS, maxPackets)
	checkRate("load.broadcast_pps", load.BroadcastPPS, maxPackets)
	checkRate("load.cross_network_pps", load.CrossNetworkPPS, maxPackets)
	if surge := load.Surge; surge != (Surge{}) {
		requireRange(check, "load.surge.at", surge.At, 0, load.Duration)
		requireRange(check, "load.surge.for", surge.For, time.Millisecond, load.Duration-surge.At)
		requireRange(check, "load.surge.moves_per_second", surge.MovesPerSecond, 1, maxRate)
		check.require(load.CountMoves() <= maxEvents, "load.surge", "%.0f moves exceed the limit of %d in one run", load.CountMoves(), maxEvents)
	}
	check.require(load.MovesPerSecond == 0 && load.Surge.MovesPerSecond == 0 || size.Racks > 1, "load.moves_per_second", "a move needs at least 2 racks")
}

// checkFault validates the fault whose key paths start with prefix.
func (check *validator) checkFault(prefix string, fault *Fault) {
	rule, isKnown := actionRules[fault.Action]
	check.require(isKnown, prefix+"action", "required: expected an action such as link_down, kill or partition")
	duration := check.scenario.Load.Duration
	check.require(fault.At >= 0 && fault.At < duration, prefix+"at", "%v is outside the load: expected 0s or more, and below load.duration, %v", fault.At, duration)
	if fault.For != 0 || check.hasKey(prefix+"for") {
		requireRange(check, prefix+"for", fault.For, time.Millisecond, maxDuration)
	}
	if fault.Repeat != 0 || check.hasKey(prefix+"repeat") {
		requireRange(check, prefix+"repeat", fault.Repeat, 1, maxRepeat)
	}
	requireRange(check, prefix+"every", fault.Every, 0, maxDuration)
	check.require(fault.Repeat <= 1 || fault.Every > 0, prefix+"every", "required with repeat: expected a positive duration")
	check.require(fault.Repeat > 0 || fault.Every == 0, prefix+"repeat", "required with every: expected the number of repetitions")

	for _, extra := range []struct {
		key   string
		isSet bool
	}{
		{"direction", fault.Direction != ""}, {"disk", fault.Disk != ""}, {"from", fault.From != nil},
		{"plane", fault.Plane != ""}, {"one_way", fault.IsOneWay}, {"delay", fault.Delay != 0},
		{"jitter", fault.Jitter != 0}, {"loss", fault.Loss != 0}, {"reorder", fault.Reorder != 0},
		{"offset", fault.Offset != 0}, {"moves_per_second", fault.MovesPerSecond != 0},
		{"creations_per_second", fault.CreationsPerSecond != 0}, {"segment", fault.Segment != 0},
	} {
		if extra.isSet && !slices.Contains(rule.extraKeys, extra.key) {
			check.require(false, prefix+extra.key, "the action %s has no such key", fault.Action)
		}
	}
	requireRange(check, prefix+"delay", fault.Delay, 0, time.Hour)
	requireRange(check, prefix+"jitter", fault.Jitter, 0, time.Hour)
	requireRange(check, prefix+"loss", fault.Loss, 0, 1)
	requireRange(check, prefix+"reorder", fault.Reorder, 0, 1)
	requireRange(check, prefix+"offset", fault.Offset, -20*maxDuration, 20*maxDuration)
	requireRange(check, prefix+"moves_per_second", fault.MovesPerSecond, 0, maxRate)
	if fault.Action == ActionBurst {
		check.checkBurst(prefix, fault)
	}
	check.checkTarget(prefix+"target.", &fault.Target, rule.roles)
	if fault.From != nil {
		check.checkTarget(prefix+"from.", fault.From, routerRoles)
	}
}

// checkBurst keeps the VMs of the topology, the churn and all bursts within maxVMs.
func (check *validator) checkBurst(prefix string, burst *Fault) {
	size, load := &check.scenario.Topology, &check.scenario.Load
	requireRange(check, prefix+"creations_per_second", burst.CreationsPerSecond, 1, maxRate)
	requireRange(check, prefix+"segment", burst.Segment, 0, size.Segments-1)
	vmCount := float64(size.VMs) + load.ChurnPerSecond*load.Duration.Seconds()
	for _, fault := range check.scenario.Faults {
		duration := min(cmp.Or(fault.For, load.Duration), load.Duration-fault.At)
		vmCount += fault.CreationsPerSecond * duration.Seconds() * float64(max(1, fault.Repeat))
	}
	check.require(vmCount <= maxVMs, prefix+"creations_per_second", "%.0f VMs exceed the limit of %d in one run", vmCount, maxVMs)
}

func (check *validator) checkTarget(prefix string, target *Target, roles []Role) {
	size := &check.scenario.Topology
	check.require(slices.Contains(roles, target.Role), prefix+"role", "the action does not apply to %q: expected one of %v", target.Role, roles)
	if target.Region != nil {
		requireRange(check, prefix+"region", *target.Region, 0, max(1, size.Regions)-1)
		check.require(target.Site == nil && target.Rack == nil, prefix+"region", "expected at most one of region and site or rack")
	}
	if target.Site != nil {
		requireRange(check, prefix+"site", *target.Site, 0, size.Sites-1)
	}
	if target.Rack != nil {
		requireRange(check, prefix+"rack", *target.Rack, 0, size.Racks-1)
		if site := *target.Rack % size.Sites; target.Site != nil {
			check.require(site == *target.Site, prefix+"rack", "rack %d is in site %d, not in site %d", *target.Rack, site, *target.Site)
		}
	}
	reflectorCount := size.Sites * size.ReflectorsPerSite
	var indexLimit, countLimit int
	switch target.Role {
	case RoleSwitch:
		indexLimit, countLimit = size.Switches, size.Switches
	case RoleReflector:
		indexLimit, countLimit = reflectorCount, reflectorCount
	case RoleRack:
		indexLimit, countLimit = size.Racks, size.Racks
	case RoleLink:
		indexLimit, countLimit = size.LinksPerRack[1], size.Racks*size.LinksPerRack[1]
	case RoleAny:
		indexLimit, countLimit = max(size.Switches, reflectorCount), size.Switches+reflectorCount
	}
	check.require(target.Index == nil || len(target.Index) > 0, prefix+"index", "expected at least one index")
	for _, index := range target.Index {
		requireRange(check, prefix+"index", index, 0, indexLimit-1)
	}
	if target.Count != 0 || check.hasKey(prefix+"count") {
		requireRange(check, prefix+"count", target.Count, 1, countLimit)
	}
	check.require(!target.IsDF || target.Role != RoleReflector && target.Role != RoleRack, prefix+"df",
		"a %s is not a designated forwarder: expected the role switch or link", target.Role)
}
