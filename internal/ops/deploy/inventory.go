// Package deploy renders the configuration file and the systemd unit of every node from one
// inventory of the fabric.
package deploy

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

// Inventory describes a whole fabric. docs/deployment.md defines its keys.
type Inventory struct {
	ASN    uint32      `yaml:"asn"`
	Fabric fabric.Name `yaml:"fabric"`
	// TLSDirectory holds, on each machine, the files that 'evpn cert' writes.
	TLSDirectory string `yaml:"tls_directory"`
	IsInsecure   bool   `yaml:"insecure"`
	// Sealing is config.SealingAuto if omitted, unless IsInsecure.
	Sealing config.SealingMode `yaml:"sealing"`
	Secret  config.SecretID    `yaml:"secret"`

	Binary          string `yaml:"binary"`
	ConfigDirectory string `yaml:"config_directory"`
	User            string `yaml:"user"`
	// Each node has a subdirectory in these two.
	RuntimeDirectory string `yaml:"runtime_directory"`
	StateDirectory   string `yaml:"state_directory"`

	BFDInterval        time.Duration `yaml:"bfd_interval"`
	Import             config.Import `yaml:"import"`
	LookupThreshold    int           `yaml:"lookup_threshold"`
	AddressTimeout     time.Duration `yaml:"address_timeout"`
	SegmentHoldDown    time.Duration `yaml:"segment_hold_down"`
	TombstoneRetention time.Duration `yaml:"tombstone_retention"`
	RecoveryTimeout    time.Duration `yaml:"recovery_timeout"`
	UnderlayMTU        int           `yaml:"underlay_mtu"`
	// Limits applies to each switch, unless that has its own.
	Limits config.SwitchLimits `yaml:"limits"`

	// These four apply to each reflector with HasSpeakers.
	Allow   []netip.Prefix  `yaml:"allow"`
	MD5Keys []config.MD5Key `yaml:"tcp_md5"`
	Filters []config.Filter `yaml:"filters"`
	Gateway *config.Gateway `yaml:"gateway"`

	Reflectors    []routeReflector `yaml:"reflectors"`
	Switches      []edgeSwitch     `yaml:"switches"`
	RackProcesses []rackProcess    `yaml:"rack_processes"`
	RetiredRacks  []retiredRack    `yaml:"retired_racks"`

	// text is the content for the file at path, and loadedText what that had when it was read.
	path             string
	text, loadedText []byte
	document         *config.Document
	// reflectorIndexes and switchIndexes are keyed by name.
	reflectorIndexes, switchIndexes map[string]int
	// omitted is nil unless IsPartial.
	omitted *rackProcessList
	// limits is keyed by name, and set by KeepLimits.
	limits map[string]nodeLimits
}

type router struct {
	Name     string          `yaml:"name"`
	Listen   fabric.Endpoint `yaml:"listen"`
	RouterID fabric.RouterID `yaml:"router_id"`
	Site     fabric.SiteID   `yaml:"site"`
	// Region groups sites that are close to each other. All nodes of a site have the same.
	Region uint16 `yaml:"region"`
}

type routeReflector struct {
	Router      router                 `yaml:",inline"`
	HasSpeakers bool                   `yaml:"speakers"`
	Limits      config.ReflectorLimits `yaml:"limits"`
}

type edgeSwitch struct {
	Router   router              `yaml:",inline"`
	HasVXLAN bool                `yaml:"vxlan"`
	Limits   config.SwitchLimits `yaml:"limits"`
	// Reflectors overrides the default choice, by name and in order of preference.
	Reflectors []string `yaml:"reflectors"`
}

type rackProcess struct {
	Name   string          `yaml:"name"`
	Listen fabric.Endpoint `yaml:"listen"`
	Racks  []rack          `yaml:"racks"`
}

type rack struct {
	ID             fabric.RackID     `yaml:"id"`
	Switches       []string          `yaml:"switches"`
	Segments       []config.VNIRange `yaml:"segments"`
	StaticSegments []config.VNIRange `yaml:"static_segments"`
	VMs            []config.VM       `yaml:"vms"`
}

// LoadInventory reads the inventory at path. The settings of single nodes are checked only when they are rendered.
func LoadInventory(path string) (*Inventory, error) {
	data, err := config.ReadInputFile(path)
	if err != nil {
		return nil, err
	}
	return parseInventory(path, data)
}

