package deploy

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// Member is one process of an inventory.
type Member struct {
	Name string
	// Role is also the subcommand that runs the process.
	Role   api.Role
	Listen fabric.Endpoint
	// RouterID is zero for a rack process. Its Site is that of its first switch.
	RouterID fabric.RouterID
	Site     fabric.SiteID
	// Racks lists the racks that a rack process hosts, or to which a switch has a link.
	Racks []fabric.RackID
	// keyPath is the member's entry in the inventory.
	keyPath string
}

// GetAdminEndpoint returns the TCP endpoint of the admin API. Its port is that of BFD, which uses only UDP.
func (member Member) GetAdminEndpoint() fabric.Endpoint {
	return fabric.Endpoint{IP: member.Listen.IP, Port: member.Listen.Port + 1}
}

// GetIdentity returns the subject of the member's certificate.
func (member Member) GetIdentity() node.Identity {
	if member.Role == api.RoleRack {
		return node.NewRackIdentity(member.Listen)
	}
	return node.Identity{Role: string(member.Role), RouterID: member.RouterID}
}

func (entry router) buildMember(role api.Role, keyPath string) Member {
	return Member{Name: entry.Name, Role: role, Listen: entry.Listen, RouterID: entry.RouterID, Site: entry.Site, keyPath: keyPath}
}

// ListMembers returns the reflectors, the switches and the rack processes, in that order.
func (source *Inventory) ListMembers() []Member {
	var reflectors, switches, hosts []Member
	for index, entry := range source.Reflectors {
		reflectors = append(reflectors, entry.Router.buildMember(api.RoleReflector, fmt.Sprintf("reflectors[%d]", index)))
	}
	for index, entry := range source.Switches {
		switches = append(switches, entry.Router.buildMember(api.RoleSwitch, fmt.Sprintf("switches[%d]", index)))
	}
	for index, entry := range source.RackProcesses {
		host := Member{Name: entry.Name, Role: api.RoleRack, Listen: entry.Listen, keyPath: fmt.Sprintf("rack_processes[%d]", index)}
		for rackIndex, current := range entry.Racks {
			host.Racks = append(host.Racks, current.ID)
			for linkIndex, name := range current.Switches {
				edge := &switches[source.switchIndexes[name]]
				if edge.Racks = append(edge.Racks, current.ID); rackIndex+linkIndex == 0 {
					host.Site = edge.Site
				}
			}
		}
		hosts = append(hosts, host)
	}
	return slices.Concat(reflectors, switches, hosts)
}
