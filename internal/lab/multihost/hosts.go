// Package multihost spreads one lab over many machines: it reads the hosts file, assigns the nodes
// to hosts, and merges what the hosts recorded into one input of the checker.
package multihost

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/scenario"
)

const (
	defaultFirstPort, defaultLastPort = 10240, 16383
	maxHostCount                      = 10_000
)

// File is a hosts file.
type File struct {
	// Ports is the inclusive range of TCP and UDP ports that the lab may bind on each host.
	Ports [2]uint16 `yaml:"ports,flow"`
	// PathAsymmetry, if set, bounds the difference between the one-way delays to and from the first host.
	PathAsymmetry *time.Duration `yaml:"path_asymmetry"`
	// AnnouncementWaves is the number of groups of sites that announce their VMs one after another. More than one lets a fabric start
	// that all at once would overload. The default is 1, because startup_s is otherwise no cold start. See journal/target-scale.md.
	AnnouncementWaves int    `yaml:"announcement_waves"`
	Hosts             []Host `yaml:"hosts"`

	document *config.Document
}

// Host is one machine. Parse fills in Address, Site, Weight and Roles.
type Host struct {
	Name string `yaml:"name"`
	// Address is an IPv4 address or a host name.
	Address string          `yaml:"address"`
	Site    *int            `yaml:"site"`
	Weight  *float64        `yaml:"weight"`
	Roles   []scenario.Role `yaml:"roles"`
}

// Parse decodes and validates a hosts file for a scenario with siteCount sites.
func Parse(path string, data []byte, siteCount int) (*File, error) {
	file := &File{Ports: [2]uint16{defaultFirstPort, defaultLastPort}, AnnouncementWaves: 1}
	document, err := config.Decode(path, data, file)
	if err != nil {
		return nil, err
	}
	file.document = document
	switch {
	case file.Ports[0] == 0 || file.Ports[1] < file.Ports[0]:
		return nil, document.Errorf("ports", "expected [first, last] with 1 <= first <= last, got %v", file.Ports)
	case file.PathAsymmetry != nil && *file.PathAsymmetry < 0:
		return nil, document.Errorf("path_asymmetry", "%v is negative", *file.PathAsymmetry)
	case file.AnnouncementWaves < 1 || file.AnnouncementWaves > siteCount:
		return nil, document.Errorf("announcement_waves", "expected 1 to %d, the number of sites, got %d", siteCount, file.AnnouncementWaves)
	case len(file.Hosts) == 0 || len(file.Hosts) > maxHostCount:
		return nil, document.Errorf("hosts", "expected 1 to %d hosts, got %d", maxHostCount, len(file.Hosts))
	}
	validName, names := regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`), map[string]bool{}
	allRoles := []scenario.Role{scenario.RoleReflector, scenario.RoleSwitch, scenario.RoleRack}
	for index := range file.Hosts {
		host, prefix := &file.Hosts[index], fmt.Sprintf("hosts[%d].", index)
		host.Address, host.Site, host.Weight = cmp.Or(host.Address, host.Name), cmp.Or(host.Site, new(index%siteCount)), cmp.Or(host.Weight, new(1.0))
		if !document.HasKey(prefix + "roles") {
			host.Roles = allRoles
		}
		switch {
		case !validName.MatchString(host.Name):
			return nil, document.Errorf(prefix+"name", "expected letters, digits, '.', '_' and '-', got %q", host.Name)
		case names[host.Name]:
			return nil, document.Errorf(prefix+"name", "%s is listed twice", host.Name)
		case *host.Site < 0 || *host.Site >= siteCount:
			return nil, document.Errorf(prefix+"site", "%d is out of range: the scenario has sites 0 to %d", *host.Site, siteCount-1)
		case !(*host.Weight > 0) || math.IsInf(*host.Weight, 1):
			return nil, document.Errorf(prefix+"weight", "expected a positive number, got %v", *host.Weight)
		case slices.ContainsFunc(host.Roles, func(role scenario.Role) bool { return !slices.Contains(allRoles, role) }):
			return nil, document.Errorf(prefix+"roles", "expected any of %v, got %v", allRoles, host.Roles)
		}
		names[host.Name] = true
	}
	return file, nil
}

// FindHost returns the index of the host with name, or -1.
func (file *File) FindHost(name string) int {
	return slices.IndexFunc(file.Hosts, func(host Host) bool { return host.Name == name })
}

// ResolveAddresses returns the IPv4 address of each host.
func (file *File) ResolveAddresses(ctx context.Context) ([]netip.Addr, error) {
	addresses, owners := make([]netip.Addr, len(file.Hosts)), map[netip.Addr]string{}
	for index, host := range file.Hosts {
		path := fmt.Sprintf("hosts[%d].address", index)
		candidates, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host.Address)
		if err != nil {
			return nil, file.document.Errorf(path, "%v", err)
		}
		// A machine's own name often resolves to a loopback address too.
		address := candidates[max(0, slices.IndexFunc(candidates, func(candidate netip.Addr) bool { return !candidate.IsLoopback() }))].Unmap()
		if !address.IsGlobalUnicast() && !address.IsLoopback() {
			return nil, file.document.Errorf(path, "%v is not a unicast address", address)
		}
		if owner, isUsed := owners[address]; isUsed {
			return nil, file.document.Errorf(path, "%v is already the address of %s", address, owner)
		}
		addresses[index], owners[address] = address, host.Name
	}
	return addresses, nil
}

// GetClockError bounds the error of a clock offset that was measured with roundTrip.
func (file *File) GetClockError(roundTrip time.Duration) time.Duration {
	if file.PathAsymmetry != nil {
		roundTrip = min(roundTrip, *file.PathAsymmetry)
	}
	return roundTrip / 2
}
