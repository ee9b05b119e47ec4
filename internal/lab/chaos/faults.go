package chaos

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/lab/scenario"
)

const (
	// A run has up to one fault per faultInterval.
	faultInterval    = 700 * time.Millisecond
	maxFaultDuration = 8 * time.Second
	// maxTargets bounds a target that names neither a site nor a rack, except for reflectors.
	maxTargets = 8
)

// actions repeats an action to make it more frequent.
var actions = []scenario.Action{
	scenario.ActionLinkDown, scenario.ActionLinkDown, scenario.ActionLinkBlackhole, scenario.ActionLinkBlackhole,
	scenario.ActionKill, scenario.ActionKill, scenario.ActionKill, scenario.ActionKill,
	scenario.ActionPause, scenario.ActionPause, scenario.ActionPause,
	scenario.ActionPartition, scenario.ActionPartition, scenario.ActionPartition, scenario.ActionPartition,
	scenario.ActionImpair, scenario.ActionImpair, scenario.ActionClockSkew, scenario.ActionDrain,
	scenario.ActionEvacuate, scenario.ActionSlowDisk, scenario.ActionFullDisk,
}

func (source *generator) drawFaults() []scenario.Fault {
	var faults []scenario.Fault
	for range 1 + source.extraListCount {
		faults = append(faults, source.drawFaultList()...)
	}
	if source.drawLongFaults != nil {
		faults = slices.Concat(faults, source.drawLongFaults(source))
	}
	slices.SortStableFunc(faults, func(first, second scenario.Fault) int { return cmp.Compare(first.At, second.At) })
	return faults
}

func (source *generator) drawFaultList() []scenario.Fault {
	maxCount := max(2, int(source.duration/faultInterval))
	faults := make([]scenario.Fault, source.drawInt(max(1, maxCount/3), maxCount))
	// Faults that share a rack, or that start at another's start or end, interact the most.
	focusRack := source.IntN(source.topology.Racks)
	for index := range faults {
		fault := &faults[index]
		*fault = source.drawAction(focusRack)
		fault.At = time.Duration(source.Int64N(int64(source.duration))).Truncate(time.Millisecond)
		if index > 0 && source.drawBool(0.4) {
			other := &faults[source.IntN(index)]
			at := other.At + drawChoice(source, 0, other.For) + source.drawDuration(time.Millisecond, 400*time.Millisecond) - time.Millisecond
			if at < source.duration {
				fault.At = at
			}
		}
		if remaining := source.duration - fault.At; remaining < maxFaultDuration && source.drawBool(0.15) {
			continue
		}
		shortest := drawChoice(source, 10*time.Millisecond, 500*time.Millisecond, 500*time.Millisecond)
		fault.For = source.drawDuration(shortest, min(source.duration, maxFaultDuration))
		if source.drawBool(0.2) {
			fault.Repeat, fault.Every = source.drawInt(2, 4), source.drawDuration(fault.For/2, 3*fault.For)
		}
	}
	return faults
}

