// Package runner runs a fabric as processes on this machine: it starts the nodes, drives the load,
// injects the faults, and hands the recorded history to the checker.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/machine"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

const (
	logTailLineCount = 40
	// ownBinaryPath stays this binary even if a rebuild replaces its file during the run.
	ownBinaryPath = "/proc/self/exe"
)

// Options controls a lab.
type Options struct {
	// Progress receives one line per step.
	Progress io.Writer
	// KeepDirectories leaves the run directory and the reflectors' stores in place.
	KeepDirectories bool
	// HistoryDirectory, if set, receives what CheckHistory needs, and the nodes' logs.
	HistoryDirectory string
	// ProfileDirectory, if set, receives CPU profiles of a few nodes during the load.
	ProfileDirectory string
	// LoadCommand, if set, runs during the load, with this lab as its current one. It must not be started yet.
	LoadCommand *exec.Cmd
}

// lab owns the processes, ports and directories of one fabric.
type lab struct {
	*control.Directory
	options   Options
	createdAt time.Time
	// share is nil if the whole fabric runs on this machine.
	share *share
	// fail cancels the context of everything that runs in the lab.
	fail      context.CancelCauseFunc
	launcher  *machine.Launcher
	publisher *faults.Publisher
	// storePath is on a real disk, so that fsync has its real cost.
	storePath string
	members   []member
	// phases holds those that have ended.
	phases []history.Phase
	// diskWork tracks the goroutines that prepare the disks of killed nodes.
	diskWork sync.WaitGroup
	crashes  crashSupervisor
	// stopNodes is idempotent.
	stopNodes func()
	// cleanups run in reverse order.
	cleanups      []func() error
	progressMutex sync.Mutex
}

// member is the lab's state of one node.
type member struct {
	client control.NodeClient
	// current is the most recent process, or nil before the first start.
	current atomic.Pointer[machine.Process]
	// earlierCPUTime is that of the processes before current, in nanoseconds.
	earlierCPUTime atomic.Int64
	// addressCount is the size of the node's table before the load.
	addressCount int
	// Only the goroutine that injects faults uses the remaining fields.
	pauseCount int
	// binaryPath is set once the node has been upgraded.
	binaryPath string
	// diskReady yields the result of preparing the disk of a killed node. It is nil for a live one.
	diskReady chan error
}

// newLab prepares the fabric of source without starting it. The context that it returns is
// canceled when a node exits by itself. The caller calls close.
func newLab(ctx context.Context, source *scenario.Scenario, options Options, host *share) (*lab, context.Context, error) {
	if len(source.Saturation)+len(source.Timers) > 0 {
		return nil, nil, errors.New("the scenario has the key saturation or timers, which only 'evpn lab sim' models")
	}
	instance := &lab{Directory: &control.Directory{}, options: options, share: host, createdAt: time.Now()}
	ctx, instance.fail = context.WithCancelCause(ctx)
	if err := instance.prepare(source); err != nil {
		return nil, nil, errors.Join(err, instance.close())
	}
	return instance, ctx, nil
}

// buildFabric sets instance.Topology, with every node on a free loopback port.
func (instance *lab) buildFabric(source *scenario.Scenario) error {
	// The first check needs no topology, whose construction is slow at absurd sizes.
	available := measureCapacity()
	if err := checkCapacity(estimateDemand(source, 0), available); err != nil {
		return err
	}
	ports, err := machine.ReservePorts(topology.CountNodes(&source.Topology) * topology.PortsPerNode)
	if err != nil {
		return err
	}
	instance.cleanups = append(instance.cleanups, func() error { ports.Release(); return nil })
	instance.Topology = topology.Build(source, ports.Base)
	addressCounts, switchAddresses := instance.Topology.CountAddresses(), 0
	for index := range instance.Topology.Switches {
		switchAddresses += addressCounts[instance.Topology.Switches[index].ID]
	}
	return checkCapacity(estimateDemand(source, switchAddresses), available)
}

func (instance *lab) createDirectories() (err error) {
	host := instance.share
	if host != nil && host.StateDirectory != "" {
		instance.Path, err = instance.openOwnDirectory(host.StateDirectory, runDirectoryPrefix)
	} else {
		instance.Path, err = instance.createDirectory(selectRunParent(len(instance.listLocalIDs(instance.Topology.Nodes))), "run directory")
	}
	switch {
	case err != nil:
	case host != nil && cmp.Or(host.DataDirectory, host.StateDirectory) != "":
		instance.storePath, err = instance.openOwnDirectory(cmp.Or(host.DataDirectory, host.StateDirectory), storeDirectoryPrefix)
	default:
		instance.storePath, err = instance.createDirectory(os.TempDir(), "reflector stores")
	}
	return err
}

func (instance *lab) prepare(source *scenario.Scenario) (err error) {
	build := instance.buildFabric
	if instance.share != nil {
		build = instance.buildShare
	}
	if err := build(source); err != nil {
		return err
	}
	if err := instance.createDirectories(); err != nil {
		return err
	}
	if err := errors.Join(instance.WriteDescription(), os.MkdirAll(instance.GetHistoryPath(), 0o700)); err != nil {
		return err
	}
	if instance.publisher, err = faults.CreatePublisher(instance.Path, plan.NewDirectory(instance.Topology)); err != nil {
		return err
	}
	if host := instance.share; host != nil {
		instance.publisher.LocalIP = fabric.ConvertAddr(host.addresses[host.self])
	}
	instance.launcher = machine.NewLauncher()
	instance.stopNodes = sync.OnceFunc(func() {
		instance.crashes.stop()
		instance.launcher.Close()
		instance.diskWork.Wait()
	})
	instance.cleanups = append(instance.cleanups, instance.publisher.Close, func() error { instance.stopNodes(); return nil })
	instance.members = make([]member, len(instance.Topology.Nodes))
	addressCounts := instance.Topology.CountAddresses()
	for _, id := range instance.listLocalIDs(instance.Topology.Nodes) {
		instance.members[id].client, instance.members[id].addressCount = instance.NewClient(id), addressCounts[id]
		if err := instance.writeConfig(id); err != nil {
			return err
		}
	}
	return nil
}

