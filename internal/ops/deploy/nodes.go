package deploy

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/sys/pki"
)

// memberConfig is the configuration of one process.
type memberConfig struct {
	Member
	settings interface{ Validate(config.ErrorFunc) error }
	// rackPaths holds the inventory entry of each link of a switch.
	rackPaths []string
}

func (source *Inventory) getAdminPath(member Member) string {
	return filepath.Join(source.RuntimeDirectory, member.Name, adminSocketName)
}

func (source *Inventory) getDataDirectory(member Member) string {
	return filepath.Join(source.StateDirectory, member.Name)
}

func (source *Inventory) buildProcess(member Member) config.Process {
	result := config.Process{Listen: member.Listen, Admin: source.getAdminPath(member), BFDInterval: source.BFDInterval}
	if !source.IsInsecure {
		result.AdminListen = member.GetAdminEndpoint()
		if result.Sealing.Mode = cmp.Or(source.Sealing, config.SealingAuto); source.Secret != config.FirstSecret {
			result.Sealing.Secrets = []config.SecretID{source.Secret}
		}
	}
	return result
}

func (source *Inventory) buildTLS(member Member) config.TLS {
	if source.IsInsecure {
		return config.TLS{}
	}
	identity := member.GetIdentity()
	return config.TLS{
		CA:          filepath.Join(source.TLSDirectory, "ca.crt"),
		Certificate: filepath.Join(source.TLSDirectory, pki.FormatFileName(identity.Role, identity.RouterID.String())),
	}
}

func (source *Inventory) buildRouter(member Member) config.Router {
	return config.Router{
		RouterID: member.RouterID, ASN: source.ASN, Site: member.Site, Fabric: source.Fabric, TLS: source.buildTLS(member), IsInsecure: source.IsInsecure,
		RecoveryTimeout: source.RecoveryTimeout,
	}
}

func (entry router) buildPeer() config.Peer {
	return config.Peer{RouterID: entry.RouterID, Address: entry.Listen}
}

// selectReflectors returns indexes into Reflectors. By default they are the reflectors of the
// switch's site and at least one of another site, of its own region first. They are at least two, and in an inventory
// with regions config.PreferredReflectorCount. Ranking by a hash of the
// two router IDs spreads the load, and keeps the choice stable while other nodes come and go.
func (source *Inventory) selectReflectors(entry edgeSwitch) (selected []int) {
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
	var regional, remote []int
	for index, reflector := range source.Reflectors {
		switch {
		case reflector.Router.Site == entry.Router.Site:
			selected = append(selected, index)
		case reflector.Router.Region == entry.Router.Region:
			regional = append(regional, index)
		default:
			remote = append(remote, index)
		}
	}
	for _, indexes := range [][]int{selected, regional, remote} {
		slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(computeRank(a), computeRank(b)) })
	}
	minCount := 2
	if slices.ContainsFunc(source.Reflectors, func(reflector routeReflector) bool { return reflector.Router.Region != 0 }) {
		minCount = config.PreferredReflectorCount
	}
	remote = append(regional, remote...)
	return append(selected, remote[:min(len(remote), max(1, minCount-len(selected)))]...)
}

// ListSwitchReflectors returns the router IDs of the reflectors of the switch switchName.
func (source *Inventory) ListSwitchReflectors(switchName string) (ids []fabric.RouterID) {
	if switchIndex, isKnown := source.switchIndexes[switchName]; isKnown {
		for _, index := range source.selectReflectors(source.Switches[switchIndex]) {
			ids = append(ids, source.Reflectors[index].Router.RouterID)
		}
	}
	return ids
}

// buildNodes returns the reflectors, the switches and the rack processes, in that order.
func (source *Inventory) buildNodes() []memberConfig {
	var nodes []memberConfig
	members := source.ListMembers()
	reflectors, switches := make([]config.Reflector, len(source.Reflectors)), make([]config.Switch, len(source.Switches))
	for index, current := range source.Reflectors {
		member := members[len(nodes)]
		reflectors[index] = config.Reflector{
			Process: source.buildProcess(member), Router: source.buildRouter(member),
			DataDir: source.getDataDirectory(member), TombstoneRetention: source.TombstoneRetention, Limits: source.selectReflectorLimits(current),
		}
		if settings := &reflectors[index]; current.HasSpeakers {
			settings.Allow, settings.MD5Keys, settings.Filters, settings.Gateway = source.Allow, source.MD5Keys, source.Filters, source.Gateway
		}
		reflectors[index].ApplyDefaults()
		for _, other := range slices.Concat(source.Reflectors[:index], source.Reflectors[index+1:]) {
			reflectors[index].Mesh = append(reflectors[index].Mesh, other.Router.buildPeer())
		}
		nodes = append(nodes, memberConfig{Member: member, settings: &reflectors[index]})
	}
	for index, current := range source.Switches {
		member := members[len(nodes)]
		switches[index] = config.Switch{
			Process: source.buildProcess(member), Router: source.buildRouter(member),
			Import: source.Import, LookupThreshold: source.LookupThreshold, AddressTimeout: source.AddressTimeout, SegmentHoldDown: source.SegmentHoldDown, HasVXLAN: current.HasVXLAN,
			UnderlayMTU: source.UnderlayMTU, Limits: source.selectSwitchLimits(current),
		}
		switches[index].ApplyDefaults()
		nodes = append(nodes, memberConfig{Member: member, settings: &switches[index]})
	}
	retiredRacks := source.indexRetiredRacks()
	for _, entry := range source.RackProcesses {
		member := members[len(nodes)]
		host := &config.RackHost{
			Process: source.buildProcess(member), TLS: source.buildTLS(member), DataDir: source.getDataDirectory(member), UnderlayMTU: source.UnderlayMTU,
			RetiredRacks: slices.Concat(retiredRacks[entry.Listen.String()], retiredRacks[everyProcess]),
		}
		if source.IsInsecure && !member.Listen.IP.Addr().IsLoopback() {
			// A rack process of 0.4 refuses IsInsecure, and reads this file until the last step of its upgrade.
			host.Sealing.Mode = config.SealingOff
		}
		for rackIndex, current := range entry.Racks {
			settings := config.Rack{ID: current.ID, VMs: current.VMs}
			for _, name := range current.Switches {
				target := source.switchIndexes[name]
				settings.Switches = append(settings.Switches, source.Switches[target].Router.buildPeer())
				switches[target].Links = append(switches[target].Links, config.Link{Rack: current.ID, Address: entry.Listen, Segments: current.Segments, StaticSegments: current.StaticSegments})
				paths := &nodes[len(reflectors)+target].rackPaths
				*paths = append(*paths, fmt.Sprintf("%s.racks[%d]", member.keyPath, rackIndex))
			}
			host.Racks = append(host.Racks, settings)
		}
		nodes = append(nodes, memberConfig{Member: member, settings: host})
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
func (source *Inventory) validateNodes(nodes []memberConfig) error {
	var peerError error
	for _, current := range nodes {
		isAboutPeer := false
		err := current.settings.Validate(func(path, format string, arguments ...any) error {
			var link int
			_, scanErr := fmt.Sscanf(path, "links[%d]", &link)
			_, linkKey, _ := strings.Cut(path, ".")
			rootKey := path[:strings.IndexAny(path+".", ".[")]
			switch {
			case slices.Contains([]string{"asn", "bfd_interval", "address_timeout", "segment_hold_down", "lookup_threshold", "tombstone_retention", "recovery_timeout", "underlay_mtu", "allow", "tcp_md5", "filters", "gateway"}, rootKey):
			case path == "listen" || path == "router_id" || current.Role == api.RoleRack:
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
