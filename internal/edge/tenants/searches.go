package tenants

import (
	"maps"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

// A broadcast probe costs one copy per rack of its tenant segment, so the budget of a switch counts copies (journal/late-answers.md).

const (
	// A switch sends 100,000 copies a second, and a quarter of that for one network or bridged tenant segment.
	searchCopyCost, searchShareCount = 10 * time.Microsecond, 4
	searchBurstTime                  = time.Second
)

// searchScope is a network, or else a bridged tenant segment.
type searchScope struct {
	network vrf.NetworkID
	vni     fabric.VNI
}

// searchBudget holds the times at which the copies so far are paid for.
type searchBudget struct {
	paidAt  fabric.Instant
	byScope map[searchScope]fabric.Instant
	sweepAt fabric.Instant
}

// take may overdraw the budget, so that a search of any copyCount is admitted at some time.
func (budget *searchBudget) take(now fabric.Instant, scope searchScope, copyCount int) (isAdmitted bool) {
	if max(budget.paidAt, budget.byScope[scope]).Sub(now) >= searchBurstTime {
		return false
	}
	if now >= budget.sweepAt {
		budget.sweepAt = now.Add(searchBurstTime)
		maps.DeleteFunc(budget.byScope, func(_ searchScope, paidAt fabric.Instant) bool { return paidAt <= now })
	}
	if budget.byScope == nil {
		budget.byScope = map[searchScope]fabric.Instant{}
	}
	cost := time.Duration(copyCount) * searchCopyCost
	budget.paidAt, budget.byScope[scope] = max(budget.paidAt, now).Add(cost), max(budget.byScope[scope], now).Add(searchShareCount*cost)
	return true
}

// AdmitSearch charges one broadcast probe in tenant to the budget. If it reports false, the caller tries again later.
func (s *Set) AdmitSearch(now fabric.Instant, tenant *Segment) bool {
	scope := searchScope{vni: tenant.VNI()}
	if subnet := s.Networks.FindSubnet(tenant.VNI()); subnet != nil {
		scope = searchScope{network: subnet.Network}
	}
	return s.searches.take(now, scope, len(s.ListHostingRacks(tenant)))
}
