package deploy

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
)

// node is one process to deploy.
type node struct {
	// Role is the subcommand that runs the node.
	Name, Role string
	listen     fabric.Endpoint
	// keyPath is the node's entry in the inventory.
	keyPath  string
	settings interface{ Validate(config.ErrorFunc) error }
	// rackPaths holds the inventory entry of each link of a switch.
	rackPaths []string
}

func getAdminPath(name string) string { return filepath.Join("/run/evpn", name, "admin.sock") }

func (source *inventory) buildProcess(name string, listen fabric.Endpoint) config.Process {
	return config.Process{Listen: listen, Admin: getAdminPath(name), BFDInterval: source.BFDInterval}
}

func (source *inventory) buildRouter(role string, entry router) config.Router {
	result := config.Router{RouterID: entry.RouterID, ASN: source.ASN, Site: entry.Site, Fabric: source.Fabric, IsInsecure: source.IsInsecure}
	if source.TLSDirectory != "" {
		result.TLS = config.TLS{
			CA: filepath.Join(source.TLSDirectory, "ca.crt"), Certificate: filepath.Join(source.TLSDirectory, fmt.Sprintf("%s-%v.pem", role, entry.RouterID)),
		}
	}
	return result
}

func (entry router) buildPeer() config.Peer {
	return config.Peer{RouterID: entry.RouterID, Address: entry.Listen}
}

// selectReflectors returns indexes into Reflectors. By default they are the reflectors of the
// switch's site and one of another site, or two others if the site has none. Ranking by a hash of the
// two router IDs spreads the load, and keeps the choice stable while other nodes come and go.
func (source *inventory) selectReflectors(entry edgeSwitch) (selected []int) {
	for _, name := range entry.Reflectors {
		selected = append(selected, source.reflectorIndexes[name])
	}
	if selected != nil {
		return selected
	}
	computeRank := func(index int) uint64 {
		hash := (uint64(entry.Router.RouterID)<<32 | uint64(source.Reflectors[index].Router.RouterID)) * 0x9e3779b97f4a7c15
		return (hash ^ hash>>32) * 0xbf58476d1ce4e5b9
	}
	var remote []int
	for index, reflector := range source.Reflectors {
		if reflector.Router.Site == entry.Router.Site {
			selected = append(selected, index)
		} else {
			remote = append(remote, index)
		}
	}
	for _, indexes := range [][]int{selected, remote} {
		slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(computeRank(a), computeRank(b)) })
	}
	return append(selected, remote[:min(len(remote), max(1, 2-len(selected)))]...)
}

// buildNodes returns the reflectors, the switches and the rack processes, in that order.
func (source *inventory) buildNodes() []node {
	var nodes []node
	reflectors, switches := make([]config.Reflector, len(source.Reflectors)), make([]config.Switch, len(source.Switches))
	for index, current := range source.Reflectors {
		entry := current.Router
		reflectors[index] = config.Reflector{
			Process: source.buildProcess(entry.Name, entry.Listen), Router: source.buildRouter("reflector", entry),
			DataDir: filepath.Join("/var/lib/evpn", entry.Name), TombstoneRetention: source.TombstoneRetention,
		}
		if settings := &reflectors[index]; current.HasSpeakers {
			settings.Allow, settings.MD5Keys, settings.Filters, settings.Gateway = source.Allow, source.MD5Keys, source.Filters, source.Gateway
		}
		reflectors[index].ApplyDefaults()
		for _, other := range slices.Concat(source.Reflectors[:index], source.Reflectors[index+1:]) {
			reflectors[index].Mesh = append(reflectors[index].Mesh, other.Router.buildPeer())
		}
		nodes = append(nodes, node{Name: entry.Name, Role: "reflector", listen: entry.Listen, keyPath: fmt.Sprintf("reflectors[%d]", index), settings: &reflectors[index]})
	}
	for index, current := range source.Switches {
		entry := current.Router
		switches[index] = config.Switch{
			Process: source.buildProcess(entry.Name, entry.Listen), Router: source.buildRouter("switch", entry),
			Import: source.Import, AddressTimeout: source.AddressTimeout, SegmentHoldDown: source.SegmentHoldDown, HasVXLAN: current.HasVXLAN,
		}
		switches[index].ApplyDefaults()
		nodes = append(nodes, node{Name: entry.Name, Role: "switch", listen: entry.Listen, keyPath: fmt.Sprintf("switches[%d]", index), settings: &switches[index]})
	}
	for index, entry := range source.RackProcesses {
		host, keyPath := &config.RackHost{Process: source.buildProcess(entry.Name, entry.Listen)}, fmt.Sprintf("rack_processes[%d]", index)
		for rackIndex, current := range entry.Racks {
			settings := config.Rack{ID: current.ID, VMs: current.VMs}
			for _, name := range current.Switches {
				target := source.switchIndexes[name]
				settings.Switches = append(settings.Switches, source.Switches[target].Router.buildPeer())
				switches[target].Links = append(switches[target].Links, config.Link{Rack: current.ID, Address: entry.Listen, Segments: current.Segments, StaticSegments: current.StaticSegments})
				paths := &nodes[len(reflectors)+target].rackPaths
				*paths = append(*paths, fmt.Sprintf("%s.racks[%d]", keyPath, rackIndex))
			}
			host.Racks = append(host.Racks, settings)
		}
		nodes = append(nodes, node{Name: entry.Name, Role: "rack", listen: entry.Listen, keyPath: keyPath, settings: host})
	}
	for index, entry := range source.Switches {
		client := config.Client{Peer: entry.Router.buildPeer()}
		for _, link := range switches[index].Links {
			client.Racks = append(client.Racks, link.Rack)
		}
		for _, target := range source.selectReflectors(entry) {
			switches[index].Reflectors = append(switches[index].Reflectors, source.Reflectors[target].Router.buildPeer())
			reflectors[target].Switches = append(reflectors[target].Switches, client)
		}
	}
	return nodes
}

// validateNodes applies the validation that each node does at its start, and reports an error at the
// inventory key that it comes from. One bad value also fails the node's peers, whose errors name it
// less precisely.
func (source *inventory) validateNodes(nodes []node) error {
	var peerError error
	for _, current := range nodes {
		isAboutPeer := false
		err := current.settings.Validate(func(path, format string, arguments ...any) error {
			var link int
			_, scanErr := fmt.Sscanf(path, "links[%d]", &link)
			_, linkKey, _ := strings.Cut(path, ".")
			rootKey := path[:strings.IndexAny(path+".", ".[")]
			switch {
			case slices.Contains([]string{"asn", "bfd_interval", "address_timeout", "segment_hold_down", "tombstone_retention", "allow", "tcp_md5", "filters", "gateway"}, rootKey):
			case path == "listen" || path == "router_id" || current.Role == "rack":
				path = current.keyPath + "." + path
			case scanErr == nil && strings.HasPrefix(linkKey, "segments"):
				path = current.rackPaths[link] + "." + linkKey
			default:
				isAboutPeer = true
				return source.document.Errorf(current.keyPath, "%s of the rendered file: %s", path, fmt.Sprintf(format, arguments...))
			}
			return source.document.Errorf(path, format, arguments...)
		})
		if err != nil && !isAboutPeer {
			return err
		}
		peerError = cmp.Or(peerError, err)
	}
	return peerError
}
