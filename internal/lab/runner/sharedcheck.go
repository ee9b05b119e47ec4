package runner

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"

	"bilvane.example/evpn/internal/lab/exchange"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/multihost"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
)

const checkPhaseTopic = "phase"

// CheckHostHistory checks the history that RunHost saved in directory, together with the same call on every other host.
// It returns the report on the first host, and nil on the others. externalFaultsPath may be empty.
func CheckHostHistory(ctx context.Context, directory, externalFaultsPath string, options HostOptions) (result *report.Report, err error) {
	timer := startPhaseTimer("check", readMachineUsage)
	record, err := multihost.ReadRecord(filepath.Join(directory, options.Name+multihost.RecordExtension))
	if err != nil {
		return nil, err
	}
	source, err := scenario.Parse("the scenario of host "+record.Host, []byte(record.Scenario))
	if err != nil {
		return nil, err
	}
	host := &share{HostOptions: options}
	if _, err := host.loadHostsFile(ctx, source.Topology.Sites); err != nil {
		return nil, err
	}
	peers, err := host.startExchange(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { peers.Close(err) }()
	if result, err = multihost.CheckShare(record, externalFaultsPath, peers); err != nil {
		return nil, err
	}
	timer.finishHost()
	timer.Host = options.Name
	if result == nil {
		return nil, peers.Publish(checkPhaseTopic, timer.Phase)
	}
	phases := []history.Phase{timer.Phase}
	err = exchange.Gather(peers, checkPhaseTopic, func(_ int, phase history.Phase) error {
		phases = append(phases, phase)
		return nil
	})
	result.Phases = append(result.Phases, report.NewPhases(phases)...)
	return result, err
}

// startExchange uses the first TCP port of the hosts file's range.
func (host *share) startExchange(ctx context.Context) (*exchange.Exchange, error) {
	peers := make([]exchange.Peer, len(host.addresses))
	for index, address := range host.addresses {
		peers[index] = exchange.Peer{Name: host.file.Hosts[index].Name, Address: netip.AddrPortFrom(address, host.file.Ports[0])}
	}
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(peers[host.self].Address))
	if err != nil {
		return nil, fmt.Errorf("host %s: %w", host.Name, err)
	}
	return exchange.Start(ctx, listener, peers, host.self, host.JoinTimeout), nil
}
