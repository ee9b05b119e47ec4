package operator

import (
	"context"
	"fmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/link/bfd"
)

// linkReport is a link as one of its ends knows it. Unlike an attachment, it does not depend on a reflector.
type linkReport struct {
	api.LinkID
	reporter  *Node
	isWorking bool
}

// listLinks asks those of targets that are switches or rack processes.
func (f *Fabric) listLinks(ctx context.Context, targets []*Node) (reports []linkReport, err error) {
	answers, err := askEach(ctx, f.withTimeout(f.Timeout), targets, func(index int) Query[[]linkReport] {
		return func(_ *client.Client, ctx context.Context) ([]linkReport, error) {
			return fetchLinks(ctx, targets[index])
		}
	})
	for _, answer := range answers {
		reports = append(reports, answer.Result...)
	}
	return reports, err
}

// ListLinkIDs returns the links in the running configuration of each of targets, in order.
func (f *Fabric) ListLinkIDs(ctx context.Context, targets []*Node) []Answer[[]api.LinkID] {
	answers, _ := askEach(ctx, f, targets, func(index int) Query[[]api.LinkID] {
		return func(_ *client.Client, ctx context.Context) (links []api.LinkID, err error) {
			reports, err := fetchLinks(ctx, targets[index])
			for _, report := range reports {
				links = append(links, report.LinkID)
			}
			return links, err
		}
	})
	return answers
}

func fetchLinks(ctx context.Context, target *Node) (reports []linkReport, err error) {
	switch target.Role {
	case api.RoleRack:
		links, err := target.Client.GetLinks(ctx)
		for _, link := range links {
			reports = append(reports, linkReport{api.LinkID{Rack: link.Rack, Switch: link.Switch}, target, link.State != fabric.LinkDown.String()})
		}
		return reports, err
	case api.RoleSwitch:
		sessions, err := api.ListBFDSessions.Call(ctx, target.Client, api.Empty{})
		for _, session := range sessions {
			link := api.LinkID{Switch: target.RouterID}
			if _, err := fmt.Sscanf(session.Peer, "rack %d", &link.Rack); err == nil {
				reports = append(reports, linkReport{link, target, session.State == bfd.Up.String()})
			}
		}
		return reports, err
	}
	return nil, nil
}
