package config

import (
	"cmp"
	"path/filepath"

	"bilvane.example/evpn/api/fabric"
)

// DefaultListen is the endpoint of a node whose configuration omits listen.
var DefaultListen = fabric.Endpoint{IP: 127<<24 | 1, Port: 1790}

// UnmarshalText implements encoding.TextUnmarshaler.
func (policy *Import) UnmarshalText(text []byte) (err error) {
	*policy, err = ParseEnum(string(text), ImportLocal, ImportAll, ImportOnDemand)
	return err
}

// ApplyDefaults fills in the omitted settings.
func (process *Process) ApplyDefaults() {
	process.Listen = cmp.Or(process.Listen, DefaultListen)
	process.BFDInterval = cmp.Or(process.BFDInterval, DefaultBFDInterval)
}

// ApplyDefaults fills in the omitted settings.
func (reflector *Reflector) ApplyDefaults() {
	reflector.Process.ApplyDefaults()
	reflector.Limits.applyDefaults()
	reflector.RecoveryTimeout = cmp.Or(reflector.RecoveryTimeout, DefaultRecoveryTimeout)
	reflector.TombstoneRetention = cmp.Or(reflector.TombstoneRetention, DefaultTombstoneRetention)
}

// ApplyDefaults fills in the omitted settings.
func (edge *Switch) ApplyDefaults() {
	edge.Process.ApplyDefaults()
	edge.Limits.applyDefaults()
	edge.RecoveryTimeout = cmp.Or(edge.RecoveryTimeout, DefaultRecoveryTimeout)
	edge.Import = cmp.Or(edge.Import, ImportLocal)
	edge.LookupThreshold = cmp.Or(edge.LookupThreshold, DefaultLookupThreshold)
	edge.AddressTimeout = cmp.Or(edge.AddressTimeout, DefaultAddressTimeout)
	edge.SegmentHoldDown = cmp.Or(edge.SegmentHoldDown, DefaultSegmentHoldDown)
	edge.UnderlayMTU = cmp.Or(edge.UnderlayMTU, DefaultUnderlayMTU)
}

// ApplyDefaults fills in the omitted settings.
func (host *RackHost) ApplyDefaults() {
	host.Process.ApplyDefaults()
	host.UnderlayMTU = cmp.Or(host.UnderlayMTU, DefaultUnderlayMTU)
}

// LoadReflector reads and validates a reflector's configuration file.
func LoadReflector(path string) (Reflector, error) {
	var reflector Reflector
	err := loadFile(path, &reflector, func() []*string {
		fields := []*string{&reflector.Admin, &reflector.DataDir, &reflector.TLS.CA, &reflector.TLS.Certificate}
		for index := range reflector.MD5Keys {
			fields = append(fields, &reflector.MD5Keys[index].KeyFile)
		}
		return fields
	})
	return reflector, err
}

// LoadSwitch reads and validates a switch's configuration file.
func LoadSwitch(path string) (Switch, error) {
	var edge Switch
	err := loadFile(path, &edge, func() []*string { return []*string{&edge.Admin, &edge.TLS.CA, &edge.TLS.Certificate} })
	return edge, err
}

// LoadRackHost reads and validates the configuration file of a process that hosts racks.
func LoadRackHost(path string) (RackHost, error) {
	var host RackHost
	err := loadFile(path, &host, func() []*string { return []*string{&host.Admin, &host.DataDir, &host.TLS.CA, &host.TLS.Certificate} })
	return host, err
}

func (process *Process) setPath(path string) { process.Path = path }

type nodeConfig interface {
	ApplyDefaults()
	setPath(path string)
	Validate(newError ErrorFunc) error
}

// loadFile makes each of the path fields absolute, from the directory of path. So the settings depend
// neither on the working directory nor on how path is spelled.
func loadFile(path string, target nodeConfig, listPathFields func() []*string) error {
	// Defaults apply first, so that an explicit zero is rejected instead of replaced.
	target.ApplyDefaults()
	document, err := DecodeFile(path, target)
	if err != nil {
		return err
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	target.setPath(filepath.Join(directory, filepath.Base(path)))
	for _, field := range listPathFields() {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(directory, *field)
		}
	}
	return target.Validate(document.Errorf)
}
