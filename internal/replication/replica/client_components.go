package replica

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// Readiness describes a reflector's last round, and the mesh may have been partitioned since. The switch sees
// that in the components of its reflectors, and then takes no answer of one side for the other.

// SetComponent follows a Status. component lists the reflectors whose changes this one gets, and whose tables it has merged.
func (f *Feed) SetComponent(isServing bool, component []fabric.RouterID) {
	c := f.client
	if f.hasComponent && isServing == f.isServing && slices.Equal(component, f.component) {
		return
	}
	previous := make([]feedMask, len(c.feeds))
	for index, other := range c.feeds {
		previous[index] = other.findSeparated()
	}
	f.hasComponent, f.isServing, f.component, c.isReviewDue = true, isServing, slices.Clone(component), true
	for index, other := range c.feeds {
		if other.updateDiverged(); previous[index]&^other.findSeparated() != 0 {
			other.repeatJoins()
		}
	}
}

// SetRedundant records that the session is bad, and that the reflector's switches all reach a good one too. Loss
// takes such a reflector out of the component again and again, while their routes reach the other.
func (f *Feed) SetRedundant(isRedundant bool) {
	if isRedundant == f.isRedundant {
		return
	}
	f.isRedundant, f.client.isReviewDue = isRedundant, true
	for _, other := range f.client.feeds {
		other.updateDiverged()
	}
}

func (f *Feed) hasCurrentComponent() bool { return f.hasComponent && !f.isSuspended }

// updateDiverged takes the word of both reflectors, because a failed one also leaves the other's component.
func (f *Feed) updateDiverged() {
	if !f.hasCurrentComponent() || !f.isServing {
		return
	}
	for _, other := range f.client.feeds {
		switch isCurrent := other.hasCurrentComponent(); {
		case isCurrent && !other.isServing:
			// A reflector that recovers is listed before its table is merged.
		case slices.Contains(f.component, other.id):
			f.diverged &^= other.bit
		case isCurrent && !slices.Contains(other.component, f.id) && other.rank != Lagging && !other.isRedundant:
			// The component of a lagging feed may be outdated.
			f.diverged |= other.bit
		}
	}
}

// findSeparated returns the reflectors in reach of the switch that may have records which this one lacks, whatever its Readiness says.
func (f *Feed) findSeparated() (separated feedMask) {
	for _, other := range f.client.feeds {
		isOutside := f.hasComponent && other.hasCurrentComponent() && !other.isRedundant && !slices.Contains(f.component, other.id)
		if isOutside || f.diverged&other.bit != 0 && !other.isSilent {
			separated |= other.bit
		}
	}
	return separated
}

// askForPartialAnswers asks the reflectors of uncovered that still recover. Such a one may be waiting for the
// other side of a partition, whose answer the join has.
func (c *Client) askForPartialAnswers(imported *Import, uncovered feedMask) {
	if imported.isComplete || !c.hasBeenComplete {
		return
	}
	for _, f := range c.feeds {
		if uncovered&f.bit == 0 || !f.isIntroduced || f.isSuspended || f.readiness.IsComplete {
			continue
		}
		c.askFeeds(imported, f.bit)
		f.acceptPartialAnswers()
	}
}

func (f *Feed) acceptPartialAnswers() {
	if !f.acceptsPartialAnswers {
		f.acceptsPartialAnswers = true
		f.transport.Send(&wire.Readiness{IsProvisional: true})
	}
}
