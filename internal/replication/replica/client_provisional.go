package replica

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// A join waits for the sources that are out of reach, because they may have the only copy of a record that the switch has
// held and forgotten. If there is no such record, or those sources are skipped, the table takes effect with what the nodes
// in reach have. It is provisional until complete reflectors cover it (journal/provisional-joins.md).

// provisionalJoins tells of which tenant segments the switch may have forgotten a record, and holds the provisional imports.
type provisionalJoins struct {
	// highestStartVNI bounds the tenant segments of which the switch's start has recovered a record of an earlier process.
	highestStartVNI fabric.VNI
	// leftVNIs holds the tenant segments above it that this process has left.
	leftVNIs map[fabric.VNI]struct{}
	// imports may also hold some that the switch has left.
	imports []*Import
}

// IsProvisional reports whether the table is in effect, although it may lack the records of a source that its reflectors still await.
func (imported *Import) IsProvisional() bool { return imported.isProvisional }

// recordLeave counts the tenant segment as forgotten although its leftTable is kept, because that lacks the collected tombstones.
func (joins *provisionalJoins) recordLeave(imported *Import) {
	if imported.isProvisional = false; joins.mayHaveForgotten(imported.VNI()) {
		return
	}
	if joins.leftVNIs == nil {
		joins.leftVNIs = map[fabric.VNI]struct{}{}
	}
	joins.leftVNIs[imported.VNI()] = struct{}{}
}

// mayHaveForgotten reports whether the switch may have held a record of vni that it no longer has.
func (joins *provisionalJoins) mayHaveForgotten(vni fabric.VNI) bool {
	_, isLeft := joins.leftVNIs[vni]
	return isLeft || vni <= joins.highestStartVNI
}

// advanceProvisional follows requestCopies for a join that the answers do not cover. It marks imported as provisional if they suffice for that.
func (c *Client) advanceProvisional(imported *Import, choice feedChoice) (mayCommit bool) {
	st, mayHaveForgotten := imported.staging, c.provisional.mayHaveForgotten(imported.VNI())
	for _, f := range c.feeds {
		if !f.isUsable() || choice.preferred != nil {
			continue
		}
		if f.acceptPartialAnswers(); f.readiness.IsOverdue || f.readiness.IsProvisional && !mayHaveForgotten {
			c.askFeeds(imported, f.bit)
		}
	}
	if st.answered == 0 {
		return false
	}
	uncovered := c.findUncovered(st.answered)
	isAwaited := func(f *Feed) bool {
		if mayHaveForgotten {
			return !f.isSkipped && (st.answered&f.bit == 0 || !f.readiness.IsOverdue)
		}
		return uncovered&f.bit != 0 && !f.isSilent
	}
	if slices.ContainsFunc(c.feeds, isAwaited) {
		return false
	}
	imported.isProvisional, c.provisional.imports = true, append(c.provisional.imports, imported)
	return true
}

// confirmProvisional ends that state for each import that has all records of a set of reflectors which covers the others.
func (c *Client) confirmProvisional(now fabric.Instant) {
	if len(c.provisional.imports) == 0 {
		return
	}
	answering := c.rankFeeds().answering
	if !c.isCovered(answering) {
		return
	}
	var confirmed []*Import
	c.provisional.imports = slices.DeleteFunc(c.provisional.imports, func(imported *Import) bool {
		reconciled := answering & imported.subscribed
		for _, f := range c.feeds {
			if _, isPulling := f.pulls[imported.VNI()]; isPulling {
				reconciled &^= f.bit
			}
		}
		if imported.isProvisional && c.isCovered(reconciled) {
			imported.isProvisional, confirmed = false, append(confirmed, imported)
		}
		return !imported.isProvisional
	})
	for _, imported := range confirmed {
		c.host.ConfirmTable(now, imported)
	}
}