// drawAction returns a fault with its target and extra keys, and without times.
func (source *generator) drawAction(focusRack int) scenario.Fault {
	fault := scenario.Fault{Action: drawChoice(source, source.actions...)}
	roles := []scenario.Role{scenario.RoleSwitch, scenario.RoleSwitch, scenario.RoleReflector, scenario.RoleReflector, scenario.RoleAny}
	linkRoles := []scenario.Role{scenario.RoleLink, scenario.RoleLink, scenario.RoleLink, scenario.RoleRack, scenario.RoleSwitch}
	switch fault.Action {
	case scenario.ActionLinkDown:
		roles = linkRoles
	case scenario.ActionLinkBlackhole:
		roles = linkRoles
		fault.Direction = drawChoice(source, scenario.DirectionBoth, scenario.DirectionToRack, scenario.DirectionToSwitch)
	case scenario.ActionKill:
		fault.Disk = drawChoice(source, scenario.DiskKeep, scenario.DiskKeep, scenario.DiskOld, scenario.DiskOld, scenario.DiskEmpty, scenario.DiskCorrupt)
	case scenario.ActionPause:
	case scenario.ActionPartition:
		fault.Plane = drawChoice(source, scenario.PlaneAll, scenario.PlaneAll, scenario.PlaneControl, scenario.PlaneControl, scenario.PlaneData)
		fault.IsOneWay = source.drawBool(0.3)
		// A far side that leaves nodes out makes reachability non-transitive.
		if source.drawBool(0.5) {
			fault.From = new(source.drawTarget(drawChoice(source, roles...), focusRack))
		}
	case scenario.ActionImpair:
		roles = append(roles, scenario.RoleLink, scenario.RoleRack)
		source.drawImpairment(&fault)
	case scenario.ActionClockSkew:
		roles = append(roles, scenario.RoleRack)
		fault.Offset = time.Duration(drawChoice(source, -1, 1)) * source.drawDuration(10*time.Millisecond, 24*time.Hour)
	case scenario.ActionDrain:
		roles = []scenario.Role{scenario.RoleSwitch}
	case scenario.ActionEvacuate:
		fault.Target = scenario.Target{Role: scenario.RoleRack, Rack: new(drawChoice(source, 0, focusRack))}
		fault.MovesPerSecond = drawChoice(source, 20.0, 200, 1000)
		return fault
	case scenario.ActionSlowDisk:
		roles = []scenario.Role{scenario.RoleReflector}
		fault.Delay = source.drawDuration(10*time.Millisecond, 2*time.Second)
	case scenario.ActionFullDisk:
		roles = []scenario.Role{scenario.RoleReflector}
	}
	fault.Target = source.drawTarget(drawChoice(source, roles...), focusRack)
	if fault.Action == scenario.ActionPartition && source.drawBool(0.25) {
		fault.Target = scenario.Target{Role: scenario.RoleAny, Site: new(source.IntN(source.topology.Sites))}
	}
	if (fault.Action == scenario.ActionKill || fault.Action == scenario.ActionClockSkew) && source.wideTargetShare > 0 && source.drawBool(source.wideTargetShare) {
		fault.Target = source.drawWideTarget()
	}
	return fault
}

func (source *generator) drawImpairment(fault *scenario.Fault) {
	keys := source.drawInt(1, 15)
	if keys&1 != 0 {
		fault.Delay = source.drawDuration(time.Millisecond, 600*time.Millisecond)
	}
	if keys&2 != 0 {
		fault.Jitter = source.drawDuration(time.Millisecond, 300*time.Millisecond)
	}
	if keys&4 != 0 {
		fault.Loss = drawChoice(source, 0.01, 0.05, 0.2, 0.5, 1)
	}
	if keys&8 != 0 {
		fault.Reorder = drawChoice(source, 0.05, 0.5)
	}
}

func (source *generator) drawTarget(role scenario.Role, focusRack int) scenario.Target {
	size := source.topology
	target := scenario.Target{Role: role}
	rack := drawChoice(source, focusRack, focusRack, 0, source.IntN(size.Racks))
	reflectorCount := size.Sites * size.ReflectorsPerSite
	indexCount := map[scenario.Role]int{
		scenario.RoleSwitch: size.Switches, scenario.RoleReflector: reflectorCount, scenario.RoleRack: size.Racks,
		scenario.RoleLink: size.LinksPerRack[0], scenario.RoleAny: min(size.Switches, reflectorCount),
	}[role]
	switch form := source.IntN(6); {
	case form == 0:
		target.Count = source.drawInt(1, min(indexCount, maxTargets, 1+size.Switches/4))
	case form == 1:
		target.Index = source.Perm(indexCount)[:source.drawInt(1, min(2, indexCount))]
		if role == scenario.RoleLink {
			target.Rack = &rack
		}
	case form == 2:
		target.Site = new(rack % size.Sites)
		target.Count = min(indexCount, drawChoice(source, 0, 1, 1, 2))
	case form == 3 && (role == scenario.RoleSwitch || role == scenario.RoleLink):
		target.Rack, target.IsDF = &rack, true
	case form == 3 && role == scenario.RoleReflector:
		// Every reflector of the fabric.
	default:
		target.Rack, target.Count = &rack, drawChoice(source, 0, 1, 1)
	}
	return target
}