// parseInventory checks what concerns several nodes. Each node's own settings are checked by the
// validation of its configuration.
func parseInventory(path string, data []byte) (*Inventory, error) {
	source := &Inventory{
		Binary: "/usr/local/bin/evpn", ConfigDirectory: "/etc/evpn", User: "evpn", RuntimeDirectory: defaultRuntimeDirectory, StateDirectory: defaultStateDirectory,
		UnderlayMTU: config.DefaultUnderlayMTU, BFDInterval: config.DefaultBFDInterval, Import: config.ImportLocal, AddressTimeout: config.DefaultAddressTimeout,
		SegmentHoldDown: config.DefaultSegmentHoldDown, TombstoneRetention: config.DefaultTombstoneRetention, RecoveryTimeout: config.DefaultRecoveryTimeout,
		Secret: config.FirstSecret, reflectorIndexes: map[string]int{}, switchIndexes: map[string]int{},
	}
	document, err := config.Decode(path, data, source)
	if err != nil {
		return nil, err
	}
	source.path, source.text, source.loadedText, source.document = path, data, data, document
	check := newValidator(document)
	check.requireSettings(source)
	for index, node := range source.Reflectors {
		check.requireRouter(fmt.Sprintf("reflectors[%d]", index), node.Router)
		source.reflectorIndexes[node.Router.Name] = index
	}
	for index, node := range source.Switches {
		prefix := fmt.Sprintf("switches[%d]", index)
		check.requireRouter(prefix, node.Router)
		check.requireReferences(prefix+".reflectors", node.Reflectors, source.reflectorIndexes, "reflector")
		source.switchIndexes[node.Router.Name] = index
	}
	check.requireRackProcesses(source)
	check.requireRetiredRacks(source)
	check.requireSpeakers(source)
	check.requireLimits(source)
	return source, check.err
}

func (check *validator) requireRackProcesses(source *Inventory) {
	for index, node := range source.RackProcesses {
		prefix := fmt.Sprintf("rack_processes[%d]", index)
		check.requireProcess(prefix, node.Name, node.Listen)
		for rackIndex, current := range node.Racks {
			rackPrefix := fmt.Sprintf("%s.racks[%d]", prefix, rackIndex)
			check.requireUnique(rackPrefix+".id", current.ID)
			check.requireReferences(rackPrefix+".switches", current.Switches, source.switchIndexes, "switch")
			check.requirePermittedVMs(rackPrefix, current)
		}
	}
}

// requirePermittedVMs reports a VM that its switches would refuse. No node's file has both settings. The order of
// the ranges is not checked yet.
func (check *validator) requirePermittedVMs(prefix string, current rack) {
	for index, vm := range current.VMs {
		isPermitted := slices.ContainsFunc(current.Segments, func(span config.VNIRange) bool { return span.First <= vm.VNI && vm.VNI <= span.Last })
		check.require(len(current.Segments) == 0 || isPermitted, fmt.Sprintf("%s.vms[%d].vni", prefix, index), "VNI %d is not in the segments of rack %d", vm.VNI, current.ID)
	}
}

// requireSpeakers runs after the racks are known. A reflector checks only the racks of its own switches.
func (check *validator) requireSpeakers(source *Inventory) {
	hasReflector := slices.ContainsFunc(source.Reflectors, func(entry routeReflector) bool { return entry.HasSpeakers })
	hasSettings := len(source.Allow)+len(source.MD5Keys)+len(source.Filters) > 0 || source.Gateway != nil
	check.require(hasReflector || !hasSettings, "reflectors", "allow, tcp_md5, filters and gateway need a reflector with speakers: true")
	check.require(!hasReflector || len(source.Allow) > 0, "allow", "required with speakers: true: expected the prefixes of the standard speakers")
	for index, key := range source.MD5Keys {
		check.require(filepath.IsAbs(key.KeyFile), fmt.Sprintf("tcp_md5[%d].key_file", index), "expected an absolute path, got %q", key.KeyFile)
	}
	if source.Gateway == nil {
		return
	}
	for index, vtep := range source.Gateway.VTEPs {
		check.requireUnique(fmt.Sprintf("gateway.vteps[%d].address", index), vtep.Address)
		check.requireUnique(fmt.Sprintf("gateway.vteps[%d].rack", index), vtep.Rack)
	}
	for index, segment := range source.Gateway.EthernetSegments {
		check.requireUnique(fmt.Sprintf("gateway.ethernet_segments[%d].rack", index), segment.Rack)
	}
}

