package vrf

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// queryBudget is about the number of routes that one step of a RouteQuery visits.
const queryBudget = 4096

// RouteQuery computes the result of api.ListRoutes in steps, between which the table may change.
type RouteQuery struct {
	filter api.RouteFilter
	// networks holds those that remain. The first has been visited up to last, unless that is invalid.
	networks []NetworkID
	last     netip.Prefix
	// found has the routes of each step.
	found      [][]api.Route
	foundCount int
}

// StartRouteQuery selects the networks of filter.
func (table *Table) StartRouteQuery(filter api.RouteFilter) *RouteQuery {
	hasRoutes := filter.Type == api.RouteVM || filter.Type == api.RouteExternal || filter.Rack != fabric.NoRack
	return &RouteQuery{filter: filter, networks: table.selectNetworks(filter.NetworkFilter, hasRoutes)}
}

// ListRoutes returns the result so far. It does not read the table.
func (query *RouteQuery) ListRoutes() []api.Route {
	return truncate(append([]api.Route{}, slices.Concat(query.found...)...), query.filter.Limit)
}

// ContinueRouteQuery runs one step, and reports whether query is complete.
func (table *Table) ContinueRouteQuery(query *RouteQuery, findFault FaultFinder) (isComplete bool) {
	filter, budget := &query.filter, queryBudget
	var routes []api.Route
	isFull := func() bool { return filter.Limit > 0 && query.foundCount+len(routes) >= filter.Limit }
	addRoutes := func(candidates []api.Route) {
		budget -= len(candidates)
		routes = append(routes, findFault.markRoutes(slices.DeleteFunc(candidates, func(route api.Route) bool {
			return cmp.Or(filter.Type, route.Type) != route.Type || cmp.Or(filter.MAC, route.MAC) != route.MAC || cmp.Or(filter.Rack, route.Rack) != route.Rack
		}))...)
	}
	for len(query.networks) > 0 && budget > 0 && !isFull() {
		id := query.networks[0]
		if !table.ContinueRoutes(id) {
			break
		}
		isVisited := true
		if address := filter.IP.Unmap(); address.IsValid() {
			addRoutes(table.findUsedRoutes(id, address, findFault))
			// The tree may just have been built.
			budget -= min(buildBudget, table.getRoutes(id).Size())
		} else {
			for prefix, records := range listPrefixesAfter(table.getRoutes(id), query.last) {
				if addRoutes(table.describePrefix(id, prefix, records)); budget <= 0 || isFull() {
					query.last, isVisited = prefix, false
					break
				}
			}
		}
		if budget--; isVisited {
			query.networks, query.last = query.networks[1:], netip.Prefix{}
		}
	}
	isComplete = len(query.networks) == 0 || isFull()
	query.found, query.foundCount = append(query.found, routes), query.foundCount+len(routes)
	return isComplete
}

// listPrefixesAfter continues routes.AllSorted after last, or starts it if last is invalid.
func listPrefixesAfter(routes *bart.Table[[]*Record], last netip.Prefix) iter.Seq2[netip.Prefix, []*Record] {
	allIPv4, allIPv6 := netip.PrefixFrom(netip.IPv4Unspecified(), 0), netip.PrefixFrom(netip.IPv6Unspecified(), 0)
	subtrees := []netip.Prefix{allIPv4, allIPv6}
	if last.IsValid() {
		// The prefixes within last follow it, and then the upper sibling of each of its ancestors.
		subtrees = []netip.Prefix{last}
		for bit := last.Bits() - 1; bit >= 0; bit-- {
			if address, mask := last.Addr().AsSlice(), byte(0x80)>>(bit%8); address[bit/8]&mask == 0 {
				address[bit/8] |= mask
				sibling, _ := netip.AddrFromSlice(address)
				subtrees = append(subtrees, netip.PrefixFrom(sibling, bit+1).Masked())
			}
		}
		if last.Addr().Is4() {
			subtrees = append(subtrees, allIPv6)
		}
	}
	return func(yield func(netip.Prefix, []*Record) bool) {
		for _, subtree := range subtrees {
			for prefix, records := range routes.Subnets(subtree) {
				if prefix != last && !yield(prefix, records) {
					return
				}
			}
		}
	}
}
