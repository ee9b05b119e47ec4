package runner

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/multihost"
	"bilvane.example/evpn/internal/lab/rendezvous"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/sys/driver"
	"bilvane.example/evpn/internal/sys/pki"
)

// HostOptions selects this machine's part of a lab that spans several.
type HostOptions struct {
	HostsPath, Name string
	// JoinTimeout bounds the wait for the other hosts to start.
	JoinTimeout time.Duration
	// StateDirectory, if set, holds the run directory, so that the host can resume after losing its processes.
	StateDirectory string
	// DataDirectory, if set, holds the reflectors' stores.
	DataDirectory string
	// AuthorityDirectory holds the certificate authority of a scenario with TLS.
	AuthorityDirectory string
}

// share is one host's part of a lab. A lab on a single machine has none.
type share struct {
	HostOptions
	file      *multihost.File
	self      int
	addresses []netip.Addr
	placement multihost.Placement
	digest    rendezvous.Digest
	member    *rendezvous.Member
	// authority is nil without TLS.
	authority *pki.Authority
	// stage is the number of barriers reached.
	stage  uint32
	record multihost.Record
	// isResumed means that record was saved by an earlier process of this run.
	isResumed bool
}

// loadHostsFile sets file, self and addresses, and returns the content of the file.
func (host *share) loadHostsFile(ctx context.Context, siteCount int) ([]byte, error) {
	data, err := config.ReadInputFile(host.HostsPath)
	if err != nil {
		return nil, err
	}
	if host.file, err = multihost.Parse(host.HostsPath, data, siteCount); err != nil {
		return nil, err
	}
	if host.self = host.file.FindHost(host.Name); host.self < 0 {
		return nil, fmt.Errorf("%s has no host %q", host.HostsPath, host.Name)
	}
	host.addresses, err = host.file.ResolveAddresses(ctx)
	return data, err
}

func loadShare(ctx context.Context, source *scenario.Scenario, options HostOptions) (*share, error) {
	host := &share{HostOptions: options}
	data, err := host.loadHostsFile(ctx, source.Topology.Sites)
	if err != nil {
		return nil, err
	}
	scenarioText, err := source.Marshal()
	if err != nil {
		return nil, err
	}
	certificate, err := host.loadAuthority(source.Topology.HasTLS)
	if err != nil {
		return nil, err
	}
	checksum := sha256.Sum256(slices.Concat(scenarioText, data, certificate))
	copy(host.digest[:], checksum[:])
	host.record = multihost.Record{Host: options.Name, Scenario: string(scenarioText)}
	if host.self < multihost.HostsFileCopyCount {
		host.record.HostsFile = string(data)
	}
	return host, nil
}

// buildShare sets instance.Topology, with each node at the address of its host, and joins the rendezvous.
func (instance *lab) buildShare(source *scenario.Scenario) (err error) {
	host := instance.share
	instance.Topology = topology.Build(source, topology.DefaultBasePort)
	if host.placement, err = host.file.PlaceNodes(instance.Topology); err != nil {
		return err
	}
	if err := host.file.AssignEndpoints(instance.Topology, host.placement, host.addresses); err != nil {
		return err
	}
	options := rendezvous.Options{Self: host.self, Port: host.file.Ports[0], Digest: host.digest, Now: driver.Now, PrintProgress: instance.printProgress}
	for index, address := range host.addresses {
		options.Hosts = append(options.Hosts, rendezvous.Host{Name: host.file.Hosts[index].Name, Address: address})
	}
	if host.member, err = rendezvous.Join(options); err != nil {
		return fmt.Errorf("host %s: %w", host.Name, err)
	}
	instance.cleanups = append(instance.cleanups, func() error { return host.member.Leave(host.record.Start.At == 0) })
	return errors.Join(checkCapacity(instance.estimateShare(), measureCapacity()), host.loadState())
}

// estimateShare is estimateDemand for the nodes of this host, without their history.
func (instance *lab) estimateShare() capacity {
	layout := instance.Topology
	addressCounts, nodes := layout.CountAddresses(), instance.listLocalIDs(layout.Nodes)
	memoryBytes := len(nodes)*bytesPerProcess + (1+len(instance.listLocalIDs(layout.RackHosts)))*len(layout.VMs)*bytesPerPlanEntry
	bytesPerAddress := map[scenario.Role]int{
		scenario.RoleSwitch: bytesPerSwitchAddress, scenario.RoleReflector: bytesPerReflectorAddress, scenario.RoleRack: bytesPerVM,
	}
	for _, id := range nodes {
		memoryBytes += addressCounts[id] * bytesPerAddress[layout.Nodes[id].Role]
	}
	return capacity{
		memoryBytes: float64(memoryBytes), threads: float64(len(nodes) * threadsPerProcess),
		processFiles: estimateDemand(layout.Scenario, 0).processFiles, systemFiles: float64(len(nodes) * filesPerProcess),
	}
}

func (instance *lab) isLocal(id topology.NodeID) bool {
	return instance.share == nil || instance.share.placement[id] == instance.share.self
}

// filterLocal returns those of nodes that run on this machine.
func (instance *lab) filterLocal(nodes []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool { return !instance.isLocal(id) })
}

func (instance *lab) listLocalIDs(groups ...[]topology.Node) []topology.NodeID {
	return instance.filterLocal(listIDs(groups...))
}

// waitForHosts returns once every host has called it as often as this one. It calls handleStall, if
// that is not nil, when the reflectors of another host stay incomplete.
func (instance *lab) waitForHosts(ctx context.Context, handleStall func(context.Context) error) error {
	if instance.share == nil {
		return nil
	}
	instance.share.stage++
	return instance.share.member.WaitForStage(ctx, instance.share.stage, handleStall)
}

func (instance *lab) reportStall() {
	if instance.share != nil {
		instance.share.member.ReportStall()
	}
}