// validator keeps the first error.
type validator struct {
	document  *config.Document
	validName *regexp.Regexp
	// firstPaths maps each value that must be unique, with its type, to its key path.
	firstPaths  map[any]string
	siteRegions map[fabric.SiteID]uint16
	err         error
}

func newValidator(document *config.Document) *validator {
	return &validator{document: document, firstPaths: map[any]string{}, siteRegions: map[fabric.SiteID]uint16{}, validName: regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,47}$`)}
}

func (check *validator) require(isValid bool, path, format string, arguments ...any) {
	if !isValid && check.err == nil {
		check.err = check.document.Errorf(path, format, arguments...)
	}
}

func (check *validator) requireUnique(path string, value any) {
	firstPath, isDuplicate := check.firstPaths[value]
	check.require(!isDuplicate, path, "%v is already used by %s", value, firstPath)
	check.firstPaths[value] = path
}

func (check *validator) requireName(path, name string) {
	check.require(check.validName.MatchString(name), path, "expected up to 48 letters, digits, '.', '_' and '-', got %q", name)
}

func (check *validator) requireSettings(source *Inventory) {
	// These characters need no quoting in a unit file.
	validPath := regexp.MustCompile(`^/[A-Za-z0-9/._+-]*$`)
	for _, setting := range [][2]string{
		{"binary", source.Binary}, {"config_directory", source.ConfigDirectory}, {"tls_directory", filepath.Join("/", source.TLSDirectory)},
		{"runtime_directory", source.RuntimeDirectory}, {"state_directory", source.StateDirectory},
	} {
		check.require(validPath.MatchString(setting[1]), setting[0], "expected an absolute path of letters, digits and '/._+-', got %q", setting[1])
	}
	for _, setting := range []struct {
		key   string
		value time.Duration
	}{
		{"bfd_interval", source.BFDInterval}, {"address_timeout", source.AddressTimeout}, {"recovery_timeout", source.RecoveryTimeout},
		{"segment_hold_down", source.SegmentHoldDown}, {"tombstone_retention", source.TombstoneRetention},
	} {
		// A node would replace zero by its default.
		check.require(setting.value != 0, setting.key, "expected a positive duration")
	}
	check.requireName("user", source.User)
	check.require((source.TLSDirectory != "") != source.IsInsecure, "tls_directory", "expected either tls_directory or insecure: true")
	check.require(source.Secret != 0, "secret", "expected a number from 1, as 'evpn cert --new-secret' prints it")
	check.require(!source.IsInsecure || (config.Sealing{Mode: source.Sealing}).IsOff(), "sealing", "the secrets are beside the certificates: expected tls_directory")
	check.require(len(source.Reflectors) > 0, "reflectors", "required: expected at least one reflector")
	check.require(len(source.Switches) > 0, "switches", "required: expected at least one switch")
}

func (check *validator) requireProcess(prefix, name string, listen fabric.Endpoint) {
	check.requireName(prefix+".name", name)
	check.requireUnique(prefix+".name", name)
	check.require(listen.IP != 0 && !listen.IP.Addr().IsMulticast(), prefix+".listen", "required: expected the IPv4:port at which other nodes reach this one")
	check.requireUnique(prefix+".listen", listen)
	// The next port carries BFD.
	check.requireUnique(prefix+".listen", fabric.Endpoint{IP: listen.IP, Port: listen.Port + 1})
}

func (check *validator) requireRouter(prefix string, node router) {
	check.requireProcess(prefix, node.Name, node.Listen)
	check.require(node.RouterID != 0, prefix+".router_id", "required: expected an IPv4 address such as 10.0.0.1")
	check.requireUnique(prefix+".router_id", node.RouterID)
	region, isKnown := check.siteRegions[node.Site]
	check.require(!isKnown || region == node.Region, prefix+".region", "expected %d, the region of the earlier nodes of site %d, got %d", region, node.Site, node.Region)
	check.siteRegions[node.Site] = node.Region
}

func (check *validator) requireReferences(path string, names []string, indexes map[string]int, role string) {
	for index, name := range names {
		_, isKnown := indexes[name]
		check.require(isKnown, fmt.Sprintf("%s[%d]", path, index), "no %s is named %q", role, name)
		check.require(slices.Index(names, name) == index, fmt.Sprintf("%s[%d]", path, index), "%s is listed twice", name)
	}
}
