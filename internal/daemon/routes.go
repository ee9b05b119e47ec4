package daemon

import (
	"context"
	"errors"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/reflector"
)

// networkReader is a router for a query of its networks, which no quarantine affects.
type networkReader struct{ router }

func (reader networkReader) CheckComplete(vni fabric.VNI) error {
	if err := reader.router.CheckComplete(vni); !errors.Is(err, reflector.ErrQuarantined) {
		return err
	}
	return nil
}

// handleNetworkQueries serves the reading operations of a switch or reflector.
func (process *process) handleNetworkQueries(machine router) {
	admin.Handle(process.admin, api.ListNetworks, func(ctx context.Context, filter api.NetworkFilter) (networks []api.Network, err error) {
		err = process.readCompleteTable(ctx, networkReader{machine}, 0, func() { networks = machine.GetNetworks().DescribeNetworks(filter) })
		return networks, err
	})
	admin.Handle(process.admin, api.ListRoutes, func(ctx context.Context, filter api.RouteFilter) (routes []api.Route, err error) {
		err = process.readCompleteTable(ctx, networkReader{machine}, 0, func() {
			routes = machine.GetNetworks().DescribeRoutes(filter, func(route *api.Route) api.RouteFault { return findRouteFault(machine, route) })
		})
		return routes, err
	})
}

// findRouteFault takes a route to a VM. It returns no fault if the table of machine may lack that VM.
func findRouteFault(machine router, route *api.Route) api.RouteFault {
	info, isKnown := machine.GetAddress(fabric.Key{VNI: route.VNI, MAC: route.MAC})
	_, isReflector := machine.(*reflector.Reflector)
	switch {
	case !isKnown && (!isReflector || machine.CheckComplete(route.VNI) != nil):
	case info.Location() != route.Rack:
		return api.RouteVMAbsent
	case !slices.ContainsFunc(info.Members, func(member api.MemberInfo) bool {
		return member.IsReachable && member.State != fabric.LinkDown.String()
	}):
		return api.RouteRackUnreachable
	}
	return ""
}
