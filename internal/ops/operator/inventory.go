package operator

import (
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