func (instance *lab) createDirectory(parent, purpose string) (string, error) {
	directory, err := machine.CreateTemporaryDirectory(parent, instance.options.KeepDirectories)
	if err != nil {
		return "", fmt.Errorf("create %s: %w", purpose, err)
	}
	instance.cleanups = append(instance.cleanups, directory.Release)
	if instance.options.KeepDirectories {
		instance.printProgress("%s: %s", purpose, directory.Path)
	}
	return directory.Path, nil
}

// close stops every node and releases everything that the lab holds.
func (instance *lab) close() error {
	instance.fail(context.Canceled)
	var err error
	for index := len(instance.cleanups) - 1; index >= 0; index-- {
		err = errors.Join(err, instance.cleanups[index]())
	}
	return err
}

func (instance *lab) printProgress(format string, arguments ...any) {
	instance.progressMutex.Lock()
	defer instance.progressMutex.Unlock()
	fmt.Fprintf(instance.options.Progress, "[%6.1fs] %s\n", time.Since(instance.createdAt).Seconds(), fmt.Sprintf(format, arguments...))
}

func (instance *lab) getDataPath(id topology.NodeID) string {
	return filepath.Join(instance.storePath, instance.Topology.Nodes[id].Name)
}

func (instance *lab) writeConfig(id topology.NodeID) error {
	layout := instance.Topology
	var settings any
	var process *config.Process
	switch layout.Nodes[id].Role {
	case scenario.RoleReflector:
		reflector := layout.BuildReflectorConfig(id)
		reflector.DataDir = instance.getDataPath(id)
		if err := instance.issueCertificate(&reflector.Process, &reflector.TLS, node.Identity{Role: node.CertifiedReflector, RouterID: reflector.RouterID}); err != nil {
			return err
		}
		settings, process = &reflector, &reflector.Process
	case scenario.RoleSwitch:
		edge := layout.BuildSwitchConfig(id)
		if err := instance.issueCertificate(&edge.Process, &edge.TLS, node.Identity{Role: node.CertifiedSwitch, RouterID: edge.RouterID}); err != nil {
			return err
		}
		settings, process = &edge, &edge.Process
	default:
		host := layout.BuildRackHostConfig(id)
		if err := instance.issueCertificate(&host.Process, &host.TLS, node.NewRackIdentity(host.Listen)); err != nil {
			return err
		}
		settings, process = &host, &host.Process
	}
	process.Admin = instance.GetSocketPath(id)
	process.Lab = &config.Lab{Directory: instance.Path, Name: layout.Nodes[id].Name}
	data, err := yaml.Marshal(settings)
	if err != nil {
		return err
	}
	return os.WriteFile(instance.GetNodePath(id, ".yaml"), data, 0o600)
}

func (instance *lab) startNode(id topology.NodeID) error {
	node, logPath := &instance.Topology.Nodes[id], instance.GetNodePath(id, ".log")
	arguments := []string{os.Args[0], string(node.Role), "--config", instance.GetNodePath(id, ".yaml")}
	child, err := instance.launcher.Start(cmp.Or(instance.members[id].binaryPath, ownBinaryPath), arguments, node.Role == scenario.RoleSwitch, logPath, func(child *machine.Process) {
		if instance.superviseCrash(id) {
			return
		}
		instance.fail(fmt.Errorf("%s exited by itself (%s). Its log:\n%s", node.Name, child.DescribeExit(), readLogTail(logPath)))
	})
	if err != nil {
		return err
	}
	previous := instance.members[id].current.Swap(child)
	if previous != nil {
		used, _ := readUsage(previous)
		instance.members[id].earlierCPUTime.Add(int64(used.cpuTime))
	}
	return nil
}

// explainFailure replaces err by the reason for which ctx was canceled, if it was. A call to a node
// that has just crashed fails before the node is reaped, so explainFailure waits briefly for that.
func explainFailure(ctx context.Context, err error) error {
	const reapTimeout = 200 * time.Millisecond
	if err == nil {
		return nil
	}
	if cause := sleep(ctx, reapTimeout); cause != nil {
		return cause
	}
	return err
}

// readLogTail returns the last lines of a log, or the start of its crash report if it has one.
func readLogTail(path string) string {
	data, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	first := max(0, len(lines)-logTailLineCount)
	for index, line := range lines[:first] {
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") || strings.HasPrefix(line, "WARNING: DATA RACE") {
			first = index
			break
		}
	}
	return "  " + strings.Join(lines[first:min(len(lines), first+logTailLineCount)], "\n  ")
}

// forEachNode calls visit for each of nodes, at most limit at a time, and returns the first error.
func (instance *lab) forEachNode(ctx context.Context, nodes []topology.NodeID, limit int, visit func(context.Context, topology.NodeID) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, id := range nodes {
		group.Go(func() error {
			if err := context.Cause(groupContext); err != nil {
				return err
			}
			if err := visit(groupContext, id); err != nil {
				return fmt.Errorf("%s: %w", instance.Topology.Nodes[id].Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func listIDs(groups ...[]topology.Node) []topology.NodeID {
	var ids []topology.NodeID
	for _, nodes := range groups {
		for index := range nodes {
			ids = append(ids, nodes[index].ID)
		}
	}
	return ids
}

// sleep returns the cause of ctx if it is canceled before duration has passed.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}
