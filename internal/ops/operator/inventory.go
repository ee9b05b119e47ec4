package operator

import (
	"context"
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/ops/deploy"
	"bilvane.example/evpn/internal/sys/pki"
)

// OpenInventory returns the nodes of inventory, without asking any. It calls them with credentials.
func OpenInventory(inventory *deploy.Inventory, credentials *pki.Credentials, timeouts Timeouts) *Fabric {
	opened := &Fabric{Inventory: inventory, credentials: credentials, Timeouts: timeouts}
	for _, member := range inventory.ListMembers() {
		opened.Nodes = append(opened.Nodes, openMember(member, credentials))
	}
	return opened
}

func openMember(member deploy.Member, credentials *pki.Credentials) *Node {
	return &Node{
		Name: member.Name, Role: member.Role, RouterID: member.RouterID, Site: member.Site, Host: member.Listen.IP, Racks: member.Racks,
		Client: client.NewTLS(client.Target{Address: member.GetAdminEndpoint(), Role: member.Role, RouterID: member.GetIdentity().RouterID}, credentials.Reload), listen: member.Listen,
	}
}

// GetCertificateStatus describes the certificate with which the nodes are called. It is nil without an inventory.
func (f *Fabric) GetCertificateStatus() *api.CertificateStatus {
	if f.credentials == nil {
		return nil
	}
	return new(f.credentials.GetStatus())
}

// ListRackProcesses returns the rack processes that may host rack. An inventory names at most one.
func (f *Fabric) ListRackProcesses(rack fabric.RackID) []*Node {
	return slices.DeleteFunc(f.ListNodes(api.RoleRack), func(member *Node) bool { return f.Inventory != nil && !slices.Contains(member.Racks, rack) })
}

// FindRackProcesses is ListRackProcesses for a fabric whose inventory may be partial.
func (f *Fabric) FindRackProcesses(rack fabric.RackID) ([]*Node, error) {
	if f.Inventory == nil || !f.Inventory.IsPartial() {
		return f.ListRackProcesses(rack), nil
	}
	return f.openRackProcesses([]fabric.RackID{rack})
}

// openRackProcesses returns the processes of the inventory that host any of racks.
func (f *Fabric) openRackProcesses(racks []fabric.RackID) (hosts []*Node, _ error) {
	selected, err := f.Inventory.SelectRacks(racks...)
	if err != nil {
		return nil, err
	}
	racks = slices.Sorted(slices.Values(racks))
	isSelected := func(rack fabric.RackID) bool {
		_, isFound := slices.BinarySearch(racks, rack)
		return isFound
	}
	for _, member := range selected.ListMembers() {
		if member.Role == api.RoleRack && slices.ContainsFunc(member.Racks, isSelected) {
			hosts = append(hosts, openMember(member, f.credentials))
		}
	}
	return hosts, nil
}

// askRack runs query on each process that may host rack.
func askRack[Result any](ctx context.Context, f *Fabric, rack fabric.RackID, query Query[Result]) []Answer[Result] {
	hosts, err := f.FindRackProcesses(rack)
	if err != nil {
		return []Answer[Result]{{Node: fmt.Sprint("rack ", rack), Error: err.Error()}}
	}
	answers, _ := AskNodes(ctx, f, hosts, query)
	return answers
}
